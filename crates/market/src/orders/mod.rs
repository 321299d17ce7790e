//! A trader's actions in the group that pays, from admission to the order's end (O).

pub mod admission;
mod cancel_all;
mod client_ids;
mod closing;
mod dust;
mod effects;
mod line;
mod passing;
mod placing;
pub mod prefetch;
mod room;
mod settings;
mod stopping;
mod sweep;
mod taker;
mod withdrawing;
