//! Tells a peer that has stopped from one whose ledger is slow.
//!
//! A peer that was asked for something, and has said nothing for unusually long, gets a ping. It
//! answers that without its ledger. One that does not is down, until it answers one promptly.
//! Links that are answering or unused carry no pings.

use crate::routing::ping_timeout::PingTimeout;
use crate::routing::scale::Scale;
use harbourline_flow::Due;
use harbourline_flow::Peak;
use harbourline_types::{Micros, PeerId};
use std::collections::BTreeMap;

/// A silence is unusual at some multiple of its link's mean. Each needless ping raises the
/// multiple by an eighth and time lowers it, which holds such pings to about three a second.
const LEAST_PERCENT: u64 = 200;
const MOST_PERCENT: u64 = 6_400;
const EASE_EVERY: Micros = 300_000;
/// Faults come together. For this long after one, a silence of a quarter the length is unusual.
const ALERT_FOR: Micros = 2_000_000;
const ALERTNESS: u64 = 4;
const LONGEST_SILENCE: Micros = 1_000_000;
/// Added to a link's mean silence, which may be next to nothing.
const SILENCE_MARGIN: Micros = 10_000;
/// The gaps between pings to a peer that is down, and when it is forgotten.
const LONGEST_GAP: Micros = 4_000_000;
const FORGET_AFTER: Micros = 120_000_000;
/// A peer that was away this long may not know yet that it is behind, so it is asked again.
const LONG_ABSENCE: Micros = 1_000_000;
const PROBATION: Micros = 500_000;
/// How often hearsay may cause a ping to one peer.
const SUSPICION_GAP: Micros = 250_000;

/// What the detector calls for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Send a ping that carries the present time.
    Ping,
    /// Said again with each ping, for as long as it holds.
    Down,
    Up,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Idle,
    /// It has said nothing since it was asked, at `since`.
    Asked {
        since: Micros,
    },
    /// Without `since`, the ping was on hearsay.
    Pinged {
        since: Option<Micros>,
    },
    Down {
        since: Micros,
    },
}

#[derive(Default)]
struct Watch {
    state: State,
    /// When the state calls for something, unless it is idle.
    due: Micros,
    pinged: Micros,
    connected: bool,
    mean_silence: Option<Micros>,
    slack: Peak,
    /// Until then it stays down, however it answers.
    banned_until: Micros,
    /// Whether its last answer to a ping was late.
    was_late: bool,
    /// Whether that answer was its first good one after a long absence.
    is_back: bool,
}

pub struct FailureDetector {
    watches: BTreeMap<PeerId, Watch>,
    timeout: PingTimeout,
    percent: u64,
    eased: Micros,
    alert_until: Micros,
    due: Due,
    verdicts: Vec<(PeerId, Verdict)>,
    pub pings: u64,
    pub downs: u64,
}

impl FailureDetector {
    /// `setting` is the least wait for the answer to a ping, on a network that is not quick.
    pub fn new(setting: Micros) -> FailureDetector {
        FailureDetector {
            watches: BTreeMap::new(),
            timeout: PingTimeout::new(setting),
            percent: LEAST_PERCENT,
            eased: 0,
            alert_until: 0,
            due: Due::default(),
            verdicts: Vec::new(),
            pings: 0,
            downs: 0,
        }
    }

    pub fn set_pace(&mut self, scale: Scale, hops: Micros) {
        (self.timeout.scale, self.timeout.hops) = (scale, hops);
    }

    pub fn stall(&self, now: Micros) -> Micros {
        self.timeout.stall.get(now)
    }

    fn enter(&mut self, peer: PeerId, state: State, due: Micros) {
        let watch = self.watches.entry(peer).or_default();
        (watch.state, watch.due) = (state, due);
        self.due.by(due);
    }

