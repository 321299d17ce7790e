//! Finds who has stopped or lied, closes the routes through them, and sends again what was lost.

use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::routing::failure_detector::Verdict;
use crate::routing::pairing::ROUTES;
use crate::routing::timeout::Scale;
use crate::wire::PeerMessage;
use harbourline_replica::Pacing;
use harbourline_types::{GroupId, Micros, PeerId, Seat};

/// How long a peer that was caught in a lie is passed over.
const BAN: Micros = 30_000_000;
/// A member whose inputs have waited this long, and that has not heard from two others in that
/// time, is cut off from its group.
const CUT_OFF_AFTER: Micros = 1_000_000;

impl Peer {
    pub(crate) fn scale(&self) -> Scale {
        Scale::for_fills(self.routes.usual_wait().max(self.streams.usual_wait()))
    }

    /// Fits the waits that find a fault to the network's speed, and gives the replica's.
    pub(crate) fn scale_waits(&mut self, pacing: Pacing) -> Pacing {
        let (scale, setting) = (self.scale(), self.tuning.links.least_patience_us);
        let hops = 2 * self.replica.round_trip() + 4 * self.replica.queueing_delay();
        self.detector.set_pace(scale, hops);
        let stall = self.detector.stall(self.now.monotonic);
        let least_wait = (scale.times(3).of(setting) + stall).min(setting);
        self.routes.set_least_wait(least_wait);
        self.streams.set_least_wait(least_wait);
        let slot_wait = scale.times(4).of(pacing.slot_wait).max(stall).min(pacing.slot_wait);
        Pacing { slot_wait, ..pacing }
    }

    /// Whether this peer is of use to clients and other groups.
    pub(crate) fn is_ready(&self) -> bool {
        self.replica.is_caught_up() && !self.is_cut_off()
    }

    fn is_cut_off(&self) -> bool {
        let heard_lately = |seat: &Seat| {
            self.replica.last_heard(*seat).is_some_and(|at| self.now.monotonic < at + CUT_OFF_AFTER)
        };
        self.replica.backlog().age_micros > CUT_OFF_AFTER
            && Seat::ALL.into_iter().filter(heard_lately).count() < 2
    }

    /// Whether a route of this peer's has `peer` as its next hop.
    pub(crate) fn depends_on(&self, peer: PeerId) -> bool {
        peer != self.id
            && peer.seat().index() < ROUTES
            && (peer.group() == self.id.group() || peer.seat() == self.id.seat())
    }

    pub(crate) fn has_lied(&self, seat: Seat) -> bool {
        let caught = self.replica.last_caught(seat).filter(|_| seat != self.id.seat());
        caught.is_some_and(|at| self.now.monotonic < at + BAN)
            || self.is_shunned(PeerId::new(self.id.group(), seat))
    }

    /// Whether `peer`'s own group holds it to be faulty.
    pub(crate) fn is_in_disgrace(&self, peer: PeerId) -> bool {
        match peer.group() == self.id.group() {
            true => self.has_lied(peer.seat()),
            false => self.health.warned_of(self.now.monotonic, peer.group()) == Some(peer.seat()),
        }
    }

    /// Notes that `peer` sent an extract that does not verify. Only a member of another group is
    /// sure to be the forger: one of ours may have passed it on unchecked.
    pub(crate) fn forged_by(&mut self, peer: PeerId) {
        if peer.group() != self.id.group() && self.depends_on(peer) {
            self.detector.ban(self.now.monotonic, peer, self.now.monotonic + BAN);
        }
    }

