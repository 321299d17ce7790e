//! Each action has one state from its admission to its end (O1).
//!
//! It is running, or under way in one [`Stage`], or it rests and its offer is its state, or it has
//! ended. Each change names the state that it leaves, and stops the peer if the action is not in it.
//! So no action is lost on its way, and none ends twice.

mod horizon;
mod lapsed;
pub mod names;
mod retries;
mod rows;
mod tries;

use crate::actions::horizon::Horizon;
use crate::actions::lapsed::Lapsed;
use crate::actions::names::{Limits, Names};
use crate::actions::retries::Retries;
use crate::actions::tries::Tries;
use crate::checkpoint::{Section, buckets, read_bucket};
use crate::context::Context;
use crate::offers::Offer;
use crate::tables::{Expiring, Key, Keyed, Lookup, Mark, keyed};
use harbourline_types::codec::DecodeError;
use harbourline_types::{ActionId, Bytes, Lots, Millis, Output, Party, Reason, Record};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

/// An action either answers for itself, now or later, or is refused before it changes anything.
pub type Verdict = Result<(), Reason>;

/// Why an action that has been admitted has no answer yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Stage {
    /// It has changed nothing, and will be run again.
    Waiting,
    /// A sweep, which holds escrow.
    Claiming,
    /// A cancel, replacement or cancel-all whose offers have yet to close (J7).
    Ending,
    /// A cancel of this order, which a fill holds.
    Cancelling(ActionId),
    /// A cancel-all at work.
    Stopping,
}

#[derive(Clone, Debug, Default)]
pub struct Actions {
    /// One, or two while an older action of the same owner goes first.
    running: Vec<Key>,
    under_way: Lookup<Key, Stage>,
    /// Actions that ended by their admit-by time, filed by that time.
    prompt: Expiring<Ended, 512>,
    /// Actions that ended after it, filed by their end. A lookup tries every bucket.
    late: Expiring<Ended, 4096>,
    /// Orders that must not be funded: one whose cancel came first, or another group's sweep that
    /// has filled. The owner is part of the key, so nobody can bar another's order. Each is filed
    /// by the last time at which it could arrive.
    barred: Expiring<Party, 1024>,
    horizon: Horizon,
    pub names: Names,
    pub tries: Tries,
    pub lapsed: Lapsed,
    pub retries: Retries,
    /// When owners with no funds will have earned back all that history has kept for them (K9).
    pub free_history_owed_until: Millis,
}

#[derive(Default, Serialize, Deserialize)]
pub struct SavedActions(BTreeMap<Key, Stage>, Horizon, Limits, Millis);

impl Actions {
    /// Starts an action of which nothing is known.
    pub fn admit(&mut self, id: &ActionId) {
        self.running.push(id.into());
    }

    /// Runs an action again that has been [`Stage::Waiting`], [`Stage::Ending`] or [`Stage::Cancelling`].
    pub fn resume(&mut self, id: &ActionId) {
        let stage = self.under_way.remove(&id.into());
        let may_go_on =
            matches!(stage, Some(Stage::Waiting | Stage::Ending | Stage::Cancelling(_)));
        assert!(may_go_on, "{id} is run again");
        self.running.push(id.into());
    }

    /// The running action goes on in `stage`.
    pub fn go_on(&mut self, id: &ActionId, stage: Stage) {
        self.stop_running(id);
        assert_eq!(self.under_way.insert(id.into(), stage), None, "{id} is under way twice");
    }

    /// The running action has become an offer.
    pub fn rest(&mut self, id: &ActionId) {
        self.stop_running(id);
    }

    fn stop_running(&mut self, id: &ActionId) {
        assert!(self.running.pop() == Some(id.into()), "{id} is not running");
    }

    /// Ends an action that is running or under way with `record`, to which every repeat will be pointed.
    pub fn answer(&mut self, id: &ActionId, record: Record, filled: Lots, out: &mut Output) {
        let key = id.into();
        let was_open =
            self.running.pop_if(|it| *it == key).is_some() || self.under_way.remove(&key).is_some();
        assert!(was_open, "{id} is answered, and was not under way");
        self.remember(out.time(), Ended { key, answer: out.push(record).into(), filled });
    }

    /// Ends the action whose offer has just left the table.
    pub fn retire(&mut self, now: Millis, offer: &Offer) {
        self.remember(
            now,
            Ended { key: offer.key, answer: offer.answer(), filled: offer.activity().filled },
        );
    }

    fn remember(&mut self, now: Millis, ended: Ended) {
        self.names.end(now, &ended);
        if now <= ended.key.admit_by {
            self.prompt.insert(ended.key.admit_by, ended);
        } else {
            self.late.insert(now, ended);
        }
    }

    pub fn recall(&self, now: Millis, key: &Key) -> Option<&Ended> {
        let late = || (now > key.admit_by).then(|| self.late.search(key))?;
        self.prompt.get(key.admit_by, key).or_else(late)
    }

    /// An action that is running counts as waiting.
    pub fn stage(&self, key: &Key) -> Option<Stage> {
        self.under_way
            .get(key)
            .copied()
            .or_else(|| self.running.contains(key).then_some(Stage::Waiting))
    }

    pub fn under_way(&self) -> &Lookup<Key, Stage> {
        &self.under_way
    }

