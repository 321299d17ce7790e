//! Who a handle reads as (A2).

use super::{Client, Error, PerGroup};
use crate::{Access, Answer, Certified, Reader, Trader, Unserved};
use harbourline_types::{
    Account, Action, Extract, Grant, GroupId, Millis, Pass, PeerId, PublicKey, Query, Reading,
    Reason, Rights, Scope, Tag,
};
use std::sync::Arc;

/// `None` if what was asked for is another's.
pub(super) fn unless_private<T>(fetched: Result<T, Error>) -> Result<Option<T>, Error> {
    match fetched {
        Err(error) if error.is_private() => Ok(None),
        other => other.map(Some),
    }
}

impl Error {
    /// Whether a read or an action was refused for the key that signed it.
    pub fn lacks_grant(&self) -> bool {
        self.is_private() || matches!(self, Error::Refused { reason: Reason::NotAuthorised, .. })
    }

    /// Whether custodians keep what was asked for from this handle's reader, or some brokers say so.
    pub fn is_private(&self) -> bool {
        matches!(
            self,
            Error::Unserved(Unserved::Rejected(Reason::Private) | Unserved::CalledPrivate)
        )
    }
}

impl Client {
    /// A handle whose reads `trader` signs. An account's balances, orders, history and stream are
    /// served only to its owner and the keys that it has granted, and whole commits to auditors.
    pub fn reading_as(&self, trader: &Trader) -> Client {
        self.showing(Access { reader: Some(Reader::Key(trader.clone())), ..Access::default() })
    }

    /// The same for someone who has given this client's one broker a [`Trader::pass`].
    pub fn reading_with(&self, pass: Arc<Pass>) -> Client {
        self.showing(Access { reader: Some(Reader::Pass(pass)), ..Access::default() })
    }

    /// A [`Trader::pass`] that cites the height of each group that answers in time, so that no earlier
    /// withdrawal there ends it.
    pub async fn pass(&self, trader: &Trader, to: (PeerId, Millis), secret: Tag) -> Pass {
        let groups = Vec::from_iter(self.genesis.groups());
        let reads =
            self.in_each(&groups, |client, group| async move { client.health(group).await });
        let height = |(group, read): (_, Result<Certified<_>, _>)| {
            Some((group, read.ok()?.proof.header().height))
        };
        let seen = reads.await.into_iter().filter_map(height).collect();
        let network = self.genesis.id();
        let mut pass = trader.pass_for(network, to, secret, |hash| Scope::AnySince(hash, seen));
        if let Some(signer) = trader.key.signer() {
            let message = harbourline_types::Domain::Pass.message(network, &pass.leave);
            let signature = signer.sign(crate::ToSign { message, actions: Vec::new() }).await;
            pass.signature = signature.unwrap_or(pass.signature);
        }
        pass
    }

    /// Ends, in `groups`, every lasting pass that the owner's own key has signed so far.
    pub async fn withdraw_passes(&self, owner: &Trader, groups: &[GroupId]) -> PerGroup {
        self.revoke_key(owner, groups, owner.account()).await
    }

    /// A handle that may also fetch the first try that the `duplicate` points to.
    pub fn holding_duplicate(&self, duplicate: &Answer) -> Client {
        self.citing(duplicate.evidence.cut(&[duplicate.at]))
    }

    /// A handle that also shows these records.
    pub fn citing(&self, records: Vec<Extract>) -> Client {
        let records = [self.access.records.clone(), records].concat();
        self.showing(Access { records, ..self.access.clone() })
    }

    /// Lets `key` read the trader's account in `groups`, until [`Client::revoke_key`].
    pub async fn grant_viewing_key(
        &self,
        trader: &Trader,
        groups: &[GroupId],
        key: PublicKey,
    ) -> PerGroup {
        self.act_in_each(trader, Action::GrantViewingKey { key }, groups).await
    }

    /// Gives `key` the `rights` for each of `groups`, in place of any that it has there (O7).
    pub async fn grant_rights(
        &self,
        trader: &Trader,
        groups: &[GroupId],
        key: PublicKey,
        rights: impl Fn(GroupId) -> Rights,
    ) -> PerGroup {
        self.act_in_each_with(trader, |group| Action::grant(key, rights(group)), groups).await
    }

    /// The keys that `owner` has given rights in each of `assets`, with those rights.
    pub async fn grants(
        &self,
        assets: &[GroupId],
        owner: Account,
    ) -> PerGroup<Certified<Vec<Grant>>> {
        self.in_each(assets, |client, asset| async move {
            match client.read(asset, Query::Grants(owner)).await? {
                Certified { value: Reading::Grants(value), proof } => {
                    Ok(Certified { value, proof })
                }
                _ => Err(Error::Nonsense),
            }
        })
        .await
    }

    /// The keys that may only read `owner`'s account in each of `assets`.
    pub async fn viewing_keys(
        &self,
        assets: &[GroupId],
        owner: Account,
    ) -> PerGroup<Certified<Vec<PublicKey>>> {
        self.in_each(assets, |client, asset| async move {
            match client.read(asset, Query::ViewingKeys(owner)).await? {
                Certified { value: Reading::Keys(value), proof } => Ok(Certified { value, proof }),
                _ => Err(Error::Nonsense),
            }
        })
        .await
    }

    /// The account that this handle reads as.
    pub(super) fn account(&self) -> Option<Account> {
        Some(match self.access.reader.as_ref()? {
            Reader::Key(trader) => trader.account(),
            Reader::Pass(pass) => pass.leave.account.unwrap_or(pass.leave.key),
        })
    }

    /// The key that signs this handle's passes.
    pub(super) fn reading_key(&self) -> Option<PublicKey> {
        Some(match self.access.reader.as_ref()? {
            Reader::Key(trader) => trader.signer.unwrap_or(trader.owner),
            Reader::Pass(pass) => pass.leave.key,
        })
    }

    fn showing(&self, access: Access) -> Client {
        Client { access, ..self.clone() }
    }
}
