//! Checks the promises in docs/promises.md as a client would.
//!
//! This crate is written from the manual alone and shares no code with the peers, not even the formats.
//! [`clients`] trade and write a [`log`], [`check`] judges it, and [`harness`] runs and breaks a network.

pub mod certificate;
pub mod check;
pub mod clients;
pub mod entries;
pub mod evidence;
pub mod harness;
mod http;
pub mod log;
pub mod request;
pub mod signing;
pub mod wire;
