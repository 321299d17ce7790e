//! What the client knows of one broker: its connection, and how it has behaved.

use super::pace::{MS, SECOND};
use harbourline_types::{ClientMessage, GroupId, Micros, PeerId};

/// How long a connection may take to say Welcome, which is three round trips.
pub const WELCOME_WITHIN: Micros = 8 * SECOND;
/// How long it may stay mute before it is dialled again.
const GIVE_UP_AFTER: Micros = 4 * SECOND;
const FIRST_REDIAL: Micros = 100 * MS;
const LONGEST_REDIAL: Micros = 2 * SECOND;
const PING_WHEN_IDLE: Micros = 5 * SECOND;
const PING_UNTIL_READY: Micros = 250 * MS;
/// A broker that has been sent something is pinged after three times its mean silence, plus this.
const SILENCE_MARGIN: Micros = 30 * MS;
const FIRST_SILENCE: Micros = 40 * MS;
/// A ping may take twice as long as recent ones did, plus this.
const PING_MARGIN: Micros = 60 * MS;
/// A broker is blamed for a ping that takes this much more than twice another's.
const TIMING_MARGIN: Micros = 250 * MS;
/// The time for which a broker is avoided doubles with each failure, from 1 s up to 64 s.
const MOST_STRIKES: u32 = 7;
const FORGIVE_AFTER: Micros = 300 * SECOND;
/// Prompt answers in a row that end a trial.
const TRIALS: u32 = 4;

#[derive(Clone, Copy, PartialEq)]
enum Link {
    Down { dial_at: Micros },
    Dialling { since: Micros },
    Up { ready: bool },
}

/// A broker that has failed gets no work before `from`, and then one job at a time.
#[derive(Clone, Copy)]
struct Trial {
    from: Micros,
    passed: u32,
}

/// A ping that is timed to its own answer, where other pings end with any frame.
#[derive(Clone, Copy)]
pub struct Timing {
    pub sent: Micros,
    took: Option<Micros>,
}

impl Timing {
    /// Whether `other` was sent no earlier, and was far quicker.
    pub fn lost_to(self, other: Timing) -> bool {
        let times = self.took.zip(other.took).filter(|_| other.sent >= self.sent);
        times.is_some_and(|(own, other)| own > 2 * other + TIMING_MARGIN)
    }
}

/// What a broker's timers call for.
#[derive(PartialEq)]
pub enum Due {
    Nothing,
    Dial,
    HangUp,
    /// It has just proved mute.
    Desert,
}

pub struct Broker {
    link: Link,
    redial: Micros,
    /// Counts connections. What was sent on an earlier one may be lost.
    pub session: u32,
    heard: Micros,
    /// When it was first sent something after that.
    asked: Option<Micros>,
    mean_silence: Micros,
    pinged: Option<Micros>,
    /// The longest that recent pings took. A third of the dial stands for the first.
    ping_time: Micros,
    pub timing: Option<Timing>,
    /// When it last sent records.
    pub delivered: Micros,
    /// When the latest job that it answered promptly was sent.
    proven: Micros,
    /// It has sent no records since it was sent a job that is now overdue. That is held against it
    /// until it does, or else until this time.
    doubted: Option<Micros>,
    /// It has not answered a ping.
    mute: bool,
    trial: Option<Trial>,
    strikes: u32,
    struck_at: Micros,
    /// Until then it is remembered that it neither served nor denied what others had denied.
    pub waited_out_until: Micros,
    /// Whether the caller named it, so that it stays in the pool.
    pub chosen: bool,
    /// The seat that it says it serves from, if it is reached by URL.
    pub claimed_seat: Option<PeerId>,
    /// The groups for which it says that orders wait for room.
    pub crowded: Vec<GroupId>,
    pub outbox: Vec<ClientMessage>,
}

impl Broker {
    pub fn new(chosen: bool) -> Broker {
        Broker {
            link: Link::Down { dial_at: 0 },
            redial: FIRST_REDIAL,
            session: 0,
            heard: 0,
            asked: None,
            mean_silence: FIRST_SILENCE,
            pinged: None,
            ping_time: 0,
            timing: None,
            delivered: 0,
            proven: 0,
            doubted: None,
            mute: false,
            trial: None,
            strikes: 0,
            struck_at: 0,
            waited_out_until: 0,
            chosen,
            claimed_seat: None,
            crowded: Vec::new(),
            outbox: Vec::new(),
        }
    }

