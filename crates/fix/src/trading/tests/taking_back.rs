//! Each way of taking an order back, against each state that the order can be in.
//! `crates/cli/tests/fix/stops.rs` has the ways in which the gateway itself ends.

use super::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    Queued,
    InFlight,
    WaitingInLedger,
    Claiming,
    Resting,
    ReplacementQueued,
    ReplacementInFlight,
    ReductionInFlight,
}
use Stage::*;

const UNCHANGED: [Stage; 5] = [Queued, InFlight, WaitingInLedger, Claiming, Resting];
const CHANGING: [Stage; 3] = [ReplacementQueued, ReplacementInFlight, ReductionInFlight];

impl Rig {
    /// A rig whose order `a` is at `stage`, with the ledger's orders that may trade for that.
    fn at(stage: Stage) -> (Rig, Vec<Sent>) {
        let mut rig = Rig::new();
        rig.ask(&order("a", 2, "1", 60));
        if stage == Queued {
            return (rig, Vec::new());
        }
        let [first] = rig.sign(BASE);
        match stage {
            InFlight => {}
            WaitingInLedger => note_admitted(&mut rig.wire, first.1),
            Claiming => {
                let (owner, offer) = (rig.wire.state.account, first.2.limits().next().copied());
                let receipt = Escrowed { id: first.1, owner, amount: 1, offer, claiming: true };
                rig.record(Record::Escrowed(receipt));
            }
            _ => _ = rig.receipt(&first, 10).expect(&["150=0"]),
        }
        let mut live = vec![first];
        match stage {
            ReplacementQueued => _ = rig.ask(&replace("b", "a", "1", 61)),
            ReplacementInFlight => {
                live.extend(rig.ask(&replace("b", "a", "1", 61)).sign::<1>(BASE))
            }
            ReductionInFlight => _ = rig.ask(&replace("b", "a", "0.5", 60)).sign::<1>(BASE),
            _ => {}
        }
        (rig, live)
    }

    /// Keeps only what the journal has.
    pub(super) fn restart(&mut self) -> &mut Rig {
        self.trading = Rig::new().trading;
        self.wire.state = types::codec::decode(&types::codec::encode(&self.wire.state)).unwrap();
        self
    }

    /// Signs all that it can with no word from the ledger.
    fn sign_all(&mut self) -> Vec<Sent> {
        (0..3).flat_map(|_| self.sign_any(BASE, false)).collect()
    }
}

fn is_cancelled(order: &Sent, by: &[Sent]) -> bool {
    let ends = [Action::Cancel { order: order.1 }, Action::CancelAll { market: None }];
    by.iter().any(|it| ends.contains(&it.2))
}

#[test]
fn a_cancel_or_a_mass_cancel_reaches_an_order_in_any_state_within_a_second() {
    for stage in UNCHANGED.into_iter().chain(CHANGING) {
        for request in [cancel("c", "a"), "35=q|11=c|530=7".into()] {
            let (mut rig, live) = Rig::at(stage);
            let mut sent = rig.ask(&request).sign_all();
            sent.extend(rig.wait(0).wait(1).sign_all());
            let mut orders = live.iter().chain(&sent).filter(|it| it.2.is_order());
            assert!(orders.all(|it| is_cancelled(it, &sent)), "{stage:?}, {request}: {sent:?}");
        }
    }
}

#[test]
fn a_client_that_has_gone_gets_nothing_placed_and_all_cancelled_at_once() {
    for stage in UNCHANGED.into_iter().chain(CHANGING) {
        for way in ["logout or disconnect", "cancel and logout", "stop", "kill"] {
            let (mut rig, live) = Rig::at(stage);
            match way {
                "cancel and logout" => _ = rig.ask(&cancel("c", "a")),
                "stop" => {
                    rig.trading.cancel_open_orders(&mut rig.wire);
                    rig.restart();
                }
                "kill" => _ = rig.restart(),
                _ => {}
            }
            rig.trading.cancel_open_orders(&mut rig.wire);
            let sent = rig.sign_all();
            assert!(sent.iter().all(|it| !it.2.is_order()), "{stage:?}, {way}: {sent:?}");
            assert!(live.iter().all(|it| is_cancelled(it, &sent)), "{stage:?}, {way}: {sent:?}");
            if stage == Queued {
                rig.expect(&["150=4|39=4"]);
            }
        }
    }
}

#[test]
fn a_reduction_that_finds_no_offer_yet_cancels_the_order() {
    for stage in UNCHANGED {
        let (mut rig, mut sent) = Rig::at(stage);
        sent.extend(rig.ask(&replace("b", "a", "0.4", 60)).sign_all());
        let [order, reduction] = &sent[..] else {
            // It waits for its order's receipt, as any later request does.
            assert!(matches!(stage, InFlight | WaitingInLedger), "{stage:?}");
            let [reduction] = rig.receipt(&sent[0], 10).sign(BASE);
            assert!(matches!(reduction.2, Action::Reduce { lots: 4, .. }));
            continue;
        };
        assert!(matches!(reduction.2, Action::Reduce { lots: 4, .. }), "{stage:?}");
        let next = rig.fail(reduction, FailureKind::Refused(Reason::NothingToReplace)).sign_all();
        assert!(is_cancelled(order, &next), "{stage:?}");
    }
}

