//! A switch has nobody to wait for, so it may end a fill before that has had its grace (O8). Anyone
//! could keep a book reserved for nothing that way, so the group rations it. No fill outlives a switch
//! for that. Past an account's share, its switch and its claims are kept a grace apart instead.

use crate::accounts::{AccountNo, Accounts};
use crate::actions::Verdict;
use crate::checkpoint::{Section, read_rows, table};
use crate::context::Context;
use harbourline_types::codec::DecodeError;
use harbourline_types::{Account, Bytes, Millis, Reason};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// How long a cancel-all lets a fill run from its start.
pub const GRACE_MS: Millis = 250;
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
    /// The accounts that have just claimed with no share left. It has a section of its own.
    #[serde(skip)]
    graces: BTreeMap<Account, Grace>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Grace {
    until: Millis,
    /// Whether a switch waits for its end, so that no further claim may lengthen it.
    is_awaited: bool,
}

impl Haste {
    /// An account that has used the ration of late leaves half of it to the others.
    pub fn allows(&self, cx: &Context, owner: Option<AccountNo>) -> bool {
        let is_user = owner.and_then(|it| self.users.get(&it)).is_some_and(|until| *until > cx.now);
        let limit = if is_user { LIMIT_MS / 2 } else { LIMIT_MS };
        self.debt_until < cx.now + limit
    }

    pub fn begin_commit(&mut self, now: Millis) {
        self.graces.retain(|_, grace| grace.until > now);
    }

    /// Takes an order that is about to claim, unless its owner's switch would end the fill within
    /// its grace, and past the owner's share.
    pub fn admit(&mut self, cx: &Context, accounts: &Accounts, owner: &Account) -> Verdict {
        if self.graces.get(owner).is_some_and(|grace| grace.is_awaited) {
            return Err(Reason::Overloaded);
        } else if self.debt_until < cx.now + LIMIT_MS / 2 || self.allows(cx, accounts.find(owner)) {
            return Ok(());
        }
        let until = cx.now + GRACE_MS;
        if accounts.settings_of(owner).and_then(|it| it.switch).is_some_and(|due| due < until) {
            return Err(Reason::Overloaded);
        }
        self.graces.insert(*owner, Grace { until, is_awaited: false });
        Ok(())
    }

    /// The time until which a setting of the switch for `after_ms` must wait, if it must.
    pub fn hold_switch(
        &mut self,
        now: Millis,
        owner: &Account,
        after_ms: Millis,
    ) -> Option<Millis> {
        let grace = self.graces.get_mut(owner)?;
        let until = grace.until.checked_sub(after_ms).filter(|until| *until > now)?;
        grace.is_awaited = true;
        Some(until)
    }

    /// Pays once for the fills that the switches of `owners` end together.
    pub fn charge(&mut self, cx: &Context, owners: Vec<AccountNo>) {
        if owners.is_empty() {
            return;
        }
        self.debt_until = self.debt_until.clamp(cx.now, cx.now + LIMIT_MS) + COST_MS;
        self.users.retain(|_, until| *until > cx.now);
        self.users.extend(owners.into_iter().map(|owner| (owner, cx.now + LIMIT_MS)));
    }

    pub fn save(&self) -> impl Iterator<Item = Bytes> + use<> {
        table(Section::Hasty, self.users.clone().into_iter().map(Some))
            .chain(table(Section::Graces, self.graces.clone().into_iter().map(Some)))
    }

    /// Takes a chunk if it is one of those that [`Haste::save`] gives.
    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::Hasty => read_rows(bytes, |(user, until)| _ = self.users.insert(user, until)),
            Section::Graces => read_rows(bytes, |(owner, it)| _ = self.graces.insert(owner, it)),
            _ => Ok(()),
        }
    }

    /// Joins the sections that were loaded to the rest.
    pub fn restore(&mut self, loaded: Haste) {
        (self.users, self.graces) = (loaded.users, loaded.graces);
    }
}
