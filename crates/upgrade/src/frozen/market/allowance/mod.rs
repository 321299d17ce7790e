//! Bounds the work and the bytes of one commit, and shares them fairly (B). What does not fit waits
//! its turn. Work is counted and never timed, so every member stops at the same place.

pub mod claims;
pub mod inputs;
pub mod reads;

pub use reads::ReadAllowance;
