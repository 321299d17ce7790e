//! One commit's records in memory, which leaves out their salts (A9).

use crate::{Record, Tag};

/// Where accounts are private, half of a commit's records are salts. Each follows from its index, so
/// they are made only as they are encoded. As a slice this has the others, and a position in that is no index.
#[derive(Clone, Debug, Default)]
pub struct Records {
    pub(crate) unsalted: Vec<Record>,
    pub(crate) secret: Option<Tag>,
}

impl std::ops::Deref for Records {
    type Target = [Record];

    fn deref(&self) -> &[Record] {
        &self.unsalted
    }
}

impl Records {
    /// With a `secret`, a salt stands before each.
    pub fn new(unsalted: Vec<Record>, secret: Option<Tag>) -> Records {
        Records { unsalted, secret }
    }

    /// The index of the record at `position`, or that of its salt if it has one.
    pub fn start_of(&self, position: usize) -> u32 {
        position as u32 * if self.secret.is_some() { 2 } else { 1 }
    }

    pub fn index_of(&self, position: usize) -> u32 {
        self.start_of(position + 1) - 1
    }

    /// How many there are with the salts.
    pub fn count(&self) -> u32 {
        self.start_of(self.len())
    }

    /// All but the salts, each with its index.
    pub fn indexed(&self) -> impl Iterator<Item = (u32, &Record)> {
        self.iter().enumerate().map(|(position, record)| (self.index_of(position), record))
    }

    /// What stands before the record at `position`.
    pub fn salt_of(&self, position: usize) -> Option<Record> {
        Some(Record::Salt { secret: self.secret?, index: self.start_of(position) })
    }

    /// All of them by index, with the salts.
    pub fn into_all(mut self) -> Vec<Record> {
        let unsalted = std::mem::take(&mut self.unsalted).into_iter().enumerate();
        unsalted.flat_map(|(at, record)| self.salt_of(at).into_iter().chain([record])).collect()
    }
}
