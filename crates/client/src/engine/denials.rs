//! Hears out the other listed brokers before a caller is told what some have denied. No denial can be
//! proved, and those that agree may all be liars.

use super::Core;
use super::broker::Broker;
use super::jobs::{Attempt, Excuse, Job, Wait, Work};
use super::pace::{MS, SECOND};
use super::retry::LONGEST_GAP;
use crate::Ticket;
use harbourline_types::{Micros, PeerId, Reason, Select};
use std::time::Duration;

/// The least that a slow broker gets to serve what others have denied, if the call has that long.
pub const SLOW_WITNESS: Micros = 5 * SECOND;
/// How often a job that has been denied looks whom it can ask.
pub const LOOK_EVERY: Micros = 100 * MS;
/// For this long after a broker was waited for in vain, it holds up no other call for its whole time.
const WAITED_OUT_FOR: Micros = 300 * SECOND;

impl Excuse {
    /// Whether it speaks of what was asked for, and not of the broker.
    pub fn is_denial(self) -> bool {
        !self.is_overload()
            && !matches!(self, Excuse::Misfit | Excuse::Rejected(Reason::CatchingUp))
    }
}

impl Job {
    fn attempt_at(&self, peer: PeerId) -> Option<&Attempt> {
        self.attempts.iter().find(|it| it.peer == peer)
    }

    fn is_denied_by(&self, peer: PeerId) -> bool {
        self.attempt_at(peer).and_then(|it| it.excuse).is_some_and(Excuse::is_denial)
    }

    /// What most of those that have denied it say.
    pub(super) fn commonest_denial(&self) -> Option<Excuse> {
        let denials =
            || self.attempts.iter().filter_map(|it| it.excuse).filter(|it| it.is_denial());
        denials().max_by_key(|denial| denials().filter(|other| other == denial).count())
    }

    /// When `broker` has had its time. One that is down may be back before the call ends. But every
    /// search ends in a denial, so a search waits for no such broker.
    fn gives_up_on(&self, broker: &Broker, now: Micros) -> Micros {
        let whole = self.hears_out_for.unwrap_or(SLOW_WITNESS);
        let is_search = matches!(&self.work, Work::Fetch(it, _) if matches!(it.select, Select::Mentions { .. }));
        self.first_sent
            + match is_search && broker.is_absent() || now < broker.waited_out_until {
                false => whole,
                true if broker.is_absent() => 0,
                true => whole.min(SLOW_WITNESS),
            }
    }
}

impl Core {
    /// Says how long the caller of a read or fetch waits. A denial is then told within that time.
    pub(crate) fn note_timeout(&mut self, ticket: Ticket, timeout: Duration) {
        let span = timeout.as_micros() as Micros / 5 * 4;
        self.jobs.table.entry(ticket.0).and_modify(|job| job.hears_out_for = Some(span));
    }

    /// Whether the job goes on in spite of `denial`. Its copies then go only to those that may yet serve it.
    pub(super) fn hears_out(&mut self, number: u64, denial: Excuse) -> bool {
        let now = self.now.monotonic;
        let Some(job) = self.jobs.table.get_mut(&number) else { return false };
        job.denial = Some(denial);
        let job = &self.jobs.table[&number];
        let (deniers, unheard): (Vec<_>, Vec<_>) =
            self.pool.iter().map(|it| it.0).partition(|peer| job.is_denied_by(*peer));
        let has_time =
            |peer: &PeerId| self.pool.get(*peer).is_some_and(|it| now < job.gives_up_on(it, now));
        let is_due = |peer: &PeerId| {
            let gap =
                |it: &Attempt| match it.excuse.is_none() && self.pool.holds(it.peer, it.session) {
                    true => LONGEST_GAP,
                    false => (it.at - job.first_sent).clamp(LOOK_EVERY, LONGEST_GAP),
                };
            self.pool.get(*peer).is_some_and(Broker::is_ready)
                && job.attempt_at(*peer).is_none_or(|it| now >= it.at + gap(it))
        };
        let goes_on = unheard.iter().any(has_time);
        let next = unheard
            .iter()
            .copied()
            .filter(|it| has_time(it) && is_due(it) && self.pool.may_reach(*it, now));
        let next = next.min_by_key(|peer| job.attempt_at(*peer).map(|it| it.at));
        let has_waited = now >= job.first_sent + SLOW_WITNESS;
        match next {
            _ if goes_on && matches!(job.wait, Wait::Broker | Wait::Signature) => {}
            Some(peer) => self.resend_to(number, peer),
            None if goes_on => self.put_off(number, LOOK_EVERY),
            None => {
                for peer in deniers {
                    self.pool.get_mut(peer).into_iter().for_each(|it| it.waited_out_until = 0);
                }
                for peer in unheard.into_iter().filter(|_| has_waited) {
                    let broker = self.pool.get_mut(peer).filter(|it| it.waited_out_until <= now);
                    broker.into_iter().for_each(|it| it.waited_out_until = now + WAITED_OUT_FOR);
                }
            }
        }
        goes_on
    }

    fn put_off(&mut self, number: u64, wait: Micros) {
        let due = self.now.monotonic + wait;
        self.jobs.table.entry(number).and_modify(|job| job.wait = Wait::Until(due));
        self.jobs.timers.push(std::cmp::Reverse((due, number)));
    }
}
