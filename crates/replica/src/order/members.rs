//! What this member keeps about each other one, and the broadcasts that go between them.

use bytes::Bytes;
use harbourline_types::{Micros, SEATS, Seat};

use super::lag::Echo;
use super::{BlockRef, Order};
use crate::block::{EpochRound, SignedHead};
use crate::context::Context;
use crate::message::{Body, Broadcast, Endorsement, RecoveryResponse};
use crate::work_budget::FarBlocks;

/// A stamp that is this old no longer outranks a lower one.
const STAMP_LIFE: Micros = 500_000;
/// Two clocks differ in speed by less than one part in this many.
const DRIFT: Micros = 8_192;

#[derive(Default)]
pub struct Remote {
    last_heard: Option<Micros>,
    /// When it was last proved to have broken the rules.
    pub last_caught: Option<Micros>,
    /// The latest block that it has sent as its own.
    pub claims: EpochRound,
    /// The highest block of its that has come here, kept or not. Only its author checks it (K2).
    pub highest: Option<SignedHead>,
    /// What it said of this member's past when it was first asked.
    pub early_response: Option<RecoveryResponse>,
    pub echo: Echo,
    /// Its last `sent_at`, and when that arrived.
    stamp: Option<(Micros, Micros)>,
    /// The same, kept after it is echoed.
    last_stamp: (Micros, Micros),
    /// How far this member's clock was ahead of its stamps when they came quickest.
    least_lead: Option<i64>,
    /// Its first block of the next epoch, if that came before this member was there.
    pub early: Option<Bytes>,
    /// Blocks to send it.
    pub outbox: Vec<Bytes>,
    /// Set if it must be sent a message even with nothing in it.
    pub must_hear: bool,
    /// Until when it wants each member's blocks passed on.
    pub relay_until: [Micros; SEATS],
    /// When to ask it for the ancestors of a block that it sent.
    pub gap_at: Option<Micros>,
    /// A block of its that others supplied and that it has not sent itself.
    pub withheld: Option<BlockRef>,
    pub far_blocks: FarBlocks,
}

impl Order {
    pub fn link_up(&mut self, seat: usize) {
        (self.members[seat].stamp, self.members[seat].least_lead) = (None, None);
        self.signing.saw_sign_of(seat);
    }

    /// The link for `seat` now leads to another key. Its highest block is the seat's, and stays.
    pub fn forget_link(&mut self, seat: usize) {
        let member = &mut self.members[seat];
        *member = Remote { highest: member.highest.take(), ..Remote::default() };
    }

    /// The seat has changed hands, and its last holder knows nothing of the epochs to come (K2).
    pub(super) fn forget_holder(&mut self, seat: usize) {
        (self.members[seat].highest, self.members[seat].early_response) = (None, None);
        self.signing.forget(seat);
    }

    pub fn heard_from(&mut self, cx: &Context, seat: usize) {
        self.members[seat].last_heard = Some(cx.now.monotonic);
    }

    pub fn last_heard(&self, seat: Seat) -> Option<Micros> {
        self.members.get(seat.index())?.last_heard
    }

    /// Notes that `seat` has broken a rule, though no proof of that can be kept.
    pub fn catch(&mut self, cx: &Context, seat: Seat) {
        self.members[seat.index()].last_caught = Some(cx.now.monotonic);
    }

    pub fn last_caught(&self, seat: Seat) -> Option<Micros> {
        self.members.get(seat.index())?.last_caught
    }

    /// Times the link by a broadcast. An old one says nothing of the link now, but a member that
    /// restarts has a new clock.
    pub(super) fn read_stamp(&mut self, cx: &mut Context, from: usize, broadcast: &Broadcast) {
        let (now, member) = (cx.now.monotonic, &mut self.members[from]);
        let (last, arrived) = member.last_stamp;
        if last <= broadcast.sent_at || now > arrived + STAMP_LIFE {
            let lead = now.wrapping_sub(broadcast.sent_at) as i64;
            let drift = ((now - arrived) / DRIFT) as i64;
            let least = member.least_lead.map_or(lead, |it| it.saturating_add(drift).min(lead));
            cx.stages.transit[from].took(lead.abs_diff(least), now);
            member.least_lead = Some(least);
            member.last_stamp = (broadcast.sent_at, now);
            member.stamp = Some(member.last_stamp);
            broadcast.echo.into_iter().for_each(|sent_at| member.echo.hear(sent_at, now));
            self.slowness.hear(from, broadcast.delay, now);
            broadcast.echo.into_iter().for_each(|sent_at| self.time_round_trip(cx, from, sent_at));
        }
    }

    /// Whether a block waits to go to some of those that get broadcasts, and whether to all of them.
    pub fn has_blocks_for(&self, cx: &Context) -> (bool, bool) {
        let waits = |seat: usize| !self.members[seat].outbox.is_empty();
        let audience = self.audience(cx);
        (audience.iter().any(waits), audience.iter().all(waits))
    }

    /// Sends each member its blocks, with these signatures on headers.
    pub fn broadcast(&mut self, cx: &mut Context, endorsements: Vec<Endorsement>) {
        let has_signatures = !endorsements.is_empty();
        let wake_flag = self.wake_flag(cx);
        let signatures = Broadcast { endorsements, wake_flag, ..Broadcast::default() };
        for seat in self.audience(cx).iter() {
            let member = &mut self.members[seat];
            if std::mem::take(&mut member.must_hear) || !member.outbox.is_empty() || has_signatures
            {
                let entries = std::mem::take(&mut member.outbox);
                self.send_to(cx, seat, Broadcast { entries, ..signatures.clone() });
            }
        }
    }

    pub(super) fn send_to(&mut self, cx: &mut Context, to: usize, broadcast: Broadcast) {
        let (now, stamp) = (cx.now.monotonic, self.members[to].stamp.take());
        let echo = stamp.map(|(sent_at, arrived)| sent_at.saturating_add(now - arrived));
        let delay = self.own_delay(cx);
        cx.send(to, Body::Broadcast(Broadcast { sent_at: now, echo, delay, ..broadcast }));
    }
}
