//! What became of an action that was signed earlier, perhaps by a program that has since stopped.

use super::trade::POLL_GAP;
use super::{Client, Error};
use crate::rt::{Instant, sleep};
use crate::{AccountCommit, Answer, Delay, Unserved, may_be_repeat};
use harbourline_types::{Account, ActionId, Fate, Record, RecordRef};

impl Client {
    /// Waits for the outcome of `owner`'s action `id`, as [`super::Sent::answer`] would have given it.
    /// An action that has not left never runs.
    pub async fn outcome_of(&self, owner: Account, id: ActionId) -> Result<Answer, Error> {
        self.with_earlier_tries(id, self.outcome_of_try(owner, id).await).await
    }

    /// If the try `id` never ran, and had a client id, its group is asked whether an earlier try has that.
    /// Only the client that signed it knows what to ask, and any other gives [`Delay::MayBeRepeat`].
    pub async fn with_earlier_tries(
        &self,
        id: ActionId,
        outcome: Result<Answer, Error>,
    ) -> Result<Answer, Error> {
        let Err(failure @ (Error::NeverRan { .. } | Error::Forgotten(_))) = outcome else {
            return outcome;
        };
        match self.call(move |hub| hub.tries.lost(id)).await? {
            Some(tried) => Box::pin(self.unless_repeat(id, tried, failure)).await,
            None if may_be_repeat(id) => Err(Error::Delayed { id, delay: Delay::MayBeRepeat }),
            None => Err(failure),
        }
    }

    /// As [`Client::outcome_of`], but it speaks of this one try.
    pub async fn outcome_of_try(&self, owner: Account, id: ActionId) -> Result<Answer, Error> {
        let (deadline, mut gap) = (Instant::now() + self.action_timeout, POLL_GAP);
        let answer = loop {
            let fate = self.fate_alone(id).await?;
            let is_late = Instant::now() >= deadline;
            match fate.value {
                Fate::Answered { answer, .. } => break answer,
                Fate::Forgotten => break self.answer_in_history(owner, id).await?,
                Fate::Never => return Err(Error::NeverRan { id, proof: fate.proof, hint: None }),
                Fate::Pending { in_doubt: true } if is_late => {
                    return Err(Error::Delayed { id, delay: Delay::InDoubt });
                }
                _ if is_late => return Err(Error::Unresolved(id)),
                _ => sleep(gap).await,
            }
            gap = (2 * gap).min(10 * POLL_GAP);
        };
        let answer =
            match self.first_answer(id, Fate::Answered { answer, filled: 0, open: None }).await {
                Err(Error::Unserved(Unserved::NoSuchHistory)) => {
                    Err(Error::Delayed { id, delay: Delay::Pruned })
                }
                Err(Error::Unserved(Unserved::Away)) => Err(Error::Unresolved(id)),
                answer => answer,
            };
        self.unless_duplicate(Answer { is_repeat: false, ..answer? }).await
    }

    /// Only the account's own chain can show that nothing is left out.
    async fn answer_in_history(&self, owner: Account, id: ActionId) -> Result<RecordRef, Error> {
        let since = id.admit_by.saturating_sub(self.genesis.timings.admit_window_ms);
        let (mut answer, mut was_admitted) = (None, false);
        let search = |commit: AccountCommit| {
            for (at, record) in commit.records().filter(|(_, it)| it.subject() == Some(id)) {
                was_admitted |= matches!(record, Record::Escrowed(_));
                answer = answer.or(record.is_answer().then_some(*at));
            }
            answer.is_none() && !was_admitted && commit.proven.header().time >= since
        };
        let head = self.balance(id.group, owner).await?.value.height;
        let cut = self.walk_back((id.group, owner), head, search).await?;
        if answer.is_none() && was_admitted {
            answer = self.find_answer(id, None).await?;
        }
        match (answer, self.cut_after(id.group, cut, since).await?) {
            (Some(at), _) => Ok(at),
            (None, Some(Unserved::NoSuchHistory)) => {
                Err(Error::Delayed { id, delay: Delay::Pruned })
            }
            (None, None) if !was_admitted => Err(Error::Forgotten(id)),
            (None, _) => Err(Error::Unresolved(id)),
        }
    }
}
