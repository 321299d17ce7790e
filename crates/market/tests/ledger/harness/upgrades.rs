//! Upgrades a group to the format that it has, which stands for the next.

use super::{Group, Net};
use harbourline_market::{Exchange, rows::Row};
use harbourline_types::*;

impl Net {
    pub fn export_as_format_5(&mut self) {
        self.groups.iter_mut().for_each(|group| group.is_of_format_5 = true);
    }

    /// Goes on from what each group of an earlier format had written and exported by `now`.
    pub fn resume(&mut self, now: Millis, groups: Vec<(Vec<StoredCommit>, Vec<Bytes>)>) {
        self.now = now;
        for (id, (history, rows)) in self.genesis.clone().groups().zip(groups) {
            for commit in &history {
                self.groups[id.index()].height += 1;
                self.observe(
                    id,
                    commit.records.iter().map(|it| codec::decode(it).unwrap()).collect(),
                );
            }
            let group = &mut self.groups[id.index()];
            group.exchange = Exchange::restore(&group.origin, &rows).expect("rows can be imported");
            (group.history, group.upgraded_at) = (history, Some(group.height));
        }
    }

    /// Has the members in `seats` stage an upgrade for `time`.
    pub fn stage(&mut self, group: GroupId, seats: &[u8], time: Option<Millis>) {
        for seat in seats {
            let word = Input::Membership(Membership::Upgrade(time));
            self.order_block(group, Seat(*seat), vec![word]);
        }
    }
}

fn as_in_format_5(row: Row) -> Option<Row> {
    match row {
        Row::Protocol(row) => row.as_in_format_5().map(|fill| Row::Fill(fill.into())),
        Row::Locks(_) | Row::Proposed(_) => None,
        row => Some(row),
    }
}

impl Group {
    /// Goes on from its own rows, once its ledger has ended. They must come out again as they went in.
    pub(super) fn upgrade_if_ended(&mut self) {
        if self.exchange.upgrade().has_ended() {
            let counts = self.exchange.counts();
            if self.is_of_format_5 {
                self.import_some(as_in_format_5);
            }
            let chunks = Vec::from_iter(self.exchange.export());
            let rows = Vec::from_iter(self.exchange.rows_to_export());
            self.exchange = Exchange::restore(&self.origin, &chunks).expect("rows can be imported");
            self.exchange.set_room(self.room);
            self.exchange.assert_sound();
            assert_eq!(self.exchange.counts(), counts);
            let again = Vec::from_iter(self.exchange.rows_to_export());
            assert_eq!(rows.iter().zip(&again).find(|(one, other)| one != other), None);
            assert_eq!(rows.len(), again.len());
            (self.twin, self.upgraded_at, self.carried) =
                (None, Some(self.height), counts.open_fills);
        }
    }
}
