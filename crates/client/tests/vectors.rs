//! Pins the formats to `docs/protocol/vectors.json`, which clients in other languages test against.
//! After a deliberate change of format, run this with `WRITE_VECTORS=1`.

use harbourline_seal::Sealer;
use harbourline_types::{fixture::certify, *};
use serde::Serialize;
use serde_json::{Value, json};
use std::sync::Arc;

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../docs/protocol/vectors.json");
const TIME: Millis = 1_800_000_000_000;
const LIMIT: Limit = Limit { market: MarketId(0), side: Side::Buy, price: 6010, lots: 4 };

fn encoded(value: &impl Serialize) -> String {
    hex::encode(codec::encode(value))
}

fn both(value: &impl Serialize) -> Value {
    json!({ "value": value, "encoded": encoded(value) })
}

fn party(trader: u64, group: u16) -> Party {
    let owner = fixture::trader_key(trader).public();
    Party { order: ActionId::new(GroupId(group), TIME, &owner, 1), owner }
}

fn terms() -> Terms {
    let Limit { market, side, lots, .. } = LIMIT;
    let (claimant, offer) = (party(0, 1), party(1, 0));
    let trade = Trade {
        leg: 0,
        market,
        side,
        price: 6000,
        lots,
        claimant,
        offer,
        offer_is_taker: false,
        time: None,
    };
    Terms::new(FillId { home: GroupId(1), sequence: 7 }, vec![trade])
}

/// [`terms`] with a time and a salt.
fn dated_terms() -> Terms {
    let trades = vec![Trade { time: Some(TIME), offer_is_taker: true, ..terms().trades[0] }; 2];
    Terms { salt: Some(Tag([9; 16])), trades, ..terms() }
}

fn leg() -> Leg {
    let (claimant, offers) = (party(0, 1), Vec::new());
    Leg { claimant, limit: LIMIT, offers, escrowed_at: TIME, post_only: false }
}

/// Those with fields that format 5 has added.
fn later_records() -> Vec<Record> {
    let (Party { order: id, owner }, Terms { fill, salt, .. }) = (party(0, 1), dated_terms());
    let (at, time) = (RecordRef { group: GroupId(1), height: 300, index: 2 }, Some(TIME));
    let sent = |step| {
        let message = Message::Fill(fill, step);
        Record::Sent(Envelope { to: GroupId(0), sequence: 3, ack: 2, message })
    };
    let granted = Some((at, vec![Taken::from(&terms().trades[0])]));
    let pledges = vec![Relayed { group: GroupId(0), funded: None, granted, time }];
    let trades =
        vec![Print { fill, record: at, taker_side: Side::Sell, price: 6, lots: 4, time }; 2];
    let (market, levels) = (LIMIT.market, Vec::new());
    let mark = Watermark { before: TIME, leads: vec![Lead { ms: 7, latest: TIME + 1 }] };
    let query = Query::Watermark(Some(market)).into();
    vec![
        sent(Step::Open(Open { salt, ..Open::new(FillKind::Match, vec![leg()]) }.into())),
        sent(Step::Gathered(Gathered { pledges, witnesses: Vec::new() }.into())),
        Record::Filled(Filled::new(dated_terms(), vec![at], FillStage::Settled, 40)),
        Record::Depth(Depth { market, sequence: 9, previous: None, levels, trades }),
        Record::Tape(vec![TapeEntry {
            claims: None,
            order: id,
            limit: LIMIT,
            rests: true,
            filled: 2,
            trade: None,
            time,
        }]),
        Record::Reading { id, query, reading: Reading::Watermark(mark) },
        Record::Completed(Completed {
            id,
            owner,
            receipt: at,
            fills: vec![],
            filled: 0,
            resting: 0,
            reason: Some(Reason::FillAborted),
        }),
        Record::Closed(Closed {
            order: id,
            owner,
            cause: CloseCause::Expired,
            filled: 0,
            released: 4,
            claims: Some(0),
        }),
        Record::Tape(vec![TapeEntry {
            order: id,
            limit: LIMIT,
            rests: true,
            filled: 2,
            trade: None,
            time,
            claims: Some(3),
        }]),
        Record::Account(AccountChange {
            account: owner,
            sequence: 3,
            previous: 299,
            records: 0,
            free: 5,
            escrowed: 4,
            requests: vec![1, 200],
        }),
        Record::Stopped { owner, market: None, by: None, under_way: vec![fill] },
        Record::SwitchDone {
            owner,
            stopped: at,
            closed: 1,
            finished: vec![Finished { fill, order: id, lots: 3 }],
        },
    ]
}

