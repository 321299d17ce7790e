//! A cancel or reduction does not miss the old offer behind a replacement that is refused (O9, D12).
//!
//! One by client id follows that id. An answer may tell only of the order that was signed for, so one by the
//! replacement's own id is told to name the old offer instead, as that of a retry is.

use crate::actions::Stage;
use crate::actions::names::Name;
use crate::exchange::Exchange;
use crate::tables::Key;
use crate::trading::edits::Edit;
use harbourline_types::{Account, Action, ActionId, Lots, MarketId, Output, Party, TimeInForce};
use serde::{Deserialize, Serialize};

/// How a cancel or reduction has found a replacement that waits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Follower {
    ByName(Name),
    /// With the action as it was signed.
    ById(Box<Action>),
}

/// The order that has a client id, and that can still be taken back.
#[derive(Clone, Copy)]
struct Bearer {
    name: Name,
    order: ActionId,
    market: MarketId,
}

impl Exchange {
    fn live_bearer(&self, owner: &Account, name: Name) -> Option<Bearer> {
        let order = self.actions.names.open_bearers(name).next()?.id(self.cx.group);
        let market = self.named_by(owner, &order).ok()?.limit.market;
        Some(Bearer { name, order, market })
    }

    /// Notes a cancel or reduction that has just run, if it names a replacement that waits.
    pub(crate) fn follow_by_id(&mut self, party: Party, action: &Action) {
        let edit = action.taken_back().filter(|order| self.edit_of(&party.owner, order).is_some());
        if let Some(edit) = edit {
            let follower = ((&party.order).into(), Follower::ById(action.clone().into()));
            self.trading.edits.follow(&(&edit).into(), follower);
        }
    }

    /// Lets go of those that followed `edit`, which has been refused. One whose entry is in the book goes on when
    /// that is done.
    pub(super) fn release_followers(&mut self, refused: Party, edit: Edit, out: &mut Output) {
        let old = self.actions.retries.first_try_of(edit.old, &refused.owner).unwrap_or(edit.old);
        if self.named_by(&refused.owner, &old.id(self.cx.group)).is_ok() {
            self.actions.retries.note((&refused.order).into(), old, refused.owner);
        }
        for (id, follower) in edit.followers {
            let party = Party { order: id.id(self.cx.group), ..refused };
            match self.actions.stage(&id) {
                Some(Stage::Ending) => _ = self.trading.edits.strays.insert(id, follower),
                Some(Stage::Cancelling(_)) if self.leads_on(&party.owner, &follower) => {
                    self.stop_watching(party, &refused.order);
                    self.go_on_past(party, follower, None, out);
                }
                _ => {}
            }
        }
    }

    /// Whether the follower of a refused replacement has another order to go on to.
    pub(super) fn leads_on(&self, owner: &Account, follower: &Follower) -> bool {
        match follower {
            Follower::ByName(name) => self.live_bearer(owner, *name).is_some(),
            Follower::ById(action) => {
                let edit = action.taken_back().map(|it| Key::from(&it));
                edit.and_then(|it| self.actions.retries.first_try_of(it, owner)).is_some()
            }
        }
    }

    /// Goes on with such a reduction to `lots`, or else cancel.
    pub(super) fn go_on_past(
        &mut self,
        party: Party,
        follower: Follower,
        lots: Option<Lots>,
        out: &mut Output,
    ) {
        self.actions.resume(&party.order);
        let bearer = match follower {
            Follower::ByName(name) => self.live_bearer(&party.owner, name),
            Follower::ById(action) => {
                self.refer_to_first_try(party, &action, out);
                return;
            }
        };
        let Bearer { name, order, market } = bearer.expect("it leads on");
        let verdict = match lots {
            Some(lots) => self.reduce_in_book(party, (&order, market, lots), out),
            None => self.cancel(party, &order, out),
        };
        let follower = ((&party.order).into(), Follower::ByName(name));
        match verdict {
            Ok(()) => self.trading.edits.follow(&(&order).into(), follower),
            Err(reason) => self.refuse(party, reason, out),
        }
    }

    /// Whether `old` has passed its client id to replacements that may all leave it as it is. Another that
    /// would inherit that waits to see.
    pub(crate) fn may_keep_its_name(&self, owner: &Account, old: &ActionId) -> bool {
        let mut edits = self
            .trading
            .edits
            .of(&old.into())
            .iter()
            .filter_map(|it| self.trading.edits.get(it))
            .peekable();
        self.named_by(owner, old).is_ok()
            && edits.peek().is_some()
            && edits.all(|edit| edit.order.tif == TimeInForce::PostOnly)
    }
}
