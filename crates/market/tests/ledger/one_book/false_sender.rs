//! D20: an over-faulted sender can fill its markets' books with false bids and keep them down. It can take
//! no ask outside its terms, keep none locked, and make its keeper hold nothing without bound.

use super::keeping::delaying;
use crate::endings::replacing;
use crate::script::*;
use harbourline_market::bounds::Room;
use harbourline_types::book::{
    Entries, Entry, Move, Placing, Replacing, Reply, Ruling, Scope, Stop,
};
use harbourline_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

/// It speaks for `QUOTE`, whose real ledger is cut off.
struct Liar {
    s: Script,
    sent: u64,
    entered: u64,
    opened: u64,
    read: usize,
    ack: u64,
}

fn bid(number: u64, limit: Limit, tif: TimeInForce) -> Placing {
    let order = ActionId::new(QUOTE, 0, &account(9), number);
    let (party, serial) = (Party { order, owner: account(9) }, Serial::default());
    let signer = KeyMark::OWNER;
    Placing {
        party,
        signer,
        serial,
        limit,
        counted: 0,
        tif,
        expires_at: None,
        named: None,
        date: Millis::MAX,
    }
}

fn place(order: Placing) -> Entry {
    Entry::Place { order, claim: None }
}

impl Liar {
    fn new() -> Liar {
        let mut s = delaying((3, 3), FENCED);
        s.cut.insert(QUOTE);
        Liar { s, sent: 0, entered: 0, opened: 0, read: 0, ack: u64::MAX }
    }

    fn say(&mut self, message: Message) {
        self.sent += 1;
        let sent = Envelope { to: BASE, sequence: self.sent, ack: self.ack, message };
        let place = (QUOTE, 1, self.s.now);
        let commit = fixture::certify(&self.s.genesis, place, Digest::ZERO, &[Record::Sent(sent)]);
        self.s.send(BASE, Input::Stream(commit.extract(&[0])));
    }

    fn enter(&mut self, entries: Vec<Entry>, heard: Option<u64>) {
        let first = self.entered + 1;
        self.entered += entries.len() as u64;
        self.say(Message::Entries(Entries { first, entries, heard }.into()));
    }

    /// What the keeper has said since this was last called.
    fn hear(&mut self) -> Vec<Message> {
        self.s.run_for(12);
        let records = &self.s.groups[0].records;
        let news = &records[std::mem::replace(&mut self.read, records.len())..];
        let message = |(_, record): &(RecordRef, Record)| match record {
            Record::Sent(Envelope { to: QUOTE, message, .. }) => Some(message.clone()),
            _ => None,
        };
        news.iter().filter_map(message).collect()
    }

    fn replies(&mut self) -> Vec<Reply> {
        let replies =
            |message| if let Message::Replies(told) = message { told.replies } else { vec![] };
        self.hear().into_iter().flat_map(replies).collect()
    }

    /// Answers questions, agrees to every outcome, and grants each leg what `grant` says.
    fn go_along(&mut self, mut grant: impl FnMut(&Leg) -> Vec<(Party, Ticks, Lots)>) {
        for message in self.hear() {
            match message {
                Message::Replies(told) if told.question.is_some() => {
                    self.enter(vec![], told.question)
                }
                Message::Fill(fill, Step::Open(open)) => {
                    let mut trades = Vec::new();
                    for (leg, it @ &Leg { claimant, limit, .. }) in (0..).zip(&open.legs) {
                        trades.extend(grant(it).into_iter().map(|(offer, price, lots)| Trade {
                            leg,
                            market: limit.market,
                            side: Side::Sell,
                            price,
                            lots,
                            claimant,
                            offer,
                            offer_is_taker: false,
                            time: Some(self.s.now),
                        }));
                    }
                    self.say(Message::Fill(fill, Step::Granted(trades.into())));
                }
                Message::Fill(_, Step::Ready(_) | Step::GiveUp) => self.say(message),
                _ => {}
            }
        }
    }
}

