//! What this group's ends are for, from when it gives them to a book until that has done them (D10).
//!
//! Each errand is taken out once, and the action that it stands for is under way until then.

use crate::accounts::AccountNo;
use crate::exchange::Exchange;
use crate::offers::Slot;
use crate::tables::{Key, Lookup};
use harbourline_types::book::Entry;
use harbourline_types::{CloseCause, GroupId, Height, Lots, MarketId, Output, Party};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, btree_map};

/// An entry's keeper, and its number among this group's entries for that keeper.
pub type EntryId = (GroupId, u64);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Purpose {
    /// The cancel `id`, which has yet to be answered.
    Cancel { id: Key, order: Key },
    /// The reduction `id`, likewise.
    Reduce { id: Key, order: Key, lots: Lots },
    /// The end of a replacement's old order. The replacement may be placed before this is done, and if it
    /// is not, the errand lasts until it has its answer.
    Replace(Key),
    /// An end that answers no action of its own.
    Close { order: Key, cause: CloseCause },
    /// One market's part of a cancel-all or a fired switch.
    Stop(MarketId),
}

impl Purpose {
    /// The action that is [`crate::actions::Stage::Ending`] meanwhile.
    pub fn action(&self) -> Option<Key> {
        match self {
            Purpose::Cancel { id, .. } | Purpose::Reduce { id, .. } => Some(*id),
            Purpose::Replace(_) | Purpose::Close { .. } | Purpose::Stop(_) => None,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Errand {
    pub owner: AccountNo,
    /// The commit that gave it to its book.
    pub height: Height,
    pub purpose: Purpose,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Errands {
    open: Lookup<EntryId, Errand>,
    by_owner: Ages,
}

/// How many errands each owner has from each commit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct Ages(BTreeMap<(AccountNo, Height), u32>);

impl Ages {
    fn add(&mut self, errand: &Errand) {
        *self.0.entry((errand.owner, errand.height)).or_default() += 1;
    }

    fn remove(&mut self, errand: &Errand) {
        if let btree_map::Entry::Occupied(mut count) = self.0.entry((errand.owner, errand.height)) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }

    fn has_since(&self, owner: AccountNo, height: Height) -> bool {
        self.0.range((owner, 0)..=(owner, height)).next().is_some()
    }
}

impl Errands {
    pub fn get(&self, entry: EntryId) -> Option<&Errand> {
        self.open.get(&entry)
    }

    pub fn is_empty(&self) -> bool {
        self.open.is_empty()
    }

    fn put(&mut self, entry: EntryId, errand: Errand) {
        self.by_owner.add(&errand);
        assert!(self.open.insert(entry, errand).is_none(), "an entry's number is its own");
    }

    pub(super) fn take(&mut self, entry: EntryId) -> Option<Errand> {
        let errand = self.open.remove(&entry)?;
        self.by_owner.remove(&errand);
        Some(errand)
    }

    /// Whether an end of `owner` from `height` or before is still to be done, and may free funds (S1).
    pub fn has_any(&self, owner: AccountNo, height: Height) -> bool {
        self.by_owner.has_since(owner, height)
    }

    pub fn actions(&self) -> impl Iterator<Item = Key> {
        self.open.in_order().filter_map(|(_, errand)| errand.purpose.action())
    }
}

impl Exchange {
    /// Gives an entry to its book, and returns its number. The rulings come after this has returned.
    pub(crate) fn submit(&mut self, entry: Entry, out: &mut Output) -> u64 {
        let keeper = self.cx.market(entry.market()).base;
        match self.keep_back(keeper, &entry) {
            Some(number) => number,
            None if keeper == self.cx.group => self.keep_entry(entry),
            None => self.send_entry(entry, out),
        }
    }

    /// The same for an end. Its `purpose` is carried out when the book has done it, and until then
    /// the owner's actions that are short of funds wait.
    pub(crate) fn submit_for(
        &mut self,
        entry: Entry,
        (owner, purpose): (AccountNo, Purpose),
        out: &mut Output,
    ) -> EntryId {
        let id = (self.cx.market(entry.market()).base, self.submit(entry, out));
        self.trading.errands.put(id, Errand { owner, height: out.height(), purpose });
        id
    }

    /// The book says that `entry` has ended the order in `slot`. That is heeded only if it was meant to.
    pub(super) fn end_by_entry(&mut self, entry: EntryId, slot: Slot, out: &mut Output) {
        let Some(errand) = self.trading.errands.get(entry) else {
            // This group has done a reduction alone, and the book had picked more than that left (D18).
            return self.close_order(slot, CloseCause::Contended, out);
        };
        match errand.purpose {
            Purpose::Reduce { order, .. } if order == self.offers[slot].key => {
                self.finish_errand(entry, true, out)
            }
            Purpose::Replace(id) => self.vacate_for(id, slot, out),
            Purpose::Cancel { order, .. } | Purpose::Close { order, .. }
                if order == self.offers[slot].key =>
            {
                self.finish_entry(entry.0, entry.1, out)
            }
            Purpose::Cancel { .. }
            | Purpose::Reduce { .. }
            | Purpose::Close { .. }
            | Purpose::Stop(_) => {}
        }
    }

    /// This group's entry with this number, among those for `keeper`, has taken effect. A keeper numbers
    /// its own entries too.
    pub(crate) fn finish_entry(&mut self, keeper: GroupId, number: u64, out: &mut Output) {
        self.finish_errand((keeper, number), false, out);
    }

    /// `has_ended` says that the book has ended the order that the entry names.
    fn finish_errand(&mut self, (keeper, number): EntryId, has_ended: bool, out: &mut Output) {
        let Some(Errand { owner: account, purpose, height }) =
            self.trading.errands.take((keeper, number))
        else {
            return;
        };
        let (group, owner) = (self.cx.group, *self.accounts.key(account));
        let stray = purpose.action().and_then(|id| self.trading.edits.strays.remove(&id));
        let stray = stray.filter(|follower| self.leads_on(&owner, follower));
        match purpose {
            Purpose::Reduce { id, order, lots } => {
                self.trading.edits.finish_reduction(account, (order, height, id));
                let party = Party { order: id.id(group), owner };
                match stray {
                    Some(follower) => self.go_on_past(party, follower, Some(lots), out),
                    None => self.answer_reduction(party, (&order.id(group), lots), has_ended, out),
                }
            }
            Purpose::Cancel { id, .. } if let Some(follower) = stray => {
                self.go_on_past(Party { order: id.id(group), owner }, follower, None, out)
            }
            Purpose::Replace(id) => {
                self.finish_edit(id, out);
                if self.trading.edits.keep_errand(&id, (keeper, number)) {
                    self.trading
                        .errands
                        .put((keeper, number), Errand { owner: account, height, purpose });
                }
            }
            // An edit that its book has not placed may still wait for its count.
            Purpose::Cancel { id, order } if self.trading.edits.get(&order).is_some() => {
                let cancel = Party { order: id.id(group), owner };
                self.actions.resume(&cancel.order);
                if let Err(reason) = self.watch_end(cancel, &order.id(group)) {
                    self.refuse(cancel, reason, out);
                }
            }
            Purpose::Cancel { id, order } => {
                self.finish_cancel(Party { order: id.id(group), owner }, &order.id(group), out)
            }
            Purpose::Close { order, cause } => self
                .offers
                .find(&order)
                .into_iter()
                .for_each(|slot| self.close_order(slot, cause, out)),
            Purpose::Stop(market) => self.finish_stop((account, market), number, out),
        }
    }
}
