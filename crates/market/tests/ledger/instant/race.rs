//! Runs a seeded race, and writes down what its traders sent and were told.

use super::judge::{Call, Deed, Trades};
use crate::harness::{Conditions, START};
use crate::script::*;
use harbourline_types::*;
use rand::Rng;
use rand::seq::IndexedRandom;
use std::collections::BTreeMap;

const RACERS: u64 = 12;
const RESTING: u64 = 6;

/// Each has all that those before it have.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Mix {
    /// New orders of every time in force.
    Orders,
    /// Sweeps, replacements, reductions, cancels, cancel-alls and switches, on a book with offers.
    Edits,
    /// The groups lose each other's messages for a while.
    Cuts,
}

pub struct Race {
    pub s: Script,
    /// Each half's orders are in the order of their receipts, once it has run.
    sent: Vec<(ActionId, Millis, Action)>,
    /// The orders that may rest and that nothing has yet been sent to end, with their traders.
    offers: Vec<(u64, ActionId, Side)>,
    /// The order that each cancel or stop is to end. Its trader has no other.
    ends: BTreeMap<ActionId, ActionId>,
    middle: Ticks,
}

impl Race {
    pub fn run(mix: Mix, seed: u64) -> Race {
        let delay_ms = (2, 4 + seed % 4 * 6);
        let conditions = Conditions { commit_ms: 1 + seed % 3, delay_ms, ..Conditions::CALM };
        let s = Script::on(with_delay((2, (RACERS + RESTING) as u32), FENCED), conditions, seed);
        let middle = 100 + seed % 2 * 9_900;
        let mut race =
            Race { s, sent: Vec::new(), offers: Vec::new(), ends: BTreeMap::new(), middle };
        for n in (0..RESTING).filter(|_| mix >= Mix::Edits) {
            let (away, lots) = (1 + n / 2, race.s.rng.random_range(1..4));
            let limit = [buy(middle - away, lots), sell(middle + away, lots)][n as usize % 2];
            race.place(RACERS + n, Order::new(limit, Gtc));
            race.s.run_for(50);
        }
        let cut = seed % 7..seed % 7 + 1 + seed % 11 / 2;
        for trader in 0..RACERS {
            race.s.cut =
                (mix == Mix::Cuts && cut.contains(&trader)).then_some(BASE).into_iter().collect();
            race.send_order(mix, trader);
            if mix >= Mix::Edits && race.s.rng.random_bool(0.25) {
                race.send_end();
            }
            let pause = race.s.rng.random_range(0..2 + seed % 5 * 4);
            race.s.run_for(pause);
        }
        race.s.finish();
        race.sent.sort_by_key(|(id, ..)| {
            race.s
                .records(id.group)
                .position(|it| matches!(it, Record::Escrowed(it) if it.id == *id))
        });
        race
    }

    fn send(&mut self, trader: u64, group: GroupId, action: Action) -> ActionId {
        let id = self.s.act(trader, group, action.clone());
        self.sent.push((id, self.s.now, action));
        id
    }

    fn place(&mut self, trader: u64, order: Order) {
        let Order { limit, tif, .. } = order;
        let id = self.send(trader, self.s.payer(&limit), Action::Place(order));
        self.offers.extend(matches!(tif, Gtc | PostOnly).then_some((trader, id, limit.side)));
    }

    /// Takes one of the offers that have their answers.
    fn pick_offer(&mut self) -> Option<(u64, ActionId, Side)> {
        let all = 0..self.offers.len();
        let answered =
            Vec::from_iter(all.filter(|it| self.s.answers.contains_key(&self.offers[*it].1)));
        Some(self.offers.remove(*answered.choose(&mut self.s.rng)?))
    }

    fn send_order(&mut self, mix: Mix, trader: u64) {
        let rng = &mut self.s.rng;
        let side = if rng.random() { buy } else { sell };
        let limit = side(self.middle - 2 + rng.random_range(0..5), rng.random_range(1..6));
        let tif = *[Gtc, Gtc, Gtc, Gtc, PostOnly, Ioc, Ioc, Fok].choose(rng).unwrap();
        let is_plain = mix == Mix::Orders || rng.random();
        if !is_plain && tif == Fok {
            let legs = vec![SweepLeg { limit, offers: Vec::new() }];
            self.send(trader, self.s.payer(&limit), Action::Sweep { legs, fee: None });
        } else if !is_plain && let Some((trader, old, side)) = self.pick_offer() {
            let order = Order::new(Limit { side, ..limit }, tif);
            self.place(trader, Order { replaces: Some(old), ..order });
        } else {
            self.place(trader, Order::new(limit, tif));
        }
    }

