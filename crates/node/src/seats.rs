//! Which network a config names, and which seat in it.

use crate::Config;
use anyhow::{Context, Result, ensure};
use harbourline_link::keyfile;
use harbourline_peer::Setup;
use harbourline_types::{
    Disclosure, Genesis, NetworkId, Newcomer, OPENING_FILE, OpeningFile, PeerId, PublicKey,
};
use std::fs;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;

/// Reads a `genesis.json`.
pub fn load_genesis(path: &Path) -> Result<Genesis> {
    let read = || anyhow::Ok(Genesis::from_json(&fs::read_to_string(path)?)?);
    read().with_context(|| format!("genesis file {}", path.display()))
}

/// What `asset propose` writes.
#[derive(serde::Serialize, serde::Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AssetFile {
    pub network: NetworkId,
    pub newcomer: Newcomer,
}

impl AssetFile {
    pub fn load(path: &Path, genesis: &Genesis) -> Result<Newcomer> {
        let read = || {
            let AssetFile { network, newcomer } = serde_json::from_slice(&fs::read(path)?)?;
            ensure!(network == *genesis.id(), "it is for another network");
            newcomer.check(&genesis.as_founded()).map_err(anyhow::Error::msg)?;
            Ok(newcomer)
        };
        read().with_context(|| format!("asset file {}", path.display()))
    }
}

/// Reads the opening balances that lie beside the genesis file at `genesis_path`.
pub fn load_opening(genesis_path: &Path, genesis: &Genesis) -> Result<OpeningFile> {
    let path = genesis_path.with_file_name(OPENING_FILE);
    let bytes = fs::read(&path).with_context(|| format!("opening balances {}", path.display()))?;
    Ok(OpeningFile::read(&bytes, genesis)?)
}

/// A peer as operators name it, such as `BTC/2`.
pub fn seat_name(genesis: &Genesis, peer: PeerId) -> String {
    let symbol = genesis.asset(peer.group()).map_or("?", |asset| &asset.symbol);
    format!("{symbol}/{}", peer.seat())
}

/// The reverse of [`seat_name`].
pub fn parse_seat(genesis: &Genesis, name: &str) -> Result<PeerId> {
    Ok(harbourline_link::parse_seat(genesis, name)?)
}

/// Where a peer with this published address listens: on all interfaces, unless it is loopback. A name
/// may stand for addresses of either kind, and `[::]` takes both.
pub fn listen_address_for(address: &str) -> Result<SocketAddr> {
    let parts = address.rsplit_once(':').and_then(|(h, port)| Some((h, port.parse().ok()?)));
    let (host, port) = parts.with_context(|| format!("the address {address:?} has no port"))?;
    let ip = match host.trim_matches(['[', ']']).parse::<IpAddr>() {
        Ok(ip) if ip.is_loopback() => ip,
        Ok(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
        _ if host == "localhost" => Ipv4Addr::LOCALHOST.into(),
        _ => Ipv6Addr::UNSPECIFIED.into(),
    };
    Ok(SocketAddr::new(ip, port))
}

impl Config {
    /// The genesis file, with this peer's own group if that joined later.
    pub fn network(&self) -> Result<Genesis> {
        let genesis = load_genesis(&self.genesis)?;
        if let Some(path) = &self.asset {
            genesis.learn_newcomer(&AssetFile::load(path, &genesis)?);
        }
        Ok(genesis)
    }

    /// The seat of the holder of `key`.
    pub fn find_seat(&self, genesis: &Genesis, key: PublicKey) -> Result<PeerId> {
        let holds = |peer: &PeerId| genesis.member(*peer).is_some_and(|member| member.key == key);
        let Some(name) = &self.seat else {
            return genesis.peers().find(holds).with_context(|| {
                format!("the genesis file has no key {key}; if it replaces a member, name its seat, and if its group joined later, its asset file")
            });
        };
        let seat = parse_seat(genesis, name)?;
        // Another asset that has since joined with this key takes no seat from it.
        let counts =
            |peer: &PeerId| genesis.is_founder(peer.group()) || peer.group() == seat.group();
        let founded = genesis.peers().filter(counts).find(holds).unwrap_or(seat);
        ensure!(founded == seat, "this key holds {}, not {name}", seat_name(genesis, founded));
        Ok(seat)
    }

    /// Where the holder of `key` listens.
    pub fn listen_address(&self, genesis: &Genesis, key: PublicKey) -> Result<SocketAddr> {
        if let Some(listen) = self.listen {
            return Ok(listen);
        }
        let member = genesis.member(self.find_seat(genesis, key)?).filter(|m| m.key == key);
        let address = &member.context("a member that replaces another must set `listen`")?.address;
        listen_address_for(address)
    }
}

/// Reads the files that `config` names.
pub(crate) fn setup(config: &Config) -> Result<Setup> {
    let genesis = config.network()?;
    let key = keyfile::load(&config.key)?;
    let id = config.find_seat(&genesis, key.public())?;
    let opening = Arc::new(match genesis.newcomer(id.group()) {
        Some(newcomer) => newcomer.opening(),
        None => load_opening(&config.genesis, &genesis)?.for_ledger(&genesis, id.group())?,
    });
    let (is_public, auditors) = (config.public_accounts, config.auditors.clone());
    let (tuning, disclosure) = (config.tuning.clone(), Disclosure { is_public, auditors });
    Ok(Setup { genesis: Arc::new(genesis), opening, id, key, tuning, disclosure })
}
