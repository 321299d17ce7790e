//! The checker against real peers: a short run with faults passes, and each check rejects a doctored record.

use harbourline_checker::check::check;
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{self, Call, Event, Outage, Reply};
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::{
    Action, Cause, Claim, Fate, FillId, Id, Message, Query, Reading, Reason, Record, Request,
    Stage, Step, Tif,
};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::{LazyLock, Mutex};

/// Runs `harbourline-check run`, which must pass, and gives its record. One network runs at a time.
fn run(options: &str) -> Vec<Event> {
    static TURN: Mutex<()> = Mutex::new(());
    let _turn = TURN.lock();
    let checker = Path::new(env!("CARGO_BIN_EXE_harbourline-check"));
    let binary = std::env::var_os("HARBOURLINE")
        .map_or(checker.with_file_name("harbourline"), PathBuf::from);
    assert!(binary.exists(), "run `cargo build` first, or set HARBOURLINE to the program");
    let dir = tempfile::tempdir().unwrap();
    let mut command = Command::new(checker);
    command.arg("run").arg("--binary").arg(binary).arg("--dir").arg(dir.path());
    // Below the ports that replays pick, which other tests may be running.
    command.args(["--assets", "4", "--traders", "8", "--port", "9100"]).args(options.split(' '));
    assert!(command.status().unwrap().success(), "the checker's report is above");
    log::read(&dir.path().join("record")).unwrap()
}

#[test]
fn every_promise_holds_under_seeded_faults() {
    let events = run("--seed 1 --seconds 30 --rate 8");
    assert!(events.iter().any(|event| matches!(event, Event::Outage(_))));
    assert!(events.iter().filter(|event| matches!(event, Event::Fault { .. })).count() > 4);
}

#[test]
fn answers_outlive_a_restart_from_checkpoints() {
    let events = run("--seed 3 --seconds 10 --rate 8 --group-fault all-killed --checkpoint-kib 16");
    let report = check(&events).unwrap();
    assert!(report.checks.iter().any(|it| it.0 == "answers outlive restarts" && it.1.checked > 0));
}

/// A record that passed, to be doctored.
struct Forgery(Vec<Event>);

impl Forgery {
    fn new() -> Self {
        static SOUND: LazyLock<Vec<Event>> =
            LazyLock::new(|| run("--seed 2 --seconds 10 --rate 20 --calm"));
        Self(SOUND.clone())
    }

    fn lists(&mut self) -> impl Iterator<Item = &mut Vec<Certified>> {
        self.0.iter_mut().filter_map(|event| match event {
            Event::History { records, .. } | Event::Claims { records, .. } => Some(records),
            _ => None,
        })
    }

    fn calls(&mut self) -> impl Iterator<Item = &mut Call> {
        self.0.iter_mut().filter_map(|event| match event {
            Event::Posted { call, .. } | Event::Read { call, .. } => Some(call),
            _ => None,
        })
    }

    /// Every record that a call got.
    fn answers(&mut self) -> impl Iterator<Item = &mut Certified> {
        let lists = self.calls().filter_map(|call| {
            if let Reply::Answer(it) = &mut call.reply { Some(it) } else { None }
        });
        lists.flatten()
    }

    /// Changes the first record of the final state that `edit` accepts, in every history that has it.
    fn edit(mut self, edit: impl Fn(&mut Record) -> bool) -> Self {
        let edited = self
            .lists()
            .flatten()
            .find_map(|it| edit(&mut it.record).then(|| it.clone()))
            .expect("none fits");
        self.lists().flatten().filter(|it| it.at == edited.at).for_each(|it| *it = edited.clone());
        self
    }

    /// Changes the first record of an answer that `edit` accepts.
    fn edit_answer(mut self, edit: impl Fn(&mut Certified) -> bool) -> Self {
        assert!(self.answers().any(edit), "none fits");
        self
    }

    /// Takes records out of the final state.
    fn without(mut self, gone: impl Fn(&Certified) -> bool) -> Self {
        self.lists().for_each(|list| list.retain(|it| !gone(it)));
        self
    }

    fn pick<T>(&mut self, pick: impl Fn(&Certified) -> Option<T>) -> T {
        self.lists().flatten().find_map(|it| pick(it)).expect("none fits")
    }

