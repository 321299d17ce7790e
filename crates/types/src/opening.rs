//! Opening balances. They are kept apart from `genesis.json` because only peers and auditors
//! need them, and a million accounts should not slow a client's start.

use crate::{Account, Atoms, Digest, Genesis, GenesisError, GroupId, PublicKey, codec};
use serde::{Deserialize, Serialize};

/// The name of the file that holds the encoded [`Opening`], beside `genesis.json`.
pub const OPENING_FILE: &str = "opening.bin";

/// Every account that starts with funds. One that appears twice gets both amounts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Opening {
    pub accounts: Vec<Account>,
    pub funds: Vec<Fund>,
}

/// Each of `accounts[from..=to]` opens with `amount` more atoms of `asset`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fund {
    pub asset: GroupId,
    pub from: u32,
    pub to: u32,
    pub amount: Atoms,
}

impl Opening {
    /// The hash that the genesis file holds.
    pub fn digest(&self) -> Digest {
        Digest::of(&codec::encode(self))
    }

    /// The sum of the opening balances of `asset`; `None` if it overflows or a range is invalid.
    pub fn supply(&self, asset: GroupId) -> Option<Atoms> {
        self.funds.iter().filter(|fund| fund.asset == asset).try_fold(0u64, |sum, fund| {
            self.accounts.get(fund.to as usize)?;
            let holders = u64::from(fund.to.checked_sub(fund.from)?) + 1;
            sum.checked_add(holders.checked_mul(fund.amount)?)
        })
    }

    /// Decodes the file's bytes, which must be the ones that `genesis` names.
    pub fn from_bytes(bytes: &[u8], genesis: &Genesis) -> Result<Opening, GenesisError> {
        if Digest::of(bytes) != genesis.opening {
            return Err(GenesisError(format!("{OPENING_FILE} belongs to another network")));
        }
        let opening: Opening = codec::decode(bytes).map_err(|e| GenesisError(e.to_string()))?;
        for (group, asset) in genesis.groups().zip(&genesis.assets) {
            if opening.supply(group) != Some(asset.supply) {
                let symbol = &asset.symbol;
                return Err(GenesisError(format!("{symbol} balances do not sum to its supply")));
            }
        }
        Ok(opening)
    }

    /// Each amount that an account is given in `asset`. An account may come up more than once.
    pub fn grants(&self, asset: GroupId) -> impl Iterator<Item = (&PublicKey, Atoms)> {
        self.funds.iter().filter(move |fund| fund.asset == asset).flat_map(|fund| {
            let holders = &self.accounts[fund.from as usize..=fund.to as usize];
            holders.iter().map(|account| (account, fund.amount))
        })
    }
}
