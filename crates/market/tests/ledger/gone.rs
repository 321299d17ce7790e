//! M5: the lists of offers that are gone, and the mark from which they are kept.

use crate::script::*;
use harbourline_types::*;

fn listed(s: &Script, offer: ActionId) -> Vec<GoneOffer> {
    let entries = s.records(offer.group).flat_map(|record| record.gone_offers(offer.group));
    entries.filter(|gone| gone.offer == offer).copied().collect()
}

#[test]
fn an_offer_is_listed_once_when_it_ends_and_never_excludes_a_claim_that_had_some() {
    let mut s = Script::new(2, 3);
    let [by_book, by_name, by_sweep, cancelled] = [1, 2, 3, 4].map(|p| s.rest(0, sell(p, 2)));
    let expires_at = Some(s.now + 3_000);
    let expired = s.order(0, Order { expires_at, ..Order::new(sell(9, 1), Gtc) });
    let claims = [
        s.place(1, buy(1, 2), Ioc),
        s.take(1, buy(2, 2), by_name),
        s.sweep(2, &[(buy(3, 1), &[by_sweep])]),
    ];
    assert_eq!(claims.map(|claim| s.outcome(claim)), [Ok(2), Ok(2), Ok(1)]);
    s.run_for(50);
    assert!(listed(&s, by_book)[0].excludes(claims[0].admit_by));
    assert!([by_sweep, cancelled, expired].iter().all(|offer| listed(&s, *offer).is_empty()));

    // Long enough for the note of the sweep's grant to be dropped.
    s.run_for(12_000);
    let other = s.rest(0, sell(1, 1));
    s.take(1, buy(1, 1), other);
    s.run_for(50);
    s.cancel(0, by_sweep);
    s.cancel(0, cancelled);
    s.run_for(50);
    let fresh = s.now + 1_000;
    for offer in [by_book, by_name, by_sweep, cancelled, expired] {
        assert!(matches!(listed(&s, offer)[..], [gone] if gone.excludes(fresh)));
    }
    assert!(!listed(&s, by_name)[0].excludes(claims[1].admit_by));
    assert!(!listed(&s, by_sweep)[0].excludes(claims[2].admit_by));
    s.finish();
}

#[test]
fn an_earlier_claim_is_never_excluded() {
    let mut s = Script::new(2, 2);
    let [claimed, untouched] = [2, 3].map(|price| s.rest(0, sell(price, 2)));

    let take = s.take(1, buy(2, 1), claimed);
    assert_eq!(s.outcome(take), Ok(1));

    s.run_for(50);
    s.cancel(0, claimed);
    s.cancel(0, untouched);
    s.finish();

    assert!(!listed(&s, claimed)[0].excludes(take.admit_by));
    assert!(listed(&s, untouched)[0].excludes(take.admit_by));
}
