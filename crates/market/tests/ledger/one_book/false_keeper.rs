//! D7 and D20: a sender grants only what its own escrow allows, and frees it in time, whatever its keeper
//! says. The tests speak as the keeper of market 0, whose real ledger is cut off.

use crate::one_book::script;
use crate::script::*;
use harbourline_types::book::{Ending, Entry, Pick, Picks, Replies, Reply, Ruling};
use harbourline_types::*;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;
use std::sync::Arc;

const SELLER: u64 = 3;

struct Liar {
    s: Script,
    sent: u64,
    opened: u64,
    /// How far its clock is behind.
    behind: Millis,
}

fn ask(number: u64) -> ActionId {
    ActionId::new(BASE, 0, &account(SELLER), number)
}

impl Liar {
    fn new() -> Liar {
        let mut s = script(3, 4);
        s.cut.insert(BASE);
        Liar { s, sent: 0, opened: 0, behind: 0 }
    }

    fn say(&mut self, message: Message) {
        self.sent += 1;
        let sent = Envelope { to: QUOTE, sequence: self.sent, ack: u64::MAX, message };
        let place = (BASE, self.sent, self.s.now - self.behind);
        let commit = fixture::certify(&self.s.genesis, place, Digest::ZERO, &[Record::Sent(sent)]);
        self.s.send(QUOTE, Input::Stream(commit.extract(&[0])));
    }

    fn reply(&mut self, replies: Vec<Reply>) {
        let time = self.s.now - self.behind;
        self.say(Message::Replies(Replies { replies, question: None, time }.into()));
    }

    /// Stays in reach, and says nothing else.
    fn idle(&mut self, duration: Millis) {
        for _ in 0..duration / 10 {
            self.say(Message::Ack);
            self.s.run_for(10);
        }
    }

    /// An order of trader 0 that has its receipt, and no claim that is still open.
    fn bid(&mut self, order: Order) -> ActionId {
        let id = self.s.order(0, order);
        self.refuse_claim(id)
    }

    fn refuse_claim(&mut self, order: ActionId) -> ActionId {
        self.idle(10);
        for fill in self.s.claims_of.get(&order).cloned().unwrap_or_default() {
            self.say(Message::Fill(fill, Step::Refused(Reason::NotEnoughOffered)));
        }
        self.idle(10);
        order
    }

    fn open(&mut self, kind: FillKind, legs: Vec<(ActionId, Lots)>, picks: Picks) -> FillId {
        let leg = |(order, lots)| Leg {
            claimant: Party { order, owner: account(SELLER) },
            limit: Limit { market: picks.market, ..sell(1, lots) },
            offers: Vec::new(),
            escrowed_at: 0,
            post_only: false,
        };
        let open = Arc::new(Open::new(kind, legs.into_iter().map(leg).collect()));
        self.opened += 1;
        let fill = FillId { home: BASE, sequence: self.opened };
        self.say(Message::Fill(fill, Step::Open(open)));
        self.reply(vec![Reply::Picked(fill, picks)]);
        fill
    }

    /// An ask takes these bids.
    fn sell_to(&mut self, kind: FillKind, bids: &[(ActionId, Ticks, Lots)]) -> FillId {
        let lots = bids.iter().fold(0, |sum: Lots, bid| sum.saturating_add(bid.2));
        self.open(kind, vec![(ask(0), lots)], picks(ask(0), Side::Sell, bids))
    }

    /// A bid takes these asks.
    fn buy_for(&mut self, bid: ActionId, asks: &[(ActionId, Ticks, Lots)]) -> FillId {
        let legs = asks.iter().map(|ask| (ask.0, ask.2)).collect();
        self.open(FillKind::Match, legs, picks(bid, Side::Buy, asks))
    }

    fn heard(&self) -> impl Iterator<Item = &Message> {
        self.s.records(QUOTE).filter_map(|record| match record {
            Record::Sent(Envelope { to: BASE, message, .. }) => Some(message),
            _ => None,
        })
    }

