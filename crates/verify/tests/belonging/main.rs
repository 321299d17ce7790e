//! Genuine records, put together wrongly, are rejected or state the same facts.
//! `plant-omissions.sh` shows that these tests miss none of the checks. `SEED=N` picks another seed.

mod corpus;
mod disputes;
mod files;
mod lies;
mod mutate;
mod omissions;

use corpus::{CORPUS, Case, File, only};
use harbourline_fuzz::{Net, Wire};
use harbourline_types::{Side::*, TimeInForce::*, *};
use harbourline_verify::{Answer, Effect, Facts, Signed, Status, Told};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

/// What a live client makes of a case's records, had it sent `signed`.
fn as_answer_to(case: &Case, signed: Option<Signed>) -> Option<Facts> {
    let Answer { id, at, evidence, .. } = case.answer.clone();
    Answer::assemble(&CORPUS.genesis, (id, signed), at, evidence).ok().map(|answer| answer.facts)
}

/// Fails unless `file` is rejected, or states only what is true.
#[track_caller]
fn assert_harmless(file: &File, about: &str) {
    let Ok(proved) = CORPUS.verify(file) else { return };
    let genuine = || CORPUS.cases.iter().flat_map(|case| &case.answer.fills);
    assert!(proved.fills.iter().all(|terms| genuine().any(|f| f.terms == *terms)), "{about}");
    let Some(facts) = proved.facts else { return };
    let case = CORPUS.cases.iter().find(|case| case.answer.id == facts.id).expect(about);
    let signed = facts.signed.is_some().then(|| case.signed());
    assert_eq!(Some(facts), as_answer_to(case, signed), "{about}");
}

#[track_caller]
fn assert_rejected(file: &File, about: &str) {
    let verdict = CORPUS.verify(file);
    assert!(verdict.is_err(), "{about}: {verdict:?}");
}

/// Drops, repeats, swaps, replaces or splices in one item.
fn meddle<T: Clone>(items: &mut Vec<T>, pool: &[T], random: &mut ChaCha8Rng) {
    let other = pool.choose(random).expect("the pool has some").clone();
    let [a, b] = [(); 2].map(|()| random.random_range(0..items.len().max(1)));
    match if items.is_empty() { 0 } else { random.random_range(0..5) } {
        0 => items.insert(a, other),
        1 => drop(items.remove(a)),
        2 => items.push(items[a].clone()),
        3 => items.swap(a, b),
        _ => items[a] = other,
    }
}

#[test]
fn randomly_spliced_dropped_repeated_and_swapped_records_are_rejected_or_state_the_same_facts() {
    let mut random = mutate::seeded();
    let fills: Vec<_> = CORPUS.cases.iter().flat_map(|case| case.file.fills.clone()).collect();
    for round in 0..4_000 {
        let case = CORPUS.cases.choose(&mut random).unwrap();
        // Records about the same action are the likeliest to pass for each other.
        let is_kin = |extract: &&Extract| only(extract).1.subject() == Some(case.answer.id);
        let kin: Vec<_> = CORPUS.records.iter().filter(is_kin).cloned().collect();
        let mut file = case.file.clone();
        for _ in 0..random.random_range(1..=3) {
            match random.random_range(0..3) {
                0 => meddle(&mut file.records, &CORPUS.records, &mut random),
                1 => meddle(&mut file.records, &kin, &mut random),
                _ => meddle(&mut file.fills, &fills, &mut random),
            }
        }
        assert_harmless(&file, &format!("round {round}, from {:?}", case.name));
    }
}

#[test]
fn a_saved_answer_states_what_the_client_saw() {
    for case in &CORPUS.cases {
        assert_eq!(CORPUS.verify(&case.file).unwrap().facts.as_ref(), Some(case.facts()));
    }
    for (name, status, sizes) in [
        ("ioc", Status::Filled, (2, 0, Some(0))),
        ("part of an ioc", Status::Cancelled, (1, 0, Some(9))),
        ("unfilled", Status::Unfilled, (0, 0, Some(2))),
        ("gtc over two offers", Status::Resting, (2, 3, Some(0))),
        ("sweep", Status::Filled, (5, 0, Some(0))),
    ] {
        let Effect::Order(order) = CORPUS.case(name).facts().effect else { panic!("{name}") };
        assert_eq!((order.status, (order.filled, order.resting, order.released)), (status, sizes));
    }
    let take = CORPUS.case("take").facts().trades[0];
    assert_eq!((take.paid, take.received, take.fee), (1400, 20, Some(2)));
}

