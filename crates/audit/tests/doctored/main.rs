//! Each check must reject a history that a quorum has signed, and name the record at fault.

mod citations;
mod copies;
mod story;

use harbourline_audit::Promise::{self, *};
use harbourline_types::{fixture::trader_key, *};
use std::sync::Arc;
use story::*;

#[track_caller]
fn rejects(story: &Story, promise: Promise, record: RecordRef) {
    let report = story.audit(&story.sign());
    let found = report.violations.first().map(|v| (v.promise, v.group, v.height, v.index));
    let wanted = (promise, record.group, record.height, Some(record.index));
    assert_eq!(found, Some(wanted), "{}", report.verdict());
}

/// Swaps one record of the honest trade, and expects the auditor to name it.
#[track_caller]
fn rejects_swap(record: RecordRef, doctored: Record, promise: Promise) {
    let mut story = Story::trade();
    *story.record(record) = doctored;
    rejects(&story, promise, record);
}

/// Adds a commit to group 0 of the honest trade, and expects the auditor to name its last record.
#[track_caller]
fn rejects_addition(records: Vec<Record>, promise: Promise) {
    let (mut story, last) = (Story::trade(), records.len() as u32 - 1);
    story.groups[0].push(records);
    rejects(&story, promise, at(0, 5, last));
}

const LATER: FillId = FillId { home: GroupId(1), sequence: 2 };

#[test]
fn honest_histories_pass_and_give_their_figures() {
    for (story, fills) in [(Story::trade(), 1), (Story::sweep(), 2)] {
        let report = story.audit(&story.sign());
        assert_eq!((&*report.verdict(), report.fills, report.open_fills), ("ok", fills, 0));
    }
    let story = Story::trade();
    let mut due = [(trader(0), 955), (trader(1), 1_040), (trader(2), 1_005)];
    due.sort();
    assert_eq!(story.audit(&story.sign()).groups[0].balances, due);
}

#[test]
fn a_share_that_is_not_its_owners_part_of_the_whole() {
    let with_shares = |edit: &dyn Fn(&mut Filled)| {
        let mut story = Story::trade();
        let shares = story.filled(at(0, 3, 0)).shares(0, None);
        story.groups[0][2].splice(1..1, shares);
        edit(story.filled(at(0, 3, 2)));
        story
    };
    let honest = with_shares(&|_| ());
    let report = honest.audit(&honest.sign());
    assert_eq!((&*report.verdict(), report.fills), ("ok", 1));
    let edits: [&dyn Fn(&mut Filled); 4] = [
        &|it| it.terms.trades[0].lots += 1,
        &|it| it.terms.positions[0] += 1,
        &|it| it.stage = FillStage::Certified,
        &|it| it.share.as_mut().unwrap().whole = 1,
    ];
    edits.into_iter().for_each(|edit| rejects(&with_shares(edit), TrueRecords, at(0, 3, 2)));
    let first = trader(0).min(trader(1));
    rejects(&with_shares(&|it| it.share.as_mut().unwrap().owner = first), AtMostOnce, at(0, 3, 2));
}

#[test]
fn a_fill_that_one_group_has_yet_to_settle_is_open() {
    let mut story = Story::trade();
    story.groups[0].truncate(2);
    let report = story.audit(&story.sign());
    assert_eq!((&*report.verdict(), report.open_fills), ("ok", 1));
}

#[test]
fn a_tape_that_flatters_a_limit_or_leaves_a_trade_out() {
    let listing = |price, lots, filled| {
        let trade = Some(TapeTrade { fill: FILL, price: 7, lots: 4, is_claimant: true });
        let (order, limit) = (party(1, 1, 1).order, limit(0, Side::Buy, price, lots));
        let mut story = Story::trade();
        story.groups[1][0].push(Record::Rules(Rules::NEWEST));
        story.groups[1][1].push(Record::Tape(vec![TapeEntry {
            claims: None,
            time: None,
            order,
            limit,
            rests: false,
            filled,
            trade,
        }]));
        story
    };
    for (price, lots, filled) in [(10, 4, 0), (9, 5, 0), (9, 4, 1)] {
        rejects(&listing(price, lots, filled), TrueRecords, at(1, 2, 6));
    }
    let mut story = listing(9, 4, 0);
    let Some(Record::Tape(entries)) = story.groups[1][1].last_mut() else { panic!() };
    entries.push(TapeEntry { trade: None, ..entries[0] });
    rejects(&story, TrueRecords, at(1, 2, 6));
    let mut story = listing(9, 4, 0);
    assert_eq!(story.audit(&story.sign()).verdict(), "ok");
    story.groups[1][1].pop();
    assert!(story.audit(&story.sign()).verdict().contains("the tape lacks a trade"));
}

