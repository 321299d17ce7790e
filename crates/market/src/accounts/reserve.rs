//! Where the unissued supply lies: in the reserve, and once that is closed also in its heir (O7).

use super::{AccountNo, Accounts};
use crate::context::Context;
use harbourline_types::{Account, Atoms};

impl Accounts {
    /// The last account that was seen to hold over half of the supply, since the reserve was closed. If an
    /// issuer has less than that left to move, counting it as issued at most doubles the bond.
    fn heir(&self, cx: &Context) -> Option<AccountNo> {
        self.settings_of(&cx.reserve()?)?.heir
    }

    pub fn unissued(&self, cx: &Context) -> Atoms {
        let own = cx.reserve().map_or(0, |reserve| self.balance(&reserve).free);
        own + self.heir(cx).map_or(0, |heir| self.get(heir).balance.free)
    }

    /// Whether a payment to `account` is a withdrawal, whose payer the issuer must learn (O15).
    pub fn takes_withdrawals(&self, cx: &Context, account: &Account) -> bool {
        cx.reserve() == Some(*account) || self.heir(cx).is_some_and(|it| self.key(it) == account)
    }

    /// Makes `account` the heir, if it qualifies.
    pub fn consider_as_heir(&mut self, cx: &Context, account: AccountNo) {
        if self.get(account).balance.free > cx.genesis[cx.group].supply / 2
            && let Some(reserve) = cx.reserve().filter(|it| self.is_closed(it))
            && let Some(reserve) = self.find(&reserve).filter(|it| *it != account)
        {
            self.settings_mut(reserve).heir = Some(account);
        }
    }

    /// The supply may have been moved before the reserve was closed, or before an upgrade.
    pub fn look_for_heir(&mut self, cx: &Context) {
        if cx.reserve().is_some_and(|reserve| self.is_closed(&reserve)) {
            (0..self.len()).for_each(|account| self.consider_as_heir(cx, AccountNo(account)));
        }
    }
}
