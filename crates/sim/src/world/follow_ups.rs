//! What the other client does the moment that one has a certificate, through any broker.

use super::World;
use crate::plan::{Act, CLIENTS, Call, SPENDER};
use harbourline_client::{Access, Answer, Options, Reader, Ticket, Trader};
use harbourline_types::{
    Action, ActionId, FillId, GroupId, PeerId, Query, SEATS, SecretKey, Terms, Trade,
    fixture::trader_key, participants,
};
use rand::Rng as _;
use std::collections::HashSet;

/// A key that no account has granted.
const STRANGER: u64 = 999;

#[derive(Default)]
pub struct FollowUps {
    pub reads: Vec<LaterRead>,
    /// A stranger's reads of private accounts, each with its client.
    pub pried: Vec<(usize, Ticket)>,
    /// Transfers of just what a certificate gave their owner, each with the groups of the fill.
    pub spends: Vec<(ActionId, Vec<GroupId>)>,
    /// The trades whose proceeds those are. An order that is sent again gives its certificate again.
    spent: HashSet<(FillId, Trade)>,
}

/// A read of something that `fill` changes in `group`, made after its certificate.
pub struct LaterRead {
    pub fill: FillId,
    pub group: GroupId,
    /// The other group of the trade.
    pub with: GroupId,
    /// All the groups of the fill.
    pub groups: Vec<GroupId>,
    pub client: usize,
    pub ticket: Ticket,
}

impl World<'_> {
    pub(super) fn follow_up(&mut self, client: usize, answer: &Answer) {
        let client = (client + 1) % CLIENTS;
        for terms in answer.fills.iter().map(|fill| &fill.terms) {
            let trade = terms.trades[self.rng.random_range(0..terms.trades.len())];
            self.read_after(client, terms, &trade);
            if trade.claimant.owner == trader_key(SPENDER).public() {
                self.spend_proceeds(client, terms);
            }
        }
    }

    fn any_broker(&mut self) -> PeerId {
        PeerId(self.rng.random_range(0..self.plan.groups() * SEATS as u16))
    }

    fn groups_of(&self, trades: &[Trade]) -> Vec<GroupId> {
        let markets = trades.iter().map(|trade| trade.market);
        participants(&self.plan.network.genesis, markets).unwrap_or_default()
    }

    fn read_after(&mut self, client: usize, terms: &Terms, trade: &Trade) {
        let market = self.plan.network.genesis.pair(trade.market);
        let (pays, makes) =
            (market.paying_group(trade.side), market.paying_group(trade.side.opposite()));
        let Trade { claimant, offer, market, .. } = *trade;
        let open_orders = Query::OpenOrders { owner: offer.owner, after: None, limit: 10 };
        let questions = [
            (pays, claimant, Query::Balances(vec![claimant.owner])),
            (pays, offer, Query::Balances(vec![offer.owner])),
            (makes, claimant, Query::Holdings(vec![claimant.owner])),
            (makes, offer, Query::Fate(offer.order)),
            (makes, offer, open_orders),
            (makes, offer, Query::Book { market, after: None, levels: 1 }),
        ];
        for (group, party, query) in questions {
            let owner = (0..=SPENDER).map(trader_key).find(|key| key.public() == party.owner);
            if self.plan.network.genesis.guards_accounts() && !query.accounts().is_empty() {
                let pried = self.read_as(client, Some(trader_key(STRANGER)), group, query.clone());
                self.follow_ups.pried.extend(pried.map(|ticket| (client, ticket)));
            }
            if let Some(ticket) = self.read_as(client, owner, group, query) {
                let with = if group == pays { makes } else { pays };
                let (fill, groups) = (terms.fill, self.groups_of(&terms.trades));
                self.follow_ups.reads.push(LaterRead { fill, group, with, groups, client, ticket });
            }
        }
    }

    fn read_as(
        &mut self,
        client: usize,
        key: Option<SecretKey>,
        group: GroupId,
        query: Query,
    ) -> Option<Ticket> {
        let options = Options { broker: Some(self.any_broker()), ..Options::default() };
        let (core, now) = self.client(client);
        let ticket = core.read(now, group, query, options).ok()?;
        let reader = key.map(|key| Reader::Key(Trader::new(key)));
        core.show(ticket, &Access { reader, ..Access::default() });
        Some(ticket)
    }

    fn spend_proceeds(&mut self, client: usize, Terms { fill, trades, .. }: &Terms) {
        let market = self.plan.network.genesis.pair(trades[0].market);
        let gets = trades[0].side.opposite();
        let own = trades.iter().filter(|it| it.claimant.owner == trader_key(SPENDER).public());
        let new = own.filter(|it| self.follow_ups.spent.insert((*fill, **it)));
        let amount = new.filter_map(|it| market.cost(gets, it.price, it.lots)).sum();
        if amount == 0 {
            return;
        }
        let action = Action::Transfer { to: trader_key(1).public(), amount };
        let act = Act::new(self.plan, self.now, (SPENDER, None), action, market.paying_group(gets));
        let (groups, number) = (self.groups_of(trades), self.fresh());
        let act = Act { client, broker: self.any_broker(), number, own_clock: true, ..act };
        let sent = self.sent.len();
        if self.call(Call::Act(act)).is_ok() {
            self.follow_ups.spends.extend(self.sent.get(sent).map(|sent| (sent.id, groups)));
        }
    }
}
