//! Claims on this group's offers, and the matches that it opens for them (C, M).

pub mod fitting;
pub mod harm;
pub mod matching;
pub mod plan;
pub mod queue;
pub mod reserving;
pub mod serving;
pub mod sharing;
pub mod shelter;
pub mod sizes;
