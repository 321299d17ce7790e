//! A trader's actions in the group that pays, from admission to the order's end (O).

mod accounts;
mod admission;
mod cancel_all;
mod client_ids;
mod closing;
mod named;
pub mod placing;
pub mod prefetch;
mod reducing;
mod retries;
mod room;
mod session_switches;
mod stopping;
mod sweep;
mod switches;
mod taker;
mod transfer_ids;
mod turns;