#[test]
fn without_its_request_an_answer_does_not_claim_a_whole_fill() {
    let mut file = CORPUS.case("part of an ioc").file.clone();
    file.records.pop();
    let facts = CORPUS.verify(&file).unwrap().facts.unwrap();
    assert_eq!((facts.status(), facts.signed, facts.trades[0].fee), ("traded", None, None));
}

#[test]
fn an_answer_fits_no_other_request() {
    for (case, other) in CORPUS.cases.iter().flat_map(|a| CORPUS.cases.iter().map(move |b| (a, b)))
    {
        let fits = as_answer_to(case, Some(other.signed())).is_some();
        assert_eq!(fits, case.name == other.name, "{} for {}", case.name, other.name);
    }
    let stranger =
        Signed { owner: fixture::trader_key(3).public(), ..CORPUS.case("refused").signed() };
    assert_eq!(as_answer_to(CORPUS.case("refused"), Some(stranger)), None);
}

#[test]
fn an_answer_fits_no_action_that_forbids_it() {
    let buy = |market, price, lots| Limit { market: MarketId(market), side: Buy, price, lots };
    let place = |limit, tif| Action::Place(Order::new(limit, tif));
    let (offer, other) = (CORPUS.case("offer"), CORPUS.case("cheap").answer.id);
    let (offered, key) = (Limit { side: Sell, ..buy(0, 700, 50) }, offer.facts().owner);
    let Action::Sweep { legs, fee } = CORPUS.case("sweep").signed().action else { panic!() };
    for (name, action) in [
        ("ioc", place(buy(0, 599, 2), Ioc)),
        ("ioc", place(Limit { side: Sell, ..buy(2, 600, 2) }, Ioc)),
        ("ioc", Action::GrantKey { key }),
        ("unfilled", place(buy(1, 500, 2), Ioc)),
        ("part of an ioc", place(buy(0, 600, 10), Fok)),
        ("gtc over two offers", place(buy(0, 661, 4), Gtc)),
        ("gtc over two offers", place(buy(0, 661, 5), Ioc)),
        ("offer", place(Limit { price: 701, ..offered }, Gtc)),
        ("offer", place(offered, Ioc)),
        ("take", Action::Take { limit: buy(0, 700, 2), offer: other, fee }),
        ("sweep", Action::Sweep { legs: legs[..1].to_vec(), fee }),
        ("cancel", Action::Cancel { order: other }),
        ("nothing to cancel", Action::Cancel { order: other }),
        ("transfer", Action::Transfer { to: key, amount: 5 }),
        ("grant", place(offered, Gtc)),
    ] {
        let case = CORPUS.case(name);
        let signed = Signed { action, ..case.signed() };
        assert_eq!(as_answer_to(case, Some(signed.clone())), None, "{name}: {signed:?}");
    }
}

#[test]
fn an_action_under_the_number_of_another_is_not_given_that_ones_answer() {
    let grant = CORPUS.case("grant");
    let mut request = grant.request.clone();
    let key = request.actions[0].1.changed_key().copied().unwrap();
    let assemble = |request: &Request| {
        let Answer { at, evidence, .. } = grant.answer.clone();
        let signed = (request.id_at(0), Some(Signed::at(request, 0)));
        Answer::assemble(&CORPUS.genesis, signed, at, evidence).is_ok()
    };
    assert!(assemble(&request));
    request.actions[0].1 = Action::RevokeKey { key };
    assert!(!assemble(&request), "a revocation passes as answered by a grant's acknowledgement");
}

