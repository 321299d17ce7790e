//! One action runs under a client id while it is open, and for its term after. None runs that
//! was signed before a refusal under it (O9).

use super::crowding::Crowding;
use super::rule::{Has, Rule};
use crate::{
    Map,
    violation::{Check, require},
};
use harbourline_types::{
    Account, Action, ActionId, ClientId, Digest, Extras, Fingerprint, Genesis, Height, Millis,
    Passing, Rules,
};

const MINUTE_MS: Millis = 60_000;
const DAY_MS: Millis = 86_400_000;
/// An order that is dated within this time is no repeat of one that ended a minute ago.
const FRESH_MS: Millis = 45_000;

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
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) struct Name {
    namer: Account,
    text: Digest,
    is_of_order: bool,
}

impl Name {
    pub fn new(rules: Rules, namer: Account, id: &ClientId, action: &Action) -> Name {
        Name { is_of_order: action.is_order(), ..Name::of_order(rules, namer, id) }
    }

    pub fn of_order(rules: Rules, namer: Account, id: &ClientId) -> Name {
        let text = if rules.has(Rule::IdsByLook) { id.look() } else { id.as_str().into() };
        Name { namer, text: Digest::of(text.as_bytes()), is_of_order: true }
    }

    pub fn of(self, namer: Account) -> Name {
        Name { namer, ..self }
    }

    /// The names that it is one with. Orders and other actions once shared theirs.
    pub fn kin(self, rules: Rules) -> impl Iterator<Item = Name> {
        let other = Name { is_of_order: !self.is_of_order, ..self };
        [self].into_iter().chain((!rules.has(Rule::OrdersApart)).then_some(other))
    }
}

#[derive(Default)]
pub(super) struct ClientIds {
    holders: Map<Name, ActionId>,
    held: Map<ActionId, Held>,
    /// The id that each replacement inherits, in both ways of filing it, and when that order ended.
    heirs: Map<ActionId, ([Name; 2], Option<Millis>)>,
    /// The height and time of the last refusal under each.
    refusals: Map<Name, (Height, Millis)>,
    forget_at: usize,
    crowding: Crowding,
}

struct Held {
    name: Name,
    term: Millis,
    ended: Option<Millis>,
    /// Whether the group may have been crowded when it began or ended.
    may_be_abridged: bool,
    fingerprint: Option<Fingerprint>,
}

fn has_lapsed(Held { term, ended, .. }: &Held, time: Millis) -> bool {
    ended.is_some_and(|ended| ended.saturating_add(*term) < time)
}

impl ClientIds {
    pub fn new(genesis: &Genesis) -> ClientIds {
        ClientIds { crowding: Crowding::new(genesis), ..ClientIds::default() }
    }

    /// An action has run under `name`. It counts as ended unless it is [`ClientIds::opened`].
    pub fn take(
        &mut self,
        (name, rules): (Name, Rules),
        id: ActionId,
        (time, terms): (Millis, Terms),
    ) -> Check {
        for first in name.kin(rules).filter_map(|name| self.holders.remove(&name)) {
            let is_free = self.held.remove(&first).is_none_or(|it| {
                let is_cut = it.term == DAY_MS && it.may_be_abridged;
                has_lapsed(&Held { term: if is_cut { terms.heeds } else { it.term }, ..it }, time)
            });
            require!(is_free, AtMostOnce, "{id} runs under the client id that {first} holds");
        }
        self.holders.insert(name, id);
        let may_be_abridged = self.crowding.may_be_crowded(time);
        self.crowding.add_ended(1, time);
        let (term, ended) = (terms.keeps, Some(time));
        self.held.insert(id, Held { name, term, ended, may_be_abridged, fingerprint: None });
        Ok(())
    }

    pub fn note_fingerprint(&mut self, id: &ActionId, fingerprint: Option<Fingerprint>) {
        self.held.entry(*id).and_modify(|held| held.fingerprint = fingerprint);
    }

    pub fn fingerprint_of(&self, id: &ActionId) -> Option<Fingerprint> {
        self.held.get(id)?.fingerprint
    }

    /// Each record of a request that history may drop can stand for one id that this audit never sees (K9).
    pub fn pass(&mut self, passing: &Passing, time: Millis) {
        let records = passing.requests.0.iter().map(|(_, length)| i64::from(*length));
        self.crowding.add_ended(records.sum(), time);
    }

    pub fn inherit(&mut self, heir: ActionId, names: [Name; 2], time: Millis) {
        self.heirs.insert(heir, (names, None));
        self.crowding.add_ended(1, time);
    }

