//! Ends a run: cancels what rests, and fetches the final state.

use super::{Brokers, Cast, together};
use crate::evidence::Certified;
use crate::http::persist;
use crate::log::{Admission, Event, Link, Reply};
use crate::signing::{Signer, action_id, encode};
use crate::wire::{
    Action, Digest, Extract, Id, Key, Message, Query, Reading, Record, Ref, Request,
};
use anyhow::{Context, Result, bail, ensure};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

/// Calls at once while the final state is fetched.
const WIDTH: usize = 24;
const PATIENCE_S: u64 = 60;

/// Writes every account's history and last balance, and the claims on every offer that traded.
pub fn close(brokers: &Brokers, cast: &Cast) {
    let accounts: Vec<_> = cast
        .everyone()
        .flat_map(|one| cast.groups_at_the_end().into_iter().map(move |group| (one, group)))
        .collect();
    // One problem fails the run, so a group that has had one is not waited for again.
    let failed = Mutex::new(BTreeSet::new());
    let ask = |group: u16, step: &dyn Fn() -> Result<()>| {
        let hopeless = failed.lock().unwrap().contains(&group);
        if !hopeless && let Err(error) = step() {
            failed.lock().unwrap().insert(group);
            brokers.log.write(&Event::Problem(format!("{error:#}")));
        }
    };
    together(&accounts, 8 * WIDTH, |&(one, group)| ask(group, &|| cancel_all(brokers, one, group)));
    together(&accounts, WIDTH, |&(one, group)| {
        ask(group, &|| await_release(brokers, one.key, group))
    });
    let traded = Mutex::new(BTreeMap::new());
    together(&accounts, WIDTH, |&(one, group)| {
        ask(group, &|| history(brokers, one.key, group, &traded))
    });
    let traded: Vec<_> = traded.into_inner().unwrap().into_iter().collect();
    together(&traded, WIDTH, |&(offer, height)| {
        ask(offer.group, &|| claims(brokers, offer, height))
    });
}

/// Writes each group's whole chain of commits, and the admissions and steps in it.
pub fn fetch_chains(brokers: &Brokers, cast: &Cast) {
    together(&cast.groups_at_the_end(), WIDTH, |&group| {
        let problem = |error| Event::Problem(format!("the history of group {group}: {error:#}"));
        match chain(brokers, group) {
            Ok(events) => events.iter().for_each(|event| brokers.log.write(event)),
            Err(error) => brokers.log.write(&problem(error)),
        }
    });
}

fn chain(brokers: &Brokers, group: u16) -> Result<[Event; 3]> {
    let symbol = brokers.symbol(group);
    let head = persist(PATIENCE_S, || {
        let extracts = brokers.extracts(&format!("/v1/groups?assets={symbol}"))?;
        Ok(extracts.first().context("no reading")?.0.header.height)
    })?;
    let (mut links, mut newcomers, mut next) = (Vec::new(), Vec::new(), 1);
    let (mut admissions, mut steps) = (Vec::new(), BTreeMap::new());
    while next <= head {
        let path = format!("/v1/commits?asset={symbol}&height={next}&limit=1000&records=false");
        let page = persist(PATIENCE_S, || {
            let mut page = brokers.extracts(&path)?;
            page.retain(|(it, _)| it.header.group == group && it.header.height >= next);
            ensure!(!page.is_empty(), "no broker serves commit {next}");
            Ok(page)
        })?;
        admissions.extend(page.iter().flat_map(|(extract, _)| admissions_in(extract)));
        for (extract, _) in &page {
            let unknown = extract.records.iter().find(|(_, bytes)| is_unknown_step(bytes));
            ensure!(
                unknown.is_none(),
                "commit {} has a step that is not in the formats",
                extract.header.height
            );
        }
        let records = page.iter().flat_map(|(extract, digest)| steps_in(extract, *digest));
        steps.extend(records.map(|found| (found.at, found)));
        for (Extract { header, lineage, .. }, digest) in page {
            // A large commit comes in parts.
            if header.height >= next {
                let (height, time, previous) = (header.height, header.time, header.previous);
                links.push(Link { height, time, digest, previous });
                newcomers = lineage.into_iter().map(|it| it.replacement.member).collect();
                next = header.height + 1;
            }
        }
    }
    Ok([
        Event::Chain { group, links, newcomers },
        Event::Admissions(admissions),
        Event::Steps(steps.into_values().collect()),
    ])
}

