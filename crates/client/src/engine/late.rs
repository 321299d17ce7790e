//! Fills in which an order that already has its receipt proves to be the taker (M2).

use super::jobs::{Purpose, Work};
use super::pace::SECOND;
use super::receive::AtHand;
use super::resolve::Gathering;
use super::{Access, Core};
use crate::{Answer, Event, Fill, Proven, keeps_limit};
use harbourline_types::{
    Account, Action, ActionId, Fetch, FillId, FillStage, Filled, Limit, Mention, Micros, Party,
    PeerId, RecordRef, Select, TimeInForce,
};
use hashbrown::HashMap;
use std::sync::Arc;

/// An order is watched for at least this long, and at most twice as long.
const WATCH_FOR: Micros = 5 * SECOND;

#[derive(Clone, Copy)]
struct Order {
    id: ActionId,
    owner: Account,
    limit: Limit,
    tag: u64,
}

struct Watched {
    order: Order,
    reported: Vec<FillId>,
}

/// The orders that came to rest lately, in two generations.
#[derive(Default)]
pub struct Resting {
    orders: [HashMap<ActionId, Watched>; 2],
    turned_at: Micros,
    unproven: HashMap<u64, (Order, Gathering)>,
}

impl Resting {
    pub fn watch(&mut self, now: Micros, answer: &Answer, signed: (&Account, &Action), tag: u64) {
        let (&owner, Action::Place(placed)) = signed else { return };
        if placed.tif != TimeInForce::Gtc || answer.resting() == 0 {
            return;
        }
        if now >= self.turned_at + WATCH_FOR {
            self.orders.swap(0, 1);
            self.orders[0].clear();
            self.turned_at = now;
        }
        let order = Order { id: answer.id, owner, limit: placed.limit, tag };
        let reported = answer.fills.iter().map(|fill| fill.terms.fill).collect();
        self.orders[0].insert(answer.id, Watched { order, reported });
    }
}

impl Core {
    pub(super) fn note_fill(
        &mut self,
        peer: PeerId,
        at: RecordRef,
        filled: &Filled,
        proven: &Arc<Proven>,
        at_hand: &AtHand,
    ) {
        // A pair's settlement repeats part of a fill that has its certificate elsewhere.
        let is_news = !filled.proof.is_empty()
            || filled.share.is_some() && filled.stage == FillStage::Settled;
        for trade in filled.terms.trades.iter().filter(|_| is_news) {
            let Party { order: id, owner } = *trade.taker();
            if filled.share.as_ref().is_some_and(|share| share.owner != owner) {
                continue;
            }
            // Another group's word on a fill could only crowd out the true one.
            if id.group != at.group && trade.maker().order.group != at.group {
                continue;
            }
            if let Some(pending) = self.actions.get_mut(&id) {
                if pending.early_fills.iter().all(|early| early.0 != at) {
                    pending.early_fills.push((at, proven.clone()));
                }
            } else if let Some(watched) =
                self.resting.orders.iter_mut().find_map(|g| g.get_mut(&id))
                && !watched.reported.contains(&filled.terms.fill)
            {
                watched.reported.push(filled.terms.fill);
                let (order, mut gathering) = (watched.order, Gathering::new(at));
                gathering.evidence.add(proven.clone());
                let number = self.jobs.take_number();
                if filled.share.is_some() {
                    self.seek_settlement(number, &mut gathering, filled);
                }
                self.prove_fill(peer, number, (order, gathering), at_hand);
            }
        }
    }

    /// Asks the other group of a `share` for its record of the same trades (A8).
    fn seek_settlement(&mut self, number: u64, gathering: &mut Gathering, share: &Filled) {
        let select = Select::Mentions { mention: Mention::Fill(share.terms.fill), seat: None };
        let access =
            Access { records: gathering.evidence.cut(&[gathering.root]), ..Access::default() };
        for group in gathering.evidence.unsettled_in(&self.genesis, &share.terms) {
            let fetch = Fetch { group, height: 1, select: select.clone() };
            let ticket = self.jobs.add(group, Work::Fetch(fetch, Purpose::LateFill(number)), None);
            self.show(ticket, &access);
            gathering.fetching += 1;
        }
    }

    pub(super) fn back_fill(
        &mut self,
        peer: PeerId,
        number: u64,
        found: Vec<Arc<Proven>>,
        at_hand: &AtHand,
    ) {
        if let Some(mut late) = self.resting.unproven.remove(&number) {
            late.1.fetched(found);
            self.prove_fill(peer, number, late, at_hand);
        }
    }

    fn prove_fill(
        &mut self,
        peer: PeerId,
        number: u64,
        mut late: (Order, Gathering),
        at_hand: &AtHand,
    ) {
        if !self.gather(&mut late.1, (peer, Purpose::LateFill(number)), at_hand) {
            self.resting.unproven.insert(number, late);
            return;
        }
        let (Order { id, owner, limit, tag }, gathering) = late;
        let fits =
            |fill: &Fill| fill.trades_of(id).all(|trade| keeps_limit(trade, id, &owner, &limit));
        let fill = Fill::assemble(&self.genesis, gathering.root, &gathering.evidence).filter(fits);
        self.events.extend(fill.map(|fill| Event::LateFill { id, tag, fill }));
    }
}
