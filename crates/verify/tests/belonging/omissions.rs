//! Whoever makes a file can leave nothing out of it, and both parties read the same.

use crate::corpus::CORPUS;
use harbourline_client::{Options, Outcome};
use harbourline_fuzz::{Net, limit, order};
use harbourline_peer::Tuning;
use harbourline_types::{Side::*, TimeInForce::*, *};
use harbourline_verify::proof::{Detail, Finding, Kind, ProofError, Question};
use harbourline_verify::statement::{self, AssetStatement, Statement, StatementError};
use harbourline_verify::{AccountCommit, Answer, Certified, Evidence, Proven};
use std::sync::Arc;

fn evidence<'a>(extracts: impl IntoIterator<Item = &'a Extract>) -> Evidence {
    let mut evidence = Evidence::default();
    extracts.into_iter().for_each(|extract| evidence.add(CORPUS.proven(extract)));
    evidence
}

/// `commit` with only the records that `keep` picks.
fn thinned(commit: &Extract, keep: impl Fn(RecordRef, &Record) -> bool) -> Option<Extract> {
    let kept = commit.decoded().filter(|(at, record)| keep(*at, record));
    commit.part(&commit.tree()?, &Vec::from_iter(kept.map(|(at, _)| at.index)))
}

/// Every commit, after an offer of `lots` has had a claim that trades one and two that get nothing.
/// Those are sweeps whose other leg fails, and they come last unless the trade fills the offer.
fn claimed_in_vain(lots: Lots) -> (ActionId, Vec<Extract>) {
    let mut net = Net::new(3, &[PeerId(0)], &Tuning::default());
    let options = Options { always_order: true, ..Options::default() };
    let offer = net.submit(0, order(limit(0, Sell, 600, lots), Gtc), options);
    assert!(matches!(net.outcome(offer), Some((_, Outcome::Answered(_)))));
    let wanted = limit(0, Buy, 600, 1);
    let take = Action::Take { limit: wanted, offer, fee: None };
    let legs = [(wanted, vec![offer]), (limit(2, Sell, 90, 1), vec![])];
    let legs = Vec::from(legs.map(|(limit, offers)| SweepLeg { limit, offers }));
    let sweep = Action::Sweep { legs, fee: None };
    let mut claims = [(1, take), (2, sweep.clone()), (3, sweep)];
    claims.rotate_left(usize::from(lots == 1));
    for (trader, claim) in claims {
        net.submit(trader, claim, options);
        net.run(1_000);
    }
    net.submit(0, Action::Cancel { order: offer }, options);
    net.run(500);
    let stored = net.disks.iter().step_by(SEATS).flat_map(|disk| disk.history.values());
    let whole = |bytes: &Bytes| codec::decode::<StoredCommit>(bytes).unwrap().into_whole();
    (offer, stored.map(whole).collect())
}

#[test]
fn a_proof_cannot_leave_out_a_claim_that_traded_nothing() {
    type Prover = fn(Question, &Evidence) -> Result<(Finding, Vec<RecordRef>), ProofError>;
    let provers: [Prover; 2] = [|it, all| Finding::of(&CORPUS.genesis, it, all), Finding::public];
    for (lots, prove) in [1, 5].into_iter().flat_map(|lots| provers.map(|it| (lots, it))) {
        let (order, history) = claimed_in_vain(lots);
        let question = Question { kind: Kind::Claims, order, claimant: None };
        let (whole, places) = prove(question, &evidence(&history)).unwrap();
        let Detail::Claims(claims) = &whole.detail else { unreachable!() };
        let traded = Vec::from_iter(claims.iter().map(|claim| claim.value.traded));
        assert_eq!(traded, if lots == 1 { [0, 0, 1] } else { [1, 0, 0] });
        assert!(!whole.may_lack_claims());
        for first_hidden in claims.iter().map(|claim| claim.at) {
            for hides_tape in [false, true] {
                let keep = |at, record: &Record| match record {
                    Record::Claimed(_) => at < first_hidden,
                    Record::Tape(_) => !hides_tape,
                    _ => places.contains(&at),
                };
                let rest: Vec<_> = history.iter().filter_map(|it| thinned(it, keep)).collect();
                assert!(prove(question, &evidence(&rest)).is_err(), "{first_hidden} is left out");
            }
        }
    }
}

/// The book records no claim on an offer that has no lots left, as format 6 did. So this one is forged.
#[test]
fn a_proof_cannot_leave_out_a_claim_that_was_refused_after_the_trade_that_filled_its_offer() {
    let (order, history) = claimed_in_vain(1);
    let question = Question { kind: Kind::Claims, order, claimant: None };
    let all = history.iter().flat_map(Extract::decoded);
    let mut records = Vec::from_iter(all.filter(|(at, _)| at.group == order.group));
    let claims = records.iter().filter_map(|(at, record)| match record {
        Record::Claimed(claim) if claim.offer == order => Some((*at, claim.clone())),
        _ => None,
    });
    let (last, claim) = claims.max_by_key(|(at, _)| *at).unwrap();
    for (_, record) in &mut records {
        if let Record::Tape(tape) = record {
            tape.iter_mut().for_each(|entry| entry.claims = entry.claims.map(|count| count + 1));
        }
    }
    let (fill, result) =
        (FillId { sequence: 900, ..claim.fill }, ClaimResult::Refused(Reason::OfferGone));
    let late = Claimed { place: claim.place + 1, previous: Some(last), fill, result, ..claim };
    records.push((RecordRef { index: 500, ..last }, Record::Claimed(late)));
    let signed = Vec::from_iter(records.into_iter().map(|(at, record)| CORPUS.said(at, record)));
    let [whole, short] = [0, 1].map(|less| evidence(&signed[..signed.len() - less]));
    for (evidence, expected) in [(whole, Ok(true)), (short, Err(ProofError::Incomplete("a claim")))]
    {
        let own = Finding::of(&CORPUS.genesis, question, &evidence);
        for found in [own, Finding::public(question, &evidence)] {
            assert_eq!(found.map(|found| found.0.holds), expected);
        }
    }
}