#[test]
fn an_altered_request() {
    let mut signed = Story::trade().request(0, 0, 4, Action::Transfer { to: trader(2), amount: 1 });
    signed.request.actions[0].1 = Action::Transfer { to: trader(2), amount: 5 };
    rejects_swap(at(0, 4, 2), Record::Admitted(Arc::new(signed)), Signed);
}

#[test]
fn a_transfer_to_someone_else() {
    let (id, from, to) = (party(0, 0, 4).order, trader(0), trader(1));
    rejects_swap(at(0, 4, 3), Record::Transferred { id, from, to, amount: 5, memo: None }, Signed);
}

#[test]
fn a_trading_key_that_is_not_granted_or_that_transfers() {
    let story = Story::trade();
    let by_key = |action| {
        let request = Request { signer: Some(trader(9)), ..story.request(0, 0, 6, action).request };
        let id = request.id_at(0);
        (id, Record::Admitted(Arc::new(request.sign(story.network.genesis.id(), &trader_key(9)))))
    };
    let acknowledged = |id| Record::Acknowledged { id, owner: trader(0), closed: 0 };
    let (id, admitted) = by_key(Action::CancelAllAfter { after_ms: None });
    rejects_addition(vec![admitted.clone(), acknowledged(id)], Signed);

    let grant = story.admitted(0, 0, 5, Action::GrantKey { key: trader(9) });
    let mut records = vec![grant, acknowledged(party(0, 0, 5).order)];
    let mut granted = Story::trade();
    granted.groups[0].push([records.clone(), vec![admitted, acknowledged(id)]].concat());
    assert_eq!(granted.audit(&granted.sign()).verdict(), "ok");

    let (id, admitted) = by_key(Action::Transfer { to: trader(9), amount: 5 });
    records.extend([
        admitted,
        Record::Transferred { id, from: trader(0), to: trader(9), amount: 5, memo: None },
    ]);
    rejects_addition(records, Signed);
}

#[test]
fn a_trading_key_that_goes_past_its_rights() {
    let offered = limit(0, Side::Sell, 9, 1);
    let (gtc, fee) = (TimeInForce::Gtc, Some(Fee { to: trader(2), ppm: 1 }));
    let (usual, pay) = (Rights::default(), Action::Transfer { to: trader(2), amount: 5 });
    let sell = limit(0, Side::Sell, 1, 1);
    let take = Action::Take { limit: sell, offer: party(1, 1, 9).order, fee: None };
    for (action, enough, too_few) in [
        (place(offered, gtc, None), usual, Rights { trade: false, ..usual }),
        (place(offered, gtc, None), usual, Rights { expires_at: Some(1), ..usual }),
        (place(offered, gtc, fee), Rights { fee, ..usual }, usual),
        (take, Rights { name_offers: true, ..usual }, usual),
        (
            pay,
            Rights { daily_limit: 5, ..usual },
            Rights { daily_limit: 4, withdraw: true, ..usual },
        ),
    ] {
        let is_faulted = |rights| {
            let mut story = Story::trade();
            let request = story.request(0, 0, 6, action.clone()).request;
            let request = Request { signer: Some(trader(9)), ..request };
            let (id, owner) = (request.identified().next().unwrap().0, trader(0));
            let (offer, claiming) = (Some(offered), false);
            let runs = match action {
                Action::Transfer { to, amount } => {
                    Record::Transferred { id, from: owner, to, amount, memo: None }
                }
                _ => Record::Escrowed(Escrowed { id, owner, amount: 10, offer, claiming }),
            };
            let grant = story.request(0, 0, 5, Action::grant(trader(9), rights));
            let granted = grant.request.identified().next().unwrap().0;
            let signed = request.sign(story.network.genesis.id(), &trader_key(9));
            story.groups[0].push(vec![
                Record::Rules(Rules::NEWEST),
                Record::Admitted(grant.into()),
                Record::Acknowledged { id: granted, owner, closed: 0 },
                Record::Admitted(signed.into()),
                runs,
            ]);
            story.audit(&story.sign()).violations.iter().any(|it| it.promise == Signed)
        };
        assert_eq!([enough, too_few].map(is_faulted), [false, true], "{action:?}");
    }
}