    /// Changes every signed action. Ids do not depend on it.
    fn resign(mut self, edit: impl Fn(&mut Action)) -> Self {
        self.requests().for_each(|request| edit(&mut request.actions[0].1));
        self
    }

    fn requests(&mut self) -> impl Iterator<Item = &mut Request> {
        self.0.iter_mut().filter_map(|event| {
            if let Event::Signed(request) = event { Some(request) } else { None }
        })
    }

    fn with(mut self, event: Event) -> Self {
        self.0.push(event);
        self
    }

    fn breaks(&self, promise: &str) -> bool {
        let report = check(&self.0).unwrap();
        !report.checks.iter().find(|(name, _)| *name == promise).unwrap().1.breaches.is_empty()
    }
}

/// An `edit` that fits records of one pattern, and changes them.
macro_rules! change {
    ($pattern:pat => $change:expr) => {
        |it: &mut _| {
            if let $pattern = it {
                $change;
                true
            } else {
                false
            }
        }
    };
}

fn fill_of(found: &Certified, wanted: Stage) -> Option<FillId> {
    match &found.record {
        Record::Filled { terms, stage, .. } if *stage == wanted => Some(terms.fill),
        _ => None,
    }
}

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
fn a_lost_receipt_or_a_dropped_offer_is_caught() {
    let mut forgery = Forgery::new();
    let receipt = forgery
        .pick(|it| matches!(it.record, Record::Escrowed { claiming: false, .. }).then_some(it.at));
    assert!(forgery.without(|it| it.at == receipt).breaks("no receipt lost"));
    let dropped = change!(Record::Closed { cause: cause @ Cause::CancelAll, .. } => *cause = Cause::DeadMansSwitch);
    assert!(Forgery::new().edit(dropped).breaks("no receipt lost"));
}

#[test]
fn an_open_offer_that_cannot_be_taken_is_caught() {
    let mut forgery = Forgery::new();
    for found in forgery.answers() {
        if let Record::Completed { id, owner, .. } = found.record {
            found.record = Record::Refused { id, owner, reason: Reason::OfferGone };
        }
    }
    assert!(forgery.breaks("offers stay fillable"));
}

#[test]
fn an_atom_from_nowhere_is_caught() {
    assert!(
        Forgery::new()
            .edit(change!(Record::Account { free, .. } => *free += 1))
            .breaks("assets conserved")
    );
}

#[test]
fn an_offer_without_its_own_escrow_is_caught() {
    let mut forgery = Forgery::new();
    for found in forgery.lists().flatten() {
        if let Record::Account { free, escrowed, .. } = &mut found.record {
            (*free, *escrowed) = (*free + *escrowed - *escrowed / 2, *escrowed / 2);
        }
    }
    assert!(forgery.breaks("no double spend"));
}

#[test]
fn an_overfill_is_caught() {
    let more =
        change!(Record::Filled { terms, stage: Stage::Settled, .. } => terms.trades[0].lots += 12);
    assert!(Forgery::new().edit(more).breaks("no overfill"));
}

#[test]
fn half_a_fill_or_part_of_a_sweep_is_caught() {
    let mut forgery = Forgery::new();
    let half = forgery.pick(|it| fill_of(it, Stage::Settled).map(|_| it.at));
    assert!(forgery.without(|it| it.at == half).breaks("all legs or none"));
    let longer = Forgery::new().resign(|action| {
        if let Action::Sweep { legs, .. } = action {
            legs.push(legs[0].clone());
        }
    });
    assert!(longer.breaks("all legs or none"));
}

#[test]
fn a_fill_undone_in_both_groups_is_caught() {
    let mut forgery = Forgery::new();
    let fill = forgery.answers().find_map(|it| fill_of(it, Stage::Settled));
    assert!(forgery.without(|it| fill_of(it, Stage::Settled) == fill).breaks("no fill undone"));
}

#[test]
fn a_fill_after_a_cancel_is_caught() {
    let fewer = change!(Record::Closed { filled: filled @ 1.., .. } => *filled -= 1);
    assert!(Forgery::new().edit(fewer).breaks("nothing after a cancel"));
}

