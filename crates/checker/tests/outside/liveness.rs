//! Groups that stop, and a network that does not recover.

use crate::forgery::Forgery;
use harbourline_checker::log::{Event, Reply};
use harbourline_checker::wire::Query;

#[test]
fn a_record_that_is_cut_short_is_caught() {
    let mut forgery = Forgery::new();
    forgery.0.retain(|event| !matches!(event, Event::End));
    assert!(forgery.breaks("the network recovers"));
}

#[test]
fn a_group_that_falls_silent_is_caught() {
    let mut forgery = Forgery::new();
    let last = forgery.0.iter_mut().rev().find_map(|event| match event {
        Event::Read { query: Query::Health, call, .. } => Some(call),
        _ => None,
    });
    last.unwrap().back_us += 11_000_000;
    assert!(forgery.breaks("groups keep working"));
}

#[test]
fn a_group_that_answers_reads_and_runs_no_action_is_caught() {
    let mut forgery = Forgery::new();
    let start_us = forgery.calls().map(|call| call.sent_us).min().unwrap();
    for event in &mut forgery.0 {
        if let Event::Posted { id, call, .. } = event
            && id.group == 0
        {
            // The run is too short as it is.
            call.sent_us += call.sent_us - start_us;
            call.reply = Reply::Unknown("timeout".into());
        }
    }
    assert!(forgery.report().contains("group 0 ran none of"));
}
