//! A trader's actions in the group that pays, from admission to the order's end (O).

pub mod admission;
pub mod budget;
pub mod cancel_all;
pub mod client_ids;
pub mod closing;
pub mod effects;
pub mod line;
pub mod placing;
pub mod prefetch;
pub mod room;
pub mod settings;
pub mod stopping;
pub mod sweep;
pub mod taker;
pub mod withdrawing;
