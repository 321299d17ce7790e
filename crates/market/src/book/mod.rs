//! The open offers, and their order in each market.

mod giving_way;
pub mod half;
pub mod offer;
pub mod offers;
pub mod owners;
