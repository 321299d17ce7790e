//! A seeded simulation of one group with a toy machine.

mod alone;
mod amnesia;
mod checker;
mod coming_back;
mod disagreement;
mod handovers;
mod latency;
mod proposals;
mod prying;
mod random;
mod readiness;
mod scenarios;
mod sealing;
mod spread;
mod toy;
mod world;

const MS: u64 = 1_000;
const SECOND: u64 = 1_000_000;
