//! An entry's way out: with a claim, without one, later, or never (D2, D6, D19).

use crate::actions::Verdict;
use crate::book::offer::Slot;
use crate::bounds::{ENTRY_WINDOW, MAX_UNSENT};
use crate::exchange::Exchange;
use crate::sender::link::{Awaited, Effect};
use crate::tables::Key;
use crate::trading::Role;
use harbourline_types::book::{Entry, Placing};
use harbourline_types::{ActionId, FillKind, GroupId, Limit, Open, Output, Reason, TimeInForce};
use std::sync::Arc;

/// Numbers from here on are of entries that no keeper hears of, so that its own have no gap.
const KEPT_BACK: u64 = 1 << 63;

fn effect_of(entry: &Entry) -> Effect {
    let rests = |order: &Placing| matches!(order.tif, TimeInForce::Gtc | TimeInForce::PostOnly);
    match entry {
        Entry::Place { order, .. } if rests(order) => Effect::Offers((&order.party.order).into()),
        Entry::Place { order, .. } => Effect::Takes((&order.party.order).into()),
        Entry::Reduce { order, .. } => Effect::Reduces(order.into()),
        Entry::Replace(replacing) => Effect::Replaces {
            old: (&replacing.old).into(),
            new: (&replacing.order.party.order).into(),
        },
        Entry::End { .. } | Entry::Stop(_) | Entry::Revoked { .. } | Entry::Sweep(_) => {
            Effect::Ends
        }
    }
}

impl Exchange {
    /// F6.
    pub(super) fn reaches(&self, keeper: GroupId) -> bool {
        self.cx.engine.admits(keeper, self.cx.now) != Err(Reason::GroupUnreachable)
    }

    /// Whether a new order could not go now, or would pass those that are unsent (D19).
    pub(crate) fn holds_back(&self, keeper: GroupId) -> bool {
        self.sender.links.get(&keeper).is_some_and(|link| !link.unsent.is_empty())
            || !self.reaches(keeper)
    }

    /// Refuses a new bid before its escrow, if it could neither go nor wait (D19, D24).
    pub(crate) fn sender_admits(&self, limit: &Limit, rests: bool) -> Verdict {
        let keeper = self.cx.half(limit.market).1;
        let link = self.sender.links.get(&keeper);
        let (undone, unsent) = link.map_or((0, 0), |link| (link.undone, link.unsent.len()));
        match self.holds_back(keeper) {
            true if !rests || unsent >= MAX_UNSENT => Err(Reason::GroupUnreachable),
            false if undone >= ENTRY_WINDOW => Err(Reason::Overloaded),
            _ => Ok(()),
        }
    }

    /// Queues an entry for its keeper, opens its claim if it should have one, and gives its number.
    pub(crate) fn send_entry(&mut self, mut entry: Entry, out: &mut Output) -> u64 {
        let (market, effect) = (entry.market(), effect_of(&entry));
        let keeper = self.cx.half(market).1;
        let is_kept_back = match &mut entry {
            Entry::Place { .. } if self.holds_back(keeper) => {
                if let Effect::Offers(order) = effect {
                    self.keep_unsent(keeper, order);
                }
                true
            }
            Entry::Place { order, claim } => {
                *claim = self.open_claim(order, out);
                false
            }
            Entry::End { order, .. } | Entry::Reduce { order, .. } => {
                self.drop_unsent(keeper, order)
            }
            // Its new order may pass none that is unsent, so it only ends the old one.
            Entry::Replace(replacing) if self.holds_back(keeper) => {
                let order = replacing.old;
                entry = Entry::End { market, order };
                self.drop_unsent(keeper, &order)
            }
            Entry::Replace(_) | Entry::Stop(_) | Entry::Revoked { .. } | Entry::Sweep(_) => false,
        };
        if is_kept_back {
            self.sender.kept_back += 1;
            let number = KEPT_BACK + self.sender.kept_back;
            self.sender.to_finish.push_back(((keeper, number), effect));
            return number;
        }
        self.sender.link(keeper).push(entry, Some(Awaited { since: self.cx.now, market, effect }))
    }

