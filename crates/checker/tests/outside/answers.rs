//! Answers and readings that are false, stale, forked or forgotten.

use crate::forgery::{Forgery, change};
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Admission, Event, Reply};
use harbourline_checker::wire::{Fate, Message, Reading, Record, Step};

#[test]
fn a_false_signature_or_a_missing_certificate_is_caught() {
    let mut forgery = Forgery::new();
    forgery.calls().next().unwrap().reply = Reply::False("a signature is false".into());
    assert!(forgery.breaks("answers are proven"));
    let unready = change!(Certified { record: Record::Sent { message: Message::Fill(_, step @ Step::Ready(_)), .. }, .. } => *step = Step::GiveUp);
    assert!(Forgery::new().edit_answer(unready).breaks("answers are proven"));
}

#[test]
fn a_fork_is_caught() {
    let fork =
        change!(Certified { header, record: Record::Transferred { .. }, .. } => header.0[0] ^= 1);
    assert!(Forgery::new().edit_answer(fork).breaks("one history"));
}

#[test]
fn a_second_run_or_an_altered_action_is_caught() {
    let again =
        change!(Certified { at, record: Record::Transferred { .. }, .. } => at.height += 1000);
    assert!(Forgery::new().edit_answer(again).breaks("once, as signed"));
    assert!(
        Forgery::new()
            .edit(change!(Record::Transferred { amount, .. } => *amount += 1))
            .breaks("once, as signed")
    );
}

#[test]
fn an_action_may_run_after_its_admit_by_time_only_if_it_was_admitted_by_then() {
    let late_run = || {
        let mut forgery = Forgery::new();
        forgery.edit_all(|found| {
            if let Record::Escrowed { id, .. } | Record::Transferred { id, .. } = found.record {
                found.time = id.admit_by + 39;
            }
        });
        forgery
    };
    assert_eq!(late_run().breaches("once, as signed"), [""; 0]);
    let breaks = |edit: fn(&mut Admission)| {
        let edit_each = change!(Event::Admissions(all) => all.iter_mut().for_each(edit));
        late_run().edit_event(edit_each).breaks("once, as signed")
    };
    assert!(!breaks(|it| it.time = it.id.admit_by));
    assert!(breaks(|it| it.time = it.id.admit_by + 1));
    assert!(breaks(|it| it.at.height += 1));
    assert!(breaks(|it| it.id.tag.0[0] ^= 1));
}

#[test]
fn an_old_or_replayed_reading_is_caught() {
    let mut forgery = Forgery::new();
    let last =
        forgery.answers().filter(|it| matches!(it.record, Record::Reading { .. })).last().unwrap();
    last.at.height = 1;
    assert!(forgery.breaks("no stale read"));
    let mut forgery = Forgery::new();
    for found in forgery.answers() {
        if let Record::Reading { reading: Reading::Balances(holdings), .. } = &mut found.record {
            (holdings[0].free, holdings[0].escrowed) = (holdings[0].escrowed, holdings[0].free);
        }
    }
    assert!(forgery.breaks("no stale read"));
    let replayed =
        change!(Certified { record: Record::Reading { id, .. }, .. } => id.tag.0[0] ^= 1);
    assert!(Forgery::new().edit_answer(replayed).breaks("no stale read"));
}

#[test]
fn an_answer_that_a_restart_forgets_is_caught() {
    let mut forgery = Forgery::new();
    let at_ms = forgery.calls().map(|call| call.sent_us / 1000).min().unwrap() + 5000;
    forgery.0.extend((0..4).map(|group| Event::Restored { group, at_ms }));
    assert!(!forgery.breaks("answers outlive restarts"));
    for call in forgery.calls().filter(|call| call.sent_us / 1000 > at_ms) {
        let Reply::Answer(records) = &mut call.reply else { continue };
        for found in records {
            if let Record::Transferred { id, .. } = found.record {
                found.record = Record::Skipped { id, fate: Fate::Never };
            }
        }
    }
    assert!(forgery.breaks("answers outlive restarts"));
}
