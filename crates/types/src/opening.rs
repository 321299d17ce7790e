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

/// One asset's opening balances, which is all that its custodians are given (A5).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpeningPart {
    /// Of every asset's balances.
    digests: Vec<Digest>,
    pub asset: GroupId,
    pub opening: Opening,
}

/// Starts a part's file. No whole file does, since a key's length follows its first number.
const PART_MARK: &[u8] = b"harbourline/1 opening part";

fn root(digests: &[Digest]) -> Digest {
    Digest::of(&[PART_MARK, &codec::encode(digests)].concat())
}

impl OpeningPart {
    pub fn to_bytes(&self) -> Vec<u8> {
        [PART_MARK, &codec::encode(self)].concat()
    }

    fn lacks(&self, genesis: &Genesis, wanted: &str) -> GenesisError {
        let symbol = &genesis[self.asset].symbol;
        GenesisError(format!("{OPENING_FILE} has only the balances of {symbol}, not of {wanted}"))
    }
}

/// A file of opening balances that has been checked against a genesis file.
pub enum OpeningFile {
    /// Every asset's, under a hash of the whole file.
    Whole(Opening),
    /// Every asset's, under a hash of its parts.
    Divisible(Opening),
    Part(OpeningPart),
}

impl OpeningFile {
    pub fn read(bytes: &[u8], genesis: &Genesis) -> Result<OpeningFile, GenesisError> {
        let file = OpeningFile::belonging(bytes, genesis);
        let file =
            file.ok_or_else(|| GenesisError(format!("{OPENING_FILE} belongs to another network")))?;
        for (group, asset) in genesis.groups().zip(&genesis.assets) {
            if file.balances(group).is_some_and(|it| it.supply(group) != Some(asset.supply)) {
                let symbol = &asset.symbol;
                return Err(GenesisError(format!("{symbol} balances do not sum to its supply")));
            }
        }
        Ok(file)
    }

    fn belonging(bytes: &[u8], genesis: &Genesis) -> Option<OpeningFile> {
        if let Some(part) = bytes.strip_prefix(PART_MARK) {
            let part: OpeningPart = codec::decode(part).ok()?;
            let is_ours = root(&part.digests) == genesis.opening
                && genesis.is_founder(part.asset)
                && part.digests.get(part.asset.index()) == Some(&part.opening.digest());
            return is_ours.then_some(OpeningFile::Part(part));
        }
        let opening: Opening = codec::decode(bytes).ok()?;
        if Digest::of(bytes) == genesis.opening {
            return Some(OpeningFile::Whole(opening));
        }
        let is_ours = opening.split(genesis.assets.len()).1 == genesis.opening;
        is_ours.then_some(OpeningFile::Divisible(opening))
    }

    /// Balances that include those of `asset`, if the file has them.
    pub fn balances(&self, asset: GroupId) -> Option<&Opening> {
        match self {
            OpeningFile::Whole(opening) | OpeningFile::Divisible(opening) => Some(opening),
            OpeningFile::Part(part) => (part.asset == asset).then_some(&part.opening),
        }
    }

    /// What the ledger of `asset` starts from. It is the same whichever file its member was given.
    pub fn for_ledger(self, genesis: &Genesis, asset: GroupId) -> Result<Opening, GenesisError> {
        match self {
            OpeningFile::Whole(opening) => Ok(opening),
            OpeningFile::Divisible(opening) => Ok(opening.of(asset)),
            OpeningFile::Part(part) if part.asset == asset => Ok(part.opening),
            OpeningFile::Part(part) => Err(part.lacks(genesis, &genesis[asset].symbol)),
        }
    }
}

impl Opening {
    /// The hash that the genesis file holds, unless that is the one from [`Opening::split`].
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

    /// The balances of `asset` alone.
    fn of(&self, asset: GroupId) -> Opening {
        let mut part = Opening::default();
        for fund in self.funds.iter().filter(|fund| fund.asset == asset) {
            let holders = self.accounts.get(fund.from as usize..=fund.to as usize);
            part.add(holders.unwrap_or_default(), *fund);
        }
        part
    }

