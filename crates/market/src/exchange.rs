//! The ledger's parts.

use crate::accounts::Accounts;
use crate::accounts::chain::Unlisted;
use crate::actions::Actions;
use crate::bounds::Room;
use crate::context::Context;
use crate::feeds::Feeds;
use crate::keeper::Keeper;
use crate::members::Members;
use crate::offers::{Offer, Offers, Slot};
use crate::salts::Salts;
use crate::sender::Sender;
use crate::settlement::Settlement;
use crate::stops::Purges;
use crate::sweeps::Sweeps;
use crate::trading::Trading;
use crate::upgrade::Upgrade;
use crate::waiting::exposure::Exposures;
use harbourline_seal::Sealing;
use harbourline_types::{Account, Atoms, Genesis, GroupId, Opening, Party, PublicKey};
use std::sync::Arc;

/// What a group's ledger starts from.
#[derive(Clone)]
pub struct Origin {
    pub genesis: Arc<Genesis>,
    pub opening: Arc<Opening>,
    pub group: GroupId,
}

/// One group's ledger: the balances in its asset, and the offers that give it. Each part keeps its
/// own state, and the ledger's methods lead actions, fills and reads from part to part.
///
/// A clone shares what it learns of listings.
#[derive(Clone)]
pub struct Exchange {
    pub(crate) cx: Context,
    pub(crate) accounts: Accounts,
    pub(crate) actions: Actions,
    pub(crate) offers: Offers,
    pub(crate) trading: Trading,
    pub(crate) keeper: Keeper,
    pub(crate) sender: Sender,
    pub(crate) sweeps: Sweeps,
    pub(crate) purges: Purges,
    pub(crate) feeds: Feeds,
    pub(crate) members: Members,
    pub(crate) sealing: Sealing,
    pub(crate) salts: Salts,
    pub(crate) upgrade: Upgrade,
    pub(crate) unlisted: Unlisted,
    /// As of when this commit first wanted them.
    pub(crate) exposures: Option<Exposures>,
    /// What the running action has been found to lack, besides a bond that it has yet to post.
    pub(crate) lacking: Option<Atoms>,
}

impl Exchange {
    /// Gives the ledger other room than its network's, for tests that fill it.
    pub fn set_room(&mut self, room: Room) {
        self.cx.room = room;
    }

    /// Whether `key` is the owner's, or `account` has granted it, to trade or only to view (A2).
    /// A quiet group's time stands still, so the caller says what time it is.
    pub fn may_read(
        &self,
        account: &Account,
        key: &PublicKey,
        now: harbourline_types::Millis,
    ) -> bool {
        let now = now.max(self.cx.now);
        account == key
            || self.accounts.settings_of(account).is_some_and(|it| it.lets_read(key, now))
    }

    /// The expiry of a `key` that may read `account`, or the greatest time if it has none. With it,
    /// this ledger's time, since a later grant may change it (A3).
    pub fn reads_until(
        &self,
        account: &Account,
        key: &PublicKey,
    ) -> (harbourline_types::Millis, harbourline_types::Millis) {
        let never = harbourline_types::Millis::MAX;
        let settings = self.accounts.settings_of(account).filter(|it| !it.lets_read(key, never));
        let ends = settings.and_then(|it| it.trading_key(key)?.rights.expires_at);
        (ends.unwrap_or(never), self.cx.now)
    }

    /// Whether the key of `leave` may read `account`, and neither has ended that pass here (A2).
    pub fn honours(
        &self,
        leave: &harbourline_types::Leave,
        account: &Account,
        now: harbourline_types::Millis,
    ) -> bool {
        let withdrawal = self.accounts.settings_of(&leave.key).and_then(|it| it.passes_withdrawn);
        let revocation = self
            .accounts
            .settings_of(account)
            .filter(|_| leave.key != *account)
            .and_then(|it| it.revoked.of(&leave.key));
        let mut ends = withdrawal.into_iter().chain(revocation);
        self.may_read(account, &leave.key, now)
            && !ends.any(|it| leave.is_ended_by(self.cx.group, it))
    }

    pub(crate) fn settlement(&mut self) -> Settlement<'_> {
        let Exchange { cx, accounts, offers, sweeps, feeds, .. } = self;
        Settlement { cx, accounts, offers, sweeps: &mut sweeps.staked, tape: &mut feeds.tape }
    }

    pub(crate) fn party(&self, slot: Slot) -> Party {
        self.offers.party(slot, &self.accounts)
    }

    /// Whether an offer may still trade. It may be some commits until one that may not is closed.
    pub(crate) fn is_live(&self, offer: &Offer) -> bool {
        offer.is_live(self.cx.now) && !self.purges.have_ended(offer)
    }
}
