//! Rate limits, and who gives way when a member has more input than it can order.

use crate::Map;
use crate::outbox::Asker;
use harbourline_types::{Account, Action, Input, Micros, Millis, Query};
use std::hash::Hash;

const SECOND: Micros = 1_000_000;
/// The least pressure, in percent, at which anything is turned away.
const FIRST_TO_GIVE_WAY: u64 = 40;
/// A queue stands once the pressure has not been under [`CALM`] for this long. Its wait then counts
/// several times over.
const STANDING: Micros = 3 * SECOND / 2;
const CALM: u64 = 10;
const STANDING_FACTOR: u64 = 3;

/// What checking an extract's header costs against a rate, in actions.
pub const HEADER_COST: u64 = 25;
/// What a peer pays on top for each read or match. They cost it nothing to make up.
const QUESTION_COST: u64 = 36;

/// Each peer has a rate for each of these, so that its clients' inputs and fetches cannot crowd
/// out its streams or the answers that it carries.
#[derive(Clone, Copy)]
pub enum Traffic {
    Inputs,
    /// Reads and matches, which need no key.
    Questions,
    Streams,
    RepeatedStreams,
    Answers,
    Fetches,
    Upkeep,
}

pub const KINDS: usize = Traffic::Upkeep as usize + 1;
pub type Rates = [Bucket; KINDS];

/// The rate that a peer's input counts against, unless it is a stream's, and its cost.
pub fn price_for_peers(input: &Input) -> (Traffic, u64) {
    match input {
        Input::Read(_) | Input::Match(_) => (Traffic::Questions, QUESTION_COST + weight(input)),
        _ => (Traffic::Inputs, weight(input)),
    }
}

/// What an input costs against a rate, in actions.
pub fn weight(input: &Input) -> u64 {
    let of_action = |(_, action): &(u64, Action)| match action {
        Action::Sweep { legs, .. } => 4 * legs.len().max(1),
        _ => 1,
    };
    let weight = match input {
        Input::Request { request, .. } => request.request.actions.iter().map(of_action).sum(),
        Input::Stream(extract) => 4 * HEADER_COST as usize + extract.records.len(),
        Input::Read(read) => match &read.query {
            Query::Balances(accounts) => 4 + accounts.len() / 4,
            Query::OpenOrders { limit, .. } => 4 + *limit as usize / 4,
            Query::Book { levels, .. } => 4 + *levels as usize / 8,
            Query::Health | Query::Fate(_) => 4,
        },
        Input::Match(_) => 4,
        Input::Approval(_) | Input::Revise => 1000,
    };
    weight.max(1) as u64
}

/// A token bucket that holds one second's worth.
#[derive(Clone, Copy, Default)]
pub struct Bucket {
    /// When the bucket will be full again, in nanoseconds.
    full_at: u128,
}

impl Bucket {
    /// Spends `cost` of a rate of `per_second`, unless that would overdraw the bucket.
    pub fn take(&mut self, now: Micros, cost: u64, per_second: u64) -> bool {
        let now = u128::from(now) * 1000;
        let after = self.full_at.max(now)
            + u128::from(cost) * 1_000_000_000 / u128::from(per_second.max(1));
        let allowed = after <= now + 1_000_000_000;
        if allowed {
            self.full_at = after;
        }
        allowed
    }

    pub fn is_full(&self, now: Micros) -> bool {
        self.full_at <= u128::from(now) * 1000
    }
}

/// What each of any number of senders has used in the current second.
pub struct Usage<K> {
    used: Map<K, u64>,
    total: u64,
    started: Micros,
}

impl<K> Default for Usage<K> {
    fn default() -> Self {
        Usage { used: Map::default(), total: 0, started: 0 }
    }
}

impl<K: Hash + Eq> Usage<K> {
    /// Adds `cost` to the sender's use, and gives the sum.
    pub fn add(&mut self, now: Micros, sender: K, cost: u64) -> u64 {
        if now >= self.started + SECOND {
            self.used.clear();
            (self.total, self.started) = (0, now);
        }
        self.total += cost;
        let used = self.used.entry(sender).or_default();
        *used += cost;
        *used
    }

    fn mean(&self) -> u64 {
        self.total / self.used.len().max(1) as u64
    }
}

/// A member's admission control.
#[derive(Default)]
pub struct Admission {
    usage: Usage<Asker>,
    /// When inputs last waited for next to nothing.
    calm_at: Micros,
}

