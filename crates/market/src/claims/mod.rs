//! Claims on this group's offers, and the matches that it opens for them (C, M).

mod fitting;
pub mod harm;
mod matching;
pub mod plan;
mod queue;
mod reserving;
mod serving;
mod sharing;
mod shelter;
mod sizes;
