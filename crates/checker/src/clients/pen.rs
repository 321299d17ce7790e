//! What a client puts in a request beside its action: the stamp, and the extras.

use crate::evidence::Certified;
use crate::log::now_ms;
use crate::request::{Extra, Stamp};
use std::collections::HashMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

/// How a request is signed.
#[derive(Clone)]
pub enum Form {
    /// As the first release did.
    Unstamped,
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

    /// Mostly stamped.
    pub fn any() -> Self {
        if rand::random_bool(0.25) { Self::Unstamped } else { Self::fresh() }
    }
}

/// Makes stamps, by each group's time as its certified headers show it.
#[derive(Default)]
pub struct Pen {
    /// Each group's latest time, and when that arrived.
    times: Mutex<HashMap<u16, (u64, u64)>>,
    sequence: AtomicU64,
}

impl Pen {
    pub fn learn(&self, records: &[Certified]) {
        let (mut times, now) = (self.times.lock().unwrap(), now_ms());
        for found in records {
            let known = times.entry(found.at.group).or_default();
            if found.time > known.0 {
                *known = (found.time, now);
            }
        }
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
