//! Ledgers of format 2 forgot a transfer's client id after a minute. So a group that was upgraded from
//! it cannot judge a try that has no date, or an earlier one, and history has to (O9).
//! So it is for a transfer like one of format 5 or 6, whose id may have been written another way.

use super::{Client, Error};
use crate::{AccountCommit, Answer, Effect, Options, Trader, Unserved};
use harbourline_types::{Account, Action, ActionId, ClientId, GroupId, Millis, Record, RecordRef};
use hashbrown::HashMap;

/// What history says of a transfer.
enum Past {
    Paid(ActionId, RecordRef),
    Unpaid,
    /// The part that would show it is no longer kept, or is not served.
    Unknown,
}

impl Client {
    /// `result`, unless `action` is a transfer that was made under its client id before the group's
    /// upgrade. That one's answer is then given. If history cannot tell, it may have run.
    pub(super) async fn unless_paid_before(
        &self,
        trader: &Trader,
        (action, options): (Action, Options),
        result: Result<Answer, Error>,
    ) -> Result<Answer, Error> {
        let (&Action::Transfer { to, amount }, Some(name), Some(asset), None) =
            (&action, options.client_id, options.group, options.number)
        else {
            return result;
        };
        let Err(Error::MayHaveRun(refusal)) = &result else {
            return result;
        };
        let since = options.first_tried.filter(|time| *time <= refusal.time).unwrap_or(0);
        let own = self.reading_as(trader);
        let past = own.old_transfer((asset, trader.account(), to), name, since).await;
        let (first, at) = match past.unwrap_or(Past::Unknown) {
            Past::Paid(first, at) => (first, at),
            Past::Unpaid if options.first_tried.is_none() => {
                let anew = Options { first_tried: Some(refusal.time), ..options };
                return self.act_in_time(trader, action, anew).await;
            }
            Past::Unpaid | Past::Unknown => return result,
        };
        let answer = own.answer_at(first, at).await.map_err(|_| Error::Unresolved(first))?;
        let answer = Answer { is_repeat: true, ..answer };
        match answer.facts.effect == (Effect::Transferred { to, amount }) {
            true => Ok(answer),
            false => Err(Error::ClientIdUsed { first, answer: Box::new(answer) }),
        }
    }

    /// Format 2's clients took the action's number from its client id. From format 5 on, history has the text.
    async fn old_transfer(
        &self,
        (asset, from, to): (GroupId, Account, Account),
        name: ClientId,
        since: Millis,
    ) -> Result<Past, Error> {
        let tag = ActionId::new(asset, 0, &from, name.number()).tag;
        let (mut found, mut paid, mut lacks_requests) = (None, HashMap::new(), false);
        let search = |commit: AccountCommit| {
            paid.extend(commit.records().filter_map(|(at, record)| match record {
                Record::Transferred { id, to: payee, .. } if *payee == to => Some((*id, *at)),
                _ => None,
            }));
            lacks_requests |= !commit.has_requests();
            let alike = commit
                .named_actions()
                .filter(|it| it.client_id.is_some_and(|id| id != name && id.resembles(&name)));
            let numbered =
                commit.records().filter_map(|it| it.1.subject()).filter(|id| id.tag == tag);
            let mut firsts = alike.map(|it| it.id).chain(numbered);
            found = firsts.find_map(|id| Some(Past::Paid(id, *paid.get(&id)?)));
            found.is_none() && commit.proven.header().time >= since
        };
        let head = self.balance(asset, from).await?.value.height;
        let cut = self.walk_back((asset, from), head, search).await?;
        match self.cut_after(asset, cut, since).await? {
            None => Ok(found.unwrap_or(if lacks_requests { Past::Unknown } else { Past::Unpaid })),
            Some(Unserved::NoSuchHistory) => Ok(Past::Unknown),
            Some(why) => Err(why.into()),
        }
    }
}
