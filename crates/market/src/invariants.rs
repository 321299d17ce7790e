//! What must hold between commits (I). A ledger that breaks any of it stops its peer before a header
//! is signed.

use crate::accounts::AccountNo;
use crate::actions::Stage;
use crate::book::offer::Slot;
use crate::exchange::Exchange;
use crate::purges::Purges;
use crate::tables::Key;
use crate::waits::{ForEnd, ForOwner};
use harbourline_types::{ActionId, Atoms, CloseCause, Lots};
use std::collections::BTreeMap;

impl Exchange {
    /// I1 and I2, on the rows that this commit has changed.
    pub(crate) fn assert_conserved(&mut self) {
        let owed = self.offers.take_escrow_change().wrapping_add(self.takers.take_escrow_change());
        self.accounts.assert_conserved(owed);
    }

    /// Every invariant, on all the state. It takes time in proportion to that, so it is for tests.
    pub fn assert_sound(&self) {
        let mut owed = BTreeMap::<AccountNo, (Atoms, u32)>::new();
        let mut reserved = BTreeMap::<Slot, Lots>::new();
        let mut found = BTreeMap::new();
        let mut find = |id: &ActionId, stage| {
            assert_eq!(found.insert(Key::from(id), stage), None, "{id} is in two places");
        };
        for held in self
            .trading
            .holds
            .all()
            .flat_map(|hold| &hold.reserved)
            .chain(self.sweeps.batches.reserved())
        {
            *reserved.entry(held.slot).or_default() += held.lots;
        }
        self.trading.arrivals.assert_sound(&self.offers);
        for (slot, offer) in self.offers.iter() {
            let (id, owed) = (offer.key.id(self.cx.group), owed.entry(offer.owner).or_default());
            *owed = (
                owed.0 + offer.escrow(&self.cx.genesis),
                owed.1 + u32::from(!offer.flags.never_rests()),
            );
            assert_eq!(offer.activity().reserved, reserved.remove(&slot).unwrap_or(0), "{id}");
            assert!(self.actions.stage(&offer.key).is_none(), "{id} rests and is under way");
            assert!(
                self.actions.recall(self.cx.now, &offer.key).is_none(),
                "{id} rests and is over"
            );
            if let Some(CloseCause::Cancel(cancel)) = offer.activity().closing {
                find(&cancel, Stage::Cancelling(id));
            }
        }
        assert!(reserved.is_empty(), "a fill holds an offer that has ended");
        for (id, taker) in self.takers.iter() {
            owed.entry(taker.owner).or_default().0 += taker.escrow(&self.cx);
            if id.group == self.cx.group && !taker.answered {
                find(id, Stage::Claiming);
            }
        }
        for (id, edit) in self.trading.edits.all() {
            let free = self.balance(self.accounts.key(edit.owner)).free;
            assert!(self.trading.edits.promised(edit.owner) <= free, "funds are promised twice");
            find(&id.id(self.cx.group), Stage::Ending);
        }
        self.accounts.assert_sound(&self.cx, owed);
        let mut recounted = self.purges.clone();
        recounted.count_all_takers(&self.takers);
        let counts = |purges: &Purges| Vec::from_iter(purges.all().map(|it| it.takers));
        assert_eq!(
            counts(&self.purges),
            counts(&recounted),
            "stops count the orders that they await"
        );
        self.purges.all().filter_map(|purge| purge.id).for_each(|id| find(&id, Stage::Stopping));
        let deferred = self.purges.deferring().flat_map(|owner| self.purges.deferred(owner));
        deferred.filter_map(|purge| purge.id).for_each(|id| find(&id, Stage::Ending));
        for id in self.trading.early.ids().chain(self.trading.errands.actions()) {
            find(&id.id(self.cx.group), Stage::Ending);
        }
        for (ForEnd(order), cancel) in self.cx.waits.all() {
            find(&cancel.order, Stage::Cancelling(order));
        }
        for (line, request) in self.cx.waits.all::<ForOwner>() {
            let is_indexed = |(id, _): &(_, _)| self.cx.waits.action(line, id).is_some();
            assert!(request.actions.iter().all(is_indexed), "a waiting action cannot be found");
            request.actions.iter().for_each(|(id, _)| find(id, Stage::Waiting));
        }
        assert_eq!(
            found,
            self.actions.under_way().sorted(),
            "each action under way is where its stage says"
        );
        let is_over = |key| self.actions.recall(self.cx.now, key).is_some();
        assert!(!found.keys().any(is_over), "an action is under way and over");
    }
}
