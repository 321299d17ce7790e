//! N1: a fill that members may have countersigned under rules 2 is never given up under later ones.

use crate::harness::Conditions;
use crate::script::*;
use harbourline_types::*;

#[test]
fn a_fill_that_was_guarded_at_the_upgrade_waits_in_doubt_for_its_maker() {
    let mut s = Script::with(5, 2, Conditions { rules: Rules(2), ..Conditions::CALM }, 1);
    s.rest(0, sell(100, 2));
    for seat in Seat::ALL.into_iter().take(COUNTERSIGNERS) {
        let report = SignerReport { memory: 1, willing: true, renounced: vec![], shown: vec![] };
        s.order_block(QUOTE, seat, vec![Input::Signer(report.into())]);
    }
    let guarded = s.place(1, buy(100, 1), Ioc);
    s.run_for(7);
    s.cut.insert(QUOTE);
    s.groups.iter_mut().for_each(|group| group.rules = Rules::NEWEST);
    let stop = s.act(1, QUOTE, Action::CancelAll { market: None });
    s.run_for(15_000);
    let Reading::Health { in_doubt, .. } = s.read(QUOTE, Query::Health) else { panic!() };
    assert_eq!((in_doubt.len(), s.holds(1, QUOTE)), (1, (-100, 100)));
    s.cut.clear();
    assert_eq!((s.outcome(guarded), s.answer(stop).finished().len()), (Ok(1), 1));
    s.finish();
}