#[test]
fn a_jumped_queue_or_a_hidden_claim_is_caught() {
    let mut forgery = Forgery::new();
    let served =
        |it: &Certified| matches!(it.record, Record::Claimed { result: Claim::Reserved(_), .. });
    let claims =
        forgery.lists().find(|list| list.len() > 1 && list[..2].iter().all(served)).unwrap();
    let Record::Claimed { result, .. } = &mut claims[0].record else { unreachable!() };
    *result = Claim::Queued;
    let report = check(&forgery.0).unwrap().to_string();
    assert!(report.contains("out of turn"), "{report}");
    let first = |it: &Certified| matches!(it.record, Record::Claimed { place: 1, .. });
    assert!(Forgery::new().without(first).breaks("claims in order"));
}

#[test]
fn a_worse_price_or_a_higher_fee_is_caught() {
    let mut forgery = Forgery::new();
    for found in forgery.lists().flatten() {
        if let Record::Filled { terms, .. } = &mut found.record {
            terms.trades[0].price += 1;
        }
    }
    assert!(check(&forgery.0).unwrap().to_string().contains("and got Trade"));
    assert!(
        Forgery::new()
            .edit(change!(Record::FeePaid { amount, .. } => *amount += 1))
            .breaks("limits kept")
    );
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
fn a_long_lock_is_caught_unless_its_group_was_cut_off() {
    let mut forgery =
        Forgery::new().edit(change!(Record::Filled { held_ms, .. } => *held_ms = 10_001));
    assert!(forgery.breaks("pending at most 10 s"));
    let (group, time) = forgery.pick(|it| {
        matches!(it.record, Record::Filled { held_ms: 10_001, .. })
            .then_some((it.at.group, it.time))
    });
    let outage = |group| {
        Event::Outage(Outage { from_ms: time - 6000, to_ms: time - 5000, groups: vec![group] })
    };
    let forgery = forgery.with(outage(group + 1));
    assert!(forgery.breaks("pending at most 10 s"));
    assert!(!forgery.with(outage(group)).breaks("pending at most 10 s"));
}

#[test]
fn a_lock_across_a_leap_of_group_time_is_timed_by_the_clients() {
    const LEAP_MS: u64 = 30_000;
    let clients_waited = |waited_ms: u64| {
        let mut forgery = Forgery::new();
        let start = forgery.answers().map(|it| it.time).min().unwrap();
        let (at, leap) = forgery.pick(|it| {
            let lock = matches!(it.record, Record::Filled { held_ms: 1..1000, .. });
            (lock && (start + 4000..start + 8000).contains(&it.time)).then_some((it.at, it.time))
        });
        let redate = |it: &mut Certified| match &mut it.record {
            Record::Filled { held_ms, .. } if it.at == at => *held_ms += LEAP_MS,
            _ if it.at.group == at.group && it.time < leap => it.time -= LEAP_MS,
            _ => {}
        };
        forgery.lists().flatten().for_each(redate);
        forgery.answers().for_each(redate);
        for call in forgery.calls().filter(|call| call.records().iter().any(|it| it.time >= leap)) {
            call.back_us += waited_ms * 1000;
        }
        forgery.breaks("pending at most 10 s")
    };
    assert!(!clients_waited(0));
    assert!(clients_waited(10_001));
}

#[test]
fn a_claim_that_is_silently_lost_is_caught() {
    let mut forgery = Forgery::new();
    let lost: Id = forgery
        .pick(|it| if let Record::Completed { id, .. } = it.record { Some(id) } else { None });
    forgery.0.retain(|event| !matches!(event, Event::Posted { id, .. } if *id == lost));
    assert!(forgery.without(|it| it.record.answers() == Some(lost)).breaks("pending at most 10 s"));
}

#[test]
fn lasting_doubt_is_caught() {
    let mut forgery = Forgery::new();
    for (later, found) in (0..).step_by(100).zip(forgery.answers()) {
        if let Record::Reading { reading: Reading::Health { in_doubt, .. }, .. } = &mut found.record
        {
            in_doubt.push(FillId { home: 0, sequence: 1 });
            found.time += later;
        }
    }
    assert!(forgery.breaks("no lasting doubt"));
}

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
fn an_early_refusal_without_proof_or_consent_is_caught() {
    let mut forgery = Forgery::new();
    for event in &mut forgery.0 {
        if let Event::Posted { early, .. } = event {
            *early = false;
        }
    }
    assert!(forgery.breaks("answers are proven"));
    let unbounded = change!(Certified { record: Record::Gone(listed), .. } => listed.iter_mut().for_each(|it| it.1 = u64::MAX));
    let mut forgery = Forgery::new();
    assert!(forgery.answers().map(unbounded).filter(|fits| *fits).count() > 0);
    assert!(forgery.breaks("answers are proven"));
}

#[test]
fn a_false_listing_as_gone_is_caught() {
    let report = |edit: fn(&mut Certified)| {
        let mut forgery = Forgery::new();
        forgery.answers().filter(|it| matches!(it.record, Record::Gone(_))).for_each(edit);
        check(&forgery.0).unwrap().to_string()
    };
    assert!(report(|it| it.at.height -= 1).contains("which was still open"));
    let forgetful = report(|it| {
        let Record::Gone(listed) = &mut it.record else { unreachable!() };
        listed.iter_mut().for_each(|entry| entry.1 = 0);
    });
    assert!(forgetful.contains("which it filled"), "{forgetful}");
}

#[test]
fn a_take_that_filled_and_was_refused_early_is_caught() {
    let mut forgery = Forgery::new();
    let trades: Vec<_> = (forgery.lists().flatten())
        .filter_map(|it| match &it.record {
            Record::Filled { terms, stage: Stage::Settled, .. } => Some(terms.trades[0].clone()),
            _ => None,
        })
        .collect();
    let takes: Vec<_> = (forgery.requests())
        .filter(|request| matches!(request.actions[0].1, Action::Take { .. }))
        .map(|request| action_id(request))
        .collect();
    let trade = trades.iter().find(|trade| takes.contains(&trade.claimant.order)).unwrap();
    let mut call = forgery.calls().find(|call| !call.records().is_empty()).unwrap().clone();
    let mut lie = call.records()[0].clone();
    (lie.at.group, lie.record) =
        (trade.offer.order.group, Record::Gone(vec![(trade.offer.order, 0)]));
    call.reply = Reply::Answer(vec![lie]);
    let forgery = forgery.with(Event::Posted { id: trade.claimant.order, early: true, call });
    assert!(check(&forgery.0).unwrap().to_string().contains("was refused early, and filled"));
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
fn a_lock_that_outlasts_an_early_refusal_is_caught() {
    let released_after = |release: Option<(u64, u64)>| {
        let mut forgery = Forgery::new();
        let refused = forgery.0.iter().find_map(|event| match event {
            Event::Posted { id, call, .. } => {
                let only_proof =
                    call.records().iter().all(|it| matches!(it.record, Record::Gone(_)));
                call.records().first().filter(|_| only_proof).map(|proof| (*id, proof.clone()))
            }
            _ => None,
        });
        let (id, mut found) = refused.unwrap();
        let owner = forgery.requests().find(|it| action_id(it) == id).unwrap().owner;
        forgery.0.retain(|event| {
            !matches!(event, Event::Posted { id: of, call, .. }
                if *of == id && call.records().iter().any(|it| it.record.answers() == Some(id)))
        });
        (found.at.group, found.at.height) = (id.group, u64::MAX);
        found.record = Record::Escrowed { id, owner, amount: 2, offer: None, claiming: true };
        let mut lock = vec![found.clone()];
        if let Some((ms, amount)) = release {
            (found.at.index, found.time) = (found.at.index + 1, found.time + ms);
            lock.push(Certified { record: Record::Released { order: id, owner, amount }, ..found });
        }
        for event in &mut forgery.0 {
            if let Event::History { account, group, records } = event
                && (*account, *group) == (owner, id.group)
            {
                records.retain(|it| !matches!(it.record,
                    Record::Escrowed { id: of, .. } | Record::Released { order: of, .. } if of == id));
                records.append(&mut lock);
            }
        }
        forgery.breaks("pending at most 10 s")
    };
    let releases = [Some((50, 2)), Some((50, 1)), Some((10_001, 2)), None];
    assert_eq!(releases.map(released_after), [false, true, true, true]);
}

#[test]
fn a_book_that_stays_crossed_is_caught() {
    let mut forgery = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.limit.price = 1000;
        }
    });
    let closes = forgery.lists().flatten().filter(|it| matches!(it.record, Record::Closed { .. }));
    closes.for_each(|it| it.time += 11_000);
    assert!(forgery.breaks("crossed books clear"));
}

