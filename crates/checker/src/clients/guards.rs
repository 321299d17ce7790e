//! An account tries its own safeguards: it revokes a trading key, and lets its dead man's switch fire.

use super::pen::Form;
use super::scene::{OUT_OF_REACH, Scene, order};
use super::stops::APART;
use crate::log::now_ms;
use crate::signing::Signer;
use crate::wire::{Action, Limit, Record, Tif};
use std::{thread::sleep, time::Duration};

const SWITCH_MS: u64 = 500;
const OVERTIME_MS: u64 = 20_000;

/// An outage may spoil the only try that a short run has time for. So tries go on until one has given a check something to judge.
fn keep_trying(until_ms: u64, mut has_worked: impl FnMut() -> bool) {
    let mut overtime_ms = OVERTIME_MS;
    while now_ms() < until_ms + overtime_ms {
        if has_worked() {
            overtime_ms = 0;
        }
    }
}

fn is_acknowledged(answer: Option<Record>) -> bool {
    matches!(answer, Some(Record::Acknowledged { .. }))
}

impl Scene<'_> {
    /// Tries each safeguard in turn, in one group after another.
    pub fn try_guards(mut self, until_ms: u64) {
        keep_trying(until_ms, || {
            let limit = self.limit(OUT_OF_REACH);
            self.revoke(limit) & self.fall_silent(limit)
        });
    }

    /// One session after another sets its switch between two offers, beside another session's. Only the first should end,
    /// and a bar should leave the other session's as it is.
    pub fn lose_sessions(mut self, until_ms: u64) {
        keep_trying(until_ms, || {
            let (limit, session) = (self.limit(OUT_OF_REACH), Form::of(rand::random()));
            let (owner, group) = (&self.cast.desk, self.payer(limit));
            let sign =
                |action| self.brokers.sign_as(owner.key, owner, group, action, session.clone());
            let quote = order(limit, Tif::Gtc);
            let other = self.place(owner, quote);
            let placed = self.brokers.post(&sign(Action::Place(quote)));
            let at = self.brokers.time_of(group) + SWITCH_MS;
            let set = self.brokers.post(&sign(Action::CancelSessionAt { at }));
            self.brokers.post(&sign(Action::Place(quote)));
            if let Some(offer) = other {
                self.act(
                    owner,
                    Action::Reduce { order: offer.id, market: u64::MAX, lots: u64::MAX },
                );
                self.act(&self.cast.traders[0], offer.take(1));
            }
            sleep(Duration::from_millis(2 * SWITCH_MS));
            self.look(owner, group);
            self.brokers.post(&sign(Action::CancelAll { market: None }));
            matches!(placed, Some(Record::Escrowed { .. } | Record::Completed { .. }))
                && is_acknowledged(set)
        });
    }

    /// A new key is granted and revoked, and then places an order. Half of the grants are held up until after the revocation.
    fn revoke(&self, limit: Limit) -> bool {
        let (owner, brokers, group) = (&self.cast.sentry, self.brokers, self.payer(limit));
        let agent = &Signer::named(&format!("agent {}", rand::random::<u64>()));
        let sign =
            |signer, action| brokers.sign_as(owner.key, signer, group, action, Form::fresh());
        let grant = sign(owner, Action::GrantKey { key: agent.key });
        if rand::random() {
            brokers.post(&grant);
        }
        sleep(APART);
        let is_revoked =
            is_acknowledged(brokers.post(&sign(owner, Action::RevokeKey { key: agent.key })));
        if is_revoked {
            brokers.post(&grant);
            brokers.post(&sign(agent, Action::Place(order(limit, Tif::Gtc))));
        }
        is_revoked
    }

    /// The switch is armed over an offer, and an order that is held up. A read then marks the group's time, and a cancel
    /// should find nothing.
    fn fall_silent(&self, limit: Limit) -> bool {
        let (owner, group) = (&self.cast.sentry, self.payer(limit));
        let offer = self.place(owner, order(limit, Tif::Gtc));
        let held = self.sign_as(owner, Action::Place(order(limit, Tif::Gtc)), Form::fresh());
        let arm = Action::CancelAllAfter { after_ms: Some(SWITCH_MS) };
        let armed = self.brokers.post(&self.brokers.sign(owner.key, owner, group, arm));
        sleep(Duration::from_millis(2 * SWITCH_MS));
        self.look(owner, group);
        self.brokers.post(&held);
        if let Some(offer) = offer {
            self.act(owner, Action::Cancel { order: offer.id });
        }
        offer.is_some() && is_acknowledged(armed)
    }
}
