//! The offers that have their receipts, and that their books have yet to hear of (D19).
//!
//! They go in order of receipt, and no new order passes them. After an upgrade all of a group's offers
//! start here, a keeper's own too, since no book outlives a format (D25). One that a fill from before
//! that still holds keeps the rest waiting, so that it has its rank and all its lots.

use crate::actions::Verdict;
use crate::bounds::{ENTRY_WINDOW, MAX_UNSENT};
use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::sender::link::Effect;
use crate::tables::{Key, Mark, Sorted};
use crate::trading::errands::EntryId;
use harbourline_types::book::Entry;
use harbourline_types::{Account, ActionId, GroupId, Height, MarketId, Output, Reason, Side};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// Numbers from here on are of entries that no book hears of, so that its own have no gap.
pub const KEPT_BACK: u64 = 1 << 63;

/// This group's side of the markets that it shares with another, and that group.
pub type Half = (Side, GroupId);

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unsent {
    /// No backlog is empty.
    backlogs: BTreeMap<Half, Backlog>,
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
    pub fn has_any(&self, half: Half) -> bool {
        self.backlogs.contains_key(&half)
    }

    pub fn halves(&self) -> impl Iterator<Item = Half> {
        self.backlogs.keys().copied()
    }

    /// Takes an offer from before an upgrade.
    pub fn carry(&mut self, half: Half, receipt: Mark, offer: Key) {
        let backlog = self.backlogs.entry(half).or_default();
        backlog.offers.insert(receipt, offer);
        backlog.carried += 1;
    }

    /// Makes sure that the offer with this receipt is never sent.
    pub fn forget(&mut self, half: Half, receipt: Mark) {
        let Some(backlog) = self.backlogs.get_mut(&half) else { return };
        backlog.offers.remove(&receipt);
        if backlog.offers.is_empty() {
            self.backlogs.remove(&half);
        }
    }
}

impl Exchange {
    /// Whether a new order could not go now, or would pass those that are unsent.
    pub(crate) fn holds_back(&self, half: Half) -> bool {
        self.sender.unsent.has_any(half) || half.0 == Side::Buy && !self.reaches(half.1)
    }

    /// Refuses an order that is held back, before its escrow, unless it may wait.
    pub(crate) fn check_unsent(&self, half: Half, rests: bool) -> Verdict {
        let backlog = self.sender.unsent.backlogs.get(&half);
        let is_full = backlog.is_some_and(|own| own.offers.len() >= MAX_UNSENT + own.carried);
        if is_full || !rests { Err(Reason::GroupUnreachable) } else { Ok(()) }
    }

    /// Numbers an entry that its book must not hear of, or need not. That is then finished with no word.
    pub(crate) fn keep_back(&mut self, keeper: GroupId, entry: &Entry) -> Option<u64> {
        let (effect, half) = (Effect::of(entry), self.cx.half(entry.market()));
        let is_kept_back = match entry {
            Entry::Place { .. } => self.holds_back(half),
            Entry::End { order, .. } | Entry::Reduce { order, .. } => self.is_unsent(half, order),
            Entry::Replace(replacing) => self.is_unsent(half, &replacing.old),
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
                    .entry(half)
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

    fn is_unsent(&self, half: Half, order: &ActionId) -> bool {
        let Some(backlog) = self.sender.unsent.backlogs.get(&half) else { return false };
        self.offers
            .slot_of(order)
            .is_some_and(|it| backlog.offers.contains(&self.offers[it].receipt))
    }

    /// Finishes an entry that was kept back, and says whether there was any.
    pub(crate) fn follow_sender(&mut self, out: &mut Output) -> bool {
        let Some((entry, effect)) = self.sender.unsent.to_finish.pop_front() else { return false };
        let last_sent_at = self.sender.links.get(&entry.0).map_or(0, |link| link.last_order_at);
        self.finish_alone(entry, (effect, last_sent_at), out);
        true
    }

    /// A book has told a bid to try again. If that has been answered as saved (D18), this group does so for it, and
    /// says that it will. An end that is on its way would miss it then.
    pub(crate) fn save_again(&mut self, slot: Slot) -> bool {
        let (offer, edits) = (&self.offers[slot], &self.trading.edits);
        let half @ (side, keeper) = self.cx.half(offer.market);
        let is_saved = side == Side::Buy
            && !offer.flags.never_rests()
            && self.trading.arrivals.get(slot).is_none_or(|arrival| arrival.is_ruled)
            && self.sender.is_ahead_of(keeper);
        let is_ending = !offer.is_closable()
            || offer.flags.is_cancelling()
            || !edits.of(&offer.key).is_empty()
            || edits.reductions_of(offer.key, Height::MAX) > 0;
        if is_saved && !is_ending {
            let backlog = self.sender.unsent.backlogs.entry(half).or_default();
            backlog.offers.insert(offer.receipt, offer.key);
            self.sender.link(keeper).note_saved();
        }
        is_saved && !is_ending
    }

    /// The first that is unsent, if it can go now.
    pub(super) fn next_unsent(&self, half: Half) -> Option<Slot> {
        let (_, key) = self.sender.unsent.backlogs.get(&half)?.offers.first()?;
        let slot = self.offers.find(&key).expect("an offer that ends is forgotten");
        let offer = &self.offers[slot];
        let can_go = !(offer.is_closable() && offer.activity().reserved > 0)
            && self.reaches(self.cx.market(offer.market).base)
            && self.book_has_room(&offer.limit(1)).is_ok();
        can_go.then_some(slot)
    }

    /// Gives the books that are in reach their unsent offers, as far as the windows allow.
    pub(super) fn send_unsent(&mut self, out: &mut Output) {
        let mut stopped = std::mem::take(&mut self.sender.unsent.stopped);
        stopped.retain(|keeper, _| !self.reaches(*keeper));
        self.sender.unsent.stopped = stopped;
        for half in Vec::from_iter(self.sender.unsent.halves()) {
            for _ in 0..ENTRY_WINDOW {
                let Some(slot) = self.next_unsent(half) else { break };
                self.sender.unsent.forget(half, self.offers[slot].receipt);
                self.enter_late(half, slot);
            }
        }
        self.follow_through(out);
    }

    /// An offer must not follow the stop that is to end it.
    fn enter_late(&mut self, (side, other): Half, slot: Slot) {
        let offer = &self.offers[slot];
        let is_stopped = self.purges.of(offer.owner).iter().any(|purge| purge.covers_offer(offer));
        if is_stopped || !offer.is_live(self.cx.now) {
            return;
        }
        let entry = Entry::Place { order: self.placing(slot), claim: None };
        if side == Side::Sell {
            self.keep_entry(entry);
        } else {
            let link = self.sender.link(other);
            link.last_unruled = Some(link.push(entry, None));
        }
    }
}
