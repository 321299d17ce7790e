//! The audit keeps the rules of format 6 for its history (V1). Each file in `rules-6` has what the ledger
//! of 0.6.0 made of the orders that its test names.

use crate::doctored::sign_anew;
use crate::script::*;
use harbourline_audit::Network;
use harbourline_types::*;
use std::sync::Arc;

type Histories = Vec<Vec<StoredCommit>>;

fn stored(name: &str) -> (Network, Histories) {
    let path = format!("{}/tests/ledger/rules-6/{name}.bin", env!("CARGO_MANIFEST_DIR"));
    let (genesis, opening, groups): (String, Opening, Histories) =
        codec::decode(&std::fs::read(path).unwrap()).unwrap();
    let (genesis, opening) = (Genesis::from_json(&genesis).unwrap().into(), opening.into());
    (Network { genesis, opening }, groups)
}

/// The history passes, and fails with these `words` once `BASE` has signed it anew with an `edit`.
fn rejects(name: &str, words: &str, edit: impl FnMut(&mut Record)) {
    let (network, mut groups) = stored(name);
    let audit = |groups: &Histories| audit_histories(&network, groups.iter().map(Vec::as_slice));
    assert!(audit(&groups).violations.is_empty(), "{}", audit(&groups).verdict());
    sign_anew(&network.genesis, &mut groups[BASE.index()], edit);
    let found = format!("{:?}", audit(&groups).violations);
    assert!(found.contains(words), "{found}");
}

/// Has the first order, an ask at 105, be at 100. Whatever trades at 102 has then passed it.
fn rejects_if_undercut(name: &str, words: &str) {
    let (genesis, mut ids) = (stored(name).0.genesis, None);
    rejects(name, words, |record| match (record, ids) {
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
}

/// Has the best ask of a match come `later` than it did.
fn redate(later: i64) -> impl FnMut(&mut Record) {
    move |record| {
        if let Record::Sent(Envelope { message: Message::Fill(_, Step::Open(open)), .. }) = record {
            let date = &mut Arc::make_mut(open).legs[0].escrowed_at;
            *date = date.saturating_add_signed(later);
        }
    }
}

/// The orders of `switches::short_switch_in_a_stall`.
#[test]
fn markets_may_be_stopped_again_after_a_firing() {
    let (network, groups) = stored("second-stop");
    let records = groups[BASE.index()].iter().flat_map(|commit| &commit.records);
    let is_stop = |record: &&Bytes| matches!(codec::decode(record), Ok(Record::Stopped { .. }));
    assert_eq!(records.filter(is_stop).count(), 3);
    let report = audit_histories(&network, groups.iter().map(Vec::as_slice));
    assert!(report.violations.is_empty(), "{}", report.verdict());
}

/// An ask is reduced, and its owner's switch fires while an ioc takes a lot of it.
#[test]
fn a_stop_lists_another_fill() {
    rejects("switch", "did not list", |record| {
        if let Record::Stopped { under_way, .. } = record {
            under_way[0].sequence += 1;
        }
    });
}

/// An ioc passes its owner's ask at 100, and takes another's at 101.
#[test]
fn anothers_order_passes_an_offer_that_gives_way() {
    rejects("own-offer", "ahead of", |record| {
        if let Record::Sent(Envelope { message: Message::Fill(_, Step::Granted(trades)), .. }) =
            record
        {
            Arc::make_mut(trades)[0].claimant.owner = account(2);
        }
    });
}

/// An ask at 105 and a bid at 102 rest, and an ioc sells to the bid.
#[test]
fn a_claim_passes_an_older_order_of_its_side() {
    rejects_if_undercut("claim", "ahead of the older");
}

/// The same with a sweep.
#[test]
fn another_homes_sweep_passes_an_older_order_of_its_side() {
    rejects_if_undercut("sweep", "ahead of the older");
}

/// A sweep passes its owner's ask at 105 and fails. A bid and an ask at 102 then cross in a cut.
#[test]
fn a_match_passes_an_offer_that_gave_way_and_came_back() {
    rejects_if_undercut("came-back", "ahead of");
}

/// In a cut: a bid at 100, an ask at 100, and a bid at 101.
#[test]
fn a_match_passes_a_better_offer_that_was_there_before_its_taker() {
    rejects("better-bid", "ahead of", redate(41));
}

/// In a cut: a bid at 100, and asks at 100 and 99.
#[test]
fn a_match_serves_a_later_order_before_an_earlier_one_that_crosses() {
    rejects("two-takers", "ahead of an earlier order", redate(-180));
}

/// In a cut: an ask at 100, a bid at 100, and an ask at 99.
#[test]
fn a_match_grants_its_homes_worse_offer() {
    rejects("two-asks", "ahead of a better offer", redate(-180));
}

/// In a cut: an ask at 99, and a bid at 100.
#[test]
fn a_match_has_the_later_orders_price_or_misdates_an_offer() {
    rejects("cross", "the older order's price", redate(180));
    rejects("cross", "misdates", redate(1));
}
