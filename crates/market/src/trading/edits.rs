//! The replacements that have yet to be placed, and the reductions that their books have yet to do.
//!
//! An owner's promises are never more than its free balance, and no other action may spend them (O3).

use crate::accounts::AccountNo;
use crate::bounds::ENDS;
use crate::stops::Placed;
use crate::tables::{Key, Lookup, Mark};
use crate::trading::counting::Count;
use crate::trading::errands::EntryId;
use crate::trading::{Follower, Manner};
use harbourline_types::{
    Account, Atoms, Height, KeyMark, Lots, MarketId, Millis, Order, Party, PublicKey, Reason,
    Replaced,
};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use std::collections::{BTreeMap, BTreeSet};

/// A replacement that has yet to be placed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Edit {
    pub owner: AccountNo,
    pub old: Key,
    pub order: Order,
    pub manner: Manner,
    pub signer: KeyMark,
    /// Where history stood when it went to its book.
    pub entered: Mark,
    /// As its book has it.
    pub date: Millis,
    /// Whether what the old order has traded comes off its size.
    pub counts_picks: bool,
    /// Whether its book places it in the step that ends the old order. If not, that book knows only
    /// the end, and this group places it afterwards.
    pub is_in_book: bool,
    pub is_cancelling: bool,
    /// Why it is not to be placed. Its book is told of a switch or a revocation, but not of a cancel-all that has
    /// followed it in its request.
    pub veto: Option<Reason>,
    pub is_veto_told: bool,
    /// What it may need of its owner's free balance.
    pub promised: Atoms,
    pub vacated: Option<Vacated>,
    /// Why its book has not placed it, if that was to.
    pub refusal: Option<Refusal>,
    /// Its entry, once that is done and it still waits for its old order's fills.
    pub errand: Option<EntryId>,
    /// The cancels and reductions that have found it.
    pub followers: Vec<(Key, Follower)>,
}

impl Edit {
    /// As a stop would see it, if it had this `receipt`.
    pub fn placed(&self, key: Key, receipt: Mark) -> Placed {
        Placed {
            key,
            receipt,
            entered: Some(self.entered),
            serial: self.manner.serial,
            signer: self.signer,
        }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Refusal {
    pub reason: Reason,
    /// Whether no entry names it, so that this group could still place it as an order of its own.
    pub is_clear: bool,
}

/// The old order as it stood when it ended.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vacated {
    /// It counts only the orders before that one.
    pub old: Replaced,
    /// What those have traded, which is less than that count if their picks have come back.
    pub earlier: Count,
    pub bond: Atoms,
    /// Its lots that no fill held here. The book may have picked them all the same, for a fill that has failed.
    pub free: Lots,
}

/// One owner's, while it has any.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Share {
    ends: usize,
    promised: Atoms,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Edits {
    waiting: Lookup<Key, Box<Edit>>,
    /// Those of each order, oldest first. No list is empty.
    by_old: Lookup<Key, SmallVec<[Key; 1]>>,
    owned: BTreeSet<(AccountNo, Key)>,
    /// Each reduction's order, the commit that began it, and its id.
    reductions: BTreeSet<(Key, Height, Key)>,
    by_owner: Lookup<AccountNo, Share>,
    /// By their orders, the reductions that open fills may leave nothing, each with its size. They wait as cancels do.
    pub undecided: BTreeMap<Key, Vec<(Party, Lots)>>,
    /// The followers of refused replacements, until their books have done their entries.
    pub strays: BTreeMap<Key, Follower>,
    /// The keys whose revocations wait for their replacements, each with the first such action.
    pub suspended: BTreeMap<(Account, PublicKey), Key>,
}

impl Edits {
    pub fn get(&self, id: &Key) -> Option<&Edit> {
        self.waiting.get(id).map(Box::as_ref)
    }

    pub fn all(&self) -> impl Iterator<Item = (&Key, &Edit)> {
        self.waiting.in_order().map(|(id, edit)| (id, &**edit))
    }

    /// The replacements of `old`. Only the first can be placed.
    pub fn of(&self, old: &Key) -> &[Key] {
        self.by_old.get(old).map_or(&[], SmallVec::as_slice)
    }

    pub fn of_owner(&self, owner: AccountNo) -> impl Iterator<Item = (Key, &Edit)> {
        let ids = self.owned.range((owner, Key::FIRST)..=(owner, Key::LAST));
        ids.filter_map(|(_, id)| Some((*id, self.get(id)?)))
    }

    /// Says whether its book has yet to be told.
    pub fn veto(&mut self, id: &Key, reason: Reason) -> bool {
        let Some(edit) = self.waiting.get_mut(id) else { return false };
        edit.veto.get_or_insert(reason);
        edit.is_in_book && !std::mem::replace(&mut edit.is_veto_told, true)
    }

