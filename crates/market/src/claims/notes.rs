//! What a maker group tells a claim's home besides its trades (O10, C8).

use crate::claims::hold::Hold;
use crate::claims::{Claims, Desk};
use crate::takers::{Takers, list_own_offers};
use harbourline_types::{FillId, FillKind, GroupId, Note, Output};

impl Desk<'_> {
    /// Tells a claim's home what its trades will not show.
    pub(super) fn send_note(&mut self, fill: FillId, note: Note, out: &mut Output) {
        let is_match = self.claims.holds[&fill].open.kind == FillKind::Match;
        if note == Note::default() || is_match {
        } else if fill.home == self.cx.group {
            self.take_note(self.cx.group, fill, note, out);
        } else {
            self.cx.engine.send_note(fill, note, out);
        }
    }

    /// Gives more time to a claim that waits for rivals. One that several groups grant would keep
    /// its other offers tied for that long, so it is tried again instead (C5, C10).
    pub fn allow_for_wait(&mut self, fill: FillId, out: &mut Output) {
        if !self.cx.is_spanning(&self.claims.holds[&fill].open) {
            self.cx.engine.allow_for_wait(fill, out);
        }
    }

    /// Tells a sweep's home that no older rival is in its way here, so that it is the one to try again (C5).
    pub(super) fn tell_rank(&mut self, fill: FillId, out: &mut Output) {
        if self.cx.is_spanning(&self.claims.holds[&fill].open) {
            self.send_note(fill, Note { more: true, ..Note::default() }, out);
        }
    }

    /// Tells the maker group, once, that an ioc ends with `fill`, so that it keeps no place for it (C11).
    pub fn tell_last(&mut self, fill: FillId, out: &mut Output) {
        let Some(hold) = self.claims.holds.get_mut(&fill) else { return };
        let is_ioc = hold.open.kind == FillKind::Partial && hold.first_leg().offers.is_empty();
        if is_ioc && !std::mem::replace(&mut hold.is_last, true) {
            let leg = hold.first_leg();
            let note = Note { left: vec![(leg.claimant.order, 0)], ..Note::default() };
            self.cx.engine.send_note_to(self.cx.maker_of(leg), fill, note, out);
        }
    }

    /// A group may speak only of its own offers, and only if it makes a leg of the fill. One that only
    /// pays may say that a sweep outranks its owner's others (S1). A home may say that an order
    /// will claim no more (C11).
    pub fn take_note(&mut self, from: GroupId, fill: FillId, note: Note, out: &mut Output) {
        if let Some(hold) =
            self.claims.holds.get_mut(&fill).filter(|_| fill.home == from && from != self.cx.group)
        {
            let (order, market) = (hold.first_leg().claimant.order, hold.first_leg().limit.market);
            if note.left == [(order, 0)] {
                hold.is_last = true;
                self.claims.lines.take_cut_short(market, |turn| turn.follows(fill));
            }
            self.claims.lines.stir(market);
        }
        let hold = self.claims.holds.get(&fill).filter(|_| fill.home == self.cx.group);
        if hold.is_some_and(|hold| hold.open.legs.iter().any(|leg| self.cx.maker_of(leg) == from)) {
            self.take_sizes(from, fill, &note, out);
            let noted = &mut self.claims.hold_mut(fill).noted;
            noted.more |= note.more;
            if !note.own_offers.is_empty() {
                noted.counting_from = note.counting_from;
            }
            list_own_offers(
                &mut noted.own_offers,
                note.own_offers.into_iter().filter(|id| id.group == from),
            );
        } else if hold
            .is_some_and(|it| it.open.legs.iter().any(|l| self.cx.payer_of(&l.limit) == from))
        {
            self.claims.hold_mut(fill).noted.more |= note.more;
        }
    }
}

impl Claims {
    /// Counts the own offers that gave way to `fill` among its order's effects.
    pub fn credit_own_offers(&mut self, takers: &mut Takers, fill: FillId) {
        if let Some(hold) = self.holds.get_mut(&fill).filter(|it| !it.noted.own_offers.is_empty()) {
            let own_offers = std::mem::take(&mut hold.noted.own_offers);
            takers.add_own_offers(&hold.first_leg().claimant.order, own_offers);
        }
    }

    /// The same for a fill that is over. If it was aborted, own offers that were only set aside stay.
    pub fn credit_closed_offers(&mut self, takers: &mut Takers, fill: FillId) {
        let were_closed =
            |hold: &Hold| !hold.is_all_or_none() && hold.noted.counting_from.is_none();
        if self.holds.get(&fill).is_some_and(|hold| were_closed(hold)) {
            self.credit_own_offers(takers, fill);
        }
    }
}
