//! What a client puts in a request beside its action: the stamp, the heights that it cites, and the extras.

use crate::evidence::Certified;
use crate::log::now_ms;
use crate::request::{Extra, Stamp};
use std::collections::{BTreeSet, HashMap};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// How a request is signed.
#[derive(Clone)]
pub enum Form {
    /// As under format 1. It must be refused.
    Unstamped,
    /// As under formats 3 and 4. It must be refused too.
    Older,
    Stamped {
        session: u32,
        extras: Vec<Extra>,
    },
}

impl Form {
    /// By a program that signs nothing else.
    pub fn fresh() -> Self {
        Self::of(rand::random())
    }

    pub fn of(session: u32) -> Self {
        Self::Stamped { session, extras: Vec::new() }
    }

    pub fn with(extra: Extra) -> Self {
        Self::Stamped { session: rand::random(), extras: vec![extra] }
    }
}

/// Makes stamps, by each group's time as its certified headers show it.
#[derive(Default)]
pub struct Pen {
    /// Each group's latest time, and when that arrived.
    times: Mutex<HashMap<u16, (u64, u64)>>,
    /// Each group's greatest height, and the mark of its header.
    heights: Mutex<HashMap<u16, (u64, u32)>>,
    sequence: AtomicU64,
}

impl Pen {
    pub fn learn(&self, records: &[Certified]) {
        let (mut times, now) = (self.times.lock().unwrap(), now_ms());
        let mut heights = self.heights.lock().unwrap();
        for found in records {
            let (newest, [a, b, c, d, ..]) =
                (heights.entry(found.at.group).or_default(), found.header.0);
            *newest = (found.at.height, u32::from_be_bytes([a, b, c, d])).max(*newest);
            let known = times.entry(found.at.group).or_default();
            if found.time > known.0 {
                *known = (found.time, now);
            }
        }
    }

    pub fn seen(&self, groups: BTreeSet<u16>) -> Vec<(u16, u64)> {
        let heights = self.heights.lock().unwrap();
        let newest = |group: &u16| heights.get(group).copied().unwrap_or_default();
        let marks = groups.iter().map(|group| (group + (1 << 15), newest(group).1.into()));
        groups.iter().map(|group| (*group, newest(group).0)).chain(marks).collect()
    }

    pub fn stamp(&self, group: u16, session: u32) -> Stamp {
        let (time, at_ms) = self.times.lock().unwrap().get(&group).copied().unwrap_or_default();
        Stamp {
            time: time + now_ms() - at_ms,
            session,
            sequence: self.sequence.fetch_add(1, Relaxed),
        }
    }
}
