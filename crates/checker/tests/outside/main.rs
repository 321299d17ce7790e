//! The checker against real peers: short runs with faults pass, and each check rejects a doctored record.

mod answers;
mod books;
mod claims;
mod contests;
mod entries;
mod exceptions;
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
mod story;
mod succession;
mod timing;
mod vetoes;