#[test]
fn a_second_request_under_a_used_id_does_not_pass_for_the_first() {
    let case = CORPUS.case("ioc");
    let looser = Action::Place(Order::new(harbourline_fuzz::limit(0, Buy, 900, 2), Ioc));
    let (receipt, first) = (case.answer.receipt().unwrap(), case.answer.admitted.unwrap());
    let beside_another = case.signed_again(&[looser.clone(), Action::CancelAll { market: None }]);
    let Record::Admitted(alone) = case.signed_again(&[looser]) else { panic!() };
    let Record::Admitted(request) = beside_another.clone() else { panic!() };
    let unsigned = SignedRequest::new(alone.request.clone(), Signature([1; 64]));
    for (about, at, record) in [
        (
            "later in the commit",
            RecordRef { index: receipt.index + 1, ..receipt },
            beside_another.clone(),
        ),
        ("in a later commit", RecordRef { height: receipt.height + 1, ..first }, beside_another),
        ("in another group", RecordRef { group: GroupId(0), ..first }, Record::Admitted(alone)),
        ("marked as skipped", first, Record::PartlyAdmitted { request, skipped: vec![0] }),
        ("not signed", first, Record::Admitted(unsigned.into())),
    ] {
        let mut file = case.file.clone();
        file.records[1] = CORPUS.said(at, record);
        assert_rejected(&file, about);
    }
}

#[test]
fn a_group_cannot_speak_of_another_groups_orders() {
    let group = GroupId(2);
    let at = RecordRef { group, height: 1, index: 0 };
    let alone = |record| File { records: vec![CORPUS.said(at, record)], fills: Vec::new() };
    for case in CORPUS.cases.iter().filter(|case| case.answer.id.group != group) {
        assert_rejected(&alone(case.answer.record.clone()), case.name);
    }
    for name in ["offer", "cancel", "nothing to cancel"] {
        let mut record = CORPUS.case(name).answer.record.clone();
        match &mut record {
            Record::Escrowed(Escrowed { id, .. })
            | Record::Closed(Closed { cause: CloseCause::Cancel(id), .. })
            | Record::NothingToCancel { id, .. } => id.group = group,
            _ => panic!("{name}"),
        }
        assert_rejected(&alone(record), &format!("{name}, under an id of the liar's own"));
    }
}

#[test]
fn an_answer_must_agree_with_its_fills() {
    let restated = |name, change: fn(&mut Completed)| {
        let case = CORPUS.case(name);
        let Record::Completed(mut done) = case.answer.record.clone() else { panic!("{name}") };
        change(&mut done);
        let mut file = case.file.clone();
        file.records[0] = CORPUS.said(case.answer.at, Record::Completed(done));
        file
    };
    assert!(CORPUS.verify(&restated("part of an ioc", |_| {})).is_ok());
    assert_rejected(&restated("part of an ioc", |done| done.filled += 1), "more than traded");
    assert_rejected(&restated("gtc over two offers", |done| done.filled -= 1), "less than traded");
    let mut twice = restated("part of an ioc", |done| {
        done.fills.push(done.fills[0]);
        done.filled *= 2;
    });
    twice.fills.push(twice.fills[0].clone());
    assert_rejected(&twice, "one fill twice");
}

#[test]
fn a_fill_must_be_agreed_and_be_one_that_the_answer_lists() {
    let case = CORPUS.case("gtc over two offers");
    let mut later = case.file.fills[0].terms.clone();
    (later.fill.sequence, later.trades[0].price) = (999, 1);
    let unagreed = FillCertificate { terms: later.clone(), ..case.file.fills[0].clone() };
    assert_rejected(&File { records: Vec::new(), fills: vec![unagreed] }, "other terms");
    let matched = CORPUS.agreed(later, case.answer.at.height + 1);
    assert!(CORPUS.verify(&File { records: Vec::new(), fills: vec![matched.clone()] }).is_ok());
    assert_rejected(&File { fills: vec![matched], ..case.file.clone() }, "a later match");
}

