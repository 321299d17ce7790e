//! What a commit has spent, and what waits for a later one (B).

use crate::tables::HashMap;
use harbourline_types::{Account, Input};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// One seat's requests and hints that have been ordered and wait their turn, each with its work.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Backlog {
    pub inputs: VecDeque<(usize, Input)>,
    pub work: usize,
}

/// The offers that this commit's claims have visited.
#[derive(Default)]
pub struct ClaimWork {
    pub all: usize,
    /// Those past each claim's first few.
    pub long: usize,
    pub by_owner: HashMap<Account, usize>,
}
