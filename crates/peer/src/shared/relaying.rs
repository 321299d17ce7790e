//! Passes inputs on towards the group that must order them, as brokers and gateways both do.

use super::Shared;
use crate::admission::intake::ids;
use crate::admission::quota::weight;
use crate::context::Context;
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::wire::PeerMessage;
use harbourline_types::{ActionId, Class, Input, PeerId, Reason};

/// The orders of a trader that sends more than this in a second are taken for quotes, unless they
/// can only take.
const QUOTER_RATE: u64 = 20;

impl Shared {
    /// Holds `input` to its trader's rate. If it may go on, gives whether it
    /// keeps any urgency that it has.
    pub fn let_through(
        &mut self,
        cx: &Context,
        from: Asker,
        input: &Input,
    ) -> Result<bool, Reason> {
        let (now, admission) = (cx.now.monotonic, &mut self.admission);
        let Input::Request { request, .. } = input else { return Ok(true) };
        let used =
            admission.trader_use.add(now, (from, request.request.signing_key()), weight(input));
        if used > cx.tuning.limits.trader_rate && matches!(from, Asker::Client(_)) {
            return Err(Reason::RateLimited);
        }
        Ok(used < QUOTER_RATE || input.class() == Class::Taker)
    }

    pub fn forward(&mut self, cx: &mut Context, to: PeerId, input: Input, urgent: bool) {
        if !self.admission.may_send(cx, to, &input) {
            return self.withhold(cx, to, ids(&input));
        }
        let is_refusable = self.admission.remarks.take_refusable(&input);
        let message =
            if is_refusable { PeerMessage::Claim(input) } else { PeerMessage::Input(input) };
        let hurried = if cx.is_mate(to) { Priority::Now } else { Priority::Soon };
        cx.send(to, if urgent { hurried } else { Priority::Lazy }, &message);
        cx.outbox.links.expect_answer(to);
    }

    /// Keeps back what `to` would refuse for its rate.
    pub fn withhold(&mut self, cx: &mut Context, to: PeerId, ids: Vec<ActionId>) {
        cx.counters.rejected += 1;
        self.withheld.push((to, ids));
    }

    /// Takes note that `by` has refused the input whose first action is `first`; false if it is in
    /// no position to.
    pub fn heed_refusal(
        &mut self,
        cx: &Context,
        by: PeerId,
        first: &ActionId,
        reason: Reason,
    ) -> bool {
        let now = cx.now.monotonic;
        if !cx.exists(first.group) || !self.routing.may_answer_for(by, first.group) {
            return false;
        }
        if reason == Reason::CatchingUp && by.group() == first.group && self.routing.depends_on(by)
        {
            self.routing.detector.suspect(now, by);
        }
        true
    }
}
