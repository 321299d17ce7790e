//! What is let in: rates, signatures, overload and floods.

pub mod backpressure;
pub mod intake;
pub mod overload;
pub mod peer_score;
pub mod quota;
pub mod spot_checks;
