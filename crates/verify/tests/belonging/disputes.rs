//! A proof for a dispute needs every one of its records, and shows a broken promise.

use crate::corpus::CORPUS;
use crate::mutate::{Mutator, seeded};
use harbourline_types::*;
use harbourline_verify::proof::{Detail, Finding, Kind, ProofError, Question, Served};
use harbourline_verify::{Evidence, Proven};
use rand::prelude::*;
use std::sync::{Arc, LazyLock};

fn question(kind: Kind, name: &str) -> Question {
    Question { kind, order: CORPUS.case(name).answer.id, claimant: None }
}

fn rivals(offer: &str, claimant: &str) -> Question {
    Question { claimant: Some(CORPUS.case(claimant).answer.id), ..question(Kind::Claims, offer) }
}

fn evidence(extracts: impl IntoIterator<Item = Arc<Proven>>) -> Evidence {
    let mut evidence = Evidence::default();
    extracts.into_iter().for_each(|proven| evidence.add(proven));
    evidence
}

fn answer(question: Question, records: &[Arc<Proven>]) -> Result<Finding, ProofError> {
    Finding::of(&CORPUS.genesis, question, &evidence(records.iter().cloned())).map(|found| found.0)
}

static HISTORY: LazyLock<Evidence> =
    LazyLock::new(|| evidence(CORPUS.history.iter().map(|commit| CORPUS.proven(commit))));

/// What all of history says, and the records of its proof, each in its own extract.
fn proof(question: Question) -> (Finding, Vec<Arc<Proven>>) {
    let all = &*HISTORY;
    let (finding, mut places) = Finding::of(&CORPUS.genesis, question, all).unwrap();
    places.sort_unstable();
    places.dedup();
    let singles = places.iter().flat_map(|at| all.cut(&[*at]));
    (finding, singles.map(|extract| CORPUS.proven(&extract)).collect())
}