    /// The lots of each trade that the sender grants, after which the fill is given up.
    fn granted(&mut self, fill: FillId) -> Vec<Lots> {
        self.idle(10);
        let lots = self.heard().find_map(|message| match message {
            Message::Fill(id, Step::Granted(trades)) if *id == fill => {
                Some(trades.iter().map(|trade| trade.lots).collect())
            }
            Message::Fill(id, Step::Refused(_)) if *id == fill => Some(Vec::new()),
            _ => None,
        });
        self.say(Message::Fill(fill, Step::GiveUp));
        self.idle(10);
        lots.expect("picks are answered at once")
    }

    fn sells(&mut self, bids: &[(ActionId, Ticks, Lots)]) -> Vec<Lots> {
        let fill = self.sell_to(FillKind::Partial, bids);
        self.granted(fill)
    }

    fn buys(&mut self, bid: ActionId, asks: &[(ActionId, Ticks, Lots)]) -> Vec<Lots> {
        let fill = self.buy_for(bid, asks);
        self.granted(fill)
    }
}

fn picks(taker: ActionId, side: Side, makers: &[(ActionId, Ticks, Lots)]) -> Picks {
    let picks = makers.iter().map(|&(maker, price, lots)| Pick { maker, price, lots }).collect();
    Picks { market: MarketId(0), taker, side, picks }
}

const NONE: [Lots; 0] = [];

#[test]
fn a_resting_bid_is_granted_only_at_its_price_and_within_its_size() {
    let mut liar = Liar::new();
    let [bid, other] = [Gtc, PostOnly].map(|tif| liar.bid(Order::new(buy(100, 5), tif)));
    assert_eq!(liar.sells(&[(bid, 100, 5), (other, 100, 2)]), [5, 2]);
    for wrong in [(bid, 101, 1), (bid, 99, 1), (bid, 100, 0), (ask(7), 100, 1)] {
        assert_eq!(liar.sells(&[wrong, (other, 100, 2)]), [2], "{wrong:?}");
    }
    assert_eq!(liar.sells(&[(bid, 100, 6), (other, 100, 2)]), NONE);
    assert_eq!(liar.sells(&[(bid, 100, 3), (bid, 100, 3)]), NONE);
    let whole = liar.sell_to(FillKind::Whole, &[(bid, 100, 6), (other, 100, 2)]);
    assert_eq!(liar.granted(whole), NONE);
    liar.sell_to(FillKind::Partial, &[(bid, 100, 3)]);
    assert_eq!(liar.sells(&[(bid, 100, 3)]), NONE, "another fill holds three of its five lots");
}

#[test]
fn a_bid_takes_only_within_its_limit_and_size() {
    let mut liar = Liar::new();
    let bid = liar.bid(Order::new(buy(100, 5), Ioc));
    let asks = [(99, 2), (101, 1), (100, 4), (100, 3), (100, 1)];
    let asks = Vec::from_iter((0..).zip(asks).map(|(n, (price, lots))| (ask(n), price, lots)));
    assert_eq!(liar.buys(bid, &asks), [2, 3]);
}

#[test]
fn each_time_in_force_is_kept() {
    let mut liar = Liar::new();
    let [ioc, fok, post] = [Ioc, Fok, PostOnly].map(|tif| liar.bid(Order::new(buy(100, 5), tif)));
    assert_eq!(liar.sells(&[(ioc, 100, 5), (fok, 100, 5)]), NONE, "neither rests");
    assert_eq!(liar.buys(post, &[(ask(1), 100, 1)]), NONE);
    assert_eq!(liar.buys(fok, &[(ask(1), 100, 4)]), NONE);
    assert_eq!(liar.buys(fok, &[(ask(1), 100, 4), (ask(2), 100, 1)]), [4, 1]);
    let take = liar.s.take(0, buy(100, 5), ask(2));
    liar.refuse_claim(take);
    assert_eq!(liar.buys(take, &[(ask(1), 100, 4), (ask(2), 100, 1)]), [1]);
    // A fill of its own keeps the ioc in escrow after its ruling.
    liar.buy_for(ioc, &[(ask(1), 100, 1)]);
    liar.reply(vec![Reply::Ruled(ioc, Ruling::Ended(Ending::Ran))]);
    assert_eq!(liar.buys(ioc, &[(ask(1), 100, 1)]), NONE);
}

