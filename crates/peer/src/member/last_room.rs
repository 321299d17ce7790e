//! Keeps the last quarter of a reserve for what takes something back (K6).
//!
//! A short group opens nothing new, so there is only so much to take back. Each such thing pays for a few actions, and
//! no flood can then write more than its sender had open.

use harbourline_market::{Aim, Exchange};
use harbourline_types::{Account, ActionId, Fate, PublicKey, SignedRequest};
use std::collections::{BTreeMap, BTreeSet};

/// The actions that one thing pays for at each member. That is two tries, each beside a setting of its session's switch.
const ACTIONS_EACH: usize = 4;

/// What a member has let in. Each row stands for a request that its disk holds, so the reserve bounds these too.
#[derive(Default)]
pub struct LastRoom {
    /// By owner and signer, so that no key uses up another's.
    spent: BTreeMap<(Account, PublicKey, Option<Aim>), usize>,
    admitted: BTreeSet<ActionId>,
}

impl LastRoom {
    /// Whether to order a request of an owner with funds. A repeat is free, since history keeps no more of it than of a read.
    pub fn admits(&mut self, ledger: &Exchange, signed: &SignedRequest) -> bool {
        let is_new = |id| !self.admitted.contains(id) && ledger.fate(id) == Fate::NotYet;
        if !signed.ids().iter().any(is_new) {
            return true;
        }
        let (request, mut owed) = (&signed.request, signed.ids().len());
        // `None` pays for a few that find nothing, such as a stop over all assets.
        let aims = request.actions.iter().map(|(_, action)| ledger.aim_of(request, action));
        let mut charges = Vec::new();
        for aim in BTreeSet::from_iter(aims.chain([None])).into_iter().rev() {
            let payer = (request.owner, request.signing_key(), aim);
            let charge = owed.min(ACTIONS_EACH - self.spent.get(&payer).unwrap_or(&0));
            owed -= charge;
            charges.push((payer, charge));
        }
        if owed == 0 {
            charges.into_iter().for_each(|(payer, it)| *self.spent.entry(payer).or_default() += it);
            self.admitted.extend(signed.ids());
        }
        owed == 0
    }
}
