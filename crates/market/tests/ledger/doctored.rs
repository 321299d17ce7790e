//! The auditor finds a stop, an offer's end or an account's change that leaves something out.

use crate::script::*;
use harbourline_audit::Violation;
use harbourline_types::*;

/// What an audit finds, once `BASE` has signed its history anew with these changes to its records.
fn audit_with(edit: fn(&mut Record)) -> Vec<Violation> {
    let mut s = Script::new(2, 2);
    s.read(BASE, Query::Health);
    let order = s.rest(0, sell(100, 3));
    let reduction = s.act(0, BASE, Action::Reduce { order, market: MarketId(0), lots: 2 });
    s.answer(reduction);
    s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(12) });
    s.place(1, buy(100, 1), Ioc);
    audit_of(s, edit)
}

fn audit_of(mut s: Script, mut edit: impl FnMut(&mut Record)) -> Vec<Violation> {
    s.finish();
    let (genesis, mut previous) = (s.genesis.clone(), Digest::ZERO);
    for commit in &mut s.groups[BASE.index()].history {
        let mut records: Vec<_> = commit.clone().into_whole().decoded().map(|it| it.1).collect();
        records.iter_mut().for_each(&mut edit);
        let Header { height, time, .. } = commit.header.header;
        *commit = fixture::certify(&genesis, (BASE, height, time), previous, &records).stored;
        previous = commit.header.header.digest(genesis.id());
    }
    s.audit().violations
}

fn rejects(words: &str, edit: fn(&mut Record)) {
    let found = format!("{:?}", audit_with(edit));
    assert!(found.contains(words), "{found}");
}

#[test]
fn a_history_that_is_only_signed_anew_passes() {
    assert!(audit_with(|_| {}).is_empty());
}

#[test]
fn an_order_runs_with_a_mark_that_its_header_lacks() {
    rejects("cites a commit unseen", |record| {
        if let Record::Admitted(signed) = record {
            let seen = Seen::from_iter([(BASE, signed.request.seen.of(BASE))]);
            let key = fixture::trader_key(u64::from(signed.request.owner != account(0)));
            let network = *fixture::small_network(2, 2, FUNDS).0.id();
            *signed = Request { seen, ..signed.request.clone() }.sign(&network, &key).into();
        }
    });
}

#[test]
fn a_stop_lists_another_fill() {
    rejects("did not list", |record| {
        if let Record::Stopped { under_way, .. } = record {
            under_way[0].sequence += 1;
        }
    });
}

#[test]
fn a_switch_is_done_that_never_fired() {
    rejects("no switch", |record| {
        if let Record::SwitchDone { stopped, .. } = record {
            stopped.index += 1;
        }
    });
}

#[test]
fn an_offers_end_miscounts_its_claims() {
    rejects("wrong count", |record| {
        if let Record::Closed(closed) = record {
            closed.claims = Some(0);
        }
    });
    rejects("miscounts", |record| {
        if let Record::Tape(tape) = record {
            tape.iter_mut().for_each(|it| it.claims = it.claims.map(|count| count - 1));
        }
    });
}

#[test]
fn a_reduction_takes_off_more_than_was_asked() {
    rejects("a size of 2", |record| {
        if let Record::Reduced(it) = record {
            (it.size, it.released) = (1, 2);
        }
    });
}

#[test]
fn a_change_names_no_request() {
    rejects("misnames", |record| {
        if let Record::Account(change) = record {
            change.requests.clear();
        }
    });
}

#[test]
fn the_tape_gives_a_trade_another_time() {
    rejects("the tape has a trade", |record| {
        if let Record::Tape(tape) = record {
            tape[0].time = tape[0].time.map(|time| time + 1);
        }
    });
}

#[test]
fn a_request_that_is_admitted_in_part_is_forged() {
    rejects("signature does not verify", |record| {
        if let Record::Admitted(signed) = record {
            let forged = SignedRequest::new(signed.request.clone(), Signature([1; 64]));
            *record = Record::PartlyAdmitted { request: forged.into(), skipped: Vec::new() };
        }
    });
}

#[test]
fn anothers_order_passes_an_offer_that_gives_way() {
    let mut s = Script::new(2, 3);
    s.rest(0, sell(100, 1));
    s.rest(1, sell(101, 1));
    s.place(0, buy(101, 1), Ioc);
    let found = audit_of(s, |record| {
        if let Record::Sent(Envelope { message: Message::Fill(_, Step::Granted(trades)), .. }) =
            record
        {
            std::sync::Arc::make_mut(trades)[0].claimant.owner = account(2);
        }
    });
    assert!(format!("{found:?}").contains("ahead of"), "{found:?}");
}

/// What an audit finds if the first order, an ask at 105, was at 100. Whatever trades at 102 has then passed it.
fn audit_if_undercut(s: Script) -> String {
    let (genesis, mut ids) = (s.genesis.clone(), None);
    let found = audit_of(s, |record| match (record, ids) {
        (Record::Admitted(signed), None) => {
            let mut request = signed.request.clone();
            request.actions[0].1 = Action::Place(Order::new(sell(100, 1), Gtc));
            ids = Some((signed.request.id_at(0), request.id_at(0)));
            *signed = request.sign(genesis.id(), &fixture::trader_key(0)).into();
        }
        (Record::Escrowed(it), Some((old, new))) if it.id == old => {
            (it.id, it.offer) = (new, Some(sell(100, 1)))
        }
        (Record::Claimed(Claimed { offer, .. }) | Record::Restored(offer), Some((old, new)))
            if *offer == old =>
        {
            *offer = new
        }
        _ => {}
    });
    format!("{found:?}")
}

