//! Markets that come and go amid faults.

use crate::forgery::Forgery;
use crate::runs::run;
use harbourline_checker::log::Event;

#[test]
fn listings_hold_under_faults_and_an_order_in_a_market_that_nobody_opened_is_caught() {
    let mut events = run("--seed 5 --seconds 30 --rate 4 --listings");
    events.retain(|event| !matches!(event, Event::Decided(_)));
    assert!(Forgery(events).breaks("listings are obeyed"));
}

#[test]
fn an_asset_joins_and_trades_under_faults_and_a_gap_in_its_history_is_caught() {
    let mut events = run("--seed 6 --seconds 30 --rate 4 --joining");
    for event in &mut events {
        if let Event::History { group: 4, records, .. } = event {
            records.retain(|found| found.record.settled_trades().is_empty());
        }
    }
    assert!(Forgery(events).breaks("assets conserved"));
}