#[test]
fn a_bid_of_another_market_or_of_the_sellers_own_is_not_granted() {
    let mut liar = Liar::new();
    let own = liar.s.place(SELLER, buy(100, 1), Gtc);
    let elsewhere = liar.s.rest(0, on(2, sell(100, 1)));
    assert_eq!(elsewhere.group, QUOTE);
    assert_eq!(liar.sells(&[(own, 100, 1), (elsewhere, 100, 1)]), NONE);
    liar.reply(vec![Reply::Ruled(elsewhere, Ruling::Ended(Ending::Closed(CloseCause::Expired)))]);
    liar.idle(20);
    assert_eq!(liar.s.closed(elsewhere), None);
}

#[test]
fn a_pick_is_granted_if_it_is_from_before_the_expiry_and_not_long_ago() {
    for (behind, late, lots) in
        [(0, 0, &[][..]), (500, 0, &[1]), (60_000, 4_000, &[1]), (60_000, 4_600, &[])]
    {
        let mut liar = Liar { behind, ..Liar::new() };
        let expiry = liar.s.now + 100;
        let bid = liar.bid(Order { expires_at: Some(expiry), ..Order::new(buy(100, 1), Gtc) });
        liar.reply(vec![Reply::Done(1)]);
        liar.idle(expiry + late - liar.s.now);
        assert_eq!(liar.sells(&[(bid, 100, 1)]), lots, "{behind} ms behind, {late} ms late");
    }
}

#[test]
fn an_offer_that_may_expire_before_a_grant_comes_gets_no_claim() {
    for (lifetime, claims) in [(1_900, false), (2_100, true)] {
        let mut liar = Liar::new();
        liar.reply(vec![Reply::BestAsk(MarketId(0), Some(100))]);
        let expires_at = Some(liar.s.now + lifetime);
        let bid = liar.bid(Order { expires_at, ..Order::new(buy(100, 1), Gtc) });
        assert_eq!(liar.s.claims_of.contains_key(&bid), claims);
    }
}

#[test]
fn a_keeper_that_never_rules_holds_no_order_for_long_and_gets_none_that_has_ended() {
    for end in [None, Some(Action::CancelAll { market: None })] {
        let mut liar = Liar::new();
        let start = liar.s.now;
        let [bid, ioc] = [Gtc, Ioc].map(|tif| liar.bid(Order::new(buy(100, 5), tif)));
        let reason = if end.is_some() { Reason::Stopped } else { Reason::GroupUnreachable };
        let end = liar.s.act(0, QUOTE, end.unwrap_or(Action::Cancel { order: bid }));
        liar.idle(4_400);
        assert_eq!(liar.sells(&[(bid, 100, 1)]), [1]);
        liar.idle(200);
        assert_eq!(liar.s.outcome(ioc), Err(reason));
        assert!(liar.s.answers[&end].0 < start + 4_600);
        assert_eq!(liar.s.holds(0, QUOTE), (0, 0));
        liar.reply(vec![Reply::Done(1)]);
        assert_eq!(liar.sells(&[(bid, 100, 1)]), NONE);
    }
}

#[test]
fn an_entry_that_is_called_done_with_no_ruling_leaves_nothing_waiting() {
    let mut liar = Liar::new();
    let [bid, ioc, kept] = [Gtc, Ioc, Gtc].map(|tif| liar.bid(Order::new(buy(100, 5), tif)));
    let cancel = liar.s.cancel(0, bid);
    liar.idle(10);
    liar.reply([0, 4, 2, 1, 3, 3, 9, u64::MAX].map(Reply::Done).into());
    liar.idle(10);
    assert!([bid, ioc, kept, cancel].iter().all(|id| liar.s.answers.contains_key(id)));
    assert_eq!(liar.s.holds(0, QUOTE), (-500, 500));
}

