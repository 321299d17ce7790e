//! What history can be searched for (K8).

use crate::{Action, ActionId, Envelope, FillId, GroupId, Message, Record, Step};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mention {
    /// In its own group: an order's request, receipt, claims, fills, cancels and end.
    Order(ActionId),
    /// In a maker group: its answer to a fill's claims.
    Fill(FillId),
}

impl Record {
    /// Calls `visit` with all that this record of `group` is found by, maybe repeatedly.
    pub fn for_each_mention(&self, group: GroupId, mut visit: impl FnMut(Mention)) {
        let mut order = |id: ActionId| {
            if id.group == group {
                visit(Mention::Order(id));
            }
        };
        match self {
            Record::Admitted(signed) | Record::PartlyAdmitted { request: signed, .. } => {
                for (number, action) in &signed.request.actions {
                    if let Action::Place(_) | Action::Take { .. } | Action::Sweep { .. } = action {
                        order(signed.request.action_id(*number));
                    }
                }
            }
            Record::Escrowed(receipt) => order(receipt.id),
            Record::Completed(completed) => order(completed.id),
            Record::Closed(closed) => order(closed.order),
            Record::Tape(entries) => entries.iter().for_each(|entry| order(entry.order)),
            Record::Claimed(claimed) => order(claimed.offer),
            Record::Refused { id, .. }
            | Record::Closing { order: id, .. }
            | Record::NothingToCancel { order: id, .. } => order(*id),
            Record::Filled(filled) => {
                let trades = filled.terms.trades.iter();
                trades.flat_map(|trade| [trade.claimant.order, trade.offer.order]).for_each(order);
            }
            Record::Sent(Envelope { message: Message::Fill(fill, step), .. }) => match step {
                Step::Open(open) => open.legs.iter().for_each(|leg| order(leg.claimant.order)),
                Step::Granted(_) | Step::Refused(_) => visit(Mention::Fill(*fill)),
                _ => {}
            },
            _ => {}
        }
    }

    pub fn mentions(&self, group: GroupId, wanted: Mention) -> bool {
        let mut found = false;
        self.for_each_mention(group, |mention| found |= mention == wanted);
        found
    }
}

/// Calls `visit` with all that an encoded [`crate::StoredCommit`] is found by.
pub fn for_each_mention_in(commit: &[u8], mut visit: impl FnMut(Mention)) {
    let parts = postcard::from_bytes::<(crate::SignedHeader, Vec<&[u8]>)>(commit);
    let Ok((signed, records)) = parts else { return };
    let passing = crate::Passing::among(records.iter().copied());
    let lasting = (0..).zip(records).filter(|(index, _)| !passing.contains(*index));
    for record in lasting.filter_map(|(_, bytes)| crate::codec::decode::<Record>(bytes).ok()) {
        record.for_each_mention(signed.header.group, &mut visit);
    }
}
