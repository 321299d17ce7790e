//! A cancel-all or a fired switch ends every order that was signed before it: on its way here,
//! waiting or in the book. It leaves alone a fill that has opened, lists it, and tells its end (O8).

use crate::accounts::AccountNo;
use crate::accounts::stops::{Serial, Signing};
use crate::actions::Verdict;
use crate::exchange::Exchange;
use crate::purges::Purge;
use harbourline_types::limits::MAX_FINISHED;
use harbourline_types::{
    Account, Action, ActionId, FillId, Finished, Output, Party, Reason, Record, Request,
};
use std::collections::BTreeSet;

impl Exchange {
    /// Bars the owner's earlier orders that have yet to be escrowed.
    pub(crate) fn stop(&mut self, owner: Account, purge: &mut Purge, out: &mut Output) {
        let Purge { id: by, market, signed, .. } = *purge;
        let account = self.accounts.find(&owner);
        let under_way = account.map(|it| self.fills_under_way(it, purge)).unwrap_or_default();
        purge.has_listed = !under_way.is_empty();
        out.push(Record::Stopped { owner, market, by, under_way });
        self.accounts.note_stop(&self.cx, out.height(), owner, market, signed.serial);
        let is_meant = |id: ActionId, request: &Request, action: &Action| {
            let is_later = Serial::of(request.stamp).follows(signed.serial) == Some(true);
            action.limits().any(|limit| market.is_none_or(|market| market == limit.market))
                && (!is_later || purge.follows_in_request((&id).into()))
        };
        if let Some(account) = account {
            self.purges.beginning.spend(account, self.cx.waits.room().held_by(&owner));
        }
        self.end_waiting(&owner, is_meant, Reason::Stopped, out);
    }

    /// Refuses an order that a stop has ended, or whose owner's switch is overdue.
    pub(crate) fn check_stops(
        &mut self,
        owner: &Account,
        order: &Action,
        signed: Signing,
    ) -> Verdict {
        self.accounts.check_stops(&self.cx, owner, order, signed)?;
        self.check_session(owner, signed)?;
        self.accounts.find_overdue(&self.cx, owner).map_or(Ok(()), |_| Err(Reason::Stopped))
    }

    /// The fills that hold an order which `purge` ends. A sweep that has its certificate has traded already.
    fn fills_under_way(&mut self, owner: AccountNo, purge: &Purge) -> Vec<FillId> {
        let takers = self.takers.of_owner(owner).filter(|it| purge.awaits(it));
        let mut fills: BTreeSet<_> = takers.filter_map(|taker| taker.fill).collect();
        for offer in self.offers.in_fills(owner, purge.market) {
            let holders = &offer.activity().holders;
            self.purges.beginning.spend(owner, holders.len());
            if purge.covers(offer.placed(), |market| market == offer.market) {
                fills.extend(holders);
            }
        }
        fills.into_iter().take(MAX_FINISHED).collect()
    }

    /// Answers a cancel-all whose orders have all ended. An account's switch has something to add only if
    /// it has listed fills, or if its orders have traded since it fired (D13).
    pub(crate) fn tell_stop_done(&mut self, owner: Account, purge: Purge, out: &mut Output) {
        let list = |((fill, order), lots)| Finished { fill, order, lots };
        let has_traded = purge.is_of_accounts_switch() && !purge.finished.is_empty();
        let (closed, finished) =
            (purge.closed, Vec::from_iter(purge.finished.into_iter().map(list)));
        match purge.id {
            Some(order) if finished.is_empty() => {
                self.acknowledge(Party { order, owner }, closed, out)
            }
            Some(id) => {
                self.actions.answer(&id, Record::StopDone { id, owner, closed, finished }, 0, out);
            }
            None if purge.has_listed || has_traded => {
                let stopped = purge.began.record(self.cx.group);
                out.push(Record::SwitchDone { owner, stopped, closed, finished });
            }
            None => {}
        }
    }
}
