//! `verify`'s last step: whether the keys that signed a file spoke for their groups (T2, T4).

use super::options::Online;
use super::report::Report;
use anyhow::{Result, bail};
use harbourline_client::{Client, Error, Proved};
use harbourline_link::roster_file;
use harbourline_types::{Genesis, GroupId, Header, Kinship, SignedHeader, Warrant};
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// How long the network has to show itself, before the check goes on without it.
const REACH_WITHIN: Duration = Duration::from_secs(3);

/// What a file's claims rest on.
pub struct Grounds {
    pub headers: Vec<Arc<SignedHeader>>,
    /// What a certificate says. It is held against history if it was countersigned.
    pub proved: Option<Proved>,
}

impl From<Vec<Arc<SignedHeader>>> for Grounds {
    fn from(headers: Vec<Arc<SignedHeader>>) -> Grounds {
        Grounds { headers, proved: None }
    }
}

/// Fails unless present members stand behind every header. Says what that rests on.
pub async fn check(
    Grounds { headers, proved }: &Grounds,
    online: &Online,
    offline: bool,
) -> Result<Report> {
    let genesis = online.offline.genesis()?;
    let client = (!offline).then(|| online.connect()).transpose()?.map(|(client, _)| client);
    let (mut roster, witnesses) = match &client {
        Some(client) => client.with_timeout(REACH_WITHIN).survey().await?,
        None => (roster_file::load(&online.offline.roster_file(), &genesis)?, Vec::new()),
    };
    // The file's own later epochs count against its earlier ones.
    for signed in headers {
        if roster.kinship(&signed.lineage) == Kinship::Later {
            roster.set(&signed.lineage);
        }
    }
    let mut retired = Vec::new();
    for signed in headers {
        match roster.warrant(&genesis, signed) {
            Warrant::Present => {}
            Warrant::Retired if retired.contains(&signed.header) => {}
            Warrant::Retired => retired.push(signed.header),
            Warrant::Rival => {
                bail!("its signers were never members of {}", symbol(&genesis, signed.header.group))
            }
        }
    }
    let client = client.filter(|_| !witnesses.is_empty());
    vouch(&genesis, (&retired, proved.as_ref()), client).await?;
    let groups: BTreeSet<_> = headers.iter().map(|signed| signed.header.group).collect();
    let is_unseen = |group: &GroupId| witnesses.iter().all(|witness| witness == group);
    let unseen: Vec<_> =
        groups.into_iter().filter(is_unseen).map(|g| symbol(&genesis, g)).collect();
    let text = match unseen.is_empty() {
        true => String::new(),
        false => format!(
            "not checked: whether {} has replaced these signers since, as no other group was reached",
            unseen.join(" or ")
        ),
    };
    Ok(Report::new(text, json!({ "unconfirmed_groups": unseen })))
}

fn symbol(genesis: &Genesis, group: GroupId) -> &str {
    &genesis.assets[group.index()].symbol
}

/// As [`Client::in_history`]. A countersigned header is in no history, but what it says must be.
async fn verdicts(
    client: &Client,
    retired: &[Header],
    proved: Option<&Proved>,
) -> Result<Vec<Option<bool>>, Error> {
    let mut verdicts = client.in_history(retired).await?;
    for (header, verdict) in retired.iter().zip(&mut verdicts) {
        if let Some(proved) = proved.filter(|_| header.countersigned().is_some()) {
            *verdict = client.history_agrees(proved).await?;
        }
    }
    Ok(verdicts)
}

async fn vouch(
    genesis: &Genesis,
    (retired, proved): (&[Header], Option<&Proved>),
    client: Option<Client>,
) -> Result<()> {
    let Some(first) = retired.first() else { return Ok(()) };
    let unchecked = |header: &Header, why: &dyn std::fmt::Display| {
        let group = symbol(genesis, header.group);
        format!(
            "{group} has since replaced its signers, and whether they signed it while they were \
             members could not be checked: {why}"
        )
    };
    let Some(client) = client else { bail!(unchecked(first, &"that takes the running network")) };
    let verdicts = match verdicts(&client, retired, proved).await {
        Ok(verdicts) => verdicts,
        Err(error) => bail!(unchecked(first, &error)),
    };
    let find =
        |verdict| retired.iter().zip(&verdicts).find(|(_, v)| **v == verdict).map(|(h, _)| h);
    if let Some(header) = find(Some(false)) {
        let group = symbol(genesis, header.group);
        bail!("retired keys signed it, and it is not in the history of {group}");
    }
    match find(None) {
        Some(header) => bail!(unchecked(header, &"the members do not hold that part of history")),
        None => Ok(()),
    }
}
