//! The entries whose fence or delay has yet to pass (D10). They cost the line nothing meanwhile.

use super::Waiter;
use crate::Wait;
use harbourline_types::{Millis, Side};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Early {
    /// By the numbers of their arrivals. One with no waiter here is in the line already.
    all: BTreeMap<u64, (Side, Option<Box<Waiter>>)>,
    /// Each is in one of these three. The first also has its time.
    by_fence: BTreeSet<(u64, u64, Millis)>,
    by_time: BTreeSet<(Millis, u64)>,
    ripe: BTreeSet<u64>,
    /// Those in the line whose waits are over, until their places have been looked at.
    ripe_in_line: BTreeSet<u64>,
    /// The stops of asks' switches, by the times that they carry.
    by_due: BTreeMap<(Millis, u64), Wait>,
    pub passed: Wait,
    /// The wait of each side's last end.
    pub last: [Wait; 2],
}

impl Early {
    pub fn has_passed(&self, wait: Wait) -> bool {
        wait.fence <= self.passed.fence && wait.until <= self.passed.until
    }

    pub fn has_ripe(&self) -> bool {
        !self.ripe.is_empty() || !self.ripe_in_line.is_empty()
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.by_time.first().map(|(time, _)| *time)
    }

    pub fn insert(&mut self, (number, side): (u64, Side), wait: Wait, waiter: Option<Waiter>) {
        let due = waiter.as_ref().and_then(|it| it.entry.due()).filter(|_| side == Side::Sell);
        self.by_due.extend(due.map(|due| ((due, number), wait)));
        self.all.insert(number, (side, waiter.map(Box::new)));
        self.file(number, wait);
    }

    fn file(&mut self, number: u64, wait: Wait) {
        if wait.fence > self.passed.fence {
            self.by_fence.insert((wait.fence, number, wait.until));
        } else if wait.until > self.passed.until {
            self.by_time.insert((wait.until, number));
        } else {
            self.ripe.insert(number);
        }
    }

    pub fn pass(&mut self, passed: Wait) {
        self.passed = passed;
        while let Some(&(fence, number, until)) = self.by_fence.first()
            && fence <= passed.fence
        {
            self.by_fence.pop_first();
            self.file(number, Wait { fence, until });
        }
        while let Some(&(until, number)) = self.by_time.first()
            && until <= passed.until
        {
            self.by_time.pop_first();
            self.ripe.insert(number);
        }
    }

    pub fn skip_delays(&mut self, side: Side) {
        let skipped = self.by_time.extract_if(.., |(_, number)| self.all[number].0 == side);
        self.ripe.extend(skipped.map(|(_, number)| number));
    }

    /// Ends the waits of the asks' switches that were due by `date`, and says whether there were any.
    pub fn hasten(&mut self, date: Millis) -> bool {
        for ((_, number), wait) in self.by_due.extract_if(..=(date, u64::MAX), |_, _| true) {
            self.by_fence.remove(&(wait.fence, number, wait.until));
            self.by_time.remove(&(wait.until, number));
            self.ripe.insert(number);
        }
        self.has_ripe()
    }

    /// The first whose wait is over, and that has yet to join the line.
    pub fn pop_ripe(&mut self) -> Option<Waiter> {
        while let Some(number) = self.ripe.pop_first() {
            match self.all.remove(&number) {
                Some((_, Some(waiter))) => {
                    waiter.entry.due().map(|due| self.by_due.remove(&(due, number)));
                    return Some(*waiter);
                }
                _ => _ = self.ripe_in_line.insert(number),
            }
        }
        None
    }

    pub fn take_ripe_in_line(&mut self) -> BTreeSet<u64> {
        std::mem::take(&mut self.ripe_in_line)
    }
}
