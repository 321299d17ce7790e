//! What a sender has told one keeper, and what it still waits to hear (D2).

use super::dating::Dates;
use crate::tables::Key;
use harbourline_types::book::{Entries, Entry};
use harbourline_types::{MarketId, Millis, TimeInForce};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// No entry takes more than 256 bytes, so a message takes at most 1 MiB.
const ENTRIES_PER_MESSAGE: usize = 4096;

/// What an entry would do, as far as its sender may have to do without a word (D18).
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum Effect {
    Offers(Key),
    /// An order that never rests.
    Takes(Key),
    Replaces {
        old: Key,
        new: Key,
    },
    /// Its errand says all.
    Ends,
}

impl Effect {
    pub fn of(entry: &Entry) -> Effect {
        match entry {
            Entry::Place { order, .. } => match order.tif {
                TimeInForce::Gtc | TimeInForce::PostOnly => {
                    Effect::Offers((&order.party.order).into())
                }
                TimeInForce::Ioc | TimeInForce::Fok => Effect::Takes((&order.party.order).into()),
            },
            Entry::Replace(replacing) => Effect::Replaces {
                old: (&replacing.old).into(),
                new: (&replacing.order.party.order).into(),
            },
            Entry::End { .. }
            | Entry::Reduce { .. }
            | Entry::Stop(_)
            | Entry::Revoked { .. }
            | Entry::Sweep(_)
            | Entry::Displace { .. }
            | Entry::Restore { .. }
            | Entry::Veto { .. }
            | Entry::Warning { .. } => Effect::Ends,
        }
    }
}

/// An entry that has been numbered, and has yet to be finished.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Awaited {
    /// In running time (F6).
    pub since: Millis,
    pub market: MarketId,
    pub effect: Effect,
}

fn is_end(awaited: Option<Awaited>) -> bool {
    awaited.is_some_and(|it| matches!(it.effect, Effect::Ends | Effect::Replaces { .. }))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Link {
    /// The number of the last entry.
    last: u64,
    /// This commit's entries, which end with that one.
    #[serde(skip)]
    outgoing: Vec<Entry>,
    /// A cell for each entry from the oldest that is awaited to the last.
    awaited: VecDeque<Option<Awaited>>,
    /// The entries that the keeper has yet to call done, awaited or not (D24).
    undone: usize,
    /// The awaited entries that place no new order. Their owners' shares bound them (B4).
    ends: usize,
    /// The keeper's last question, until that has been answered (D10).
    pub question: Option<u64>,
    /// The entry of the last offer or reduction that was answered with no word, until the keeper has come so far.
    pub last_unruled: Option<u64>,
    /// When the last order went, in running time.
    pub last_order_at: Millis,
    /// The offers that are to be answered as saved, each from that time on (D18).
    pub saving: VecDeque<(Millis, Key)>,
    outage: Outage,
    pub dates: Dates,
}

/// Whether any bid has been saved since the last answer, and whether the keeper has been told (D18).
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
enum Outage {
    #[default]
    None,
    Untold,
    Told,
}

impl Link {
    /// Queues `entry`, and gives its number.
    pub fn push(&mut self, entry: Entry, awaited: Option<Awaited>) -> u64 {
        self.outgoing.push(entry);
        if awaited.is_some() || !self.awaited.is_empty() {
            self.awaited.push_back(awaited);
        }
        self.undone += 1;
        self.ends += usize::from(is_end(awaited));
        self.last += 1;
        self.last
    }

    pub fn note_saved(&mut self) {
        if self.outage == Outage::None {
            self.outage = Outage::Untold;
        }
    }

    /// The undone entries that count against the window (D24).
    pub fn in_window(&self) -> usize {
        self.undone.saturating_sub(self.ends)
    }

    fn first_awaited(&self) -> u64 {
        self.last + 1 - self.awaited.len() as u64
    }

    pub fn oldest(&self) -> Option<(u64, Awaited)> {
        Some((self.first_awaited(), (*self.awaited.front()?)?))
    }

    /// `None` unless the entry was awaited until now.
    pub fn stop_awaiting(&mut self, number: u64) -> Option<Awaited> {
        let position = number.checked_sub(self.first_awaited())?;
        let awaited = self.awaited.get_mut(position.try_into().ok()?)?.take();
        while self.awaited.pop_front_if(|cell| cell.is_none()).is_some() {}
        self.ends -= usize::from(is_end(awaited));
        awaited
    }

    /// The same for one that the keeper calls done. A keeper that miscounts floods only itself.
    pub fn hear_done(&mut self, number: u64) -> Option<Awaited> {
        self.undone = self.undone.saturating_sub(1);
        self.last_unruled.take_if(|last| *last <= number);
        self.stop_awaiting(number)
    }

    /// This commit's messages. An answer, if there is to be one, comes behind all the entries.
    pub fn take_messages(&mut self, may_answer: bool) -> Vec<Entries> {
        let mut first = self.last + 1 - self.outgoing.len() as u64;
        let mut messages = Vec::new();
        if self.outage == Outage::Untold {
            self.outage = Outage::Told;
            messages.push(Entries { first, entries: Vec::new(), heard: Some(Entries::ALONE) });
        }
        for entries in self.outgoing.chunks(ENTRIES_PER_MESSAGE) {
            messages.push(Entries { first, entries: entries.to_vec(), heard: None });
            first += entries.len() as u64;
        }
        self.outgoing.clear();
        let heard = self.question.take_if(|_| may_answer);
        if heard.is_some() {
            self.outage = Outage::None;
        }
        match messages.last_mut().filter(|last| last.heard.is_none()) {
            Some(last) => last.heard = heard,
            None if heard.is_some() => messages.push(Entries { first, entries: Vec::new(), heard }),
            None => {}
        }
        messages
    }
}
