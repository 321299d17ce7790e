//! How a group comes by its locks in each epoch (J2).
//!
//! A lock is fixed once two of its three holders have dealt the same key. One of them is honest, so
//! every honest holder can take the secret from the ledger, even with an empty disk.

use harbourline_types::{
    Committee, Deal, Locks, NetworkId, PublicKey, Rules, SEATS, Seat, Signature, SignedLocks,
};
use serde::{Deserialize, Serialize};

/// A member proposes one key for a lock, and seconds one.
const DEALS_PER_LOCK: usize = 2;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Dealing {
    pub epoch: u32,
    deals: Vec<(Seat, Deal)>,
    pub fixed: [Option<PublicKey>; SEATS],
    /// The seats whose signature has been checked, and those that were good.
    pub has_vouched: [bool; SEATS],
    signatures: Vec<(Seat, Signature)>,
    /// Those on the same locks that name the rules of an earlier format (V3).
    earlier: Option<[(Seat, Signature); 2]>,
}

/// The locks as one format hands them to the next (V3). Its encoding never changes.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Dealt {
    epoch: u32,
    deals: Vec<(Seat, Deal)>,
    fixed: [Option<PublicKey>; SEATS],
    /// Those that name the rules of the format that wrote this.
    signatures: Option<[(Seat, Signature); 2]>,
}

impl From<Dealt> for Dealing {
    /// The members vouch again, which shows clients that the group has upgraded.
    fn from(Dealt { epoch, deals, fixed, signatures }: Dealt) -> Dealing {
        Dealing { epoch, deals, fixed, earlier: signatures, ..Dealing::default() }
    }
}

impl Dealing {
    pub fn dealt(&self) -> Dealt {
        let signatures = self.signatures[..].try_into().ok().or(self.earlier);
        Dealt { epoch: self.epoch, deals: self.deals.clone(), fixed: self.fixed, signatures }
    }

    pub fn new(epoch: u32) -> Dealing {
        Dealing { epoch, ..Dealing::default() }
    }

    /// Oldest first.
    pub fn deals_of(&self, lock: Seat) -> impl Iterator<Item = &(Seat, Deal)> {
        self.deals.iter().filter(move |(_, deal)| deal.lock == lock)
    }

    pub fn deal(&mut self, by: Seat, deal: &Deal) {
        let is_open = self.fixed.get(deal.lock.index()) == Some(&None);
        let own = || self.deals_of(deal.lock).filter(|(dealer, _)| *dealer == by);
        if (deal.epoch != self.epoch || deal.lock == by || !is_open)
            || own().count() >= DEALS_PER_LOCK
            || own().any(|(_, earlier)| earlier.key == deal.key)
        {
            return;
        }
        if self.deals_of(deal.lock).any(|(_, other)| other.key == deal.key) {
            self.fixed[deal.lock.index()] = Some(deal.key);
            self.deals.retain(|(_, other)| other.lock != deal.lock || other.key == deal.key);
        }
        self.deals.push((by, deal.clone()));
    }

    pub fn locks(&self, committee: &Committee) -> Option<Locks> {
        let [a, b, c, d] = self.fixed;
        Some(Locks { group: committee.group(), epoch: self.epoch, keys: [a?, b?, c?, d?] })
    }

    pub fn vouch(&mut self, network: &NetworkId, committee: &Committee, signed: (Seat, Signature)) {
        let Some(locks) = self.locks(committee).filter(|_| !self.is_done()) else { return };
        if !std::mem::replace(&mut self.has_vouched[signed.0.index()], true)
            && locks.is_by((network, Rules::NEWEST), committee, &signed)
        {
            self.signatures.push(signed);
        }
    }

    pub fn is_done(&self) -> bool {
        self.signatures.len() == 2
    }

    pub fn signed_earlier(&self, committee: &Committee) -> Option<SignedLocks> {
        Some(SignedLocks { signatures: self.earlier?, locks: self.locks(committee)? })
    }

    pub fn signed(&self, committee: &Committee) -> Option<SignedLocks> {
        let signatures = self.signatures[..].try_into().ok()?;
        Some(SignedLocks { locks: self.locks(committee)?, signatures })
    }
}
