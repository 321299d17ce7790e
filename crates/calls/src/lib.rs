//! The client's calls as JSON, for programs in other languages.
//!
//! A [`Session`] takes messages from its host and gives messages back, so it needs no more of a binding
//! than a way to pass text. It runs as WebAssembly in the JavaScript package, and natively behind the
//! page that `harbourline page` serves. Keys stay with the host, which is asked for each signature.
//!
//! Parameters and results are defined here once. `table.rs` lists the calls, and its test writes
//! them out as TypeScript.

#[macro_use]
mod shapes;

mod account;
mod answers;
mod context;
mod failure;
mod files;
mod keys;
mod lives;
mod markets;
mod orders;
mod placing;
mod session;
mod table;
mod trading;
#[cfg(test)]
mod typescript;
mod units;

pub use session::Session;
