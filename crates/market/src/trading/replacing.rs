//! Checks a replacement as it arrives, sets its funds aside, and gives it to its book (O3, D12).
//! From then on its signer cannot withdraw it. It has no row and no receipt until its old order has ended.

use crate::accounts::AccountNo;
use crate::actions::{Stage, Verdict};
use crate::bounds::MAX_REPLACEMENTS;
use crate::exchange::Exchange;
use crate::tables::{Key, Mark};
use crate::trading::Manner;
use crate::trading::edits::Edit;
use crate::trading::errands::Purpose;
use crate::trading::sharing::{Promise, Sharing, Stake};
use harbourline_types::book::{Entry, Placing, Replacing};
use harbourline_types::{
    Account, ActionId, Atoms, Fee, Height, KeyMark, Limit, Lots, Millis, Order, Output, Party,
    Reason, TimeInForce,
};

/// How many unplaced replacements a new one looks back through, for what has filled. Past that it takes
/// nothing to have filled, which only sets more funds aside. The book counts all the same.
const LOOK_BACK: usize = 16;

/// The order that a replacement or reduction names, as it stands when that arrives.
pub(crate) struct Named {
    pub owner: AccountNo,
    /// With what is counted of the orders that it replaces.
    pub limit: Limit,
    fee: Option<Fee>,
    /// Whether it is a replacement that its book has yet to hear of.
    pub is_outside_book: bool,
}

impl Exchange {
    /// The replacement `order` of `owner`, if it has yet to be placed.
    pub(crate) fn edit_of(&self, owner: &Account, order: &ActionId) -> Option<&Edit> {
        let edit =
            self.trading.edits.get(&order.into()).filter(|_| order.group == self.cx.group)?;
        (self.accounts.key(edit.owner) == owner).then_some(edit)
    }

    /// What the owner's replacements may need of its free balance.
    pub(crate) fn promised_to_edits(&self, owner: &Account) -> Atoms {
        let edits = &self.trading.edits;
        let promiser = (!edits.is_empty()).then(|| self.accounts.find(owner)).flatten();
        promiser.map_or(0, |owner| edits.promised(owner))
    }

    /// A live offer of `owner`, or a replacement that has yet to become one.
    pub(crate) fn named_by(&self, owner: &Account, order: &ActionId) -> Result<Named, Reason> {
        let Some(offer) = self.offers.slot_of(order).map(|slot| &self.offers[slot]) else {
            let edit = self.edit_of(owner, order).ok_or(Reason::NothingToReplace)?;
            let Order { limit, fee, .. } = edit.order;
            return Ok(Named { owner: edit.owner, limit, fee, is_outside_book: !edit.is_in_book });
        };
        if self.accounts.key(offer.owner) != owner {
            return Err(Reason::NotAuthorised);
        } else if !offer.is_closable() || !self.is_live(offer) {
            return Err(Reason::NothingToReplace);
        }
        let limit = offer.limit(offer.activity().counted + offer.lots);
        Ok(Named { owner: offer.owner, limit, fee: offer.activity().fee, is_outside_book: false })
    }

    /// How `order` would share the escrow of `old`, whose picks may be those of an offer before it.
    fn sharing(&self, (mut key, old): (Key, &Named), order: &Order, counts_picks: bool) -> Sharing {
        let stake = |limit, fee| Stake::of(&self.cx.genesis, limit, fee);
        let (old, new) = (stake(&old.limit, old.fee), stake(&order.limit, order.fee));
        let mut sharing = Sharing { old, new, counts_picks, filled: 0, reserved: 0, bond: 0 };
        let mut counts = true;
        for _ in 0..LOOK_BACK {
            if let Some(activity) = self.offers.find(&key).map(|slot| self.offers[slot].activity())
            {
                sharing.bond = activity.bond;
                if counts {
                    sharing.filled = old.size.min(activity.counted + activity.filled);
                    sharing.reserved = activity.reserved.min(old.size - sharing.filled);
                }
                break;
            }
            let Some(edit) = self.trading.edits.get(&key) else { break };
            (key, counts) = (edit.old, counts && edit.counts_picks);
        }
        sharing
    }