    pub fn borne_by(&self, order: &ActionId) -> impl Iterator<Item = Name> + use<'_> {
        let inherited = self.heirs.get(order).into_iter().flat_map(|(names, _)| *names);
        self.held.get(order).map(|held| held.name).into_iter().chain(inherited)
    }

    /// The order that first took `name`, if that is open.
    pub fn open_holder(&self, name: &Name) -> Option<ActionId> {
        let holder = *self.holders.get(name)?;
        self.held.get(&holder)?.ended.is_none().then_some(holder)
    }

    pub fn has_heir(&self, name: &Name) -> bool {
        self.heirs.values().any(|(names, _)| names.contains(name))
    }

    pub fn opened(&mut self, id: &ActionId, time: Millis) {
        if let Some(taken) = self.held.get_mut(id).and_then(|it| it.ended.take()) {
            self.crowding.add_ended(-i64::from(taken == time), time);
            self.crowding.open += 1;
        }
    }

    pub fn ended(&mut self, id: &ActionId, time: Millis) {
        self.heirs.entry(*id).and_modify(|(_, ended)| *ended = Some(time));
        if let Some(held) = self.held.get_mut(id).filter(|it| it.ended.is_none()) {
            held.ended = Some(time);
            held.may_be_abridged |= self.crowding.may_be_crowded(time);
            self.crowding.open -= 1;
            self.crowding.add_ended(1, time);
        }
    }

    /// `name` is its client id, if it has yet to take that.
    pub fn refused(&mut self, id: &ActionId, name: Option<Name>, at: (Height, Millis)) {
        self.ended(id, at.1);
        let held = self.held.remove(id).map(|it| it.name);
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
        let size = |it: &Self| it.held.len() + it.refusals.len() + it.heirs.len();
        if size(self) >= self.forget_at {
            self.heirs.retain(|_, (_, ended)| ended.is_none_or(|at| time <= at + MINUTE_MS));
            self.refusals.retain(|_, (_, at)| time <= at.saturating_add(DAY_MS));
            self.held.retain(|_, held| !has_lapsed(held, time));
            self.holders.retain(|_, id| self.held.contains_key(id));
            self.forget_at = (2 * size(self)).max(1 << 16);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Extra, GroupId, Request, fixture};

    /// Under rules by which all actions share their ids.
    fn name(owner: Account, request: &Request) -> (Name, Rules) {
        (Name::new(Rules(6), owner, &7.into(), &request.actions[0].1), Rules(6))
    }

    #[test]
    fn in_a_crowded_group_only_an_order_with_a_fresh_date_may_have_an_id_again() {
        let (owner, order) =
            (fixture::trader_key(0).public(), Action::Sweep { legs: Vec::new(), fee: None });
        let is_allowed = |date: Option<Millis>| {
            let mut ids = ClientIds::default();
            ids.crowding.is_cramped = true;
            [0, 2 * MINUTE_MS].into_iter().all(|now| {
                let mut request = Request::new(owner, GroupId(0), now, Vec::new());
                request.push(1, order.clone(), date.map(Extra::FirstTried));
                let terms = terms(Rules::NEWEST, &order, request.extras_of(0), now);
                ids.take(name(owner, &request), request.id_at(0), (now, terms)).is_ok()
            })
        };
        assert_eq!([None, Some(0), Some(2 * MINUTE_MS)].map(is_allowed), [false, false, true]);
    }

    /// Whether a stop may take the id of an order that ran at `start`, two minutes later, if so many
    /// requests are `dropped` at that time.
    fn may_reuse(start: Millis, (dropped, at): (u32, Millis)) -> bool {
        let (owner, stop) = (fixture::trader_key(0).public(), Action::CancelAll { market: None });
        let (mut ids, mut passing) = (ClientIds::default(), Passing::default());
        passing.requests.add(0, dropped);
        let order = Action::Sweep { legs: Vec::new(), fee: None };
        [(start, order), (start + 2 * MINUTE_MS, stop)].into_iter().all(|(now, action)| {
            if at <= now {
                ids.pass(&std::mem::take(&mut passing), at);
            }
            let request = Request::new(owner, GroupId(0), now, vec![(1, action.clone())]);
            let terms = terms(Rules::NEWEST, &action, request.extras_of(0), now);
            ids.take(name(owner, &request), request.id_at(0), (now, terms)).is_ok()
        })
    }

    const CROWD: u32 = super::super::crowding::KEPT_WHOLE as u32;

    #[test]
    fn requests_that_history_has_dropped_may_have_crowded_a_group() {
        assert_eq!([1_000, CROWD].map(|dropped| may_reuse(0, (dropped, 0))), [false, true]);
    }

    #[test]
    fn a_crowd_excuses_no_id_from_before_it_or_from_after_it_is_forgotten() {
        let starts = [0, DAY_MS, 32 * 60 * MINUTE_MS];
        assert_eq!(starts.map(|start| may_reuse(start, (CROWD, MINUTE_MS))), [false, true, false]);
    }
}
