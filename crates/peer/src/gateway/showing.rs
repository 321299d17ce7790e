//! Has each countersigner of a home shown a maker group's steps by its own counterpart (N2). The
//! stream reaches only one of them, and passing the steps on from there would take a long hop.

use crate::Map;
use crate::context::Context;
use crate::outbox::bundle::Source;
use crate::outbox::links::Priority;
use crate::routing::pairing::usual_seat;
use crate::wire::PeerMessage;
use harbourline_types::{COUNTERSIGNERS, Envelope, GroupId, Message, Micros, PeerId, Step};
use std::collections::BTreeMap;

/// How long a counterpart's wish for steps holds. It is renewed after a quarter of that.
const LEASE: Micros = 8_000_000;

#[derive(Default)]
pub struct Showing {
    /// Until when each home's counterpart wants steps, and when ours may next ask each maker's.
    wanted_until: Map<GroupId, Micros>,
    next_asking: Map<GroupId, Micros>,
}

/// Whether this peer countersigns, and is not the one that carries the stream with `other`.
fn is_off_route(cx: &Context, other: GroupId) -> bool {
    cx.id.seat().index() < COUNTERSIGNERS && cx.id.seat() != usual_seat(cx.group(), other)
}

impl Showing {
    pub fn wanted_by(&mut self, cx: &Context, peer: PeerId) {
        if peer.seat() == cx.id.seat() && is_off_route(cx, peer.group()) {
            self.wanted_until.insert(peer.group(), cx.now.monotonic + LEASE);
        }
    }

    /// Asks for the steps that will answer a commit's Opens, if this group is countersigning.
    pub fn ask<'a>(&mut self, cx: &mut Context, sent: impl Iterator<Item = (u32, &'a Envelope)>) {
        let now = cx.now.monotonic;
        for (_, Envelope { to, message, .. }) in sent {
            if matches!(message, Message::Fill(_, Step::Open(_)))
                && is_off_route(cx, *to)
                && self.next_asking.get(to).is_none_or(|at| *at <= now)
            {
                self.next_asking.insert(*to, now + LEASE / 4);
                cx.send(PeerId::new(*to, cx.id.seat()), Priority::Now, &PeerMessage::WantSteps);
            }
        }
    }

    /// Shows each home that wants them all that a commit says of its fills, if that answers a claim.
    pub fn show<'a>(
        &mut self,
        cx: &mut Context,
        source: &Source,
        sent: impl Iterator<Item = (u32, &'a Envelope)>,
    ) {
        self.wanted_until.retain(|_, until| cx.now.monotonic < *until);
        let mut by_home = BTreeMap::<GroupId, (Vec<u32>, bool)>::new();
        for (index, envelope) in sent.filter(|(_, it)| self.wanted_until.contains_key(&it.to)) {
            let (Message::Fill(fill, _) | Message::Note(fill, _)) = &envelope.message else {
                continue;
            };
            if fill.home == envelope.to {
                let (indices, answers) = by_home.entry(fill.home).or_default();
                indices.push(index);
                *answers |= matches!(
                    envelope.message,
                    Message::Fill(_, Step::Granted(_) | Step::Refused(_))
                );
            }
        }
        for (home, (indices, _)) in by_home.into_iter().filter(|(_, (_, answers))| *answers) {
            if let Some(steps) = source.cut(&indices) {
                cx.send(PeerId::new(home, cx.id.seat()), Priority::Now, &PeerMessage::Steps(steps));
            }
        }
    }
}
