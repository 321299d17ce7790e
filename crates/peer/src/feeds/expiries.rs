//! Until when the key behind a read may see an account (A3). No record marks an expiry, and a broker
//! has no ledger to ask, so the member that lets a read in tells it.

use crate::Map;
use crate::wire::Expiry;
use harbourline_flow::Generations;
use harbourline_types::{
    Account, ActionId, GroupId, Header, Height, Micros, Millis, Pass, PublicKey,
};

/// Each is kept for between one and two of these. The first outlasts a read's three tries.
const READS_KEPT_FOR: Micros = 10_000_000;
const GRANTS_KEPT_FOR: Micros = 60_000_000;
/// A generation of reads ends early at this size.
const MAX_READS: usize = 100_000;

#[derive(Clone, Copy)]
struct Granted {
    height: Height,
    time: Millis,
    ends: Millis,
}

#[derive(Default)]
pub struct Expiries {
    reads: Generations<Map<(ActionId, Account, PublicKey), Expiry>>,
    /// Each key's last grant with an expiry, which may have overtaken a read.
    grants: Generations<Map<(GroupId, Account, PublicKey), Granted>>,
}

impl Expiries {
    /// Of several members' words the later end stands, so that a liar cannot shut a stream. It
    /// could show that stream to anyone anyway.
    pub fn keep(&mut self, now: Micros, read: ActionId, account: Account, expiry: Expiry) {
        if self.said(&(read, account, expiry.key)).is_none_or(|said| said.ends <= expiry.ends) {
            let reads = self.reads.at(now, READS_KEPT_FOR, |newer| newer.len() >= MAX_READS);
            reads.insert((read, account, expiry.key), expiry);
        }
    }

    pub fn granted(
        &mut self,
        now: Micros,
        &Header { group, height, time, .. }: &Header,
        (owner, key): (Account, PublicKey),
        ends: Millis,
    ) {
        if self.last_grant(&(group, owner, key)).is_none_or(|last| last.height <= height) {
            let grants = self.grants.at(now, GRANTS_KEPT_FOR, |_| false);
            grants.insert((group, owner, key), Granted { height, time, ends });
        }
    }

    /// What was said of the key of `pass` for `read`, unless a grant has brought it forward since.
    pub fn of(&self, read: ActionId, account: Account, pass: Option<&Pass>) -> Option<Expiry> {
        let said = self.said(&(read, account, pass?.leave.key))?;
        let grant = self.last_grant(&(read.group, account, said.key));
        let since = grant.filter(|grant| grant.time >= said.as_of);
        Some(Expiry { ends: since.map_or(said.ends, |it| it.ends.min(said.ends)), ..said })
    }

    fn said(&self, of: &(ActionId, Account, PublicKey)) -> Option<Expiry> {
        self.reads.iter().find_map(|kept| kept.get(of)).copied()
    }

    fn last_grant(&self, of: &(GroupId, Account, PublicKey)) -> Option<Granted> {
        self.grants.iter().find_map(|kept| kept.get(of)).copied()
    }
}
