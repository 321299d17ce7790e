//! Members ask each other for the blocks and certificates that did not arrive, and answer (G3).

mod asking;
mod schedule;
mod serving;

pub use asking::Asker;
pub use schedule::{Asking, Fetcher, RETRY};
pub use serving::{Holdings, Server};
