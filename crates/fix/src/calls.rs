//! The tasks that talk to the network for a session, and tell it what they learn.

use crate::desk::Event;
use crate::state::Call;
use crate::trading::News;
use harbourline_client::{Answer, Client, Effect, Error, Options, SubmitError, Trader, may_take};
use harbourline_types::{
    Account, Action, ActionId, Atoms, Fate, GroupId, Reason, Request, Seen, Stamp,
};
use std::collections::HashMap;
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::sleep;

pub const READ_TIMEOUT: Duration = Duration::from_secs(3);
/// A cancel that comes meanwhile waits too, so orders are signed if there is no word by then.
const ROOM_WITHIN: Duration = Duration::from_millis(500);
pub const RETRY_GAP: Duration = Duration::from_millis(500);
/// How often the fates of a call's open actions are read.
const FATES_EVERY: Duration = Duration::from_secs(4);

/// What the tasks need.
#[derive(Clone)]
pub struct Line {
    pub client: Client,
    pub account: Account,
    pub events: mpsc::Sender<Event>,
}

/// What it takes to sign for a group.
pub struct Prepared {
    pub stamp: Stamp,
    pub seen: Seen,
    /// If it was asked for.
    pub balance: Option<Balance>,
    /// The group's members are unconfirmed, so it has not been read (T3).
    pub is_for_cancels: bool,
}

pub enum Balance {
    /// `after` is the number of the account's last change.
    Known { after: u64, free: Atoms },
    /// The session may not read it, for this reason.
    Private(String),
}

pub type Outcome = Result<Effect, Failure>;

/// Why an action is certain to have placed and filled nothing.
pub struct Failure {
    pub kind: FailureKind,
    pub text: String,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum FailureKind {
    Refused(Reason),
    /// It was not admitted in time, or else history shows that it did nothing.
    Lost,
    Invalid,
}

impl FailureKind {
    pub fn reason(self) -> Option<Reason> {
        if let FailureKind::Refused(reason) = self { Some(reason) } else { None }
    }
}

impl Line {
    pub async fn tell(&self, news: News) {
        _ = self.events.send(Event::Network(Box::new(news))).await;
    }

    pub fn symbol(&self, asset: GroupId) -> &str {
        &self.client.genesis()[asset].symbol
    }

    pub fn denial(&self, asset: GroupId) -> String {
        let symbol = self.symbol(asset);
        format!("the session has no key that {} has granted for {symbol}", self.account)
    }

    async fn balance(&self, asset: GroupId) -> Result<Balance, Error> {
        match self.client.with_timeout(READ_TIMEOUT).balance(asset, self.account).await {
            Err(error) if error.is_private() => Ok(Balance::Private(self.denial(asset))),
            read => read.map(|it| Balance::Known { after: it.value.sequence, free: it.value.free }),
        }
    }

    /// Whether brokers refuse room for so many `orders`. Those then stay unsigned for another turn.
    async fn lacks_room(&self, group: GroupId, orders: usize) -> bool {
        let room = tokio::time::timeout(ROOM_WITHIN, self.client.room(group, orders));
        orders > 0
            && self.client.crowded().contains(&group)
            && matches!(room.await, Ok(Err(Error::NotSent(_))))
    }

    /// Gets what is needed to sign a request with so many `orders`, or with none for cancels.
    pub async fn prepare(self, group: GroupId, reads_balance: bool, orders: usize) -> News {
        let lacks_room = self.lacks_room(group, orders).await;
        let client = self.client.with_timeout(READ_TIMEOUT);
        let read = async {
            let balance = if reads_balance { Some(self.balance(group).await?) } else { None };
            Ok((balance, client.stamp(group).await?))
        };
        let prepared = async {
            let ((balance, stamp), is_for_cancels) = match read.await {
                Err(Error::Unconfirmed) => ((None, client.stamp_so_far(group).await?), true),
                read => (read?, lacks_room),
            };
            let seen = client.seen_so_far(Request::new(self.account, group, 0, Vec::new())).await?;
            Ok::<_, Error>(Prepared { stamp, seen, balance, is_for_cancels })
        };
        let prepared = prepared.await.ok();
        if prepared.is_none() {
            sleep(RETRY_GAP).await;
        }
        News::Prepared(group, prepared)
    }

    /// As [`Line::call`], but once it is `recalled` no further copy leaves.
    pub async fn call_until(
        self,
        call: Call,
        author: Option<Trader>,
        recalled: oneshot::Receiver<()>,
    ) {
        let (client, request) = (self.client.clone(), call.request.clone());
        tokio::select! {
            biased;
            Ok(()) = recalled => client.abandon(request),
            () = self.call(call, author) => {}
        }
    }

