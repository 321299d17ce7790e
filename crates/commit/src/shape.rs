//! What makes an Open and a grant well formed (F1, F4).

use crate::world::World;
use harbourline_types::{
    Action, Bench, FillKind, Genesis, GroupId, Leg, Open, Party, Reason, SignedRequest, Trade,
    limits::{MAX_LEGS, MAX_NAMED_OFFERS, MAX_TRADES},
};

/// The groups at the two ends of a leg.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Ends {
    pub payer: GroupId,
    pub maker: GroupId,
}

impl Ends {
    fn of(genesis: &Genesis, leg: &Leg) -> Option<Ends> {
        let (market, side) = (genesis.market(leg.limit.market)?, leg.limit.side);
        Some(Ends { payer: market.paying_group(side), maker: market.paying_group(side.opposite()) })
    }

    pub fn touch(self, group: GroupId) -> bool {
        self.payer == group || self.maker == group
    }
}

/// The ends of each leg of an Open that has passed [`check_open`].
pub(crate) fn ends<'a>(genesis: &'a Genesis, open: &'a Open) -> impl Iterator<Item = Ends> + 'a {
    open.legs.iter().filter_map(|leg| Ends::of(genesis, leg))
}

/// Checks all but the trader's signature of an Open from `home`.
pub(crate) fn check_open(genesis: &Genesis, home: GroupId, open: &Open) -> Result<(), Reason> {
    let named: usize = open.legs.iter().map(|leg| leg.offers.len()).sum();
    let most = if open.kind == FillKind::Match { MAX_TRADES } else { MAX_LEGS };
    if !(1..=most).contains(&open.legs.len()) || named > MAX_NAMED_OFFERS {
        return Err(Reason::Malformed);
    }
    for leg in &open.legs {
        Ends::of(genesis, leg).ok_or(Reason::UnknownMarket)?;
        if leg.limit.lots == 0 || leg.limit.price == 0 {
            return Err(Reason::ZeroAmount);
        }
    }
    let mut legs = ends(genesis, open);
    let first = match open.kind {
        FillKind::Star(_) => legs.find(|leg| leg.payer == home),
        _ => legs.next().filter(|first| first.payer == home),
    };
    let first = first.ok_or(Reason::WrongGroup)?;
    let well_formed = match &open.kind {
        FillKind::Partial | FillKind::Whole => open.legs.len() == 1,
        FillKind::Match => legs.all(|leg| leg == first),
        FillKind::Star(signed) => is_sweep_of(signed, home, &open.legs),
        FillKind::Sweep(_) => false,
    };
    if well_formed && open.bench == Bench::Full { Ok(()) } else { Err(Reason::Malformed) }
}

/// Whether `legs` are just those that the trader signed for.
fn is_sweep_of(signed: &SignedRequest, home: GroupId, legs: &[Leg]) -> bool {
    let request = &signed.request;
    let Some((order, Action::Sweep { legs: wanted, .. })) = request.identified().next() else {
        return false;
    };
    let claimant = Party { order, owner: request.owner };
    let opened = legs.iter().map(|leg| (leg.claimant, leg.limit, &leg.offers));
    request.group == home
        && request.within_limits()
        && opened.eq(wanted.iter().map(|leg| (claimant, leg.limit, &leg.offers)))
}

/// Whether `maker` may grant `trades` under `open`. A grant of none only closes offers (O6).
pub(crate) fn is_grant(world: &impl World, open: &Open, maker: GroupId, trades: &[Trade]) -> bool {
    let genesis = world.genesis();
    let sound = |trade: &Trade| {
        let Trade { side, price, lots, .. } = *trade;
        let costs = |side| genesis.market(trade.market)?.cost(side, price, lots);
        trade.maker_group(genesis) == Some(maker)
            && trade.offer.order.group == maker
            && trade.time == trades[0].time
            && [side, side.opposite()].into_iter().all(|side| costs(side).is_some_and(|c| c > 0))
            && (!trade.offer_is_taker || open.kind == FillKind::Match)
    };
    let whole = |(position, (leg, ends)): (usize, (&Leg, Ends))| {
        let taken = trades.iter().filter(|trade| usize::from(trade.leg) == position);
        ends.maker != maker || taken.map(|trade| trade.lots).sum::<u64>() == leg.limit.lots
    };
    trades.len() <= MAX_TRADES
        && !open.only_asks()
        && trades.iter().all(sound)
        && open.covers(trades)
        && (matches!(open.kind, FillKind::Partial | FillKind::Match)
            || open.legs.iter().zip(ends(genesis, open)).enumerate().all(whole))
}
