//! Whole engines, with real signatures, on a seeded network that loses, repeats and reorders.

mod backlogs;
mod certificates;
mod distance;
mod faults;
mod handovers;
mod hostile;
mod impossible;
mod ledger;
mod network;
mod own_offers;
mod random;
mod slowness;
mod sound_legs;
mod streams;
