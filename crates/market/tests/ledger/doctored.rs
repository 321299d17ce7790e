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

fn audit_of(mut s: Script, edit: impl FnMut(&mut Record)) -> Vec<Violation> {
    s.finish();
    sign_anew(&s.genesis.clone(), &mut s.groups[BASE.index()].history, edit);
    s.audit().violations
}

pub fn sign_anew(
    genesis: &Genesis,
    history: &mut [StoredCommit],
    mut edit: impl FnMut(&mut Record),
) {
    let mut previous = Digest::ZERO;
    for commit in history {
        let mut records: Vec<_> = commit.clone().into_whole().decoded().map(|it| it.1).collect();
        records.iter_mut().for_each(&mut edit);
        let Header { group, height, time, .. } = commit.header.header;
        *commit = fixture::certify(genesis, (group, height, time), previous, &records).stored;
        previous = commit.header.header.digest(genesis.id());
    }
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
fn a_stops_end_lists_another_fill() {
    rejects("does not list", |record| {
        if let Record::SwitchDone { finished, .. } = record {
            finished[0].fill.sequence += 1;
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
fn a_cancel_that_stands_for_a_retry_closes_another_action() {
    let mut s = Script::new(2, 1);
    let ask = |lots| Action::Place(Order::new(sell(100, lots), Gtc));
    crate::client_ids::named(&mut s, 0, "ask", &ask(2));
    let order = NamedOrder::new("ask".parse().unwrap(), None).into();
    let plain = s.request(0, BASE, vec![Action::CancelNamed { order }]);
    let extras = vec![(0, Extra::SameAs(Fingerprint::of(&ask(1), Extras::default())))];
    let strict = Request { extras, ..plain.clone() };
    let strict = std::sync::Arc::new(strict.sign(s.genesis.id(), &fixture::trader_key(0)));
    let cancel = s.submit(0, &plain);
    s.answer(cancel);
    let found = audit_of(s, |record| match record {
        Record::Admitted(signed) if signed.request == plain => *signed = strict.clone(),
        Record::Closed(closed) => closed.cause = CloseCause::Cancel(strict.request.id_at(0)),
        _ => {}
    });
    assert!(format!("{found:?}").contains("is closed without cause"), "{found:?}");
}

#[test]
fn a_bar_misses_the_order_that_its_try_repeats() {
    let (mut s, ask) = (Script::new(2, 1), Action::Place(Order::new(sell(100, 2), Gtc)));
    crate::client_ids::named(&mut s, 0, "ask", &ask);
    let order = s.request(0, BASE, vec![ask]).id_at(0);
    let bar = crate::bars::bar_on(&mut s, order, ("ask", None));
    let bar = s.submit(0, &bar);
    s.answer(bar);
    let found = audit_of(s, |record| {
        if let Record::Refused { id, owner, .. } = *record {
            *record = Record::NothingToCancel { id, owner, order, fate: Fate::NotYet };
        }
    });
    assert!(format!("{found:?}").contains("misses the order"), "{found:?}");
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