    /// Whether an action that has no offer may yet get one.
    pub fn may_come(&self, now: Millis, key: &Key) -> bool {
        self.recall(now, key).is_none() && (now <= key.admit_by || self.stage(key).is_some())
    }

    pub fn bar(&mut self, until: Millis, order: Party) {
        _ = self.barred.insert_new(until, order);
    }

    pub fn is_barred(&self, until: Millis, order: &Party) -> bool {
        self.barred.get(until, order).is_some()
    }

    pub fn warm(&self, key: &Key) {
        self.prompt.warm(key.admit_by, key);
        self.names.open.warm_key(key);
    }

    pub fn warm_end(&self, now: Millis, key: &Key) {
        self.names.open.warm_key(key);
        if now <= key.admit_by {
            self.prompt.warm_end(key.admit_by, key);
        } else {
            self.late.warm_end(now, key);
        }
    }

    pub fn remembered(&self) -> u64 {
        self.prompt.len() + self.late.len()
    }

    /// An action that was to be admitted by this time or later is remembered if it ran.
    pub fn remembers_from(&self, cx: &Context) -> Millis {
        self.horizon.earliest(cx.now, cx.genesis.timings.fate_retention_ms)
    }

    pub fn begin_commit(&mut self, cx: &Context, out: &Output) {
        self.names.begin_commit(cx, out.height());
        self.horizon.note_commit(cx.now, cx.genesis.timings.fate_retention_ms);
    }

    /// Forgets some of what has long been over.
    pub fn end_commit(&mut self, cx: &Context) {
        assert!(self.running.is_empty(), "an action has neither ended nor gone on");
        let horizon = self.remembers_from(cx);
        self.tries.forget(cx);
        self.lapsed.0.forget_before(cx.citations.covers_before());
        self.retries.forget((cx.now, horizon), cx.room.order_answers);
        self.prompt.forget_before(horizon);
        self.late.forget_before(horizon);
        self.barred.forget_before(cx.now);
    }

    pub fn save(&self) -> (SavedActions, impl Iterator<Item = Bytes> + use<>) {
        let tables = self
            .names
            .save()
            .chain(buckets(Section::Prompt, self.prompt.freeze()))
            .chain(buckets(Section::Late, self.late.freeze()))
            .chain(buckets(Section::Barred, self.barred.freeze()))
            .chain(buckets(Section::Lapsed, self.lapsed.0.freeze()))
            .chain(buckets(Section::Tries, self.tries.0.freeze()))
            .chain(buckets(Section::Retries, self.retries.0.freeze()));
        (
            SavedActions(
                self.under_way.sorted(),
                self.horizon.clone(),
                self.names.limits.clone(),
                self.free_history_owed_until,
            ),
            tables,
        )
    }

    /// Takes a chunk if it is one of those that [`Actions::save`] gives.
    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::Prompt(at) => read_bucket(bytes, at, &mut self.prompt),
            Section::Late(at) => read_bucket(bytes, at, &mut self.late),
            Section::Barred(at) => read_bucket(bytes, at, &mut self.barred),
            Section::Tries(at) => read_bucket(bytes, at, &mut self.tries.0),
            Section::Retries(at) => read_bucket(bytes, at, &mut self.retries.0),
            Section::Lapsed(at) => read_bucket(bytes, at, &mut self.lapsed.0),
            _ => self.names.load(section, bytes),
        }
    }

    pub fn restored(mut self, saved: SavedActions) -> Actions {
        let SavedActions(under_way, horizon, limits, free_history_owed_until) = saved;
        self.names.limits = limits;
        under_way.into_iter().for_each(|(key, stage)| _ = self.under_way.insert(key, stage));
        Actions { horizon, free_history_owed_until, ..self }
    }
}

/// An action that is over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Ended {
    pub key: Key,
    pub answer: Mark,
    pub filled: Lots,
}

keyed!(Ended, key: Key);

impl Keyed for Party {
    type Key = Party;

    fn key(&self) -> &Party {
        self
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{GroupId, Rules, Tag};

    const ID: ActionId = ActionId { admit_by: 5, group: GroupId(0), tag: Tag([1; 16]) };

    /// At a time before the admit-by time, or after it.
    fn answer(actions: &mut Actions, time: Millis) {
        actions.answer(&ID, Record::Rules(Rules::NEWEST), 0, &mut Output::new(ID.group, 1, time));
    }

    fn in_stage(stage: Stage) -> Actions {
        let mut actions = Actions::default();
        actions.admit(&ID);
        actions.go_on(&ID, stage);
        actions
    }

    #[test]
    #[should_panic(expected = "was not under way")]
    fn an_action_ends_once() {
        let mut actions = in_stage(Stage::Stopping);
        answer(&mut actions, 1);
        answer(&mut actions, 9);
    }

    #[test]
    #[should_panic(expected = "is run again")]
    fn only_an_action_that_has_changed_nothing_runs_again() {
        in_stage(Stage::Stopping).resume(&ID);
    }

    #[test]
    #[should_panic(expected = "under way twice")]
    fn a_second_admission_cannot_go_on() {
        let mut actions = in_stage(Stage::Waiting);
        actions.admit(&ID);
        actions.go_on(&ID, Stage::Stopping);
    }

    #[test]
    #[should_panic(expected = "a key is filed once")]
    fn a_second_answer_is_not_remembered() {
        let mut actions = Actions::default();
        for _ in 0..2 {
            actions.admit(&ID);
            answer(&mut actions, 1);
        }
    }
}
