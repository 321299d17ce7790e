//! The checker against real peers: short runs with faults pass, and each check rejects a doctored record.

mod answers;
mod claims;
mod contests;
mod fills;
mod forgery;
mod gone;
mod haste;
mod listings;
mod liveness;
mod orders;
mod privacy;
mod runs;
mod steps;
mod succession;
mod timing;
