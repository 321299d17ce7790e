//! Some requests must last although their owner has no funds: one that changes a key or first sets a
//! switch, tells a newcomer of a switch, or waits for funds. Keys cost nothing, so whatever makes such a
//! request last, it is paid from one allowance, and no retention counts it (K9).

use crate::actions::Verdict;
use crate::bounds::MAX_KEYS;
use crate::exchange::Exchange;
use harbourline_types::{
    Account, Action, Millis, Output, Reason, Record, Request, SignedRequest, codec,
};

/// They may write this much at once, and earn it back in this time.
const FREE_BYTES: u64 = 5 << 20;
const EARNED_IN: Millis = 3_600_000;
/// The most that the records of one action take, and about what a commit of its own adds.
const ANSWER_BYTES: usize = 256;
const COMMIT_BYTES: usize = 512;

/// Whether the request that wrote it had funds, though it may have left none.
fn moves_funds(record: &Record) -> bool {
    use Record::{Closed, Escrowed, Transferred, Trickled};
    matches!(record, Escrowed(_) | Closed(_) | Transferred { .. } | Trickled { .. })
}

impl Exchange {
    /// Whether anybody could have sent `request`, which wrote these `records`, for nothing.
    pub(super) fn is_unpaid(&self, request: &Request, records: &[Record]) -> bool {
        !records.iter().any(moves_funds) && !self.is_paid_for(request)
    }

    fn free_history_owed(&self) -> Millis {
        self.actions.free_history_owed_until.saturating_sub(self.cx.now)
    }

    pub(super) fn is_free_history_spent(&self) -> bool {
        self.free_history_owed() >= EARNED_IN
    }

    /// Waits get only half of the allowance, so that a program that has run out of funds bars no grant.
    pub(crate) fn lacks_history_to_wait(&self, owner: &Account) -> bool {
        self.free_history_owed() >= EARNED_IN / 2 && !self.accounts.has_funds(owner)
    }

    /// Refuses what would make history keep a request that neither funds nor the allowance pay for.
    /// What only ends an earlier grant or setting still runs, if little rides with it. So does the
    /// closing of a reserve.
    pub(super) fn check_free_history(&self, request: &Request, action: &Action) -> Verdict {
        let owner = &request.owner;
        if !self.is_free_history_spent() || self.accounts.has_funds(owner) {
            return Ok(());
        }
        let has_riders = request.actions.len() > MAX_KEYS || !request.is_protective();
        let is_refused = match action {
            Action::RevokeKey { .. } => has_riders,
            Action::CancelAllAfter { after_ms } => {
                let is_armed =
                    self.accounts.settings_of(owner).is_some_and(|it| it.switch.is_some());
                let may_be_told = !self.cx.listings.admissions.joined.is_empty();
                !is_armed && !self.has_set_switch(owner)
                    || may_be_told && (has_riders || !is_armed && after_ms.is_some())
            }
            Action::GrantKey { key }
            | Action::GrantRights { key, .. }
            | Action::GrantViewingKey { key } => key != owner,
            _ => false,
        };
        if is_refused { Err(Reason::BondNeeded) } else { Ok(()) }
    }

    /// Counts an unpaid request that history keeps. An overdraft bars others for another hour at most.
    pub(super) fn use_free_history(&mut self, signed: &SignedRequest, out: &mut Output) {
        let bytes =
            codec::size(signed) + ANSWER_BYTES * signed.request.actions.len() + COMMIT_BYTES;
        out.note_unpaid(bytes as u32);
        let owed = self.free_history_owed() + bytes as u64 * EARNED_IN / FREE_BYTES;
        self.actions.free_history_owed_until = self.cx.now.saturating_add(owed.min(2 * EARNED_IN));
    }
}
