//! Budgets for the work that a member's messages cause to no purpose.

use bytes::Bytes;
use harbourline_flow::RateLimiter;
use harbourline_types::{Height, Micros, SEATS};

use crate::block::{Entry, EpochRound};
use crate::order::Round;

/// Each wasted check runs up this much debt, which is paid off as time passes: 200 checks a second.
const PRICE: Micros = 5_000;
/// A member with more debt than this is ignored.
const CREDIT: Micros = 1_000_000;
/// What a member is given a second time counts as one wasted check for this many bytes: 2 MB a second.
const REPEATED_BYTES: usize = 10_000;
/// So do this many entries, in an answer with nothing new.
const ENTRIES_IN_VAIN: usize = 4;
/// A block from far ahead counts as this many: 50 a second. A gap of this length ends a run of them.
const FAR_CHECKS: usize = 4;
const FAR_SPELL: Micros = 200_000;
/// How often a member may start afresh, as one does that has lost its disk or a transfer: on average,
/// and in a row. Restarts come in runs.
const FRESH_START_GAP: Micros = 20_000_000;
const FRESH_STARTS: u64 = 6;

#[derive(Clone, Copy, Debug, Default)]
pub struct WorkBudget {
    debt: RateLimiter,
}

impl WorkBudget {
    pub fn charge(&mut self, now: Micros) {
        self.charge_many(1, now);
    }

    fn charge_many(&mut self, checks: usize, now: Micros) {
        self.debt.charge(now, checks as Micros * PRICE);
    }

    /// When it is back in budget.
    pub fn exhausted_until(self) -> Micros {
        self.debt.paid_off_at().saturating_sub(CREDIT)
    }

    pub fn is_exhausted(self, now: Micros) -> bool {
        self.exhausted_until() > now
    }
}

/// A member's blocks for rounds far ahead of the group's.
#[derive(Debug, Default)]
pub struct FarBlocks {
    checks: WorkBudget,
    /// The round at which they began to be dropped, and when the last was.
    dropping: Option<(Round, Micros)>,
}

impl FarBlocks {
    /// Whether to check one more. None is while they keep coming past the budget.
    pub fn allow(&mut self, now: Micros) -> bool {
        self.dropping.take_if(|(_, last)| now > *last + FAR_SPELL);
        let allowed = self.dropping.is_none() && !self.checks.is_exhausted(now);
        self.checks.charge_many(if allowed { FAR_CHECKS } else { 0 }, now);
        allowed
    }

    /// Notes one that was dropped, and gives the rounds for which that has gone on.
    pub fn dropped(&mut self, now: Micros, decided: Round) -> Round {
        let since = self.dropping.map_or(decided, |(since, _)| since);
        self.dropping = Some((since, now));
        decided.saturating_sub(since)
    }
}

/// How far a member has been supplied. One that catches up moves forward, and is served at full
/// speed. One that asks for the same again and again is not.
#[derive(Debug, Default)]
pub struct Supplied {
    run: u64,
    /// When its fresh starts so far will be paid off.
    starts_paid_at: Micros,
    /// By author, since the log has only each author's blocks in order.
    block: [EpochRound; SEATS],
    certificate: Height,
    chunk: Option<(u64, u32)>,
    pub repeats: WorkBudget,
}

impl Supplied {
    /// Notes a request from the member's process `run`.
    pub fn asked_by(&mut self, run: u64, now: Micros) {
        let starts_paid_at = self.starts_paid_at.max(now) + FRESH_START_GAP;
        if run != self.run && starts_paid_at <= now + FRESH_STARTS * FRESH_START_GAP {
            *self = Supplied { run, starts_paid_at, repeats: self.repeats, ..Default::default() };
        }
    }

    /// Notes an answer, for which `read` bytes came from the log. The read is waste too, unless the
    /// answer has something new.
    pub fn entries(&mut self, entries: &[Bytes], read: usize, now: Micros) {
        let before = (self.block, self.certificate);
        let is_repeat = |bytes: &&Bytes| match Entry::parse(bytes) {
            Some((Entry::Block(signed), _)) => {
                let author = signed.head.author.index();
                self.block[author] = self.block[author].max(signed.head.at());
                signed.head.at() < before.0[author]
            }
            Some((Entry::Certificate(height, _), _)) => {
                self.certificate = self.certificate.max(height);
                height <= before.1
            }
            Some((Entry::Signed(_) | Entry::Vote(..), _)) | None => true,
        };
        let repeated: usize = entries.iter().filter(is_repeat).map(Bytes::len).sum();
        let work = (read / REPEATED_BYTES).max(entries.len() / ENTRIES_IN_VAIN);
        let in_vain = if before == (self.block, self.certificate) { work } else { 0 };
        self.repeats.charge_many(in_vain.max(repeated / REPEATED_BYTES), now);
    }

    /// Notes a chunk that was looked up for it. One that does not exist counts as a small repeat.
    pub fn chunk(&mut self, place: (u64, u32), chunk: Option<&Bytes>, now: Micros) {
        match chunk {
            Some(_) if Some(place) > self.chunk => self.chunk = Some(place),
            Some(chunk) => self.repeats.charge_many(chunk.len().div_ceil(REPEATED_BYTES), now),
            None => self.repeats.charge(now),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Seat, Signature};

    const READ: usize = 1 << 20;

    /// The bytes read for a member in a minute, if it asks for a height every 2 ms that it may.
    fn served(mut request: impl FnMut(u64) -> (u64, Height)) -> usize {
        let (mut supplied, mut requests) = (Supplied::default(), 0);
        for now in (0..60_000_000).step_by(2_000) {
            if !supplied.repeats.is_exhausted(now) {
                requests += 1;
                let (run, height) = request(requests);
                let signatures = Box::new([(Seat(0), Signature([7; 64])); 3]);
                supplied.asked_by(run, now);
                supplied.entries(&[Entry::Certificate(height, signatures).encode(&[])], READ, now);
            }
        }
        requests as usize * READ
    }

    #[test]
    fn a_member_that_restarts_in_the_middle_of_a_transfer_is_served_at_full_speed_again() {
        let (mut supplied, chunk) = (Supplied::default(), Bytes::from(vec![0; READ]));
        let mut is_held_up = |run| {
            let now = run * 1_000_000;
            supplied.asked_by(run, now);
            (0..40).for_each(|index| supplied.chunk((1, index), Some(&chunk), now));
            supplied.repeats.is_exhausted(now)
        };
        assert_eq!((1..10).find(|run| is_held_up(*run)), Some(FRESH_STARTS + 1));
    }

    #[test]
    fn a_member_that_moves_on_is_never_held_up_and_one_that_repeats_itself_is() {
        assert_eq!(served(|number| (1, number)), 30_000 * READ);
        assert!(served(|_| (1, 1)) < 130_000_000);
        assert!(served(|number| (number, 1 + number % 3)) < 140_000_000);
    }
}
