//! The offers that have their receipts, and that their books have yet to hear of (D19).
//!
//! They go in order of receipt, and no new order passes them. After an upgrade all of a group's offers
//! start here, a keeper's own too, since no book outlives a format (D25).

use crate::actions::Verdict;
use crate::bounds::{ENTRY_WINDOW, MAX_UNSENT};
use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::sender::link::Effect;
use crate::tables::{Key, Mark, Sorted};
use crate::trading::errands::EntryId;
use harbourline_types::book::Entry;
use harbourline_types::{Account, ActionId, GroupId, MarketId, Output, Reason};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Numbers from here on are of entries that no book hears of, so that its own have no gap.
pub const KEPT_BACK: u64 = 1 << 63;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unsent {
    /// By keeper. No backlog is empty.
    backlogs: BTreeMap<GroupId, Backlog>,
    /// Those whose turn came while a fill from before an upgrade held them. Each goes when that has ended.
    held: BTreeMap<Mark, (GroupId, Key)>,
    /// The stops that have gone to keepers since those were last in reach.
    stopped: BTreeMap<GroupId, BTreeSet<(Account, MarketId)>>,
    /// How many entries have had no need of a book.
    kept_back: u64,
    /// Those of them that have yet to be finished. It is empty between commits.
    #[serde(skip)]
    to_finish: VecDeque<(EntryId, Effect)>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Backlog {
    /// By receipt.
    offers: Sorted<Mark, Key>,
    /// How many an upgrade put there, which leave as much room as ever for new ones (D24).
    carried: usize,
}

impl Unsent {
    pub fn has_any(&self, keeper: GroupId) -> bool {
        self.backlogs.contains_key(&keeper)
    }

    pub fn keepers(&self) -> impl Iterator<Item = GroupId> {
        self.backlogs.keys().copied()
    }

    /// Takes an offer from before an upgrade.
    pub fn carry(&mut self, keeper: GroupId, receipt: Mark, offer: Key) {
        let backlog = self.backlogs.entry(keeper).or_default();
        backlog.offers.insert(receipt, offer);
        backlog.carried += 1;
    }

    /// Makes sure that the offer with this receipt is never sent, and says whether it was unsent.
    pub fn forget(&mut self, keeper: GroupId, receipt: Mark) -> bool {
        let Some(backlog) = self.backlogs.get_mut(&keeper) else {
            return self.held.remove(&receipt).is_some();
        };
        let was_unsent = backlog.offers.remove(&receipt) || self.held.remove(&receipt).is_some();
        if backlog.offers.is_empty() {
            self.backlogs.remove(&keeper);
        }
        was_unsent
    }

    fn has(&self, keeper: GroupId, receipt: Mark) -> bool {
        self.backlogs.get(&keeper).is_some_and(|backlog| backlog.offers.contains(&receipt))
            || self.held.contains_key(&receipt)
    }

    fn is_empty(&self) -> bool {
        self.backlogs.is_empty() && self.held.is_empty()
    }
}

impl Exchange {
    /// Whether a new order could not go now, or would pass those that are unsent.
    pub(crate) fn holds_back(&self, keeper: GroupId) -> bool {
        self.sender.unsent.has_any(keeper) || !self.reaches(keeper)
    }

    /// Refuses an order that is held back, before its escrow, unless it may wait.
    pub(crate) fn check_unsent(&self, keeper: GroupId, rests: bool) -> Verdict {
        let backlog = self.sender.unsent.backlogs.get(&keeper);
        let is_full = backlog.is_some_and(|own| own.offers.len() >= MAX_UNSENT + own.carried);
        if is_full || !rests { Err(Reason::GroupUnreachable) } else { Ok(()) }
    }

    /// Numbers an entry that its book must not hear of, or need not. That is then finished with no word.
    pub(crate) fn keep_back(&mut self, keeper: GroupId, entry: &Entry) -> Option<u64> {
        let effect = Effect::of(entry);
        let is_kept_back = match entry {
            Entry::Place { .. } => self.holds_back(keeper),
            Entry::End { order, .. } | Entry::Reduce { order, .. } => self.is_unsent(keeper, order),
            Entry::Replace(replacing) => self.is_unsent(keeper, &replacing.old),
            // They would pile up. The few offers that an earlier one has spared get ends of their own.
            Entry::Stop(stop) => {
                !self.reaches(keeper)
                    && !self
                        .sender
                        .unsent
                        .stopped
                        .entry(keeper)
                        .or_default()
                        .insert((stop.owner, stop.market))
            }
            Entry::Revoked { .. }
            | Entry::Sweep(_)
            | Entry::Displace { .. }
            | Entry::Restore { .. }
            | Entry::Veto { .. }
            | Entry::Warning { .. } => false,
        };
        if !is_kept_back {
            return None;
        } else if keeper != self.cx.group && matches!(effect, Effect::Offers(_)) {
            self.sender.link(keeper).note_saved();
        }
        let unsent = &mut self.sender.unsent;
        match effect {
            Effect::Offers(order) => {
                let slot =
                    self.offers.find(&order).expect("an order is escrowed before it is entered");
                unsent
                    .backlogs
                    .entry(keeper)
                    .or_default()
                    .offers
                    .insert(self.offers[slot].receipt, order);
            }
            // An offer that is reduced goes with the size that it has by then.
            Effect::Takes(_) | Effect::Replaces { .. } | Effect::Ends => {}
        }
        unsent.kept_back += 1;
        let number = KEPT_BACK + unsent.kept_back;
        unsent.to_finish.push_back(((keeper, number), effect));
        Some(number)
    }

    fn is_unsent(&self, keeper: GroupId, order: &ActionId) -> bool {
        let unsent = &self.sender.unsent;
        !unsent.is_empty()
            && self
                .offers
                .slot_of(order)
                .is_some_and(|slot| unsent.has(keeper, self.offers[slot].receipt))
    }

    /// Finishes an entry that was kept back, and says whether there was any.
    pub(crate) fn follow_sender(&mut self, out: &mut Output) -> bool {
        let Some((entry, effect)) = self.sender.unsent.to_finish.pop_front() else { return false };
        let last_sent_at = self.sender.links.get(&entry.0).map_or(0, |link| link.last_order_at);
        self.finish_alone(entry, (effect, last_sent_at), out);
        true
    }

    /// The first that is unsent to `keeper`, if that has room for it now.
    pub(super) fn next_unsent(&self, keeper: GroupId) -> Option<Slot> {
        let (_, key) = self.sender.unsent.backlogs.get(&keeper)?.offers.first()?;
        let slot = self.offers.find(&key).expect("an offer that ends is forgotten");
        let limit = self.offers[slot].limit(1);
        (self.reaches(keeper) && self.book_has_room(&limit).is_ok()).then_some(slot)
    }

    /// Gives the books that are in reach their unsent offers, as far as the windows allow.
    pub(super) fn send_unsent(&mut self, out: &mut Output) {
        let mut stopped = std::mem::take(&mut self.sender.unsent.stopped);
        stopped.retain(|keeper, _| !self.reaches(*keeper));
        self.sender.unsent.stopped = stopped;
        for keeper in Vec::from_iter(self.sender.unsent.keepers()) {
            for _ in 0..ENTRY_WINDOW {
                let Some(slot) = self.next_unsent(keeper) else { break };
                let offer = &self.offers[slot];
                self.sender.unsent.forget(keeper, offer.receipt);
                match offer.activity().reserved {
                    0 => self.enter_late(keeper, slot),
                    _ => _ = self.sender.unsent.held.insert(offer.receipt, (keeper, offer.key)),
                }
            }
        }
        for (receipt, (keeper, key)) in self.sender.unsent.held.clone() {
            let slot = self.offers.find(&key).expect("an offer that ends is forgotten");
            if self.offers[slot].activity().reserved == 0 && !self.holds_back(keeper) {
                self.sender.unsent.forget(keeper, receipt);
                self.enter_late(keeper, slot);
            }
        }
        self.follow_through(out);
    }

    /// An offer must not follow the stop that is to end it.
    fn enter_late(&mut self, keeper: GroupId, slot: Slot) {
        let offer = &self.offers[slot];
        let is_stopped = self.purges.of(offer.owner).iter().any(|purge| purge.covers_offer(offer));
        if is_stopped || !offer.is_live(self.cx.now) {
            return;
        }
        let entry = Entry::Place { order: self.placing(slot), claim: None };
        if keeper == self.cx.group {
            self.keep_entry(entry);
        } else {
            let link = self.sender.link(keeper);
            link.last_unruled = Some(link.push(entry, None));
        }
    }
}
