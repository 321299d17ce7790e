//! Reads ahead in a commit. A large ledger spends most of an action's time waiting for memory, one
//! miss after another. The misses of many actions can overlap, so they are taken together first.
//! Nothing here changes the state.

use crate::accounts::directory::Entry;
use crate::exchange::Exchange;
use crate::tables::Key;
use harbourline_types::{Account, Action, ActionId, GroupId, Input, SignedRequest};

/// Actions read ahead at a time: enough to overlap their misses, and few enough to stay in cache.
const WINDOW: usize = 48;

struct Coming<'a> {
    id: ActionId,
    owner: &'a Account,
    /// The order that it would close.
    closes: Option<Key>,
}

/// The actions of one commit's requests to one group, in order.
pub struct Ahead<'a> {
    actions: Vec<Coming<'a>>,
    taken: usize,
    warmed: usize,
}

impl<'a> Ahead<'a> {
    pub fn new(group: GroupId, inputs: impl Iterator<Item = &'a Input> + Clone) -> Ahead<'a> {
        let requests = inputs.filter_map(|input| match input {
            Input::Request { request, .. } => {
                Some(&**request).filter(|it| it.request.group == group)
            }
            _ => None,
        });
        SignedRequest::identify(requests.clone());
        let mut actions = Vec::with_capacity(requests.clone().map(|it| it.ids().len()).sum());
        let each = requests.flat_map(|signed @ SignedRequest { request, .. }| {
            signed.ids().iter().zip(request.actions.iter().map(|(_, it)| (&request.owner, it)))
        });
        actions.extend(each.map(|(&id, (owner, action))| {
            let closes = match action {
                Action::Cancel { order } => Some(order),
                Action::Place(order) => order.replaces.as_ref(),
                _ => None,
            };
            Coming { id, owner, closes: closes.map(Key::from) }
        }));
        Ahead { actions, taken: 0, warmed: 0 }
    }

    pub fn actions(&self) -> usize {
        self.actions.len()
    }

    /// Makes ready for the next `count` actions.
    pub fn reach(&mut self, exchange: &Exchange, count: usize) {
        self.taken += count;
        while self.warmed < self.taken {
            let rest = &self.actions[self.warmed..];
            warm(exchange, &rest[..rest.len().min(WINDOW)]);
            self.warmed += WINDOW;
        }
    }
}

/// Each pass reads what the one before has brought in.
fn warm(Exchange { accounts, offers, actions, .. }: &Exchange, window: &[Coming]) {
    for Coming { id, owner, closes } in window {
        accounts.warm_index(owner);
        for key in [Key::from(id)].iter().chain(closes) {
            offers.warm_index(key);
            actions.warm(key);
        }
    }
    let mut found = [(None, None); WINDOW];
    for (Coming { owner, closes, .. }, found) in window.iter().zip(&mut found) {
        *found = (accounts.guess(owner), closes.and_then(|key| offers.guess(&key)));
    }
    for (entry, slot) in found {
        let number = entry.and_then(Entry::number);
        number.into_iter().for_each(|number| accounts.warm(number));
        offers.warm(number, slot);
    }
    found.iter().filter_map(|(entry, _)| *entry).for_each(|entry| accounts.warm_key(entry));
}
