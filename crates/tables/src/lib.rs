//! Containers for state that grows to millions of entries. None stalls when it grows or shrinks.
//! A checkpoint holds only [`Paged`] tables, which freeze in microseconds, and the rest is rebuilt (K3).

mod index;
mod paged;
mod sorted;

pub use index::Index;
pub use paged::{Cells, Paged};
pub use sorted::Sorted;
