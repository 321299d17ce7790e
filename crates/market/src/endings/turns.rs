//! An end whose fence has passed still waits behind the claims that came by then (J7).

use crate::bounds::ENDS_PER_COMMIT;
use crate::endings::ahead::Ahead;
use crate::endings::{End, Ending};
use crate::exchange::Exchange;
use harbourline_types::{CloseCause, Millis, Output, Party};

impl Exchange {
    /// Carries out the ends whose turn it is. One may be what another waits for.
    pub(crate) fn run_ends(&mut self, out: &mut Output) {
        let waiting = self.endings.due.len();
        self.endings.pass_fences(&self.cx, &self.tops);
        self.warm_ends(self.endings.due.iter().skip(waiting).filter_map(|it| match it.end {
            End::Cancel { id, order } => Some((it.owner, id, order)),
            _ => None,
        }));
        let mut room = ENDS_PER_COMMIT;
        while !self.endings.due.is_empty() && room > 0 {
            let (room_before, mut ahead) = (room, Ahead::default());
            for _ in 0..self.endings.due.len() {
                let Some(ending) = self.endings.due.pop_front() else { break };
                if room == 0 || self.must_wait(&ending, &mut ahead) {
                    if let End::Replacement(id) = ending.end {
                        self.renew_promise(ending.owner, id);
                    }
                    self.endings.due.push_back(ending);
                } else {
                    room -= 1;
                    self.take_turn(ending, out);
                    self.follow_through(out);
                }
            }
            if room == room_before {
                break;
            }
        }
    }

    /// Asks for another commit if this one has left an end that has nothing to wait for.
    pub(crate) fn note_free_ends(&mut self) {
        let mut ahead = Ahead::default();
        self.endings.is_behind = self.endings.due.iter().any(|it| !self.must_wait(it, &mut ahead));
    }

    /// The time at which an empty commit would next let an end go on.
    pub(crate) fn next_end(&self) -> Option<Millis> {
        let (endings, hold) = (&self.endings, self.cx.genesis.timings.longest_hold_ms());
        let held = endings.due.iter().map(|it| it.fence.time + hold).filter(|at| *at > self.cx.now);
        let behind = endings.is_behind.then_some(self.cx.now);
        held.take(1).chain(behind).chain(endings.next_fence(self.cx.now)).min()
    }

    fn take_turn(&mut self, ending: Ending, out: &mut Output) {
        let (group, owner) = (self.cx.group, ending.owner);
        if let End::Replacement(id) = ending.end
            && !self.go_on_replacing(owner, id, out)
        {
            return self.endings.due.push_back(ending);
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
            End::Replacement(_) => {}
            End::CancelAll(purge) => self.finish_cancel_all(owner, *purge, out),
            End::SelfTrade(order) => {
                if let Some(slot) = self.offers.find(&order) {
                    self.close(slot, CloseCause::SelfTrade, out);
                }
            }
            End::Setting(number) => {
                if let Some(due) = self.endings.take_setting(owner, number) {
                    self.finish_setting(owner, due, out);
                }
            }
        }
    }

    fn must_wait(&self, ending: &Ending, ahead: &mut Ahead) -> bool {
        let (owner, due) = (ending.owner, ending.fence.time);
        let order = match &ending.end {
            End::Replacement(id) => match self.endings.successor(owner, *id) {
                Some(successor) if successor.has_vacated() => return self.awaits_fills(successor),
                successor => successor.map(|it| it.old),
            },
            End::Reduction { order, .. } if self.is_about_to_rest(order) => return true,
            End::Reduction { order, .. } if self.endings.keeps_size_of(*order) => return true,
            End::Cancel { order, .. } | End::Reduction { order, .. } | End::SelfTrade(order) => {
                Some(*order)
            }
            End::CancelAll(_) | End::Setting(_) => None,
        };
        if order.is_some_and(|order| self.endings.successor(owner, order).is_some()) {
            return true;
        }
        let first_claim = match (order, &ending.end) {
            (Some(order), _) => self.first_claim_on(&order, ending, ahead),
            (None, End::CancelAll(purge)) => self.first_claim_of(ending, purge.market, ahead),
            (None, _) => self.first_claim_of(ending, None, ahead),
        };
        // An order that goes on in fill after fill must not keep offers from their owners for good.
        first_claim.is_some_and(|since| since <= due)
            && self.cx.now < due + self.cx.genesis.timings.longest_hold_ms()
    }
}
