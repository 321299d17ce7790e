//! The client's calls as JSON, for programs in other languages.
//!
//! A [`Session`] takes messages from its host and gives messages back, so it needs no more of a binding
//! than a way to pass text. It runs as WebAssembly in the JavaScript package, and natively in the Python
//! package and behind the page that `harbourline page` serves. A key can stay with the host, which is
//! then asked for each signature.
//!
//! Parameters and results are defined here once. `table.rs` lists the calls, and its test writes
//! them out as TypeScript, from which `clients/python/write_types.py` makes Python's types.

#[macro_use]
mod shapes;

mod account;
mod answers;
mod base_start;
mod batches;
mod candles;
mod context;
mod edits;
mod failure;
mod files;
mod keys;
mod lives;
mod markets;
mod names;
mod order_watch;
mod orders;
mod placing;
mod repeats;
mod session;
mod table;
mod tape;
mod trading;
#[cfg(test)]
mod typescript;
mod units;

pub use session::Session;