#[test]
fn a_transfer_that_runs_twice() {
    rejects_addition(Story::trade().groups[0][3][2..4].to_vec(), AtMostOnce);
}

#[test]
fn an_atom_from_nowhere() {
    rejects_swap(at(0, 3, 2), statement(1, 1_041, 0), Conserved);
}

#[test]
fn a_fee_above_the_signed_one() {
    rejects_swap(at(1, 2, 4), statement(1, 970, 0), Conserved);
}

#[test]
fn escrow_that_stays_locked() {
    rejects_swap(at(1, 2, 4), statement(1, 963, 8), Escrow);
}

#[test]
fn a_statement_that_hides_the_one_before() {
    let Record::Account(change) = statement(0, 900, 60) else { unreachable!() };
    let doctored = Record::Account(AccountChange { previous: 1, ..change });
    rejects_swap(at(0, 3, 1), doctored, TrueRecords);
}

#[test]
fn a_stale_read() {
    let (id, query) = (party(0, 0, 9).order, Query::Balances(vec![trader(2)]));
    let reading = Reading::Balances(vec![Balance { free: 1_000, ..Balance::default() }]);
    rejects_addition(vec![Record::Reading { id, query: Box::new(query), reading }], Conserved);
}

#[test]
fn an_offer_closed_without_cause() {
    let Party { order, owner } = party(0, 0, 2);
    for cause in [CloseCause::Expired, CloseCause::CancelAll, CloseCause::DeadMansSwitch] {
        let closed = Closed { order, owner, cause, filled: 0, released: 5, claims: None };
        rejects_addition(vec![Record::Closed(closed)], StaysFillable);
    }
}

#[test]
fn a_switch_that_was_set_again_closes_a_later_offer() {
    let story = Story::trade();
    let set = |client_id, after_ms| {
        let Party { order: id, owner } = party(0, 0, client_id);
        let admitted = story.admitted(0, 0, client_id, Action::CancelAllAfter { after_ms });
        vec![admitted, Record::Acknowledged { id, owner, closed: 0 }]
    };
    let closed = |client_id| {
        let (Party { order, owner }, cause) = (party(0, 0, client_id), CloseCause::DeadMansSwitch);
        vec![Record::Closed(Closed { order, owner, cause, filled: 0, released: 5, claims: None })]
    };
    let later = story.offer(party(0, 0, 7), 7, limit(0, Side::Sell, 9, 5));
    let records = [set(5, Some(0)), set(6, None), later, closed(2), closed(7)];
    rejects_addition(records.concat(), StaysFillable);
    rejects_addition([set(5, Some(1)), set(6, None), closed(2)].concat(), StaysFillable);
}

#[test]
fn a_sessions_switch_closes_an_offer_early_or_of_another_session() {
    let story = Story::trade();
    let admitted = |number, session, action| {
        let stamp = Some(Stamp { session, ..Stamp::default() });
        let request = Request { stamp, ..story.request(0, 0, number, action).request };
        Record::Admitted(request.sign(story.network.genesis.id(), &fixture::trader_key(0)).into())
    };
    let (offer @ Party { order, owner }, limit) = (party(0, 0, 7), limit(0, Side::Sell, 9, 5));
    for (at, session) in [(u64::MAX, 1), (0, 2)] {
        let cause = CloseCause::DeadMansSwitch;
        let records = vec![
            admitted(7, 1, Action::Place(Order::new(limit, TimeInForce::Gtc))),
            escrowed(offer, 50, Some(limit)),
            admitted(8, session, Action::CancelSessionAt { at }),
            Record::Acknowledged { id: party(0, 0, 8).order, owner, closed: 0 },
            Record::Closed(Closed { order, owner, cause, filled: 0, released: 5, claims: None }),
        ];
        rejects_addition(records, StaysFillable);
    }
}

#[test]
fn more_reserved_than_offered() {
    let overfill = claimed(party(0, 0, 1), 1, FILL, ClaimResult::Reserved(6));
    rejects_swap(at(0, 2, 0), overfill, NoOverfill);
}

