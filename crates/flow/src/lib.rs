//! The parts that pace and bound work, each written once. None of them reads a clock.

pub mod crew;
mod derived;
mod due;
mod estimator;
mod fair_queue;
mod generations;
mod line;
mod rate;
mod warming;

pub use derived::Derived;
pub use due::Due;
pub use estimator::{Peak, TimeoutEstimator};
pub use fair_queue::FairQueue;
pub use generations::Generations;
pub use line::Line;
pub use rate::RateLimiter;
pub use warming::{warm, warm_address};

/// Microseconds, or a reading of a clock that counts them and never falls.
pub type Micros = u64;
