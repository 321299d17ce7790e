//! An account tries its own safeguards: it revokes a trading key, and lets its dead man's switch fire.

use super::scene::{OUT_OF_REACH, Scene, order};
use crate::log::now_ms;
use crate::signing::Signer;
use crate::wire::{Action, Limit, Query, Record, Tif};
use std::{thread::sleep, time::Duration};

const SWITCH_MS: u64 = 500;

impl Scene<'_> {
    /// Tries each safeguard in turn, in one group after another.
    pub fn try_guards(mut self, until_ms: u64) {
        while now_ms() < until_ms {
            let limit = self.limit(OUT_OF_REACH);
            self.revoke(limit);
            self.fall_silent(limit);
        }
    }

    /// A new key is granted and revoked, and then places an order.
    fn revoke(&self, limit: Limit) {
        let owner = &self.cast.sentry;
        let agent = &Signer::named(&format!("agent {}", rand::random::<u64>()));
        let by = |signer, action| {
            self.brokers.post(&self.brokers.sign(owner.key, signer, self.payer(limit), action))
        };
        by(owner, Action::GrantKey { key: agent.key });
        if let Some(Record::Acknowledged { .. }) = by(owner, Action::RevokeKey { key: agent.key }) {
            by(agent, Action::Place(order(limit, Tif::Gtc)));
        }
    }

    /// The switch is armed over an offer. A read then marks the group's time, and a cancel should find nothing.
    fn fall_silent(&self, limit: Limit) {
        let (owner, group) = (&self.cast.sentry, self.payer(limit));
        let offer = self.place(owner, order(limit, Tif::Gtc));
        let arm = Action::CancelAllAfter { after_ms: Some(SWITCH_MS) };
        self.brokers.post(&self.brokers.sign(owner.key, owner, group, arm));
        sleep(Duration::from_millis(2 * SWITCH_MS));
        let _ = self.brokers.read(group, Query::Balances(vec![owner.key]));
        if let Some(offer) = offer {
            self.act(owner, Action::Cancel { order: offer.id });
        }
    }
}
