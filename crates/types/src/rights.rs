//! What a granted key may do for its owner in one group (O7).

use crate::{Action, Atoms, Fee, Millis, PublicKey, Scale};
use serde::{Deserialize, Serialize};

/// A transfer counts against a daily limit for this long, from the start of its hour.
pub const LIMIT_DAY_MS: Millis = 86_400_000;

/// Every granted key may read the account. None may grant or revoke.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rights {
    /// Place and cancel orders that the book serves best price first, and set the switch.
    pub trade: bool,
    /// Also name offers in a take or a sweep, and so pass better ones.
    pub name_offers: bool,
    /// The one payee that its orders may give a fee, and the most.
    pub fee: Option<Fee>,
    /// Transfer any amount to the asset's reserve.
    pub withdraw: bool,
    /// How much else it may transfer in a day, to anyone.
    pub daily_limit: Atoms,
    /// The group time from which it may do nothing, as if it were revoked.
    pub expires_at: Option<Millis>,
}

/// The start of the granted key that signed an order, or zeros for the owner's own. It tells an
/// account's few keys apart, and every offer has room for it (O6).
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct KeyMark([u8; 10]);

impl KeyMark {
    pub const OWNER: KeyMark = KeyMark([0; 10]);

    /// One bit is set, so that no key passes for the owner's.
    pub fn of(granted: &PublicKey) -> KeyMark {
        let mut start: [u8; 10] = *granted.0.first_chunk().expect("a key is longer");
        start[0] |= 1;
        KeyMark(start)
    }

    pub fn of_signer(owner: &PublicKey, signer: Option<PublicKey>) -> KeyMark {
        signer.filter(|key| key != owner).map_or(KeyMark::OWNER, |key| KeyMark::of(&key))
    }
}

impl Default for Rights {
    /// Those of [`Action::GrantKey`]: it trades through the book, for good.
    fn default() -> Rights {
        Rights {
            trade: true,
            name_offers: false,
            fee: None,
            withdraw: false,
            daily_limit: 0,
            expires_at: None,
        }
    }
}

impl Rights {
    /// A reserve that gives these to its own key is closed for good (O7).
    pub fn none() -> Rights {
        Rights { trade: false, ..Rights::default() }
    }

    pub fn have_expired(&self, now: Millis) -> bool {
        self.expires_at.is_some_and(|end| end <= now)
    }

    /// Such as `trade; transfer 500.00 a day`, with amounts in the asset's `scale`. It leaves out the expiry.
    pub fn in_words(&self, scale: &Scale) -> String {
        let daily = || format!("transfer {} a day", scale.format(self.daily_limit));
        let rights = [
            self.trade.then(|| "trade".to_owned()),
            self.name_offers.then(|| "name offers".to_owned()),
            self.fee.map(|Fee { to, ppm }| format!("pay {ppm} ppm to {to}")),
            self.withdraw.then(|| "withdraw".to_owned()),
            (self.daily_limit > 0).then(daily),
        ];
        let words = Vec::from_iter(rights.into_iter().flatten()).join("; ");
        if words.is_empty() { "view".to_owned() } else { words }
    }
}

/// A key with its rights, as a read gives it. It is listed until it is revoked, even if it has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    pub key: PublicKey,
    pub rights: Rights,
    /// How much of its daily limit it has used, in this hour and the 23 before.
    pub transferred: Atoms,
}

impl Action {
    /// Gives `key` these rights in place of any that it has.
    pub fn grant(key: PublicKey, rights: Rights) -> Action {
        match rights == Rights::default() {
            true => Action::GrantKey { key },
            false => Action::GrantRights { key, rights: rights.into() },
        }
    }

    /// The key and its rights, if this is a grant of any.
    pub fn granted_rights(&self) -> Option<(PublicKey, Rights)> {
        match self {
            Action::GrantKey { key } => Some((*key, Rights::default())),
            Action::GrantRights { key, rights } => Some((*key, **rights)),
            _ => None,
        }
    }
}