impl Admission {
    /// The `wait` for a block, as a percentage of the most that it should be. A burst drains by
    /// itself, so it may queue. A queue that stands gains nothing by being long.
    pub fn pressure(&mut self, now: Micros, wait: Micros, limit_ms: Millis) -> u64 {
        let percent = wait / 10 / limit_ms.max(1);
        if percent < CALM {
            self.calm_at = now;
        }
        if now > self.calm_at + STANDING { percent * STANDING_FACTOR } else { percent }
    }

    /// Whether to order `input` when inputs wait for `percent` of the time that they should at
    /// most. What anyone can send for nothing gives way first, then new orders, and cancels last,
    /// because an offer binds its owner until it is cancelled. In each class the heaviest senders
    /// give way first, and one that sends most of everything does not outlast a light sender's orders.
    pub fn admits(
        &mut self,
        now: Micros,
        (from, input): (Asker, &Input),
        percent: u64,
        has_funds: impl Fn(&Account) -> bool,
    ) -> bool {
        let used = self.usage.add(now, from, weight(input));
        if percent < FIRST_TO_GIVE_WAY {
            return true;
        }
        let heavy = used > 2 * self.usage.mean();
        let is_paid_for =
            matches!(input, Input::Request { request, .. } if has_funds(&request.request.owner));
        let limit = match (is_paid_for, only_cancels(input), heavy) {
            (false, ..) if heavy || 2 * used > self.usage.total => FIRST_TO_GIVE_WAY,
            (false, ..) | (true, false, true) => 100,
            (true, true, true) if 2 * used > self.usage.total => 140,
            (true, true, true) => 300,
            (true, false, false) => 150,
            (true, true, false) => 400,
        };
        percent < limit
    }
}

pub fn only_cancels(input: &Input) -> bool {
    let Input::Request { request, .. } = input else { return false };
    let cancels = |(_, action): &(u64, Action)| {
        matches!(
            action,
            Action::Cancel { .. } | Action::CancelAll { .. } | Action::RevokeKey { .. }
        )
    };
    request.request.actions.iter().all(cancels)
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{ActionId, GroupId, PeerId, Request, fixture};

    fn request(action: Action) -> Input {
        let key = fixture::trader_key(0);
        let (owner, group, actions) = (key.public(), GroupId(0), vec![(1, action)]);
        let request = Request { owner, signer: None, group, admit_by: 1, actions };
        let request = request.sign(&harbourline_types::Digest::ZERO, &key).into();
        Input::Request { request, broker: PeerId(0) }
    }

    #[test]
    fn a_bucket_allows_a_seconds_worth_and_then_the_rate() {
        let mut bucket = Bucket::default();
        assert_eq!((0..150).filter(|_| bucket.take(5, 1, 100)).count(), 100);
        assert_eq!((0..150).filter(|_| bucket.take(500_005, 1, 100)).count(), 50);
    }

    #[test]
    fn a_burst_may_queue_for_longer_than_lasting_overload() {
        let mut admission = Admission::default();
        let waits = [(10, 0), (11, 150), (12, 150), (13, 20), (14, 150)];
        let pressures = waits.map(|(at, wait)| admission.pressure(at * SECOND, wait * 1000, 300));
        assert_eq!(pressures, [0, 50, 150, 6, 50]);
    }

    #[test]
    fn heavy_senders_give_way_first_and_cancels_last() {
        let to = fixture::trader_key(1).public();
        let order = ActionId::new(GroupId(0), 1, &to, 1);
        let (spend, cancel) =
            (request(Action::Transfer { to, amount: 1 }), request(Action::Cancel { order }));
        let (heavy, light) = (Asker::Peer(PeerId(0)), Asker::Peer(PeerId(1)));
        let mut admission = Admission::default();
        let mut admits =
            |from, input, percent, funded| admission.admits(0, (from, input), percent, |_| funded);
        for sender in (1..10).chain([0; 100]) {
            assert!(admits(Asker::Peer(PeerId(sender)), &spend, 99, true));
        }
        assert!(!admits(heavy, &spend, 120, true));
        assert!(admits(light, &spend, 120, true));
        assert!(!admits(light, &spend, 200, true));
        assert!(admits(heavy, &cancel, 139, true) && admits(light, &cancel, 399, true));
        assert!(!admits(heavy, &cancel, 149, true), "a flood of cancels would shut out all orders");
        assert!(!admits(heavy, &cancel, 40, false) && !admits(light, &cancel, 100, false));
    }
}