#[test]
fn a_claim_that_passes_a_better_or_an_older_offer_is_caught() {
    let report = |forgery: Forgery| check(&forgery.0).unwrap().to_string();
    let upside_down = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.limit.price = 5000 - order.limit.price;
        }
    });
    assert!(report(upside_down).contains("and passed"));
    let mut newest_first = Forgery::new();
    for found in newest_first.lists().flatten() {
        if let Record::Escrowed { .. } = found.record {
            // All receipts move below the first commit, in the opposite order.
            (found.at.height, found.at.index) =
                (0, u32::MAX - (found.at.height as u32 * 1024 + found.at.index));
        }
    }
    assert!(report(newest_first).contains("and passed"));
}

#[test]
fn an_ioc_that_leaves_a_free_offer_is_caught() {
    let forgery = Forgery::new().resign(|action| match action {
        Action::Place(order) if order.tif == Tif::Ioc => order.limit.lots += 1,
        _ => {}
    });
    assert!(check(&forgery.0).unwrap().to_string().contains("came up short"));
}

#[test]
fn a_contest_without_a_winner_is_caught_unless_a_fault_explains_it() {
    let all_lose = |reason, fault: bool| {
        let mut forgery = Forgery::new();
        let claims = forgery.0.iter().find_map(|event| match event {
            Event::Contest { claims, .. } => Some(claims.clone()),
            _ => None,
        });
        let claims = claims.unwrap();
        // The real run may have been on a slow machine.
        forgery.0.retain(|event| !matches!(event, Event::Read { query: Query::Health, .. }));
        for found in forgery.answers() {
            if let Record::Completed { id, owner, .. } | Record::Refused { id, owner, .. } =
                found.record
                && claims.contains(&id)
            {
                found.record = Record::Refused { id, owner, reason };
            }
        }
        let to_ms = claims[0].admit_by;
        forgery
            .0
            .extend(fault.then(|| Event::Outage(Outage { from_ms: 0, to_ms, groups: vec![] })));
        let won = |it: &Certified| matches!(&it.record, Record::Filled { terms, .. } if claims.contains(&terms.trades[0].claimant.order));
        forgery.without(won).breaks("one rival wins")
    };
    assert!(all_lose(Reason::Contended, false));
    assert!(!all_lose(Reason::Contended, true));
    assert!(all_lose(Reason::NotEnoughOffered, true));
}