/// The maker's share of [`terms`].
fn share(stage: FillStage, position: u32) -> Record {
    let filled = Filled::new(Terms { positions: vec![position], ..terms() }, Vec::new(), stage, 40);
    let share = Share { whole: 4, owner: party(1, 0).owner };
    Record::Filled(Filled { share: Some(share.into()), ..filled })
}

fn requests(genesis: &Genesis) -> Value {
    let Party { order, owner: other } = party(1, 0);
    let fee = Some(Fee { to: other, ppm: 250 });
    let full = Order {
        expires_at: Some(TIME + 1),
        replaces: Some(order),
        fee,
        ..Order::new(LIMIT, TimeInForce::PostOnly)
    };
    let batch = vec![
        Action::Place(full),
        Action::Cancel { order },
        Action::Take { limit: LIMIT, offer: order, fee: None },
        Action::Transfer { to: other, amount: u64::MAX },
        Action::CancelAll { market: Some(MarketId(0)) },
        Action::CancelAllAfter { after_ms: Some(30_000) },
        Action::GrantKey { key: other },
        Action::RevokeKey { key: other },
    ];
    let place = vec![Action::Place(Order::new(LIMIT, TimeInForce::Ioc))];
    let sweep =
        vec![Action::Sweep { legs: vec![SweepLeg { limit: LIMIT, offers: vec![order] }], fee }];
    let vector = |form, (trader, actions, stamp, extras, seen): (u64, Vec<Action>, _, _, Seen)| {
        let (key, owner) = (fixture::trader_key(trader), party(0, 1).owner);
        let (signer, actions) =
            (Some(key.public()).filter(|key| *key != owner), (1..).zip(actions).collect());
        let signed = Request {
            form,
            signer,
            stamp,
            seen,
            extras,
            ..Request::new(owner, GroupId(1), TIME, actions)
        }
        .sign(genesis.id(), &key);
        json!({
            "seed": hex::encode(key.seed()),
            "request": signed.request,
            "message": hex::encode(signed.request.message(genesis.id())),
            "signature": signed.signature,
            "encoded": encoded(&signed),
            "ids": signed.request.identified().map(|(id, _)| id.to_string()).collect::<Vec<_>>(),
        })
    };
    let stamp = Some(Stamp { time: TIME - 15_000, session: 0xdead_beef, sequence: 300 });
    let named = |position, id: &str| (position, Extra::ClientId(id.parse().unwrap()));
    let extras = vec![named(0, "quote-17"), (0, Extra::FullSize), named(3, "42")];
    let citing = |heights: &[_]| heights.iter().map(|&(group, it)| (GroupId(group), it)).collect();
    let stamped = [
        (0, place.clone(), stamp, Vec::new(), Seen::default()),
        (2, batch.clone(), stamp, extras.clone(), Seen::default()),
        (2, batch.clone(), stamp, extras, citing(&[(1, 300)])),
        (0, sweep.clone(), stamp, Vec::new(), citing(&[(1, 300), (2, 70_000)])),
    ];
    let edit = (0, batch[..1].to_vec(), stamp, vec![(0, Extra::KeptSize)], citing(&[(1, 300)]));
    let quote = (0, batch[..1].to_vec(), stamp, vec![(0, Extra::Quote)], citing(&[(1, 300)]));
    let mark = HeaderMark::from(Digest::of(b"a header"));
    let marked = Seen::from_iter([(GroupId(1), Citation { height: 300, mark })]);
    let by_name = |price| {
        let order = NamedOrder::new("quote-17".parse().unwrap(), Some(MarketId(0)));
        NamedOrder { price, ..order }.into()
    };
    let newest = [
        (Action::CancelNamed { order: by_name(None) }, vec![]),
        (Action::ReduceNamed { order: by_name(Some(LIMIT.price)), lots: 2 }, vec![]),
        (batch[0].clone(), vec![(0, Extra::Inherits("quote-17".parse().unwrap()))]),
        (batch[5].clone(), vec![(0, Extra::FirstTried(TIME - 15_000)), (0, Extra::AllAssets)]),
    ]
    .map(|(action, extras)| (0, vec![action], stamp, extras, marked.clone()));
    let plain = [(0, place.clone()), (2, place), (0, batch), (0, sweep)]
        .map(|(trader, actions)| (trader, actions, None, Vec::new(), Seen::default()));
    let older = plain.into_iter().chain(stamped.clone()).map(|it| vector(Form::Older, it));
    older
        .chain(
            stamped
                .into_iter()
                .chain([edit, quote])
                .chain(newest)
                .map(|it| vector(Form::Fifth, it)),
        )
        .collect()
}