#[test]
fn totals_stand_for_fills_only_within_the_signed_limit_and_fee() {
    let case = CORPUS.case("part of an ioc");
    let Action::Place(order) = case.signed().action else { panic!() };
    let Record::Completed(mut done) = case.answer.record.clone() else { panic!() };
    done.fills = vec![done.fills[0]; 9];
    let (id, owner, Limit { market, side, price, .. }) = (done.id, done.owner, order.limit);
    let worst = CORPUS.genesis.market(market).unwrap().cost(side, price, done.filled).unwrap();
    let (record, fee) = (Record::Completed(done), Fee { to: owner, ppm: 50_000 });
    let status = |totals, tif| {
        let effects =
            Effects { id, owner, replaced: None, own_offers: Vec::new(), totals, waived_ppm: 0 };
        let (at, effects) = (case.answer.at, Some(&effects));
        let told = Told { at, record: &record, time: 0, fills: Vec::new(), effects };
        let action = Action::Place(Order { tif, fee: Some(fee), ..order.clone() });
        let facts = Facts::of(&CORPUS.genesis, &told, Some(Signed { action, ..case.signed() }));
        facts.ok().map(|facts| facts.status())
    };
    let fair = Totals { trades: 8000, cost: worst, fee: fee.on(worst) };
    assert_eq!((side, status(Some(fair), order.tif)), (Side::Buy, Some("cancelled")));
    assert_eq!(status(None, order.tif), None);
    assert_eq!(status(Some(fair), TimeInForce::Gtc), None);
    assert_eq!(status(Some(Totals { cost: worst + 1, ..fair }), order.tif), None);
    assert_eq!(status(Some(Totals { fee: fair.fee + 1, ..fair }), order.tif), None);
}

#[test]
fn a_replacement_counts_only_what_its_own_effects_say() {
    let case = CORPUS.case("part of an ioc");
    let (old, at) = (CORPUS.case("ioc").answer.id, RecordRef { height: 1, ..case.answer.at });
    let Action::Place(order) = case.signed().action else { panic!() };
    let Record::Completed(mut done) = case.answer.record.clone() else { panic!() };
    done.fills.push(at);
    let replaced = Some(Replaced { order: old, filled: 9, reserved: 0, counted: 9 });
    let true_effects = Effects {
        id: done.id,
        owner: done.owner,
        replaced,
        own_offers: Vec::new(),
        totals: None,
        waived_ppm: 0,
    };
    let (record, fills) = (Record::Completed(done), vec![&case.answer.fills[0].terms]);
    let status = |effects: &Effects, replaces, is_full_size| {
        let told =
            Told { at, record: &record, time: 0, fills: fills.clone(), effects: Some(effects) };
        let action = Action::Place(Order { replaces, ..order.clone() });
        let signed = Signed { action, is_full_size, ..case.signed() };
        Facts::of(&CORPUS.genesis, &told, Some(signed)).ok().map(|facts| facts.status())
    };
    assert_eq!(status(&true_effects, Some(old), false), Some("filled"));
    assert_eq!(status(&true_effects, Some(old), true), None);
    assert_eq!(status(&true_effects, None, false), None);
    assert_eq!(status(&Effects { id: old, ..true_effects }, Some(old), false), None);
}

#[test]
fn an_answer_about_another_market_does_not_answer_a_match() {
    let mut net = Net::new(3, &[PeerId(0)], &Default::default());
    let offers = (CORPUS.case("cheap").answer.id, CORPUS.case("dear").answer.id);
    for (market, is_answered) in [(0, true), (1, false)] {
        net.tap = Box::new(move |wire, frame| {
            let Wire::ToBroker(_) = wire else { return vec![frame] };
            let mut messages: Vec<ClientMessage> = codec::decode(&frame).unwrap();
            for message in &mut messages {
                if let ClientMessage::Match(hint) = message {
                    hint.market = MarketId(market);
                }
            }
            vec![codec::encode(&messages).into()]
        });
        let ticket = net.client.match_offers(net.now(), MarketId(0), offers, Default::default());
        assert_eq!(matches!(net.reply(ticket.unwrap()), Some(Ok(_))), is_answered);
    }
}
