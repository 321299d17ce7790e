//! What is made ready before a race, so that an end could pass the victim's order (D10, D12).

use super::races::{INSIDER, MAKER, OFFERING, PAYING, RIVAL, Races, VICTIM, limit};
use crate::MILLISECOND as MS;
use crate::plan::{Cut, Fault, order, pick};
use harbourline_types::TimeInForce::{Gtc, Ioc, PostOnly};
use harbourline_types::{
    Action, ActionId, GroupId, Limit, MarketId, Micros, Order, PeerId, Seat, Side, SweepLeg,
    io::Lie,
};

/// The home of a far sweep, and the market in which that buys from the offering group.
pub const THIRD: GroupId = GroupId(2);
const THIRDS_MARKET: MarketId = MarketId(3);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scene {
    Plain,
    /// The victim's order is a sweep whose home is a third group, so its claim comes a commit later.
    FarSweep,
    /// Its claim waits for a cross, which a stream that is over a second late cannot clear.
    LateStream,
    /// It replaces an offer, and so waits for that to close.
    Replacement,
}

impl Races {
    /// Gives a liar what its trick needs, between the `offer` at `start` and the order `at`.
    pub fn ready_liar(
        &mut self,
        lie: Lie,
        offer: ActionId,
        (start, at): (Micros, Micros),
        broker: PeerId,
    ) {
        if lie == Lie::TipOffSelfTrading {
            self.call(start, (MAKER, 0), order(limit(Side::Buy, 99), Gtc), OFFERING, broker);
        } else if lie == Lie::TipOffReplacing {
            let too_large = Limit { market: THIRDS_MARKET, lots: 120_000, ..limit(Side::Buy, 200) };
            let told = Order { replaces: Some(offer), ..Order::new(too_large, PostOnly) };
            self.call((3 * start + at) / 4, (INSIDER, 0), Action::Place(told), THIRD, broker);
        }
    }

    /// Gives the victim's order and its time, which is `at` or later.
    pub fn set(
        &mut self,
        scene: Scene,
        offer: ActionId,
        (start, at): (Micros, Micros),
        broker: PeerId,
    ) -> (Micros, Action) {
        let sale = limit(Side::Sell, 100);
        match scene {
            Scene::Plain => (at, self.any_sale(offer)),
            Scene::FarSweep => {
                let other = |side| Limit { market: THIRDS_MARKET, ..limit(side, 100) };
                self.call(start, (MAKER, 0), order(other(Side::Sell), Gtc), OFFERING, broker);
                let legs =
                    [sale, other(Side::Buy)].map(|limit| SweepLeg { limit, offers: Vec::new() });
                (at, Action::Sweep { legs: legs.into(), fee: None })
            }
            Scene::LateStream => (self.cross_unheard(at), order(sale, Ioc)),
            Scene::Replacement => {
                let ask = order(limit(Side::Sell, 200), PostOnly);
                let replaces = Some(self.call(start, (VICTIM, 0), ask, PAYING, broker));
                let tif = pick(&mut self.rng, &[Gtc, Ioc]);
                (at, Action::Place(Order { replaces, ..Order::new(sale, tif) }))
            }
        }
    }

    /// Lets a bid and an ask come to cross while their groups are apart. The bid's group then stays
    /// unheard until well after the time that this gives.
    fn cross_unheard(&mut self, from: Micros) -> Micros {
        let members = |group| Seat::ALL.map(|seat| PeerId::new(group, seat)).to_vec();
        let (inside, outside) = (members(OFFERING), Some(members(PAYING)));
        let unheard = Cut { inside, outside, blocks_in: false, blocks_out: true };
        let deaf = Cut { blocks_in: true, blocks_out: false, ..unheard.clone() };
        // Its claim must come when the stream is between 1 and 2 s late, or F6 would refuse it.
        let at = from + (1_250 - 100 * self.pace) * MS;
        self.plan.faults.push((from, from + 450 * MS, Fault::Cut(deaf)));
        self.plan.faults.push((from, at + (350 + 90 * self.pace) * MS, Fault::Cut(unheard)));
        let broker = PeerId::new(THIRD, Seat(0));
        self.call(from, (MAKER, 0), order(limit(Side::Buy, 110), Gtc), OFFERING, broker);
        self.call(from, (RIVAL, 0), order(limit(Side::Sell, 105), PostOnly), PAYING, broker);
        at
    }
}
