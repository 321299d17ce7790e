//! Ways to doctor the record of a run.

use crate::runs::{Outcome, passed, try_run};
use harbourline_checker::check::check;
use harbourline_checker::entries::Move;
use harbourline_checker::evidence::Certified;
use harbourline_checker::log::{Call, Event, Reply};
use harbourline_checker::signing::action_id;
use harbourline_checker::wire::{Action, Id, Reason, Record, Request};
use std::collections::HashMap;
use std::sync::LazyLock;

/// The new tags of ids, by their old ones.
type Tags = HashMap<[u8; 16], [u8; 16]>;

/// A tag is encoded after its length.
fn retag(event: &mut Event, tags: &Tags) {
    let mut bytes = postcard::to_stdvec(event).unwrap();
    for at in 1..bytes.len().saturating_sub(15) {
        if bytes[at - 1] == 16
            && let Some(new) = tags.get(&bytes[at..at + 16])
        {
            bytes[at..at + 16].copy_from_slice(new);
        }
    }
    *event = postcard::from_bytes(&bytes).unwrap();
}

/// A record that passed, to be doctored.
pub struct Forgery(pub Vec<Event>);

impl Forgery {
    pub fn new() -> Self {
        static SOUND: LazyLock<Outcome> =
            LazyLock::new(|| try_run("--seed 2 --seconds 10 --rate 20 --calm"));
        Self(passed(SOUND.clone()))
    }

    /// A record that passed, in which members were replaced.
    pub fn eventful() -> Self {
        static SOUND: LazyLock<Outcome> = LazyLock::new(|| {
            try_run("--seed 4 --seconds 20 --rate 8 --operators --spread --delay-ms 10")
        });
        Self(passed(SOUND.clone()))
    }

    /// A record that is calm throughout, even if the real run was on a slow machine.
    pub fn calm() -> Self {
        let mut forgery = Self::new();
        forgery.0.retain(|event| !matches!(event, Event::Stall { .. }));
        forgery
    }

    /// The lists of the final state.
    pub fn lists(&mut self) -> impl Iterator<Item = &mut Vec<Certified>> {
        self.0.iter_mut().filter_map(|event| match event {
            Event::History { records, .. } | Event::Claims { records, .. } => Some(records),
            _ => None,
        })
    }

    /// What the groups' whole commits show.
    pub fn steps(&mut self) -> impl Iterator<Item = &mut Vec<Certified>> {
        self.0.iter_mut().filter_map(|it| if let Event::Steps(all) = it { Some(all) } else { None })
    }

    pub fn moves(&mut self) -> impl Iterator<Item = &mut Move> {
        let lists = self.steps().flatten().filter_map(|it| {
            if let Record::Ran { moves, .. } = &mut it.record { Some(moves) } else { None }
        });
        lists.flatten()
    }

    pub fn calls(&mut self) -> impl Iterator<Item = &mut Call> {
        self.0.iter_mut().filter_map(|event| match event {
            Event::Posted { call, .. } | Event::Read { call, .. } => Some(call),
            _ => None,
        })
    }

    /// Every record that a call got.
    pub fn answers(&mut self) -> impl Iterator<Item = &mut Certified> {
        let lists = self.calls().filter_map(|call| {
            if let Reply::Answer(it) = &mut call.reply { Some(it) } else { None }
        });
        lists.flatten()
    }

    /// Changes the first record of the final state that `edit` accepts, in every history that has it.
    pub fn edit(mut self, edit: impl Fn(&mut Record) -> bool) -> Self {
        let edited = self
            .lists()
            .flatten()
            .find_map(|it| edit(&mut it.record).then(|| it.clone()))
            .expect("none fits");
        self.lists().flatten().filter(|it| it.at == edited.at).for_each(|it| *it = edited.clone());
        self
    }

    /// Changes the first record of an answer that `edit` accepts.
    pub fn edit_answer(mut self, edit: impl Fn(&mut Certified) -> bool) -> Self {
        assert!(self.answers().any(edit), "none fits");
        self
    }

    /// Takes records out of the final state.
    pub fn without(mut self, gone: impl Fn(&Certified) -> bool) -> Self {
        self.lists().for_each(|list| list.retain(|it| !gone(it)));
        self
    }

    /// Changes every record that a call got or the final state has.
    pub fn edit_all(&mut self, edit: impl Fn(&mut Certified)) {
        self.lists().flatten().for_each(&edit);
        self.answers().for_each(&edit);
    }

    /// Makes this the answer that every call for the action got.
    pub fn refuse(&mut self, action: Id, reason: Reason) {
        for found in self.answers() {
            if let Record::Completed { id, owner, .. } | Record::Refused { id, owner, .. } =
                found.record
                && id == action
            {
                found.record = Record::Refused { id, owner, reason };
            }
        }
    }

    pub fn pick<T>(&mut self, pick: impl Fn(&Certified) -> Option<T>) -> T {
        self.lists().flatten().find_map(|it| pick(it)).expect("none fits")
    }

    /// Changes every signed action.
    pub fn resign(self, edit: impl Fn(&mut Action)) -> Self {
        self.edit_requests(|request| edit(&mut request.actions[0].1))
    }

    /// Changes every request, and gives each action its new id throughout the record.
    pub fn edit_requests(mut self, edit: impl Fn(&mut Request)) -> Self {
        let mut tags = Tags::new();
        for event in self.0.iter_mut() {
            let Event::Signed(request) = event else { continue };
            let old = action_id(request).tag.0;
            retag(event, &tags);
            let Event::Signed(request) = event else { continue };
            edit(request);
            tags.insert(old, action_id(request).tag.0);
        }
        let others = self.0.iter_mut().filter(|event| !matches!(event, Event::Signed(_)));
        others.for_each(|event| retag(event, &tags));
        self
    }

    pub fn requests(&mut self) -> impl Iterator<Item = &mut Request> {
        self.0.iter_mut().filter_map(|event| {
            if let Event::Signed(request) = event { Some(request) } else { None }
        })
    }

    /// Changes the first event that `edit` accepts.
    pub fn edit_event(mut self, edit: impl Fn(&mut Event) -> bool) -> Self {
        assert!(self.0.iter_mut().any(edit), "none fits");
        self
    }

    pub fn with(mut self, event: Event) -> Self {
        self.0.push(event);
        self
    }

    /// The whole report, for a check that has several ways to fail.
    pub fn report(&self) -> String {
        check(&self.0).unwrap().to_string()
    }

    pub fn breaches(&self, promise: &str) -> Vec<String> {
        let report = check(&self.0).unwrap();
        report.checks.into_iter().find(|(name, _)| *name == promise).unwrap().1.breaches
    }

    pub fn says(&self, promise: &str, words: &str) -> bool {
        self.breaches(promise).iter().any(|it| it.contains(words))
    }

    pub fn breaks(&self, promise: &str) -> bool {
        !self.breaches(promise).is_empty()
    }
}

/// An `edit` that fits records of one pattern, and changes them.
macro_rules! change {
    ($pattern:pat => $change:expr) => {
        |it: &mut _| {
            if let $pattern = it {
                $change;
                true
            } else {
                false
            }
        }
    };
}
pub(crate) use change;
