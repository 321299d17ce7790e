//! What is remembered of actions, as the rows of an upgrade (V3).

use crate::actions::retries::Retry;
use crate::actions::{Actions, Ended};
use crate::rows::{Answer, Row};
use harbourline_types::GroupId;

impl Ended {
    pub(super) fn row(&self, group: GroupId) -> Answer {
        Answer { id: self.key.id(group), record: self.answer.record(group), filled: self.filled }
    }
}

impl From<Answer> for Ended {
    fn from(Answer { id, record, filled }: Answer) -> Ended {
        Ended { key: (&id).into(), answer: record.into(), filled }
    }
}

impl Actions {
    pub fn rows(&self, group: GroupId) -> impl Iterator<Item = Row> + Send + use<> {
        let prompt = self.prompt.frozen().map(|(_, ended)| (ended, None));
        let late = self.late.frozen().map(|(at, ended)| (ended, Some(at)));
        let answer =
            move |(ended, late): (Ended, _)| Row::Answer { answer: ended.row(group), late };
        let retry = move |(_, it): (_, Retry)| Row::Retry {
            id: it.id.id(group),
            first: it.first.id(group),
            owner: it.owner,
        };
        (prompt.chain(late).map(answer))
            .chain(self.barred.frozen().map(|(until, order)| Row::Barred { order, until }))
            .chain([Row::Horizon(self.horizon.0.iter().copied().collect())])
            .chain(self.names.rows(group))
            .chain(
                self.names
                    .limits
                    .swept
                    .clone()
                    .into_iter()
                    .map(|(market, at)| Row::Swept(market, at)),
            )
            .chain(self.retries.0.frozen().map(retry))
    }

    /// Gives the row back unless it is one of those that [`Actions::rows`] gives.
    pub fn import(&mut self, row: Row) -> Option<Row> {
        match row {
            Row::Answer { answer, late: None } => {
                self.prompt.put(answer.id.admit_by, answer.into())
            }
            Row::Answer { answer, late: Some(at) } => self.late.put(at, answer.into()),
            Row::Barred { order, until } => self.bar(until, order),
            Row::Horizon(seconds) => self.horizon.0 = seconds.into(),
            Row::Retry { id, first, owner } => {
                self.retries.note((&id).into(), (&first).into(), owner)
            }
            Row::Swept(market, at) => _ = self.names.limits.swept.insert(market, at),
            other => return self.names.import(other),
        }
        None
    }
}