#[test]
fn a_new_size_that_fills_have_used_up_takes_the_order_off_the_book() {
    for price in [60, 61] {
        let (mut rig, old) = Rig::resting();
        rig.fill(&old, 5, 600).expect(&["150=F"]);
        let [sent] = rig.ask(&replace("b", "a", "0.4", price)).sign(BASE);
        assert_eq!(sent.2.taken_back(), Some(old.1));
        rig.close(&old, CloseCause::Cancel(sent.1))
            .expect(&["150=5|39=2|11=b|41=a|38=0.5|151=0.0"]);
        assert!(rig.wire.state.named("b").unwrap().end.is_some());
    }

    // The ledger knows of the fill before the gateway does.
    let (mut rig, old) = Rig::resting();
    let [new] = rig.ask(&replace("b", "a", "0.4", 61)).sign(BASE);
    let [sent] = rig.fail(&new, FailureKind::Refused(Reason::AlreadyFilled)).expect(&[]).sign(BASE);
    assert_eq!(sent.2, Action::Cancel { order: old.1 });
    rig.fail(&sent, FailureKind::Refused(Reason::NotAuthorised)).expect(&["35=9|11=b|39=0"]);
}

#[test]
fn an_order_that_claims_is_new_once_before_anything_else_also_across_a_restart() {
    for restarts in [false, true] {
        let (mut rig, live) = Rig::at(Claiming);
        if restarts {
            rig.restart();
        }
        rig.fill(&live[0], 1, 600).fill(&live[0], 1, 600).expect(&["150=0|39=0", "150=F", "150=F"]);
    }
    let (mut rig, live) = Rig::at(Claiming);
    let [new] = rig.ask(&replace("b", "a", "1", 61)).sign(BASE);
    rig.close(&live[0], CloseCause::Replaced).receipt(&new, 10).fill(&new, 1, 610);
    rig.expect(&["150=0|11=a", "150=5|11=b", "150=F|11=b"]);
}

#[test]
fn a_signed_order_that_may_never_have_left_goes_only_once_its_cancel_has_barred_it() {
    let (mut rig, _) = Rig::at(InFlight);
    rig.restart();
    rig.trading.resume(&rig.wire.state).unwrap();
    rig.trading.cancel_open_orders(&mut rig.wire);
    let [cancel] = rig.sign(BASE);
    assert_eq!(rig.trading.release_calls(&rig.wire.state).len(), 0);
    rig.answer(&cancel, 0);
    assert_eq!(rig.trading.release_calls(&rig.wire.state).len(), 1);
}

#[test]
fn each_request_of_orders_that_must_not_outlast_their_client_begins_with_the_switch() {
    let mut rig = Rig::new();
    rig.trading.switch = Some(Switch::default());
    (0..300).for_each(|n| _ = rig.ask(&order(&n.to_string(), 2, "1", 60)));
    let [first, orders @ ..] = rig.sign::<{ types::limits::MAX_ACTIONS }>(BASE);
    assert!(matches!(first.2, Action::CancelSessionAt { .. }));
    orders.iter().for_each(|it| _ = rig.receipt(it, 10));
    assert!(rig.wire.state.calls.is_empty());
    assert!(matches!(rig.sign::<46>(BASE)[0].2, Action::CancelSessionAt { .. }));
}

#[tokio::test]
async fn an_order_that_an_outage_has_kept_back_goes_only_behind_its_cancel_once_its_client_has_gone()
 {
    use crate::mock::{Manner, Served};
    use tokio::time::{Duration, sleep, timeout};
    let (served, mut rig) = (Served::start(Manner::Honest).await, Rig::new());
    let (genesis, (events, mut news)) = (served.client.genesis().clone(), mpsc::channel(16));
    served.brokers().ledger.answers_cancels = true;
    (rig.trading.genesis, rig.trading.events) = (genesis, events);
    let mut turn = async |rig: &mut Rig| {
        rig.trading.advance(&rig.wire.state).unwrap();
        rig.trading.dispatch(&rig.wire.state).unwrap();
        let news = timeout(Duration::from_secs(60), news.recv());
        let Ok(Some(Event::Network(news))) = news.await else { panic!("it has no outcome") };
        rig.trading.take(&mut rig.wire, *news).unwrap();
    };
    rig.ask(&order("a", 2, "1", 60));
    while !rig.trading.has_unsent() {
        turn(&mut rig).await;
    }
    served.brokers().outage = true;
    rig.trading.dispatch(&rig.wire.state).unwrap();
    while served.brokers().submitted.is_empty() {
        sleep(Duration::from_millis(1)).await;
    }
    rig.trading.cancel_open_orders(&mut rig.wire);
    sleep(Duration::from_millis(500)).await;
    served.brokers().outage = false;
    // Longer than the client library leaves between two copies.
    sleep(Duration::from_secs(3)).await;
    while !rig.wire.state.steps.is_empty() {
        turn(&mut rig).await;
    }
    let ran = Vec::from_iter(served.brokers().ledger.requests.drain(..).flat_map(|it| it.actions));
    assert!(matches!(ran[0].1, Action::Cancel { .. }), "{ran:?}");
}

