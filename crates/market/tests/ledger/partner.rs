//! An over-faulted group that claims and grants on any terms that will pass, and agrees to all.
//! No sound ledger may panic, and each checks at every commit that its asset is conserved.

use crate::script::*;
use harbourline_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::sync::Arc;

const LIAR: GroupId = GroupId(2);

struct Liar {
    s: Script,
    rng: ChaCha8Rng,
    /// For each sound group, the records that it has read, and the messages that it has sent.
    read: [usize; 2],
    sent: [u64; 2],
    opened: u64,
    /// The sound groups' orders.
    orders: Vec<ActionId>,
}

impl Liar {
    fn say(&mut self, to: GroupId, message: Message) {
        self.sent[to.index()] += 1;
        let sent = Envelope { to, sequence: self.sent[to.index()], ack: u64::MAX, message };
        let records = [Record::Sent(sent)];
        let commit = fixture::certify(&self.s.genesis, (LIAR, 1, 0), Digest::ZERO, &records);
        self.s.send(to, Input::Stream(commit.extract(&[0])));
    }

    fn number(&mut self, usual: u64) -> u64 {
        let huge = u64::MAX >> self.rng.random_range(0..6);
        *[usual, usual, usual, usual + 1, 1, huge].choose(&mut self.rng).unwrap()
    }

    /// A sound group's order, or the same id in the liar's group.
    fn party(&mut self, in_its_group: bool) -> Party {
        let order = *self.orders.choose(&mut self.rng).unwrap();
        let order = if in_its_group { ActionId { group: LIAR, ..order } } else { order };
        Party { order, owner: account(self.rng.random_range(0..4)) }
    }

    fn limit(&mut self, market: u16, side: Side) -> Limit {
        let (price, lots) = (self.rng.random_range(99..102), self.rng.random_range(1..9));
        Limit { market: MarketId(market.into()), side, price, lots }
    }

    fn trade(&mut self) {
        let (trader, market) = (self.rng.random_range(0..3), self.rng.random_range(1..3));
        let (limit, any) = (self.limit(market, Side::Sell), self.rng.random_range(0..3));
        let fee = self.rng.random_bool(0.5).then(|| Fee { to: account(0), ppm: 50_000 });
        let tif = *[Gtc, Gtc, Gtc, PostOnly, Ioc, Fok].choose(&mut self.rng).unwrap();
        let (other, last) = (self.limit(any, Side::Buy), self.limit(0, Side::Sell));
        let order = match self.rng.random_range(0..6) {
            0 => self.s.sweep(trader, &[(limit, &[]), (other, &[])]),
            1 => self.s.order(trader, Order::new(last, Gtc)),
            _ => self.s.order(trader, Order { fee, ..Order::new(limit, tif) }),
        };
        self.orders.push(order);
    }

    /// Claims group `to`'s offers, or shows it a price that crosses them.
    fn claim(&mut self, to: GroupId) {
        let kinds = [FillKind::Partial, FillKind::Whole, FillKind::Match];
        let kind = kinds.choose(&mut self.rng).unwrap().clone();
        let count = if kind == FillKind::Match { self.rng.random_range(1..4) } else { 1 };
        let market = MarketId(u64::from(to.0) + 1);
        let mut leg = |_| Leg {
            claimant: self.party(false),
            limit: Limit { market, ..buy(self.number(101), self.number(5)) },
            offers: (0..self.number(0).min(3)).map(|_| self.party(false).order).collect(),
            escrowed_at: self.number(self.s.now),
            post_only: self.rng.random_bool(0.2),
        };
        let open = Arc::new(Open::new(kind, (0..count).map(&mut leg).collect()));
        self.opened += 1;
        self.say(to, Message::Fill(FillId { home: LIAR, sequence: self.opened }, Step::Open(open)));
        let price = Some(self.number(101));
        self.say(to, Message::Top { market, price });
    }

    /// Trades for each leg that it makes, at prices as good as can be.
    fn grant(&mut self, open: &Open) -> Vec<Trade> {
        let mut trades = Vec::new();
        for (leg, Leg { claimant, limit, .. }) in (0..).zip(&open.legs) {
            let Limit { market, side, .. } = *limit;
            let mut left = if market.0 > 0 && side == Side::Sell { limit.lots } else { 0 };
            // Or no order would come to rest, and be claimed in turn.
            if open.kind == FillKind::Partial && self.rng.random() {
                left /= 2;
            }
            while left > 0 {
                let lots = self.rng.random_range(1..=left);
                let price = self.number(limit.price).clamp(limit.price, u64::MAX / lots);
                let offer_is_taker = open.kind == FillKind::Match && self.rng.random();
                let (claimant, offer) = (*claimant, self.party(true));
                trades.push(Trade {
                    leg,
                    market,
                    side,
                    price,
                    lots,
                    claimant,
                    offer,
                    offer_is_taker,
                    time: None,
                });
                left -= lots;
            }
        }
        trades
    }

    fn pledge(&mut self, fill: FillId, open: &Open) {
        let left = vec![(self.party(true).order, self.number(1))];
        let (own_offers, counting_from) = (vec![self.party(true).order], Some(self.number(1)));
        let note = Note { own_offers, more: self.rng.random_bool(0.2), left, counting_from };
        self.say(fill.home, Message::Note(fill, note));
        let give_way = GiveWay { self_trades: vec![self.number(7) as u16], would_take: vec![0] };
        self.say(fill.home, Message::GiveWay(fill, give_way.into()));
        let funded = Step::Funded(open.digest(self.s.genesis.id()));
        // Each sound group is granted other trades.
        for to in [BASE, QUOTE] {
            let granted = Step::Granted(self.grant(open).into());
            [funded.clone(), granted]
                .into_iter()
                .for_each(|it| self.say(to, Message::Fill(fill, it)));
        }
    }

    fn answer(&mut self, from: GroupId) {
        let records = &self.s.groups[from.index()].records;
        let news =
            records[std::mem::replace(&mut self.read[from.index()], records.len())..].to_vec();
        for (_, record) in news {
            let Record::Sent(Envelope { to: LIAR, message, .. }) = record else { continue };
            match message {
                Message::Fill(fill, Step::Open(open)) => self.pledge(fill, &open),
                Message::Fill(_, Step::Ready(_) | Step::GiveUp)
                | Message::Pair(_, Step::Ready(_) | Step::GiveUp) => self.say(from, message),
                Message::AskTop { market, height } => {
                    self.say(from, Message::FreshTop { market, price: None, height });
                }
                _ => {}
            }
        }
    }
}

#[test]
fn no_terms_from_an_over_faulted_group_stop_a_sound_ledger() {
    for_each_seed("0..2", |seed| {
        let (mut s, rng) = (Script::new(3, 3), ChaCha8Rng::seed_from_u64(seed));
        s.cut.insert(LIAR);
        let mut liar = Liar { s, rng, read: [0; 2], sent: [0; 2], opened: 0, orders: Vec::new() };
        for step in 0..600 {
            liar.trade();
            if step % 3 == 0 {
                liar.claim(GroupId(step % 2));
            }
            liar.s.run_for(7);
            [BASE, QUOTE].into_iter().for_each(|group| liar.answer(group));
        }
        for group in [BASE, QUOTE] {
            let trades = liar.s.settled(group);
            let is_made_here = |trade: &Trade| trade.offer.order.group == group;
            assert!(trades.iter().any(is_made_here) && trades.iter().any(|it| it.price > 1 << 50));
        }
    });
}
