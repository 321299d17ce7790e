//! Keeps a retry from being called failed while an earlier try under its client id may run.
//!
//! A refusal bars the earlier tries only if it is the ledger's (O9). A retry
//! that is never admitted learns nothing of the first.

use super::{Client, Error};
use crate::{Answer, Trader};
use harbourline_types::{Account, Action, ActionId, ClientId, Fate, GroupId, Request};
use hashbrown::HashMap;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// Longer than any try can be admitted for. By then the ledger itself knows of one that ran.
const KEPT_FOR: Duration = Duration::from_secs(300);
const POLL_GAP: Duration = Duration::from_millis(200);

/// A client id, with what it is unique within.
type Name = (Account, GroupId, ClientId);

/// An action, whether it keeps its full size, and its memo.
type Asked = (Action, bool, Option<harbourline_types::Memo>);

/// The named actions that this client has signed, and that have no outcome.
#[derive(Default)]
pub struct Tries {
    by_name: HashMap<Name, Vec<(ActionId, Asked)>>,
    sent: HashMap<ActionId, (Name, Instant)>,
}

/// The tries that had no outcome when a retry was signed, each with whether it is the same action.
pub struct Earlier(Trader, Vec<(ActionId, bool)>);

impl Tries {
    pub fn enter(
        &mut self,
        trader: &Trader,
        id: ActionId,
        (client_id, action): (ClientId, Asked),
    ) -> Option<Earlier> {
        self.end(id);
        // A transfer's client id is the account's.
        let signer = trader.signer.filter(|_| !matches!(action.0, Action::Transfer { .. }));
        let name = (Request::namer_of(&trader.owner, signer.as_ref()), id.group, client_id);
        let line = self.by_name.entry(name).or_default();
        let earlier = Vec::from_iter(line.iter().map(|(other, its)| (*other, *its == action)));
        line.push((id, action));
        self.sent.insert(id, (name, Instant::now()));
        (!earlier.is_empty()).then(|| Earlier(trader.clone(), earlier))
    }

    pub fn end(&mut self, id: ActionId) {
        let Some((name, _)) = self.sent.remove(&id) else { return };
        let line = self.by_name.entry(name).or_default();
        line.retain(|(other, _)| *other != id);
        if line.is_empty() {
            self.by_name.remove(&name);
        }
    }

    pub fn forget_old(&mut self) {
        let old = self.sent.iter().filter(|(_, (_, at))| at.elapsed() > KEPT_FOR);
        Vec::from_iter(old.map(|(id, _)| *id)).into_iter().for_each(|id| self.end(id));
    }
}

impl Client {
    /// What the ledger would have answered, had the retry that ended in `failure` come last.
    pub(super) async fn in_view_of(
        &self,
        Earlier(trader, tries): Earlier,
        failure: Error,
    ) -> Result<Answer, Error> {
        let own = self.reading_as(&trader);
        for (first, is_same) in tries {
            // Had it run by the time of the refusal, that would have been a `Duplicate`.
            if matches!(&failure, Error::Refused { answer, .. } if first.admit_by < answer.time) {
                continue;
            }
            let fate = own.final_fate(first).await.ok_or(Error::Unresolved(first))?;
            if fate == Fate::Never {
                continue;
            }
            match own.first_answer(first, fate).await {
                Err(Error::Refused { .. }) => {}
                Ok(answer) if is_same => return own.unless_duplicate(answer).await,
                Ok(answer) => return Err(Error::ClientIdUsed { first, answer: Box::new(answer) }),
                Err(_) => return Err(Error::Unresolved(first)),
            }
        }
        Err(failure)
    }

    /// Waits until `id` has been admitted, or no longer can be.
    async fn final_fate(&self, id: ActionId) -> Option<Fate> {
        let deadline = Instant::now() + self.action_timeout;
        while Instant::now() < deadline {
            match self.fate_alone(id).await.ok()?.value {
                Fate::NotYet => sleep(POLL_GAP).await,
                fate => return Some(fate),
            }
        }
        None
    }
}
