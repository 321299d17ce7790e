//! Keeps a peer that floods, with whatever it may be, from costing much.
//!
//! Every frame runs up a debt, and a link in debt is not read. That loses nothing, so it is safe
//! for an honest peer with a backlog. One that passes a limit again and again is no such peer,
//! since honest peers keep to the limits as they send. It is shunned.

use super::Admission;
use crate::admission::quota::{KINDS, Rates, Traffic, price_for_peers};
use crate::context::Context;
use crate::outbox::Asker;
use crate::routing::route_health::RouteHealth;
use crate::wire::{PeerMessage, decode_frame};
use harbourline_flow::RateLimiter;
use harbourline_types::io::Effect;
use harbourline_types::{Input, Micros, PeerId};

/// The debt for a frame, a message and bytes, which is paid off as time passes.
const FRAME_PRICE: Micros = 50;
const MESSAGE_PRICE: Micros = 1;
const BYTES_PER_MICRO: u64 = 250;
/// A link with more debt than this rests until it has half as much.
const CREDIT: Micros = 250_000;
/// How many times as much a shunned peer pays.
const SHUNNED_FACTOR: u64 = 10;
/// Offences this close together are one, since a backlog arrives all at once.
const SPELL: Micros = 10_000;
/// So many offences get a peer shunned. One is forgotten in each span of the second length.
const OFFENCES: u64 = 16;
const FORGET_ONE: Micros = 500_000;
const SHUN_FOR: Micros = 30_000_000;
/// A peer in disgrace gets one part in this many of its rate of reads.
const RATION: u64 = 20;
/// The refusals a second that such a peer is told of.
const REFUSAL_RATE: u64 = 100;

/// What another peer and this one have sent each other.
#[derive(Clone, Copy, Default)]
pub struct PeerScore {
    sent: Rates,
    debt: RateLimiter,
    rested_at: Micros,
    spell_ends: Micros,
    forgiven_at: Micros,
    shunned_until: Micros,
    /// The traffic that it offended with is dropped. The rest still passes, since a route that died
    /// without a word would cost its users more than the flood does.
    barred_until: [Micros; KINDS],
    refusals: RateLimiter,
    ration: RateLimiter,
}

impl PeerScore {
    fn is_shunned(&self, now: Micros) -> bool {
        now < self.shunned_until
    }

    /// Charges for a frame, and gives the rest that this calls for.
    fn read(&mut self, now: Micros, bytes: usize, messages: usize) -> Option<Micros> {
        let price = FRAME_PRICE + MESSAGE_PRICE * messages as u64 + bytes as u64 / BYTES_PER_MICRO;
        let factor = if self.is_shunned(now) { SHUNNED_FACTOR } else { 1 };
        self.debt.charge(now, factor * price);
        // Frames that were read before the rest began make it longer, in steps.
        if self.debt.paid_off_at() <= now.max(self.rested_at) + CREDIT {
            return None;
        }
        self.rested_at = self.debt.paid_off_at() - CREDIT / 2;
        Some(self.rested_at - now)
    }

    /// Notes an offence, and gives whether it is one too many.
    fn offend(&mut self, now: Micros) -> bool {
        if now < self.spell_ends {
            return false;
        }
        let most = now + OFFENCES * FORGET_ONE;
        self.spell_ends = now + SPELL;
        self.forgiven_at = (self.forgiven_at.max(now) + FORGET_ONE).min(most);
        if self.forgiven_at == most {
            self.shunned_until = now + SHUN_FOR;
        }
        self.forgiven_at == most
    }
}

impl Admission {
    /// Whether a peer's input is within its rate. One in disgrace gets few reads, which anyone can
    /// make up. It has not been told so, and passing that rate is no offence.
    pub(super) fn charge_input(
        &mut self,
        cx: &mut Context,
        health: &mut RouteHealth,
        peer: PeerId,
        input: &Input,
    ) -> bool {
        let (now, (traffic, cost)) = (cx.now.monotonic, price_for_peers(input));
        if !self.charge(cx, Asker::Peer(peer), traffic, cost) {
            self.offended(cx, health, peer, Some(traffic));
            return false;
        }
        let is_rationed = matches!(traffic, Traffic::Questions) && health.is_in_disgrace(now, peer);
        let (score, rate) = (&mut self.scores[peer.index()], cx.tuning.limits.peer_rate);
        now >= score.barred_until[traffic as usize]
            && (!is_rationed || score.ration.take(now, cost, rate / RATION))
    }