#[test]
fn an_entry_that_no_sound_sender_could_make_is_done_and_changes_nothing() {
    let mut liar = Liar::new();
    let (ask, market) = (liar.s.rest(0, sell(100, 5)), MarketId(0));
    let elsewhere = liar.s.rest(0, on(1, sell(100, 5)));
    let own =
        |limit| Placing { party: Party { order: ask, owner: account(0) }, ..bid(0, limit, Gtc) };
    let edit = |old, order| Replacing { old, order, counts_picks: true, most_picked: Lots::MAX };
    let entries = vec![
        Entry::End { market, order: ask },
        Entry::End { market: MarketId(1), order: elsewhere },
        Entry::Reduce { market, order: ask, lots: 1 },
        Entry::Replace(edit(ask, bid(1, buy(100, 1), Gtc)).into()),
        Entry::Stop(Box::new(Stop {
            market,
            owner: account(0),
            scope: Scope::AllButFrom(Serial::default()),
        })),
        place(bid(2, sell(1, 5), Gtc)),
        place(bid(3, on(1, buy(100, 5)), Ioc)),
        place(bid(4, on(777, buy(100, 5)), Ioc)),
        place(bid(5, buy(Ticks::MAX, 5), Ioc)),
        place(bid(6, buy(100, 0), Gtc)),
        place(Placing { counted: Lots::MAX, ..bid(7, buy(100, 5), Gtc) }),
        place(own(buy(100, 5))),
    ];
    let count = entries.len();
    liar.hear();
    liar.enter(entries, Some(u64::MAX));
    let replies = liar.replies();
    assert!(
        replies.len() == count && replies.iter().all(|it| matches!(it, Reply::Done(_))),
        "{replies:?}"
    );
    // Nor does a message whose numbers leave a gap or repeat.
    for first in [0, 1, liar.entered + 2, u64::MAX] {
        let entries = vec![place(bid(8, buy(100, 5), Ioc))];
        liar.say(Message::Entries(Entries { first, entries, heard: None }.into()));
        assert_eq!(liar.replies(), []);
    }
    assert_eq!((liar.s.claims, liar.s.holds(0, BASE)), (0, (-100, 100)));
}

#[test]
fn an_answer_to_a_question_that_is_yet_to_be_asked_passes_no_fence() {
    let mut liar = Liar::new();
    let ask = liar.s.rest(0, sell(100, 5));
    [1, 2, u64::MAX].into_iter().for_each(|heard| liar.enter(vec![], Some(heard)));
    liar.hear();
    let cancel = liar.s.cancel(0, ask);
    liar.s.run_for(1_000);
    assert!(!liar.s.answers.contains_key(&cancel));
    assert!(matches!(liar.s.answer(cancel), Record::Closed(_)));
}

#[test]
fn lots_that_are_granted_for_other_bids_than_those_picked_are_not_offered_again() {
    let mut liar = Liar::new();
    liar.enter(vec![place(bid(1, buy(100, 4), Gtc)), place(bid(2, buy(100, 4), Gtc))], None);
    liar.hear();
    let ask = liar.s.place(0, sell(100, 10), Gtc);
    let stranger = bid(77, buy(100, 4), Gtc).party;
    liar.go_along(|_| vec![(stranger, 100, 6)]);
    liar.enter(vec![place(bid(3, buy(100, 50), Gtc))], None);
    (0..10).for_each(|_| liar.go_along(|leg| vec![(stranger, 100, leg.limit.lots)]));
    assert_eq!(liar.s.outcome(ask), Ok(6));
    assert_eq!(liar.s.holds(0, BASE), (-100, 0));
    liar.s.groups[0].renew_twin();
}

#[test]
fn a_sender_with_more_bids_than_a_group_can_hold_has_the_rest_refused() {
    let mut liar = Liar::new();
    liar.s.set_room(Room { most_orders: 50, ..Room::STANDARD });
    liar.enter((0..300).map(|number| place(bid(number, buy(1, 1), Gtc))).collect(), None);
    let rest = |reply: &&Reply| matches!(reply, Reply::Ruled(_, Ruling::Rests));
    assert_eq!(liar.replies().iter().filter(rest).count(), 100);
}

