//! The gateway's role: it joins its group to a third of the others.

pub mod refusals;
pub mod relaying;
pub mod stream_sender;
