//! An end whose fence has passed still waits behind the claims that came by then (J7).

use crate::bounds::ENDS_PER_COMMIT;
use crate::endings::ahead::{Ahead, MEETING_MS};
use crate::endings::{End, Ending, Endings};
use crate::exchange::Exchange;
use crate::tables::Key;
use harbourline_types::{CloseCause, Lots, Millis, Output, Party};

/// After so many looks at ends that had to wait, the rest are not tried again until later.
const SECOND_LOOKS: usize = 4096;
/// Past its delay, an end in a calm market has its turn within this time.
const LATE_MS: Millis = 250;

impl Exchange {
    /// Carries out the ends whose turn it is. One may be what another waits for.
    pub(crate) fn run_ends(&mut self, out: &mut Output) {
        let set_aside = std::mem::take(&mut self.endings.before_claim).into_values().flatten();
        set_aside.rev().for_each(|ending| self.endings.due.push_front(ending));
        let waiting = self.endings.due.len();
        self.endings.pass_fences(&self.cx, &self.tops);
        self.warm_ends(self.endings.due.iter().skip(waiting).filter_map(|it| match it.end {
            End::Cancel { id, order } => Some((it.owner, id, order)),
            _ => None,
        }));
        self.hasten_ends_of_unplaced();
        let (mut room, mut looks) = (ENDS_PER_COMMIT, 0);
        while !self.endings.due.is_empty() && room > 0 && looks < SECOND_LOOKS {
            let room_before = room;
            self.pass_over_due(&mut room, out);
            looks += self.endings.due.len();
            if room == room_before {
                break;
            }
        }
    }

    /// A group that is slow to answer holds up a replacement and its cancel alike. If one is about to be
    /// placed, the cancels and reductions that are that late have their turn. No claim can be for it yet.
    fn hasten_ends_of_unplaced(&mut self) {
        let Endings { due, held, behind, successors, .. } = &mut self.endings;
        let is_late = |it: &Ending| it.began.1 + it.guard.delay + LATE_MS < self.cx.now;
        if !due.iter().any(|it| matches!(it.end, End::Replacement(_)) && is_late(it)) {
            return;
        }
        for line in [due].into_iter().chain(held.values_mut()) {
            line.retain(|ending| match ending.end {
                End::Cancel { order, .. } | End::Reduction { order, .. }
                    if is_late(ending)
                        && successors.get(ending.owner, order).is_some()
                        && successors.of(order).is_empty() =>
                {
                    behind.entry(order).or_default().push(ending.clone());
                    false
                }
                _ => true,
            });
        }
        held.retain(|_, line| !line.is_empty());
    }

    /// Gives each end that is due one chance, and keeps the order of those that are left.
    fn pass_over_due(&mut self, room: &mut usize, out: &mut Output) {
        let (mut left, mut ahead, mut placed) = (Vec::new(), Ahead::default(), None);
        while *room > 0
            && let Some(ending) = self.endings.due.pop_front()
        {
            let is_unplaced = |it: &Key| self.endings.successors.get(ending.owner, *it).is_some();
            if let Some(order) = self.order_of(&ending).filter(is_unplaced) {
                self.endings.behind.entry(order).or_default().push(ending);
            } else if self.lacks_room(&ending) || self.must_wait(&ending, &mut ahead) {
                left.push(ending);
            } else if let End::Reduction { order, .. } = ending.end
                && self.is_about_to_rest(&order)
            {
                self.endings.before_claim.entry(order).or_default().push(ending);
            } else {
                *room -= 1;
                if let End::Replacement(id) = ending.end {
                    placed = self.endings.behind.contains_key(&id).then_some(id);
                }
                left.extend(self.take_turn(ending, out));
            }
            // The ends that have waited for a replacement go before the claims that came after them.
            placed.take_if(|id| {
                self.endings.due.front().and_then(|it| self.order_of(it)) != Some(*id)
            });
            if placed.is_none() || *room == 0 {
                self.follow_through(out);
            }
        }
        left.into_iter().rev().for_each(|ending| self.endings.due.push_front(ending));
    }

    /// Carries out the reductions of `order` whose turn has come, now that it is between two claims (O17).
    pub(crate) fn reduce_before_claim(&mut self, order: Key, out: &mut Output) {
        for reduction in self.endings.before_claim.remove(&order).unwrap_or_default() {
            self.take_turn(reduction, out);
        }
    }

    /// Whether a cancel's turn has come while the replacement `order` was held up. That never rests, so
    /// a reduction below its `size` becomes one.
    pub(crate) fn cancel_unplaced_taker(&mut self, order: Key, size: Lots) -> bool {
        let Some(mut ends) = self.endings.behind.remove(&order) else { return false };
        for ending in &mut ends {
            if let End::Reduction { id, lots, .. } = ending.end
                && lots < size
            {
                self.endings.count(ending, (1, 0));
                ending.end = End::Cancel { id, order };
                self.endings.count(ending, (0, 1));
            }
        }
        let is_cancelled = ends.iter().any(|it| matches!(it.end, End::Cancel { .. }));
        self.endings.behind.insert(order, ends);
        is_cancelled
    }

