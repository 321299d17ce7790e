//! One action runs under a client id while it is open, and for its term after (O9).

use crate::{
    Map,
    violation::{Check, require},
};
use harbourline_types::{Account, Action, ActionId, ClientId, Extras, Millis, Rule, Rules};

const MINUTE_MS: Millis = 60_000;
const DAY_MS: Millis = 86_400_000;

/// For how long after its end an action must keep its client id.
pub(super) fn term(rules: Rules, action: &Action, extras: Extras) -> Millis {
    match action {
        _ if !rules.has(Rule::LastingIds) => MINUTE_MS,
        Action::Transfer { .. } => Millis::MAX,
        Action::Place(_) | Action::Take { .. } | Action::Sweep { .. }
            if extras.first_tried().is_none() =>
        {
            DAY_MS
        }
        _ => MINUTE_MS,
    }
}

/// A client id, and whose it is.
pub(super) type Name = (Account, ClientId);

#[derive(Default)]
pub(super) struct ClientIds {
    holders: Map<Name, ActionId>,
    /// Each holder's name and term, and when it ended.
    held: Map<ActionId, (Name, Millis, Option<Millis>)>,
    forget_at: usize,
}

fn has_lapsed((_, term, ended): &(Name, Millis, Option<Millis>), time: Millis) -> bool {
    ended.is_some_and(|ended| ended.saturating_add(*term) < time)
}

impl ClientIds {
    /// An action has run under `name`. It counts as ended unless it is [`ClientIds::opened`].
    pub fn take(&mut self, name: Name, id: ActionId, (time, term): (Millis, Millis)) -> Check {
        if let Some(first) = self.holders.insert(name, id) {
            let is_free = self.held.remove(&first).is_none_or(|held| has_lapsed(&held, time));
            require!(is_free, AtMostOnce, "{id} runs under the client id that {first} holds");
        }
        self.held.insert(id, (name, term, Some(time)));
        Ok(())
    }

    pub fn opened(&mut self, id: &ActionId) {
        self.held.get_mut(id).into_iter().for_each(|(.., ended)| *ended = None);
    }

    pub fn ended(&mut self, id: &ActionId, time: Millis) {
        if let Some((.., ended)) = self.held.get_mut(id) {
            ended.get_or_insert(time);
        }
    }

    pub fn refused(&mut self, id: &ActionId) {
        if let Some((name, ..)) = self.held.remove(id) {
            self.holders.remove(&name);
        }
    }

    pub fn forget_old(&mut self, time: Millis) {
        if self.held.len() >= self.forget_at {
            self.held.retain(|_, held| !has_lapsed(held, time));
            self.holders.retain(|_, id| self.held.contains_key(id));
            self.forget_at = (2 * self.held.len()).max(1 << 16);
        }
    }
}
