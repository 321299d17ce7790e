//! The ledger's rules, tested on several groups joined by a made-up network.

mod accounts;
mod admission;
mod allowance;
mod answers;
mod claims;
mod client_ids;
mod closing;
mod delays;
mod gone;
mod guarded;
mod harness;
mod matching;
mod members;
mod odd;
mod orders;
mod random;
mod reads;
mod room;
mod script;
mod shelter;
mod signing;
mod stops;
mod sweeps;
mod tape;
mod traces;
mod waiting;
