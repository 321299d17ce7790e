//! What is kept so that a switch for all assets reaches one that its signer did not know of (L9).

use crate::accounts::settings::{ForAllAssets, Lapse};
use crate::accounts::{AccountNo, Accounts};
use crate::context::Context;
use harbourline_types::{Account, Fired, GroupId, Millis, Panel, PublicKey};

impl ForAllAssets {
    /// What newcomers are told of it, if it has fired.
    fn word(self, owner: Account, set_again_at: Option<Millis>) -> Option<Fired> {
        let ForAllAssets { signer, armed_at, fired_at } = self;
        Some(Fired { owner, signer, armed_at, fired_at: fired_at?, set_again_at })
    }
}

impl Lapse {
    fn includes(&self, time: Millis) -> bool {
        self.from <= time && self.until.is_none_or(|until| time <= until)
    }
}

impl Accounts {
    /// Notes whether the latest setting, by `signer`, was for all assets. If it ends a lapse, gives
    /// the word of that.
    pub fn scope_switch(
        &mut self,
        cx: &Context,
        account: AccountNo,
        signer: Option<PublicKey>,
        is_for_all: bool,
    ) -> Option<Fired> {
        let scope = ForAllAssets { signer, armed_at: cx.now, fired_at: None };
        let scope = (is_for_all && cx.genesis.is_founder(cx.group)).then_some(scope);
        let last = std::mem::replace(&mut self.settings_mut(account).for_all_assets, scope)?;
        last.word(*self.key(account), Some(cx.now))
    }

    /// Gives the word of the switch's firing, if it was for all assets.
    pub fn begin_lapse(&mut self, account: AccountNo, now: Millis) -> Option<Fired> {
        let owner = *self.key(account);
        let scope = self.settings_mut(account).for_all_assets.as_mut()?;
        scope.fired_at = Some(now);
        scope.word(owner, None)
    }

    /// Counts a founder's word of a firing, and says whether over half have now lapsed at one time.
    /// A switch that was set in this group itself stands in place of theirs.
    pub fn count_firing(
        &mut self,
        cx: &Context,
        account: AccountNo,
        (founder, fired): (GroupId, Fired),
    ) -> bool {
        let settings = self.settings_mut(account);
        let has_own = settings.has_set_switch() || settings.switch.is_some();
        if has_own || fired.armed_at < settings.heeded_at {
            return false;
        }
        let lapses = &mut settings.fired_in;
        lapses.retain(|it| it.founder != founder);
        lapses.push(Lapse { founder, from: fired.fired_at, until: None });
        let half = cx.genesis.founders().count() / 2;
        let lapsed_at = |time| lapses.iter().filter(|it| it.includes(time)).count();
        lapses.len() > half && lapses.iter().any(|it| lapsed_at(it.from) > half)
    }

    /// The founders in which the switch has not lapsed, if so many say that it has that one of those is sound.
    pub fn silent_founders(&self, cx: &Context, account: AccountNo) -> Option<Vec<GroupId>> {
        let settings =
            self.settings(account).filter(|it| !it.has_set_switch() && it.switch.is_none())?;
        let has_lapsed = |founder: &GroupId| {
            settings.fired_in.iter().any(|it| it.founder == *founder && it.until.is_none())
        };
        let (told, rest): (Vec<_>, _) = cx.genesis.founders().partition(has_lapsed);
        (told.len() > Panel::full(&cx.genesis).may_be_over_faulted()).then_some(rest)
    }

    /// It is kept, since another founder's word of the same time may yet come.
    pub fn end_lapse(&mut self, account: AccountNo, founder: GroupId, time: Millis) {
        let lasts = |it: &Lapse| it.founder == founder && it.until.is_none();
        let settings = self.settings_of(self.key(account));
        if let Some(at) = settings.and_then(|it| it.fired_in.iter().position(lasts)) {
            self.settings_mut(account).fired_in[at].until = Some(time);
        }
    }

    /// For an account whose switch is not armed.
    pub fn arm_for_founders(&mut self, account: AccountNo, due: Millis) {
        let settings = self.settings_mut(account);
        (settings.switch, settings.switch_set_at) = (Some(due), due);
        (settings.fired_in, settings.heeded_at) = (Vec::new(), due);
        self.switches.insert((due, account));
    }
}
