//! A short switch waits as a cancel-all does (J7), for all of its owner's markets at once. If that
//! outlasts its time, each market goes on by itself, so that a troubled one holds up no other.

use crate::accounts::AccountNo;
use crate::endings::{End, Ending, Guard};
use crate::exchange::Exchange;
use crate::purges::Purge;
use harbourline_types::{Height, MarketId, Millis, Output};
use serde::{Deserialize, Serialize};

/// A setting that may still await its turn when it is due.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShortSetting {
    pub owner: AccountNo,
    /// The height and time of its commit.
    pub began: (Height, Millis),
    /// When its fixed delay is over.
    pub delayed_until: Millis,
}

impl Exchange {
    /// What the setting `number` is to end, unless it has had its turn or been set anew.
    fn purge_of_setting(&self, owner: AccountNo, number: u64, out: &Output) -> Option<Purge> {
        let of_account = self.endings.is_last_setting(owner, number).then(|| Purge::of_switch(out));
        of_account.or_else(|| {
            let switch = self.accounts.held_session_switch(owner, number)?;
            Some(Purge::of_session(switch.through, out))
        })
    }

    /// Gives each setting that is due, and still held, an end in each of its owner's markets.
    pub(crate) fn split_late_settings(&mut self, out: &Output) {
        let now = self.cx.now;
        while let Some(first) = self.endings.short.first_entry().filter(|it| it.key().0 <= now) {
            let ((_, number), ShortSetting { owner, began, delayed_until }) = first.remove_entry();
            let markets = Vec::from_iter(self.offers.markets_of(owner));
            if markets.len() < 2 || self.purge_of_setting(owner, number, out).is_none() {
                continue;
            }
            for market in markets {
                let guard =
                    Guard { delay: delayed_until.saturating_sub(now), ..self.guard(market) };
                let (end, fence) =
                    (End::Lapse(number, market), self.endings.clock.fence(now, guard.delay));
                // The setting has asked the questions.
                self.endings.enter(Ending { owner, end, height: began.0, guard, began, fence });
            }
        }
    }

    pub(super) fn finish_lapse(
        &mut self,
        owner: AccountNo,
        (number, market): (u64, MarketId),
        out: &mut Output,
    ) {
        let Some(whole) = self.purge_of_setting(owner, number, out) else { return };
        let mut purge = Purge { market: Some(market), ..whole };
        if purge.is_of_accounts_switch() {
            self.stop(*self.accounts.key(owner), &mut purge, out);
        }
        self.start_purge(owner, purge, out);
    }
}
