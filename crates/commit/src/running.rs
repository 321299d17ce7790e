//! Keeps a group from counting its own stalls and backlogs against the groups that it waits for (F6).

use crate::limits::RESEND_MS;
use harbourline_types::Millis;
use serde::{Deserialize, Serialize};

/// The group's time, less its stalls.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RunningTime {
    /// What its stalls came to by the last commit.
    stalled: Millis,
    /// The running time at which the last of them came.
    woke_at: Millis,
    /// When the streams next wanted a commit, as of then. They always do while a message is unacknowledged.
    due: Option<Millis>,
}

impl RunningTime {
    /// A commit that is later than a stream waits between its repeats shows a stall, since it fell due.
    pub fn at(&self, now: Millis) -> Millis {
        let ran_until = self.due.filter(|due| now > due.saturating_add(RESEND_MS)).unwrap_or(now);
        ran_until.saturating_sub(self.stalled)
    }

    /// The running time at which the last stall came, as of the commit of `now`.
    pub fn woke_at(&self, now: Millis) -> Millis {
        if now - self.at(now) > self.stalled { self.at(now) } else { self.woke_at }
    }

    /// The group time at which this clock will show `running`, if there is no further stall.
    pub fn group_time(&self, running: Millis) -> Millis {
        running.saturating_add(self.stalled)
    }

    /// Ends the commit of `now`, after which the streams have a timer at the running time `next`.
    pub fn end_commit(&mut self, now: Millis, next: Option<Millis>) {
        (self.woke_at, self.stalled) = (self.woke_at(now), now - self.at(now));
        self.due = next.map(|next| self.group_time(next).max(now));
    }
}

/// Another group's clock, by which this one tells that it hears that group late.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lead {
    /// The latest time that the other has told.
    told: Millis,
    /// Its time and this group's, when it last acknowledged anything promptly.
    in_step: Option<(Millis, Millis)>,
}

impl Lead {
    /// Whether what the other said at its time `told` is new, and has been held up. Its later acknowledgements
    /// are then held up too, perhaps by this group's own backlog.
    pub fn is_stale(&mut self, told: Millis, now: Millis, is_prompt: bool) -> bool {
        let is_new = told > self.told;
        self.told = self.told.max(told);
        if is_prompt {
            self.in_step = Some((told, now));
        }
        is_new && self.delay(told, now) >= RESEND_MS
    }

    /// How much longer than usual it took to hear what the other said at its time `told`.
    pub fn delay(&self, told: Millis, now: Millis) -> Millis {
        let (theirs, ours) = self.in_step.unwrap_or((told, now));
        now.saturating_sub(ours).saturating_sub(told.saturating_sub(theirs))
    }
}
