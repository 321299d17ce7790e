//! Learns from each answer how long answers take, and which brokers have failed.

use super::Core;
use super::jobs::{Attempt, Job, Purpose, Subject, Wait, Work};
use super::pace::SECOND;
use super::retry::LONGEST_GAP;
use harbourline_types::{GroupId, Micros, PeerId};
use std::cmp::Reverse;

/// A job that took longer met an outage, which says nothing of one broker or of the usual wait.
const OUTAGE: Micros = 8 * SECOND;

impl Core {
    /// Ends a job that `by` has answered, and draws the lessons.
    pub(super) fn answered(&mut self, number: u64, by: PeerId, subject: Subject) -> Option<Job> {
        let now = self.now.monotonic;
        let job = self.jobs.remove(number)?;
        self.note_reach(by, job.group);
        let patience = self.jobs.patience.of(job.work.effort());
        let budget = self.jobs.budgets.entry(job.group).or_default();
        let Some(winner) = job.attempts.iter().position(|a| a.peer == by) else { return Some(job) };
        let (asked, age) = (job.attempts[winner].at, now - job.first_sent);
        let is_back = budget.heard(asked, now);
        if now <= asked + patience {
            if job.sends == 1 {
                budget.answered();
            }
            if let Some(broker) = self.pool.get_mut(by) {
                broker.served(asked, now);
            }
        }
        if is_back {
            self.hasten(job.group);
        }
        if age < OUTAGE {
            match job.work {
                _ if asked != job.first_sent => {}
                Work::Request { claimed, .. } => self.jobs.patience.observe(claimed, age, now),
                // A survey goes to groups that the caller may never use, and a voucher waits for disks.
                Work::Read(_, Purpose::Survey | Purpose::Newcomer | Purpose::Vouch(_)) => {}
                Work::Read(..) => self.jobs.patience.observe(false, age, now),
                Work::Match(..) | Work::Fetch(..) => {}
            }
            let is_disproved = job.tests_overload && job.turned_away.is_none();
            let is_general =
                !is_disproved && self.jobs.overloaded_at.is_some_and(|at| now < at + LONGEST_GAP);
            for loser in &job.attempts[..winner] {
                self.outdone(loser, subject, patience, is_general);
            }
        }
        Some(job)
    }

    /// Cuts short the long gaps that jobs for `group` have come to in its silence.
    fn hasten(&mut self, group: GroupId) {
        let (now, jobs) = (self.now.monotonic, &mut self.jobs);
        for (number, job) in jobs.table.iter_mut().filter(|(_, job)| job.group == group) {
            if let (Wait::Until(due), Some(last)) = (job.wait, job.attempts.last()) {
                let due = due.min(now.max(last.at + jobs.patience.of(job.work.effort())));
                job.wait = Wait::Until(due);
                jobs.timers.push(Reverse((due, *number)));
            }
        }
    }

    /// A broker that was asked later has answered first. If all are slow they answer together, so
    /// the loser is blamed only if its own answer does not follow soon.
    fn outdone(&mut self, loser: &Attempt, subject: Subject, patience: Micros, is_general: bool) {
        let now = self.now.monotonic;
        match loser.excuse {
            Some(excuse) if excuse.is_overload() && is_general => {}
            Some(_) => self.pool.strike(loser.peer, loser.at, now),
            None => {
                let debt = self.jobs.take_number();
                self.jobs.debts.insert((loser.peer, subject), loser.at);
                self.jobs.debtors.insert(debt, (loser.peer, subject));
                self.jobs.debts_due.push(Reverse((now + patience / 2, debt)));
            }
        }
    }

    pub(super) fn collect_debts(&mut self) {
        let now = self.now.monotonic;
        while let Some(&Reverse((_, debt))) =
            self.jobs.debts_due.peek().filter(|due| due.0.0 <= now)
        {
            self.jobs.debts_due.pop();
            if let Some(debtor) = self.jobs.debtors.remove(&debt)
                && let Some(asked) = self.jobs.debts.remove(&debtor)
            {
                // One that has sent no records at all was not merely slower.
                match self.pool.get(debtor.0).is_some_and(|it| it.has_delivered_since(asked)) {
                    true => self.pool.blame(debtor.0, asked, now),
                    false => self.pool.strike(debtor.0, asked, now),
                }
            }
        }
    }
}
