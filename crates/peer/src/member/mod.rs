//! The member's role: it orders its group's inputs, and gives out what is certified.

pub mod clock;
pub mod delivery;
pub mod ordering;
pub mod priority;
