//! The tasks that talk to the network for a session, and tell it what they learn.

use crate::desk::Event;
use crate::state::Call;
use crate::trading::News;
use anyhow::anyhow;
use harbourline_client::{Answer, Client, Effect, Error, SubmitError};
use harbourline_types::{Account, ActionId, Atoms, Fate, GroupId, Reason, Request, Seen, Stamp};
use std::collections::HashMap;
use std::time::Duration;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;

const READ_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY_GAP: Duration = Duration::from_millis(500);
/// A watch ends if its history cannot be had. That many in a row mean that it is pruned.
const MOST_DENIALS: u32 = 20;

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
    /// It was not admitted in time, or is too old for its group to know.
    Lost,
    Invalid,
}

impl Line {
    pub async fn tell(&self, news: News) {
        _ = self.events.send(Event::Network(Box::new(news))).await;
    }

    fn denial(&self, asset: GroupId) -> String {
        let symbol = &self.client.genesis().assets[asset.index()].symbol;
        format!("the session has no key that {} has granted for {symbol}", self.account)
    }

    async fn balance(&self, asset: GroupId) -> Result<Balance, Error> {
        match self.client.with_timeout(READ_TIMEOUT).balance(asset, self.account).await {
            Err(error) if error.is_private() => Ok(Balance::Private(self.denial(asset))),
            read => read.map(|it| Balance::Known { after: it.value.sequence, free: it.value.free }),
        }
    }

    /// Reads until it knows where a drop copy starts. It drops `trying` after its first try.
    pub async fn begin_copy(self, asset: GroupId, trying: mpsc::Sender<()>) {
        let (mut trying, mut was_denied) = (Some(trying), false);
        loop {
            match self.balance(asset).await {
                Ok(Balance::Private(why)) if !was_denied => {
                    eprintln!("A drop copy waits: {why}");
                    was_denied = true;
                }
                Ok(Balance::Private(_)) | Err(_) => {}
                Ok(known) => return self.tell(News::Balance(asset, known)).await,
            }
            trying.take();
            sleep(RETRY_GAP).await;
        }
    }

    pub async fn prepare(self, group: GroupId, reads_balance: bool) -> News {
        let client = self.client.with_timeout(READ_TIMEOUT);
        let read = async {
            let balance = if reads_balance { Some(self.balance(group).await?) } else { None };
            let stamp = client.stamp(group).await?;
            let seen = client.seen_so_far(Request::new(self.account, group, 0, Vec::new())).await?;
            Ok::<_, Error>(Prepared { stamp, seen, balance })
        };
        let prepared = read.await.ok();
        if prepared.is_none() {
            sleep(RETRY_GAP).await;
        }
        News::Prepared(group, prepared)
    }

    /// Sends the same bytes until it is certain of each action whether it ran.
    pub async fn call(self, call: Call) {
        let Call { request, steps, .. } = call;
        let first = request.request.identified().take(1);
        let _probe: JoinSet<_> = first.map(|it| self.clone().await_admission(it.0)).collect();
        let mut open: HashMap<_, _> =
            request.request.identified().map(|it| it.0).zip(steps).collect();
        loop {
            let mut answers = JoinSet::new();
            match self.client.send_signed(request.clone()).await {
                Ok(sent) => sent.into_iter().for_each(|sent| {
                    answers.spawn(async { (sent.id, sent.answer().await) });
                }),
                Err(error) => open.keys().for_each(|&id| {
                    answers.spawn(std::future::ready((id, Err(error.clone()))));
                }),
            }
            while let Some(Ok((id, outcome))) = answers.join_next().await {
                if let Some(outcome) = certain(outcome)
                    && let Some(step) = open.remove(&id)
                {
                    self.tell(News::Outcome(step, id, outcome)).await;
                }
            }
            if open.is_empty() {
                return;
            }
            sleep(RETRY_GAP).await;
        }
    }

    /// A cancel is answered only when its order's fills have ended, which a partition can put off.
    /// So it is taken to have run once its request is admitted and any delay has passed (J7).
    async fn await_admission(self, id: ActionId) {
        let delay = Duration::from_millis(self.client.genesis().longest_cancel_delay(id.group));
        loop {
            sleep(RETRY_GAP).await;
            let fate = self.client.fate(id).await.map(|standing| standing.fate.value);
            if let Ok(Fate::Pending { .. } | Fate::Answered { .. }) = fate {
                sleep(2 * delay).await;
                return self.tell(News::Admitted(id)).await;
            }
        }
    }

    /// Passes on each of the account's changes once and in order, or else ends the session.
    pub async fn follow(self, asset: GroupId, mut after: u64) {
        let (mut denials, mut is_barred) = (0, false);
        while denials < MOST_DENIALS {
            let watching = async {
                let mut watch = self.client.watch_account(asset, self.account, Some(after)).await?;
                loop {
                    let commit = watch.next().await?;
                    (after, denials, is_barred) = (commit.change.sequence, 0, false);
                    self.tell(News::Commit(asset, commit)).await;
                }
            };
            let Err::<std::convert::Infallible, Error>(error) = watching.await;
            if error.is_private() && !std::mem::replace(&mut is_barred, true) {
                eprintln!("Reports wait: {}", self.denial(asset));
            }
            denials += u32::from(matches!(error, Error::TooFarBehind | Error::PastTheEnd { .. }));
            sleep(RETRY_GAP).await;
        }
        let symbol = &self.client.genesis().assets[asset.index()].symbol;
        let error = anyhow!(
            "the account's {symbol} history after change {after} cannot be had, so fills would be lost"
        );
        _ = self.events.send(Event::Failed(error)).await;
    }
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
        Error::NeverRan { .. } | Error::Forgotten(_) => FailureKind::Lost,
        _ => return None,
    };
    Some(Err(Failure { kind, text: error.to_string() }))
}