#[test]
fn a_trade_has_one_time_for_both_parties() {
    let (answer, history) = (&CORPUS.case("ioc").answer, evidence(&CORPUS.history));
    let trade = answer.trades().next().unwrap();
    let [taker, maker] = [trade.taker(), trade.maker()].map(|party| {
        let commits = history.extracts().iter().cloned();
        let own = commits.filter_map(|proven| AccountCommit::new(proven, &party.owner));
        let mut settled = own.flat_map(|commit| commit.settled_trades(&CORPUS.genesis));
        settled.find(|it| it.trade.id.fill == answer.fills[0].terms.fill).map(|it| it.time)
    });
    assert_eq!([taker, maker, answer.facts.trades[0].time], [trade.time; 3]);
    assert!(taker.is_some());
}

/// The statement of `account` in `asset` that these commits make.
fn statement_of(
    account: Account,
    asset: GroupId,
    commits: impl Iterator<Item = Arc<Proven>>,
) -> Vec<u8> {
    let own = commits.filter(|it| it.header().group == asset);
    let commits: Vec<_> = own.filter_map(|it| AccountCommit::new(it, &account)).collect();
    let (last, height) = commits.last().map(|it| (&it.change, it.proven.header().height)).unwrap();
    let value =
        Balance { free: last.free, escrowed: last.escrowed, sequence: last.sequence, height };
    let (id, query) = (CORPUS.case("ioc").answer.id, Query::Balances(vec![account]).into());
    let read = Record::Reading { id, query, reading: Reading::Balances(vec![value]) };
    let proof =
        CORPUS.proven(&CORPUS.said(RecordRef { group: asset, height: height + 1, index: 0 }, read));
    let closing = Certified { value, proof };
    let assets = vec![AssetStatement {
        earlier: Vec::new(),
        asset,
        commits,
        closing,
        is_pruned: false,
        is_away: false,
    }];
    let mut csv = Vec::new();
    Statement { account, assets }.write_csv(&CORPUS.genesis, &mut csv).unwrap();
    csv
}

#[test]
fn a_statement_is_closed_by_the_read_that_pins_it_though_its_commit_answers_another() {
    let Answer { id, facts, .. } = &CORPUS.case("ioc").answer;
    let all = CORPUS.history.iter().map(|it| CORPUS.proven(it));
    let whole = statement::verify(&CORPUS.genesis, &statement_of(facts.owner, id.group, all));
    let mut made = whole.unwrap();
    let part = &mut made.assets[0];
    let mut earlier = statement::EarlierRequests::behind(&CORPUS.genesis, &[]);
    for start in 1..part.commits.len() {
        earlier = statement::EarlierRequests::behind(&CORPUS.genesis, &part.commits[start..]);
        if earlier.may_be_at(part.commits[start - 1].proven.header().time) {
            part.commits.drain(..start).rev().for_each(|it| _ = earlier.take(&it));
            break;
        }
    }
    part.earlier = earlier.oldest_first();
    let tags = [statement::closing_tag(id.tag), statement::pinning_tag(part).unwrap()];
    let reads = tags.map(|tag| Record::Reading {
        id: ActionId { tag, ..*id },
        query: Query::Balances(vec![facts.owner]).into(),
        reading: Reading::Balances(vec![part.closing.value]),
    });
    let at = (id.group, part.closing.proof.header().height, 1);
    let commit = fixture::certify(&CORPUS.genesis, at, Digest::ZERO, &reads);
    part.closing.proof = CORPUS.proven(&commit.extract(&[0, 1]));
    let mut csv = Vec::new();
    made.write_csv(&CORPUS.genesis, &mut csv).unwrap();
    statement::verify(&CORPUS.genesis, &csv).unwrap();
}

#[test]
fn a_statement_cannot_leave_out_a_signed_request() {
    for name in ["ioc", "transfer", "cancel", "nothing to cancel", "grant", "replacement"] {
        let Answer { id, admitted, facts, .. } = &CORPUS.case(name).answer;
        let made = |hidden: Option<RecordRef>| {
            let commits =
                CORPUS.history.iter().filter_map(|it| thinned(it, |at, _| Some(at) != hidden));
            let csv = statement_of(facts.owner, id.group, commits.map(|it| CORPUS.proven(&it)));
            statement::verify(&CORPUS.genesis, &csv)
        };
        assert_eq!(made(None).unwrap().assets[0].unsigned(), 0, "{name}");
        assert!(matches!(made(*admitted), Err(StatementError::Unsigned(_))), "{name}");
    }
}
