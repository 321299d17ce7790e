//! Holds questions until this member's ledger has all that was answered before they came (A2).
//!
//! One member serves a fetch alone, and it may be behind or cut off without knowing. So it orders a
//! read of its own, whose certified answer follows every revocation that had been answered by then.

use crate::history::WAIT;
use harbourline_types::{ActionId, Digest, GroupId, Micros, Query, Read, Record, Tag};

/// A broker waits no longer than this for a member.
const GIVE_UP_AFTER: Micros = 4 * WAIT;
/// A broker still listens to a member for as long again.
const LATE_AFTER: Micros = WAIT / 2;

/// A read that is being ordered, and the questions that came before it.
struct Barrier<T> {
    id: ActionId,
    /// `None` once it is late.
    due: Option<Micros>,
    until: Micros,
    held: Vec<T>,
}

/// One read is under way at a time, and serves all that waited for it.
pub struct Freshness<T> {
    /// Nobody else may know a read's id, or they could have had it answered earlier.
    secret: Digest,
    under_way: Option<Barrier<T>>,
    next: Vec<T>,
}

impl<T> Freshness<T> {
    pub fn new(secret: Digest) -> Freshness<T> {
        Freshness { secret, under_way: None, next: Vec::new() }
    }

    pub fn len(&self) -> usize {
        self.next.len() + self.under_way.as_ref().map_or(0, |it| it.held.len())
    }

    pub fn hold(&mut self, question: T) {
        self.next.push(question);
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.under_way.as_ref().map(|it| it.due.unwrap_or(it.until))
    }

    /// The read to order now, if any.
    pub fn begin(&mut self, now: Micros, group: GroupId) -> Option<Read> {
        if self.under_way.is_some() || self.next.is_empty() {
            return None;
        }
        self.secret = Digest::of(&[b"freshness", &self.secret.0[..]].concat());
        let tag = Tag(std::array::from_fn(|index| self.secret.0[index]));
        let (id, held) = (ActionId { admit_by: 0, group, tag }, std::mem::take(&mut self.next));
        let due = Some(now + LATE_AFTER);
        self.under_way = Some(Barrier { id, due, until: now + GIVE_UP_AFTER, held });
        Some(Read { id, query: Query::Health })
    }

    /// The questions that the ledger may judge, now that a commit with `records` is certified.
    pub fn released_by(&mut self, records: &[Record]) -> Vec<T> {
        self.end_if(|it| records.iter().filter_map(Record::reading).any(|read| read.id == it.id))
    }

    /// All that are held, if the read under way is late. They stay held.
    pub fn late(&mut self, now: Micros) -> impl Iterator<Item = &mut T> {
        let late = self.under_way.as_mut().filter(|it| it.due.is_none_or(|due| due <= now));
        let all = late.map(|it| {
            it.due = None;
            it.held.iter_mut().chain(&mut self.next)
        });
        all.into_iter().flatten()
    }

    /// Those whose read has had no answer in time.
    pub fn given_up(&mut self, now: Micros) -> Vec<T> {
        self.end_if(|it| it.until <= now)
    }

    fn end_if(&mut self, is_over: impl FnOnce(&mut Barrier<T>) -> bool) -> Vec<T> {
        self.under_way.take_if(is_over).map(|it| it.held).unwrap_or_default()
    }
}
