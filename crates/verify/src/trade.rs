//! A trade as one of its parties sees it: its id, what was paid and received, and the fee.

use crate::AccountCommit;
use harbourline_types::{
    Account, ActionId, Atoms, Fee, FillId, FillStage, Genesis, GroupId, Lots, MarketId, Millis,
    Party, Print, Record, RecordRef, Side, Terms, Ticks, Trade, limits::MAX_FEE_PPM,
};
use std::fmt;

/// Names one trade, alike for both parties, for the public, and in every record that lists it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TradeId {
    pub fill: FillId,
    pub market: MarketId,
    /// Its position among the fill's trades in that market, from 0.
    pub position: u32,
}

impl fmt::Display for TradeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}-{}", self.fill, self.market, self.position)
    }
}

/// A fill's trades with their ids.
pub fn identified(terms: &Terms) -> impl Iterator<Item = (TradeId, &Trade)> {
    let id = |position, trade: &Trade| TradeId { fill: terms.fill, market: trade.market, position };
    terms.numbered().map(move |(position, trade)| (id(position, trade), trade))
}

/// The trades of one of `market`'s deltas with their ids. A delta never splits a fill.
pub fn identified_prints(
    market: MarketId,
    prints: &[Print],
) -> impl Iterator<Item = (TradeId, &Print)> {
    let fills = prints.chunk_by(|a, b| a.fill == b.fill);
    let numbered = fills.flat_map(|prints| (0..).zip(prints));
    numbered.map(move |(position, print)| (TradeId { fill: print.fill, market, position }, print))
}

/// One party's part in a trade. Its balance in the paying asset fell by `paid` plus `fee`, and in
/// the other asset rose by `received`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OwnTrade {
    pub id: TradeId,
    pub order: ActionId,
    /// The claimant's leg.
    pub leg: u16,
    pub side: Side,
    pub price: Ticks,
    pub lots: Lots,
    pub is_taker: bool,
    pub counterparty: Party,
    pub paid: Atoms,
    pub received: Atoms,
    /// In the paying asset. `None` if the records at hand cannot show it.
    pub fee: Option<Atoms>,
    /// As [`Trade::time`].
    pub time: Option<Millis>,
}

impl OwnTrade {
    /// The claimant's or the offer's part, with its owner and no fee. `None` for a trade that no
    /// sound group would agree to: in an unknown market, or at a cost that overflows.
    fn part(
        genesis: &Genesis,
        (id, trade): (TradeId, &Trade),
        is_claimant: bool,
    ) -> Option<(Account, OwnTrade)> {
        let Trade { leg, price, lots, claimant, offer, time, .. } = *trade;
        let (Party { order, owner }, counterparty, side) = match is_claimant {
            true => (claimant, offer, trade.side),
            false => (offer, claimant, trade.side.opposite()),
        };
        let market = genesis.market(trade.market)?;
        let paid = market.cost(side, price, lots)?;
        let received = market.cost(side.opposite(), price, lots)?;
        let (is_taker, fee) = (is_claimant != trade.offer_is_taker, None);
        Some((
            owner,
            OwnTrade {
                id,
                order,
                leg,
                side,
                price,
                lots,
                is_taker,
                counterparty,
                paid,
                received,
                fee,
                time,
            },
        ))
    }

    /// Each trade of a fill as its claimant sees it, with no fees.
    pub fn of_claimants(
        genesis: &Genesis,
        terms: &Terms,
    ) -> impl Iterator<Item = (Account, OwnTrade)> {
        identified(terms).filter_map(|trade| OwnTrade::part(genesis, trade, true))
    }

    /// The parts that `owner` has in a fill, with no fees.
    pub fn all_of(
        genesis: &Genesis,
        terms: &Terms,
        owner: Account,
    ) -> impl Iterator<Item = OwnTrade> {
        let parts = |trade| [true, false].map(|role| OwnTrade::part(genesis, trade, role));
        let all = identified(terms).flat_map(parts).flatten();
        all.filter_map(move |(party, trade)| (party == owner).then_some(trade))
    }
}

/// A trade as an account's history has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SettledTrade {
    pub trade: OwnTrade,
    /// The trade's own time. One from before format 5 has that of its commit in the paying group.
    pub time: Millis,
    /// Its `Filled` record.
    pub at: RecordRef,
    /// The number of the account's change, and the trade's position among that change's.
    pub sequence: u64,
    pub position: u32,
}

/// Orders an account's trades by time, and then by asset, change and position.
pub type Rank = (Millis, GroupId, u64, u32);

impl SettledTrade {
    pub fn rank(&self) -> Rank {
        (self.time, self.at.group, self.sequence, self.position)
    }
}

impl AccountCommit {
    /// [`AccountCommit::trades`], each with its time and its place in the account's history.
    pub fn settled_trades(&self, genesis: &Genesis) -> Vec<SettledTrade> {
        let (settled, sequence) = (self.proven.header().time, self.change.sequence);
        let placed = |(position, (at, trade)): (u32, (RecordRef, OwnTrade))| SettledTrade {
            trade,
            time: trade.time.unwrap_or(settled),
            at,
            sequence,
            position,
        };
        (0..).zip(self.trades(genesis)).map(placed).collect()
    }

    /// The account's trades that this commit settled and that it paid for in this asset, each with
    /// its fee and its `Filled` record. Over all assets, that gives each of its trades once.
    pub fn trades(&self, genesis: &Genesis) -> Vec<(RecordRef, OwnTrade)> {
        let (owner, group) = (self.change.account, self.proven.header().group);
        let pays_here = |trade: &OwnTrade| {
            genesis.market(trade.id.market).is_some_and(|m| m.paying_group(trade.side) == group)
        };
        let (mut trades, mut last_fill) = (Vec::new(), 0);
        for (at, record) in self.records() {
            match record {
                Record::Filled(filled) if filled.stage != FillStage::Certified => {
                    last_fill = trades.len();
                    let own = OwnTrade::all_of(genesis, &filled.terms, owner).filter(pays_here);
                    trades.extend(own.map(|trade| (*at, OwnTrade { fee: Some(0), ..trade })));
                }
                Record::FeePaid { fill, order, from, to, amount } if *from == owner => {
                    let of_fill = trades[last_fill..].iter_mut().map(|(_, trade)| trade);
                    let charged = of_fill.filter(|t| (t.id.fill, t.order) == (*fill, *order));
                    share_fee(*to, *amount, charged.collect());
                }
                _ => {}
            }
        }
        trades
    }
}

/// Splits what an order paid in fees in one fill. Each trade's fee rises with the rate, so all the
/// rates that give `total` give the same split.
fn share_fee(to: Account, total: Atoms, trades: Vec<&mut OwnTrade>) {
    let sum = |ppm| trades.iter().map(|t| u128::from(Fee { to, ppm }.on(t.paid))).sum::<u128>();
    let (mut low, mut high) = (0, MAX_FEE_PPM);
    while low < high {
        let middle = low.midpoint(high);
        (low, high) = if sum(middle) < total.into() { (middle + 1, high) } else { (low, middle) };
    }
    let rate = (sum(low) == total.into()).then_some(Fee { to, ppm: low });
    trades.into_iter().for_each(|trade| trade.fee = rate.map(|rate| rate.on(trade.paid)));
}
