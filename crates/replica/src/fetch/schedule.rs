//! When to ask each member for what this one lacks. A request without an answer is always repeated.

use harbourline_types::{Micros, SEATS};

use crate::block::EpochRound;
use crate::message::Purpose;

/// How long a request may go unanswered. It doubles each time, up to [`LONGEST_TIMEOUT`].
const FIRST_TIMEOUT: Micros = 500_000;
const LONGEST_TIMEOUT: Micros = 4_000_000;
/// The longest and least pause before asking again of a member whose last answer did not help.
pub const RETRY: Micros = 250_000;
const LEAST_PAUSE: Micros = 20_000;
/// While one member supplies a long catch-up, the others are still asked this often.
const SECOND_OPINION: Micros = 1_000_000;

#[derive(Clone, Copy, Debug, Default)]
struct Source {
    wanted_at: Option<Micros>,
    wanted: Purpose,
    asked_at: Micros,
    asked: Purpose,
    /// When the open request counts as lost.
    open_until: Option<Micros>,
    timeout: Micros,
    /// Where the page begins that it is to be asked for.
    page: EpochRound,
}

#[derive(Debug, Default)]
pub struct Fetcher {
    sources: [Source; SEATS],
    /// The member whose answers are bringing this one up to date, and until when that counts.
    supplier: Option<(usize, Micros)>,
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

    /// A request on the old link may have been lost.
    pub fn link_up(&mut self, seat: usize) {
        self.sources[seat] = Source::default();
        self.want(seat, 0);
    }

    /// This member has jumped, and what it has asked or been given so far no longer counts.
    pub fn start_over(&mut self, seat: usize) {
        self.exhausted(seat);
        self.link_up(seat);
    }

    /// Returns when the request was made, if it was open.
    pub fn answered(&mut self, seat: usize) -> Option<Micros> {
        let source = &mut self.sources[seat];
        source.timeout = 0;
        source.open_until.take().map(|_| source.asked_at)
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

    /// The member has more to give. It is asked again at once if its answer `helped`.
    pub fn has_more(&mut self, seat: usize, helped: bool, now: Micros) {
        // A few times what this answer took, so that a supplier that dies is soon passed over.
        let took = now.saturating_sub(self.sources[seat].asked_at);
        let pause = (LEAST_PAUSE + 3 * took).min(RETRY);
        if helped {
            self.supplier = Some((seat, now + pause));
        }
        self.want(seat, if helped { now } else { now + pause });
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
                at.max(until.min(source.asked_at + SECOND_OPINION))
            }
            _ => at,
        })
    }

    /// Notes that `seat` is being asked, and says what for.
    pub fn ask(&mut self, seat: usize, now: Micros) -> Purpose {
        let source = &mut self.sources[seat];
        let repeated = source.open_until.map_or(Purpose::default(), |_| source.asked);
        source.asked = std::mem::take(&mut source.wanted).max(repeated);
        source.timeout = (source.timeout * 2).clamp(FIRST_TIMEOUT, LONGEST_TIMEOUT);
        source.open_until = Some(now + source.timeout);
        source.asked_at = now;
        source.wanted_at = None;
        source.asked
    }
}
