//! The one place where load is shed. An input that its group has no room for waits here, where it
//! holds no lock and costs no hop. Clients are then told to ask before they sign.

use super::Broker;
use super::requests::Outgoing;
use super::way::{Lane, Way};
use crate::Map;
use crate::admission::quota::weight;
use crate::context::Context;
use crate::outbox::Asker;
use crate::shared::Shared;
use harbourline_flow::{Due, Generations};
use harbourline_types::io::SessionId;
use harbourline_types::{
    ActionId, BrokerMessage, ClientMessage, Digest, GroupId, Input, Micros, Query, Read, Reason,
    Seat, Tag, codec, limits,
};
use std::collections::{BTreeMap, BTreeSet};

/// How often lines are looked over, while there are any.
const TICK: Micros = 20_000;
/// What may wait for all groups together. Past it, a session may have only this weight in a line.
const MOST_WAITING: (u64, u64) = (1 << 19, 16);
/// Room that was given counts for between one and two of these.
const GIVEN_FOR: Micros = 500_000;

/// A client's input, on its way in.
pub struct Arrival {
    pub outgoing: Outgoing,
    /// It has nothing to hide, so it goes plain: a member must hurry whatever it cannot read.
    pub is_stale: bool,
    /// Whether its sender will take an early refusal (M5).
    pub is_refusable: bool,
    /// Whether its sender says that it holds only cancels.
    pub is_called_cancel: bool,
}

type Whose = (SessionId, GroupId);

enum Waiter {
    Signed(Arrival),
    Unsigned { token: u64, actions: u64, lane: Lane },
}

#[derive(Default)]
pub struct Room {
    /// The round trip within the broker's own group, without its queueing.
    pub distance: Micros,
    ways: Map<GroupId, Way<Waiter>>,
    /// The groups whose ways are not at rest.
    restless: BTreeSet<GroupId>,
    due: Due,
    swept_at: Micros,
    /// The actions for which each session has been given room, and has yet to send.
    given: Generations<BTreeMap<(Whose, Lane), u64>>,
}

impl Room {
    /// Whether orders for `group` are being refused for load.
    pub fn is_refusing(&self, group: GroupId) -> bool {
        self.ways.get(&group).is_some_and(Way::is_refusing)
    }

    /// The groups for which clients should ask before they sign.
    pub fn crowded(&self) -> Vec<GroupId> {
        self.restless.iter().copied().filter(|group| self.ways[group].is_crowded()).collect()
    }

    pub fn next_wake(&self) -> Option<Micros> {
        self.due.at()
    }

    /// Notes that `group` has answered an input of `lane`, which was first `sent` then.
    pub fn answered(&mut self, (sent, now): (Micros, Micros), group: GroupId, lane: Lane) {
        let way = self.ways.entry(group).or_default();
        way.answered((sent, now), lane);
        if way.waiting() > 0 {
            self.due.by(now);
        }
    }

    /// Notes the word of the route `by` that `group` is holding `input` back.
    pub fn held(&mut self, now: Micros, (group, by): (GroupId, Seat), input: &Input) {
        self.ways.entry(group).or_default().held(now, by, Lane::of(input), weight(input));
    }

    /// Whether the route `seat` alone has said so of late. Inputs then try another.
    pub fn doubts(&self, now: Micros, group: GroupId, seat: Seat) -> bool {
        self.ways.get(&group).is_some_and(|way| way.doubts(now, seat))
    }

    /// Uses up room that was given for so many `actions`; false if too little is left.
    fn spend(&mut self, now: Micros, whose: (Whose, Lane), actions: u64) -> bool {
        self.given.at(now, GIVEN_FOR, |_| false);
        let has_enough = self.given.iter().filter_map(|it| it.get(&whose)).sum::<u64>() >= actions;
        let mut owed = if has_enough { actions } else { 0 };
        for given in [&mut self.given.older, &mut self.given.newer] {
            if let Some(left) = given.get_mut(&whose) {
                (*left, owed) = (left.saturating_sub(owed), owed.saturating_sub(*left));
            }
        }
        has_enough
    }
}

fn actions_in(input: &Input) -> u64 {
    match input {
        Input::Request { request, .. } => request.request.actions.len() as u64,
        Input::Sealed { seal, .. } => seal.seal.ids.len() as u64,
        _ => 1,
    }
}

fn refuse(cx: &mut Context, shared: &mut Shared, client: SessionId, waiter: Waiter, why: Reason) {
    match waiter {
        Waiter::Signed(it) => shared.turn_away(cx, Asker::Client(client), &it.outgoing.0, why),
        Waiter::Unsigned { token, .. } => {
            cx.counters.rejected += 1;
            cx.outbox.sessions.send(client, BrokerMessage::Room { token, refusal: Some(why) });
        }
    }
}