fn fingerprints() -> Value {
    let order = Order::new(LIMIT, TimeInForce::Gtc);
    let edit = Order { replaces: Some(party(0, 1).order), ..order.clone() };
    let vector = |(order, size): (Order, [bool; 2])| {
        let action = Action::Place(order);
        let extra = both(&Extra::SameAs(Fingerprint::new(&action, size, None)));
        json!({ "action": both(&action), "full_size": size[0], "kept_size": size[1], "extra": extra })
    };
    [(order, [false; 2]), (edit, [true, false])].map(vector).into_iter().collect()
}

fn listing_records() -> Vec<Record> {
    let pair = Pair { base: GroupId(4), quote: GroupId(1), lot: 100, tick: 25 };
    let market = MarketTerms { pair, cancel_delay_ms: 50, series: 0 }.id().unwrap();
    let listing =
        Listing { market, base: MarketState::Open, quote: MarketState::Halted, since: TIME };
    let owner = fixture::trader_key(0).public();
    let (newcomer, id) = (
        fixture::newcomer(pair.base, "TIN", owner, 1_000),
        ActionId::new(pair.quote, TIME, &owner, 0),
    );
    let read = |query, reading| Record::Reading { id, query: Box::new(query), reading };
    let sent = |message| Record::Sent(Envelope { to: GroupId(0), sequence: 3, ack: 2, message });
    let joined = Joined { newcomer: newcomer.clone(), lineage: Vec::new() };
    vec![
        Record::Listing(listing),
        Record::Joined(newcomer.clone().into()),
        read(Query::Listings, Reading::Listings(vec![listing])),
        read(Query::Newcomer(vec![GroupId(3)]), Reading::Newcomer(Some(joined.into()))),
        sent(Message::Listing(market, MarketState::Delisted)),
        sent(Message::Newcomer(newcomer.into())),
        Record::Refused { id, owner, reason: Reason::MarketDelisted },
    ]
}

fn reduction_and_candles() -> Vec<Record> {
    let (Party { order: id, owner }, order, market) =
        (party(0, 2), party(0, 1).order, LIMIT.market);
    let read = |query, reading| Record::Reading { id, query: Box::new(query), reading };
    let candle = Candle::of_trade(60_000, 7, 2).followed_by(Candle::of_trade(0, 9, 300));
    let query = CandlesQuery { market, interval: 60_000, since: Some(1), before: None, limit: 5 };
    let ticker = Ticker { last: Some(9), day: Some(candle), is_whole: true };
    vec![
        Record::Noted { id, owner, action: Action::Reduce { order, market, lots: 6 }.into() },
        Record::Reduced(
            Reduced { id, owner, order, size: 6, counted: 1, filled: 2, released: 4 }.into(),
        ),
        read(
            Query::Candles(query),
            Reading::Candles(Candles { kept_from: 0, candles: vec![candle] }),
        ),
        read(Query::Ticker(market), Reading::Ticker(ticker.into())),
    ]
}

