//! Answers the question which header the history has at some height (T4).
//!
//! The ledger does not hold old headers, so each member looks in its own history and orders what it
//! finds. Two that agree include an honest one.

use harbourline_types::{
    ActionId, Digest, Height, Millis, Output, Query, Reading, Record, SEATS, Seat,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// Heights that may be asked about at once, and askers of each. Others get no answer, and retry.
const MAX_HEIGHTS: usize = 256;
const MAX_ASKERS: usize = 16;
/// How long members have to look.
const OPEN_FOR: Millis = 2_000;

#[derive(Clone, Debug, Serialize, Deserialize)]
struct Inquiry {
    askers: BTreeSet<ActionId>,
    until: Millis,
    found: BTreeMap<Seat, Option<Digest>>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Inquiries {
    open: BTreeMap<Height, Inquiry>,
    opened: u64,
}

impl Inquiry {
    fn answer(&self, height: Height, header: Option<Digest>, out: &mut Output) {
        for &id in &self.askers {
            let (query, reading) = (Query::Header(height), Reading::Header(header));
            out.push_passing(Record::Reading { id, query: Box::new(query), reading });
        }
    }
}

impl Inquiries {
    /// How many there have ever been.
    pub fn opened(&self) -> u64 {
        self.opened
    }

    pub fn awaiting(&self, seat: Seat) -> impl Iterator<Item = Height> {
        let unanswered = self.open.iter().filter(move |(_, open)| !open.found.contains_key(&seat));
        unanswered.map(|(height, _)| *height)
    }

    pub fn ask(&mut self, id: ActionId, height: Height, now: Millis) {
        if self.open.len() < MAX_HEIGHTS && !self.open.contains_key(&height) {
            let (askers, found) = Default::default();
            self.open.insert(height, Inquiry { askers, until: now + OPEN_FOR, found });
            self.opened += 1;
        }
        if let Some(open) = self.open.get_mut(&height).filter(|o| o.askers.len() < MAX_ASKERS) {
            open.askers.insert(id);
        }
    }

    /// Gives the header, once two members agree on it.
    pub fn vouch(
        &mut self,
        height: Height,
        (by, header): (Seat, Option<Digest>),
        out: &mut Output,
    ) -> Option<Digest> {
        let open = self.open.get_mut(&height).filter(|o| !o.found.contains_key(&by))?;
        let agreed = header.filter(|_| open.found.values().any(|other| *other == header));
        open.found.insert(by, header);
        let lacking = open.found.values().filter(|found| found.is_none()).count();
        if agreed.is_some() || open.found.len() == SEATS || lacking == SEATS - 1 {
            open.answer(height, agreed, out);
            self.open.remove(&height);
        }
        agreed
    }

    /// With fewer than three members heard there is no answer, since they may only be busy.
    pub fn expire(&mut self, out: &mut Output) {
        let now = out.time();
        for (height, over) in self.open.extract_if(.., |_, open| open.until <= now) {
            if over.found.len() == SEATS - 1 {
                over.answer(height, None, out);
            }
        }
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.open.values().map(|open| open.until).min()
    }
}
