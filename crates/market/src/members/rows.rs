//! Members and pins as the rows of an upgrade (V3).

use crate::members::{Election, Members, Succession};
use crate::rows::{ElectionRow, Row};
use harbourline_types::{Candidate, Candidates, GroupId, SEATS, Seat, group_of};

impl Members {
    pub(crate) fn rows(&self) -> Vec<Row> {
        let Candidates { sequences, all } = self.election.candidates();
        let consents =
            all.into_iter().flat_map(|Candidate { seat, member, approved_by, .. }| {
                approved_by.into_iter().map(move |by| (seat, by, member.clone()))
            });
        let (consents, chosen) = (consents.collect(), self.election.chosen().cloned());
        let mut rows = vec![Row::Election(Box::new(ElectionRow { sequences, consents, chosen }))];
        let lineages = self.pinned.lineages().chain([self.succession.lineage()]);
        rows.extend(lineages.filter(|it| !it.is_empty()).map(|it| Row::Lineage(it.to_vec())));
        rows.extend(Seat::ALL.map(|seat| Row::Disclosure(seat, self.disclosures.of(seat).clone())));
        rows
    }

    /// `None` if the row makes no sense.
    pub(crate) fn import(&mut self, ours: GroupId, row: Row) -> Option<()> {
        match row {
            Row::Lineage(lineage) if group_of(&lineage)? == ours => {
                self.succession = Succession::after(lineage);
            }
            Row::Lineage(lineage) => self.pinned.set(&lineage),
            Row::Election(row) => self.election = Election::of(*row),
            Row::Disclosure(seat, word) if seat.index() < SEATS => {
                self.disclosures.set(seat, &word);
            }
            _ => return None,
        }
        Some(())
    }
}