/// Each kind of entry, reply and move.
fn book_records() -> Vec<Record> {
    use book::{Ending, Entry, Move, Reply, Ruling};
    let (party @ Party { order, owner }, maker) = (party(0, 1), party(1, 0).order);
    let (fill, Limit { market, side, price, lots }) = (terms().fill, LIMIT);
    let serial = Serial::of(Some(Stamp { time: TIME, session: 0xdead_beef, sequence: 300 }));
    let (signer, tif, expires_at) = (KeyMark::of(&owner), TimeInForce::Gtc, Some(TIME));
    let placing = book::Placing {
        party,
        signer,
        serial,
        limit: LIMIT,
        counted: 1,
        tif,
        expires_at,
        named: None,
        date: TIME,
    };
    let replacing =
        book::Replacing { old: order, order: placing, counts_picks: true, most_picked: 3 };
    let stop = |scope| Entry::Stop(book::Stop { market, owner, scope }.into());
    let entries = vec![
        Entry::Place { order: placing, claim: Some(7) },
        Entry::End { market, order },
        Entry::Reduce { market, order, lots },
        Entry::Replace(replacing.into()),
        stop(book::Scope::AllButFrom(serial)),
        stop(book::Scope::SessionThrough(serial)),
        Entry::Revoked { market, owner, key: signer },
        Entry::Displace { market, side, offer: maker },
        Entry::Restore { market, side, offer: maker },
        stop(book::Scope::Switch { through: Some(serial), due: TIME }),
        Entry::Veto { market, order, reason: Reason::Stopped },
        Entry::Warning { market, owner, due: Some(TIME) },
    ];
    let pick = book::Pick { maker, price, lots };
    let swept = book::Swept { fill, party, picks: vec![(1, pick)], own_offers: vec![maker] };
    let endings = [
        Ending::Ran,
        Ending::Entry(9),
        Ending::Closed(CloseCause::Expired),
        Ending::Closed(CloseCause::Contended),
        Ending::Refused(Reason::OfferGone),
    ];
    let rulings =
        [Ruling::Rests, Ruling::Sized { lots, counted: 1 }, Ruling::Passed(maker), Ruling::Aside];
    let rulings = rulings.into_iter().chain(endings.map(Ruling::Ended));
    let replies = rulings.map(|ruling| Reply::Ruled(order, ruling)).chain([
        Reply::Picked(fill, book::Picks { market, taker: order, side, picks: vec![pick] }),
        Reply::Done(9),
        Reply::BestAsk(market, Some(price)),
        Reply::Swept(swept.into()),
        Reply::Unswept(fill, Reason::Contended),
        Reply::ShortOfSpace(true),
        Reply::NextExpiry(TIME),
        Reply::Expiry(fill, TIME),
    ]);
    let sweep = book::Sweeping {
        fill,
        market,
        side,
        party,
        signer,
        escrowed_at: TIME,
        legs: vec![book::SweepingLeg { position: 1, price, lots, named: vec![maker] }],
        is_alone: false,
        waits_ms: 1_000,
        awaited_ms: 2_250,
    };
    let ticket = book::Ticket { side, number: 9 };
    let moves = vec![
        Move::Entered(ticket, Entry::Sweep(sweep.into())),
        Move::Released(ticket),
        Move::Bound { picks: 2, fill: Ok(fill) },
        Move::Bound { picks: 1, fill: Err(Reason::Overloaded) },
        Move::FillEnded(fill),
        Move::Unbound,
        Move::Heard(5),
        Move::Down(Reason::GroupUnreachable),
        Move::Up,
        Move::Uncrosses,
        Move::Waits { ticket, holds: true },
        Move::Swept { picks: vec![(1, pick)], own_offers: vec![maker] },
        Move::SweepEnded { ticket, has_settled: true },
        Move::Barred(ticket),
        Move::Vetoed(ticket, Reason::MarketHalted),
        Move::Time(TIME),
    ];
    let replies = book::Replies { replies: replies.collect(), question: Some(5), time: TIME };
    let sent =
        |to, message| Record::Sent(Envelope { to: GroupId(to), sequence: 3, ack: 2, message });
    vec![
        sent(0, Message::Entries(book::Entries { first: 9, entries, heard: Some(5) }.into())),
        sent(1, Message::Replies(replies.into())),
        Record::Ran(book::Ran { market, moves }.into()),
    ]
}

