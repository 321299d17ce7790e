//! One action runs under a client id while it is open, and for its term after. None runs that
//! was signed before a refusal under it (O9).

use super::rule::{Has, Rule};
use crate::{
    Map,
    violation::{Check, require},
};
use harbourline_types::{
    Account, Action, ActionId, ClientId, Extras, Genesis, Height, Millis, Passing, Rules, fixture,
};

const MINUTE_MS: Millis = 60_000;
const DAY_MS: Millis = 86_400_000;
/// An order that is dated within this time is no repeat of one that ended a minute ago.
const FRESH_MS: Millis = 45_000;
/// A group keeps all of each client id until it has had this many.
const KEPT_WHOLE: u64 = 1_000_000;

/// Times after the end of an action that has a client id.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    /// For which this action must keep its id.
    pub keeps: Millis,
    /// For which this action must give way to an order that had it, even in a crowded group.
    heeds: Millis,
}

pub(super) fn terms(rules: Rules, action: &Action, extras: Extras, now: Millis) -> Terms {
    let (is_dated, abridges) = (extras.first_tried().is_some(), rules.has(Rule::AbridgedIds));
    let keeps = match action {
        _ if !rules.has(Rule::LastingIds) => MINUTE_MS,
        Action::Transfer { .. } => Millis::MAX,
        _ if action.is_order() && (abridges || !is_dated) => DAY_MS,
        _ => MINUTE_MS,
    };
    let is_fresh = extras.first_tried().is_some_and(|date| now <= date.saturating_add(FRESH_MS));
    let heeds_all = !abridges || action.is_order() && !is_fresh;
    Terms { keeps, heeds: if heeds_all { DAY_MS } else { MINUTE_MS } }
}

/// A client id, and whose it is.
pub(super) type Name = (Account, ClientId);

#[derive(Default)]
pub(super) struct ClientIds {
    holders: Map<Name, ActionId>,
    /// Each holder's name and term, and when it ended.
    held: Map<ActionId, (Name, Millis, Option<Millis>)>,
    /// The height and time of the last refusal under each.
    refusals: Map<Name, (Height, Millis)>,
    forget_at: usize,
    /// How many more ids the group can have before it may be crowded.
    room: u64,
}

fn has_lapsed((_, term, ended): &(Name, Millis, Option<Millis>), time: Millis) -> bool {
    ended.is_some_and(|ended| ended.saturating_add(*term) < time)
}

impl ClientIds {
    pub fn new(genesis: &Genesis) -> ClientIds {
        let is_cramped = genesis.test_network && genesis.name == fixture::CROWDED;
        ClientIds { room: if is_cramped { 0 } else { KEPT_WHOLE }, ..ClientIds::default() }
    }

    /// An action has run under `name`. It counts as ended unless it is [`ClientIds::opened`].
    pub fn take(&mut self, name: Name, id: ActionId, (time, terms): (Millis, Terms)) -> Check {
        let heeds = if self.room > 0 { DAY_MS } else { terms.heeds };
        self.room = self.room.saturating_sub(1);
        if let Some(first) = self.holders.insert(name, id) {
            let is_free = self.held.remove(&first).is_none_or(|(name, term, ended)| {
                has_lapsed(&(name, if term == DAY_MS { heeds } else { term }, ended), time)
            });
            require!(is_free, AtMostOnce, "{id} runs under the client id that {first} holds");
        }
        self.held.insert(id, (name, terms.keeps, Some(time)));
        Ok(())
    }

    /// Each record of a request that history may drop can stand for one id that this audit never sees (K9).
    pub fn pass(&mut self, passing: &Passing) {
        let records = passing.requests.0.iter().map(|(_, length)| u64::from(*length));
        self.room = self.room.saturating_sub(records.sum());
    }

    pub fn opened(&mut self, id: &ActionId) {
        self.held.get_mut(id).into_iter().for_each(|(.., ended)| *ended = None);
    }

    pub fn ended(&mut self, id: &ActionId, time: Millis) {
        if let Some((.., ended)) = self.held.get_mut(id) {
            ended.get_or_insert(time);
        }
    }

    /// `name` is its client id, if it has yet to take that.
    pub fn refused(&mut self, id: &ActionId, name: Option<Name>, at: (Height, Millis)) {
        let held = self.held.remove(id).map(|(name, ..)| name);
        held.iter().for_each(|name| _ = self.holders.remove(name));
        self.refusals.extend(held.or(name).map(|name| (name, at)));
    }

    /// A try that runs must cite the last refusal under its client id.
    pub fn check_try(&self, name: &Name, id: ActionId, seen: Height) -> Check {
        let refused_at = self.refusals.get(name).map_or(0, |(height, _)| *height);
        require!(
            refused_at <= seen,
            AtMostOnce,
            "{id} runs, though a later try may have been refused"
        );
        Ok(())
    }

    pub fn forget_old(&mut self, time: Millis) {
        if self.held.len() + self.refusals.len() >= self.forget_at {
            self.refusals.retain(|_, (_, at)| time <= at.saturating_add(DAY_MS));
            self.held.retain(|_, held| !has_lapsed(held, time));
            self.holders.retain(|_, id| self.held.contains_key(id));
            self.forget_at = (2 * (self.held.len() + self.refusals.len())).max(1 << 16);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Extra, GroupId, Request};

    #[test]
    fn in_a_crowded_group_only_an_order_with_a_fresh_date_may_have_an_id_again() {
        let (owner, order) =
            (fixture::trader_key(0).public(), Action::Sweep { legs: Vec::new(), fee: None });
        let is_allowed = |date: Option<Millis>| {
            let mut ids = ClientIds { room: 0, ..ClientIds::default() };
            [0, 2 * MINUTE_MS].into_iter().all(|now| {
                let mut request = Request::new(owner, GroupId(0), now, Vec::new());
                request.push(1, order.clone(), date.map(Extra::FirstTried));
                let terms = terms(Rules::NEWEST, &order, request.extras_of(0), now);
                ids.take((owner, 7.into()), request.id_at(0), (now, terms)).is_ok()
            })
        };
        assert_eq!([None, Some(0), Some(2 * MINUTE_MS)].map(is_allowed), [false, false, true]);
    }

    #[test]
    fn requests_that_history_has_dropped_may_have_crowded_a_group() {
        let (owner, stop) = (fixture::trader_key(0).public(), Action::CancelAll { market: None });
        let is_allowed = |dropped| {
            let (mut ids, mut passing) =
                (ClientIds { room: KEPT_WHOLE, ..ClientIds::default() }, Passing::default());
            passing.requests.add(0, dropped);
            ids.pass(&passing);
            let order = Action::Sweep { legs: Vec::new(), fee: None };
            [(0, order), (2 * MINUTE_MS, stop.clone())].into_iter().all(|(now, action)| {
                let request = Request::new(owner, GroupId(0), now, vec![(1, action.clone())]);
                let terms = terms(Rules::NEWEST, &action, request.extras_of(0), now);
                ids.take((owner, 7.into()), request.id_at(0), (now, terms)).is_ok()
            })
        };
        assert_eq!([1_000, KEPT_WHOLE as u32].map(is_allowed), [false, true]);
    }
}