    /// Notes that `peer` was sent something that it should answer.
    pub fn asked(&mut self, now: Micros, peer: PeerId) {
        let watch = self.watches.entry(peer).or_default();
        if let State::Idle = watch.state {
            let usual =
                watch.mean_silence.unwrap_or(self.timeout.scale.of(self.timeout.least(now) / 2))
                    + self.timeout.scale.of(SILENCE_MARGIN);
            let wait = (usual * self.percent / 100).min(LONGEST_SILENCE);
            let wait = match now < self.alert_until {
                true => wait / ALERTNESS,
                false => self.timeout.scale.of(wait).max(wait / ALERTNESS),
            };
            self.enter(peer, State::Asked { since: now }, now + wait);
        }
    }

    /// The same for a member of this peer's group, which gets less time. There are only three, and
    /// what is found out about one spares every other group the wait.
    pub fn asked_mate(&mut self, now: Micros, peer: PeerId) {
        self.asked(now, peer);
        let Watch { state, due, .. } = self.watches[&peer];
        if let State::Asked { since } = state {
            let wait = (self.timeout.least(now) / 2).max(self.timeout.setting / 3);
            self.enter(peer, state, due.min(since + wait * self.percent / LEAST_PERCENT));
        }
    }

    /// Notes that a route has closed. Faults come together, so a quiet group's `mates` are asked now,
    /// and not only when an order has already met the faulty one.
    pub fn alert(&mut self, now: Micros, mates: impl Iterator<Item = PeerId>) {
        if now < std::mem::replace(&mut self.alert_until, now + ALERT_FOR) {
            return;
        }
        for watch in self.watches.values_mut() {
            if let State::Asked { since } = watch.state {
                watch.due = since + (watch.due - since) / ALERTNESS;
            }
        }
        self.due.by(now);
        for mate in mates {
            if let State::Idle | State::Asked { .. } = self.watches.entry(mate).or_default().state {
                self.ping(now, mate, State::Pinged { since: None });
            }
        }
    }

    /// Pings `peer` at once, because others act as if it had stopped.
    pub fn suspect(&mut self, now: Micros, peer: PeerId) {
        let watch = self.watches.entry(peer).or_default();
        if matches!(watch.state, State::Idle | State::Asked { .. })
            && now >= watch.pinged + SUSPICION_GAP
        {
            self.ping(now, peer, State::Pinged { since: None });
        }
    }

    /// The same for a member of this peer's group that has let a round go by. With that against it, a
    /// ping gets only the time that the network takes, or that it needs itself if it is farther.
    pub fn missed_round(&mut self, now: Micros, peer: PeerId) {
        self.suspect(now, peer);
        let Watch { state, due, pinged, slack, .. } = self.watches[&peer];
        if let State::Pinged { .. } = state {
            let wait = (self.timeout.hops + self.stall(now)).max(slack.get(now) * 2 / 3);
            self.enter(peer, state, due.min(pinged + wait));
        }
    }

    /// Notes a sign of life. During an alert a ping needs its own answer, since a peer that delays
    /// everything is never silent.
    pub fn heard(&mut self, now: Micros, peer: PeerId) {
        let is_pinged = |watch: &Watch| matches!(watch.state, State::Pinged { .. });
        if now >= self.alert_until || !self.watches.get(&peer).is_some_and(is_pinged) {
            self.end_silence(now, peer);
        }
    }

    fn end_silence(&mut self, now: Micros, peer: PeerId) {
        let Some(watch) = self.watches.get_mut(&peer) else { return };
        let since = match watch.state {
            State::Idle | State::Down { .. } => return,
            State::Asked { since } => Some(since),
            State::Pinged { since: None } => None,
            State::Pinged { since } => {
                let steps = ((now - self.eased) / EASE_EVERY).min(32);
                let eased = (0..steps).fold(self.percent, |percent, _| percent * 8 / 9);
                self.percent = (eased * 9 / 8).clamp(LEAST_PERCENT, MOST_PERCENT);
                self.eased = now - (now - self.eased) % EASE_EVERY;
                since
            }
        };
        if let Some(silence) = since.map(|since| (now - since).min(LONGEST_SILENCE)) {
            watch.mean_silence = Some((watch.mean_silence.unwrap_or(silence) * 7 + silence) / 8);
        }
        watch.state = State::Idle;
    }

