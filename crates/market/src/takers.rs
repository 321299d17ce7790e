//! The orders that never rest, and what arriving orders do to their owners' other orders (O10).

use crate::accounts::AccountNo;
use crate::accounts::stops::Serial;
use crate::context::Context;
use crate::money;
use crate::purges::Placed;
use crate::steps::step;
use crate::tables::{Key, Mark};
use harbourline_types::limits::MAX_OWN_OFFERS;
use harbourline_types::{
    ActionId, Atoms, Effects, Fee, FillId, GroupId, Limit, Lots, MarketId, Open, Output, Party,
    Record, RecordRef, Replaced, Side, Totals, Trade, limits,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Taker {
    pub owner: AccountNo,
    /// What the next attempt will claim.
    pub open: Arc<Open>,
    /// For each leg, the lots that this group still holds escrow for.
    pub staked: Vec<Lots>,
    pub fee: Option<Fee>,
    pub receipt: Mark,
    /// The attempt that is open.
    pub fill: Option<FillId>,
    pub attempts: u64,
    pub fills: Vec<RecordRef>,
    pub filled: Lots,
    /// A sweep of three or more groups is answered by its certificate, before it settles (F7).
    pub answered: bool,
    pub serial: Serial,
}

/// What an arriving order has done so far to its owner's other orders (O10).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct SideEffects {
    pub replaced: Option<Replaced>,
    /// Whether that order has traded less than this one was sized by (D12).
    pub is_short: bool,
    pub own_offers: Vec<ActionId>,
    /// How many fills an ioc has had so far.
    pub fills: u64,
    /// Of those fills' trades. `None` if a sum has overflowed.
    pub totals: Option<Totals>,
}

impl Taker {
    pub fn is_in(&self, market: MarketId) -> bool {
        self.open.legs.iter().any(|leg| leg.limit.market == market)
    }

    pub fn placed(&self) -> Placed {
        Placed {
            entered: None,
            key: (&self.party().order).into(),
            receipt: self.receipt,
            serial: self.serial,
        }
    }

    pub fn party(&self) -> Party {
        step();
        self.open.legs[0].claimant
    }
}

impl SideEffects {
    pub fn new(replaced: Option<Replaced>) -> SideEffects {
        SideEffects {
            replaced,
            is_short: false,
            own_offers: Vec::new(),
            fills: 0,
            totals: Some(Totals::default()),
        }
    }

    /// Adds the trades of one fill, in which the order pays `fee`, to its totals (O14).
    pub fn add_fill(&mut self, cx: &Context, fee: Option<Fee>, trades: &[Trade]) {
        let add = |totals: Totals, trade: &Trade| {
            let cost = |side| cx.genesis.market(trade.market)?.cost(side, trade.price, trade.lots);
            let paid = cost(cx.half(trade.market).0)?;
            totals.with(cost(Side::Buy)?, money::fee_on(paid, fee.as_ref()))
        };
        self.totals = self.totals.and_then(|totals| trades.iter().try_fold(totals, add));
        self.fills += 1;
    }

    /// Whether there is more to say of the order than its request and receipt do.
    pub fn is_news(&self) -> bool {
        self.is_short
            || self.replaced.is_some_and(|old| !old.was_untouched())
            || !self.own_offers.is_empty()
    }

    pub fn is_change(&self) -> bool {
        self.replaced.is_some() || !self.own_offers.is_empty()
    }

    pub fn tell(self, party: Party, out: &mut Output) -> Option<RecordRef> {
        let (Party { order: id, owner }, is_news) = (party, self.is_news());
        let SideEffects { replaced, own_offers, fills, totals, .. } = self;
        let totals = totals.filter(|_| fills >= limits::MAX_CARRIED as u64);
        let effects =
            || Record::Effects(Effects { id, owner, replaced, own_offers, totals }.into());
        (is_news || totals.is_some()).then(|| out.push(effects()))
    }
}

pub fn list_own_offers(list: &mut Vec<ActionId>, more: impl Iterator<Item = ActionId>) {
    list.extend(more.take(MAX_OWN_OFFERS - list.len()));
}

/// The orders that never rest, this group's and other homes' sweeps, while they hold escrow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Takers {
    open: BTreeMap<ActionId, Box<Taker>>,
    /// For each arriving order, what it has done so far to its owner's other orders.
    effects: BTreeMap<ActionId, SideEffects>,
    /// What their escrow has gained in this commit (I2).
    #[serde(skip)]
    escrow_change: Atoms,
    #[serde(skip)]
    by_owner: BTreeSet<(AccountNo, ActionId)>,
}

