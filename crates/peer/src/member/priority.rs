//! Tells the inputs that a fill may be waiting on from those that can wait.

use crate::gateway::stream_sender::on_a_fills_path;
use crate::outbox::Asker;
use crate::peer::Peer;
use harbourline_types::{Action, Input, Message, PeerId, Record, Request, TimeInForce};

/// Whether `input` may pass its owner's earlier orders. A cancel that does so bars its order (O5),
/// but a cancel-all would leave them to rest.
pub(crate) fn may_overtake(input: &Input) -> bool {
    let Input::Request { request, .. } = input else { return false };
    request.request.actions.iter().all(|(_, action)| matches!(action, Action::Cancel { .. }))
}

/// Whether `action` can only take, and never rests.
pub(crate) fn takes(action: &Action) -> bool {
    match action {
        Action::Place(order) => matches!(order.tif, TimeInForce::Ioc | TimeInForce::Fok),
        other => matches!(other, Action::Take { .. } | Action::Sweep { .. }),
    }
}

impl Peer {
    /// Whether a fill may be waiting on `input`.
    pub(crate) fn is_urgent(&mut self, from: Asker, input: &Input) -> bool {
        let extract = match input {
            Input::Stream(extract) => extract,
            Input::Request { request, .. } => {
                return self.may_fill(&request.request)
                    && self.prove_stale(&request.request).is_none();
            }
            Input::Read(_) | Input::Match(_) | Input::Approval(_) | Input::Revise => return true,
        };
        let (source, mut urgent, mut news) = (extract.header.header.group, false, false);
        for (_, record) in extract.decoded() {
            if let Record::Sent(envelope) = record {
                urgent |= on_a_fills_path(source, &envelope.message);
                news |= envelope.message != Message::Ack;
            }
        }
        if news && from == Asker::Peer(PeerId::new(source, self.id.seat())) {
            self.streams.heard(self.now.monotonic, source);
        }
        urgent
    }

    /// A member can see whether an order crosses. Others go by its kind.
    fn may_fill(&self, request: &Request) -> bool {
        if request.group == self.id.group() {
            return self.replica.is_executing() || self.replica.machine().would_claim(request);
        }
        let may_cross =
            |action: &Action| matches!(action, Action::Place(o) if o.tif == TimeInForce::Gtc);
        request.actions.iter().any(|(_, action)| takes(action) || may_cross(action))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{ActionId, Digest, GroupId, fixture};

    #[test]
    fn a_cancel_all_keeps_its_place_behind_its_owners_orders() {
        let (key, group) = (fixture::trader_key(0), GroupId(0));
        let overtakes = |actions: &[&Action]| {
            let actions = (1..).zip(actions.iter().copied().cloned()).collect();
            let request = Request::new(key.public(), group, 1, actions);
            let request = request.sign(&Digest::ZERO, &key).into();
            may_overtake(&Input::Request { request, broker: PeerId(0) })
        };
        let one = Action::Cancel { order: ActionId::new(group, 1, &key.public(), 9) };
        let all = Action::CancelAll { market: None };
        assert!(overtakes(&[&one, &one]));
        assert!(!overtakes(&[&all]) && !overtakes(&[&one, &all]));
    }
}
