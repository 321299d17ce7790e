//! History keeps a request that changes a key or first sets a switch, whole, even if its owner has no
//! funds. Keys cost nothing, so all such owners share one allowance (K9).

use crate::actions::Verdict;
use crate::bounds::MAX_KEYS;
use crate::exchange::Exchange;
use harbourline_types::{Action, Millis, PublicKey, Reason, Request, SignedRequest, codec};

/// They may write this much at once, and earn it back in this time.
const FREE_BYTES: u64 = 2 << 20;
const EARNED_IN: Millis = 3_600_000;
/// About what the records of one action take.
const ANSWER_BYTES: usize = 128;

fn is_revocation(action: &Action) -> bool {
    matches!(action, Action::RevokeKey { .. })
}

fn granted_key(action: &Action) -> Option<&PublicKey> {
    match action {
        Action::GrantKey { key }
        | Action::GrantRights { key, .. }
        | Action::GrantViewingKey { key } => Some(key),
        _ => None,
    }
}

fn is_setting(action: &Action) -> bool {
    is_revocation(action)
        || granted_key(action).is_some()
        || matches!(action, Action::CancelAllAfter { .. })
}

impl Exchange {
    pub(super) fn is_free_history_spent(&self) -> bool {
        self.actions.free_history_owed_until.saturating_sub(self.cx.now) >= EARNED_IN
    }

    /// Refuses what would make history keep a request that neither funds nor the allowance pay for.
    /// Revocations still run, if nothing rides with them. So does the closing of a reserve.
    pub(super) fn check_free_history(&self, request: &Request, action: &Action) -> Verdict {
        if !self.is_free_history_spent() || self.accounts.has_funds(&request.owner) {
            return Ok(());
        }
        let actions = &request.actions;
        let is_refused = match action {
            Action::RevokeKey { .. } => {
                actions.len() > MAX_KEYS || !actions.iter().all(|(_, it)| is_revocation(it))
            }
            Action::CancelAllAfter { .. } => !self.has_set_switch(&request.owner),
            _ => granted_key(action).is_some_and(|key| *key != request.owner),
        };
        if is_refused { Err(Reason::BondNeeded) } else { Ok(()) }
    }

    /// Counts a request that history keeps.
    pub(super) fn use_free_history(&mut self, signed: &SignedRequest) {
        let actions = &signed.request.actions;
        if actions.iter().any(|(_, it)| is_setting(it)) && !self.is_paid_for(&signed.request) {
            let bytes = (codec::size(signed) + ANSWER_BYTES * actions.len()) as u64;
            let until = &mut self.actions.free_history_owed_until;
            *until = self.cx.now.max(*until).saturating_add(bytes * EARNED_IN / FREE_BYTES);
        }
    }
}