    /// Gives `holders` what `fund` gives.
    fn add(&mut self, holders: &[Account], fund: Fund) {
        let from = self.accounts.len() as u32;
        self.accounts.extend(holders);
        self.funds.push(Fund { from, to: (self.accounts.len() as u32).wrapping_sub(1), ..fund });
    }

    /// Adds the balances of `asset` that `other` has, which must have been checked.
    pub fn join(&mut self, other: &Opening, asset: GroupId) {
        for fund in other.funds.iter().filter(|fund| fund.asset == asset) {
            self.add(&other.accounts[fund.from as usize..=fund.to as usize], *fund);
        }
    }

    /// One file for each of `assets` groups, and the hash under which each proves itself (A5).
    pub fn split(&self, assets: usize) -> (Vec<OpeningPart>, Digest) {
        let own: Vec<_> = (0..assets as u16).map(|n| (GroupId(n), self.of(GroupId(n)))).collect();
        let digests: Vec<_> = own.iter().map(|(_, opening)| opening.digest()).collect();
        let part = |(asset, opening)| OpeningPart { digests: digests.clone(), asset, opening };
        (own.into_iter().map(part).collect(), root(&digests))
    }

    /// Decodes a file with the balances of every asset of `genesis`.
    pub fn from_bytes(bytes: &[u8], genesis: &Genesis) -> Result<Opening, GenesisError> {
        match OpeningFile::read(bytes, genesis)? {
            OpeningFile::Whole(opening) | OpeningFile::Divisible(opening) => Ok(opening),
            OpeningFile::Part(part) => Err(part.lacks(genesis, "the other assets")),
        }
    }

    /// Each amount that an account is given in `asset`. An account may come up more than once.
    pub fn grants(&self, asset: GroupId) -> impl Iterator<Item = (&PublicKey, Atoms)> {
        self.funds.iter().filter(move |fund| fund.asset == asset).flat_map(|fund| {
            let holders = &self.accounts[fund.from as usize..=fund.to as usize];
            holders.iter().map(|account| (account, fund.amount))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{GenesisFile, fixture};

    #[test]
    #[should_panic(expected = "belongs to another network")]
    fn known_issue_a_network_founded_before_format_3_has_no_part_for_one_assets_auditor() {
        let (genesis, opening) = crate::fixture::small_network(2, 1, 1);
        let whole = Digest::of(&codec::encode(&*opening));
        let old = Genesis::new(crate::GenesisFile {
            opening: whole,
            ..crate::GenesisFile::clone(&genesis)
        });
        OpeningFile::read(&opening.split(2).0[0].to_bytes(), &old.unwrap()).map(drop).unwrap();
    }

    #[test]
    fn a_part_proves_its_own_balances_and_holds_no_others() {
        let (genesis, opening) = fixture::small_network(2, 3, 10);
        let mut opening = Opening::clone(&opening);
        let only_in_the_second = fixture::trader_key(9).public();
        opening.add(&[only_in_the_second], Fund { asset: GroupId(1), from: 0, to: 0, amount: 0 });
        let (parts, root) = opening.split(2);
        let genesis = Genesis::new(GenesisFile { opening: root, ..(**genesis).clone() }).unwrap();
        let read =
            |bytes: &[u8], n| OpeningFile::read(bytes, &genesis)?.for_ledger(&genesis, GroupId(n));

        let first = parts[0].to_bytes();
        assert_eq!(read(&first, 0).unwrap(), read(&codec::encode(&opening), 0).unwrap());
        assert!(!first.windows(32).any(|bytes| bytes == only_in_the_second.0));
        assert!(read(&first, 1).unwrap_err().to_string().contains("only the balances of A0"));
        let mut swapped = parts[0].clone();
        swapped.opening.accounts[0] = only_in_the_second;
        assert!(read(&swapped.to_bytes(), 0).unwrap_err().to_string().contains("another network"));
    }
}
