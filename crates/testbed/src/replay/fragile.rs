//! Hosts that may lose power in mid-replay. They run peers and no traders, so no result is lost with them.

use std::fs::{self, File};
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use harbourline_node::Config;
use harbourline_types::{Genesis, PeerId};

use crate::network::{GENESIS_FILE, Listeners, Network, Settings};

/// The host that sends for each host's traders. Those of a `fragile` one go to the last hosts, which are the quietest.
pub fn senders(count: usize, fragile: &[usize]) -> Vec<usize> {
    let mut spare = (0..count).rev().filter(|host| !fragile.contains(host)).cycle();
    let sender = |host| if fragile.contains(&host) { spare.next().unwrap_or(0) } else { host };
    (0..count).map(sender).collect()
}

/// Makes the files that were written to start the peers outlast a power cut.
pub fn save(dir: &Path) -> anyhow::Result<()> {
    for folder in [dir, &dir.join("setup")] {
        for entry in fs::read_dir(folder)? {
            File::open(entry?.path())?.sync_all()?;
        }
        File::open(folder)?.sync_all()?;
    }
    Ok(())
}

/// Starts `peers` again, on their disks and ports.
pub fn restart(
    dir: &Path,
    peers: &[PeerId],
    settings: &Settings,
) -> anyhow::Result<(Arc<Genesis>, Network)> {
    let genesis = fs::read_to_string(dir.join(GENESIS_FILE));
    let genesis = genesis.with_context(|| format!("{} holds no replay", dir.display()))?;
    let listeners = |&peer: &PeerId| {
        let config = Config::load(&dir.join(format!("setup/{peer}.toml")))?;
        fs::remove_file(&config.key)?;
        let link = config.listen.context("a peer's config names no port")?;
        Ok((peer, Listeners { link, http: config.http }))
    };
    let listeners = peers.iter().map(listeners).collect::<anyhow::Result<Vec<_>>>()?;
    Ok((Arc::new(Genesis::from_json(&genesis)?), Network::start(dir, listeners, settings)?))
}