    /// Notes the answer to the ping that was sent at `sent`.
    pub fn ponged(&mut self, now: Micros, peer: PeerId, sent: Micros, ready: bool) {
        self.end_silence(now, peer);
        let Some(watch) = self.watches.get_mut(&peer).filter(|w| sent <= w.pinged) else { return };
        let took = now - sent;
        // Anything longer was a pause, and says nothing of the link.
        if took < LONGEST_SILENCE {
            watch.slack.raise(now, 2 * took);
        }
        if took < 2 * self.timeout.setting {
            self.timeout.stall.raise(now, took);
        }
        let is_late = took > self.timeout.with(now, watch.slack, watch.connected);
        let was_late = std::mem::replace(&mut watch.was_late, is_late && sent == watch.pinged);
        let was_back = std::mem::take(&mut watch.is_back);
        match watch.state {
            _ if !ready => self.lost(now, peer),
            State::Down { .. } if is_late || now < watch.banned_until => {}
            State::Down { since } if now > since + LONG_ABSENCE && !was_back => {
                watch.is_back = true;
                self.enter(peer, State::Down { since }, now + PROBATION);
            }
            State::Down { .. } => {
                watch.state = State::Idle;
                self.verdicts.push((peer, Verdict::Up));
            }
            // A peer that delays everything is never silent. Once may be a stall at either end.
            _ if is_late && was_late => self.lost(now, peer),
            _ if is_late => self.ping(now, peer, State::Pinged { since: None }),
            _ => {}
        }
    }

    pub fn link_up(&mut self, now: Micros, peer: PeerId) {
        let watch = self.watches.entry(peer).or_default();
        watch.connected = true;
        match watch.state {
            State::Down { since } => {
                self.ping(now, peer, State::Down { since });
                self.enter(peer, State::Down { since }, now + PROBATION);
            }
            _ => self.end_silence(now, peer),
        }
    }

    /// A broken connection tells of a dead peer sooner than any timeout.
    pub fn link_down(&mut self, now: Micros, peer: PeerId) {
        let watch = self.watches.entry(peer).or_default();
        if std::mem::take(&mut watch.connected) || !matches!(watch.state, State::Idle) {
            self.lost(now, peer);
        }
    }

    /// Takes `peer` to be down until `until` at least.
    pub fn ban(&mut self, now: Micros, peer: PeerId, until: Micros) {
        self.watches.entry(peer).or_default().banned_until = until;
        self.lost(now, peer);
    }

    pub fn down_since(&self, peer: PeerId) -> Option<Micros> {
        match self.watches.get(&peer)?.state {
            State::Down { since } => Some(since),
            _ => None,
        }
    }

    fn lost(&mut self, now: Micros, peer: PeerId) {
        if !matches!(self.watches.entry(peer).or_default().state, State::Down { .. }) {
            self.downs += 1;
            self.verdicts.push((peer, Verdict::Down));
            self.enter(peer, State::Down { since: now }, now + self.timeout.least(now));
        }
    }

    fn ping(&mut self, now: Micros, peer: PeerId, state: State) {
        let watch = self.watches.entry(peer).or_default();
        watch.pinged = now;
        let wait = match state {
            State::Down { since } => {
                ((now - since) / 2).max(self.timeout.least(now)).min(LONGEST_GAP)
            }
            _ => self.timeout.with(now, watch.slack, watch.connected),
        };
        self.pings += 1;
        self.verdicts.push((peer, Verdict::Ping));
        self.enter(peer, state, now + wait);
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.due.at()
    }

    /// Runs the timers, and gives all that is called for since the last time.
    pub fn tick(&mut self, now: Micros) -> Vec<(PeerId, Verdict)> {
        if self.due.take(now) {
            let busy = self.watches.iter().filter(|(_, watch)| !matches!(watch.state, State::Idle));
            let busy: Vec<_> = busy.map(|(peer, watch)| (*peer, watch.state, watch.due)).collect();
            busy.into_iter().for_each(|(peer, state, due)| self.review(now, peer, state, due));
        }
        std::mem::take(&mut self.verdicts)
    }