    /// Whether to tell `asker` of a refusal. A peer that is shunned or in disgrace hears of few.
    pub(super) fn deserves_reply(
        &mut self,
        now: Micros,
        health: &RouteHealth,
        asker: Asker,
    ) -> bool {
        let Asker::Peer(peer) = asker else { return true };
        !(self.scores[peer.index()].is_shunned(now) || health.is_in_disgrace(now, peer))
            || self.scores[peer.index()].refusals.take(now, 1, REFUSAL_RATE)
    }

    /// Charges for a frame, and gives its messages.
    pub fn open_frame(
        &mut self,
        cx: &mut Context,
        health: &mut RouteHealth,
        peer: PeerId,
        frame: &[u8],
    ) -> Vec<PeerMessage> {
        if cx.genesis.member(peer).is_none() {
            cx.counters.malformed += 1;
            return Vec::new();
        }
        let messages = decode_frame(frame).unwrap_or_else(|_| {
            cx.counters.malformed += 1;
            self.offended(cx, health, peer, None);
            Vec::new()
        });
        let (now, score) = (cx.now.monotonic, &mut self.scores[peer.index()]);
        if peer != cx.id
            && let Some(micros) = score.read(now, frame.len(), messages.len())
        {
            cx.effects.push(Effect::Rest { peer, micros });
            // At the higher price, even honest traffic could keep it shunned for good.
            if !score.is_shunned(now) {
                self.offended(cx, health, peer, None);
            }
        }
        messages
    }

    /// Whether `to` will take `input` within its rate, with a little to spare for jitter.
    pub fn may_send(&mut self, cx: &Context, to: PeerId, input: &Input) -> bool {
        let ((traffic, cost), rate) = (price_for_peers(input), cx.tuning.limits.peer_rate);
        let sent = &mut self.scores[to.index()].sent[traffic as usize];
        sent.take(cx.now.monotonic, cost, rate - rate / 16)
    }

    /// Notes that `peer` has sent what an honest peer would not, such as too much of `traffic`.
    fn offended(
        &mut self,
        cx: &mut Context,
        health: &mut RouteHealth,
        peer: PeerId,
        traffic: Option<Traffic>,
    ) {
        let (now, score) = (cx.now.monotonic, &mut self.scores[peer.index()]);
        let was_shunned = score.is_shunned(now);
        if peer == cx.id || !score.offend(now) {
            return;
        }
        health.disgrace(peer, score.shunned_until);
        if let Some(traffic) = traffic {
            score.barred_until[traffic as usize] = score.shunned_until;
        }
        if !was_shunned {
            tracing::warn!(%peer, "shunning a peer that floods");
            cx.counters.peers_shunned += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The frames that are read in 10 s from a peer that always has more.
    fn frames_read(mut score: PeerScore, bytes: usize, messages: usize) -> u64 {
        let (mut now, mut frames) = (0, 0);
        while now < 10_000_000 {
            now += score.read(now, bytes, messages).unwrap_or(0);
            frames += 1;
        }
        frames
    }

    #[test]
    fn frames_messages_and_bytes_are_each_bounded_and_more_so_for_the_shunned() {
        let shunned = PeerScore { shunned_until: SHUN_FOR, ..PeerScore::default() };
        for (bytes, messages, a_second) in [(0, 0, 20_000), (0, 100_000, 10), (1 << 20, 1, 235)] {
            let frames = frames_read(PeerScore::default(), bytes, messages);
            assert!((10 * a_second..=11 * a_second).contains(&frames), "{frames}");
            assert!(frames_read(shunned, bytes, messages) <= frames / 9);
        }
    }

    #[test]
    fn one_burst_of_offences_or_a_trickle_is_forgiven_and_a_stream_is_not() {
        let shuns = |gap: Micros| {
            let mut score = PeerScore::default();
            (0..1000).position(|number| score.offend(number * gap))
        };
        assert_eq!([10, SPELL, FORGET_ONE].map(shuns), [None, Some(16), None]);
    }
}