#[test]
fn sweeps_that_wait_for_each_other_are_caught() {
    let (held, refused) = (Claim::Reserved(1), Claim::Refused(Reason::Contended));
    // Each offer's claims, as a sweep, its result and the time.
    let is_ring = |chains: &[&[(u16, Claim, u64)]]| {
        let mut forgery = Forgery::new();
        let model = forgery.pick(|it| Some(it.clone()));
        let offers = forgery.0.iter_mut().find_map(|event| match event {
            Event::Contest { offers, claims } if claims.len() == 2 => Some(offers),
            _ => None,
        });
        let offers = offers.unwrap();
        let mut third = offers[0];
        third.tag.0[0] ^= 1;
        offers.push(third);
        for (offer, chain) in offers.clone().into_iter().zip(chains) {
            let claim = |&(home, result, time): &(u16, Claim, u64)| {
                let fill = FillId { home, sequence: 1 };
                let record = Record::Claimed { offer, place: 0, previous: None, fill, result };
                Certified { record, time, ..model.clone() }
            };
            forgery.0.push(Event::Claims { offer, records: chain.iter().map(claim).collect() });
        }
        forgery.breaks("no deadlock")
    };
    // One of sweeps 0 and 1 holds the offer, and the other queues from `from` until it gets `end` at `to`.
    let wait = |sweep: u16, from, to, end| {
        [(1 - sweep, held, 0), (sweep, Claim::Queued, from), (sweep, end, to)]
    };
    let (first, second) = (wait(1, 100, 1100, refused), wait(0, 200, 1200, refused));
    assert!(is_ring(&[&first, &second]));
    assert!(!is_ring(&[&first, &wait(0, 200, 1200, held)]));
    assert!(is_ring(&[&wait(1, 100, 200, refused), &second]));
    assert!(!is_ring(&[&wait(1, 100, 199, refused), &second]), "the holder had already failed");
    assert!(is_ring(&[&first, &wait(0, 30_200, 31_200, refused)]), "one group's time lags");
    assert!(is_ring(&[&first, &second, &[(1, refused, 50)]]), "the holder ignored its refusal");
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

#[test]
fn an_order_by_a_revoked_key_is_caught() {
    let mut forgery = Forgery::new();
    let revoked = forgery.requests().find_map(|request| match request.actions[0].1 {
        Action::RevokeKey { key } => Some(key),
        _ => None,
    });
    let request = forgery.requests().find(|it| it.signer == revoked).unwrap();
    let (id, owner) = (action_id(request), request.owner);
    let mut found = forgery.answers().find(|it| it.record.answers() == Some(id)).unwrap().clone();
    found.record = Record::Escrowed { id, owner, amount: 1, offer: None, claiming: false };
    let history = Event::History { account: owner, group: id.group, records: vec![found] };
    assert!(forgery.with(history).breaks("revoked means revoked"));
}

#[test]
fn a_switch_that_fires_early_or_late_is_caught() {
    let fired = |edit: fn(&mut Certified)| {
        let mut forgery = Forgery::new();
        let by_switch = |it: &&mut Certified| {
            matches!(it.record, Record::Closed { cause: Cause::DeadMansSwitch, .. })
        };
        forgery.lists().flatten().filter(by_switch).for_each(edit);
        forgery.breaks("the switch fires")
    };
    assert!(fired(|it| it.time -= 500));
    assert!(fired(|it| it.at.height += 1_000_000));
}

#[test]
fn a_group_whose_time_leaps_ahead_is_caught() {
    let leap = change!(Certified { time, record: Record::Reading { .. }, .. } => *time += 5000);
    assert!(Forgery::new().edit_answer(leap).breaks("time is not ahead"));
}

#[test]
fn a_self_trade_or_a_post_only_taker_is_caught() {
    let own = change!(Record::Filled { terms, stage: Stage::Settled, .. } => terms.trades[0].offer.owner = terms.trades[0].claimant.owner);
    assert!(Forgery::new().edit(own).breaks("no barred trade"));
    let passive = Forgery::new().resign(|action| {
        if let Action::Place(order) = action {
            order.tif = Tif::PostOnly;
        }
    });
    assert!(passive.breaks("no barred trade"));
}

#[test]
fn a_refusal_as_out_of_reach_is_caught_unless_a_fault_ended_within_10_s() {
    let refused = |fault_ended_ms_before: u64| {
        let mut forgery = Forgery::new();
        // The real run may have been on a slow machine.
        forgery.0.retain(|event| !matches!(event, Event::Read { query: Query::Health, .. }));
        let completed = |it: &mut Certified| match it.record {
            Record::Completed { id, owner, .. } => Some((id, owner)),
            _ => None,
        };
        let (id, owner) = forgery.answers().find_map(completed).unwrap();
        for found in forgery.answers().filter(|it| it.record.answers() == Some(id)) {
            found.record = Record::Refused { id, owner, reason: Reason::GroupUnreachable };
        }
        let sent = forgery.0.iter().filter_map(|event| match event {
            Event::Posted { id: of, call, .. } if *of == id => Some(call.sent_us / 1000),
            _ => None,
        });
        let to_ms = sent.min().unwrap() - fault_ended_ms_before;
        let outage = Outage { from_ms: to_ms - 25_000, to_ms, groups: Vec::new() };
        forgery.with(Event::Outage(outage)).breaks("groups are in reach")
    };
    assert_eq!([10_000, 10_001, 30_000].map(refused), [false, true, true]);
}

#[test]
fn time_may_be_ahead_only_by_a_step_that_all_clocks_have_taken() {
    let ahead = |at_ms, by_ms| {
        let leap = change!(Certified { time, record: Record::Reading { .. }, .. } => *time += 9000);
        let forgery = Forgery::new().edit_answer(leap);
        forgery.with(Event::Stepped { at_ms, by_ms }).breaks("time is not ahead")
    };
    assert_eq!([ahead(0, 8000), ahead(0, 4000), ahead(u64::MAX, 8000)], [false, true, true]);
}