    fn send_end(&mut self) {
        let Some((trader, order, _)) = self.pick_offer() else { return };
        let ways = [
            Action::Cancel { order },
            Action::Reduce { order, market: MarketId(0), lots: self.s.rng.random_range(1..3) },
            Action::CancelAll { market: None },
            Action::CancelAllAfter { after_ms: Some(0) },
        ];
        let way = ways.choose(&mut self.s.rng).unwrap().clone();
        let id = self.send(trader, order.group, way);
        self.ends.insert(id, order);
    }

    pub fn ids(&self) -> impl Iterator<Item = ActionId> {
        self.sent.iter().map(|it| it.0)
    }

    fn number(&self, order: ActionId) -> usize {
        self.ids().position(|id| id == order).unwrap()
    }

    /// A replacement that was refused has left its trader with the old order.
    fn standing_for(&self, order: ActionId) -> ActionId {
        match (&self.sent[self.number(order)].2, self.refusal(order)) {
            (Action::Place(Order { replaces: Some(old), .. }), Some(_)) => self.standing_for(*old),
            _ => order,
        }
    }

    fn deed(&self, id: ActionId, action: &Action) -> Deed {
        use Reason::{AlreadyFilled, NotEnoughOffered, NothingToReplace, WouldTake};
        let cut = |order, size| Deed::Cut { order: self.number(order), size };
        let is_unplaced =
            |it: &Record| matches!(it, Record::Escrowed(it) if (it.id, it.amount) == (id, 0));
        let has_no_place = matches!(&self.s.answers[&id].1, Record::Completed(it) if it.reason == Some(Reason::Contended))
            && self.s.records(id.group).any(is_unplaced);
        match (action, self.refusal(id)) {
            (Action::Place(new), Some(why @ (AlreadyFilled | NothingToReplace))) => {
                let size = if why == AlreadyFilled { new.limit.lots } else { Lots::MAX };
                Deed::FindSpent { order: self.number(new.replaces.unwrap()), size }
            }
            (&Action::Place(Order { replaces: Some(old), .. }), None) if has_no_place => {
                cut(old, 0)
            }
            (&Action::Place(Order { limit, tif, replaces, .. }), None) => {
                Deed::Place { limit, tif, old: replaces.map(|it| self.number(it)) }
            }
            (&Action::Place(Order { limit, tif, .. }), Some(NotEnoughOffered | WouldTake)) => {
                Deed::Place { limit, tif, old: None }
            }
            (Action::Sweep { legs, .. }, None | Some(NotEnoughOffered)) => {
                Deed::Place { limit: legs[0].limit, tif: Fok, old: None }
            }
            (&Action::Reduce { order, .. }, Some(NothingToReplace)) => {
                Deed::FindSpent { order: self.number(order), size: Lots::MAX }
            }
            (Action::Place(Order { replaces: Some(_), .. }), Some(Reason::Contended)) => {
                Deed::Nothing
            }
            (_, Some(why)) => panic!("{action:?} was refused as {why:?}"),
            (&Action::Reduce { order, lots, .. }, None) => cut(order, lots),
            (&Action::Cancel { order }, None) => cut(order, 0),
            (_, None) => cut(self.standing_for(self.ends[&id]), 0),
        }
    }

    pub fn refusal(&self, id: ActionId) -> Option<Reason> {
        if let Record::Refused { reason, .. } = self.s.answers[&id].1 { Some(reason) } else { None }
    }

    pub fn calls(&mut self) -> Vec<Call> {
        let mut open = Vec::new();
        for (trader, group) in (0..RACERS + RESTING).flat_map(|it| [(it, BASE), (it, QUOTE)]) {
            if self.s.holds(trader, group).1 > 0 {
                let query = Query::OpenOrders { owner: account(trader), after: None, limit: 9 };
                let Reading::OpenOrders(own) = self.s.read(group, query) else { unreachable!() };
                open.extend(own);
            }
        }
        let call = |(id, sent, action): &(ActionId, Millis, Action)| {
            // A switch is answered when it is set, and fires as late as a cancel-all could run (J7).
            let late = if matches!(action, Action::CancelAllAfter { .. }) { FENCED } else { 0 };
            Call {
                deed: self.deed(*id, action),
                sent: sent - START,
                answered: self.s.answers[id].0 + late - START,
                rests: open
                    .iter()
                    .find(|it| it.id == *id)
                    .map_or(0, |it| it.limit.lots - it.filled),
                moments: 1,
                has_gap: false,
                may_cross: false,
            }
        };
        self.sent.iter().map(call).collect()
    }

    pub fn trades(&self) -> Trades {
        let mut all = Trades::new();
        for trade in self.s.settled(BASE) {
            let [claimant, offer] = [trade.claimant, trade.offer].map(|it| self.number(it.order));
            let (buyer, seller) =
                if trade.side == Side::Buy { (claimant, offer) } else { (offer, claimant) };
            *all.entry((buyer, seller, trade.price)).or_default() += trade.lots;
        }
        all
    }
}
