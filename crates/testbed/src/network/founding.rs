//! Makes a test network's folder and genesis files.

use std::fs;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, ensure};
use harbourline_trace::Setup;
use harbourline_types::{
    Account, FENCED, Fund, Genesis, GenesisFile, GroupId, Market, OPENING_FILE, Opening, codec,
    fixture,
};
use rayon::prelude::*;

pub const GENESIS_FILE: &str = "genesis.json";
/// Lists every peer's HTTP API, once all this machine's peers are ready.
pub const URLS_FILE: &str = "http.txt";
/// Has the FIX gateway's address.
pub const FIX_FILE: &str = "fix.txt";
/// What a test network puts in its folder, beside the genesis file.
const FOLDERS: [&str; 3] = ["peers", "setup", "old-disks"];

/// Makes `dir` ready for a new network, and returns its full path. It deletes only what an earlier
/// test network left there, and fails while that network is running.
pub fn clear_folder(dir: &Path) -> anyhow::Result<(PathBuf, fs::File)> {
    let shown = dir.display();
    fs::create_dir_all(dir).with_context(|| format!("cannot make the folder {shown}"))?;
    let lock = fs::File::open(dir)?;
    ensure!(lock.try_lock().is_ok(), "another network is running in {shown}");
    let earlier = fs::read_to_string(dir.join(GENESIS_FILE)).unwrap_or_default();
    let is_ours = Genesis::from_json(&earlier).is_ok_and(|genesis| genesis.test_network);
    for name in [GENESIS_FILE, OPENING_FILE].iter().chain(&FOLDERS) {
        let is_free = is_ours || !dir.join(name).exists();
        ensure!(is_free, "{shown} holds `{name}`, which no test network made; use another folder");
    }
    for folder in FOLDERS.map(|name| dir.join(name)).iter().filter(|folder| folder.exists()) {
        fs::remove_dir_all(folder)?;
    }
    for file in [URLS_FILE, FIX_FILE]
        .map(|name| dir.join(name))
        .iter()
        .filter(|file| is_ours && file.exists())
    {
        fs::remove_file(file)?;
    }
    Ok((dir.canonicalize()?, lock))
}

/// Writes [`URLS_FILE`] in one step, since scripts take its presence to mean that all is ready.
pub fn publish_urls(dir: &Path, urls: &str) -> std::io::Result<()> {
    publish(dir, URLS_FILE, urls)
}

/// Writes any file of the folder in one step.
pub fn publish(dir: &Path, name: &str, text: &str) -> std::io::Result<()> {
    let draft = dir.join("setup").join(name);
    fs::create_dir_all(dir.join("setup"))?;
    fs::write(&draft, text)?;
    fs::rename(draft, dir.join(name))
}

/// Derives every trader's key.
pub fn opening(setup: &Setup) -> Opening {
    let account = |trader: u32| fixture::trader_key(trader.into()).public();
    let fund = |&harbourline_trace::Fund { asset, from, to, amount }| Fund {
        asset: GroupId(asset),
        from,
        to,
        amount,
    };
    Opening {
        accounts: (0..setup.traders).into_par_iter().map(account).collect(),
        funds: setup.funds.iter().map(fund).collect(),
    }
}

/// Writes the genesis files of the network whose peers have `addresses`. `reserve` issues every
/// asset.
pub fn found(
    dir: &Path,
    setup: &Setup,
    opening: &Opening,
    addresses: &[String],
    reserve: Option<Account>,
) -> anyhow::Result<Arc<Genesis>> {
    let assets: Vec<_> =
        setup.assets.iter().map(|asset| (asset.symbol.clone(), asset.decimals)).collect();
    let market = |harbourline_trace::Market { name, base, quote, lot, tick, .. }| Market {
        name,
        base: GroupId(base),
        quote: GroupId(quote),
        lot,
        tick,
    };
    let markets = setup.markets.iter().cloned().map(market).collect();
    let genesis = fixture::network(&setup.name, &assets, markets, opening, |peer| {
        addresses[peer.index()].clone()
    })?;
    let mut file = GenesisFile::clone(&genesis);
    file.assets.iter_mut().for_each(|asset| asset.reserve = reserve);
    let delays =
        setup.markets.iter().map(|it| (it.name.clone(), it.cancel_delay_ms.unwrap_or(FENCED)));
    file.cancel_delays = delays.filter(|(_, delay)| *delay > 0).collect();
    // Its keys are no secret, and whoever tries handovers should not have to wait.
    file.timings.handover_gap_ms = Some(0);
    let genesis = Genesis::new(file)?;
    fs::write(dir.join(GENESIS_FILE), genesis.to_json())?;
    fs::write(dir.join(OPENING_FILE), codec::encode(opening))?;
    Ok(Arc::new(genesis))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_is_cleared_only_of_a_test_network_that_has_stopped() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, peers) = (dir.path(), dir.path().join("peers"));
        fs::create_dir(&peers).unwrap();
        assert!(clear_folder(dir).is_err() && peers.exists());
        fs::write(dir.join(GENESIS_FILE), fixture::small_network(2, 1, 1).0.to_json()).unwrap();
        let _running = clear_folder(dir).unwrap();
        assert!(!peers.exists());
        assert!(clear_folder(dir).unwrap_err().to_string().contains("is running"));
    }
}
