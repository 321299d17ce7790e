//! What a peer with an empty data directory must learn from others before it writes anything.

use super::ask::{statuses_of, statuses_of_mates};
use crate::Config;
use anyhow::{Result, ensure};
use harbourline_types::{Newcomer, Rules};
use serde_json::Value;
use std::time::Duration;

const ASK_EVERY: Duration = Duration::from_millis(500);

/// The format that two mates have worked in, if there is one.
pub fn format_of_mates(config: &Config) -> Result<Option<Rules>> {
    let mates = statuses_of_mates(config)?;
    let worked = mates.iter().filter(|it| has_worked(it));
    let format = said_by_two(worked.filter_map(|it| it["versions"]["rules"].as_u64()));
    Ok(format.and_then(|it| it.try_into().ok()).map(Rules))
}

/// Returns once the peer's asset has been admitted just as its own file has it, if it needs that (L6).
pub fn await_admission(config: &Config) -> Result<()> {
    let setup = crate::seats::setup(config)?;
    let (genesis, mut has_waited) = (&setup.genesis, false);
    let Some(own) = genesis.newcomer(setup.id.group()) else { return Ok(()) };
    let mut roster = crate::roster::load(config, genesis)?;
    loop {
        // They have been through this themselves.
        let mates = statuses_of(config, genesis, &mut roster, own.group);
        let worked = mates.iter().filter(|it| has_worked(it));
        let file = |it: &Value| serde_json::from_value(it["asset_digest"].clone()).ok();
        if said_by_two(worked.filter_map(file)) == Some(own.digest()) {
            return Ok(());
        }
        let admitted_by = |status: &Value| {
            let joined = serde_json::from_value(status["admissions"]["joined"].clone());
            joined
                .ok()
                .and_then(|all: Vec<Newcomer>| all.into_iter().find(|it| it.group == own.group))
        };
        let admitted = genesis.founders().find_map(|founder| {
            said_by_two(
                statuses_of(config, genesis, &mut roster, founder).iter().filter_map(admitted_by),
            )
        });
        if let Some(admitted) = admitted {
            ensure!(
                admitted == *own,
                "the founders have admitted {} with the digest {} as group {}, and this peer's asset \
                 file has the digest {}; use the file that they approved",
                admitted.asset.symbol.escape_debug(),
                admitted.digest(),
                own.group,
                own.digest()
            );
            return Ok(());
        }
        if !std::mem::replace(&mut has_waited, true) {
            tracing::warn!("this peer starts once a founding group says that its asset has joined");
        }
        std::thread::sleep(ASK_EVERY);
    }
}

fn has_worked(status: &Value) -> bool {
    status["height"].as_u64() > Some(0)
}

/// Of two members of one group, one is honest.
fn said_by_two<T: PartialEq>(words: impl Iterator<Item = T>) -> Option<T> {
    let mut earlier = Vec::new();
    for word in words {
        if earlier.contains(&word) {
            return Some(word);
        }
        earlier.push(word);
    }
    None
}