impl std::ops::Index<&ActionId> for Takers {
    type Output = Taker;

    fn index(&self, order: &ActionId) -> &Taker {
        &self.open[order]
    }
}

impl Takers {
    pub fn get(&self, order: &ActionId) -> Option<&Taker> {
        self.open.get(order).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, order: &ActionId) -> &mut Taker {
        self.open.get_mut(order).expect("a taker stays until its last fill has ended")
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ActionId, &Taker)> {
        self.open.iter().map(|(id, taker)| (id, &**taker))
    }

    pub fn effects(&self) -> impl Iterator<Item = (&ActionId, &SideEffects)> {
        self.effects.iter()
    }

    pub fn of_owner(&self, owner: AccountNo) -> impl Iterator<Item = &Taker> {
        let own = self.by_owner.range((owner, Key::FIRST.id(GroupId(0)))..);
        own.take_while(move |(other, _)| *other == owner).map(|(_, order)| &self[order])
    }

    /// Indexes those of a checkpoint.
    pub fn restored(self) -> Takers {
        let by_owner = self.iter().map(|(order, taker)| (taker.owner, *order)).collect();
        Takers { by_owner, ..self }
    }

    pub fn insert(&mut self, cx: &Context, taker: Taker) -> &mut Taker {
        self.by_owner.insert((taker.owner, taker.party().order));
        self.escrow_change = self.escrow_change.wrapping_add(taker.escrow(cx));
        let btree_map::Entry::Vacant(place) = self.open.entry(taker.party().order) else {
            panic!("{} is staked twice", taker.party().order);
        };
        place.insert(Box::new(taker))
    }

    /// Gives the taker, and the escrow that it still had.
    pub fn remove(&mut self, cx: &Context, order: &ActionId) -> (Box<Taker>, Atoms) {
        let taker = self.open.remove(order).expect("the taker has escrow");
        self.by_owner.remove(&(taker.owner, *order));
        let escrow = taker.escrow(cx);
        self.escrow_change = self.escrow_change.wrapping_sub(escrow);
        (taker, escrow)
    }

    /// Takes a trade's lots off its leg. Returns what that leg's escrow stood for before.
    pub fn use_up(
        &mut self,
        cx: &Context,
        order: &ActionId,
        trade: &Trade,
    ) -> (AccountNo, Limit, Option<Fee>) {
        let (taker, leg) = (self.get_mut(order), usize::from(trade.leg));
        let before = Limit { lots: taker.staked[leg], ..taker.open.legs[leg].limit };
        let lots = before.lots.checked_sub(trade.lots).expect("the terms were checked");
        taker.staked[leg] = lots;
        let (owner, fee) = (taker.owner, taker.fee);
        let [had, has] = [before, Limit { lots, ..before }]
            .map(|it| money::escrow(&cx.genesis, &it, fee.as_ref()));
        self.escrow_change = self.escrow_change.wrapping_sub(had - has);
        (owner, before, fee)
    }

    pub fn take_escrow_change(&mut self) -> Atoms {
        std::mem::take(&mut self.escrow_change)
    }

    /// Counts own offers that gave way to `order` among its effects.
    pub fn add_own_offers(&mut self, order: &ActionId, own_offers: Vec<ActionId>) {
        if let Some(effects) = self.effects.get_mut(order) {
            list_own_offers(&mut effects.own_offers, own_offers.into_iter());
        }
    }

    pub fn set_effects(&mut self, order: ActionId, effects: SideEffects) {
        self.effects.insert(order, effects);
    }

    pub fn drop_effects(&mut self, order: &ActionId) {
        self.effects.remove(order);
    }

    /// Starts the list for an order that a Completed or Refused record will answer.
    pub fn expect_effects(&mut self, order: ActionId, replaced: Option<Replaced>) {
        self.effects.insert(order, SideEffects::new(replaced));
    }

    /// Whether the order has changed something, so that it can no longer be refused.
    pub fn has_effects(&self, order: &ActionId) -> bool {
        self.effects.get(order).is_some_and(SideEffects::is_change)
    }

    /// Records the order's effects, if it had any that its request does not imply.
    pub fn tell_effects(&mut self, party: Party, out: &mut Output) -> Option<RecordRef> {
        self.effects.remove(&party.order)?.tell(party, out)
    }
}

impl Taker {
    pub fn escrow(&self, cx: &Context) -> Atoms {
        cx.stake_of(&self.open.legs, &self.staked, &self.fee).expect("the funds were checked")
    }
}