#[test]
fn a_replacement_is_not_placed_after_the_cancel_all_behind_it_has_been_answered() {
    let mut liar = Liar::new();
    let old = liar.bid(Order::new(buy(100, 5), Gtc));
    let new = liar.bid(Order { replaces: Some(old), ..Order::new(buy(99, 5), Gtc) });
    let stop = liar.s.act(0, QUOTE, Action::CancelAll { market: None });
    liar.idle(10);
    let sized = Reply::Ruled(new, Ruling::Sized { lots: 5, counted: 0 });
    liar.reply(vec![Reply::Ruled(old, Ruling::Ended(Ending::Entry(2))), Reply::Done(3), sized]);
    liar.idle(10);
    assert!(liar.s.answers.contains_key(&stop));
    assert_eq!(liar.s.holds(0, QUOTE), (0, 0));
}

#[test]
fn fills_that_never_end_keep_a_cancelled_bid_for_under_ten_seconds() {
    let mut liar = Liar::new();
    let bid = liar.bid(Order::new(buy(100, 1_000), Gtc));
    liar.s.cancel(0, bid);
    for _ in 0..99 {
        liar.sell_to(FillKind::Partial, &[(bid, 100, 1)]);
        liar.idle(100);
    }
    assert_eq!(liar.s.holds(0, QUOTE).1, 0);
}

#[test]
fn one_traders_ends_leave_the_window_to_orders() {
    use harbourline_market::bounds::ENTRY_WINDOW;
    let mut liar = Liar::new();
    (liar.s.conditions.restores, liar.s.conditions.repeats, liar.s.conditions.seats) =
        (0.0, 0.0, 4);
    let bids = vec![Action::Place(Order::new(buy(1, 1), Gtc)); limits::MAX_ACTIONS];
    let bids = liar.s.request(0, QUOTE, bids);
    liar.s.submit(0, &bids);
    liar.idle(10);
    let reduce = |at| Action::Reduce { order: bids.id_at(at), market: MarketId(0), lots: 1 };
    let reductions = Vec::from_iter((0..limits::MAX_ACTIONS).map(reduce));
    for _ in 0..=ENTRY_WINDOW / limits::MAX_ACTIONS {
        let request = liar.s.request(0, QUOTE, reductions.clone());
        liar.s.submit(0, &request);
    }
    liar.idle(40);
    let late = liar.bid(Order::new(buy(100, 1), Gtc));
    assert!(!liar.s.answers.contains_key(&late));
    let count = |message: &Message| match message {
        Message::Entries(sent) => sent.entries.len(),
        _ => 0,
    };
    assert!(liar.heard().map(count).sum::<usize>() > ENTRY_WINDOW);
}

#[test]
fn a_keeper_that_is_done_with_nothing_is_sent_only_a_window_of_orders_but_every_end() {
    use harbourline_market::bounds::ENTRY_WINDOW;
    let mut liar = Liar::new();
    (liar.s.conditions.restores, liar.s.conditions.repeats, liar.s.conditions.seats) =
        (0.0, 0.0, 4);
    let first = liar.bid(Order::new(buy(100, 1), Gtc));
    liar.s.flood(0, Order::new(buy(1, 1), Gtc), ENTRY_WINDOW - 1);
    let late = liar.bid(Order::new(buy(100, 1), Gtc));
    assert_eq!(liar.s.outcome(late), Err(Reason::Overloaded));
    liar.s.cancel(0, first);
    liar.idle(10);
    let (mut next, mut last) = (1, None);
    for message in liar.heard() {
        let Message::Entries(sent) = message else { continue };
        assert!(sent.first == next && codec::size(sent) <= 1 << 20);
        (next, last) = (next + sent.entries.len() as u64, sent.entries.last().cloned());
    }
    assert_eq!(last, Some(Entry::End { market: MarketId(0), order: first }));
    liar.reply(vec![Reply::Done(1), Reply::Done(2)]);
    let again = liar.bid(Order::new(buy(100, 1), Gtc));
    assert!(!liar.s.answers.contains_key(&again));
}