    /// Follows the replica's view of who has stopped. A member that is merely late is still a
    /// better gateway than a new connection.
    pub(crate) fn note_silent_members(&mut self) {
        let now = self.now.monotonic;
        for seat in Seat::ALL.into_iter().take(ROUTES) {
            let member = PeerId::new(self.id.group(), seat);
            if self.replica.is_silent(seat) {
                self.detector.suspect(now, member);
            }
            if self.detector.down_since(member).is_some() {
                self.replica.distrust(seat);
            }
            let quiet = now - self.replica.last_heard(seat).unwrap_or(0);
            let stopped = self.replica.is_silent(seat)
                && quiet > self.scale().times(2).of(self.tuning.links.least_patience_us);
            let silent = stopped || self.has_lied(seat);
            if self.health.set_silent(seat, silent) && silent {
                self.streams.reconsider(now);
                if self.has_lied(seat) {
                    self.routes_changed(self.id.group());
                }
            }
        }
    }

    /// Sends the pings that are due, and acts on who has stopped or come back.
    pub(crate) fn detect_failures(&mut self) {
        let now = self.now.monotonic;
        for peer in self.outbox.links.take_asked() {
            match self.depends_on(peer) {
                true if peer.group() == self.id.group() => self.detector.asked_mate(now, peer),
                true => self.detector.asked(now, peer),
                false => {}
            }
        }
        for (peer, verdict) in self.detector.tick(now) {
            if verdict == Verdict::Ping {
                self.outbox.links.send(now, peer, Priority::Now, &PeerMessage::Ping(now));
                continue;
            }
            let (group, down) = (peer.group(), verdict == Verdict::Down);
            let priority = if self.mark(peer, down) { Priority::Urgent } else { Priority::Idle };
            if group != self.id.group() {
                self.tell_group(priority, &PeerMessage::Counterpart { group, down });
            }
        }
    }

    /// Tells `mate`, which may have missed it, which of this gateway's counterparts are down.
    pub(crate) fn report_counterparts(&mut self, mate: PeerId) {
        for group in self.genesis.groups().filter(|group| *group != self.id.group()) {
            if self.detector.down_since(PeerId::new(group, self.id.seat())).is_some() {
                let report = PeerMessage::Counterpart { group, down: true };
                self.outbox.links.send(self.now.monotonic, mate, Priority::Urgent, &report);
            }
        }
    }

    pub(crate) fn tell_group(&mut self, priority: Priority, message: &PeerMessage) {
        let members = Seat::ALL.map(|seat| PeerId::new(self.id.group(), seat));
        for other in members.into_iter().filter(|member| *member != self.id) {
            self.outbox.links.send(self.now.monotonic, other, priority, message);
        }
    }

    pub(crate) fn pinged(&mut self, by: PeerId, sent: Micros) {
        let pong = PeerMessage::Pong { sent, ready: self.is_ready() };
        self.outbox.links.send(self.now.monotonic, by, Priority::Now, &pong);
    }

    /// Handles a gateway's report on its counterpart in `group`.
    pub(crate) fn counterpart_reported(&mut self, by: PeerId, group: GroupId, down: bool) {
        let ours = self.id.group();
        if by.group() != ours || group == ours || self.genesis.asset(group).is_none() {
            self.counters.malformed += 1;
        } else {
            self.mark(PeerId::new(group, by.seat()), down);
        }
    }

    /// Closes or opens the routes through `peer`. Returns whether that was news.
    fn mark(&mut self, peer: PeerId, down: bool) -> bool {
        let is_news = self.health.set_down(self.now.monotonic, peer, down);
        if is_news && down {
            self.detector.alert(self.now.monotonic);
        }
        if is_news {
            self.routes_changed(peer.group());
        }
        is_news
    }

    /// Sends again what was lost on routes through a member of `changed`.
    pub(crate) fn routes_changed(&mut self, changed: GroupId) {
        let now = self.now.monotonic;
        self.streams.reconsider(now);
        let affected = |group: &GroupId| [*group, self.id.group()].contains(&changed);
        let groups: Vec<_> = self.genesis.groups().filter(affected).collect();
        for group in groups {
            let again = self.routes.leave_closed(now, group, &self.health);
            self.send_again(again);
        }
    }
}
