//! Puts each group to work, since a quiet one cannot know that it is dead, slow or cut off.

use crate::remote;
use anyhow::Result;
use harbourline_link::blocking::Session;
use harbourline_peer::Status;
use harbourline_types::{
    ActionId, BrokerMessage, ClientMessage, Extract, Genesis, GroupId, Query, Read, Tag, Verifier,
    codec,
};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

/// The first call for a peer's status has it time an idle disk. By then a slow one shows.
const DISK_TIMED_AFTER: Duration = Duration::from_millis(200);

/// For each group that a peer was asked to read: how long the answer took, or why there was none.
pub type Answers = BTreeMap<GroupId, Result<Duration, String>>;

/// Has the peer at `address` fetch a read from each of `groups`. Also gives its status after that.
pub fn run(
    genesis: &Arc<Genesis>,
    address: &str,
    groups: &[GroupId],
    timeout: Duration,
) -> (Answers, Option<Status>) {
    let silence = format!("no answer in {} ms", timeout.as_millis());
    let mut answers = groups.iter().map(|group| (*group, Err(silence.clone()))).collect();
    let started = Instant::now();
    // However the session ends, what has not been answered by then stays so.
    drop(read_all(genesis, address, timeout, &mut answers));
    std::thread::sleep(DISK_TIMED_AFTER.saturating_sub(started.elapsed()));
    let after = remote::ask(genesis, address, Vec::new(), timeout);
    (answers, after.ok().map(|report| report.status))
}

fn read_all(
    genesis: &Arc<Genesis>,
    address: &str,
    timeout: Duration,
    answers: &mut Answers,
) -> Result<()> {
    let mut session = Session::open(address, genesis.id(), timeout)?;
    let id = |group: &GroupId| ActionId { admit_by: 0, group: *group, tag: Tag(rand::random()) };
    let mut open: Vec<_> = answers.keys().map(id).collect();
    let read = |id: &ActionId| ClientMessage::Read(Read { id: *id, query: Query::Health });
    session.send(&codec::encode(&Vec::from_iter(open.iter().map(read))))?;
    let (sent, mut verifier) = (Instant::now(), Verifier::new(genesis.clone()));
    while !open.is_empty() {
        for message in codec::decode::<Vec<BrokerMessage>>(&session.receive()?)? {
            let (ids, outcome) = match message {
                BrokerMessage::Extracts(extracts) => {
                    (certified(&mut verifier, &extracts), Ok(sent.elapsed()))
                }
                BrokerMessage::Rejected { ids, reason } => (ids, Err(reason.to_string())),
                _ => continue,
            };
            for id in open.extract_if(.., |id| ids.contains(id)) {
                answers.insert(id.group, outcome.clone());
            }
        }
    }
    Ok(())
}

/// The reads that their own groups have answered in `extracts`. One member's word would hide a cut.
fn certified(verifier: &mut Verifier, extracts: &[Extract]) -> Vec<ActionId> {
    let valid = extracts.iter().filter(|extract| verifier.all_valid([*extract]));
    let records = valid.flat_map(Extract::decoded);
    records.filter_map(|(at, record)| record.subject().filter(|id| id.group == at.group)).collect()
}

#[test]
fn a_member_cannot_claim_that_a_read_got_through() {
    use harbourline_types::{Digest, Reading, Record, fixture};
    let genesis = fixture::small_network(2, 1, 1).0;
    let id = ActionId { admit_by: 0, group: GroupId(1), tag: Tag(rand::random()) };
    let answer =
        [Record::Reading { id, query: Query::Header(1).into(), reading: Reading::Header(None) }];
    let by = |group| {
        fixture::certify(&genesis, (GroupId(group), 1, 0), Digest::ZERO, &answer).extract(&[0])
    };
    let mut forged = by(1);
    Arc::make_mut(&mut forged.header).header.time += 1;
    let counts = [by(1), by(0), forged]
        .map(|it| certified(&mut Verifier::new(genesis.clone()), &[it]).len());
    assert_eq!(counts, [1, 0, 0]);
}