fn records() -> Vec<Record> {
    let Party { order: id, owner } = party(0, 1);
    let (fee, expires_at) = (Some(Fee { to: owner, ppm: 250 }), Some(TIME));
    let rights = Rights { fee, withdraw: true, daily_limit: 500, expires_at, ..Rights::default() };
    let (at, fill, market) =
        (RecordRef { group: id.group, height: 300, index: 2 }, terms().fill, LIMIT.market);
    let open = OpenOrder {
        id,
        limit: LIMIT,
        filled: 1,
        reserved: 2,
        expires_at: None,
        last_claim: Some(at),
    };
    let client_id = ClientId::from(42);
    let detail = OrderDetail {
        open: open.clone(),
        post_only: true,
        fee: None,
        placed_at: TIME,
        counted: 3,
        client_id: Some(client_id),
    };
    let fate = Fate::Answered { answer: at, filled: 1, open: Some(open.clone().into()) };
    let levels = vec![Level { price: 6000, lots: 6 }];
    let trades =
        vec![Print { fill, record: at, taker_side: Side::Sell, price: 6000, lots: 4, time: None }];
    let balance = Balance { free: 500, escrowed: 40, sequence: 3, height: 300 };
    let read = |query, reading| Record::Reading { id, query: Box::new(query), reading };
    let mut replaced = fixture::Succession::new(&fixture::small_network(2, 1, 1).0, GroupId(1));
    replaced.replace(Seat(2), 1);
    let lineage = replaced.lineage().to_vec();
    vec![
        Record::Escrowed(Escrowed {
            id,
            owner,
            amount: 24_040,
            offer: Some(LIMIT),
            claiming: true,
        }),
        Record::Completed(Completed {
            id,
            owner,
            receipt: at,
            fills: vec![at],
            filled: 3,
            resting: 1,
            reason: None,
        }),
        Record::Refused { id, owner, reason: Reason::InsufficientFunds },
        Record::Refused { id, owner, reason: Reason::Superseded },
        Record::Closed(Closed {
            order: id,
            owner,
            cause: CloseCause::Cancel(id),
            filled: 1,
            released: 3,
            claims: None,
        }),
        Record::NothingToCancel { id, owner, order: id, fate: Fate::Pending { in_doubt: true } },
        Record::Transferred { id, from: owner, to: party(1, 0).owner, amount: 128, memo: None },
        Record::Transferred {
            id,
            from: owner,
            to: owner,
            amount: 1,
            memo: "RF18".parse().ok().map(Box::new),
        },
        Record::Acknowledged { id, owner, closed: 2 },
        Record::Skipped { id, fate: fate.clone() },
        Record::Claimed(Claimed {
            offer: id,
            place: 2,
            previous: Some(at),
            fill,
            result: ClaimResult::Reserved(4),
        }),
        Record::Filled(Filled {
            terms: terms(),
            proof: vec![at],
            stage: FillStage::Settled,
            held_ms: 40,
            share: None,
        }),
        Record::Aborted { fill, held_ms: 2000 },
        Record::Account(AccountChange {
            account: owner,
            sequence: 3,
            previous: 299,
            records: 2,
            free: 500,
            escrowed: 40,
            requests: Vec::new(),
        }),
        Record::Depth(Depth {
            market,
            sequence: 9,
            previous: Some(at),
            levels: levels.clone(),
            trades,
        }),
        read(
            Query::Health,
            Reading::Health { open_fills: 1, in_doubt: vec![fill], resting_offers: 5 },
        ),
        read(Query::Balances(vec![owner]), Reading::Balances(vec![balance])),
        Record::Provisional {
            id,
            query: Query::Holdings(vec![owner]).into(),
            reading: Reading::Holdings(vec![Holding { balance, tally: u64::MAX - 6 }]),
            in_doubt: vec![fill],
        },
        Record::Refused { id, owner, reason: Reason::InDoubt },
        read(Query::Fate(id), Reading::Fate(fate)),
        read(
            Query::OpenOrders { owner, after: None, limit: 1000 },
            Reading::OpenOrders(vec![open]),
        ),
        read(
            Query::Book { market, after: Some(5000), levels: 10 },
            Reading::Book { sequence: 9, last: Some(at), levels },
        ),
        Record::Closing { order: id, owner, cause: CloseCause::Expired, released: 1 },
        Record::Released { order: id, owner, amount: 24_040 },
        Record::FeePaid { fill, order: id, from: owner, to: party(1, 0).owner, amount: 6 },
        Record::PairAborted { fill, with: GroupId(0) },
        Record::Gone(vec![GoneOffer { offer: id, named_until: TIME }]),
        Record::Duplicate(Box::new(Duplicate {
            first_action: None,
            id,
            owner,
            first: id,
            same: true,
            fate: Fate::Pending { in_doubt: false },
        })),
        Record::Effects(Box::new(Effects {
            id,
            owner,
            replaced: Some(Replaced { order: id, filled: 1, reserved: 2, counted: 3 }),
            own_offers: vec![party(0, 0).order],
            totals: Some(Totals { trades: 9000, cost: 54_090_000, fee: 5 }),
            waived_ppm: 0,
        })),
        Record::Stopped { owner, market: Some(market), by: Some(id), under_way: Vec::new() },
        Record::Refused { id, owner, reason: Reason::UnusableAccount },
        Record::Bonded { id, owner, amount: 11, until: TIME },
        Record::Refused { id, owner, reason: Reason::BondNeeded },
        Record::Refused { id, owner, reason: Reason::Unstamped },
        Record::StopDone {
            id,
            owner,
            closed: 2,
            finished: vec![Finished { fill, order: id, lots: 3 }],
        },
        read(
            Query::Orders {
                owner,
                which: Which::Named { signer: None, client_id: client_id.into() },
            },
            Reading::Orders(vec![detail]),
        ),
        read(Query::Handovers(vec![lineage_digest(&lineage)]), Reading::Handovers(vec![lineage])),
        read(Query::Header(299), Reading::Header(Some(Digest::ZERO))),
        read(Query::Keys(owner), Reading::Keys(vec![party(1, 0).owner])),
        read(Query::Locks, Reading::Locks(Some(locks().into()))),
        Record::Noted { id, owner, action: Action::GrantKey { key: party(1, 0).owner }.into() },
        Record::Noted { id, owner, action: Action::grant(owner, rights).into() },
        read(
            Query::Grants(owner),
            Reading::Grants(vec![Grant { key: owner, rights, transferred: 7 }]),
        ),
        Record::Refused { id, owner, reason: Reason::TooSmall },
        Record::Passing(Box::new(Passing {
            reads: Spans(vec![(1, 2), (7, 1)]),
            requests: Spans(vec![(4, 2)]),
            until: TIME,
            unpaid: 0,
        })),
        Record::Trickled { id, from: owner, to: party(1, 0).owner, amount: 1 },
        Record::Pooled { owner, transfers: 300, amount: 301 },
        Record::Tape(Vec::from(
            [Some(TapeTrade { fill, price: 6000, lots: 1, is_claimant: true }), None].map(
                |trade| TapeEntry {
                    claims: None,
                    order: id,
                    limit: LIMIT,
                    rests: true,
                    filled: 2,
                    trade,
                    time: None,
                },
            ),
        )),
        share(FillStage::PairSettled, 2),
        Record::SharedStep(Box::new(SharedStep {
            share: Share { whole: 4, owner },
            fill,
            step: Step::Granted(terms().trades.into()),
        })),
        Record::Salt { secret: Tag([7; 16]), index: 6 },
        Record::Effects(Box::new(Effects {
            id,
            owner,
            replaced: None,
            own_offers: Vec::new(),
            totals: None,
            waived_ppm: 2000,
        })),
    ]
}