impl Broker {
    /// Takes on a client's input for `group`.
    pub fn take(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        whose @ (_, group): (SessionId, GroupId),
        arrival: Arrival,
    ) {
        let (now, input) = (cx.now.monotonic, &arrival.outgoing.0);
        let lane = if arrival.is_called_cancel { Lane::SealedCancels } else { Lane::of(input) };
        let (weight, actions) = (weight(input), actions_in(input));
        // A client of format 6 does not say that it may take. A quote cannot use a taker's room.
        let mut lanes = Lane::NEW_WORK.into_iter().skip_while(|given| *given != lane);
        if lanes.any(|given| self.room.spend(now, (whose, given), actions)) {
            let way = self.room.ways.entry(group).or_default();
            way.occupy(now, lane, weight.saturating_sub(actions));
            return self.forward(cx, shared, whose, arrival);
        }
        self.enter(cx, shared, whose, (lane, weight), Waiter::Signed(arrival));
    }

    /// Takes a client's wish to sign so many `actions` for `group`.
    pub fn want_room(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        whose @ (client, group): (SessionId, GroupId),
        (token, actions): (u64, u64),
    ) {
        let lane = if token & ClientMessage::TO_TAKE != 0 { Lane::Takers } else { Lane::Orders };
        let waiter = Waiter::Unsigned { token, actions, lane };
        if !cx.exists(group) || !(1..=limits::MAX_ACTIONS as u64).contains(&actions) {
            return refuse(cx, shared, client, waiter, Reason::Malformed);
        }
        self.enter(cx, shared, whose, (lane, actions), waiter);
    }

    fn enter(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        whose @ (client, group): (SessionId, GroupId),
        (lane, weight): (Lane, u64),
        waiter: Waiter,
    ) {
        let (now, room) = (cx.now.monotonic, &mut self.room);
        let way = room.ways.entry(group).or_default();
        way.set_distance(room.distance);
        if way.is_open(now, lane) {
            way.occupy(now, lane, weight);
            return self.admit(cx, shared, whose, waiter);
        }
        let is_full = way.line(lane).weight_of(client) + weight > MOST_WAITING.1
            && room.restless.iter().map(|it| room.ways[it].waiting()).sum::<u64>() > MOST_WAITING.0;
        let way = room.ways.entry(group).or_default();
        if is_full {
            return refuse(cx, shared, client, waiter, way.cause(now));
        }
        let is_firm = matches!(waiter, Waiter::Signed(_));
        way.line(lane).push(now, client, (weight, is_firm), waiter);
        room.restless.insert(group);
        room.due.by(now + TICK);
    }

    fn admit(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
        whose: (SessionId, GroupId),
        waiter: Waiter,
    ) {
        match waiter {
            Waiter::Signed(arrival) => self.forward(cx, shared, whose, arrival),
            Waiter::Unsigned { token, actions, lane } => {
                let given = self.room.given.at(cx.now.monotonic, GIVEN_FOR, |_| false);
                *given.entry((whose, lane)).or_default() += actions;
                cx.outbox.sessions.send(whose.0, BrokerMessage::Room { token, refusal: None });
            }
        }
    }

    /// Lets in what there is room for, and refuses what has waited too long.
    pub(super) fn run_lines(&mut self, cx: &mut Context, shared: &mut Shared) {
        let now = cx.now.monotonic;
        if !self.room.due.take(now) {
            return;
        }
        let (sweeps, mut has_news) = (now >= self.room.swept_at + TICK, false);
        for group in self.room.restless.clone() {
            while let Some((client, waiter)) =
                self.room.ways.get_mut(&group).and_then(|way| way.admit_next(now))
            {
                self.admit(cx, shared, (client, group), waiter);
            }
            has_news |= sweeps && self.sweep(cx, shared, group);
        }
        if has_news {
            cx.outbox.sessions.send_to_all(&BrokerMessage::Crowded(self.room.crowded()));
        }
        if sweeps {
            self.room.swept_at = now;
        }
        if !self.room.restless.is_empty() {
            self.room.due.by(self.room.swept_at + TICK);
        }
    }

    /// Does what time calls for on the way to `group`. Returns whether its crowding has changed.
    fn sweep(&mut self, cx: &mut Context, shared: &mut Shared, group: GroupId) -> bool {
        let (now, way) = (cx.now.monotonic, self.room.ways.entry(group).or_default());
        for (client, waiter) in way.expire(now) {
            refuse(cx, shared, client, waiter, way.cause(now));
        }
        let has_news = way.judge_crowding(now);
        if way.is_at_rest() {
            self.room.restless.remove(&group);
        } else if way.takes_probe(now) {
            let hash = Digest::of(&codec::encode(&(cx.id, now)));
            let tag = Tag(*hash.0.first_chunk().expect("a digest is longer than a tag"));
            let id = ActionId { admit_by: cx.now.wall, group, tag };
            let probe = Input::Read(Read { id, query: Query::Health });
            self.send(cx, shared, (group, Some(&id)), (probe, true));
        }
        has_news
    }
}