#[test]
fn a_sender_is_not_heard_while_it_takes_no_replies_or_its_entries_pile_up() {
    for has_pile in [false, true] {
        let mut liar = Liar::new();
        liar.s = Script::on(with_delay((3, 3), 1_000), liar.s.conditions, 1);
        liar.s.conditions.repeats = 0.0;
        liar.s.cut.insert(QUOTE);
        liar.ack = if has_pile { u64::MAX } else { 0 };
        let room = Room { kept_entries: 1_000, unheard_bytes: 10_000, ..Room::STANDARD };
        liar.s.set_room(room);
        for batch in 0..40_u64 {
            let entry = |number: u64| match bid(100 * batch + number, buy(1, 1), Ioc) {
                order if has_pile => Entry::End { market: MarketId(0), order: order.party.order },
                order => place(order),
            };
            liar.enter((0..100).map(entry).collect(), None);
            liar.s.run_for(10);
        }
        let entered = |record: &Record| match record {
            Record::Ran(ran) => {
                ran.moves.iter().filter(|it| matches!(it, Move::Entered(..))).count()
            }
            _ => 0,
        };
        let entered: usize = liar.s.records(BASE).map(entered).sum();
        assert!((100..=1_000).contains(&entered), "{has_pile}: {entered}");
    }
}

#[test]
fn a_sound_sender_that_was_not_heard_for_a_while_loses_nothing() {
    let mut s = delaying((2, 2), 300);
    s.set_room(Room { kept_entries: 10, ..Room::STANDARD });
    let bids = Vec::from_iter((0..30).map(|_| s.place(1, buy(100, 1), Gtc)));
    s.run_for(40);
    for bid in &bids[1..] {
        s.cancel(1, *bid);
        s.run_for(2);
    }
    s.run_for(3_000);
    let ioc = s.place(0, sell(100, 30), Ioc);
    assert_eq!(s.outcome(ioc), Ok(1));
    s.finish();
    assert_eq!(s.holds(1, QUOTE), (-100, 0));
}

fn number(rng: &mut ChaCha8Rng, usual: u64) -> u64 {
    let huge = u64::MAX >> rng.random_range(0..8);
    *[usual, usual, usual, usual, usual, usual + 1, 1, 0, huge].choose(rng).unwrap()
}

fn lie(liar: &mut Liar, rng: &mut ChaCha8Rng, asks: &[ActionId]) {
    let (market, tif) = (MarketId(0), *[Gtc, Gtc, PostOnly, Ioc, Fok].choose(rng).unwrap());
    let mut order = bid(rng.random_range(0..12), buy(number(rng, 100), number(rng, 4)), tif);
    order.party.owner = account(rng.random_range(0..6));
    order.named = asks.choose(rng).copied().filter(|_| rng.random_bool(0.1));
    order.counted = if rng.random_bool(0.1) { number(rng, 2) } else { 0 };
    order.expires_at = rng.random_bool(0.2).then(|| number(rng, liar.s.now + 30));
    let old = bid(rng.random_range(0..12), order.limit, tif).party.order;
    let entry = match rng.random_range(0..9) {
        0 => Entry::End { market, order: old },
        1 => Entry::Reduce { market, order: old, lots: number(rng, 2) },
        2 => {
            let (counts_picks, most_picked) = (rng.random(), number(rng, 2));
            Entry::Replace(Replacing { old, order, counts_picks, most_picked }.into())
        }
        3 => {
            let scope = Scope::AllButFrom(Serial::default());
            Entry::Stop(Box::new(Stop { market, owner: order.party.owner, scope }))
        }
        4..7 => {
            let kinds = [FillKind::Partial, FillKind::Partial, FillKind::Whole, FillKind::Match];
            let limit = if rng.random() { order.limit } else { buy(number(rng, 99), 2) };
            let (claimant, escrowed_at) = (order.party, liar.s.now);
            let leg = Leg { claimant, limit, offers: Vec::new(), escrowed_at, post_only: false };
            let open = Arc::new(Open::new(kinds.choose(rng).unwrap().clone(), vec![leg]));
            liar.opened += 1;
            liar.say(Message::Fill(
                FillId { home: QUOTE, sequence: liar.opened },
                Step::Open(open),
            ));
            Entry::Place { order, claim: Some(number(rng, liar.opened)) }
        }
        _ => place(order),
    };
    liar.enter(vec![entry], rng.random_bool(0.1).then(|| number(rng, 3)));
}