#[test]
fn an_order_whose_client_has_gone_is_cancelled_until_it_has_ended() {
    let refused = FailureKind::Refused(Reason::NotAuthorised);
    for was_asked_for in [false, true] {
        let (mut rig, a) = Rig::resting();
        if was_asked_for {
            rig.ask(&cancel("c", "a"));
        }
        rig.trading.cancel_open_orders(&mut rig.wire);
        let first = rig.admit(BASE);
        rig.fail(&first, refused).expect(if was_asked_for { &["35=9|11=c"] } else { &[] });
        // The next client's order is spared.
        let [b] = rig.ask(&order("b", 2, "1", 61)).sign(BASE);
        rig.receipt(&b, 10).expect(&["150=0|11=b"]);
        for failure in [refused, FailureKind::Lost, refused] {
            rig.trading.tick_at(&mut rig.wire, wall_clock() + 60_000);
            let again = rig.admit(BASE);
            assert_eq!(again.2, Action::Cancel { order: a.1 });
            rig.fail(&again, failure).expect(&[]);
        }
        rig.close(&a, CloseCause::DeadMansSwitch).expect(&["150=4|11=a"]);
        rig.trading.tick_at(&mut rig.wire, wall_clock() + 60_000);
        let [] = rig.sign(BASE);
    }
}

#[test]
fn a_replacement_that_ends_its_order_under_a_fill_in_doubt_is_not_rejected() {
    for (fills, restarts) in [(false, false), (true, false), (true, true)] {
        let (mut rig, old) = Rig::resting();
        let [new] = rig.ask(&replace("b", "a", "1", 61)).sign(BASE);
        let (id, owner) = (new.1, rig.wire.state.account);
        let receipt = RecordRef { group: BASE, height: 1, index: 0 };
        rig.record(Record::Escrowed(Escrowed {
            id,
            owner,
            amount: 0,
            offer: None,
            claiming: true,
        }));
        let reason = Some(Reason::GroupUnreachable);
        let done = Completed { id, owner, receipt, fills: vec![], filled: 0, resting: 0, reason };
        rig.record(Record::Completed(done)).expect(&[]);
        if restarts {
            rig.restart();
        }
        if fills {
            rig.fill(&old, 5, 600).expect(&["150=F|11=a"]);
        }
        rig.close(&old, CloseCause::Replaced).expect(&["150=5|11=b|41=a", "150=4|11=b|151=0.0"]);
        assert!(rig.wire.state.unchanged_by("b").is_none());
    }
}

#[test]
fn a_change_whose_order_is_cancelled_for_it_is_rejected_only_if_something_else_came_first() {
    for way in 0..3 {
        let (mut rig, old) = Rig::resting();
        let [new] = rig.ask(&replace("b", "a", "0.4", 61)).sign(BASE);
        let [sent] = rig.fail(&new, FailureKind::Refused(Reason::AlreadyFilled)).sign(BASE);
        rig.fill(&old, 5, 600).expect(&["150=F"]);
        let rejected = ["150=4|11=a", "35=9|11=b|39=4"];
        match way {
            0 => rig.close(&old, CloseCause::Cancel(sent.1)).expect(&["150=5|39=2|11=b|38=0.5"]),
            1 => rig.close(&old, CloseCause::Cancel(old.1)).expect(&rejected),
            _ => rig.close(&old, CloseCause::CancelAll).expect(&rejected),
        };
    }
}

#[test]
fn an_order_is_new_before_a_replacement_that_places_nothing_which_says_why() {
    let (mut rig, live) = Rig::at(Claiming);
    note_admitted(&mut rig.wire, live[0].1);
    let [Sent(_, id, _)] = rig.ask(&replace("b", "a", "1", 61)).sign(BASE);
    let (owner, receipt) = (rig.wire.state.account, RecordRef { group: BASE, height: 1, index: 0 });
    rig.record(Record::Escrowed(Escrowed { id, owner, amount: 0, offer: None, claiming: true }));
    let reason = Some(Reason::InDoubt);
    let done = Completed { id, owner, receipt, fills: vec![], filled: 0, resting: 0, reason };
    rig.record(Record::Completed(done)).close(&live[0], CloseCause::Replaced).expect(&[
        "150=0|11=a|39=0",
        "150=5|11=b|41=a",
        "150=4|11=b|58=the old order has ended, and nothing has taken its place, since a fill of \
         the order that it replaces is in doubt",
    ]);
}
