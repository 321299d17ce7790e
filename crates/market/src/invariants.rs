//! What must hold between commits (I). A ledger that breaks any of it stops its peer before a header
//! is signed.

use crate::accounts::AccountNo;
use crate::actions::Stage;
use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::stops::Purges;
use crate::tables::Key;
use harbourline_types::{ActionId, Atoms, CloseCause, Lots};
use std::collections::BTreeMap;

impl Exchange {
    /// I1 and I2, on the rows that this commit has changed.
    pub(crate) fn assert_conserved(&mut self) {
        let owed =
            self.offers.take_escrow_change().wrapping_add(self.sweeps.staked.take_escrow_change());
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
        for (id, sweep) in self.sweeps.staked.iter() {
            owed.entry(sweep.owner).or_default().0 += sweep.escrow(&self.cx);
            if id.group == self.cx.group && !sweep.answered {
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
        recounted.count_all_sweeps(&self.sweeps.staked);
        let counts = |purges: &Purges| Vec::from_iter(purges.all().map(|it| it.sweeps));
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
        for (order, cancels) in &self.cx.waits.cancels {
            cancels.iter().for_each(|cancel| find(&cancel.order, Stage::Cancelling(*order)));
        }
        let requests = &self.cx.waits.requests;
        for owner in requests.owners() {
            for (id, _) in requests.of(&owner).flat_map(|(_, request)| &request.actions) {
                assert!(requests.action(&owner, id).is_some(), "a waiting action cannot be found");
                find(id, Stage::Waiting);
            }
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
