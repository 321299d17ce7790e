//! Stops waiting for a keeper that is out of reach, or that does not rule (D18). So a group that is cut
//! off still releases every offer that no open fill holds.

use crate::bounds::ENDS_PER_COMMIT;
use crate::exchange::Exchange;
use crate::sender::link::{Awaited, Effect};
use crate::tables::Key;
use crate::trading::errands::{EntryId, Purpose};
use harbourline_types::book::{Ending, Entry, Ruling, SAVED_AFTER_MS};
use harbourline_types::{GroupId, Millis, Output, Reason};

const UNHEARD: Ruling = Ruling::Ended(Ending::Refused(Reason::GroupUnreachable));

impl Exchange {
    /// The running time at which an entry is finished with no word. Going alone is no quicker way out of an
    /// offer than the market's delay.
    fn alone_at(&self, keeper: GroupId, entry: Awaited) -> Millis {
        let delay = self.cx.genesis.cancel_wait(entry.market).delay;
        let patience = if self.reaches(keeper) { self.longest_silence() } else { 0 };
        entry.since.saturating_add(patience.max(delay))
    }

    /// The longest that a sound keeper in reach takes to rule.
    pub(crate) fn longest_silence(&self) -> Millis {
        self.cx.genesis.timings.longest_end_ms() - 1
    }

    /// When a commit with no inputs would have something to do for `keeper`. Its reach is lost only
    /// while the engine repeats a message, which takes commits of its own.
    pub(super) fn next_look_at(&self, keeper: GroupId) -> Option<Millis> {
        let link = self.sender.links.get(&keeper)?;
        let alone_at = link.oldest().map(|(_, entry)| self.alone_at(keeper, entry));
        let saves_at = link.saving.front().map(|(time, _)| *time);
        Some(self.cx.engine.group_time(alone_at.into_iter().chain(saves_at).min()?))
    }

    /// After a commit's inputs: gives up on silent keepers, and sends what was unsent.
    pub(crate) fn tend_entries(&mut self, out: &mut Output) {
        for keeper in self.keepers() {
            self.go_alone(keeper, out);
            self.answer_saved(keeper, out);
        }
        self.send_unsent(out);
    }

    fn go_alone(&mut self, keeper: GroupId, out: &mut Output) {
        for _ in 0..ENDS_PER_COMMIT {
            let Some((number, entry)) = self.sender.link(keeper).oldest() else { return };
            if self.cx.engine.running_time(self.cx.now) < self.alone_at(keeper, entry) {
                return;
            }
            let entry = Awaited { effect: self.effect_left(entry.effect), ..entry };
            self.cx.engine.give_up_claims((keeper, entry.market), out);
            let errand = self.trading.errands.get((keeper, number));
            let is_reduction =
                errand.is_some_and(|it| matches!(it.purpose, Purpose::Reduce { .. }));
            let has_delay = self.cx.genesis.cancel_wait(entry.market).delay > 1;
            let link = self.sender.link(keeper);
            link.stop_awaiting(number);
            if has_delay && matches!(entry.effect, Effect::Ends | Effect::Replaces { .. }) {
                // Its book must not wait for the delay all over again.
                link.note_saved();
            }
            if is_reduction {
                link.last_unruled = link.last_unruled.max(Some(number));
            } else if let Effect::Offers(_) = entry.effect {
                link.last_unruled = link.last_unruled.max(Some(number));
                link.note_saved();
            }
            // Its book may yet place the new order, or refuse that and keep the old one.
            if let Effect::Replaces { old, new } = entry.effect {
                for order in [old, new].map(|left| left.id(self.cx.group)) {
                    link.push(Entry::End { market: entry.market, order }, None);
                }
            }
            self.finish_alone((keeper, number), (entry.effect, entry.since), out);
            self.follow_through(out);
        }
    }

    /// Answers an offer as saved, once the last order ahead of it, which went at `sent_at`, is so old that its
    /// book will go down before it runs that (D17). So no later ask takes its turn.
    fn save(&mut self, keeper: GroupId, order: Key, sent_at: Millis, out: &mut Output) {
        let due = sent_at.saturating_add(SAVED_AFTER_MS);
        match self.cx.engine.running_time(self.cx.now) < due && !self.upgrade.is_closing() {
            true => self.sender.link(keeper).saving.push_back((due, order)),
            false => self.rule(keeper, order, Ruling::Rests, out),
        }
    }

    fn answer_saved(&mut self, keeper: GroupId, out: &mut Output) {
        let now = self.cx.engine.running_time(self.cx.now);
        let is_closing = self.upgrade.is_closing();
        let is_due = |(due, _): &mut (Millis, Key)| *due <= now || is_closing;
        for _ in 0..ENDS_PER_COMMIT {
            let Some((_, order)) = self.sender.link(keeper).saving.pop_front_if(is_due) else {
                return;
            };
            self.rule(keeper, order, Ruling::Rests, out);
            self.follow_through(out);
        }
    }

    /// A replacement that its book has placed is from then on a new order like any other.
    fn effect_left(&self, effect: Effect) -> Effect {
        let Effect::Replaces { new, .. } = effect else { return effect };
        match self.offers.find(&new).map(|slot| self.offers[slot].flags.never_rests()) {
            Some(true) => Effect::Takes(new),
            Some(false) => Effect::Offers(new),
            None => effect,
        }
    }

    /// Rules in the keeper's stead. A new offer stays, a reduction is done, and any other order that the entry
    /// concerns ends.
    pub(super) fn finish_alone(
        &mut self,
        entry: EntryId,
        (effect, sent_at): (Effect, Millis),
        out: &mut Output,
    ) {
        let ((keeper, number), ended) = (entry, Ruling::Ended(Ending::Entry(entry.1)));
        match effect {
            Effect::Offers(order) => self.save(keeper, order, sent_at, out),
            Effect::Takes(order) => {
                let arrival =
                    self.offers.find(&order).and_then(|slot| self.trading.arrivals.get(slot));
                let failure = arrival.and_then(|arrival| arrival.failure).map(Ending::Refused);
                self.rule(keeper, order, failure.map_or(UNHEARD, Ruling::Ended), out);
            }
            Effect::Replaces { old, new } => {
                self.rule(keeper, old, ended, out);
                self.rule(keeper, new, UNHEARD, out);
            }
            Effect::Ends => {}
        }
        self.finish_entry(keeper, number, out);
    }

    /// Finishes an entry that its keeper calls done. A sound one has ruled on its order by then, but an
    /// over-faulted one must not leave that in escrow with no answer (D20).
    pub(super) fn finish_done(&mut self, entry: EntryId, effect: Effect, out: &mut Output) {
        let (keeper, number) = entry;
        self.finish_entry(keeper, number, out);
        if let Effect::Offers(order) | Effect::Takes(order) | Effect::Replaces { new: order, .. } =
            effect
        {
            self.rule(keeper, order, Ruling::Rests, out);
        }
    }

    fn rule(&mut self, keeper: GroupId, order: Key, ruling: Ruling, out: &mut Output) {
        self.take_ruling(keeper, order.id(self.cx.group), ruling, out);
    }
}