#[test]
fn more_filled_than_reserved() {
    let mut story = Story::trade();
    story.filled(at(0, 3, 0)).terms.trades[0].lots = 5;
    rejects(&story, NoOverfill, at(0, 3, 0));
}

#[test]
fn a_claim_served_after_the_cancel() {
    let late = claimed(party(0, 0, 1), 2, LATER, ClaimResult::Reserved(1));
    rejects_addition(vec![late], CancelIsFinal);
}

#[test]
fn an_order_that_runs_after_its_cancel_overtook_it() {
    let (story, Party { order, owner }) = (Story::trade(), party(0, 0, 6));
    let ask = limit(0, Side::Sell, 9, 1);
    let records = vec![
        story.admitted(0, 0, 5, Action::Cancel { order }),
        Record::NothingToCancel { id: party(0, 0, 5).order, owner, order, fate: Fate::NotYet },
        story.admitted(0, 0, 6, place(ask, TimeInForce::Gtc, None)),
        Record::Escrowed(Escrowed {
            id: order,
            owner,
            amount: 10,
            offer: Some(ask),
            claiming: false,
        }),
    ];
    rejects_addition(records, CancelIsFinal);
}

#[test]
fn a_price_beyond_either_limit() {
    for (record, price) in [(at(1, 2, 1), 10), (at(0, 3, 0), 6), (at(0, 3, 0), 8)] {
        let mut story = Story::trade();
        story.filled(record).terms.trades[0].price = price;
        rejects(&story, LimitPrice, record);
    }
}

#[test]
fn a_settlement_without_every_ready() {
    let mut story = Story::trade();
    story.filled(at(1, 2, 1)).proof.remove(0);
    rejects(&story, FillCertificate, at(1, 2, 1));

    let mut story = Story::trade();
    story.filled(at(1, 2, 1)).proof[0] = at(0, 2, 1);
    rejects(&story, FillCertificate, at(1, 2, 1));

    let mut story = Story::sweep();
    story.filled(at(2, 2, 1)).proof.remove(1);
    rejects(&story, FillCertificate, at(2, 2, 1));
}

#[test]
fn one_leg_settles_and_the_other_aborts() {
    let mut story = Story::trade();
    story.groups[0].truncate(2);
    story.groups[0].push(vec![Record::Aborted { fill: FILL, held_ms: 0 }]);
    rejects(&story, AllOrNone, at(1, 2, 1));
}

#[test]
fn a_sweep_settles_in_part() {
    let mut story = Story::sweep();
    story.groups[1][2] = vec![Record::Aborted { fill: SWEEP, held_ms: 0 }];
    story.groups[2][1][4] = Record::PairAborted { fill: SWEEP, with: GroupId(1) };
    story.groups[2][1][5] = statement(0, 1_035, 0);
    story.groups[2][1][6] = statement(1, 930, 35);
    rejects(&story, AllOrNone, at(2, 2, 4));

    let mut story = Story::sweep();
    story.filled(at(2, 2, 1)).terms.trades.pop();
    rejects(&story, AllOrNone, at(2, 2, 1));
}

#[test]
fn an_open_offer_is_listed_as_gone() {
    let gone = GoneOffer { offer: party(0, 0, 2).order, named_until: 0 };
    rejects_addition(vec![Record::Gone(vec![gone])], StaysFillable);
}

#[test]
fn an_offer_is_listed_as_gone_with_no_word_of_the_take_that_filled_it() {
    let (mut story, offer) = (Story::trade(), party(0, 0, 1).order);
    let fee = Some(Fee { to: trader(2), ppm: 50_000 });
    let take = Action::Take { limit: limit(0, Side::Buy, 9, 4), offer, fee };
    *story.record(at(1, 1, 0)) = story.admitted(1, 1, 1, take);
    let Record::Sent(Envelope { message: Message::Fill(_, Step::Open(open)), .. }) =
        story.record(at(1, 1, 2))
    else {
        panic!("the story opens its fill here");
    };
    Arc::make_mut(open).legs[0].offers.push(offer);
    let gone = |named_until| Record::Gone(vec![GoneOffer { offer, named_until }]);
    story.groups[0][3].insert(2, gone(TIME));
    assert_eq!(story.audit(&story.sign()).verdict(), "ok");
    *story.record(at(0, 4, 2)) = gone(TIME - 1);
    rejects(&story, TrueRecords, at(1, 2, 1));
}

