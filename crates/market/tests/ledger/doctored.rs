//! The auditor finds a stop, an offer's end or an account's change that leaves something out.

use crate::script::*;
use harbourline_audit::Violation;
use harbourline_types::*;

/// What an audit finds, once `BASE` has signed its history anew with these changes to its records.
fn audit_with(edit: fn(&mut Record)) -> Vec<Violation> {
    let mut s = Script::new(2, 2);
    let order = s.rest(0, sell(100, 3));
    let reduction = s.act(0, BASE, Action::Reduce { order, market: MarketId(0), lots: 2 });
    s.answer(reduction);
    s.act(0, BASE, Action::CancelAllAfter { after_ms: Some(12) });
    s.place(1, buy(100, 1), Ioc);
    audit_of(s, edit)
}

fn audit_of(mut s: Script, edit: fn(&mut Record)) -> Vec<Violation> {
    s.finish();
    let (genesis, mut previous) = (s.genesis.clone(), Digest::ZERO);
    for commit in &mut s.groups[BASE.index()].history {
        let mut records: Vec<_> = commit.clone().into_whole().decoded().map(|it| it.1).collect();
        records.iter_mut().for_each(edit);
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