/// The secret of lock `j` is the seed of 32 bytes `j`.
fn locks() -> Locks {
    let keys = [0, 1, 2, 3].map(|lock| SecretKey::from_seed([lock; 32]).public());
    Locks { group: GroupId(1), epoch: 0, keys }
}

/// A seal, with the sealer's seed and the nonce from which another program can make the same.
fn seal(genesis: &Genesis) -> Value {
    let key = fixture::trader_key(0);
    let order = Action::Place(Order::new(LIMIT, TimeInForce::Ioc));
    let request = Request::new(key.public(), GroupId(1), TIME, vec![(1, order)]);
    let request = request.sign(genesis.id(), &key);
    let sealer = Sealer::with_key(*genesis.id(), locks(), SecretKey::from_seed([9; 32])).unwrap();
    let SignedSeal { seal, signature } = sealer.seal(&request).unwrap();
    let stamped = fixture::stamped(request.request.clone());
    let (stored, covered) = sealer.cover_with(Tag([5; 16]), &stamped, &key).unwrap();
    json!({
        "covered": {
            "trader_seed": hex::encode(key.seed()),
            "request": encoded(&stamped), "salt": Tag([5; 16]), "nonce": covered.seal.nonce,
            "encoded": encoded(&covered.seal), "stored": encoded(&stored),
        },
        "locks": locks(), "sealer_seed": hex::encode([9; 32]), "nonce": seal.nonce,
        "signed_request": encoded(&request), "encoded": encoded(&seal), "signature": signature,
    })
}

fn merkle_trees() -> Value {
    let vector = |(width, indices): (u8, &[u32])| {
        let leaves: Vec<_> = (0..width).map(|n| [n]).collect();
        let (tree, records) =
            (merkle::Tree::new(&leaves), leaves.iter().map(hex::encode).collect::<Vec<_>>());
        json!({ "records": records, "root": tree.root(), "indices": indices, "proof": tree.prove(indices) })
    };
    [(1, &[0][..]), (2, &[1]), (5, &[4]), (7, &[0, 1, 5]), (11, &[3, 10])].map(vector).into()
}