#[test]
fn claims_out_of_order() {
    let offer = party(0, 0, 2);
    rejects_addition(vec![claimed(offer, 2, LATER, ClaimResult::Reserved(1))], ClaimOrder);

    let (previous, result) = (Some(at(0, 5, 0)), ClaimResult::Reserved(1));
    let jumper = Claimed { offer: offer.order, place: 2, previous, fill: SWEEP, result };
    let waiting = claimed(offer, 1, LATER, ClaimResult::Queued);
    rejects_addition(vec![waiting, Record::Claimed(jumper)], ClaimOrder);
}

#[test]
fn a_book_claim_passes_a_better_offer() {
    let mut story = Story::trade();
    story.groups[0].truncate(1);
    story.groups[1].truncate(1);
    story.groups[0].push(vec![claimed(party(0, 0, 2), 1, FILL, ClaimResult::Reserved(4))]);
    rejects(&story, Priority, at(0, 2, 0));
}

#[test]
fn a_stream_with_a_hole_a_changed_repeat_or_a_false_acknowledgement() {
    rejects_addition(vec![sent(1, 4, LATER, Step::GiveUp)], StreamOrder);
    rejects_addition(vec![sent(1, 2, FILL, Step::GiveUp)], StreamOrder);
    let envelope = Envelope { to: GroupId(1), sequence: 0, ack: 3, message: Message::Ack };
    rejects_addition(vec![Record::Sent(envelope)], StreamOrder);
}

#[test]
fn a_message_may_be_resent_with_its_witnesses_abridged_and_not_otherwise_changed() {
    let mut members = fixture::Succession::new(&Story::trade().network.genesis, GroupId(1));
    (0..2).for_each(|seat| members.replace(Seat(seat), u16::from(seat) + 1));
    let whole =
        members.certify((1, 0), Digest::ZERO, &[sent(0, 1, LATER, Step::GiveUp)]).extract(&[0]);
    let mut abridged = whole.clone();
    abridged.abridge();
    let mut other =
        members.certify((2, 0), Digest::ZERO, &[sent(0, 1, LATER, Step::GiveUp)]).extract(&[0]);
    other.abridge();
    let [long, short, bare] = [vec![whole], vec![abridged.clone()], Vec::new()].map(|pledges| {
        let decision = Decision { terms: None, proof: Vec::new(), pledges };
        sent(1, 3, LATER, Step::Decided(Box::new(decision)))
    });
    let mut story = Story::trade();
    story.groups[0].push(vec![long.clone(), short.clone()]);
    assert_eq!(story.audit(&story.sign()).violations.len(), 0);
    rejects_addition(vec![long.clone(), bare], StreamOrder);
    for changed in [(Some(Digest::ZERO), abridged), (None, other)] {
        let decision = Decision { terms: changed.0, proof: Vec::new(), pledges: vec![changed.1] };
        let changed = sent(1, 3, LATER, Step::Decided(Box::new(decision)));
        rejects_addition(vec![long.clone(), changed], StreamOrder);
    }
    rejects_addition(vec![short, long], StreamOrder);
}

#[test]
fn a_panel_certifies_only_with_a_quorum_in_one_ballot() {
    let with_ballots = |numbers: [u64; 2]| {
        let mut story = Story::trade();
        let terms = story.filled(at(1, 2, 1)).terms.digest(Story::trade().network.genesis.id());
        let [first, second] = numbers.map(|number| {
            let case = Case { fill: FILL, parties: vec![GroupId(0), GroupId(1)] };
            let step = PanelStep::Accepted(Ballot { number, by: GroupId(1) }, Some(terms));
            Message::Panel(Box::new(Appeal { case, step }))
        });
        let to = GroupId(1);
        story.groups[2].push(vec![Record::Sent(Envelope {
            to,
            sequence: 1,
            ack: 0,
            message: first,
        })]);
        story.groups[0].push(vec![Record::Sent(Envelope {
            to,
            sequence: 3,
            ack: 0,
            message: second,
        })]);
        story.filled(at(1, 2, 1)).proof = vec![at(2, 1, 0), at(0, 5, 0)];
        story
    };
    let story = with_ballots([1, 1]);
    assert_eq!(story.audit(&story.sign()).verdict(), "ok");
    rejects(&with_ballots([1, 2]), FillCertificate, at(1, 2, 1));
}

