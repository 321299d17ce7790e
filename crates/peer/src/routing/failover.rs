//! Finds who has stopped or lied, and closes the routes through them.

use super::failure_detector::Verdict;
use super::pairing::{ROUTES, SPARE};
use super::scale::Scale;
use super::{Attendance, Routing};
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Micros, PeerId, SEATS, Seat};

/// How long a peer that was caught in a lie is passed over.
const BAN: Micros = 30_000_000;

impl Routing {
    /// Fits the waits that find a fault to the network's `scale`, and to the time on the wire and
    /// in queues. Gives the least wait before another route is tried.
    pub fn set_pace(&mut self, cx: &Context, scale: Scale, hops: Micros) -> Micros {
        let setting = cx.tuning.links.least_patience_us;
        self.scale = scale;
        self.detector.set_pace(scale, hops);
        let stall = self.detector.stall(cx.now.monotonic);
        let least_wait = (scale.times(3).of(setting) + stall).min(setting);
        self.table.set_least_wait(least_wait);
        least_wait
    }

    /// Whether a route of this peer's has `peer` as its next hop.
    pub fn depends_on(&self, peer: PeerId) -> bool {
        let route = self.health.route_of(peer);
        match peer.group() == self.me.group() {
            true => peer != self.me && self.health.own_route(peer) != SPARE,
            false => {
                route != SPARE
                    && (self.shuns_gateways
                        || route == self.health.own_route(self.me)
                        || self.table.is_direct(peer.group(), route))
            }
        }
    }

    /// Tells a mate, which may have missed it, which of this gateway's counterparts are down.
    pub fn link_up(&mut self, cx: &mut Context, peer: PeerId) {
        for group in cx.genesis.clone().groups().filter(|group| *group != self.me.group()) {
            let counterpart = PeerId::new(group, self.me.seat());
            if cx.is_mate(peer) && self.detector.down_since(counterpart).is_some() {
                cx.send(peer, Priority::Now, &PeerMessage::Counterpart { group, down: true });
            }
        }
        self.warn_again(cx, peer);
        if self.depends_on(peer) || self.is_spread {
            self.detector.link_up(cx.now.monotonic, peer);
        }
    }

    pub fn link_down(&mut self, now: Micros, peer: PeerId) {
        if self.depends_on(peer) {
            self.detector.link_down(now, peer);
        }
    }

    /// Notes that `peer` sent an extract that does not verify. Only a member of another group is
    /// sure to be the forger: one of ours may have passed it on unchecked.
    pub fn forged_by(&mut self, now: Micros, peer: PeerId) {
        if peer.group() != self.me.group() && self.depends_on(peer) {
            self.detector.ban(now, peer, now + BAN);
        }
    }

    /// Follows the replica's view of who has stopped or lied. A member that is merely late is still
    /// a better gateway than a new connection.
    pub fn note_members(&mut self, cx: &Context, members: [Attendance; SEATS]) {
        let now = cx.now.monotonic;
        self.members = members;
        for (seat, attendance) in Seat::ALL.into_iter().zip(members) {
            let member = PeerId::new(cx.group(), seat);
            if let Some(at) = attendance.last_caught.filter(|_| member != self.me) {
                self.health.disgrace(member, at + BAN);
            }
            if self.health.own_route(member) == SPARE {
                self.health.set_silent(seat, false);
                continue;
            }
            if attendance.is_silent {
                self.detector.missed_round(now, member);
            }
            let quiet = now - attendance.last_heard.unwrap_or(0);
            let stopped = attendance.is_silent
                && quiet > self.scale.times(2).of(cx.tuning.links.least_patience_us);
            let silent = stopped || self.health.is_in_disgrace(now, member);
            if self.health.set_silent(seat, silent) && silent {
                self.changed.push(cx.group());
            }
        }
    }

    /// Sends the pings that are due, and acts on who has stopped or come back.
    pub fn detect_failures(&mut self, cx: &mut Context) {
        let now = cx.now.monotonic;
        self.nearest.send_pings(cx);
        for peer in cx.outbox.links.take_asked() {
            match self.depends_on(peer) {
                true if cx.is_mate(peer) => self.detector.asked_mate(now, peer),
                true => self.detector.asked(now, peer),
                false => {}
            }
        }
        for (peer, verdict) in self.detector.tick(now) {
            if verdict == Verdict::Ping {
                cx.send(peer, Priority::Now, &PeerMessage::Ping(now));
                continue;
            }
            let (group, down) = (peer.group(), verdict == Verdict::Down);
            let priority = if self.mark(now, peer, down) { Priority::Now } else { Priority::Idle };
            if peer.seat() == self.health.own_route(self.me)
                && peer.seat() != SPARE
                && !cx.is_mate(peer)
            {
                cx.tell_group(priority, &PeerMessage::Counterpart { group, down });
            }
        }
    }

    /// Handles a gateway's report on its counterpart in `group`.
    pub fn counterpart_reported(
        &mut self,
        cx: &mut Context,
        by: PeerId,
        group: GroupId,
        down: bool,
    ) {
        if !cx.is_mate(by) || group == cx.group() || !cx.exists(group) {
            cx.counters.malformed += 1;
            return;
        }
        let route = self.health.own_route(by);
        if route != SPARE {
            self.mark(cx.now.monotonic, PeerId::new(group, route), down);
        }
    }

    fn alert(&mut self, now: Micros) {
        let me = self.me;
        let regulars = Seat::ALL.into_iter().take(ROUTES).map(|seat| PeerId::new(me.group(), seat));
        self.detector.alert(now, regulars.filter(|mate| *mate != me));
    }

    /// Closes or opens the routes through `peer`. Returns whether that was news.
    fn mark(&mut self, now: Micros, peer: PeerId, down: bool) -> bool {
        let is_news = self.health.set_down(now, peer, down);
        if is_news && down {
            self.alert(now);
        }
        if is_news {
            self.changed.push(peer.group());
        }
        is_news
    }
}
