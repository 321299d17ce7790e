//! An id that a trader chose lets one action run, however often it is signed (O9).

use crate::frozen::market::state::names::{Fingerprint, Name, Named};
use crate::frozen::market::state::{Ended, Exchange};
use harbourline_types::{Duplicate, Fate, Output, Party, Record, Request};

impl Exchange {
    /// Gives the action at `position` its client id, if it has one. If another action holds that,
    /// answers this one and returns false.
    pub fn take_client_id(
        &mut self,
        party: Party,
        (request, position): (&Request, usize),
        out: &mut Output,
    ) -> bool {
        let Some(text) = request.extras_of(position).client_id() else { return true };
        let Party { order: id, owner } = party;
        let name = Name::new(&request.namer(), text);
        let (action, names) = (Fingerprint::of(&request.actions[position].1), &self.memory.names);
        let (first, same, fate) = if let Some(open) = names.open(&name) {
            let first = open.key.id(self.group);
            (first, open.action == action, self.fate(&first))
        } else if let Some(over) = names.lapsing(&name, self.core.now) {
            let Ended { key, answer, filled } = over.ended;
            let fate = Fate::Answered { answer: answer.record(self.group), filled, open: None };
            (key.id(self.group), over.action == action, fate)
        } else {
            let (key, text) = ((&id).into(), text.as_str().into());
            self.memory.names.insert(Named { name, key, action, text });
            return true;
        };
        let duplicate = Duplicate { id, owner, first, same, fate };
        self.answer(&id, Record::Duplicate(duplicate.into()), 0, out);
        false
    }
}
