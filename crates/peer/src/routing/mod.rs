//! The routes between groups, who is taken to be down, and who waits for which answer.

pub mod due;
pub mod failover;
pub mod failure_detector;
pub mod pairing;
pub mod ping_timeout;
pub mod route_health;
pub mod timeout;
pub mod warnings;
pub mod watches;