#[test]
fn no_record_of_a_proof_can_be_left_out() {
    for (question, trades) in [
        (question(Kind::Limit, "part of an ioc"), 1),
        (question(Kind::Limit, "sweep"), 2),
        (question(Kind::Limit, "refused"), 0),
        (question(Kind::Limit, "cheap"), 2),
        (question(Kind::Claims, "cheap"), 2),
        (rivals("offer", "refused"), 3),
        (rivals("other twin", "ioc of one twin"), 1),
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

/// The public records of history, each in its own extract.
fn public_records() -> Vec<Arc<Proven>> {
    let records = CORPUS.history.iter().flat_map(Extract::decoded);
    let public = records.filter(|(_, record)| record.is_public()).map(|(at, _)| at);
    public.flat_map(|at| HISTORY.cut(&[at])).map(|extract| CORPUS.proven(&extract)).collect()
}

fn publicly(question: Question, records: &[Arc<Proven>]) -> Result<Finding, ProofError> {
    Finding::public(question, &evidence(records.iter().cloned())).map(|found| found.0)
}

#[test]
fn random_parts_of_the_public_records_prove_nothing_or_what_the_private_ones_do() {
    let (all, mut random) = (public_records(), seeded());
    let limits =
        ["ioc", "part of an ioc", "take", "sweep", "cheap", "offer"].map(|it| (Kind::Limit, it));
    for (kind, name) in limits.into_iter().chain([(Kind::Claims, "cheap"), (Kind::Claims, "offer")])
    {
        let (private, _) = proof(question(kind, name));
        let traded =
            Vec::from_iter(private.trades.iter().map(|it| (it.value.price, it.value.lots)));
        assert!(publicly(private.question, &all).is_ok(), "{name}");
        for _ in 0..100 {
            let part = Vec::from_iter(all.iter().filter(|_| random.random_bool(0.8)).cloned());
            let Ok(public) = publicly(private.question, &part) else { continue };
            let listed = public.tape.iter().filter_map(|it| it.value.trade);
            assert_eq!(Vec::from_iter(listed.map(|it| (it.price, it.lots))), traded, "{name}");
            assert_eq!((public.holds, public.owner), (true, None));
        }
    }
    assert_eq!(publicly(question(Kind::Limit, "refused"), &all), Err(ProofError::NotPublic));
}

#[test]
fn a_tape_that_breaks_a_limit_shows_that() {
    let ioc = question(Kind::Limit, "ioc");
    let changes: [fn(&mut TapeTrade); 2] = [|it| it.price += 1, |it| it.lots += 1];
    for change in changes {
        let restate = |proven: &Arc<Proven>| {
            let (at, Record::Tape(mut tape)) = proven.records()[0].clone() else { return None };
            tape.iter_mut().filter_map(|entry| entry.trade.as_mut()).for_each(change);
            Some(CORPUS.proven(&CORPUS.said(at, Record::Tape(tape))))
        };
        let lies = Vec::from_iter(public_records().iter().filter_map(restate));
        assert!(!publicly(ioc, &lies).unwrap().holds);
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
    assert!(!holds(question(Kind::Limit, "ioc"), |at, record| {
        match record {
            Record::Filled(filled) => filled.terms.trades[0].lots += 1,
            Record::Completed(done) => done.filled += 1,
            _ => {}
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
    let last = claims.iter().filter_map(|claim| claim.value.place).max().unwrap();
    for (place, result, holds) in
        [(last + 1, ClaimResult::Queued, true), (last + 2, ClaimResult::Reserved(1), false)]
    {
        let at = RecordRef { height: finding.end.at.height + u64::from(place), ..finding.end.at };
        let fill = FillId { home: GroupId(1), sequence: 900 + u64::from(place) };
        let claimed =
            Claimed { offer: question.order, place, previous: previous.replace(at), fill, result };
        records.push(CORPUS.proven(&CORPUS.said(at, Record::Claimed(claimed))));
        assert_eq!(answer(question, &records).unwrap().holds, holds);
    }
}

/// The place and result of each claim that `finding` says is the claimant's.
fn claimants_rows(finding: &Finding) -> Vec<(Option<u32>, Served)> {
    let Detail::Claims(claims) = &finding.detail else { return Vec::new() };
    let is_its = |ids: &[ActionId]| ids.iter().any(|id| Some(*id) == finding.question.claimant);
    let own = claims.iter().map(|claim| &claim.value).filter(|claim| is_its(&claim.claimants));
    own.map(|claim| (claim.place, claim.result)).collect()
}

#[test]
fn a_claimant_is_shown_as_what_it_was() {
    let refused = Served::Refused(Reason::NotEnoughOffered);
    for (offer, claimant, expected) in [
        ("twin", "ioc of one twin", Ok(vec![(Some(1), Served::Reserved(3))])),
        ("other twin", "ioc of one twin", Ok(vec![(None, Served::Elsewhere(3))])),
        ("offer", "refused", Ok(vec![(None, refused)])),
        ("twin", "take of the other", Err(ProofError::NoClaim)),
        ("dear", "ioc", Err(ProofError::NoClaim)),
        ("cheap", "unfilled", Err(ProofError::NoClaim)),
    ] {
        let found = Finding::of(&CORPUS.genesis, rivals(offer, claimant), &HISTORY);
        assert_eq!(found.map(|found| claimants_rows(&found.0)), expected, "{claimant} on {offer}");
    }
}

/// A match claims for several orders in one fill, which has one place on each offer.
#[test]
fn an_order_is_not_given_the_place_that_another_had_in_its_match() {
    let (first, second) = (rivals("twin", "ioc of one twin"), rivals("twin", "fok"));
    let (fill, mut records) =
        (CORPUS.case("ioc of one twin").answer.fills[0].terms.fill, proof(first).1);
    let mut restate = |change: &dyn Fn(&mut Step) -> bool| {
        for (at, record) in HISTORY.extracts().iter().flat_map(|proven| proven.records()) {
            let mut record = record.clone();
            if let Record::Sent(Envelope { message: Message::Fill(id, step), .. }) = &mut record
                && *id == fill
                && change(step)
            {
                records.retain(|proven| proven.get(*at).is_none());
                records.push(CORPUS.proven(&CORPUS.said(*at, record)));
            }
        }
    };
    restate(&|step| matches!(step, Step::Granted(_)));
    restate(&|step| {
        let Step::Open(open) = step else { return false };
        let mut leg = open.legs[0].clone();
        leg.claimant.order = second.claimant.unwrap();
        Arc::make_mut(open).legs.push(leg);
        true
    });
    let rows = |question| claimants_rows(&answer(question, &records).unwrap());
    assert_eq!(rows(first), [(Some(1), Served::Reserved(3))]);
    assert_eq!(rows(second), [(None, Served::Elsewhere(0))]);
}

/// Every question about the story that has an answer, with that and its records.
static PROOFS: LazyLock<Vec<(Finding, Vec<Arc<Proven>>)>> = LazyLock::new(|| {
    let names = || CORPUS.cases.iter().map(|case| case.name);
    let kinds = [Kind::Limit, Kind::Claims, Kind::Cancel];
    let plain = names().flat_map(|name| kinds.map(|kind| question(kind, name)));
    let paired = names().flat_map(|offer| names().map(move |other| rivals(offer, other)));
    let is_answered = |it: &Question| Finding::of(&CORPUS.genesis, *it, &HISTORY).is_ok();
    plain.chain(paired).filter(is_answered).map(proof).collect()
});

/// Fails unless `finding` agrees with what the traders signed and were told at the time.
fn assert_true_to_the_story(finding: &Finding) {
    let Question { order, claimant, .. } = finding.question;
    let all = || CORPUS.cases.iter().flat_map(|case| case.answer.trades());
    let of = |order| all().filter(move |t| [t.offer.order, t.claimant.order].contains(&order));
    let traded: Lots = finding.trades.iter().map(|trade| trade.value.lots).sum();
    assert_eq!((finding.holds, traded), (true, of(order).map(|t| t.lots).sum()), "{finding:?}");
    let Some(claimant) = claimant else { return };
    let lots = |is_here| of(claimant).filter(move |t| (t.offer.order == order) == is_here);
    let offer = finding.start.value.unwrap();
    let [here, elsewhere] = [true, false]
        .map(|is_here| lots(is_here).filter(|t| t.market == offer.market).map(|t| t.lots).sum());
    let signed = CORPUS.cases.iter().find(|case| case.answer.id == claimant).unwrap().signed();
    let reaches = |it: &Limit| it.side != offer.side && it.side.accepts(it.price, offer.price);
    let is_take = matches!(signed.action, Action::Take { .. });
    assert!(is_take || signed.limits().any(reaches), "{finding:?}");
    assert!(!matches!(signed.action, Action::Take { offer, .. } if offer != order), "{finding:?}");
    for (_, served) in claimants_rows(finding) {
        let expected = match served {
            Served::Queued => continue,
            Served::Reserved(lots) => (lots, elsewhere),
            Served::Elsewhere(lots) => (0, lots),
            Served::Refused(_) => (0, 0),
        };
        assert_eq!((here, elsewhere), expected, "{finding:?}");
    }
}

#[test]
fn random_parts_of_history_prove_nothing_or_the_truth() {
    let mut random = seeded();
    PROOFS.iter().for_each(|(finding, _)| assert_true_to_the_story(finding));
    for _ in 0..5_000 {
        let [(whole, own), (_, other)] = [(); 2].map(|()| PROOFS.choose(&mut random).unwrap());
        let (dropped, added) = (random.random_range(0..3), random.random_range(0..=other.len()));
        let kept = own.choose_multiple(&mut random, own.len().saturating_sub(dropped));
        let records: Vec<_> =
            kept.chain(other.choose_multiple(&mut random, added)).cloned().collect();
        let Ok(finding) = answer(whole.question, &records) else { continue };
        assert_true_to_the_story(&finding);
        assert_eq!((&finding.trades, &finding.detail), (&whole.trades, &whole.detail));
    }
}

/// Whether the promise in question holds, by what the finding itself lists.
fn looks_kept(Finding { detail, trades, owner, .. }: &Finding) -> bool {
    match detail {
        Detail::Limit(signed) if Some(signed.owner) != *owner => false,
        Detail::PublicLimit => false,
        Detail::Limit(signed) => trades.iter().all(|trade| {
            let in_market =
                || trades.iter().filter(|it| it.value.id.market == trade.value.id.market);
            let (trade, lots) = (trade.value, in_market().map(|it| it.value.lots).sum::<Lots>());
            signed.limits().any(|limit| {
                (limit.market, limit.side) == (trade.id.market, trade.side)
                    && limit.side.accepts(limit.price, trade.price)
                    && lots <= limit.lots
            })
        }),
        Detail::Cancel { cancel, grants } => grants.iter().all(|grant| grant.at < cancel.at),
        Detail::Claims(claims) => {
            let placed: Vec<_> =
                claims.iter().filter_map(|c| c.value.place.zip(Some(c.value.result))).collect();
            (0..placed.len()).all(|n| {
                let ((place, result), before) = (placed[n], &placed[..n]);
                let waits = |place| {
                    before.iter().rfind(|it| it.0 == place).is_some_and(|it| it.1 == Served::Queued)
                };
                let is_next = place == before.iter().map(|it| it.0).max().unwrap_or(0) + 1;
                (is_next || waits(place))
                    && !(matches!(result, Served::Reserved(_)) && (1..place).any(waits))
            })
        }
    }
}

#[test]
fn random_lies_in_a_proof_never_pass_for_a_kept_promise() {
    let (mut mutator, mut random, mut broken) = (Mutator::default(), seeded(), 0);
    let records = || PROOFS.iter().flat_map(|proof| &proof.1).flat_map(|proven| proven.records());
    records().for_each(|record| mutator.learn(record));
    mutator.learn(&serde_json::json!({ "result": ClaimResult::Queued }));
    let plain: Vec<_> = PROOFS.iter().filter(|proof| proof.0.question.claimant.is_none()).collect();
    for _ in 0..1_000 {
        let (whole, records) = plain.choose(&mut random).unwrap();
        // Requests and messages have encodings of their own, and stay as they are.
        let is_fixed = |proven: &Arc<Proven>| {
            matches!(proven.records()[0].1, Record::Admitted(_) | Record::Sent(_))
        };
        let (fixed, mut signed): (Vec<_>, Vec<_>) = records.iter().cloned().partition(is_fixed);
        for _ in 0..20 {
            let told: Vec<_> = signed.iter().map(|proven| proven.records()[0].clone()).collect();
            let lie = mutator.mutate(&told, &mut random);
            let Some(lie) = lie.filter(|lie| lie.iter().all(|it| it.0.group.0 < 3)) else {
                continue;
            };
            let sign = |told: (RecordRef, Record)| {
                let known = signed.iter().find(|proven| proven.records()[0] == told).cloned();
                known.unwrap_or_else(|| CORPUS.proven(&CORPUS.said(told.0, told.1)))
            };
            let changed: Vec<_> = lie.into_iter().map(sign).collect();
            let Ok(finding) = answer(whole.question, &[&fixed[..], &changed].concat()) else {
                continue;
            };
            assert!(!finding.holds || looks_kept(&finding), "{finding:#?}");
            broken += u32::from(!finding.holds);
            if finding.holds {
                signed = changed;
            }
        }
    }
    assert!(broken > 100, "{broken}");
}

#[test]
fn random_lies_on_a_tape_never_pass_for_a_kept_limit() {
    let (mut mutator, mut random, mut broken) = (Mutator::default(), seeded(), 0);
    let questions = CORPUS.cases.iter().map(|case| question(Kind::Limit, case.name));
    let public = evidence(public_records());
    let findings = questions.filter_map(|it| Finding::public(it, &public).ok());
    let entries = |it: &Finding| Vec::from_iter(it.tape.iter().map(|entry| entry.value));
    let tapes = Vec::from_iter(findings.map(|(it, _)| (it.question, it.start.at, entries(&it))));
    tapes.iter().for_each(|it| mutator.learn(&it.2));
    for _ in 0..300 {
        let (question, at, mut tape) = tapes.choose(&mut random).unwrap().clone();
        for _ in 0..10 {
            let Some(lie) = mutator.mutate(&tape, &mut random) else { continue };
            let signed = CORPUS.proven(&CORPUS.said(at, Record::Tape(lie.clone())));
            let Ok(finding) = publicly(question, &[signed]) else { continue };
            let mut lots = 0;
            let is_kept = entries(&finding).iter().all(|TapeEntry { limit, trade, .. }| {
                let trade = trade.unwrap();
                lots += trade.lots;
                limit.side.accepts(limit.price, trade.price) && lots <= limit.lots
            });
            assert_eq!(finding.holds, is_kept, "{finding:#?}");
            broken += u32::from(!is_kept);
            tape = if is_kept { lie } else { tape };
        }
    }
    assert!(broken > 50, "{broken}");
}

/// The offer is still open and has not traded, so nothing but their order can be wrong.
#[test]
fn random_results_of_claims_hold_only_if_they_are_in_turn() {
    let (mut random, mut verdicts) = (seeded(), [0; 2]);
    let (question, case) = (question(Kind::Claims, "offer"), CORPUS.case("offer"));
    let (id, limit) = (question.order, *case.signed().limits().next().unwrap());
    let at = |height| RecordRef { group: id.group, height, index: 0 };
    let results =
        [ClaimResult::Queued, ClaimResult::Reserved(1), ClaimResult::Refused(Reason::Contended)];
    for _ in 0..500 {
        let (mut records, mut last_claim) = (Vec::new(), None);
        for count in 1..=random.random_range(1..5) {
            let (place, result) =
                (random.random_range(1..=count), *results.choose(&mut random).unwrap());
            let fill = FillId { home: GroupId(1), sequence: place.into() };
            let previous = last_claim.replace(at(count.into()));
            records.push(Record::Claimed(Claimed { offer: id, place, previous, fill, result }));
        }
        let (filled, reserved, expires_at) = Default::default();
        let open = Some(OpenOrder { id, limit, filled, reserved, expires_at, last_claim }.into());
        let reading = Reading::Fate(Fate::Answered { answer: case.answer.at, filled, open });
        records.push(Record::Reading { id, query: Query::Fate(id).into(), reading });
        let sign = |(height, record)| CORPUS.proven(&CORPUS.said(at(height), record));
        let finding = publicly(question, &Vec::from_iter((1..).zip(records).map(sign))).unwrap();
        assert_eq!(finding.holds, looks_kept(&finding), "{finding:#?}");
        verdicts[usize::from(finding.holds)] += 1;
    }
    assert!(verdicts.iter().all(|count| *count > 100), "{verdicts:?}");
}

#[test]
fn a_request_shows_the_limit_of_no_other_owners_order() {
    let question = question(Kind::Limit, "refused");
    let restate = |proven: &Arc<Proven>| {
        let (at, mut record) = proven.records()[0].clone();
        if let Record::Refused { owner, .. } = &mut record {
            *owner = fixture::trader_key(3).public();
        }
        CORPUS.proven(&CORPUS.said(at, record))
    };
    let records: Vec<_> = proof(question).1.iter().map(restate).collect();
    assert_eq!(answer(question, &records), Err(ProofError::Incomplete("the signed request")));
}

#[test]
fn a_nameless_proof_takes_only_public_records_and_so_shows_only_a_claim_that_traded() {
    let won = rivals("twin", "ioc of one twin");
    let (finding, places) = Finding::nameless(won, &HISTORY).unwrap();
    assert!(places.iter().all(|at| HISTORY.get(*at).unwrap().is_public()));
    assert_eq!(claimants_rows(&finding), [(Some(1), Served::Reserved(3))]);
    assert_eq!(publicly(won, &public_records()).as_ref(), Ok(&finding));
    assert!(!finding.names_claimant && !finding.may_lack_claims());

    let lost = rivals("other twin", "ioc of one twin");
    assert_eq!(Finding::nameless(lost, &HISTORY).err(), Some(ProofError::PrivateClaim));
    assert!(Finding::public(lost, &HISTORY).unwrap().0.names_claimant);
}

#[test]
fn a_claim_that_is_said_again_after_the_cancel_shows_no_broken_promise() {
    let question = question(Kind::Cancel, "ioc");
    let (life, mut records) = proof(Question { kind: Kind::Limit, ..question });
    let (order, owner) = (question.order, life.owner.unwrap());
    let is_its_open = |record: &Record| {
        matches!(record, Record::Sent(Envelope { message: Message::Fill(_, Step::Open(open)), .. })
            if open.legs[0].claimant.order == order)
    };
    let all = HISTORY.extracts().iter().flat_map(|proven| proven.records());
    let (first, open) = all.into_iter().find(|(_, record)| is_its_open(record)).unwrap();
    let cancel = Record::NothingToCancel { id: order, owner, order, fate: Fate::Forgotten };
    let place = (order.group, life.end.at.height + 1, life.end.time + 1000);
    let later = fixture::certify(&CORPUS.genesis, place, Digest::ZERO, &[cancel, open.clone()]);
    records.push(CORPUS.proven(&later.extract(&[0, 1])));
    assert_eq!(answer(question, &records), Err(ProofError::Incomplete("the claim behind a fill")));
    records.push(CORPUS.proven(&HISTORY.cut(&[*first])[0]));
    assert!(answer(question, &records).unwrap().holds);
}

#[test]
fn a_bar_that_found_its_order_alive_is_no_cancel() {
    let question = question(Kind::Cancel, "ioc");
    let (life, mut records) = proof(Question { kind: Kind::Limit, ..question });
    let (order, owner) = (question.order, life.owner.unwrap());
    let fate = Fate::Pending { in_doubt: false };
    let bar = Record::NothingToCancel { id: order, owner, order, fate };
    let place = (order.group, life.end.at.height + 1, life.end.time);
    let commit = fixture::certify(&CORPUS.genesis, place, Digest::ZERO, &[bar]);
    records.push(CORPUS.proven(&commit.extract(&[0])));
    assert_eq!(answer(question, &records), Err(ProofError::NoCancel));
}
