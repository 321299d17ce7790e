//! The broker's role: it takes clients' inputs to the groups that must order them, and tries
//! another route when one fails. It has no part in any order, and needs no ledger.

pub mod fetches;
mod held;

mod openings;
pub mod private;
mod refusals;
mod requests;
pub mod room;
mod sealing;
mod way;
mod window;

use crate::admission::intake::{destination, ids};
use crate::context::Context;
use crate::outbox::Asker;
use crate::routing::Routing;
use crate::routing::pairing::{ROUTES, route_after};
use crate::sampling::Point;
use crate::shared::Shared;
use fetches::Fetches;
use harbourline_replica::Timer;
use harbourline_types::io::SessionId;
use harbourline_types::{
    ActionId, GroupId, Input, Micros, PeerId, Reason, Record, Seat, SignedRequest,
};
use requests::{Answer, Outgoing, Requests};

/// From a broker taking an input to its holding the answer.
#[derive(Default)]
pub struct Stages {
    /// Answers that took one commit.
    pub receipt: Timer,
    /// Answers that waited for a fill.
    pub fill: Timer,
}

pub struct Broker {
    requests: Requests,
    pub room: room::Room,
    pub fetches: Fetches,
    pub seals: sealing::Seals,
    pub stages: Stages,
}

/// Sends a client's input to `group` by the route `seat`.
fn send_by(
    cx: &mut Context,
    shared: &mut Shared,
    (group, seat): (GroupId, Seat),
    outgoing: Outgoing,
) {
    let (next, (input, urgent)) = (shared.routing.next_hop(group, seat), outgoing);
    if let Input::Read(read) = &input
        && private::is_private(cx, &input)
    {
        private::send_read(cx, shared, shared.routing.health.server(group, seat), read);
    } else if next == cx.id {
        shared.admission.push(Asker::Peer(cx.id), input);
    } else {
        shared.forward(cx, next, input, urgent);
    }
}

/// An answer that takes this long has its group's members pinged again, if that is due. One may have moved.
const SLOW_ANSWER: Micros = 400_000;

/// The next open route to `group` after `seat`, if there is one.
fn other_route(cx: &Context, shared: &mut Shared, group: GroupId, seat: Seat) -> Seat {
    let closed = shared.routing.health.closed(cx.now.monotonic, group);
    let mut others = (1..ROUTES).map(|step| route_after((cx.group(), group), seat, step));
    others.find(|seat| !closed[seat.index()]).unwrap_or(seat)
}

impl Broker {
    pub fn grow(&mut self, groups: usize) {
        self.requests.grow(groups);
        self.seals.grow(groups);
    }

    pub fn new(cx: &Context, seed: [u8; 32]) -> Broker {
        let requests = Requests::new(cx.genesis.group_span());
        Broker {
            requests,
            seals: sealing::Seals::new(cx, seed),
            room: Default::default(),
            fetches: Fetches::default(),
            stages: Stages::default(),
        }
    }

    /// Sends on a client's input that has room.
    fn forward(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        (client, group): (SessionId, GroupId),
        arrival: room::Arrival,
    ) {
        let room::Arrival { outgoing: (input, urgent), is_stale, is_refusable, .. } = arrival;
        let now = cx.now.monotonic;
        let ids = shared.watch(now, Asker::Client(client), &input);
        cx.counters.brokered += ids.len() as u64;
        for id in ids.iter().filter(|_| urgent) {
            cx.sampler.brokered(now, id, Point::Received);
        }
        shared.admission.remarks.allow_refusal(ids.first().copied().filter(|_| is_refusable));
        let to = (group, ids.first());
        if is_stale {
            self.send_as(cx, shared, to, (input.clone(), urgent), input);
        } else {
            self.send(cx, shared, to, (input, urgent));
        }
    }

    /// Sends an input, whose first action is `first`, sealed if it can only take.
    fn send(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        (group, first): (GroupId, Option<&ActionId>),
        outgoing: Outgoing,
    ) {
        let Some(sealed) = self.seals.seal(&outgoing) else {
            // The route is not to blame for a wait for locks.
            return first.into_iter().for_each(|id| self.requests.withdraw(id));
        };
        self.send_as(cx, shared, (group, first), outgoing, sealed);
    }

    /// Sends `outgoing` in the form `sent`, by its group's present route.
    fn send_as(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        (group, first): (GroupId, Option<&ActionId>),
        outgoing: Outgoing,
        sent: Input,
    ) {
        let (now, urgent) = (cx.now.monotonic, outgoing.1);
        let mut seat = shared.routing.seat(now, group);
        if self.room.doubts(now, group, seat) {
            seat = other_route(cx, shared, group, seat);
        }
        if let Some(first) = first {
            self.requests.sent(now, &shared.routing.table, *first, outgoing, seat);
        }
        let routing = &mut shared.routing;
        if urgent
            && first.is_some_and(|first| self.requests.is_lost_seal(first))
            && let Some(third) = routing.table.hedge(now, group, seat, &routing.health)
        {
            send_by(cx, shared, (group, third), (sent.clone(), urgent));
        }
        send_by(cx, shared, (group, seat), (sent, urgent));
    }

