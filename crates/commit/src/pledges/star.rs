//! A sweep whose pledges go by way of its home (F8).
//!
//! Groups that share no leg have no other cause to talk, so a message between them would travel
//! alone, and cost a whole certificate.

use super::{Pledge, Pledges};
use crate::{
    shape,
    world::{Origin, World},
};
use harbourline_types::{
    FillKind, Gathered, Genesis, GroupId, Millis, Open, Relayed, Taken, Trade,
};
use std::sync::Arc;

impl Pledges {
    pub fn is_star(&self) -> bool {
        self.is_wide() && matches!(self.open.kind, FillKind::Star(_))
    }

    /// Whether `a` and `b` hear each other's pledges and refusals at first hand.
    pub fn are_neighbours(&self, genesis: &Genesis, a: GroupId, b: GroupId) -> bool {
        !self.is_star()
            || [a, b].contains(&self.fill.home)
            || shape::ends(genesis, &self.open).any(|leg| leg.touch(a) && leg.touch(b))
    }

    /// The home's last pledge, once no other is lacking.
    pub fn gather(&self, genesis: &Genesis) -> Option<Arc<Gathered>> {
        if self.all.iter().any(|pledge| pledge.owes_funds() || pledge.owes_grant()) {
            return None;
        }
        let home = self.fill.home;
        let others = || self.all.iter().filter(|pledge| pledge.group != home);
        let has_other_partner = |pledge: &&Pledge| {
            shape::ends(genesis, &self.open).any(|leg| leg.touch(pledge.group) && !leg.touch(home))
        };
        let witnesses = others().filter(has_other_partner).flat_map(|p| p.witnesses.clone());
        let pledges = others().map(Pledge::relay).collect();
        Some(Arc::new(Gathered { pledges, witnesses: witnesses.collect() }))
    }

    /// Whether a pledge is lacking that can come only by the home's Gathered. That may be so even
    /// once the home owes nothing, if its proposal came first and had a witness that was unknown (P7).
    pub(super) fn lacks_relayed(&self, world: &impl World) -> bool {
        let is_far = |it: &Pledge| !self.are_neighbours(world.genesis(), it.group, world.me());
        self.all.iter().any(|it| it.group != world.me() && it.owes() && is_far(it))
    }

    /// Takes the home's word for the pledges of groups that are not our neighbours. That bears only
    /// on all-or-none, which an over-faulted home voids anyway. Legs settle on signed pledges (F7).
    /// Returns the same as [`Pledges::learn`].
    pub fn note_gathered(
        &mut self,
        world: &mut impl World,
        origin: Origin<'_>,
        all: &Gathered,
    ) -> bool {
        let (me, home) = (world.me(), self.fill.home);
        let lacked = self.lacks_relayed(world);
        let is_due = |it: &Pledge| (it.owes_gathering || lacked) && it.refused.is_none();
        if origin.sender() != home || !self.of(home).is_some_and(is_due) {
            return false;
        }
        for relayed in all.pledges.iter().take(self.all.len()) {
            if relayed.group != me && !self.are_neighbours(world.genesis(), relayed.group, me) {
                self.note_relayed(world, relayed);
            }
        }
        // An over-faulted home may say it any number of times, so only one that serves is kept.
        let has_served = lacked && !self.lacks_relayed(world);
        for pledge in self.all.iter_mut().filter(|pledge| pledge.group == home) {
            if std::mem::take(&mut pledge.owes_gathering) || has_served {
                pledge.witnesses.extend(origin.witness());
            }
        }
        self.learn_nested(world, &all.witnesses, 0)
    }

    fn note_relayed(&mut self, world: &impl World, relayed: &Relayed) {
        let (Relayed { group, funded, granted, time }, open) = (relayed, &self.open);
        let trades = |all: &[Taken]| all.iter().filter_map(|it| trade(open, it, *time)).collect();
        let granted: Option<(_, Arc<[_]>)> = granted.as_ref().map(|(at, all)| (*at, trades(all)));
        if granted.as_ref().is_none_or(|(_, all)| shape::is_grant(world, open, *group, all))
            && let Some(pledge) = self.all.iter_mut().find(|p| p.group == *group && p.owes())
            && (funded.is_some(), granted.is_some()) == (pledge.pays, pledge.makes)
        {
            (pledge.funded, pledge.granted) = (*funded, granted);
        }
    }
}

impl Pledge {
    fn relay(&self) -> Relayed {
        let taken = |all: &[Trade]| all.iter().map(Taken::from).collect();
        let granted = self.granted.as_ref().map(|(at, all)| (*at, taken(all)));
        let time = self.trades().and_then(|all| all.first()?.time);
        Relayed { group: self.group, funded: self.funded, granted, time }
    }
}

fn trade(
    open: &Open,
    &Taken { leg, price, lots, offer }: &Taken,
    time: Option<Millis>,
) -> Option<Trade> {
    let (claimant, limit) = open.legs.get(usize::from(leg)).map(|it| (it.claimant, it.limit))?;
    let (market, side) = (limit.market, limit.side);
    Some(Trade { leg, market, side, price, lots, claimant, offer, offer_is_taker: false, time })
}

/// A grant that the home has relayed, in full.
pub(crate) fn trades_of(open: &Open, relayed: &Relayed) -> Option<Arc<[Trade]>> {
    relayed.granted.as_ref()?.1.iter().map(|it| trade(open, it, relayed.time)).collect()
}