    /// Sends the same bytes until each action has an outcome, or its group has forgotten it.
    /// If an earlier run cannot have sent them, their `author` bars orders that are turned away for load.
    async fn call(self, call: Call, mut author: Option<Trader>) {
        let Call { request, steps, .. } = call;
        let first = request.request.identified().take(1);
        let mut probe: JoinSet<_> = first.map(|it| self.clone().await_admission(it.0)).collect();
        let mut open: HashMap<_, _> =
            request.request.identified().map(|it| it.0).zip(steps).collect();
        let mut endings: JoinSet<_> = (request.request.identified())
            .map(|(id, action)| self.clone().await_forgetting(id, action.clone()))
            .collect();
        let mut has_looked = false;
        while !open.is_empty() {
            let mut answers = JoinSet::new();
            let options = options_for(&request.request);
            match self.client.send_signed_by(author.take(), request.clone(), options).await {
                Ok(sent) => sent.into_iter().for_each(|sent| {
                    answers.spawn(async { (sent.id, sent.prompt_answer().await) });
                }),
                Err(error) => open.keys().for_each(|&id| {
                    answers.spawn(std::future::ready((id, Err(error.clone()))));
                }),
            }
            while !open.is_empty() {
                tokio::select! {
                    answer = answers.join_next() => {
                        let Some(Ok((id, result))) = answer else { break };
                        if let Some(outcome) = certain(result) && let Some(step) = open.remove(&id) {
                            if is_delisted(&outcome) && !std::mem::replace(&mut has_looked, true) {
                                // It may be signed again, so nothing must follow it as if it had run.
                                probe.abort_all();
                                self.learn_successors(id.group).await;
                            }
                            self.tell(News::Outcome(step, id, outcome)).await;
                        }
                    }
                    Some(Ok((id, last_change))) = endings.join_next() => {
                        if let Some(step) = open.remove(&id) {
                            self.tell(News::Forgotten(step, id, last_change)).await;
                        }
                    }
                }
            }
            if !open.is_empty() {
                sleep(RETRY_GAP).await;
            }
        }
    }

    async fn learn_successors(&self, group: GroupId) {
        while self.client.listings(group).await.is_err() {
            sleep(RETRY_GAP).await;
        }
    }

    /// Waits until the group has forgotten `id`, and gives the number of the account's last change by
    /// then, up to which history has all that the action will ever do. A cancel does no harm twice,
    /// so it needs no history, and a mass cancel goes without if it must.
    async fn await_forgetting(self, id: ActionId, action: Action) -> (ActionId, u64) {
        loop {
            sleep(FATES_EVERY).await;
            let fate = self.client.fate(id).await.map(|standing| standing.fate.value);
            if !matches!(fate, Ok(Fate::Forgotten)) {
                continue;
            } else if let Action::Cancel { .. } = action {
                return (id, 0);
            } else if let Action::CancelAll { market: Some(_) } = action {
                // It may have been refused for a successor's sake.
                self.learn_successors(id.group).await;
            }
            match self.balance(id.group).await {
                Ok(Balance::Known { after, .. }) => return (id, after),
                Ok(Balance::Private(_)) if action.is_protective() => return (id, 0),
                _ => {}
            }
        }
    }

    /// A cancel is answered only when its order's fills have ended, which a partition can put off.
    /// So it is taken to have run once its request is admitted and any delay has passed (J7).
    async fn await_admission(self, id: ActionId) {
        let fence = self.client.genesis().timings.longest_fence_ms();
        let delay = Duration::from_millis(fence + harbourline_types::FENCED);
        loop {
            sleep(RETRY_GAP).await;
            let fate = self.client.fate(id).await.map(|standing| standing.fate.value);
            if let Ok(Fate::Pending { .. } | Fate::Answered { .. }) = fate {
                sleep(delay).await;
                return self.tell(News::Admitted(id)).await;
            }
        }
    }
}

/// An order that can take is sealed, so that no member or broker can buy ahead of it (J8).
pub fn options_for(request: &Request) -> Options {
    let takes = |at: usize| may_take(&request.actions[at].1, request.extras_of(at).is_quote());
    Options { seal: (0..request.actions.len()).any(takes), ..Options::default() }
}

fn is_delisted(outcome: &Outcome) -> bool {
    matches!(outcome, Err(it) if it.kind == FailureKind::Refused(Reason::MarketDelisted))
}

/// `None` if the action may have run, or may yet.
fn certain(result: Result<Answer, Error>) -> Option<Outcome> {
    let error = match result {
        Ok(answer) => return Some(Ok(answer.facts.effect)),
        Err(error) => error,
    };
    let kind = match error {
        Error::Invalid(SubmitError::Duplicate | SubmitError::TooManyPending) => return None,
        Error::Invalid(_) => FailureKind::Invalid,
        Error::Refused { reason, .. } => FailureKind::Refused(reason),
        Error::NeverRan { .. } => FailureKind::Lost,
        _ => return None,
    };
    Some(Err(Failure { kind, text: error.to_string() }))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::mock::{Manner, Served};
    use harbourline_types::fixture;

    #[tokio::test]
    async fn a_group_whose_members_are_unconfirmed_still_gives_a_stamp_for_cancels() {
        let served = Served::start(Manner::Honest).await;
        served.brokers().silent = Some(GroupId(1));
        let client = Client::connect(served.client.genesis().clone(), Default::default()).unwrap();
        let (account, events) = (fixture::trader_key(0).public(), mpsc::channel(1).0);
        let line = Line { client, account, events };
        for reads_balance in [false, true] {
            let news = line.clone().prepare(GroupId(0), reads_balance, 0).await;
            assert!(matches!(news, News::Prepared(_, Some(it)) if it.is_for_cancels));
        }
    }
}