    pub fn put(&mut self, id: Key, edit: Edit) {
        self.begin_end(edit.owner, edit.promised);
        self.by_old.enter(edit.old).push(id);
        self.owned.insert((edit.owner, id));
        assert!(self.waiting.insert(id, edit.into()).is_none(), "a replacement is kept once");
    }

    pub fn take(&mut self, id: &Key) -> Option<Edit> {
        let edit = *self.waiting.remove(id)?;
        self.finish_end(edit.owner, edit.promised);
        self.owned.remove(&(edit.owner, *id));
        let rivals = self.by_old.get_mut(&edit.old).expect("each is listed under its old order");
        rivals.retain(|rival| rival != id);
        if rivals.is_empty() {
            self.by_old.remove(&edit.old);
        }
        Some(edit)
    }

    pub fn cancel(&mut self, id: &Key) {
        self.waiting.get_mut(id).into_iter().for_each(|edit| edit.is_cancelling = true);
    }

    pub fn follow(&mut self, id: &Key, follower: (Key, Follower)) {
        if let Some(edit) = self.waiting.get_mut(id) {
            edit.followers.push(follower);
        }
    }

    /// Notes a cancel-all, of one market or of all.
    pub fn stop(&mut self, id: &Key, market: Option<MarketId>) {
        let is_there = |edit: &Edit| market.is_none_or(|market| market == edit.order.limit.market);
        if let Some(edit) = self.waiting.get_mut(id).filter(|edit| is_there(edit)) {
            edit.veto.get_or_insert(Reason::Stopped);
        }
    }

    pub fn leave_book(&mut self, id: &Key, refusal: Refusal) {
        if let Some(edit) = self.waiting.get_mut(id) {
            (edit.is_in_book, edit.refusal) = (false, Some(refusal));
        }
    }

    /// Says whether the replacement still waits.
    pub fn keep_errand(&mut self, id: &Key, entry: EntryId) -> bool {
        self.waiting.get_mut(id).map(|edit| edit.errand = Some(entry)).is_some()
    }

    pub fn vacate(&mut self, id: &Key, vacated: Vacated) {
        self.waiting.get_mut(id).into_iter().for_each(|edit| edit.vacated = Some(vacated));
    }

    /// Tells the replacements of `old` what the orders before that one have turned out to trade.
    pub fn recount(&mut self, old: &Key, earlier: Count) {
        for id in self.by_old.get(old).into_iter().flatten() {
            let vacated = self.waiting.get_mut(id).and_then(|edit| edit.vacated.as_mut());
            vacated.into_iter().for_each(|vacated| vacated.earlier = earlier);
        }
    }

    /// Promises a replacement the escrow that its old order has just given back.
    pub fn pass_on(&mut self, id: &Key, freed: Atoms) {
        if let Some(edit) = self.waiting.get_mut(id) {
            edit.promised += freed;
            self.by_owner.enter(edit.owner).promised += freed;
        }
    }

    pub fn promised(&self, owner: AccountNo) -> Atoms {
        self.by_owner.get(&owner).map_or(0, |share| share.promised)
    }

    pub fn is_empty(&self) -> bool {
        self.by_owner.is_empty()
    }

    /// Whether `owner` has all the replacements and reductions under way that it may have (B4).
    pub fn has_share(&self, owner: AccountNo) -> bool {
        let own = self.by_owner.get(&owner).map_or(0, |share| share.ends);
        ENDS.is_used(own, self.waiting.len() + self.reductions.len())
    }

    pub fn begin_reduction(&mut self, owner: AccountNo, reduction: (Key, Height, Key)) {
        self.begin_end(owner, 0);
        self.reductions.insert(reduction);
    }

    pub fn finish_reduction(&mut self, owner: AccountNo, reduction: (Key, Height, Key)) {
        self.finish_end(owner, 0);
        self.reductions.remove(&reduction);
    }

    /// How many reductions of `order` are under way that began at `height` or before.
    pub fn reductions_of(&self, order: Key, height: Height) -> usize {
        self.reductions.range((order, 0, Key::FIRST)..=(order, height, Key::LAST)).count()
    }

    fn begin_end(&mut self, owner: AccountNo, promised: Atoms) {
        let share = self.by_owner.enter(owner);
        (share.ends, share.promised) = (share.ends + 1, share.promised + promised);
    }

    fn finish_end(&mut self, owner: AccountNo, promised: Atoms) {
        let share = self.by_owner.get_mut(&owner).expect("each end is counted for its owner");
        (share.ends, share.promised) = (share.ends - 1, share.promised - promised);
        if share.ends == 0 {
            self.by_owner.remove(&owner);
        }
    }
}