    /// Finishes an entry that was kept back, and says whether there was any.
    pub(crate) fn follow_sender(&mut self, out: &mut Output) -> bool {
        let Some((entry, effect)) = self.sender.to_finish.pop_front() else { return false };
        self.finish_alone(entry, effect, out);
        true
    }

    /// Opens a fill for an order that is likely to take, and gives its number (D6).
    ///
    /// This group cannot refuse a grant that keeps to its Open. So an offer that could expire before the
    /// fill's deadline gets no claim.
    fn open_claim(&mut self, order: &Placing, out: &mut Output) -> Option<u64> {
        let deadline = self.cx.now.saturating_add(self.cx.genesis.timings.fill_deadline_ms);
        let lasts = order.expires_at.is_none_or(|expiry| expiry > deadline);
        let kind = match order.tif {
            TimeInForce::Fok => FillKind::Whole,
            TimeInForce::Ioc => FillKind::Partial,
            TimeInForce::Gtc if lasts && self.sender.seems_to_cross(&order.limit) => {
                FillKind::Partial
            }
            TimeInForce::Gtc | TimeInForce::PostOnly => return None,
        };
        let leg = self.cx.leg(order.party, order.limit, order.named.into_iter().collect());
        let open = Arc::new(Open::new(kind, vec![leg]));
        let fill = self.cx.engine.open(open.clone(), out).ok()?;
        self.reserve_order((fill, &open), (&order.party.order, Role::Taker), order.limit.lots, out);
        Some(fill.sequence)
    }

    pub(crate) fn keep_unsent(&mut self, keeper: GroupId, order: Key) {
        let slot = self.offers.find(&order).expect("an order is escrowed before it is entered");
        self.sender.link(keeper).unsent.insert(self.offers[slot].receipt, order);
    }

    /// Says whether `order` was unsent.
    fn drop_unsent(&mut self, keeper: GroupId, order: &ActionId) -> bool {
        let slot = self.offers.slot_of(order);
        slot.is_some_and(|slot| self.sender.forget(keeper, self.offers[slot].receipt))
    }

    /// Sends a keeper that is in reach its unsent offers, in order, as far as the window allows.
    pub(super) fn send_unsent(&mut self, keeper: GroupId) {
        for _ in self.sender.link(keeper).undone..ENTRY_WINDOW {
            let unsent = &mut self.sender.link(keeper).unsent;
            let Some((receipt, key)) = unsent.first() else { return };
            unsent.remove(&receipt);
            if let Some(slot) = self.offers.find(&key).filter(|slot| self.is_sendable(*slot)) {
                let order = self.placing(slot);
                let link = self.sender.link(keeper);
                link.last_unruled = Some(link.push(Entry::Place { order, claim: None }, None));
                let (market, owner, key) = (order.limit.market, order.party.owner, order.signer);
                if !self.may_cancel(&owner, key) {
                    self.sender.link(keeper).push(Entry::Revoked { market, owner, key }, None);
                }
            }
        }
    }

    /// An offer must not follow the stop that is to end it.
    fn is_sendable(&self, slot: Slot) -> bool {
        let offer = &self.offers[slot];
        offer.is_live(self.cx.now)
            && !self.purges.of(offer.owner).iter().any(|purge| purge.covers_offer(offer))
    }

    /// At a commit's end: the messages for each keeper.
    ///
    /// An answer tells the keeper that its books are true, so it waits for what is unsent. It also waits
    /// for a keeper that is out of reach, whose questions would otherwise pile up answers.
    pub(crate) fn send_entries(&mut self, out: &mut Output) {
        let mut next_timer = None;
        for keeper in self.keepers() {
            let may_answer = !self.holds_back(keeper);
            for message in self.sender.link(keeper).take_messages(may_answer) {
                self.cx.engine.send_entries(keeper, message, out);
            }
            next_timer = next_timer.into_iter().chain(self.next_look_at(keeper)).min();
        }
        self.sender.next_timer = next_timer;
    }

    pub(super) fn keepers(&self) -> Vec<GroupId> {
        self.sender.links.keys().copied().collect()
    }
}
