//! Makes a group's word that no order has a client id final for this client's own calls (O9).
//!
//! The refusal bars the tries that do not cite it. A call that began earlier, and has been waiting for
//! something else, would cite it. So such a call is not signed, or is barred by its own id.

use super::tries::{KEPT_FOR, Name, name_of_order};
use super::{Client, Error};
use crate::rt::Instant;
use crate::{Answer, Options, Trader};
use harbourline_types::{
    Action, ActionId, ClientId, Fate, Genesis, GroupId, MarketId, Reason, Record,
};
use hashbrown::HashMap;

/// A client id in the markets of two assets, or in all.
type Scope = (Name, Option<(GroupId, GroupId)>);

/// Those in which a cancel by `name` bars `order`.
fn scopes(genesis: &Genesis, name: Name, order: &Action) -> impl Iterator<Item = Scope> {
    let each = order.limits().map(|limit| assets_of(genesis, limit.market));
    each.chain([None]).map(move |assets| (name, assets))
}

fn assets_of(genesis: &Genesis, market: MarketId) -> Option<(GroupId, GroupId)> {
    genesis.market(market).map(|pair| (pair.base, pair.quote))
}

struct Withdrawal {
    /// The calls under way that may end in such a refusal.
    callers: usize,
    /// The tries that have had no outcome at some time while those were under way.
    tries: Vec<ActionId>,
    /// Orders whose turn is below this are not signed.
    before: u64,
    at: Instant,
}

#[derive(Default)]
pub struct Withdrawals {
    by_name: HashMap<Scope, Withdrawal>,
    /// It stands for all that have been forgotten.
    before: u64,
}

impl Withdrawals {
    pub fn bars(&self, genesis: &Genesis, (name, order): (Name, &Action), turn: u64) -> bool {
        let is_barred = |scope| self.by_name.get(&scope).is_some_and(|it| turn < it.before);
        turn < self.before || scopes(genesis, name, order).any(is_barred)
    }

    pub fn note_try(&mut self, genesis: &Genesis, (name, order): (Name, &Action), id: ActionId) {
        for scope in scopes(genesis, name, order) {
            let under_way = self.by_name.get_mut(&scope).filter(|it| it.callers > 0);
            under_way.into_iter().for_each(|it| it.tries.push(id));
        }
    }

    fn entry(&mut self, name: Scope) -> &mut Withdrawal {
        let at = Instant::now();
        let new = Withdrawal { callers: 0, tries: Vec::new(), before: 0, at };
        let entry = self.by_name.entry(name).or_insert(new);
        entry.at = at;
        entry
    }

    fn begin(&mut self, name: Scope, tries: Vec<ActionId>) {
        let entry = self.entry(name);
        entry.callers += 1;
        entry.tries.extend(tries);
        entry.tries.sort_unstable();
        entry.tries.dedup();
    }

    /// Gives the tries that were signed before it took effect, for calls `before` that turn.
    fn end(&mut self, name: Scope, before: u64) -> Vec<ActionId> {
        let entry = self.entry(name);
        (entry.callers, entry.before) = (entry.callers.saturating_sub(1), entry.before.max(before));
        if entry.callers > 0 {
            return entry.tries.clone();
        }
        let tries = std::mem::take(&mut entry.tries);
        if entry.before == 0 {
            self.by_name.remove(&name);
        }
        tries
    }

    pub fn forget_old(&mut self) {
        for (_, old) in self.by_name.extract_if(|_, it| it.at.elapsed() > KEPT_FOR) {
            self.before = self.before.max(old.before);
        }
    }
}

impl Client {
    /// Runs a cancel or a reduction by `client_id`, or an order for nothing under it. If `group` says
    /// that no order has the id, none that this client has been asked for so far will get it there.
    pub async fn act_and_bar_tries(
        &self,
        trader: &Trader,
        (group, client_id): (GroupId, ClientId),
        action: Action,
        options: Options,
    ) -> Result<Answer, Error> {
        let name = name_of_order((trader, group, client_id));
        let market = action.named_order().and_then(|it| it.market);
        let (scope, genesis) =
            ((name, market.and_then(|it| assets_of(&self.genesis, it))), self.genesis.clone());
        self.tell(move |hub| {
            let is_meant = |order| scopes(&genesis, name, order).any(|it| it == scope);
            let tries =
                hub.tries.under_way(&name).filter(|it| is_meant(&it.1.0)).map(|it| it.0).collect();
            hub.tries.withdrawals.begin(scope, tries);
        });
        let result = self.act_in_time(trader, action.clone(), options).await;
        let is_free = matches!(&result, Err(Error::Refused { reason, .. })
            if action.is_order() || *reason == Reason::UnknownClientId);
        let own_turn = self.own_turn;
        let tries = self.call(move |hub| {
            let mut next = || hub.driver.core().next_sequence();
            let before = if is_free { own_turn.unwrap_or_else(&mut next) } else { 0 };
            hub.tries.withdrawals.end(scope, before)
        });
        let mut has_come = false;
        for id in tries.await?.into_iter().filter(|_| is_free) {
            let bar = self.act_in_time(trader, Action::bar(id), Options::default()).await?;
            match bar.record {
                Record::NothingToCancel { fate: Fate::NotYet | Fate::Never, .. } => {
                    self.tell(move |hub| hub.tries.end_unplaced(id));
                }
                _ => has_come = true,
            }
        }
        if has_come { self.act_in_time(trader, action, options).await } else { result }
    }
}
