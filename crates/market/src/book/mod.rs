//! The open offers, and their order in each market.

pub mod half;
pub mod offer;
pub mod offers;
pub mod owners;
