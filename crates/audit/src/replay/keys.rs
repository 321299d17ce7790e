//! A trading key does only what its grant allows (O7).

use super::rule::{Has, Rule};
use super::{Replay, actions::Signed};
use crate::{
    Map,
    violation::{Check, fault, require},
};
use harbourline_types::{Account, Action, ActionId, Atoms, Height, PublicKey, Rights, Rules};
use std::collections::BTreeMap;

/// Under earlier rules any key could name offers and give any fee. Those keys then got the default rights.
pub const SINCE: Rules = Rules(5);
const HOUR_MS: u64 = 3_600_000;

#[derive(Default)]
struct Held {
    /// `None` while it is revoked.
    rights: Option<Rights>,
    revoked_at: Height,
    /// By the hour's number, what has counted against the limit.
    spent: BTreeMap<u64, Atoms>,
}

/// By owner and key.
#[derive(Default)]
pub(super) struct Keys(Map<(Account, PublicKey), Held>);

impl Keys {
    pub fn rights(&self, owner: Account, key: PublicKey) -> Option<Rights> {
        self.0.get(&(owner, key))?.rights
    }

    /// Zero if it never was.
    pub fn revoked_at(&self, owner: Account, key: PublicKey) -> Height {
        self.0.get(&(owner, key)).map_or(0, |it| it.revoked_at)
    }

    pub fn grant(&mut self, owner: Account, key: PublicKey, rights: Rights) {
        self.0.entry((owner, key)).or_default().rights = Some(rights);
    }

    pub fn revoke(&mut self, owner: Account, key: PublicKey, (rules, height): (Rules, Height)) {
        if !rules.has(Rule::LastingRevocations) {
            self.0.remove(&(owner, key));
        } else if let Some(held) = self.0.get_mut(&(owner, key)).filter(|_| key != owner) {
            (held.rights, held.revoked_at) = (None, height);
        }
    }
}

impl Replay {
    /// Only a reserve can grant its own key, and only so.
    pub(super) fn is_closed(&self, account: Account) -> bool {
        self.actions.keys.rights(account, account) == Some(Rights::none())
    }

    /// Checks an order or a transfer as it runs.
    pub(super) fn check_rights(&mut self, id: ActionId, owner: Account, signed: &Signed) -> Check {
        let Some(key) = signed.delegate.filter(|_| self.rules >= SINCE) else { return Ok(()) };
        let Held { rights, revoked_at, spent } =
            self.actions.keys.0.entry((owner, key)).or_default();
        let rights = rights.filter(|it| it.expires_at.is_none_or(|end| self.time < end));
        let rights = rights
            .ok_or_else(|| fault!(Signed, "{id} runs, though its key is no longer granted"))?;
        require!(signed.seen >= *revoked_at, Signed, "{id} outlives the revocation of its key");
        let (named, fee) = match &signed.action {
            Action::Transfer { to, amount } => {
                let reserve = self.genesis[self.group].reserve;
                if !(rights.withdraw && reserve == Some(*to)) {
                    let hour = self.time / HOUR_MS;
                    let rolls = self.rules.has(Rule::LastingRevocations);
                    spent.retain(|then, _| hour < then + 24);
                    let sum = spent.entry(if rolls { hour } else { hour - hour % 24 }).or_default();
                    *sum = sum.saturating_add(*amount);
                    let total = spent.values().copied().fold(0, Atoms::saturating_add);
                    require!(total <= rights.daily_limit, Signed, "{id} is past its key's limit");
                }
                return Ok(());
            }
            Action::Place(order) => (0, order.fee),
            Action::Take { fee, .. } => (1, *fee),
            Action::Sweep { legs, fee } => (legs.iter().map(|leg| leg.offers.len()).sum(), *fee),
            _ => (0, None),
        };
        let most = |to| rights.fee.filter(|it| it.to == to).map_or(0, |it| it.ppm);
        require!(rights.trade, Signed, "{id} is an order of a key that may not trade");
        require!(named == 0 || rights.name_offers, Signed, "{id}'s key may not name offers");
        let is_granted = fee.is_none_or(|fee| fee.ppm <= most(fee.to));
        require!(is_granted, Signed, "{id} has a fee that its key's grant does not name");
        Ok(())
    }
}