    pub fn is_connected(&self) -> bool {
        !matches!(self.link, Link::Down { .. })
    }

    /// Whether two connections in a row have failed, and it has none now.
    pub fn is_absent(&self) -> bool {
        !matches!(self.link, Link::Up { .. }) && self.redial >= 4 * FIRST_REDIAL
    }

    pub fn is_on_first_dial(&self) -> bool {
        self.session == 0 && matches!(self.link, Link::Dialling { .. })
    }

    /// Whether it takes messages.
    pub fn is_ready(&self) -> bool {
        self.link == Link::Up { ready: true }
    }

    pub fn is_crowded(&self, group: GroupId) -> bool {
        self.crowded.contains(&group) && self.is_ready() && !self.mute
    }

    pub fn is_mute(&self) -> bool {
        self.mute
    }

    /// Whether nothing is proved against it.
    pub fn is_sound(&self) -> bool {
        self.is_ready() && !self.mute && self.trial.is_none()
    }

    pub fn has_delivered_since(&self, sent: Micros) -> bool {
        self.delivered > sent
    }

    /// Whether it is sound, and has answered a job that was sent no earlier than `sent`.
    pub fn has_worked_since(&self, sent: Micros) -> bool {
        self.is_sound() && self.proven >= sent
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some()
    }

    /// Whether nothing is even suspected.
    pub fn is_well(&self) -> bool {
        self.is_sound() && self.doubted.is_none()
    }

    /// Whether it is sound, or was dialled so lately that it may soon be.
    pub fn is_promising(&self, now: Micros, patience: Micros) -> bool {
        self.is_sound()
            || self.trial.is_none()
                && match self.link {
                    Link::Dialling { since } => self.session == 0 && now < since + 2 * patience,
                    Link::Down { dial_at } => dial_at == 0,
                    Link::Up { .. } => false,
                }
    }

    /// Takes the one job of a trial, if it is time for one.
    pub fn begin_trial(&mut self, now: Micros) -> bool {
        let alive = self.is_ready() && !self.mute && self.doubted.is_none();
        let trial = self.trial.as_mut().filter(|trial| alive && trial.from <= now);
        trial.map(|trial| trial.from = now + 4 * SECOND).is_some()
    }

    /// It answered promptly a job that was first sent at `sent`.
    pub fn served(&mut self, sent: Micros, now: Micros) {
        self.proven = self.proven.max(sent);
        if let Some(trial) = self.trial.as_mut().filter(|_| sent > self.struck_at) {
            *trial = Trial { from: now, passed: trial.passed + 1 };
            self.trial = self.trial.filter(|trial| trial.passed < TRIALS);
        }
    }

    /// It failed a job that was sent at `sent`. Returns false if that is old news.
    pub fn strike(&mut self, sent: Micros, now: Micros) -> bool {
        if self.strikes > 0 && sent <= self.struck_at {
            return false;
        }
        let earlier = if now > self.struck_at + FORGIVE_AFTER { 0 } else { self.strikes };
        (self.strikes, self.struck_at) = ((earlier + 1).min(MOST_STRIKES), now);
        self.trial = Some(Trial { from: now + (SECOND << (self.strikes - 1)), passed: 0 });
        true
    }

    /// A job that was sent at `sent` is overdue.
    pub fn doubt(&mut self, sent: Micros, now: Micros) {
        if self.is_ready() && !self.has_delivered_since(sent) {
            self.doubted = Some(now + 2 * (now - sent).min(SECOND));
        }
        if self.is_ready() && self.heard <= sent {
            self.ping(now);
        }
    }

    /// It has sent records. Pings alone prove little, since a censor answers those.
    pub fn delivered(&mut self, now: Micros) {
        (self.delivered, self.doubted) = (now, None);
    }

    /// Sends a timed ping, unless the last is still unanswered.
    pub fn begin_timing(&mut self, now: Micros) {
        if self.is_ready() && self.timing.is_none_or(|last| last.took.is_some()) {
            self.timing = Some(Timing { sent: self.pinged.unwrap_or(now), took: None });
            self.outbox.extend(self.pinged.is_none().then_some(ClientMessage::Ping));
        }
    }