    /// Carries out the ends whose turn came while the replacement `order` was held up, before its first
    /// claim. It is on offer to nobody yet, so they pass no claim.
    pub(crate) fn end_before_first_claim(&mut self, order: Key, out: &mut Output) {
        let mut ends = self.endings.behind.remove(&order).unwrap_or_default().into_iter();
        while let Some(ending) = ends.next() {
            if let End::Replacement(next) = ending.end {
                // It is placed in its own turn, since a chain of them may be long.
                self.vacate(ending.owner, next, out);
                self.renew_promise(ending.owner, order);
                self.endings.behind.insert(order, [ending].into_iter().chain(ends).collect());
                return;
            }
            self.take_turn(ending, out);
        }
    }

    /// Whether it is a stop that must wait for the next commit (B5).
    fn lacks_room(&self, ending: &Ending) -> bool {
        let is_stop = match ending.end {
            End::Setting(number) => self.endings.is_last_setting(ending.owner, number),
            ref end => matches!(end, End::CancelAll(_) | End::SessionSetting(_) | End::Lapse(..)),
        };
        is_stop && !self.purges.beginning.has_room(ending.owner, 0)
    }

    /// The one order that it ends.
    fn order_of(&self, ending: &Ending) -> Option<Key> {
        match &ending.end {
            End::Replacement(id) => self.endings.successors.get(ending.owner, *id).map(|it| it.old),
            End::Cancel { order, .. } | End::Reduction { order, .. } | End::SelfTrade(order) => {
                Some(*order)
            }
            End::CancelAll(_) | End::Setting(_) | End::SessionSetting(_) | End::Lapse(..) => None,
        }
    }

    /// Asks for another commit if this one has left an end that has nothing to wait for.
    pub(crate) fn note_free_ends(&mut self) {
        let mut ahead = Ahead::default();
        self.endings.is_behind = self.endings.due.iter().any(|it| !self.must_wait(it, &mut ahead))
            || self.endings.before_claim.keys().any(|order| !self.is_about_to_rest(order));
    }

    /// The time at which an empty commit would next let an end go on.
    pub(crate) fn next_end(&self) -> Option<Millis> {
        let endings = &self.endings;
        let held =
            endings.due.iter().map(|it| it.held_until(&self.cx)).filter(|at| *at > self.cx.now);
        let edits = endings.due.iter().filter(|it| matches!(it.end, End::Replacement(_)));
        let behind = endings.is_behind.then_some(self.cx.now);
        let timers = [
            behind,
            edits.map(|it| it.fence.time + MEETING_MS).find(|at| *at > self.cx.now),
            endings.next_fence(&self.cx),
            endings.short.keys().next().map(|it| it.0),
        ];
        held.take(1).chain(timers.into_iter().flatten()).min()
    }

    /// Gives back one that needs another turn.
    fn take_turn(&mut self, ending: Ending, out: &mut Output) -> Option<Ending> {
        let (group, owner) = (self.cx.group, ending.owner);
        if let End::Replacement(id) = ending.end
            && !self.go_on_replacing(owner, id, out)
        {
            return Some(ending);
        }
        self.endings.count(&ending, (1, 0));
        match ending.end {
            End::Cancel { id, order } => {
                let party = Party { order: id.id(group), owner: *self.accounts.key(owner) };
                self.finish_cancel(party, &order.id(group), out);
            }
            End::Reduction { id, order, lots } => {
                let party = Party { order: id.id(group), owner: *self.accounts.key(owner) };
                self.finish_reduction(party, (&order.id(group), lots), out);
            }
            End::Replacement(id) => {
                let behind = self.endings.behind.remove(&id).unwrap_or_default();
                behind.into_iter().rev().for_each(|next| self.endings.due.push_front(next));
            }
            End::CancelAll(purge) => self.finish_cancel_all(owner, *purge, out),
            End::SelfTrade(order) => {
                if let Some(slot) = self.offers.find(&order) {
                    self.close(slot, CloseCause::SelfTrade, out);
                }
            }
            End::Lapse(number, market) => self.finish_lapse(owner, (number, market), out),
            End::SessionSetting(number) => self.finish_session_setting(owner, number, out),
            End::Setting(number) => {
                if let Some(due) = self.endings.take_setting(owner, number) {
                    self.finish_setting(owner, due, out);
                }
            }
        }
        None
    }

    fn must_wait(&self, ending: &Ending, ahead: &mut Ahead) -> bool {
        let (owner, due) = (ending.owner, ending.fence.time);
        let successors = &self.endings.successors;
        match &ending.end {
            End::Replacement(id) => {
                if let Some(successor) = successors.get(owner, *id).filter(|it| it.has_vacated()) {
                    return self.awaits_fills(successor);
                }
            }
            End::Reduction { order, .. } if successors.keep_size_of(owner, *order) => return true,
            End::Setting(number) if !self.endings.is_last_setting(owner, *number) => return false,
            _ => {}
        }
        let first_claim = match (self.order_of(ending), &ending.end) {
            (Some(order), _) => self.first_claim_on(&order, ending, ahead),
            (None, End::CancelAll(purge)) => self.first_claim_of(ending, purge.market, ahead),
            (None, End::Lapse(_, market)) => self.first_claim_of(ending, Some(*market), ahead),
            (None, _) => self.first_claim_of(ending, None, ahead),
        };
        // An order that goes on in fill after fill must not keep offers from their owners for good.
        (first_claim.is_some_and(|since| since <= due)
            || self.awaits_match(self.order_of(ending), ending, ahead))
            && self.cx.now < ending.held_until(&self.cx)
    }
}
