//! Sets up one peer's directory: its key, descriptor and config.

use crate::descriptor::Descriptor;
use crate::files::{self, Readers};
use crate::network::Network;
use anyhow::{Context, Result, ensure};
use harbourline_link::keyfile;
use harbourline_node::{Config, seat_name};
use harbourline_types::{Disclosure, GroupId, PublicKey};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

const KEY: &str = "peer.key";
const DESCRIPTOR: &str = "member.json";
const CONFIG: &str = "node.toml";

#[derive(clap::Args)]
pub struct NewArgs {
    /// Where to put peer.key and member.json
    dir: PathBuf,
    /// Your firm's name, the same for all its peers
    #[arg(long)]
    firm: String,
    /// The asset whose group this peer joins
    #[arg(long, value_name = "SYMBOL")]
    asset: String,
    /// Where other peers and clients will reach it
    #[arg(long, value_name = "HOST:PORT")]
    address: String,
}

pub fn new(NewArgs { dir, firm, asset, address }: NewArgs) -> Result<String> {
    let key = keyfile::generate()?;
    let descriptor = Descriptor { firm, asset, address, key: key.public() };
    descriptor.check()?;
    let (secret, public) = (dir.join(KEY), dir.join(DESCRIPTOR));
    ensure!(!public.exists(), "{} already describes a peer; use a new directory", dir.display());
    std::fs::create_dir_all(&dir).with_context(|| dir.display().to_string())?;
    keyfile::save(&secret, &key)?;
    let text = serde_json::to_string_pretty(&descriptor)? + "\n";
    files::create(&public, text.as_bytes(), Readers::Anyone)?;
    Ok(format!(
        "Keep {} secret, and back it up.\nSend {} to the other firms.",
        secret.display(),
        public.display()
    ))
}

#[derive(clap::Args)]
pub struct ConfigArgs {
    /// The directory that `member new` made
    dir: PathBuf,
    /// The network's genesis file, with opening.bin beside it
    #[arg(long, value_name = "FILE")]
    genesis: PathBuf,
    /// The file that `asset propose` wrote, if this peer's group is not in the genesis file
    #[arg(long, value_name = "FILE")]
    asset: Option<PathBuf>,
    /// The seat that this peer takes over, such as BTC/2, if it replaces a member
    #[arg(long)]
    seat: Option<String>,
    /// Serve the HTTP API and the web page here
    #[arg(long, value_name = "IP:PORT")]
    http: Option<SocketAddr>,
    /// Let anyone read this asset's accounts and whole commits, once three of its members say so
    #[arg(long)]
    public_accounts: bool,
    /// A key that may read them, once three members name it; may be repeated [default with --seat:
    /// those that the group has now]
    #[arg(long = "auditor", value_name = "PUBLIC_KEY")]
    auditors: Vec<PublicKey>,
}

pub fn config(args: ConfigArgs) -> Result<String> {
    let ConfigArgs { dir, genesis: path, asset, seat, http, public_accounts, auditors } = args;
    let as_given = Config { asset: asset.clone(), ..Config::new(&path, KEY, "data") };
    let genesis = as_given.network()?;
    let key = keyfile::load(&dir.join(KEY))?.public();
    let mut config = Config {
        seat,
        asset: asset.map(|it| seen_from(&dir, &it)).transpose()?,
        http,
        public_accounts,
        auditors,
        ..Config::new(seen_from(&dir, &path)?, KEY, "data")
    };
    let peer = config.find_seat(&genesis, key)?;
    if config.seat.is_some() {
        let address = Descriptor::load(&dir.join(DESCRIPTOR))?.address;
        config.listen = Some(harbourline_node::listen_address_for(&address)?);
    }
    let keeps = config.seat.is_some() && !config.public_accounts && config.auditors.is_empty();
    let kept = if keeps { keep_auditors(&mut config, &as_given, peer.group()) } else { Vec::new() };
    let path = dir.join(CONFIG);
    files::create(&path, config.to_toml()?.as_bytes(), Readers::Anyone)?;
    let (seat, path) = (seat_name(&genesis, peer), path.display());
    let wrote =
        format!("Wrote {path} for {seat}. Start the peer with: harbourline-node --config {path}");
    Ok([kept, vec![wrote]].concat().join("\n"))
}

/// Has a new member show accounts to those to whom its group does now, and says who they are.
fn keep_auditors(config: &mut Config, as_given: &Config, group: GroupId) -> Vec<String> {
    let found =
        Network::load(as_given).and_then(|mut it| crate::auditors::in_force(&mut it, group));
    let Disclosure { is_public, auditors } = found.unwrap_or_else(|why| {
        harbourline_console::eprintln!(
            "warning: the group's auditors are not known, so this names none: {why:#}"
        );
        Disclosure::default()
    });
    let public = is_public.then(|| "It makes accounts public, as its group does.".to_owned());
    let named = auditors.iter().map(|key| format!("It names its group's auditor {key}."));
    let kept = public.into_iter().chain(named).collect();
    (config.public_accounts, config.auditors) = (is_public, auditors);
    kept
}

/// Relative if it was given so or lies inside `dir`, so that the folder can be moved or mounted.
fn seen_from(dir: &Path, path: &Path) -> Result<PathBuf> {
    // `..` leaves where a link leads, so the folders are resolved. The file keeps its own name.
    let (dir, whole) = (dir.canonicalize()?, std::path::absolute(path)?);
    let (folder, name) = whole.parent().zip(whole.file_name()).context("it names no file")?;
    let real = folder.canonicalize()?.join(name);
    let moves_along = path.is_relative() || real.starts_with(&dir);
    Ok(pathdiff::diff_paths(real, dir).filter(|_| moves_along).unwrap_or(whole))
}