    /// A fok may be refused later, so it cannot replace.
    pub(super) fn replace(
        &mut self,
        party: Party,
        (order, old_id): (&Order, &ActionId),
        manner: Manner,
        out: &mut Output,
    ) -> Verdict {
        if order.tif == TimeInForce::Fok {
            return Err(Reason::Malformed);
        }
        let (old, key) = (self.named_by(&party.owner, old_id)?, Key::from(old_id));
        if old.is_outside_book {
            // It waits, as for funds, until that is placed (S1).
            return Err(Reason::InDoubt);
        } else if manner.keeps_size && self.is_smaller((key, party.owner), &old, order.limit.lots) {
            return Err(Reason::Superseded);
        }
        let market = old.limit.market;
        let counts_picks = manner.counts_fills && market == order.limit.market;
        let promise =
            self.fund_edit(party, old.owner, self.sharing((key, &old), order, counts_picks))?;
        if order.tif == TimeInForce::Ioc {
            self.book_admits(&order.limit, false)?;
        }
        let edits = &self.trading.edits;
        if edits.of(&key).len() >= MAX_REPLACEMENTS || edits.has_share(old.owner) {
            return Err(Reason::Overloaded);
        }
        let lots = self.size_in_book(party, order, out).filter(|_| market == order.limit.market);
        let entry = lots.map_or(Entry::End { market, order: *old_id }, |lots| {
            let (old, order) =
                (*old_id, placing(party, (order, lots), manner, self.date_of(&order.limit)));
            let most_picked = promise.most_picked;
            Entry::Replace(Box::new(Replacing { old, order, counts_picks, most_picked }))
        });
        let edit = Edit {
            owner: old.owner,
            old: key,
            order: order.clone(),
            manner,
            signer: KeyMark::of_signer(&party.owner, manner.signer),
            entered: Mark::next(out),
            date: self.date_of(&order.limit),
            counts_picks,
            is_in_book: lots.is_some(),
            is_cancelling: false,
            veto: None,
            is_veto_told: false,
            promised: promise.amount,
            vacated: None,
            refusal: None,
            errand: None,
            followers: Vec::new(),
        };
        let id = Key::from(&party.order);
        self.trading.edits.put(id, edit);
        self.actions.go_on(&party.order, Stage::Ending);
        self.submit_for(entry, (old.owner, Purpose::Replace(id)), out);
        Ok(())
    }

    /// Whether an order is smaller than `size`, or may soon be (O17).
    fn is_smaller(&self, (key, owner): (Key, Account), order: &Named, size: Lots) -> bool {
        order.limit.lots < size
            || !self.trading.early.of((key, owner)).is_empty()
            || self.trading.edits.undecided.contains_key(&key)
            || self.trading.edits.reductions_of(key, Height::MAX) > 0
    }

    /// Picks that have yet to happen may take any of the free balance. An order that lacks it waits (S1).
    fn fund_edit(
        &mut self,
        party: Party,
        owner: AccountNo,
        sharing: Sharing,
    ) -> Result<Promise, Reason> {
        if sharing.counts_picks && sharing.new.size <= sharing.filled {
            return Err(Reason::AlreadyFilled);
        } else if sharing.least() > 0 {
            self.funded(&party.owner, sharing.least())?;
        }
        let free = self.accounts.balance(&party.owner).free;
        Ok(sharing.promise(free.saturating_sub(self.trading.edits.promised(owner))))
    }

    /// The size with which a book may place a replacement, after the reductions that overtook it. It has
    /// none if those keep it from running, or if it could not be sent now (D19).
    fn size_in_book(&mut self, party: Party, order: &Order, out: &mut Output) -> Option<Lots> {
        self.drop_revoked(party, out);
        let Limit { market, lots, .. } = order.limit;
        let early = self.trading.early.of(((&party.order).into(), party.owner)).iter();
        let size =
            early.filter(|cut| cut.market == market).fold(lots, |size, cut| size.min(cut.lots));
        let least = if order.tif == TimeInForce::Ioc { lots } else { 1 };
        let is_held_back = self.holds_back(self.cx.half(market));
        if size < least || is_held_back {
            return None;
        }
        let early = self.trading.early.of_mut(((&party.order).into(), party.owner));
        early
            .iter_mut()
            .for_each(|cut| cut.has_cancelled = cut.market == market && cut.lots < lots);
        Some(size)
    }
}

fn placing(party: Party, (order, lots): (&Order, Lots), manner: Manner, date: Millis) -> Placing {
    Placing {
        party,
        signer: KeyMark::of_signer(&party.owner, manner.signer),
        serial: manner.serial,
        limit: Limit { lots, ..order.limit },
        counted: 0,
        tif: order.tif,
        expires_at: order.expires_at,
        named: None,
        date,
    }
}
