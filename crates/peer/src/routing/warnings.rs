//! A member that has lost its slot is *out*, and the spare takes over its route (G9).
//!
//! Each member warns its mates of that. Once two agree, the three that serve a route warn their counterparts,
//! who pass it on to their own groups. Whoever is out, the routes end at three different members, so one of them
//! is still sound.

use super::Routing;
use crate::context::Context;
use crate::outbox::links::Priority;
use crate::routing::pairing::{SPARE, usual_seat};
use crate::wire::PeerMessage;
use harbourline_types::{GroupId, Micros, PeerId, Seat};

/// A member is out once it has had no slot for this long, or has been unheard for half of it. So one stall moves
/// no route. A move costs many frames, so this is scaled twice over: only a network with room to spare moves at once.
const OUT_AFTER: Micros = 800_000;
const REPEAT_EVERY: Micros = 25_000_000;

/// This member's own warnings.
#[derive(Default)]
pub struct Warner {
    /// The member other than the spare that has no slot, and since when.
    demoted: Option<(Seat, Micros)>,
    /// The one that its mates were told of.
    told_mates: Option<Seat>,
    /// The one that other groups were told of, and by which route.
    told_others: Option<(Seat, Seat)>,
    repeats_at: Micros,
}

impl Routing {
    /// The member that is out by this one's own judgement.
    fn judge_who_is_out(&mut self, cx: &Context) -> Option<Seat> {
        let (now, wait) = (cx.now.monotonic, self.scale.of(self.scale.of(OUT_AFTER)));
        let demoted = &mut self.warner.demoted;
        demoted.take_if(|(seat, _)| self.members[seat.index()].has_slot);
        let seat = Seat::ALL.into_iter().find(|it| !self.members[it.index()].has_slot);
        let (seat, since) = *demoted.get_or_insert((seat.filter(|it| *it != SPARE)?, now));
        let attendance = self.members[seat.index()];
        (self.warner.told_mates == Some(seat)
            || now >= since + wait
            || attendance.is_slowest
            || attendance.last_heard.is_some_and(|at| now >= at + wait / 2)
            || self.health.is_in_disgrace(now, PeerId::new(cx.group(), seat)))
        .then_some(seat)
    }

    /// Starts, repeats or withdraws this member's warnings.
    pub fn warn_others(&mut self, cx: &mut Context) {
        let (now, ours) = (cx.now.monotonic, cx.group());
        self.health.lapse(now).into_iter().for_each(|group| self.route_has_moved(cx, group));
        let is_due = now >= self.warner.repeats_at;
        if is_due {
            self.warner.repeats_at = now + REPEAT_EVERY;
        }

        let out = self.judge_who_is_out(cx);
        let before = std::mem::replace(&mut self.warner.told_mates, out);
        match out.filter(|_| out != before).map(|it| self.members[it.index()].is_slowest) {
            Some(true) => cx.counters.warnings_for_slowness += 1,
            Some(false) => cx.counters.warnings_for_faults += 1,
            None => {}
        }
        for (seat, holds) in news(before, out, is_due) {
            let member = PeerId::new(ours, seat);
            cx.tell_group(Priority::Now, &PeerMessage::Warning { member, holds });
            self.note_warning(cx, cx.id, member, holds);
        }

        let route = Some(self.health.route_of(self.me)).filter(|route| *route != SPARE);
        let out = self.health.out(ours).zip(route);
        let before = std::mem::replace(&mut self.warner.told_others, out);
        for (warning, holds) in news(before, out, is_due) {
            let genesis = cx.genesis.clone();
            genesis.groups().for_each(|group| self.warn(cx, group, warning, holds));
        }
    }

    /// Between sites every route is some broker's first. In one room only the groups that use this one are told.
    fn warn(&self, cx: &mut Context, group: GroupId, (seat, by): (Seat, Seat), holds: bool) {
        if group != cx.group() && (self.is_spread || usual_seat(cx.group(), group) == seat) {
            let warning = PeerMessage::Warning { member: PeerId::new(cx.group(), seat), holds };
            cx.send(self.health.server(group, by), Priority::Now, &warning);
        }
    }

    /// Repeats its warning to `peer`, which may have missed it.
    pub(super) fn warn_again(&self, cx: &mut Context, peer: PeerId) {
        if let Some(seat) = self.warner.told_mates.filter(|_| cx.is_mate(peer)) {
            let member = PeerId::new(cx.group(), seat);
            cx.send(peer, Priority::Now, &PeerMessage::Warning { member, holds: true });
        } else if let Some(warning) = self.warner.told_others
            && peer == self.health.counterpart(self.me, peer.group())
        {
            self.warn(cx, peer.group(), warning, true);
        }
    }

    /// Handles a warning from a mate, or from the member's own group.
    pub fn warning_arrived(&mut self, cx: &mut Context, by: PeerId, member: PeerId, holds: bool) {
        if cx.genesis.member(member).is_none()
            || member.seat() == SPARE
            || ![cx.group(), member.group()].contains(&by.group())
        {
            cx.counters.malformed += 1;
            return;
        }
        if cx.is_mate(by) {
            return self.note_warning(cx, by, member, holds);
        }
        // Each of that group's members is heard by only one of ours, and so counts once.
        let route = if by.seat() == SPARE { member.seat() } else { by.seat() };
        if route == self.health.route_of(self.me) {
            cx.tell_group(Priority::Now, &PeerMessage::Warning { member, holds });
            self.note_warning(cx, cx.id, member, holds);
        }
    }

    fn note_warning(&mut self, cx: &mut Context, by: PeerId, member: PeerId, holds: bool) {
        if self.health.set_warning(cx.now.monotonic, by.seat(), member, holds) {
            self.route_has_moved(cx, member.group());
        }
    }

    fn route_has_moved(&mut self, cx: &mut Context, group: GroupId) {
        self.changed.push(group);
        if let Some(route) = self.health.out(group) {
            self.moved.push((group, route));
            cx.counters.routes_taken_over += u64::from(self.me == PeerId::new(group, SPARE));
        }
        if group != cx.group() && self.health.out(group) == Some(self.health.route_of(self.me)) {
            self.warn_again(cx, self.health.counterpart(self.me, group));
        }
    }
}

/// What to withdraw and what to say, given what was said `before`.
fn news<T: Copy + PartialEq>(
    before: Option<T>,
    now: Option<T>,
    must_repeat: bool,
) -> impl Iterator<Item = (T, bool)> {
    let withdrawn = before.filter(|_| before != now).map(|it| (it, false));
    withdrawn.into_iter().chain(now.filter(|_| must_repeat || before != now).map(|it| (it, true)))
}
