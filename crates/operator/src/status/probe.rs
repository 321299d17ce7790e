//! Puts each group to work, since a quiet one cannot know that it is dead, slow or cut off.

use crate::remote;
use anyhow::Result;
use harbourline_link::blocking::Session;
use harbourline_peer::Status;
use harbourline_types::{
    ActionId, BrokerMessage, ClientMessage, Genesis, GroupId, Query, Read, Tag, codec,
};
use std::collections::BTreeMap;
use std::time::{Duration, Instant};

/// For each group that a peer was asked to read: how long the answer took, or why there was none.
pub type Answers = BTreeMap<GroupId, Result<Duration, String>>;

/// Has the peer at `address` fetch a read from each of `groups`. Also gives its status after that.
pub fn run(
    genesis: &Genesis,
    address: &str,
    groups: &[GroupId],
    timeout: Duration,
) -> (Answers, Option<Status>) {
    let silence = format!("no answer in {} ms", timeout.as_millis());
    let mut answers = groups.iter().map(|group| (*group, Err(silence.clone()))).collect();
    // However the session ends, what has not been answered by then stays so.
    drop(read_all(genesis, address, timeout, &mut answers));
    let after = remote::ask(genesis, address, Vec::new(), timeout);
    (answers, after.ok().map(|report| report.status))
}

fn read_all(
    genesis: &Genesis,
    address: &str,
    timeout: Duration,
    answers: &mut Answers,
) -> Result<()> {
    let mut session = Session::open(address, genesis.id(), timeout)?;
    let id = |group: &GroupId| ActionId { admit_by: 0, group: *group, tag: Tag(rand::random()) };
    let mut open: Vec<_> = answers.keys().map(id).collect();
    let read = |id: &ActionId| ClientMessage::Read(Read { id: *id, query: Query::Health });
    session.send(&codec::encode(&Vec::from_iter(open.iter().map(read))))?;
    let sent = Instant::now();
    while !open.is_empty() {
        for message in codec::decode::<Vec<BrokerMessage>>(&session.receive()?)? {
            let (ids, outcome) = match message {
                BrokerMessage::Extracts(extracts) => {
                    let records = extracts.iter().flat_map(|extract| extract.decoded());
                    (
                        records.filter_map(|(_, record)| record.subject()).collect(),
                        Ok(sent.elapsed()),
                    )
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