fn extracts(genesis: &Arc<Genesis>) -> Value {
    let good = certify(genesis, (GroupId(1), 300, TIME), Digest::ZERO, &records()).extract(&[0, 6]);
    let altered = |change: &dyn Fn(&mut SignedHeader, &mut Extract)| {
        let (mut header, mut extract) = (SignedHeader::clone(&good.header), good.clone());
        change(&mut header, &mut extract);
        Extract { header: header.into(), ..extract }
    };
    let hand_over = |signed: &mut SignedHeader, approvers: [u16; 3]| {
        let (group, newcomer) = (GroupId(1), fixture::trader_key(9));
        let member = Member {
            firm: "newcomer".into(),
            key: newcomer.public(),
            address: "127.0.0.1:9100".into(),
        };
        let replacement = Replacement { group, epoch: 1, seat: Seat(0), member };
        let sign = |peer, message: &[u8]| {
            (PeerId(peer).seat(), fixture::peer_key(PeerId(peer)).sign(message))
        };
        let approvals = approvers.map(|peer| sign(peer, &replacement.message(genesis.id())));
        (signed.header.epoch, signed.lineage) = (1, vec![Handover { replacement, approvals }]);
        let message = signed.header.message(genesis.id());
        signed.signatures =
            [(Seat(0), newcomer.sign(&message)), sign(5, &message), sign(6, &message)];
    };
    let cases = [
        ("two records of a commit", true, good.clone()),
        ("after a handover", true, altered(&|signed, _| hand_over(signed, [5, 6, 7]))),
        (
            "a handover that another group approved",
            false,
            altered(&|signed, _| hand_over(signed, [1, 2, 3])),
        ),
        ("a changed time", false, altered(&|signed, _| signed.header.time += 1)),
        (
            "one seat twice",
            false,
            altered(&|signed, _| signed.signatures[1] = signed.signatures[0]),
        ),
        ("a record moved", false, altered(&|_, extract| extract.records[1].0 = 7)),
        ("a spare hash", false, altered(&|_, extract| extract.proof.push(Digest::ZERO))),
    ];
    let vector = |(about, valid, extract): (&str, bool, Extract)| {
        assert_eq!(Verifier::new(genesis.clone()).all_valid([&extract]), valid, "{about}");
        let (header, network) = (extract.header.header, genesis.id());
        json!({ "about": about, "valid": valid, "encoded": encoded(&extract), "header": header, "digest": header.digest(network) })
    };
    // The count of records is 2, which here takes two bytes.
    let header = encoded(&good.header);
    let padded = format!("{header}8200{}", &encoded(&good)[header.len() + 2..]);
    assert!(codec::decode_canonical::<Extract>(&hex::decode(&padded).unwrap()).is_err());
    let mut overlong = vector(("", true, good.clone()));
    (overlong["about"], overlong["valid"], overlong["encoded"]) =
        ("a padded number".into(), false.into(), padded.into());
    cases.map(vector).into_iter().chain([overlong]).collect()
}