    fn review(&mut self, now: Micros, peer: PeerId, state: State, due: Micros) {
        match state {
            _ if now < due => self.enter(peer, state, due),
            State::Idle => {}
            State::Asked { since } => self.ping(now, peer, State::Pinged { since: Some(since) }),
            // This peer was itself held up, and the answer may be waiting to be read.
            State::Pinged { .. } if now > due + self.timeout.least(now) / 2 => {
                self.enter(peer, State::Pinged { since: None }, now + SILENCE_MARGIN);
            }
            State::Pinged { .. } => self.lost(now, peer),
            State::Down { since } if now > since + FORGET_AFTER => {
                self.enter(peer, State::Idle, now);
                self.verdicts.push((peer, Verdict::Up));
            }
            State::Down { .. } => {
                self.verdicts.push((peer, Verdict::Down));
                self.ping(now, peer, state);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FAR: PeerId = PeerId(4);
    const TIMEOUT: Micros = 80_000;

    /// Asks every `gap` for 20 s. The peer answers a ping after `ping_time`, and otherwise speaks
    /// every `answer_time`. Returns the detector and its last word on the peer.
    fn run(
        gap: Micros,
        answer_time: Micros,
        ping_time: Micros,
    ) -> (FailureDetector, Option<Verdict>) {
        let (mut detector, mut pings, mut last) = (FailureDetector::new(TIMEOUT), Vec::new(), None);
        detector.link_up(0, FAR);
        for now in (1_000..20_000_000).step_by(1_000) {
            if now % answer_time == 0 {
                detector.heard(now, FAR);
            }
            for sent in pings.extract_if(.., |sent| *sent + ping_time <= now) {
                detector.ponged(now, FAR, sent, true);
            }
            if now % gap == 0 {
                detector.asked(now, FAR);
            }
            for (_, verdict) in detector.tick(now) {
                if verdict == Verdict::Ping { pings.push(now) } else { last = Some(verdict) }
            }
        }
        (detector, last)
    }

    #[test]
    fn a_slow_ledger_costs_a_few_pings_and_is_never_down() {
        let (detector, last) = run(5_000, 400_000, 6_000);
        assert_eq!(last, None);
        assert!(detector.pings < 30, "{}", detector.pings);
    }

    #[test]
    fn a_distant_peer_is_misjudged_once_at_most() {
        let (detector, last) = run(700_000, 3_000_000, 200_000);
        assert_eq!((detector.downs, last), (1, Some(Verdict::Up)));
    }

    #[test]
    fn a_peer_that_is_late_with_everything_stays_down() {
        let (detector, last) = run(5_000, 400_000, 400_000);
        assert_eq!((detector.downs, last), (1, Some(Verdict::Down)));
    }

    #[test]
    fn a_peer_that_talks_on_is_down_after_two_late_answers() {
        let (mut detector, _) = run(5_000, 10_000, 1_000);
        detector.suspect(21_000_000, FAR);
        for (sent, verdict) in [(21_000_000, Verdict::Ping), (21_400_000, Verdict::Down)] {
            detector.heard(sent + 1_000, FAR);
            detector.tick(sent + 1_000);
            detector.ponged(sent + 400_000, FAR, sent, true);
            assert_eq!(detector.tick(sent + 400_000), [(FAR, verdict)]);
        }
    }

    #[test]
    fn a_busy_peer_that_stops_is_soon_down_and_comes_back_only_when_ready() {
        let (mut detector, _) = run(5_000, 10_000, 1_000);
        assert_eq!(detector.pings, 0);
        let mut now = 0;
        while detector.downs == 0 {
            now = detector.next_wake().unwrap();
            detector.tick(now);
        }
        assert!(now < 20_000_000 + 2 * TIMEOUT, "{now}");
        now = detector.next_wake().unwrap();
        assert_eq!(detector.tick(now), [(FAR, Verdict::Down), (FAR, Verdict::Ping)]);
        detector.ponged(now + 1, FAR, now, false);
        assert_eq!(detector.tick(now + 1), []);
        detector.ponged(now + 2, FAR, now, true);
        assert_eq!(detector.tick(now + 2), [(FAR, Verdict::Up)]);
    }
}
