//! A switch has nobody to wait for, so it may end a fill before that has had its grace (O8). Anyone
//! could keep a book reserved for nothing that way, so the group rations it.

use crate::accounts::AccountNo;
use crate::checkpoint::{Section, read_rows, table};
use crate::context::Context;
use harbourline_types::codec::DecodeError;
use harbourline_types::{Bytes, Millis, Rule};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// Each time costs the group this much debt, which drains in real time.
const COST_MS: Millis = 1_000;
const LIMIT_MS: Millis = 30_000;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Haste {
    /// When the group will have paid.
    debt_until: Millis,
    /// Until when each account counts as having used the ration. It has a section of its own.
    #[serde(skip)]
    users: BTreeMap<AccountNo, Millis>,
}

impl Haste {
    pub fn is_spent(&self, now: Millis) -> bool {
        self.debt_until >= now + LIMIT_MS
    }

    /// An account that has used the ration of late leaves half of it to the others.
    pub fn allows(&self, cx: &Context, owner: AccountNo) -> bool {
        let is_user = self.users.get(&owner).is_some_and(|until| *until > cx.now);
        let limit = if is_user { LIMIT_MS / 2 } else { LIMIT_MS };
        !cx.has(Rule::SharedHaste) || self.debt_until < cx.now + limit
    }

    /// Pays once for the fills that the switches of `owners` end together.
    pub fn charge(&mut self, cx: &Context, owners: Vec<AccountNo>) {
        if owners.is_empty() {
            return;
        }
        self.debt_until = self.debt_until.clamp(cx.now, cx.now + LIMIT_MS) + COST_MS;
        if cx.has(Rule::SharedHaste) {
            self.users.retain(|_, until| *until > cx.now);
            self.users.extend(owners.into_iter().map(|owner| (owner, cx.now + LIMIT_MS)));
        }
    }

    pub fn save(&self) -> impl Iterator<Item = Bytes> + use<> {
        table(Section::Hasty, self.users.clone().into_iter().map(Some))
    }

    /// Takes a chunk if it is one of those that [`Haste::save`] gives.
    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::Hasty => read_rows(bytes, |(user, until)| _ = self.users.insert(user, until)),
            _ => Ok(()),
        }
    }

    /// Joins the sections that were loaded to the rest.
    pub fn restore(&mut self, loaded: Haste) {
        self.users = loaded.users;
    }
}
