//! The sweeps that hold escrow here. Each holds exactly what its legs in this asset have yet to trade (I2).

use crate::accounts::AccountNo;
use crate::accounts::stops::Serial;
use crate::context::Context;
use crate::money;
use crate::steps::step;
use crate::stops::Placed;
use crate::tables::{Key, Mark};
use crate::trading::effects::SideEffects;
use harbourline_types::{
    ActionId, Atoms, Fee, FillId, GroupId, KeyMark, Limit, Lots, MarketId, Open, Party, RecordRef,
    Trade,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, btree_map};
use std::sync::Arc;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sweep {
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
    /// Its owner's offers that it has ended (O10).
    pub own_offers: Vec<ActionId>,
    /// A sweep of three or more groups is answered by its certificate, before it settles (F7).
    pub answered: bool,
    pub serial: Serial,
}

impl Sweep {
    pub fn escrow(&self, cx: &Context) -> Atoms {
        cx.stake_of(&self.open.legs, &self.staked, &self.fee).expect("the funds were checked")
    }

    pub fn effects(&self) -> SideEffects {
        SideEffects { own_offers: self.own_offers.clone(), ..SideEffects::default() }
    }

    pub fn is_in(&self, market: MarketId) -> bool {
        self.open.legs.iter().any(|leg| leg.limit.market == market)
    }

    pub fn placed(&self) -> Placed {
        let signer = self.open.kind.sweep().and_then(|signed| signed.request.signer);
        Placed {
            signer: KeyMark::of_signer(&self.open.legs[0].claimant.owner, signer),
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

/// This group's and other homes'.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Staked {
    open: BTreeMap<ActionId, Box<Sweep>>,
    /// What their escrow has gained in this commit (I2).
    #[serde(skip)]
    escrow_change: Atoms,
    #[serde(skip)]
    by_owner: BTreeSet<(AccountNo, ActionId)>,
}

impl std::ops::Index<&ActionId> for Staked {
    type Output = Sweep;

    fn index(&self, order: &ActionId) -> &Sweep {
        &self.open[order]
    }
}

impl Staked {
    pub fn get(&self, order: &ActionId) -> Option<&Sweep> {
        self.open.get(order).map(Box::as_ref)
    }

    pub fn get_mut(&mut self, order: &ActionId) -> &mut Sweep {
        self.open.get_mut(order).expect("a sweep stays until its last fill has ended")
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ActionId, &Sweep)> {
        self.open.iter().map(|(id, sweep)| (id, &**sweep))
    }

    pub fn of_owner(&self, owner: AccountNo) -> impl Iterator<Item = &Sweep> {
        let own = self.by_owner.range((owner, Key::FIRST.id(GroupId(0)))..);
        own.take_while(move |(other, _)| *other == owner).map(|(_, order)| &self[order])
    }

    /// Indexes those of a checkpoint.
    pub fn restored(self) -> Staked {
        let by_owner = self.iter().map(|(order, sweep)| (sweep.owner, *order)).collect();
        Staked { by_owner, ..self }
    }

    pub fn insert(&mut self, cx: &Context, sweep: Sweep) -> &mut Sweep {
        self.by_owner.insert((sweep.owner, sweep.party().order));
        self.escrow_change = self.escrow_change.wrapping_add(sweep.escrow(cx));
        let btree_map::Entry::Vacant(place) = self.open.entry(sweep.party().order) else {
            panic!("{} is staked twice", sweep.party().order);
        };
        place.insert(Box::new(sweep))
    }

    /// Gives the sweep, and the escrow that it still had.
    pub fn remove(&mut self, cx: &Context, order: &ActionId) -> (Box<Sweep>, Atoms) {
        let sweep = self.open.remove(order).expect("the sweep has escrow");
        self.by_owner.remove(&(sweep.owner, *order));
        let escrow = sweep.escrow(cx);
        self.escrow_change = self.escrow_change.wrapping_sub(escrow);
        (sweep, escrow)
    }

    /// Takes a trade's lots off its leg. Returns what that leg's escrow stood for before.
    pub fn use_up(
        &mut self,
        cx: &Context,
        order: &ActionId,
        trade: &Trade,
    ) -> (AccountNo, Limit, Option<Fee>) {
        let (sweep, leg) = (self.get_mut(order), usize::from(trade.leg));
        let before = Limit { lots: sweep.staked[leg], ..sweep.open.legs[leg].limit };
        let lots = before.lots.checked_sub(trade.lots).expect("the terms were checked");
        sweep.staked[leg] = lots;
        let (owner, fee) = (sweep.owner, sweep.fee);
        let [had, has] = [before, Limit { lots, ..before }]
            .map(|it| money::escrow(&cx.genesis, &it, fee.as_ref()));
        self.escrow_change = self.escrow_change.wrapping_sub(had - has);
        (owner, before, fee)
    }

    pub fn take_escrow_change(&mut self) -> Atoms {
        std::mem::take(&mut self.escrow_change)
    }
}