/// One random thing that a keeper might say of `orders`.
fn lie(liar: &mut Liar, rng: &mut ChaCha8Rng, orders: &[ActionId]) {
    let order =
        |rng: &mut ChaCha8Rng| *orders[orders.len().saturating_sub(12)..].choose(rng).unwrap();
    let number = |rng: &mut ChaCha8Rng, usual: std::ops::Range<u64>| match rng.random_range(0..12) {
        0 => *[0, u64::MAX, u64::MAX / 2].choose(rng).unwrap(),
        _ => rng.random_range(usual),
    };
    let pick = |rng: &mut ChaCha8Rng, maker| (maker, number(rng, 99..102), number(rng, 1..5));
    let (count, entry) = (rng.random_range(1..4), number(rng, 1..orders.len() as u64 * 2));
    match rng.random_range(0..8) {
        0..3 => {
            let makers = Vec::from_iter((0..count).map(|_| order(rng)));
            let bids = Vec::from_iter(makers.into_iter().map(|maker| pick(rng, maker)));
            let kinds = [FillKind::Partial, FillKind::Whole, FillKind::Match];
            liar.sell_to(kinds.choose(rng).unwrap().clone(), &bids);
        }
        3..6 => {
            let asks = Vec::from_iter((0..count).map(|n| pick(rng, ask(n))));
            liar.buy_for(order(rng), &asks);
        }
        6 => liar.reply(vec![
            Reply::Done(entry),
            Reply::BestAsk(MarketId(number(rng, 0..3)), Some(100)),
        ]),
        _ => {
            let rulings = [
                Ruling::Rests,
                Ruling::Sized { lots: number(rng, 1..20), counted: number(rng, 0..3) },
                Ruling::Passed(order(rng)),
                Ruling::Aside,
                Ruling::Ended(Ending::Ran),
                Ruling::Ended(Ending::Entry(entry)),
                Ruling::Ended(Ending::Closed(CloseCause::Cancel(order(rng)))),
                Ruling::Ended(Ending::Closed(CloseCause::SelfTrade)),
                Ruling::Ended(Ending::Refused(Reason::Contended)),
            ];
            liar.reply(vec![Reply::Ruled(order(rng), *rulings.choose(rng).unwrap())]);
        }
    }
}

/// Checks the sender's history against what each trader signed, and gives the lots that traded.
fn judge(s: &Script, signed: &BTreeMap<ActionId, Order>) -> Lots {
    let (mut filled, mut ended) = (BTreeMap::<ActionId, Lots>::new(), Vec::new());
    for record in s.records(QUOTE) {
        match record {
            Record::Closed(closed) => ended.push(closed.order),
            Record::Refused { id, .. } => ended.push(*id),
            Record::Completed(done) if done.resting == 0 => ended.push(done.id),
            Record::Filled(fill) => {
                for trade in &fill.terms.trades {
                    let (id, order) = (trade.offer.order, &signed[&trade.offer.order]);
                    let lots = filled.entry(id).or_default();
                    *lots += trade.lots;
                    assert!(*lots <= order.limit.lots && trade.price <= order.limit.price);
                    assert!(!ended.contains(&id), "{id} traded after its end");
                    let barred = if trade.offer_is_taker { [PostOnly; 2] } else { [Ioc, Fok] };
                    assert!(!barred.contains(&order.tif), "{trade:?} of {order:?}");
                }
            }
            _ => {}
        }
    }
    let is_whole = |(id, lots): (&ActionId, &Lots)| *lots == signed[id].limit.lots;
    assert!(filled.iter().filter(|(id, _)| signed[id].tif == Fok).all(is_whole));
    filled.values().sum()
}

