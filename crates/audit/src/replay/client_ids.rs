//! One action runs under a client id while it is open, and for a minute after (O9).

use crate::{
    Map,
    violation::{Check, require},
};
use harbourline_types::{Account, ActionId, ClientId, Millis};

const HELD_FOR_MS: Millis = 60_000;

/// A client id, and whose it is.
pub(super) type Name = (Account, ClientId);

#[derive(Default)]
pub(super) struct ClientIds {
    holders: Map<Name, ActionId>,
    /// Each holder's name, and when it ended.
    held: Map<ActionId, (Name, Option<Millis>)>,
    forget_at: usize,
}

fn has_lapsed(ended: Option<Millis>, time: Millis) -> bool {
    ended.is_some_and(|ended| ended + HELD_FOR_MS < time)
}

impl ClientIds {
    /// An action has run under `name`. It counts as ended unless it is [`ClientIds::opened`].
    pub fn take(&mut self, name: Name, id: ActionId, time: Millis) -> Check {
        if let Some(first) = self.holders.insert(name, id) {
            let is_free = self.held.remove(&first).is_none_or(|(_, ended)| has_lapsed(ended, time));
            require!(is_free, AtMostOnce, "{id} runs under the client id that {first} holds");
        }
        self.held.insert(id, (name, Some(time)));
        Ok(())
    }

    pub fn opened(&mut self, id: &ActionId) {
        self.held.get_mut(id).into_iter().for_each(|(_, ended)| *ended = None);
    }

    pub fn ended(&mut self, id: &ActionId, time: Millis) {
        if let Some((_, ended)) = self.held.get_mut(id) {
            ended.get_or_insert(time);
        }
    }

    pub fn refused(&mut self, id: &ActionId) {
        if let Some((name, _)) = self.held.remove(id) {
            self.holders.remove(&name);
        }
    }

    pub fn forget_old(&mut self, time: Millis) {
        if self.held.len() >= self.forget_at {
            self.held.retain(|_, (_, ended)| !has_lapsed(*ended, time));
            self.holders.retain(|_, id| self.held.contains_key(id));
            self.forget_at = (2 * self.held.len()).max(1 << 16);
        }
    }
}