fn certificates(genesis: &Arc<Genesis>) -> Value {
    let (fill, digest) = (terms().fill, terms().digest(genesis.id()));
    let said = |group: u16, message: Message| {
        let sent = Record::Sent(Envelope { to: fill.home, sequence: 1, ack: 0, message });
        certify(genesis, (GroupId(group), 1, TIME), Digest::ZERO, &[sent]).extract(&[0])
    };
    let step = |group, step| said(group, Message::Fill(fill, step));
    let accepted = |group, number| {
        let case = Case { fill, parties: vec![GroupId(0), GroupId(1)] };
        let step = PanelStep::Accepted(Ballot { number, by: fill.home }, Some(digest));
        said(group, Message::Panel(Box::new(Appeal { case, step })))
    };
    let decision = Decision { terms: Some(digest), proof: Vec::new(), pledges: Vec::new() };
    let appealed = |bench, ballots: [u64; 3]| {
        let mut evidence = vec![
            step(
                1,
                Step::Open(
                    Open { kind: FillKind::Partial, legs: vec![leg()], bench, salt: None }.into(),
                ),
            ),
            step(0, Step::Granted(terms().trades.into())),
            step(1, Step::Decided(decision.clone().into())),
        ];
        evidence.extend((1..).zip(ballots).map(|(group, ballot)| accepted(group, ballot)));
        evidence
    };
    let among = |groups: [u16; 2]| {
        [&appealed(Bench::Full, [1; 3])[..3], &groups.map(|group| accepted(group, 3))].concat()
    };
    let ready =
        |groups: [u16; 2], digest| groups.map(|group| step(group, Step::Ready(digest))).to_vec();
    let countersigned = {
        let message = Message::Fill(fill, Step::Ready(digest));
        let ready = Record::Sent(Envelope { to: GroupId(0), sequence: 0, ack: 0, message });
        let place = (fill.home, countersigned_height(fill.sequence), TIME);
        certify(genesis, place, Digest::ZERO, &[ready]).extract(&[0])
    };
    let settled = |group, record: Record| {
        certify(genesis, (GroupId(group), 1, TIME), Digest::ZERO, &[record]).extract(&[0])
    };
    let shared = |other: Record| vec![settled(0, share(FillStage::Settled, 0)), settled(1, other)];
    let whole = Record::Filled(Filled::new(terms(), Vec::new(), FillStage::Settled, 40));
    let cases = [
        ("a share that both groups have settled", true, shared(share(FillStage::Settled, 0))),
        ("a share of what the other group settled whole", true, shared(whole)),
        (
            "a share that the other group has only certified",
            false,
            shared(share(FillStage::Certified, 0)),
        ),
        ("a share that the groups number differently", false, shared(share(FillStage::Settled, 1))),
        (
            "a share from one group",
            false,
            vec![
                settled(0, share(FillStage::Settled, 0)),
                settled(2, share(FillStage::Settled, 0)),
            ],
        ),
        ("both groups are ready", true, ready([0, 1], digest)),
        ("countersigned in the home", true, vec![step(0, Step::Ready(digest)), countersigned]),
        ("decided by the panel", true, appealed(Bench::Drawn, [1, 1, 1])),
        ("decided by the full panel", true, appealed(Bench::Full, [1, 1, 1])),
        ("accepted by both participants", true, among([0, 1])),
        ("accepted by one participant and one other group", false, among([1, 2])),
        ("one group twice", false, ready([1, 1], digest)),
        ("ready for other terms", false, ready([0, 1], Digest::ZERO)),
        ("acceptances of two ballots", false, appealed(Bench::Drawn, [1, 1, 2])),
    ];
    let salted = ready([0, 1], dated_terms().digest(genesis.id()));
    let later = [
        (dated_terms(), ("with a time and a salt", true, salted.clone())),
        (Terms { salt: None, ..dated_terms() }, ("without its salt", false, salted)),
    ];
    let vector = |(terms, (about, valid, evidence))| {
        let certificate = FillCertificate { terms, evidence };
        let certificate: FillCertificate = codec::decode(&codec::encode(&certificate)).unwrap();
        assert_eq!(
            certificate.verify(&mut Verifier::new(genesis.clone())).is_ok(),
            valid,
            "{about}"
        );
        json!({ "about": about, "valid": valid, "encoded": encoded(&certificate) })
    };
    cases.map(|case| (terms(), case)).into_iter().chain(later).map(vector).collect()
}

#[test]
fn the_published_vectors_are_what_the_code_does() {
    let genesis = fixture::small_network(4, 2, 1_000_000).0;
    let panel = Panel::of(&genesis, Bench::Drawn, &[GroupId(0), GroupId(1)]);
    let cancel_delays = [("A0/A1".to_owned(), 50)].into();
    let delayed = Genesis::new(GenesisFile { cancel_delays, ..GenesisFile::clone(&genesis) });
    let delayed = delayed.unwrap();
    let vectors = json!({
        "genesis": GenesisFile::clone(&genesis),
        "network": genesis.id(),
        "requests": requests(&genesis),
        "records": records().iter().chain(&later_records()).chain(&listing_records()).chain(&reduction_and_candles()).chain(&book_records()).map(both).collect::<Value>(),
        "accounts": ([0, 1].map(|trader| party(trader, 0).owner.to_string())),
        "fingerprints": fingerprints(),
        "try_under": both(&Extra::TryUnder("quote-17".parse().unwrap())),
        "merkle": merkle_trees(),
        "seal": seal(&genesis),
        "network_with_a_cancel_delay": { "cancel_delays": delayed.cancel_delays, "network": delayed.id() },
        "extracts": extracts(&genesis),
        "terms": { "value": terms(), "digest": terms().digest(genesis.id()) },
        "panel": { "parties": [0, 1], "groups": panel.groups, "quorum": panel.quorum() },
        "certificates": certificates(&genesis),
    });
    if std::env::var_os("WRITE_VECTORS").is_some() {
        std::fs::write(PATH, format!("{vectors:#}\n")).unwrap();
    }
    let published: Value = serde_json::from_slice(&std::fs::read(PATH).unwrap()).unwrap();
    for (name, vector) in vectors.as_object().unwrap() {
        assert!(published[name] == *vector, "the {name} vectors have changed");
    }
}
