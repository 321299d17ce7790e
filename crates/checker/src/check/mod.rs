//! Holds a record against each promise.

mod answers;
mod calm;
mod claims;
mod contests;
mod fills;
mod gone;
mod guards;
mod money;
mod orders;
mod priority;
mod reads;
mod restarts;
mod shelter;
mod summary;
mod timing;
mod view;

use crate::log::Event;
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

const GONE: &str = "gone means gone";
const SHELTER: &str = "markets are sheltered";
const PRIORITY: &str = "best offer first";
const REACH: &str = "groups are in reach";
const RESTARTS: &str = "answers outlive restarts";
/// No peer has to refuse early, a siege may be too weak, and a run may have no calm time or no restart from a
/// checkpoint. So a sound record may have nothing for these.
const OCCASIONAL: [&str; 4] = [GONE, SHELTER, REACH, RESTARTS];

/// Each check, under the name that docs/promises.md gives it.
const CHECKS: [(&str, Check); 30] = [
    ("answers are proven", answers::proven),
    ("one history", answers::one_history),
    ("once, as signed", answers::once_as_signed),
    (RESTARTS, restarts::answers_kept),
    ("no receipt lost", orders::no_receipt_lost),
    ("offers stay fillable", orders::stay_fillable),
    (GONE, gone::truly_gone),
    (SHELTER, shelter::sheltered),
    ("assets conserved", money::conserved),
    ("no double spend", money::no_double_spend),
    ("no overfill", fills::no_overfill),
    ("all legs or none", fills::all_or_none),
    ("no fill undone", fills::none_undone),
    ("nothing after a cancel", orders::nothing_after_cancel),
    ("revoked means revoked", guards::revoked_for_good),
    ("the switch fires", guards::switch_fires),
    ("claims in order", claims::in_order),
    (PRIORITY, priority::best_first),
    ("one rival wins", contests::one_wins),
    (REACH, calm::within_reach),
    ("no deadlock", contests::no_deadlock),
    ("limits kept", fills::limits_kept),
    ("no barred trade", fills::none_barred),
    ("no stale read", reads::current),
    ("pending at most 10 s", timing::pending),
    ("no lasting doubt", timing::doubt),
    ("crossed books clear", timing::crosses_clear),
    ("time is not ahead", timing::not_ahead),
    ("groups keep working", timing::groups_work),
    ("the network recovers", timing::recovers),
];

/// The verdict on a record.
pub struct Report {
    summary: String,
    pub checks: Vec<(&'static str, Tally)>,
}

/// Runs every check.
pub fn check(events: &[Event]) -> anyhow::Result<Report> {
    let view = View::new(events)?;
    let run = |(name, check): (&'static str, Check)| {
        let mut tally = Tally::default();
        check(&view, &mut tally);
        // A replay's network has no market for ladders.
        let optional = OCCASIONAL.contains(&name) || name == PRIORITY && !view.alone;
        if tally.checked == 0 && !optional {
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
        for (name, Tally { checked, breaches }) in &self.checks {
            let verdict = match (checked, breaches.len()) {
                (0, 0) => "did not arise".into(),
                (_, 0) => "ok".into(),
                (_, times) => format!("BROKEN {times} times"),
            };
            writeln!(f, "{name:<24} {checked:>9} checked  {verdict}")?;
            breaches.iter().take(SHOWN).try_for_each(|breach| writeln!(f, "    {breach}"))?;
        }
        Ok(())
    }
}