#[test]
fn no_entries_or_grants_take_an_ask_outside_its_terms_or_keep_it_locked() {
    for_each_seed("0..6", |seed| {
        let (mut liar, rng) = (Liar::new(), &mut ChaCha8Rng::seed_from_u64(seed));
        let (mut asks, mut signed) = (Vec::new(), BTreeMap::new());
        for _ in 0..400 {
            let tif = *[Gtc, Gtc, Gtc, PostOnly, Ioc, Fok].choose(rng).unwrap();
            let limit = sell(rng.random_range(99..102), rng.random_range(1..9));
            let old = asks.last().copied().filter(|_| rng.random_bool(0.4));
            let action = match old {
                Some(order) if rng.random_bool(0.3) => {
                    Action::Reduce { order, market: limit.market, lots: 2 }
                }
                Some(old) => replacing(old, limit, tif),
                None => Action::Place(Order::new(limit, tif)),
            };
            let id = liar.s.act(0, BASE, action);
            asks.push(id);
            signed.insert(id, limit);
            lie(&mut liar, rng, &asks);
            liar.go_along(|leg| {
                let lots = if rng.random_bool(0.8) { leg.limit.lots } else { number(rng, 1) };
                let party = bid(rng.random_range(0..12), leg.limit, Gtc).party;
                vec![(party, number(rng, leg.limit.price), lots)]
            });
        }
        let stop = liar.s.act(0, BASE, Action::CancelAll { market: None });
        (0..500).for_each(|_| liar.go_along(|_| Vec::new()));
        liar.s.answer(stop);
        let (trades, mut sold) = (liar.s.settled(BASE), BTreeMap::<_, Lots>::new());
        for trade in &trades {
            let ask = if trade.side == Side::Sell { trade.claimant } else { trade.offer }.order;
            *sold.entry(ask).or_default() += trade.lots;
            assert!(
                trade.price >= signed[&ask].price && sold[&ask] <= signed[&ask].lots,
                "{trade:?}"
            );
        }
        assert!(trades.len() > 10, "only {} trades", trades.len());
        assert!(asks.iter().all(|id| liar.s.answers.contains_key(id)));
        assert_eq!(liar.s.holds(0, BASE).1, 0);
        liar.s.groups[0].renew_twin();
    });
}

#[test]
fn a_claim_that_is_smaller_than_its_order_does_not_fail_the_keepers_audit() {
    let mut liar = Liar::new();
    liar.s.rest(0, sell(100, 5));
    let order = bid(1, buy(100, 5), Ioc);
    let (claimant, limit, escrowed_at) = (order.party, buy(100, 2), liar.s.now);
    let leg = Leg { claimant, limit, offers: Vec::new(), escrowed_at, post_only: false };
    let (fill, open) =
        (FillId { home: QUOTE, sequence: 1 }, Open::new(FillKind::Partial, vec![leg]));
    liar.say(Message::Fill(fill, Step::Open(open.into())));
    liar.enter(vec![Entry::Place { order, claim: Some(1) }], None);
    assert!(liar.hear().contains(&Message::Fill(fill, Step::Refused(Reason::Malformed))));
    let scope = harbourline_audit::Scope { distrusted: vec![QUOTE], live: true };
    assert_eq!(liar.s.audit_within(&scope).verdict(), "ok");
}

#[test]
fn it_cannot_end_an_ask_by_a_bid_in_its_owners_name() {
    let mut liar = Liar::new();
    let offer = liar.s.rest(0, sell(100, 1));
    let own = bid(1, buy(100, 1), Ioc);
    let party = Party { owner: account(0), ..own.party };
    let displace = Entry::Displace { market: MarketId(0), side: Side::Sell, offer };
    liar.enter(vec![place(Placing { party, ..own }), displace], None);
    liar.s.run_for(3_000);
    assert_eq!(liar.s.closed(offer), None, "its owner signed nothing");
}
