//! The ledger's rules, tested on several groups joined by a made-up network.

mod accounts;
mod admission;
mod allowance;
mod answers;
mod audited;
mod claims;
mod client_ids;
mod clocks;
mod closing;
mod contests;
mod crowds;
mod delays;
mod gone;

mod harness;
mod matching;
mod members;
mod odd;
mod orders;
mod partner;
mod priority;
mod random;
mod reads;
mod requests;
mod rights;
mod room;
mod script;
mod shelter;
mod signing;
mod stops;
mod sweeps;
mod switches;
mod tape;
mod times;
mod traces;
mod waiting;
