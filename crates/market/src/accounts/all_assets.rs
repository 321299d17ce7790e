//! What is kept so that a switch for all assets reaches one that its signer did not know of (L9).

use crate::accounts::settings::ForAllAssets;
use crate::accounts::{AccountNo, Accounts};
use crate::context::Context;
use harbourline_types::{GroupId, Millis, PublicKey};

impl Accounts {
    /// Notes whether the latest setting, by `signer`, was for all assets.
    pub fn scope_switch(
        &mut self,
        cx: &Context,
        account: AccountNo,
        signer: Option<PublicKey>,
        is_for_all: bool,
    ) {
        self.settings_mut(account).for_all_assets = (is_for_all && cx.genesis.is_founder(cx.group))
            .then_some(ForAllAssets { signer, armed_at: cx.now });
    }

    pub fn take_switch_scope(&mut self, account: AccountNo) -> Option<ForAllAssets> {
        self.settings_mut(account).for_all_assets.take()
    }

    /// Counts a founder's word of a firing, and says whether it is the one that makes over half.
    /// A switch that was set in this group itself stands in place of theirs.
    pub fn count_firing(
        &mut self,
        cx: &Context,
        account: AccountNo,
        (founder, armed_at): (GroupId, Millis),
    ) -> bool {
        let settings = self.settings_mut(account);
        let has_own = settings.has_set_switch() || settings.switch.is_some();
        if has_own || armed_at < settings.heeded_at || settings.fired_in.contains(&founder) {
            return false;
        }
        settings.fired_in.push(founder);
        let is_enough = settings.fired_in.len() > cx.genesis.founders().count() / 2;
        if is_enough {
            (settings.fired_in, settings.heeded_at) = (Vec::new(), cx.now);
        }
        is_enough
    }

    /// For an account whose switch is not armed.
    pub fn arm_for_founders(&mut self, account: AccountNo, due: Millis) {
        self.settings_mut(account).switch = Some(due);
        self.switches.insert((due, account));
    }
}
