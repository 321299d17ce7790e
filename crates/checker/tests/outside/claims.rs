//! Claims that are served out of turn, or kept waiting.

use crate::forgery::Forgery;
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::Event;
use harbourline_checker::wire::{Action, Claim, FillId, Reason, Record, Tif};

#[test]
fn a_jumped_queue_or_a_hidden_claim_is_caught() {
    let mut forgery = Forgery::new();
    let served =
        |it: &Certified| matches!(it.record, Record::Claimed { result: Claim::Reserved(_), .. });
    let claims =
        forgery.lists().find(|list| list.len() > 1 && list[..2].iter().all(served)).unwrap();
    let Record::Claimed { result, .. } = &mut claims[0].record else { unreachable!() };
    *result = Claim::Queued;
    let report = forgery.report();
    assert!(report.contains("out of turn"), "{report}");
    let first = |it: &Certified| matches!(it.record, Record::Claimed { place: 1, .. });
    assert!(Forgery::new().without(first).breaks("claims in order"));
}

#[test]
fn a_claim_that_passes_a_better_or_an_older_offer_is_caught() {
    let upside_down = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.limit.price = 5000 - order.limit.price;
        }
    });
    assert!(upside_down.report().contains("and passed"));
    let mut newest_first = Forgery::new();
    for found in newest_first.lists().flatten() {
        if let Record::Escrowed { .. } = found.record {
            // All receipts move below the first commit, in the opposite order.
            (found.at.height, found.at.index) =
                (0, u32::MAX - (found.at.height as u32 * 1024 + found.at.index));
        }
    }
    assert!(newest_first.report().contains("and passed"));
}

#[test]
fn an_ioc_that_leaves_a_free_offer_is_caught() {
    let forgery = Forgery::new().resign(|action| match action {
        Action::Place(order) if order.tif == Tif::Ioc => order.limit.lots += 1,
        _ => {}
    });
    assert!(forgery.report().contains("came up short"));
}

/// The first siege is rewritten, so that the test does not depend on how hard the real one was.
#[test]
fn an_ioc_that_failing_sweeps_starve_is_caught_once_the_market_is_sheltered() {
    let starved = |ties: u64| {
        let mut forgery = Forgery::new();
        let siege = |it: &Event| {
            if let Event::Siege { offer, ioc } = it { Some((*offer, *ioc)) } else { None }
        };
        let (offer, ioc) = forgery.0.iter().find_map(siege).unwrap();
        let now = ioc.admit_by;
        for event in &mut forgery.0 {
            match event {
                Event::Posted { id, call, .. } if *id == ioc => {
                    (call.sent_us, call.back_us) = (now * 1000, (now + 30) * 1000);
                }
                Event::Claims { offer: on, records } if *on == offer => {
                    let claim = |step: u64| {
                        let result = [Claim::Reserved(1), Claim::Refused(Reason::Contended)]
                            [step as usize % 2];
                        let fill = FillId { home: 1, sequence: step };
                        let record = Record::Claimed {
                            offer,
                            place: step as u32,
                            previous: None,
                            fill,
                            result,
                        };
                        Certified {
                            time: now - 50 * (2 * ties - step),
                            record,
                            ..records[0].clone()
                        }
                    };
                    *records = (0..2 * ties).map(claim).collect();
                }
                _ => {}
            }
        }
        for found in forgery.answers().filter(|it| it.record.answers() == Some(ioc)) {
            if let Record::Completed { filled, .. } = &mut found.record {
                *filled = 0;
            }
        }
        forgery.breaks("markets are sheltered")
    };
    assert!(starved(10));
    assert!(!starved(3));
}

#[test]
fn a_claim_that_is_queued_past_its_time_is_caught() {
    let mut forgery = Forgery::new();
    let queued =
        |it: &&mut Certified| matches!(it.record, Record::Claimed { result: Claim::Queued, .. });
    forgery.lists().flatten().filter(queued).for_each(|it| it.time -= 1500);
    assert!(forgery.breaks("queues end"));
}
