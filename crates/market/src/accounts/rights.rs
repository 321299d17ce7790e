//! Holds a trading key to the rights that its owner has granted it (O7).

use crate::accounts::stops::{Serial, Signing};
use crate::accounts::{AccountNo, Accounts};
use crate::actions::Verdict;
use crate::context::Context;
use harbourline_types::{
    Account, Action, Atoms, Fee, Grant, Height, LIMIT_DAY_MS, Millis, PublicKey, Reason, Request,
    Rights,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TradingKey {
    pub key: PublicKey,
    pub rights: Rights,
    /// Who signed its last grant, and where that ran. Other rights must be signed later (O5).
    granted: (Serial, Height),
    /// The number of a day, and how much of its limit it used then.
    pub transferred: (u64, Atoms),
}

impl TradingKey {
    /// With the default rights.
    pub fn new(key: PublicKey) -> TradingKey {
        let (rights, granted, transferred) = Default::default();
        TradingKey { key, rights, granted, transferred }
    }

    pub fn was_granted_before(&self, signed: Signing) -> bool {
        signed.follows(self.granted.0, self.granted.1)
    }

    /// What it has transferred today still counts.
    pub fn grant(&mut self, rights: Rights, signed: Signing, height: Height) {
        if self.was_granted_before(signed) {
            (self.rights, self.granted) = (rights, (signed.serial, height));
        }
    }

    pub fn view(&self, now: Millis) -> Grant {
        Grant { key: self.key, rights: self.rights, transferred: self.transferred_today(now) }
    }

    fn transferred_today(&self, now: Millis) -> Atoms {
        let (day, amount) = self.transferred;
        if day == now / LIMIT_DAY_MS { amount } else { 0 }
    }

    fn withdraws(&self, cx: &Context, to: &Account) -> bool {
        self.rights.withdraw && cx.reserve() == Some(*to)
    }

    fn check(&self, cx: &Context, action: &Action) -> Verdict {
        match action {
            Action::Transfer { to, .. } if self.withdraws(cx, to) => Ok(()),
            Action::Transfer { amount, .. } => self.check_transfer(cx.now, *amount),
            _ if action.changed_key().is_some() || !self.rights.trade => Err(Reason::NotAuthorised),
            Action::Place(order) => self.check_order(false, order.fee),
            Action::Take { fee, .. } => self.check_order(true, *fee),
            Action::Sweep { legs, fee } => {
                self.check_order(legs.iter().any(|leg| !leg.offers.is_empty()), *fee)
            }
            _ => Ok(()),
        }
    }

    fn check_transfer(&self, now: Millis, amount: Atoms) -> Verdict {
        match self.rights.daily_limit {
            0 => Err(Reason::NotAuthorised),
            most if amount > most.saturating_sub(self.transferred_today(now)) => {
                Err(Reason::OverDailyLimit)
            }
            _ => Ok(()),
        }
    }

    fn check_order(&self, names_offers: bool, fee: Option<Fee>) -> Verdict {
        let is_granted = |fee: Fee| {
            fee.ppm == 0 || self.rights.fee.is_some_and(|it| it.to == fee.to && fee.ppm <= it.ppm)
        };
        if names_offers && !self.rights.name_offers {
            Err(Reason::OffersNotGranted)
        } else if !fee.is_none_or(is_granted) {
            Err(Reason::FeeNotGranted)
        } else {
            Ok(())
        }
    }
}

impl Context {
    /// The issuer's account in this group's asset.
    pub fn reserve(&self) -> Option<Account> {
        self.genesis[self.group].reserve
    }
}

impl Accounts {
    /// Checks that the request's signer may do `action` for the owner now.
    pub fn authorise(&self, cx: &Context, request: &Request, action: &Action) -> Verdict {
        self.authorise_key(cx, (&request.owner, request.signer), action)
    }

    pub fn authorise_key(
        &self,
        cx: &Context,
        (owner, signer): (&Account, Option<PublicKey>),
        action: &Action,
    ) -> Verdict {
        let Some(signer) = signer.filter(|signer| signer != owner) else { return Ok(()) };
        let key = self.settings_of(owner).and_then(|it| it.trading_key(&signer));
        // Its orders outlast its grant, so it may still end them. It may not put off the switch.
        let cancels = action.taken_back().is_some() || matches!(action, Action::CancelAll { .. });
        let key = key.filter(|key| cancels || !key.rights.have_expired(cx.now));
        key.ok_or(Reason::NotAuthorised)?.check(cx, action)
    }

    /// Takes a transfer that has been made off the daily limit of its `signer`, if that has one.
    pub fn count_transfer(
        &mut self,
        cx: &Context,
        (payer, signer): (AccountNo, Option<PublicKey>),
        (to, amount): (&Account, Atoms),
    ) {
        let Some(signer) = signer.filter(|signer| signer != self.key(payer)) else { return };
        let key = self.settings_mut(payer).keys.iter_mut().find(|it| it.key == signer);
        if let Some(key) = key.filter(|key| !key.withdraws(cx, to)) {
            key.transferred = (cx.now / LIMIT_DAY_MS, key.transferred_today(cx.now) + amount);
        }
    }

    /// The keys that `owner` has given rights, in the order of their first grants.
    pub fn grants(&self, owner: &Account, now: Millis) -> impl Iterator<Item = Grant> {
        self.settings_of(owner).into_iter().flat_map(|it| &it.keys).map(move |key| key.view(now))
    }
}
