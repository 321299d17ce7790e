//! `verify`'s last step: whether the keys that signed a file spoke for their groups (T2, T4).

use super::options::Offline;
use super::report::Report;
use anyhow::{Result, anyhow, bail};
use harbourline_client::{CheckedFile, Client, Contents, Error, NeverMembers};
use harbourline_link::{roster_file, verified_list};
use harbourline_types::{Genesis, GroupId, Header};
use serde_json::json;
use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

/// How long the network has to show itself, before the check goes on without it.
pub const REACH_WITHIN: Duration = Duration::from_secs(3);

/// What the present members are asked to vouch for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Vouch {
    /// What only retired keys stand behind.
    Retired,
    /// The whole file, so that its next renewal needs only recent history.
    Afresh,
}

/// Fails unless present members stand behind the file, or did when this user last checked it. Adds
/// their vouchers to it, and says what is left unchecked.
pub async fn check(
    (genesis, file): (&Arc<Genesis>, &mut CheckedFile),
    (local, client): (&Offline, Option<&Client>),
    vouch: Vouch,
) -> Result<Report> {
    let genesis = genesis.clone();
    if let Some(client) = client.filter(|_| !file.newcomers.is_empty())
        && client.learn_assets().await.is_ok()
        && let Some(stranger) =
            file.newcomers.iter().find(|it| client.genesis().newcomer(it.group) != Some(it))
    {
        bail!("the group that it names for {} has never joined", stranger.asset.symbol);
    }
    let (roster, witnesses) = match client {
        Some(client) => client.with_timeout(REACH_WITHIN).survey().await?,
        None => (roster_file::load(&local.roster_file(), &genesis)?, Vec::new()),
    };
    let unsupported = |file: &CheckedFile| {
        file.grounds.unsupported(&genesis, roster.clone()).map_err(|NeverMembers(group)| {
            anyhow!("its signers were never members of {}", symbol(&genesis, group))
        })
    };
    let mut retired = unsupported(file)?;
    let mut why =
        "that takes the running network, or a copy that `verify --save` has renewed".into();
    if let Some(client) = client.filter(|_| !witnesses.is_empty()) {
        let asked = if vouch == Vouch::Afresh { file.grounds.newest(&genesis) } else { retired };
        let verdicts = verdicts(client, &asked, file).await;
        retired = unsupported(file)?;
        for (header, verdict) in asked.iter().zip(verdicts.iter().flatten()) {
            let group = symbol(&genesis, header.group);
            match verdict {
                Some(false) => {
                    bail!("retired keys signed it, and it is not in the history of {group}")
                }
                Some(true) if header.countersigned().is_none() => {}
                Some(true) if vouch == Vouch::Retired => retired.retain(|other| other != header),
                Some(true) => bail!(
                    "its answer was signed ahead of its commit, so {group} cannot vouch for it; \
                     save the committed one with `harbourline fate` or `harbourline certificate`"
                ),
                None => {}
            }
        }
        why = verdicts.map_or_else(
            |error| error.to_string(),
            |_| "no member that answers can show that part of history".into(),
        );
    } else if vouch == Vouch::Afresh {
        bail!("renewing it takes the running network");
    }

    let groups: BTreeSet<_> = file.grounds.headers.iter().map(|it| it.header.group).collect();
    let is_unseen = |group: &GroupId| witnesses.iter().all(|witness| witness == group);
    let mut unseen: Vec<_> =
        groups.into_iter().filter(is_unseen).map(|g| symbol(&genesis, g)).collect();
    let (list, fingerprint) = (local.verified_list(), file.grounds.fingerprint(&genesis));
    if retired.is_empty() && unseen.is_empty() {
        if let Err(error) = verified_list::add(&list, fingerprint) {
            harbourline_console::eprintln!(
                "warning: this check will not outlast its signers: {error}"
            );
        }
    } else if vouch == Vouch::Retired && verified_list::has(&list, fingerprint)? {
        unseen.clear();
    } else if let Some(header) = retired.first() {
        bail!(
            "cannot tell: {} has since replaced its signers, and whether they signed it while they were \
             members could not be checked: {why}",
            symbol(&genesis, header.group)
        );
    }
    let text = match unseen.is_empty() {
        true => String::new(),
        false => format!(
            "not checked: whether {} has replaced these signers since, as too few groups were reached",
            unseen.join(" or ")
        ),
    };
    Ok(Report::new(text, json!({ "unconfirmed_groups": unseen })))
}

fn symbol(genesis: &Genesis, group: GroupId) -> &str {
    &genesis[group].symbol
}

/// As [`Client::in_history`]. A countersigned header is in no history, but what it says must be.
async fn verdicts(
    client: &Client,
    asked: &[Header],
    file: &mut CheckedFile,
) -> Result<Vec<Option<bool>>, Error> {
    let mut verdicts = client.in_history(asked, &mut file.grounds.vouchers).await?;
    for (header, verdict) in asked.iter().zip(&mut verdicts) {
        if let (Contents::Certificate(_, proved), Some(_)) =
            (&file.contents, header.countersigned())
        {
            *verdict = client.history_agrees(proved).await?;
        }
    }
    Ok(verdicts)
}
