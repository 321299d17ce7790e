//! A group warns the others of its faulty member, so that they need not each find out by waiting.
//!
//! A warning is hearsay. It covers one seat of a group at most, and is ignored once it has led to
//! routes that fail.

use super::Routing;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::routing::pairing::{ROUTES, route_after, usual_seat};
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Micros, PeerId, Seat};

/// A member that is down must have been unheard this long, so that a stall sends no warnings. They cost many frames, so
/// this is scaled twice over: only a network with room to spare sends them at once.
const DOWN_FOR: Micros = 500_000;
const REPEAT_EVERY: Micros = 25_000_000;

impl Routing {
    /// The member that has lied or stopped. If two seem to have, the trouble may be here.
    fn faulty_member(&self, cx: &Context) -> Option<Seat> {
        let down_for = self.scale.of(self.scale.of(DOWN_FOR));
        let is_faulty = |seat: &Seat| {
            let (member, attendance) = (PeerId::new(cx.group(), *seat), self.members[seat.index()]);
            let down = self.detector.down_since(member);
            // One that goes on with the order meanwhile has had no stall.
            let gone_since =
                |since: Micros| attendance.last_heard.map_or(since, |at| at.min(since));
            let talks_on = |since| !attendance.is_silent && attendance.last_heard > Some(since);
            self.health.is_in_disgrace(cx.now.monotonic, member)
                || down.is_some_and(|since| {
                    cx.now.monotonic >= gone_since(since) + down_for || talks_on(since)
                })
        };
        let mut faulty = Seat::ALL.into_iter().take(ROUTES).filter(is_faulty);
        faulty.next().filter(|_| faulty.next().is_none())
    }

    /// Starts, repeats or withdraws this member's warning.
    pub fn warn_others(&mut self, cx: &mut Context) {
        let (now, faulty) = (cx.now.monotonic, self.faulty_member(cx));
        let is_current =
            |(seat, at): &(Seat, Micros)| faulty == Some(*seat) && now < at + REPEAT_EVERY;
        if self.warned.as_ref().is_some_and(is_current) {
            return;
        }
        if let Some((seat, _)) = self.warned.filter(|(seat, _)| faulty != Some(*seat)) {
            self.send_warnings(cx, seat, false);
        }
        self.warned = faulty.map(|seat| (seat, now));
        faulty.into_iter().for_each(|seat| self.send_warnings(cx, seat, true));
    }

    /// Between sites every seat is some broker's first route. In one room,
    /// only groups for which `seat` is the first or second route are told. The first route's
    /// warning goes by both others, since one of them may end at that group's own faulty member.
    fn send_warnings(&self, cx: &mut Context, seat: Seat, holds: bool) {
        let (ours, mine) = (cx.id.group(), cx.id.seat());
        let is_mine_to_tell = |group: &GroupId| {
            let usual = usual_seat(ours, *group);
            *group != ours
                && (self.is_spread
                    || usual == seat
                    || (usual == mine && route_after((ours, *group), usual, 1) == seat))
        };
        let warning = PeerMessage::Warning { member: PeerId::new(ours, seat), holds };
        for group in cx.genesis.groups().filter(is_mine_to_tell).filter(|_| mine.index() < ROUTES) {
            let to = PeerId::new(group, mine);
            cx.outbox.links.send(cx.now.monotonic, to, Priority::Lazy, &warning);
        }
    }

    /// Handles a warning from the member's own group, or one that a gateway has passed on.
    pub fn warning_arrived(&mut self, cx: &mut Context, by: PeerId, member: PeerId, holds: bool) {
        let (now, ours) = (cx.now.monotonic, cx.id.group());
        let is_direct = by.group() == member.group() && by.seat() == cx.id.seat();
        if cx.genesis.member(member).is_none()
            || member.group() == ours
            || !(is_direct || by.group() == ours)
        {
            cx.counters.malformed += 1;
            return;
        }
        if self.health.set_warning(now, member, holds) {
            if holds {
                self.alert(now);
            }
            self.changed.push(member.group());
        }
        if is_direct {
            cx.tell_group(Priority::Lazy, &PeerMessage::Warning { member, holds });
        }
    }
}
