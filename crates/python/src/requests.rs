//! The ids of actions, and which records end them.

use crate::mirror::Mirrored;
use harbourline_types::{
    Account, ActionId, ClientId, Fate, GroupId, Query, Reading, Record, Request, Tag,
};
use pyo3::prelude::*;

#[pyfunction]
pub fn action_ids(request: Mirrored<Request>) -> Mirrored<Vec<ActionId>> {
    Mirrored(Request::ids([&request.0].into_iter()))
}

#[pyfunction]
pub fn old_transfer_tag(owner: Mirrored<Account>, client_id: Mirrored<ClientId>) -> Mirrored<Tag> {
    Mirrored(ActionId::new(GroupId(0), 0, &owner.0, client_id.0.number()).tag)
}

#[pyfunction]
pub fn subject(record: Mirrored<Record>) -> Mirrored<Option<ActionId>> {
    Mirrored(ended_by(&record.0))
}

/// The action whose outcome `record` is. A record that only points to an outcome is none.
pub fn ended_by(record: &Record) -> Option<ActionId> {
    match (record, record.reading().map(|it| (it.query, it.reading))) {
        (Record::Skipped { id, fate }, _) | (_, Some((Query::Fate(id), Reading::Fate(fate)))) => {
            (*fate == Fate::Never).then_some(*id)
        }
        (_, Some(_)) => None,
        (_, None) => record.subject().filter(|_| record.is_answer()),
    }
}
