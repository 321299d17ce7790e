//! A cancel or reduction by client id follows that id, if the replacement that had it is refused (O9, D12).

use crate::actions::Stage;
use crate::actions::names::Name;
use crate::exchange::Exchange;
use crate::tables::Key;
use harbourline_types::{Account, ActionId, Lots, MarketId, Output, Party};

/// The order that has a client id, and that can still be taken back.
#[derive(Clone, Copy)]
pub(super) struct Bearer {
    name: Name,
    order: ActionId,
    market: MarketId,
}

impl Exchange {
    pub(super) fn live_bearer(&self, owner: &Account, name: Name) -> Option<Bearer> {
        let order = self.actions.names.open_bearers(name).next()?.id(self.cx.group);
        let market = self.named_by(owner, &order).ok()?.limit.market;
        Some(Bearer { name, order, market })
    }

    /// Lets go of those that followed `edit`, which has been refused. One whose entry is in the book goes on when
    /// that is done.
    pub(super) fn release_followers(&mut self, edit: Party, all: &[(Key, Name)], out: &mut Output) {
        for &(id, name) in all {
            let party = Party { order: id.id(self.cx.group), ..edit };
            match self.actions.stage(&id) {
                Some(Stage::Ending) => _ = self.trading.edits.strays.insert(id, name),
                Some(Stage::Cancelling(_)) => {
                    let Some(bearer) = self.live_bearer(&edit.owner, name) else { continue };
                    let watchers = self.cx.waits.cancels.get_mut(&edit.order);
                    watchers.into_iter().for_each(|all| all.retain(|it| *it != party));
                    self.follow_id(party, bearer, None, out);
                }
                _ => {}
            }
        }
    }

    /// Runs a reduction to `lots`, or else a cancel, again.
    pub(super) fn follow_id(
        &mut self,
        party: Party,
        Bearer { name, order, market }: Bearer,
        lots: Option<Lots>,
        out: &mut Output,
    ) {
        self.actions.resume(&party.order);
        let verdict = match lots {
            Some(lots) => self.reduce_in_book(party, (&order, market, lots), out),
            None => self.cancel(party, &order, out),
        };
        match verdict {
            Ok(()) => self.trading.edits.follow(&(&order).into(), ((&party.order).into(), name)),
            Err(reason) => self.refuse(party, reason, out),
        }
    }
}