    /// Gives the timing that a Welcome has just ended, if any.
    pub fn end_timing(&mut self, now: Micros) -> Option<Timing> {
        let timing = self.timing.as_mut().filter(|timing| timing.took.is_none())?;
        timing.took = Some(now - timing.sent);
        Some(*timing)
    }

    fn ping(&mut self, now: Micros) {
        if self.pinged.is_none() {
            self.pinged = Some(now);
            self.outbox.push(ClientMessage::Ping);
        }
    }

    /// What is in the outbox is leaving.
    pub fn flushed(&mut self, now: Micros) {
        if !self.outbox.is_empty() {
            self.asked.get_or_insert(now);
            self.outbox.clear();
        }
    }

    pub fn heard(&mut self, now: Micros) {
        if let Link::Dialling { since } = self.link {
            self.ping_time = (now - since) / 3;
        }
        // Anything longer was a pause, and says nothing of the link.
        let took = |since: Micros| Some(now - since).filter(|took| *took < SECOND);
        if let Some(silence) = self.asked.take().and_then(took) {
            self.mean_silence = (7 * self.mean_silence + silence) / 8;
        }
        if let Some(took) = self.pinged.and_then(took) {
            self.ping_time = took.max(self.ping_time * 7 / 8);
        }
        (self.heard, self.pinged, self.mute) = (now, None, false);
    }

    pub fn welcomed(&mut self, ready: bool) {
        if self.is_absent() {
            self.waited_out_until = 0;
        }
        if self.is_connected() {
            self.link = Link::Up { ready };
        }
    }

    pub fn closed(&mut self, now: Micros) {
        if let Link::Up { ready: true } = self.link {
            self.redial = FIRST_REDIAL;
        }
        self.link = Link::Down { dial_at: now + self.redial };
        self.redial = (2 * self.redial).min(LONGEST_REDIAL);
        (self.asked, self.pinged, self.doubted, self.mute) = (None, None, None, false);
        self.timing = None;
        self.session += 1;
        self.crowded.clear();
        self.outbox.clear();
    }

    pub fn stay_down_until_trial(&mut self) {
        if let (Link::Down { dial_at }, Some(trial)) = (&mut self.link, self.trial) {
            *dial_at = trial.from.max(*dial_at);
        }
    }

    pub fn last_heard(&self) -> Micros {
        self.heard
    }

    /// When [`Broker::tick`] next has something to do. `any_heard` is when any broker last spoke:
    /// if none has since the ping, the trouble may be at this end, and the wait is the longer one.
    pub fn wake(&self, patience: Micros, any_heard: Micros) -> Micros {
        match (self.link, self.pinged) {
            (Link::Down { dial_at }, _) => dial_at,
            (Link::Dialling { since }, _) => since + WELCOME_WITHIN,
            (_, Some(pinged)) if self.mute => pinged + GIVE_UP_AFTER,
            (_, Some(pinged)) if any_heard <= pinged => pinged + patience,
            (_, Some(pinged)) => pinged + patience.min(2 * self.ping_time + PING_MARGIN),
            (Link::Up { ready: true }, None) => match self.asked {
                Some(asked) => asked + 3 * self.mean_silence + SILENCE_MARGIN,
                None => self.heard + PING_WHEN_IDLE,
            },
            (Link::Up { ready: false }, None) => self.heard + PING_UNTIL_READY,
        }
    }

    pub fn tick(&mut self, now: Micros, patience: Micros, any_heard: Micros) -> Due {
        self.doubted = self.doubted.filter(|until| now < *until);
        match self.link {
            _ if now < self.wake(patience, any_heard) => Due::Nothing,
            Link::Down { .. } => {
                self.link = Link::Dialling { since: now };
                Due::Dial
            }
            Link::Up { .. } if self.pinged.is_none() => {
                self.ping(now);
                Due::Nothing
            }
            Link::Up { .. } if !self.mute => {
                self.mute = true;
                Due::Desert
            }
            _ => Due::HangUp,
        }
    }
}
