//! Paces the second copies to a group that has been overloaded, and the questions about fates.
//!
//! A surge leaves as many of these as it was too large. Sent as they fall due, they would bring it
//! back. So only a window of them is under way, which is as wide as the group answers promptly.

use super::Core;
use super::jobs::{Body, Job, Wait, Work};
use super::pace::MS;
use super::retry::LONGEST_GAP;
use harbourline_types::{GroupId, Micros, PeerId};
use std::collections::BTreeSet;

const NARROWEST: usize = 8;
const WIDEST: usize = 2048;
/// An answer is prompt if it takes no more than this beyond twice the quickest commit.
const PROMPT: Micros = 200 * MS;
/// The window moves by one for this many answers.
const STEPS: usize = 2;

/// What a follow-up is for, in the order in which they go.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Errand {
    /// A cancel or its like, which can still run.
    Protect,
    Repeat,
    /// The fate of a request whose time has passed.
    AskFate,
    /// The same, once the ledger has forgotten it. That leads to a search of history, which would
    /// make all after it as late.
    Search,
}

/// How long a request waited for its answer. The least of these is the best measure of a commit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Timing {
    /// From its only copy, so it spans a commit.
    Whole(Micros),
    /// From one of several. An earlier one may have done the work.
    Partial(Micros),
}

impl Timing {
    fn wait(self) -> Micros {
        let (Timing::Whole(wait) | Timing::Partial(wait)) = self;
        wait
    }
}

/// The follow-ups for one group, by job.
#[derive(Default)]
pub struct FollowUps {
    due: BTreeSet<(Errand, u64)>,
    under_way: BTreeSet<u64>,
    /// Those of them that protect. They have a window of their own, which no order can fill.
    protecting: BTreeSet<u64>,
    /// How far the window is beyond its narrowest, in steps.
    width: usize,
    quickest: Option<Timing>,
}

impl FollowUps {
    /// Job `number` is due. If a copy of it was under way, that was too much.
    pub fn push(&mut self, number: u64, errand: Errand) {
        if self.release(number) {
            self.width = self.width.saturating_sub(STEPS);
        }
        self.due.insert((errand, number));
    }

    /// The next job, if there is room for it, with the errand that it had when it fell due.
    fn pop(&mut self) -> Option<(Errand, u64)> {
        self.is_due().then(|| self.due.pop_first())?
    }

    pub fn is_due(&self) -> bool {
        self.due.first().is_some_and(|(errand, _)| {
            let rivals =
                if *errand == Errand::Protect { &self.protecting } else { &self.under_way };
            rivals.len() < NARROWEST + self.width / STEPS
        })
    }

    fn begin(&mut self, number: u64, errand: Errand) {
        self.under_way.insert(number);
        self.protecting.extend((errand == Errand::Protect).then_some(number));
    }

    /// The group has answered request `number`, which may be no follow-up.
    pub fn answered(&mut self, number: u64, timing: Timing) {
        let quickest = *self.quickest.insert(self.quickest.map_or(timing, |it| it.min(timing)));
        let is_prompt = timing.wait() <= 2 * quickest.wait() + PROMPT;
        if self.under_way.contains(&number) {
            self.width = match !self.due.is_empty() && is_prompt {
                true => (self.width + 1).min(WIDEST * STEPS),
                false => self.width.saturating_sub(1),
            };
        }
    }

    /// Job `number` has ended, or has no copy to wait for. Says whether it had a place.
    pub fn release(&mut self, number: u64) -> bool {
        self.protecting.remove(&number);
        self.under_way.remove(&number)
    }
}

impl Core {
    /// What the job's next copy is for, if it is a request that has met an overload of its group.
    pub(super) fn errand(&self, job: &Job) -> Option<Errand> {
        let Work::Request { open, body, .. } = &job.work else { return None };
        let agreed_at = self.jobs.budgets.get(&job.group)?.overloaded_at?;
        let admit_by = open.iter().map(|id| id.admit_by).max()?;
        let late_by = self.group_time(self.now, job.group).saturating_sub(admit_by);
        (job.first_sent < agreed_at + LONGEST_GAP).then(|| match body {
            _ if late_by > self.genesis.timings.fate_retention_ms => Errand::Search,
            _ if late_by > 0 => Errand::AskFate,
            Body::Plain(it) | Body::ToSeal(it) if it.request.is_protective() => Errand::Protect,
            _ => Errand::Repeat,
        })
    }

    /// Moves the window for the answer of `by` to job `number`. Only requests count: a broker can
    /// serve history in a millisecond, however far away the group is.
    pub(super) fn time_follow_ups(&mut self, number: u64, by: PeerId) {
        let Some(job @ Job { work: Work::Request { .. }, .. }) = self.jobs.table.get(&number)
        else {
            return;
        };
        let Some(attempt) = job.attempts.iter().find(|it| it.peer == by) else { return };
        let wait = self.now.monotonic - attempt.at;
        let timing = if job.sends == 1 { Timing::Whole(wait) } else { Timing::Partial(wait) };
        self.follow_ups(job.group).answered(number, timing);
    }

    /// Sends as many as the windows have room for.
    pub(super) fn send_follow_ups(&mut self) {
        let due = self.jobs.budgets.iter().filter(|(_, budget)| budget.follow_ups.is_due());
        for group in due.map(|(group, _)| *group).collect::<Vec<_>>() {
            while let Some((then, number)) = self.follow_ups(group).pop() {
                let job = self.jobs.table.get(&number).filter(|job| job.wait == Wait::Window);
                match job.map(|job| self.errand(job)) {
                    None => {}
                    Some(Some(errand)) if errand > then => {
                        self.follow_ups(group).push(number, errand)
                    }
                    Some(_) => {
                        self.follow_ups(group).begin(number, then);
                        self.resend(number);
                    }
                }
            }
        }
    }

    pub(super) fn follow_ups(&mut self, group: GroupId) -> &mut FollowUps {
        &mut self.jobs.budgets.entry(group).or_default().follow_ups
    }
}