#[test]
fn a_claim_passes_an_older_order_of_its_side() {
    let mut s = Script::new(3, 3);
    s.rest(0, sell(105, 1));
    s.rest(1, buy(102, 1));
    s.place(2, sell(102, 1), Ioc);
    let found = audit_if_undercut(s);
    assert!(found.contains("ahead of the older"), "{found}");
}

#[test]
fn a_match_passes_an_offer_that_gave_way_and_came_back() {
    let mut s = Script::new(3, 3);
    s.rest(0, sell(105, 1));
    s.rest(1, sell(106, 1));
    let failing = s.sweep(0, &[(buy(106, 1), &[]), (on(2, sell(1, 1)), &[])]);
    assert!(s.outcome(failing).is_err());
    s.run_for(100);
    s.cut.insert(BASE);
    s.rest(1, buy(102, 1));
    s.rest(2, sell(102, 1));
    let found = audit_if_undercut(s);
    assert!(found.contains("ahead of"), "{found}");
}

#[test]
fn a_match_passes_a_better_offer_that_was_there_before_its_taker() {
    let mut s = Script::new(2, 3);
    s.cut.insert(BASE);
    for (by, limit) in [(0, buy(100, 1)), (1, sell(100, 1)), (2, buy(101, 1))] {
        s.rest(by, limit);
    }
    let found = audit_of(s, |record| {
        if let Record::Sent(Envelope { message: Message::Fill(_, Step::Open(open)), .. }) = record {
            std::sync::Arc::make_mut(open).legs[0].escrowed_at += 41;
        }
    });
    assert!(format!("{found:?}").contains("ahead of"), "{found:?}");
}

/// What an audit finds if these rest in turn, unheard of each other, and the best ask came `later` than it did.
fn audit_if_redated(limits: &[Limit], later: i64) -> String {
    let mut s = Script::new(2, 3);
    s.cut.insert(BASE);
    for (by, limit) in (0..).zip(limits) {
        s.rest(by, *limit);
        s.run_for(100);
    }
    let found = audit_of(s, |record| {
        if let Record::Sent(Envelope { message: Message::Fill(_, Step::Open(open)), .. }) = record {
            let date = &mut std::sync::Arc::make_mut(open).legs[0].escrowed_at;
            *date = date.saturating_add_signed(later);
        }
    });
    format!("{found:?}")
}

#[test]
fn a_match_serves_a_later_order_before_an_earlier_one_that_crosses() {
    let found = audit_if_redated(&[buy(100, 1), sell(100, 1), sell(99, 1)], -180);
    assert!(found.contains("ahead of an earlier order"), "{found}");
}

#[test]
fn a_match_grants_its_homes_worse_offer() {
    let found = audit_if_redated(&[sell(100, 1), buy(100, 1), sell(99, 1)], -180);
    assert!(found.contains("ahead of a better offer"), "{found}");
}

#[test]
fn a_match_has_the_later_orders_price() {
    let found = audit_if_redated(&[sell(99, 1), buy(100, 1)], 180);
    assert!(found.contains("the older order's price"), "{found}");
}

#[test]
fn a_match_misdates_an_offer() {
    let [sound, found] = [0, 1].map(|later| audit_if_redated(&[sell(99, 1), buy(100, 1)], later));
    assert!(sound == "[]" && found.contains("misdates"), "{sound} {found}");
}

#[test]
fn another_homes_sweep_passes_an_older_order_of_its_side() {
    let mut s = Script::new(3, 3);
    s.rest(0, sell(105, 1));
    s.rest(1, buy(102, 1));
    s.rest(1, on(2, buy(1, 1)));
    let sweep = s.sweep(2, &[(on(2, sell(1, 1)), &[]), (sell(102, 1), &[])]);
    assert!(sweep.group != BASE && s.outcome(sweep).is_ok());
    let found = audit_if_undercut(s);
    assert!(found.contains("ahead of the older"), "{found}");
}

/// An order rests under a client id, and `edit` makes up the answer to a cancel by that id and its market.
fn audit_of_a_named_cancel(edit: impl Fn(ActionId, ActionId) -> Record) -> String {
    let mut s = Script::new(2, 1);
    let ended = s.rest(0, sell(100, 1));
    let end = s.cancel(0, ended);
    s.answer(end);
    crate::client_ids::named(&mut s, 0, "ask", &Action::Place(Order::new(sell(100, 1), Gtc)));
    let order = NamedOrder::new("ask".parse().unwrap(), Some(MarketId(0))).into();
    let cancel = s.act(0, BASE, Action::CancelNamed { order });
    s.answer(cancel);
    let found = audit_of(s, |record| {
        if matches!(record, Record::Closed(closed) if closed.cause == CloseCause::Cancel(cancel)) {
            *record = edit(cancel, ended);
        }
    });
    format!("{found:?}")
}

#[test]
fn a_cancel_by_client_id_is_answered_for_another_order() {
    let owner = account(0);
    let found = audit_of_a_named_cancel(|id, order| Record::NothingToCancel {
        id,
        owner,
        order,
        fate: Fate::Forgotten,
    });
    assert!(found.contains("is not this cancel"), "{found}");
}

#[test]
fn a_cancel_by_client_id_and_market_is_told_that_no_order_has_it() {
    let (owner, reason) = (account(0), Reason::UnknownClientId);
    let found = audit_of_a_named_cancel(|id, _| Record::Refused { id, owner, reason });
    assert!(found.contains("misses the order"), "{found}");
}
