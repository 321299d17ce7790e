//! When to ask each member for what this one lacks. A request without an answer is always repeated.
//!
//! Answers are sized to what each link has carried, so that a slow one is not taken for a lossy one
//! and filled with copies. So are requests, whose lists of blocks could fill the way up.

use harbourline_types::{Micros, SEATS};

use crate::block::EpochRound;
use crate::message::{MAX_HAVE, Purpose, RESPONSE_BYTES};

/// How long a request may go unanswered, if answers have been quick. It doubles each time, up to
/// [`LONGEST_TIMEOUT`].
const FIRST_TIMEOUT: Micros = 500_000;
const LONGEST_TIMEOUT: Micros = 4_000_000;
/// The longest and least pause before asking again of a member whose last answer did not help.
pub const RETRY: Micros = 250_000;
const LEAST_PAUSE: Micros = 20_000;
/// While one member supplies a long catch-up, the others are still asked this often, or less if
/// their answers would take more than an eighth of the time.
const SECOND_OPINION: Micros = 1_000_000;
/// An answer is to take about this long, and is at first and at least this large.
const ANSWER_TIME: Micros = 1_000_000;
const FIRST_BYTES: usize = 64 << 10;
const LEAST_BYTES: usize = 16 << 10;
/// The blocks that a request lists on a slow link.
const LEAST_HAVE: usize = 128;
/// An answer for which the group waits may hold a few full blocks.
const URGENT_BYTES: usize = 512 << 10;

/// What a fetch asks for, beside what the member lacks.
#[derive(Clone, Copy)]
pub struct Asking {
    pub purpose: Purpose,
    pub number: u32,
    pub bytes: u32,
    /// How many blocks it may list.
    pub have: usize,
}

#[derive(Clone, Copy, Debug, Default)]
struct Source {
    wanted_at: Option<Micros>,
    wanted: Purpose,
    asked_at: Micros,
    asked: Purpose,
    /// When the open request counts as lost.
    open_until: Option<Micros>,
    timeout: Micros,
    /// The number of the last request, and when the first was made that has had no answer.
    number: u32,
    open_since: Option<Micros>,
    /// How long the last answer took, and how large the next may be.
    took: Micros,
    bytes: Option<usize>,
    /// How many blocks a request may list, once an answer has been late.
    have: Option<usize>,
    /// Where the page begins that it is to be asked for.
    page: EpochRound,
}

impl Source {
    fn patience(&self) -> Micros {
        (4 * self.took).clamp(FIRST_TIMEOUT, LONGEST_TIMEOUT)
    }
}

#[derive(Debug, Default)]
pub struct Fetcher {
    sources: [Source; SEATS],
    /// The member whose answers are bringing this one up to date, and until when that counts.
    supplier: Option<(usize, Micros)>,
    /// Whether the last answer with blocks was so large that copies of the next would be dear.
    is_heavy: bool,
}

impl Fetcher {
    pub fn want(&mut self, seat: usize, at: Micros) {
        self.want_for(Purpose::Everything, seat, at);
    }

    pub fn want_for(&mut self, purpose: Purpose, seat: usize, at: Micros) {
        let source = &mut self.sources[seat];
        source.wanted_at = Some(source.wanted_at.map_or(at, |earlier| earlier.min(at)));
        source.wanted = source.wanted.max(purpose);
    }

    /// The group stands still until this member has caught up. Answers that start small and double
    /// would cost it a round trip for each step.
    pub fn hurry(&mut self, seat: usize) {
        let source = &mut self.sources[seat];
        if source.took < FIRST_TIMEOUT {
            source.bytes = source.bytes.max(Some(URGENT_BYTES));
        }
    }

    /// A request on the old link may have been lost.
    pub fn link_up(&mut self, seat: usize) {
        let Source { number, took, bytes, have, .. } = self.sources[seat];
        self.sources[seat] = Source { number, took, bytes, have, ..Source::default() };
        self.want(seat, 0);
    }

    /// This member has jumped, and what it has asked or been given so far no longer counts.
    pub fn start_over(&mut self, seat: usize) {
        self.exhausted(seat);
        self.link_up(seat);
    }