    /// Sends the requests that have waited for the locks of `group`.
    pub fn send_kept(&mut self, cx: &mut Context, shared: &mut Shared, group: GroupId) {
        for outgoing in self.seals.release(group) {
            self.send(cx, shared, (group, ids(&outgoing.0).first()), outgoing);
        }
    }

    /// Sends clients' inputs again, after their route has moved.
    fn send_again(&mut self, cx: &mut Context, shared: &mut Shared, inputs: Vec<Outgoing>) {
        cx.counters.resent += inputs.len() as u64;
        for outgoing in inputs {
            let Some(group) = destination(cx, &outgoing.0) else { continue };
            let (seat, ids) = (shared.routing.seat(cx.now.monotonic, group), ids(&outgoing.0));
            ids.first().inspect(|id| self.requests.went_by(id, seat));
            self.send(cx, shared, (group, ids.first()), outgoing);
        }
    }

    /// Sends again what is overdue, and for the first time what has waited for room.
    pub fn resend_overdue(&mut self, cx: &mut Context, shared: &mut Shared) {
        let overdue = self.requests.overdue(cx.now.monotonic, &mut shared.routing);
        self.send_again(cx, shared, overdue);
        self.run_lines(cx, shared);
    }

    /// Sends again what was lost on routes through a member of `changed`.
    pub fn reroute(&mut self, cx: &mut Context, shared: &mut Shared, changed: GroupId) {
        let (genesis, ours) = (cx.genesis.clone(), cx.group());
        for group in genesis.groups().filter(|group| [*group, ours].contains(&changed)) {
            let again = self.requests.leave_closed(cx.now.monotonic, group, &shared.routing);
            self.send_again(cx, shared, again);
        }
    }

    /// Sends again what went by `route` before the spare of `changed` took that over.
    pub fn hand_over(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        changed: GroupId,
        route: Seat,
    ) {
        for group in cx.genesis.clone().groups() {
            if shared.routing.next_hop(group, route).group() == changed || group == changed {
                let again = self.requests.take_off(cx.now.monotonic, group, |it, _| it == route);
                self.send_again(cx, shared, again);
            }
        }
    }

    /// Notes a record of `group` that has come from `from`.
    pub fn saw(
        &mut self,
        cx: &mut Context,
        routing: &mut Routing,
        (group, record): (GroupId, &Record),
        from: PeerId,
    ) {
        let Some(id) = record.subject().filter(|id| id.group == group && record.is_answer()) else {
            return;
        };
        let (answer, timer) = match record {
            Record::Completed(_) => (Answer::Fill, &mut self.stages.fill),
            Record::Reading { .. } | Record::Provisional { .. } => {
                (Answer::Reading, &mut self.stages.receipt)
            }
            Record::Reduced(_)
            | Record::Closed(_)
            | Record::NothingToCancel { .. }
            | Record::Duplicate(_)
            | Record::Refused {
                reason: Reason::NothingToReplace | Reason::WrongMarket | Reason::NotAuthorised,
                ..
            } => (Answer::End, &mut self.stages.receipt),
            _ => (Answer::Receipt, &mut self.stages.receipt),
        };
        let (now, by) = (cx.now.monotonic, routing.health.route_of(from));
        let Some((sent, lane)) = self.requests.answered(now, &mut routing.table, &id, answer, by)
        else {
            return;
        };
        if now - sent > SLOW_ANSWER && group != cx.group() {
            routing.seat_for_words(now, group);
        }
        self.room.answered((sent, now), group, lane);
        timer.record(sent, now);
        if answer == Answer::Fill {
            cx.sampler.brokered(now, &id, Point::Answered);
        }
    }

    /// Takes the word of the route `by` that the input whose first action is `id` has met a closing valve.
    pub fn held(&mut self, now: Micros, by: Seat, id: &ActionId) {
        if let Some(input) =
            self.requests.awaited(id).filter(|_| self.requests.route(id) == Some(by))
        {
            self.room.held(now, (id.group, by), input);
        }
    }

    /// Takes the word of `by` that a seal held `signed`.
    pub fn opened(
        &mut self,
        cx: &Context,
        routing: &mut Routing,
        by: PeerId,
        signed: &SignedRequest,
    ) {
        if signed.request.within_limits()
            && [signed.request.group, cx.group()].contains(&by.group())
        {
            let by = routing.health.route_of(by);
            self.requests.opened(cx.now.monotonic, &mut routing.table, &signed.ids()[0], by);
        }
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.requests
            .next_wake()
            .into_iter()
            .chain(self.fetches.next_wake())
            .chain(self.seals.next_wake())
            .chain(self.room.next_wake())
            .min()
    }
}