#[test]
fn an_offer_is_claimed_or_a_switch_set_again_though_that_is_due() {
    let story = Story::trade();
    let set = |client_id, after_ms| {
        let Party { order: id, owner } = party(0, 0, client_id);
        let admitted = story.admitted(0, 0, client_id, Action::CancelAllAfter { after_ms });
        vec![admitted, Record::Acknowledged { id, owner, closed: 0 }]
    };
    let claim = vec![claimed(party(0, 0, 2), 1, LATER, ClaimResult::Reserved(1))];
    let hold = story.network.genesis.timings.longest_hold_ms();
    // Since rules 5, earlier claims may put off a switch that has just been set (J7).
    for (rules, after_ms, due) in [(4, 0, 0), (4, 9, 9), (5, 0, hold), (5, 2 * hold, 2 * hold)] {
        for (then, is_due) in
            [(claim.clone(), true), (set(6, Some(9)), true), (claim.clone(), false)]
        {
            let (mut story, last) = (Story::trade(), then.len() as u32 - 1);
            story.groups[0]
                .push([vec![Record::Rules(Rules(rules))], set(5, Some(after_ms))].concat());
            // A request must be admitted in its time.
            let (admitted, then) = then.split_at(last as usize);
            story.groups[0].last_mut().unwrap().extend_from_slice(admitted);
            story.groups[0].push(then.to_vec());
            story.pause = (6, due.saturating_sub(u64::from(!is_due)));
            if is_due {
                rejects(&story, CancelIsFinal, at(0, 6, 0));
            } else if due > 0 {
                assert_eq!(story.audit(&story.sign()).verdict(), "ok");
            }
        }
    }
}

#[test]
fn a_switch_fires_that_was_never_set_or_is_not_due() {
    let Party { order: id, owner } = party(0, 0, 5);
    let set = Story::trade().admitted(0, 0, 5, Action::CancelAllAfter { after_ms: Some(1) });
    let (rules, fired) = (
        Record::Rules(Rules::NEWEST),
        Record::Stopped { owner, market: None, by: None, under_way: Vec::new() },
    );
    rejects_addition(vec![rules.clone(), fired.clone()], StaysFillable);
    rejects_addition(
        vec![rules, set, Record::Acknowledged { id, owner, closed: 0 }, fired],
        StaysFillable,
    );
}

#[test]
fn an_arriving_offer_that_is_neither_stopped_nor_expired_does_not_rest() {
    let Party { order: id, owner } = party(0, 0, 7);
    let mut records = Story::trade().offer(party(0, 0, 7), 7, limit(0, Side::Sell, 9, 5));
    let Record::Escrowed(receipt) = &mut records[1] else { panic!() };
    receipt.claiming = true;
    let (receipt, fills) = (at(0, 5, 1), Vec::new());
    records.push(Record::Completed(Completed {
        id,
        owner,
        receipt,
        fills,
        filled: 0,
        resting: 0,
        reason: None,
    }));
    rejects_addition(records, StaysFillable);
}

#[test]
fn a_long_commit_passes_over_the_offer_of_an_account_whose_switch_is_unknown() {
    let mut story = Story::trade();
    let pay = |from, to, number| {
        let (id, to, amount) = (party(0, from, number).order, trader(to), 1_000);
        let admitted = story.admitted(0, from, number, Action::Transfer { to, amount });
        vec![admitted, Record::Transferred { id, from: trader(from), to, amount, memo: None }]
    };
    let switch = vec![
        story.admitted(0, 0, 6, Action::CancelAllAfter { after_ms: Some(60_000) }),
        Record::Acknowledged { id: party(0, 0, 6).order, owner: trader(0), closed: 0 },
    ];
    let offers = [(1, 7), (2, 6)]
        .map(|(n, price)| story.offer(party(0, 0, n), n, limit(0, Side::Sell, price, 5)));
    let statements = vec![statement(0, 900, 100), statement(2, 1_000, 0)];
    story.groups[0][0] = [pay(0, 2, 5), switch, pay(2, 0, 7), offers.concat(), statements].concat();
    let padding = std::iter::repeat_n(Record::Gone(Vec::new()), 1_024);
    story.groups[0][1].splice(..0, padding.chain([Record::Rules(Rules(6))]));
    story.groups[0].truncate(2);
    story.groups[1].truncate(1);
    rejects(&story, Priority, at(0, 2, 1_025));
}
