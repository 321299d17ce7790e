//! Ordering as pure functions of the DAG: no signatures, timers or messages.

mod frontier;
mod graph;
mod group_time;
mod role;
mod rule;
mod schedule;
#[cfg(test)]
mod tests;

pub use frontier::{Frontier, ORDER_DEPTH};
pub use graph::{BlockRef, Dag, ROUNDS_PER_FORMAT, Round, Seats, Vertex, is_first, second_highest};
pub use group_time::GroupTime;
pub use role::Role;
pub use rule::{decide_round, foresee, unresolved_conflict};
pub use schedule::Schedule;