    /// An answer of `bytes` has come to the request `number`. Returns when that was made, if it was open.
    pub fn answered(
        &mut self,
        seat: usize,
        number: u32,
        bytes: usize,
        now: Micros,
    ) -> Option<Micros> {
        let source = &mut self.sources[seat];
        source.open_until?;
        let took = now.saturating_sub(source.open_since.replace(now)?);
        if source.asked != Purpose::Certificates {
            self.is_heavy = bytes >= LEAST_BYTES;
        }
        // A small answer that is late says nothing of the link's rate.
        source.took = if bytes >= LEAST_BYTES { took } else { took.min(source.took) };
        let limit = source.bytes.unwrap_or(FIRST_BYTES);
        let carried = (bytes as u64 * ANSWER_TIME / took.max(1)) as usize;
        if bytes >= limit / 2 || (bytes >= LEAST_BYTES && carried < bytes) {
            source.bytes = Some(carried.min(2 * limit).clamp(LEAST_BYTES, RESPONSE_BYTES));
        }
        source.have = match took < FIRST_TIMEOUT {
            true => source.have.map(|have| MAX_HAVE.min(2 * have)),
            false => Some(LEAST_HAVE),
        };
        if number != source.number {
            // The link has lost nothing, and the answer to the repeat follows this one.
            source.open_until = Some(now + source.timeout.max(source.patience()));
            return None;
        }
        (source.open_until, source.open_since, source.timeout) = (None, None, 0);
        Some(source.asked_at)
    }

    pub fn is_heavy(&self) -> bool {
        self.is_heavy
    }

    pub fn asked_at(&self, seat: usize) -> Micros {
        self.sources[seat].asked_at
    }

    /// As [`Fetcher::due`], but each other member that was asked for blocks first has `gap` to answer.
    pub fn due_apart(&self, seat: usize, gap: Micros) -> Option<Micros> {
        let is_open = |(other, it): &(usize, &Source)| {
            *other != seat && it.open_until.is_some() && it.asked != Purpose::Certificates
        };
        let open = self.sources.iter().enumerate().filter(is_open);
        Some(open.fold(self.due(seat)?, |due, (_, it)| due.max(it.asked_at + gap)))
    }

    pub fn page(&self, seat: usize) -> EpochRound {
        self.sources[seat].page
    }

    pub fn turn_to(&mut self, seat: usize, page: EpochRound) {
        self.sources[seat].page = page;
    }

    pub fn is_catching_up(&self, now: Micros) -> bool {
        self.supplier.is_some_and(|(_, until)| now < until)
    }

    /// Whether no other member is bringing this one up to date.
    pub fn may_supply(&self, seat: usize, now: Micros) -> bool {
        self.supplier.is_none_or(|(supplier, until)| supplier == seat || until <= now)
    }

    /// The member has more to give. It is asked again at once if its answer `helped`.
    pub fn has_more(&mut self, seat: usize, helped: bool, now: Micros) {
        // A few times what this answer took, so that a supplier that dies is soon passed over.
        let pause = (LEAST_PAUSE + 3 * self.sources[seat].took).min(LONGEST_TIMEOUT);
        if helped {
            self.supplier = Some((seat, now + pause));
        }
        self.want(seat, if helped { now } else { now + pause.min(RETRY) });
    }

    /// The member had no more to give, so there is no reason to keep the others waiting.
    pub fn exhausted(&mut self, seat: usize) {
        self.supplier.take_if(|(supplier, _)| *supplier == seat);
    }

    /// When `seat` should next be asked.
    pub fn due(&self, seat: usize) -> Option<Micros> {
        let source = &self.sources[seat];
        let at = source.open_until.or(source.wanted_at)?;
        Some(match self.supplier {
            Some((supplier, until)) if supplier != seat => {
                at.max(until.min(source.asked_at + SECOND_OPINION.max(8 * source.took)))
            }
            _ => at,
        })
    }

    /// Notes that `seat` is being asked, and says what for.
    pub fn ask(&mut self, seat: usize, now: Micros) -> Asking {
        let source = &mut self.sources[seat];
        let repeated = source.open_until.map_or(Purpose::default(), |_| source.asked);
        let limit = source.bytes.unwrap_or(FIRST_BYTES);
        let bytes = if source.open_until.is_some() { LEAST_BYTES } else { limit };
        source.have = source.open_until.map(|_| LEAST_HAVE).or(source.have);
        let have = source.have.unwrap_or(MAX_HAVE);
        source.asked = std::mem::take(&mut source.wanted).max(repeated);
        source.timeout = (source.timeout * 2).clamp(source.patience(), LONGEST_TIMEOUT);
        source.open_until = Some(now + source.timeout);
        source.open_since.get_or_insert(now);
        (source.asked_at, source.wanted_at) = (now, None);
        source.number = source.number.wrapping_add(1);
        Asking { purpose: source.asked, number: source.number, bytes: bytes as u32, have }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_second_member_is_asked_once_the_first_has_answered_or_had_its_time() {
        let mut fetcher = Fetcher::default();
        (0..2).for_each(|seat| fetcher.want(seat, 10));
        let first = fetcher.ask(0, 10);
        assert_eq!([0, 150].map(|gap| fetcher.due_apart(1, gap)), [Some(10), Some(160)]);
        assert_eq!(fetcher.due_apart(2, 150), None);
        fetcher.answered(0, first.number, 0, 20);
        assert_eq!(fetcher.due_apart(1, 150), Some(10));
    }
}
