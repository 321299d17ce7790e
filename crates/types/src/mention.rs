//! What history can be searched for (K8).

use crate::{ActionId, FillId, GroupId, Party, Record, Records, Step, Trade};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mention {
    /// In its own group: an order's request, receipt, claims, fills, cancels and end, or a
    /// transfer's answer.
    Order(ActionId),
    /// In a maker group, its answer to a fill's claims. In any participant, its `Filled` records.
    Fill(FillId),
}

impl Mention {
    /// An index keeps its upper bits, which are spread evenly.
    pub fn fingerprint(self) -> u64 {
        let bits = match self {
            Mention::Order(id) => u128::from_le_bytes(id.tag.0) as u64 ^ id.admit_by,
            Mention::Fill(fill) => u64::from(fill.home.0) << 48 ^ fill.sequence,
        };
        bits.wrapping_mul(0x9e37_79b9_7f4a_7c15)
    }
}

/// The fingerprints of all that a commit of `group` is found by, maybe repeated.
pub fn fingerprints(group: GroupId, records: &Records) -> Vec<u64> {
    let passing = records.iter().rev().find_map(|record| match record {
        Record::Passing(passing) => Some(passing),
        _ => None,
    });
    let mut found = Vec::with_capacity(records.len());
    for (index, record) in records.indexed() {
        if !passing.is_some_and(|passing| passing.contains(index)) {
            record.for_each_mention(group, |mention| found.push(mention.fingerprint()));
        }
    }
    found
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
                let actions = signed.request.actions.iter().zip(signed.ids());
                actions.filter(|((_, action), _)| action.is_order()).for_each(|(_, id)| order(*id));
            }
            Record::Escrowed(receipt) => order(receipt.id),
            Record::Completed(completed) => order(completed.id),
            Record::Closed(closed) => order(closed.order),
            Record::Reduced(reduced) => order(reduced.order),
            Record::Tape(entries) => entries.iter().for_each(|entry| order(entry.order)),
            Record::Claimed(claimed) => order(claimed.offer),
            Record::Refused { id, .. }
            | Record::Transferred { id, .. }
            | Record::Trickled { id, .. }
            | Record::Closing { order: id, .. }
            | Record::NothingToCancel { order: id, .. } => order(*id),
            Record::Filled(filled) => {
                let parties = filled.terms.trades.iter().flat_map(Trade::parties);
                let is_its = |party: &Party| self.share().is_none_or(|it| it.owner == party.owner);
                parties.filter(is_its).for_each(|party| order(party.order));
                visit(Mention::Fill(filled.terms.fill));
            }
            _ => match self.step() {
                Some((_, Step::Open(open))) => {
                    open.legs.iter().for_each(|leg| order(leg.claimant.order))
                }
                Some((fill, Step::Granted(_) | Step::Refused(_))) => visit(Mention::Fill(fill)),
                _ => {}
            },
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

#[test]
fn records_in_hand_are_found_by_the_same_as_their_stored_commit() {
    use crate::{Digest, Passing, PublicKey, Reason, Spans, codec, fixture};
    let (genesis, group, owner) =
        (fixture::small_network(2, 1, 1).0, GroupId(1), PublicKey([1; 32]));
    let id = |number| ActionId::new(group, 1, &owner, number);
    let refused = |number| Record::Refused { id: id(number), owner, reason: Reason::Expired };
    let passing = Passing { requests: Spans(vec![(1, 2)]), ..Passing::default() };
    let records: Vec<_> = (0..4).map(refused).chain([Record::Passing(passing.into())]).collect();
    let commit = fixture::certify(&genesis, (group, 1, 5), Digest::ZERO, &records).stored;
    let mut stored = Vec::new();
    for_each_mention_in(&codec::encode(&commit), |mention| stored.push(mention.fingerprint()));
    assert_eq!(stored, [0, 3].map(|number| Mention::Order(id(number)).fingerprint()));
    assert_eq!(fingerprints(group, &Records::new(records, None)), stored);
}