/// Other records may have parts that no check needs, and that this crate does not declare.
fn is_unknown_step(bytes: &[u8]) -> bool {
    let sent = Record::Sent { to: 0, sequence: 0, ack: 0, message: Message::Ack };
    let kinds = [sent, Record::Ran { market: 0, moves: Vec::new() }].map(|it| encode(&it)[0]);
    bytes.first().is_some_and(|it| kinds.contains(it))
        && postcard::from_bytes::<Record>(bytes).is_err()
}

fn steps_in(extract: &Extract, header: Digest) -> impl Iterator<Item = Certified> {
    use Record::*;
    crate::evidence::records_of(extract, header).flatten().filter(|Certified { record, .. }| {
        matches!(record, Sent { .. } | Ran { .. } | Stopped { .. })
            || matches!(record, Filled { .. } | Aborted { .. } | PairAborted { .. })
            || record.answers().is_some()
    })
}

/// An account's history lacks the admission of an action that waited, since that changed nothing.
fn admissions_in(Extract { header, records, .. }: &Extract) -> impl Iterator<Item = Admission> {
    records.iter().filter_map(|(index, bytes)| {
        let (Record::Admitted, signed) = postcard::take_from_bytes(bytes).ok()? else {
            return None;
        };
        let request: Request = postcard::from_bytes(signed).ok()?;
        let at = Ref { group: header.group, height: header.height, index: *index };
        let is_own = request.group == at.group && request.actions.len() == 1;
        is_own.then(|| Admission { id: action_id(&request), at, time: header.time })
    })
}

fn cancel_all(brokers: &Brokers, one: &Signer, group: u16) -> Result<()> {
    persist(PATIENCE_S, || {
        match brokers.post(&brokers.sign(one.key, one, group, Action::CancelAll { market: None })) {
            Some(Record::Acknowledged { .. } | Record::StopDone { .. }) => Ok(()),
            other => bail!("the last cancel-all in group {group} got {other:?}"),
        }
    })
}

fn await_release(brokers: &Brokers, account: Key, group: u16) -> Result<()> {
    persist(PATIENCE_S, || match brokers.read(group, Query::Balances(vec![account]))? {
        Reading::Balances(holdings) if holdings.iter().all(|holding| holding.escrowed == 0) => {
            Ok(())
        }
        other => bail!("{account:?} has escrow left in group {group}: {other:?}"),
    })
}

/// Follows `next` down from `height`, and gives the records that `keep` wants, oldest first.
fn pages(
    brokers: &Brokers,
    owner: Option<Key>,
    path: &str,
    mut height: Option<u64>,
    keep: impl Fn(&Certified) -> bool,
) -> Result<Vec<Certified>> {
    let mut kept = BTreeMap::new();
    loop {
        let page = height.map_or(path.to_owned(), |height| format!("{path}&height={height}"));
        let (records, next) = persist(PATIENCE_S, || {
            let (call, json) = brokers.get(owner, &page, 20);
            let Reply::Answer(records) = call.reply else { bail!("{:?}", call.reply) };
            Ok((records, json["next"].as_u64()))
        })
        .with_context(|| format!("no broker serves {page}"))?;
        kept.extend(records.into_iter().filter(&keep).map(|found| (found.at, found)));
        if next.is_none() {
            return Ok(kept.into_values().collect());
        }
        ensure!(height.is_none() || next < height, "{page} makes no progress");
        height = next;
    }
}

/// Also notes in `traded` the last height at which each of the account's offers traded.
fn history(
    brokers: &Brokers,
    account: Key,
    group: u16,
    traded: &Mutex<BTreeMap<Id, u64>>,
) -> Result<()> {
    let path =
        format!("/v1/accounts/{account:?}/history?asset={}&limit=100", brokers.symbol(group));
    let records = pages(brokers, Some(account), &path, None, |found| {
        found.at.group == group && found.record.names(account)
    })?;
    for found in &records {
        let offers = found.record.settled_trades().iter().map(|trade| trade.offer);
        let own = offers.filter(|offer| offer.owner == account && offer.order.group == group);
        traded.lock().unwrap().extend(own.map(|offer| (offer.order, found.at.height)));
    }
    brokers.log.write(&Event::History { account, group, records });
    persist(PATIENCE_S, || brokers.read(group, Query::Balances(vec![account])).map(drop))
}

fn claims(brokers: &Brokers, offer: Id, height: u64) -> Result<()> {
    let on_offer = |found: &Certified| matches!(found.record, Record::Claimed { offer: on, .. } if on == offer);
    let records = pages(
        brokers,
        None,
        &format!("/v1/offers/{offer:?}/claims?limit=1000"),
        Some(height),
        on_offer,
    )?;
    brokers.log.write(&Event::Claims { offer, records });
    Ok(())
}
