//! History with a hole, handovers that nobody made, and retired members who are believed.

use crate::forgery::{Forgery, change};
use harbourline_checker::log::Event;
use harbourline_checker::wire::Record;

#[test]
fn a_hole_or_a_fork_in_history_is_caught() {
    let hole = change!(Event::Chain { links, .. } => links.remove(1));
    let fork = change!(Event::Chain { links, .. } => links[1].previous.0[0] ^= 1);
    let short = change!(Event::Chain { links, .. } => links.truncate(2));
    assert!(Forgery::new().edit_event(hole).breaks("history is whole"));
    assert!(Forgery::new().edit_event(fork).breaks("history is whole"));
    assert!(Forgery::new().edit_event(short).breaks("history is whole"));
}

#[test]
fn a_member_that_nobody_approved_is_caught() {
    let other = change!(Event::Replaced { member, .. } => member.key.0[0] ^= 1);
    assert!(Forgery::eventful().edit_event(other).breaks("handovers as approved"));
}

#[test]
fn a_balance_from_before_the_handovers_is_caught() {
    let mut forgery = Forgery::eventful();
    let asked = forgery.0.iter().rev().find_map(|event| match *event {
        Event::Glance { account, group, sent_us, .. } => Some((account, group, sent_us)),
        _ => None,
    });
    let (account, group, sent_us) = asked.unwrap();
    let (free, escrowed) = forgery.pick(|it| match it.record {
        Record::Account { account: of, free, escrowed, .. }
            if (of, it.at.group) == (account, group) =>
        {
            Some((free, escrowed))
        }
        _ => None,
    });
    let stale = Event::Glance { account, group, sent_us: sent_us + 60_000_000, free, escrowed };
    assert!(forgery.with(stale).breaks("retired keys mislead none"));
}

#[test]
fn a_proof_that_cannot_be_made_is_caught() {
    let failed = change!(Event::Proved { problem, .. } => *problem = Some("not found".into()));
    assert!(Forgery::new().edit_event(failed).breaks("disputes can be proved"));
}
