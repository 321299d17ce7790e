//! What a group has proposed in an appeal, by which two partners end their fill with no panel (F9).
//!
//! Each counts its own last proposal among those that the panel shows it. So it changes its value
//! only for a higher proposal of the other's. If the other has made none, and stops, that value is final.

use crate::{proposer::Value, reports::Proposal};
use harbourline_types::Ballot;
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Proposed {
    /// This and the next are all that is kept where F9 does not hold.
    NoCommit,
    Commit,
    Each {
        last: Option<Proposal>,
        /// The ballot of its last proposal of another value.
        contrary: Option<Ballot>,
        /// Whether the partner has yet to be told of `last`.
        is_news: bool,
    },
}

impl Proposed {
    pub fn new(can_agree_alone: bool) -> Proposed {
        let each = Proposed::Each { last: None, contrary: None, is_news: false };
        if can_agree_alone { each } else { Proposed::NoCommit }
    }

    pub fn note(&mut self, proposal: Proposal) {
        match self {
            Proposed::Each { last, contrary, is_news } => {
                let before = last.replace(proposal).filter(|(_, value)| *value != proposal.1);
                (*contrary, *is_news) = (before.map(|(ballot, _)| ballot).or(*contrary), true);
            }
            _ if proposal.1.is_some() => *self = Proposed::Commit,
            _ => {}
        }
    }

    /// Whether it has ever proposed to commit, and so may not concede (F5).
    pub fn has_commit(&self) -> bool {
        match self {
            Proposed::Each { last, contrary, .. } => {
                contrary.is_some() || last.is_some_and(|(_, value)| value.is_some())
            }
            other => *other == Proposed::Commit,
        }
    }

    /// What the next ballot must count as shown.
    pub fn last(&self) -> Option<Proposal> {
        if let Proposed::Each { last, .. } = self { *last } else { None }
    }

    /// The last proposal, once.
    pub fn take_news(&mut self) -> Option<Proposal> {
        let Proposed::Each { last, is_news, .. } = self else { return None };
        last.filter(|_| std::mem::take(is_news))
    }

    /// Whether it is known to have proposed nothing but `value` above `ballot`.
    pub fn yields_to(&self, ballot: Ballot, value: Value) -> bool {
        let Proposed::Each { last, contrary, .. } = self else { return false };
        let rival = last.filter(|(_, ours)| *ours != value).map(|(ours, _)| ours).or(*contrary);
        rival < Some(ballot)
    }
}