#[test]
fn no_replies_take_a_bid_outside_its_terms_or_keep_it_locked() {
    for_each_seed("0..3", |seed| {
        let (mut liar, mut rng) = (Liar::new(), ChaCha8Rng::seed_from_u64(seed));
        liar.s.conditions.restores = 0.02;
        let (mut orders, mut signed, mut ends, mut read) =
            (Vec::new(), BTreeMap::new(), Vec::new(), 0);
        for _ in 0..400 {
            let tif = *[Gtc, Gtc, PostOnly, Ioc, Fok].choose(&mut rng).unwrap();
            let mut order = Order::new(buy(rng.random_range(99..102), rng.random_range(1..9)), tif);
            order.expires_at = rng.random_bool(0.2).then_some(liar.s.now + 50);
            let other = orders.last().copied().filter(|_| rng.random_bool(0.3));
            match (other, rng.random_range(0..8)) {
                (Some(old), 0..3) => ends.push(liar.s.cancel(0, old)),
                (Some(old), 3..5) => {
                    let reduce = Action::Reduce { order: old, market: MarketId(0), lots: 2 };
                    ends.push(liar.s.act(0, QUOTE, reduce));
                }
                (Some(_), 5) => ends.push(liar.s.act(0, QUOTE, Action::CancelAll { market: None })),
                _ => order.replaces = other,
            }
            orders.push(liar.s.order(0, order.clone()));
            signed.insert(orders[orders.len() - 1], order);
            (0..3).for_each(|_| lie(&mut liar, &mut rng, &orders));
            liar.s.run_for(7);
            let news = Vec::from_iter(liar.heard().skip(read).cloned());
            read += news.len();
            for message in news {
                match message {
                    Message::Fill(_, Step::Ready(_)) if rng.random_bool(0.9) => liar.say(message),
                    Message::Fill(fill, Step::Open(_)) if rng.random_bool(0.9) => {
                        liar.say(Message::Fill(fill, Step::Refused(Reason::Contended)))
                    }
                    _ => {}
                }
            }
        }
        ends.push(liar.s.act(0, QUOTE, Action::CancelAll { market: None }));
        liar.idle(9_000);
        assert!(orders.iter().chain(&ends).all(|id| liar.s.answers.contains_key(id)));
        assert_eq!(liar.s.holds(0, QUOTE).1, 0);
        assert!(judge(&liar.s, &signed) > 100);
    });
}

#[test]
fn picks_for_a_sweep_that_never_opens_hold_a_bid_only_within_its_terms_and_for_a_fills_time() {
    let mut liar = Liar::new();
    let bid = liar.bid(Order::new(buy(100, 5), Gtc));
    let party = Party { order: ask(0), owner: account(SELLER) };
    let swept = |sequence, price, lots: &[Lots]| {
        let picks = lots.iter().map(|lots| (0, Pick { maker: bid, price, lots: *lots })).collect();
        let fill = FillId { home: GroupId(2), sequence };
        Reply::Swept(book::Swept { fill, party, picks, own_offers: Vec::new() }.into())
    };
    let false_picks: [(Ticks, &[Lots]); 5] =
        [(101, &[1]), (100, &[6]), (100, &[3, 3]), (100, &[0]), (100, &[1, Lots::MAX])];
    liar.reply(
        (1..).zip(false_picks).map(|(fill, (price, lots))| swept(fill, price, lots)).collect(),
    );
    liar.reply(vec![swept(9, 100, &[2, 2]), swept(10, 100, &[2])]);
    liar.idle(10);
    let reserved = |record: &Record| match record {
        Record::Claimed(claimed) => Some((claimed.fill.sequence, claimed.result)),
        _ => None,
    };
    assert!(liar.s.records(QUOTE).filter_map(reserved).eq([(9, ClaimResult::Reserved(4))]));
    liar.idle(2_000);
    let fill = liar.sell_to(FillKind::Partial, &[(bid, 100, 5)]);
    assert_eq!(liar.granted(fill), [5]);
}
