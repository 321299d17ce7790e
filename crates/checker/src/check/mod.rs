//! Holds a record against each promise.

mod answers;
mod at_once;
mod book;
mod calm;
mod claims;
mod contests;
mod fills;
mod gone;
mod guards;
mod listings;
mod lists;
mod liveness;
mod money;
mod orders;
mod outages;
mod priority;
mod privacy;
mod reads;
mod reasons;
mod refusals;
mod restarts;
mod retries;
mod sessions;
mod steps;
mod stops;
mod succession;
mod summary;
mod timeline;
mod timers;
mod timing;
mod vetoes;
mod view;

use crate::log::Event;
use Arises::{Alone, Always, Private, Sometimes};
use std::fmt;
use view::View;

/// How many breaches of one promise are printed.
const SHOWN: usize = 5;

/// What one check found.
#[derive(Default)]
pub struct Tally {
    pub checked: u64,
    pub breaches: Vec<String>,
}

/// Counts one operation, and notes a breach unless the condition holds.
macro_rules! require {
    ($tally:expr, $holds:expr, $($text:tt)+) => {{
        $tally.checked += 1;
        let holds: bool = $holds;
        if !holds {
            $tally.breaches.push(format!($($text)+));
        }
    }};
}
use require;

type Check = fn(&View, &mut Tally);

/// Which sound records have something for a check. In those, having nothing is a breach.
#[derive(Clone, Copy)]
enum Arises {
    Always,
    /// Not beside a replay.
    Alone,
    /// Not in a test network.
    Private,
    /// It needs a choice of the peers, a fault or a calm time that a run may not have.
    Sometimes,
}

/// Each check of a promise in docs/promises.md, under the name that a report gives it.
const CHECKS: [(&str, Check, Arises); 66] = [
    ("answers are proven", answers::proven, Always),
    ("one history", answers::one_history, Always),
    ("once, as signed", answers::once_as_signed, Always),
    ("answers outlive restarts", restarts::answers_kept, Sometimes),
    ("a retry runs once", retries::run_once, Always),
    ("refusals change nothing", refusals::change_nothing, Always),
    ("answers tell all", refusals::tell_all, Always),
    ("nobody pays nobody", refusals::pay_somebody, Always),
    ("true at once", at_once::holds_at_once, Always),
    ("whole means whole", at_once::no_halves, Always),
    ("no receipt lost", orders::no_receipt_lost, Always),
    ("offers stay fillable", orders::stay_fillable, Always),
    ("gone means gone", gone::truly_gone, Sometimes),
    ("sweeps hide nothing", book::line::sweeps_hide_nothing, Alone),
    ("assets conserved", money::conserved, Always),
    ("no double spend", money::no_double_spend, Always),
    ("no overfill", fills::no_overfill, Always),
    ("all legs or none", fills::all_or_none, Always),
    ("no fill undone", fills::none_undone, Always),
    ("nothing after a cancel", orders::nothing_after_cancel, Always),
    ("cancel-all closes all", guards::cancel_all_waits, Always),
    ("stop means stop", stops::stop_means_stop, Always),
    ("offers expire", timers::offers_expire, Sometimes),
    ("revoked means revoked", guards::revoked_for_good, Always),
    ("the switch fires", guards::switch_fires, Always),
    ("a session's switch fires", sessions::switch_fires, Always),
    ("stops carry true times", vetoes::stops_are_due, Sometimes),
    ("vetoes have causes", vetoes::have_causes, Sometimes),
    ("claims in order", claims::in_order, Always),
    ("entered as signed", book::order::entered_as_signed, Alone),
    ("books keep real time", book::order::keeps_real_time, Alone),
    ("picks are on offer", book::picks::are_on_offer, Alone),
    ("picks settle", book::picks::all_settle, Alone),
    ("turns are kept", book::line::turns_are_kept, Sometimes),
    ("contended is true", book::line::contended_is_true, Alone),
    ("ends wait their turn", book::ends::wait_their_turn, Alone),
    ("ends close offers", book::ends::close_offers, Alone),
    ("waits have causes", book::waits::have_causes, Alone),
    ("best offer first", priority::best_first, Alone),
    ("no offer is passed", book::picks::none_passed, Alone),
    ("no needless shortfall", book::picks::gets_what_is_offered, Alone),
    ("lists are whole", lists::are_whole, Sometimes),
    ("reasons are true", reasons::are_true, Sometimes),
    ("escrow is exact", reasons::escrow_is_exact, Always),
    ("one rival wins", contests::one_wins, Always),
    ("dead heats are even", contests::heats_are_even, Sometimes),
    ("sweeps are retried", timers::sweeps_retried, Sometimes),
    ("groups are in reach", calm::within_reach, Sometimes),
    ("no deadlock", book::waits::no_deadlock, Alone),
    ("limits kept", fills::limits_kept, Always),
    ("no barred trade", fills::none_barred, Always),
    ("listings are obeyed", listings::obeyed, Sometimes),
    ("no stale read", reads::current, Always),
    ("accounts are private", privacy::kept, Private),
    ("pending at most 10 s", timing::pending, Always),
    ("every fill ends", timing::fills_end, Alone),
    ("every action ends", timing::actions_end, Alone),
    ("no lasting doubt", timing::doubt, Always),
    ("crossed books clear", timing::crosses_clear, Always),
    ("time is not ahead", timing::not_ahead, Always),
    ("history is whole", succession::history_is_whole, Alone),
    ("disputes can be proved", succession::can_be_proved, Sometimes),
    ("handovers as approved", succession::as_approved, Sometimes),
    ("retired keys mislead none", succession::retired_deceive_nobody, Sometimes),
    ("groups keep working", liveness::groups_work, Always),
    ("the network recovers", liveness::recovers, Always),
];

/// The verdict on a record.
pub struct Report {
    summary: String,
    pub checks: Vec<(&'static str, Tally)>,
}

/// Runs every check.
pub fn check(events: &[Event]) -> anyhow::Result<Report> {
    let view = View::new(events)?;
    let run = |(name, check, arises): (&'static str, Check, Arises)| {
        let mut tally = Tally::default();
        check(&view, &mut tally);
        let must_arise = match arises {
            Always => true,
            Alone => view.alone,
            Private => !view.genesis.test_network,
            Sometimes => false,
        };
        if tally.checked == 0 && must_arise {
            tally.breaches.push("the record has nothing to check this on".into());
        }
        (name, tally)
    };
    Ok(Report { summary: summary::of(&view), checks: CHECKS.map(run).into() })
}

impl Report {
    pub fn passed(&self) -> bool {
        self.checks.iter().all(|(_, tally)| tally.breaches.is_empty())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        writeln!(f, "{}", self.summary)?;
        // What is broken comes last, since a log may keep only its end.
        let mut checks = Vec::from_iter(&self.checks);
        checks.sort_by_key(|(_, tally)| !tally.breaches.is_empty());
        for (name, Tally { checked, breaches }) in checks {
            let verdict = match (checked, breaches.len()) {
                (0, 0) => "did not arise".into(),
                (_, 0) => "ok".into(),
                (_, times) => format!("BROKEN {times} times"),
            };
            writeln!(f, "{name:<25} {checked:>9} checked  {verdict}")?;
            breaches.iter().take(SHOWN).try_for_each(|breach| writeln!(f, "    {breach}"))?;
        }
        Ok(())
    }
}
