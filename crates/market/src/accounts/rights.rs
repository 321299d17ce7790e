//! Holds a trading key to the rights that its owner has granted it (O7).

use crate::accounts::spending::Spending;
use crate::accounts::stops::{Serial, Signing};
use crate::accounts::{AccountNo, Accounts};
use crate::actions::Verdict;
use crate::context::Context;
use harbourline_types::{
    Account, Action, Atoms, Fee, Grant, Height, Millis, PublicKey, Reason, Request, Rights,
};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TradingKey {
    pub key: PublicKey,
    pub rights: Rights,
    /// Who signed its last grant, and where that ran. Other rights must be signed later (O5).
    pub(super) granted: (Serial, Height),
    /// Where it may last have been revoked. Whatever cites less may have been signed before that (O5).
    pub revoked_at: Height,
    /// When that was.
    pub(super) revoked_by: Millis,
}

impl TradingKey {
    /// With the default rights.
    pub fn new(key: PublicKey) -> TradingKey {
        let (rights, granted, revoked_at, revoked_by) = Default::default();
        TradingKey { key, rights, granted, revoked_at, revoked_by }
    }

    pub fn was_granted_before(&self, signed: Signing) -> bool {
        signed.follows(self.granted.0, self.granted.1)
    }

    pub fn grant(&mut self, rights: Rights, signed: Signing, height: Height) {
        if self.was_granted_before(signed) {
            (self.rights, self.granted) = (rights, (signed.serial, height));
        }
    }

    fn withdraws(&self, cx: &Context, to: &Account) -> bool {
        self.rights.withdraw && cx.reserve() == Some(*to)
    }

    fn check(&self, cx: &Context, spending: &Spending, action: &Action) -> Verdict {
        match action {
            Action::Transfer { to, .. } if self.withdraws(cx, to) => Ok(()),
            Action::Transfer { amount, .. } => self.check_transfer(spending, cx.now, *amount),
            _ if action.changed_key().is_some() || !self.rights.trade => Err(Reason::NotAuthorised),
            Action::Place(order) => self.check_order(false, order.fee),
            Action::Take { fee, .. } => self.check_order(true, *fee),
            Action::Sweep { legs, fee } => {
                self.check_order(legs.iter().any(|leg| !leg.offers.is_empty()), *fee)
            }
            _ => Ok(()),
        }
    }

    fn check_transfer(&self, spending: &Spending, now: Millis, amount: Atoms) -> Verdict {
        match self.rights.daily_limit {
            0 => Err(Reason::NotAuthorised),
            most if amount > most.saturating_sub(spending.of(&self.key, now)) => {
                Err(Reason::OverDailyLimit)
            }
            _ if !spending.has_room_for(&self.key, now) => Err(Reason::OverDailyLimit),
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

/// A stop over all assets passes over a newcomer that says `NotAuthorised` (L8).
fn refusal(cx: &Context, action: &Action, may_have_orders: bool) -> Reason {
    let is_stop = matches!(action, Action::CancelAll { .. } | Action::CancelAllAfter { .. });
    let must_fail = is_stop && may_have_orders && !cx.genesis.is_founder(cx.group);
    if must_fail { Reason::GrantEnded } else { Reason::NotAuthorised }
}

impl Accounts {
    /// Checks that the request's signer may do `action` for the owner now.
    pub fn authorise(&self, cx: &Context, request: &Request, action: &Action) -> Verdict {
        let Some(key) = request.signer.filter(|key| *key != request.owner) else { return Ok(()) };
        let (signer, seen) = ((&request.owner, request.signer), cx.proven_signing(request).seen);
        let verdict = self.authorise_key(cx, signer, seen, action);
        let Some(settings) = self.settings_of(&request.owner) else { return verdict };
        let Some(held) = settings.trading_key(&key) else {
            return Err(refusal(cx, action, settings.revoked.may_have_left_orders(&key)));
        };
        // A cancel need cite nothing (O8), unless it could have run before the revocation.
        let may_precede_revocation = seen < held.revoked_at
            && request.admit_by <= held.revoked_by + cx.genesis.timings.admit_window_ms;
        // As in O9, the stamp chooses only the reason. A signer that trusts its time may sign again.
        let claims_to_follow =
            request.group == cx.group && request.stamp.is_some_and(|it| it.time > held.revoked_by);
        let lacks_only_a_citation = || {
            claims_to_follow && self.authorise_key(cx, signer, held.revoked_at, action) != verdict
        };
        match verdict {
            Ok(()) if may_precede_revocation && claims_to_follow => Err(Reason::StaleCitation),
            Ok(()) if may_precede_revocation => Err(refusal(cx, action, true)),
            Err(Reason::NotAuthorised) if lacks_only_a_citation() => Err(Reason::StaleCitation),
            Err(Reason::NotAuthorised) => Err(refusal(cx, action, true)),
            _ => verdict,
        }
    }

    /// The same for an action that is known to have been signed after the commit at `seen`.
    pub fn authorise_key(
        &self,
        cx: &Context,
        (owner, signer): (&Account, Option<PublicKey>),
        seen: Height,
        action: &Action,
    ) -> Verdict {
        let Some(signer) = signer.filter(|signer| signer != owner) else { return Ok(()) };
        let settings = self.settings_of(owner).ok_or(Reason::NotAuthorised)?;
        // Its orders outlast its grant, so it may still end them, whatever it has heard of. A reduction
        // could read an order and leave it as it is, and a setting could put off the switch.
        let has_expired = |key: &TradingKey| key.rights.have_expired(cx.now);
        let holds = |key: &&TradingKey| match action {
            Action::Cancel { .. } | Action::CancelNamed { .. } | Action::CancelAll { .. } => true,
            Action::Reduce { lots, .. } | Action::ReduceNamed { lots, .. } => {
                *lots == 0 || !has_expired(key)
            }
            _ => !has_expired(key) && seen >= key.revoked_at,
        };
        let key = settings.trading_key(&signer).filter(holds).ok_or(Reason::NotAuthorised)?;
        key.check(cx, &settings.spending, action)
    }

    /// Takes a transfer that has been made off the daily limit of its `signer`, if that has one.
    pub fn count_transfer(
        &mut self,
        cx: &Context,
        (payer, signer): (AccountNo, Option<PublicKey>),
        (to, amount): (&Account, Atoms),
    ) {
        let Some(signer) = signer.filter(|signer| signer != self.key(payer)) else { return };
        let settings = self.settings_mut(payer);
        if settings.trading_key(&signer).is_some_and(|key| !key.withdraws(cx, to)) {
            settings.spending.add(signer, cx.now, amount);
        }
    }

    /// The keys that `owner` has given rights, in the order of their first grants.
    pub fn grants(&self, owner: &Account, now: Millis) -> impl Iterator<Item = Grant> {
        self.settings_of(owner).into_iter().flat_map(move |settings| {
            settings.keys.iter().map(move |&TradingKey { key, rights, .. }| Grant {
                key,
                rights,
                transferred: settings.spending.of(&key, now),
            })
        })
    }
}
