//! A proof for a dispute needs every one of its records, and shows a broken promise.

use crate::corpus::CORPUS;
use harbourline_types::*;
use harbourline_verify::proof::{Detail, Finding, Kind, ProofError, Question};
use harbourline_verify::{Evidence, Proven};
use std::sync::Arc;

fn question(kind: Kind, name: &str) -> Question {
    Question { kind, order: CORPUS.case(name).answer.id, claimant: None }
}

fn evidence(extracts: impl IntoIterator<Item = Arc<Proven>>) -> Evidence {
    let mut evidence = Evidence::default();
    extracts.into_iter().for_each(|proven| evidence.add(proven));
    evidence
}

fn answer(question: Question, records: &[Arc<Proven>]) -> Result<Finding, ProofError> {
    Finding::of(&CORPUS.genesis, question, &evidence(records.iter().cloned())).map(|found| found.0)
}

/// What all of history says, and the records of its proof, each in its own extract.
fn proof(question: Question) -> (Finding, Vec<Arc<Proven>>) {
    let all = evidence(CORPUS.history.iter().map(|commit| CORPUS.proven(commit)));
    let (finding, mut places) = Finding::of(&CORPUS.genesis, question, &all).unwrap();
    places.sort_unstable();
    places.dedup();
    let singles = places.iter().flat_map(|at| all.cut(&[*at]));
    (finding, singles.map(|extract| CORPUS.proven(&extract)).collect())
}

#[test]
fn no_record_of_a_proof_can_be_left_out() {
    let late = Some(CORPUS.case("part of an ioc").answer.id);
    for (question, trades) in [
        (question(Kind::Limit, "part of an ioc"), 1),
        (question(Kind::Limit, "sweep"), 2),
        (question(Kind::Limit, "refused"), 0),
        (question(Kind::Limit, "cheap"), 2),
        (question(Kind::Claims, "cheap"), 2),
        (Question { claimant: late, ..question(Kind::Claims, "dear") }, 2),
        (question(Kind::Claims, "offer"), 3),
        (question(Kind::Cancel, "offer"), 3),
    ] {
        let (finding, records) = proof(question);
        assert_eq!((finding.holds, finding.trades.len()), (true, trades), "{question:?}");
        assert_eq!(answer(question, &records), Ok(finding));
        for left_out in 0..records.len() {
            let rest = [&records[..left_out], &records[left_out + 1..]].concat();
            let record = records[left_out].records();
            assert!(answer(question, &rest).is_err(), "{question:?} without {record:?}");
        }
    }
}

/// Whether the promise still holds once the group has signed `change`d records.
fn holds(question: Question, change: impl Fn(RecordRef, &mut Record) -> RecordRef) -> bool {
    let restate = |proven: &Arc<Proven>| {
        let (at, mut record) = proven.records()[0].clone();
        CORPUS.proven(&CORPUS.said(change(at, &mut record), record))
    };
    answer(question, &Vec::from_iter(proof(question).1.iter().map(restate))).unwrap().holds
}

#[test]
fn a_fill_past_the_limit_or_after_the_cancel_is_shown() {
    assert!(holds(question(Kind::Limit, "ioc"), |at, _| at));
    assert!(!holds(question(Kind::Limit, "ioc"), |at, record| {
        if let Record::Filled(filled) = record {
            filled.terms.trades[0].price += 1;
        }
        at
    }));
    assert!(!holds(question(Kind::Cancel, "offer"), |at, record| match record {
        Record::Closed(_) => RecordRef { height: 1, ..at },
        _ => at,
    }));
}

#[test]
fn a_claim_that_is_served_while_an_earlier_one_waits_is_shown() {
    let question = question(Kind::Claims, "offer");
    let (finding, mut records) = proof(question);
    let Detail::Claims(claims) = finding.detail else { panic!() };
    let mut previous = claims.last().map(|last| last.at);
    for (place, result, holds) in
        [(4, ClaimResult::Queued, true), (5, ClaimResult::Reserved(1), false)]
    {
        let at = RecordRef { height: finding.end.at.height + u64::from(place), ..finding.end.at };
        let fill = FillId { home: GroupId(1), sequence: 900 + u64::from(place) };
        let claimed =
            Claimed { offer: question.order, place, previous: previous.replace(at), fill, result };
        records.push(CORPUS.proven(&CORPUS.said(at, Record::Claimed(claimed))));
        assert_eq!(answer(question, &records).unwrap().holds, holds);
    }
}
