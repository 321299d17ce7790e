//! A trading key does only what its grant allows (O7).

use super::Replay;
use crate::{
    Map,
    violation::{Check, fault, require},
};
use harbourline_types::{Account, Action, ActionId, Atoms, PublicKey, Rights, Rules};

/// Under earlier rules any key could name offers and give any fee. Those keys then got the default rights.
pub const SINCE: Rules = Rules(5);
const DAY_MS: u64 = 86_400_000;

struct Held {
    rights: Rights,
    /// A day's number, and what counted against the limit in it.
    spent: (u64, Atoms),
}

/// By owner and key.
#[derive(Default)]
pub(super) struct Keys(Map<(Account, PublicKey), Held>);

impl Keys {
    pub fn rights(&self, owner: Account, key: PublicKey) -> Option<Rights> {
        self.0.get(&(owner, key)).map(|held| held.rights)
    }

    pub fn grant(&mut self, owner: Account, key: PublicKey, rights: Rights) {
        self.0.entry((owner, key)).or_insert(Held { rights, spent: (0, 0) }).rights = rights;
    }

    pub fn revoke(&mut self, owner: Account, key: PublicKey) {
        self.0.remove(&(owner, key));
    }
}

impl Replay {
    /// Checks an order or a transfer as it runs. `key` is the one that signed it in the owner's place.
    pub(super) fn check_rights(
        &mut self,
        id: ActionId,
        (owner, key): (Account, Option<PublicKey>),
        action: &Action,
    ) -> Check {
        let Some(key) = key.filter(|_| self.rules >= SINCE) else { return Ok(()) };
        let held = self.actions.keys.0.get_mut(&(owner, key));
        let held = held.filter(|it| it.rights.expires_at.is_none_or(|end| self.time < end));
        let Held { rights, spent } =
            held.ok_or_else(|| fault!(Signed, "{id} runs, though its key is no longer granted"))?;
        let (named, fee) = match action {
            Action::Transfer { to, amount } => {
                let reserve = self.genesis[self.group].reserve;
                if !(rights.withdraw && reserve == Some(*to)) {
                    let day = self.time / DAY_MS;
                    let before = if spent.0 == day { spent.1 } else { 0 };
                    *spent = (day, before.saturating_add(*amount));
                    require!(spent.1 <= rights.daily_limit, Signed, "{id} is past its key's limit");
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
