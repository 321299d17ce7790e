//! Ledgers of format 2 forgot a transfer's client id after a minute, and clients searched seven days
//! of history for it. So for seven days after an upgrade, a retry still needs that search (O9).

use super::{Client, Error};
use crate::{AccountCommit, Answer, Effect, Options, Trader};
use harbourline_types::{
    Account, Action, ActionId, ClientId, GroupId, Millis, Reason, Record, RecordRef, Request,
};

const SEARCHED_MS: Millis = 7 * 86_400_000;

impl Client {
    /// Runs `action` through `act`, unless it is a transfer that was made under its client id
    /// before the group's upgrade. That one's answer is then given.
    ///
    /// One with no date is dated seven days back, which a ledger refuses only if it was upgraded since.
    pub async fn unless_paid_before<F: Future<Output = Result<Answer, Error>>>(
        &self,
        trader: &Trader,
        (action, options): (&Action, Options),
        act: impl Fn(Options) -> F,
    ) -> Result<Answer, Error> {
        let (&Action::Transfer { to, amount }, Some(name), Some(asset), None) =
            (action, options.client_id, options.group, options.number)
        else {
            return act(options).await;
        };
        let since = match options.first_tried {
            Some(time) => time,
            None => self.time(asset).await?.saturating_sub(SEARCHED_MS),
        };
        let result = act(Options { first_tried: Some(since), ..options }).await;
        if !matches!(result, Err(Error::Refused { reason: Reason::RetryTooOld, .. })) {
            return result;
        }
        let own = self.reading_as(trader);
        let found = own.old_transfer((asset, trader.account(), to), name, since).await?;
        let Some((first, at)) = found else {
            return if options.first_tried.is_some() { result } else { act(options).await };
        };
        let answer = Answer { is_repeat: true, ..own.answer_at(first, at).await? };
        match answer.facts.effect == (Effect::Transferred { to, amount }) {
            true => Ok(answer),
            false => Err(Error::ClientIdUsed { first, answer: Box::new(answer) }),
        }
    }

    /// Those clients took the action's number from its client id.
    async fn old_transfer(
        &self,
        (asset, from, to): (GroupId, Account, Account),
        name: ClientId,
        since: Millis,
    ) -> Result<Option<(ActionId, RecordRef)>, Error> {
        let tag = Request::new(from, asset, 0, Vec::new()).action_id(name.number()).tag;
        let mut found = None;
        let search = |commit: AccountCommit| {
            found = commit.records().find_map(|(at, record)| match record {
                Record::Transferred { id, to: paid, .. } if (id.tag, *paid) == (tag, to) => {
                    Some((*id, *at))
                }
                _ => None,
            });
            found.is_none() && commit.proven.header().time >= since
        };
        let head = self.balance(asset, from).await?.value.height;
        self.walk_back((asset, from), head, search).await?;
        Ok(found)
    }
}
