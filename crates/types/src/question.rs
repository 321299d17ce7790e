//! What a broker asks a custodian, and which of that one call to its HTTP API needs (A2).

use crate::{Account, ActionId, Digest, Fetch, GroupId, Height, Mention, Query, Select, codec};
use serde::{Deserialize, Serialize};

/// One message to a custodian.
#[derive(Clone, Copy, Debug)]
pub enum Asked<'a> {
    /// With whether the reader follows its account's stream.
    Read(GroupId, &'a Query, bool),
    Fetch(&'a Fetch),
}

impl Asked<'_> {
    pub fn digest(self) -> Digest {
        Digest::of(&match self {
            Asked::Read(group, query, follows) => codec::encode(&(0u8, group, query, follows)),
            Asked::Fetch(fetch) => codec::encode(&(1u8, fetch)),
        })
    }
}

/// One call's question. Its broker may need many messages for it, which the caller cannot foresee.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Question {
    /// The query whose encoding has this hash, in each of these groups.
    Read { groups: Vec<GroupId>, query: Digest },
    /// Up to so many of the account's changes, from the one at `height` back.
    Page { group: GroupId, account: Account, height: Height, commits: u32 },
    /// The account's balance and stream, and its changes after the one with this number.
    Stream { group: GroupId, account: Account, after: u64 },
    /// The reader's records in one commit.
    Commit { group: GroupId, height: Height },
    /// The records of an order, and those of a claimant on it.
    Order { order: ActionId, claimant: Option<ActionId> },
}

impl Question {
    /// Whether the message is needed for it. [`crate::Sight::narrowed`] then trims the answer.
    pub fn needs(&self, asked: Asked) -> bool {
        match (self, asked) {
            (Question::Read { groups, query: hash }, Asked::Read(group, query, false)) => {
                groups.contains(&group) && Digest::of(&codec::encode(query)) == *hash
            }
            (Question::Stream { group, account, .. }, Asked::Read(of, Query::Balances(all), _)) => {
                (of, &all[..]) == (*group, &[*account])
            }
            (_, Asked::Read(..)) => false,
            (_, Asked::Fetch(fetch)) => self.needs_fetch(fetch),
        }
    }

    fn needs_fetch(&self, fetch: &Fetch) -> bool {
        let at = (fetch.group, fetch.height);
        match (self, &fetch.select) {
            (
                &Question::Page { group, account, height, commits: most },
                &Select::Account { account: of, commits },
            ) => (at, of) == ((group, height), account) && commits <= most,
            (&Question::Stream { group, account, .. }, &Select::Account { account: of, .. }) => {
                (fetch.group, of) == (group, account)
            }
            (&Question::Commit { group, height }, Select::Records(_) | Select::Among(_)) => {
                at == (group, height)
            }
            (&Question::Order { order, claimant }, &Select::Mentions { mention, .. }) => {
                match mention {
                    Mention::Order(id) => id == order || Some(id) == claimant,
                    Mention::Fill(_) => claimant.is_some() && fetch.group == order.group,
                }
            }
            _ => false,
        }
    }
}
