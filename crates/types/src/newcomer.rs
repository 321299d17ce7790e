//! A group that joins after the founding, and the proof that it has (L6, L7).

use crate::{
    Asset, Digest, Extract, Fund, Genesis, GroupId, Handover, Opening, Panel, Reading, Record,
    Verifier, codec, limits,
};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// Groups that may join a network in its life.
pub const MAX_NEWCOMERS: usize = 256;
const MAX_SYMBOL: usize = 32;

/// A new asset, and the group that will hold it. Its whole supply starts in its reserve.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Newcomer {
    pub group: GroupId,
    pub asset: Asset,
}

impl Newcomer {
    pub fn digest(&self) -> Digest {
        Digest::of(&codec::encode(self))
    }

    pub fn opening(&self) -> Opening {
        let all = Fund { asset: self.group, from: 0, to: 0, amount: self.asset.supply };
        Opening { accounts: Vec::from_iter(self.asset.reserve), funds: vec![all] }
    }

    /// Says why it cannot join the groups that `genesis` knows.
    pub fn check(&self, genesis: &Genesis) -> Result<(), String> {
        let Asset { symbol, decimals, reserve, members, .. } = &self.asset;
        let numbers = genesis.assets.len()..genesis.most_groups();
        let is_plain = |c: char| c.is_ascii_alphanumeric() || "-._".contains(c);
        let keys =
            BTreeSet::from_iter(members.iter().map(|it| it.key).filter(|it| it.is_on_curve()));
        if !numbers.contains(&self.group.index()) {
            Err(format!(
                "a new group's number must be at least {} and below {}",
                numbers.start, numbers.end
            ))
        } else if !((1..=MAX_SYMBOL).contains(&symbol.len()) && symbol.chars().all(is_plain)) {
            Err(format!("a symbol has 1 to {MAX_SYMBOL} of A-Z, a-z, 0-9, '-', '.' and '_'"))
        } else if *decimals > 19 {
            Err(format!("{symbol} has more than 19 decimals"))
        } else if !reserve.is_some_and(|it| it.is_on_curve()) {
            Err(format!("{symbol} needs a reserve account that somebody can sign for"))
        } else if keys.len() < members.len() {
            Err(format!("each member of {symbol} needs a usable key of its own"))
        } else if members
            .iter()
            .any(|it| it.firm.len() + it.address.len() > limits::MAX_MEMBER_TEXT)
        {
            Err(format!("a member of {symbol} has too long a name and address"))
        } else {
            genesis.groups().try_for_each(|group| self.check_beside(group, &genesis[group]))
        }
    }

    /// Whether it only says that its sender gives its number up (L6).
    pub fn is_nobody(&self) -> bool {
        self.asset.symbol.is_empty()
    }

    /// Says why it cannot be in one network with `other`.
    pub fn check_beside(&self, group: GroupId, other: &Asset) -> Result<(), String> {
        let is_shared = |key| other.members.iter().any(|it| it.key == key);
        if self.asset.symbol.to_uppercase() == other.symbol.to_uppercase() {
            Err(format!("the symbol {} is taken", other.symbol))
        } else if self.group == group {
            Err(format!("{} has the group number {group}", other.symbol))
        } else if let Some(member) = self.asset.members.iter().find(|it| is_shared(it.key)) {
            Err(format!("the key {} has a seat in {}", member.key, other.symbol))
        } else {
            Ok(())
        }
    }
}

/// A founding group's word that a newcomer has joined, with the handovers that it has pinned of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Joined {
    pub newcomer: Newcomer,
    pub lineage: Vec<Handover>,
}

impl Joined {
    /// What `extract` says of newcomers, if a founding group signed it.
    pub fn told_in<'a>(
        genesis: &Genesis,
        extract: &'a Extract,
    ) -> impl Iterator<Item = Joined> + use<'a> {
        let counts = genesis.is_founder(extract.header.header.group);
        extract.decoded().filter_map(move |(_, record)| match record {
            Record::Reading { reading: Reading::Newcomer(Some(joined)), .. } if counts => {
                Some(*joined)
            }
            _ => None,
        })
    }
}

/// The word of more founding groups than may be over-faulted, that a newcomer has joined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Charter {
    pub newcomer: Newcomer,
    pub readings: Vec<Extract>,
}

impl Charter {
    pub fn readings_needed(genesis: &Genesis) -> usize {
        Panel::full(genesis).may_be_over_faulted() + 1
    }

    /// Those that `extracts` make up. Whether their signers still hold their seats is not checked.
    pub fn among(verifier: &mut Verifier, extracts: &[Extract]) -> Vec<Charter> {
        let (genesis, mut all) = (verifier.genesis().clone(), Vec::<Charter>::new());
        for extract in extracts {
            for Joined { newcomer, .. } in Joined::told_in(&genesis, extract) {
                if all.len() == 2 * MAX_NEWCOMERS || !verifier.all_valid([extract]) {
                    break;
                }
                let is_same_group =
                    |it: &Extract| it.header.header.group == extract.header.header.group;
                match all.iter_mut().find(|it| it.newcomer == newcomer) {
                    Some(known) if known.readings.iter().any(is_same_group) => {}
                    Some(known) => known.readings.push(extract.clone()),
                    None => all.push(Charter { newcomer, readings: vec![extract.clone()] }),
                }
            }
        }
        all.retain(|it| it.readings.len() >= Charter::readings_needed(&genesis));
        all
    }
}
