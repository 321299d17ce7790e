//! Faults that are still open. Each test fails, for the reason that it names.

use crate::corpus::CORPUS;
use harbourline_types::*;
use harbourline_verify::proof::{Detail, Finding, Kind, Question};
use harbourline_verify::{AccountCommit, Evidence};

fn history() -> Evidence {
    let mut history = Evidence::default();
    CORPUS.history.iter().for_each(|commit| history.add(CORPUS.proven(commit)));
    history
}

#[test]
#[should_panic(expected = "a proof passes without its last claim")]
fn a_proof_cannot_leave_out_a_claim_that_was_refused_after_the_last_trade() {
    let (order, mut records) = (CORPUS.case("offer").answer.id, history());
    let question = Question { kind: Kind::Claims, order, claimant: None };
    let without = Finding::of(&CORPUS.genesis, question, &records).unwrap().0;
    let Detail::Claims(claims) = &without.detail else { unreachable!() };
    let (last, result) = (claims.last().unwrap(), ClaimResult::Refused(Reason::OfferGone));
    let (place, fill) = (last.value.place.unwrap() + 1, FillId { home: GroupId(1), sequence: 900 });
    let refusal = Claimed { offer: order, place, previous: Some(last.at), fill, result };
    let at = RecordRef { index: last.at.index + 100, ..last.at };
    records.add(CORPUS.proven(&CORPUS.said(at, Record::Claimed(refusal))));
    let with = Finding::of(&CORPUS.genesis, question, &records).unwrap().0;
    assert!(with.detail == without.detail, "a proof passes without its last claim");
}

#[test]
fn a_trade_has_one_time_for_both_parties() {
    let (answer, history) = (&CORPUS.case("ioc").answer, history());
    let trade = answer.trades().next().unwrap();
    let [taker, maker] = [trade.taker(), trade.maker()].map(|party| {
        let commits = history.extracts().iter().cloned();
        let own = commits.filter_map(|proven| AccountCommit::new(proven, &party.owner));
        let mut settled = own.flat_map(|commit| commit.settled_trades(&CORPUS.genesis));
        settled.find(|it| it.trade.id.fill == answer.fills[0].terms.fill).unwrap().time
    });
    assert!(taker == maker, "one trade has two times");
}

#[test]
#[should_panic(expected = "passes without its request")]
fn a_statement_cannot_leave_out_a_signed_request() {
    let case = CORPUS.case("ioc");
    let at = case.answer.admitted.unwrap();
    let is_its = |it: &&Extract| it.place(at.index) == at;
    let whole = CORPUS.history.iter().find(is_its).unwrap();
    let others = whole.decoded().map(|(at, _)| at.index).filter(|index| *index != at.index);
    let thinned = whole.part(&whole.tree().unwrap(), &Vec::from_iter(others)).unwrap();
    let owner = fixture::trader_key(case.trader).public();
    let [whole, thinned] =
        [whole, &thinned].map(|it| AccountCommit::new(CORPUS.proven(it), &owner));
    let unsigned = |commit: &Option<AccountCommit>| commit.as_ref().unwrap().unsigned();
    assert!(unsigned(&whole) == 0 && unsigned(&thinned) > 0, "it is not counted as not shown");
    assert!(thinned.is_none(), "an account's commit passes without its request");
}
