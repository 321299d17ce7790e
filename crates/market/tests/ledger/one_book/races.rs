//! D4: the losers of a race are told that an offer is gone only once it is.

use super::client::Client;
use crate::one_book::script;
use crate::script::*;
use harbourline_types::*;
use harbourline_verify::proof::{Detail, Kind, Question};

/// The offer and the order that takes it, for an ask and for a bid.
fn sides() -> [(Limit, Limit); 2] {
    [(sell(100, 1), buy(100, 1)), (buy(100, 1), sell(100, 1))]
}

/// Whoever wins, and whenever the fault begins.
fn for_each_race(run: impl Fn((Limit, Limit), TimeInForce, Millis)) {
    for limits in sides() {
        for tif in [Ioc, Gtc] {
            (0..24).step_by(3).for_each(|after| run(limits, tif, after));
        }
    }
}

#[test]
fn nobody_is_told_that_an_offer_is_gone_whose_winner_then_fails() {
    let survivors = std::cell::RefCell::new(std::collections::BTreeSet::new());
    for_each_race(|(offered, wanted), tif, after| {
        for (deaf, lasts) in [(BASE, 2_010), (QUOTE, 2_010), (BASE, 6_000), (QUOTE, 6_000)] {
            let mut s = script(3, 5);
            let offer = s.rest(0, offered);
            let first = s.place(1, wanted, tif);
            let mut takes = vec![s.take(2, wanted, offer)];
            s.run_for(after);
            takes.push(s.take(3, wanted, offer));
            s.deaf.insert(deaf);
            s.run_for(lasts - 200);
            takes.push(s.take(4, wanted, offer));
            s.cancel(1, first);
            s.run_for(200);
            s.deaf.clear();
            s.run_for(12_000);
            let told = Vec::from_iter(takes.iter().map(|take| s.outcome(*take)));
            assert!(!told.contains(&Err(Reason::InDoubt)));
            if s.settled(BASE).is_empty() {
                survivors.borrow_mut().insert(offered.side);
                let case = format!("{offered:?}, {tif:?}, {deaf:?} deaf for {lasts} after {after}");
                assert!(!told.contains(&Err(Reason::OfferGone)), "{case}");
            }
            s.finish();
        }
    });
    assert_eq!(survivors.borrow().len(), 2);
}

#[test]
fn with_no_fault_losers_hear_that_it_is_gone_and_wait_no_longer_than_the_winner() {
    for_each_race(|(offered, wanted), tif, after| {
        let mut s = script(3, 5);
        let offer = s.rest(0, offered);
        let (began, winner) = (s.now, s.place(1, wanted, tif));
        s.run_for(after);
        let (sent, loser) = (s.now, s.take(2, wanted, offer));
        assert_eq!([winner, loser].map(|id| s.outcome(id)), [Ok(1), Err(Reason::OfferGone)]);
        let (won, lost) = (s.answers[&winner].0 - began, s.answers[&loser].0 - sent);
        assert!(lost <= won + s.conditions.commit_ms, "{offered:?} {after}: {lost} for {won}");
        s.finish();
    });
}

#[test]
fn a_loser_does_not_keep_its_escrow_while_the_winners_fill_is_in_doubt() {
    let ((offered, wanted), mut s) = (sides()[0], script(5, 5));
    // The sender has yet to hear of the ask, so the winner has no claim.
    let offer = s.place(0, offered, Gtc);
    let winner = s.place(1, wanted, Gtc);
    let loser = s.take(2, wanted, offer);
    while !s.records(QUOTE).any(|record| matches!(record, Record::Claimed(_))) {
        s.run_for(1);
    }
    s.cut.insert(QUOTE);
    s.run_for(6_000);
    assert!(!s.answers.contains_key(&winner) && s.answers.contains_key(&loser));
    assert_eq!((s.outcome(loser), s.holds(2, QUOTE)), (Err(Reason::Contended), (0, 0)));
    s.cut.clear();
    s.finish();
}

#[test]
fn a_loser_is_contended_if_the_winners_fill_aborts() {
    let race = |is_cut| {
        let mut s = Script::new(5, 3);
        let bid = s.rest(0, buy(100, 1));
        s.cut.extend(Some(QUOTE).filter(|_| is_cut));
        let [_, loser] = [1, 2].map(|racer| s.take(racer, sell(100, 1), bid));
        let told = s.outcome(loser);
        s.run_for(4_000);
        s.finish();
        (told, s.trades)
    };
    assert_eq!(race(false), (Err(Reason::OfferGone), 1));
    assert_eq!(race(true), (Err(Reason::Contended), 0));
}

#[test]
fn a_loser_can_prove_which_claim_beat_it() {
    for (offered, wanted) in sides() {
        let mut s = script(2, 5);
        // The groups have just heard from each other, so no sale asks the sender for what its book lacks.
        let probe = s.rest(0, sell(500, 1));
        s.cancel(0, probe);
        let order = s.rest(0, offered);
        s.place(1, wanted, Ioc);
        let losers = [s.take(2, wanted, order), s.place(3, wanted, Ioc), s.place(4, wanted, Fok)];
        s.finish();
        for loser in losers {
            let question = Question { kind: Kind::Claims, order, claimant: Some(loser) };
            let proof = Client::of(&s).saved(question, |_| true);
            let Detail::Claims(claims) = &proof.detail else { unreachable!() };
            let rows = claims.iter().map(|it| (it.value.traded, it.value.claimants == [loser]));
            assert_eq!(Vec::from_iter(rows), [(1, false), (0, true)], "{wanted:?}");
            assert!(proof.holds && proof.names_claimant);
        }
    }
}
