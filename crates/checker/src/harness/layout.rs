//! Founds a network with the operator's commands. Every host that has the same plan gets the same genesis file.

use super::options::Options;
use crate::signing::Signer;
use crate::wire::{Asset, Genesis, Member};
use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, process::Command};

const SUPPLY: u64 = 10u64.pow(18);
const ROSTER: &str = "genesis.roster.json";

/// What to found, and with which program.
#[derive(clap::Args, Clone)]
pub struct Plan {
    /// The `harbourline` program
    #[arg(long)]
    pub binary: PathBuf,
    /// The folder for keys, configs, data and logs
    #[arg(long)]
    pub dir: PathBuf,
    /// Assets. The network has four peers for each
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u16).range(4..=200))]
    pub assets: u16,
    /// The first port. Each peer takes two, and a newcomer two more for each peer above those
    #[arg(long, default_value_t = 12000, value_parser = clap::value_parser!(u16).range(1024..60000))]
    pub port: u16,
    /// Make a checkpoint after so many KiB of log. A light run makes none with the peers' default
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub checkpoint_kib: Option<u32>,
    /// Have every group route its messages as if it were spread over distant sites
    #[arg(long)]
    pub spread: bool,
    /// Draw delays for cancels, steps, timers and reserves from this seed [default for `run`: its own]
    #[arg(long, value_name = "SEED")]
    pub options: Option<u64>,
    /// Found it as no test network, so that accounts are private. Its peers cannot be told to lie, to delay or to shift their clocks
    #[arg(long)]
    pub private: bool,
    /// One more asset joins amid the faults, opens a market, trades, and has faults of its own
    #[arg(long)]
    pub joining: bool,
}

/// A plan, laid out over hosts. Peer `p` is on host `p mod hosts`.
pub struct Layout {
    pub plan: Plan,
    pub hosts: Vec<String>,
    /// How often each peer's seat has changed hands.
    generations: Vec<AtomicUsize>,
}

/// One of the members that have held a peer's seat, from 0.
#[derive(Clone, Copy)]
pub struct Holder {
    pub peer: usize,
    generation: usize,
}

/// Runs a command, and fails with its output if it fails.
pub fn run(command: &mut Command) -> Result<()> {
    output(command).map(drop)
}

/// The same, and gives what it printed.
pub fn output(command: &mut Command) -> Result<Vec<u8>> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).trim()
    );
    Ok(output.stdout)
}

pub fn write_key(path: &Path, signer: &Signer) -> Result<()> {
    use std::os::unix::fs::PermissionsExt;
    fs::write(path, format!("{:?}\n", signer.seed))?;
    Ok(fs::set_permissions(path, fs::Permissions::from_mode(0o600))?)
}

/// Adds settings to a table of a peer's config.
fn set(folder: &Path, table: &str, settings: &str) -> Result<()> {
    let (path, table) = (folder.join("node.toml"), format!("\n[{table}]\n"));
    let config = fs::read_to_string(&path)?;
    ensure!(config.contains(&table), "{} has no {table}", path.display());
    Ok(fs::write(path, config.replace(&table, &format!("{table}{settings}\n")))?)
}

impl Plan {
    pub fn peers(&self) -> usize {
        self.founders() + 4 * usize::from(self.joining)
    }

    /// How many peers the genesis file has.
    pub fn founders(&self) -> usize {
        4 * usize::from(self.assets)
    }
}

impl Layout {
    pub fn new(plan: Plan, hosts: Vec<String>) -> Self {
        Self { generations: (0..plan.peers()).map(|_| AtomicUsize::new(0)).collect(), plan, hosts }
    }

    /// The present member.
    pub fn holder(&self, peer: usize) -> Holder {
        Holder { peer, generation: self.generations[peer].load(Relaxed) }
    }

    pub fn folder(&self, peer: usize) -> PathBuf {
        self.folder_of(self.holder(peer))
    }

    pub fn folder_of(&self, Holder { peer, generation }: Holder) -> PathBuf {
        let suffix = if generation == 0 { String::new() } else { format!("-{generation}") };
        self.plan.dir.join(format!("peer{peer}{suffix}"))
    }

    /// Where a member serves HTTP while another holds its seat. Its successor's peer port may be the next.
    fn spare_port(&self, holder: Holder) -> usize {
        self.http_port(holder.peer + (holder.generation + 1) * self.plan.peers())
    }

    fn http_port(&self, peer: usize) -> usize {
        usize::from(self.plan.port) + 2 * peer
    }

    fn host(&self, peer: usize) -> &str {
        &self.hosts[peer % self.hosts.len()]
    }

    pub fn url(&self, peer: usize) -> String {
        format!("http://{}:{}", self.host(peer), self.http_port(peer))
    }

    /// Writes the genesis file, and the configs of the peers in `own`. It leaves their data alone.
    pub fn found(&self, own: &[usize]) -> Result<()> {
        let dir = &self.plan.dir;
        let descriptors =
            (0..self.plan.peers()).map(|peer| self.describe(peer)).collect::<Result<Vec<_>>>()?;
        let (spec, balances) = self.spec_and_balances();
        write_key(&self.auditor_key(), &Signer::auditor())?;
        fs::write(dir.join("network.toml"), spec)?;
        fs::write(dir.join("balances.csv"), balances)?;
        for stale in ["genesis.json", "opening.bin"] {
            let _ = fs::remove_file(dir.join(stale));
        }
        let _ = fs::remove_dir_all(dir.join("custodians"));
        let mut assemble = Command::new(&self.plan.binary);
        assemble
            .args(["genesis", "assemble", "--out"])
            .arg(dir)
            .arg("--spec")
            .arg(dir.join("network.toml"));
        let (founders, newcomers) = descriptors.split_at(self.plan.founders());
        run(assemble.arg("--balances").arg(dir.join("balances.csv")).args(founders))?;
        if self.plan.joining {
            self.propose(newcomers)?;
        }
        own.iter().try_for_each(|peer| self.configure(self.holder(*peer), self.http_port(*peer)))
    }

    fn propose(&self, descriptors: &[PathBuf]) -> Result<()> {
        let (group, reserve) =
            (self.plan.assets, crate::signing::checksummed(Signer::funder().key));
        let terms = format!("--group {group} --decimals 0 --supply {SUPPLY} --reserve {reserve}");
        let mut propose = Command::new(&self.plan.binary);
        propose.args(["asset", "propose", &format!("A{group}")]).args(descriptors);
        propose.args(terms.split(' ')).arg("--genesis").arg(self.plan.dir.join("genesis.json"));
        run(propose.arg("--out").arg(self.asset_file()))
    }

    pub fn asset_file(&self) -> PathBuf {
        self.plan.dir.join("asset.json")
    }

    /// The asset that is to join, as it was proposed.
    pub fn newcomer(&self) -> Result<Option<Asset>> {
        let read = || {
            let mut file: Value = serde_json::from_slice(&fs::read(self.asset_file())?)?;
            Ok(serde_json::from_value(file["newcomer"]["asset"].take())?)
        };
        self.plan.joining.then(read).transpose()
    }

    /// Each firm and trader has its own copy, so that none learns of a handover from another's roster file.
    pub fn hand_out_genesis(&self, folder: &Path) -> Result<()> {
        fs::create_dir_all(folder)?;
        for name in ["genesis.json", "opening.bin"] {
            fs::copy(self.plan.dir.join(name), folder.join(name))?;
        }
        Ok(())
    }

    /// Runs `harbourline audit` through a broker.
    pub fn audit(&self) -> Result<()> {
        let mut audit = Command::new(&self.plan.binary);
        audit.args(["audit", "--from", &self.url(0), "--genesis"]);
        audit.arg(self.plan.dir.join("genesis.json"));
        run(audit.arg("--key").arg(self.auditor_key()))
    }

    /// The key file with which the command line reads others' accounts.
    pub fn auditor_key(&self) -> PathBuf {
        self.plan.dir.join("auditor.key")
    }

    /// Stands in for `member new`, whose keys are random.
    fn describe(&self, peer: usize) -> Result<PathBuf> {
        let (folder, signer) = (self.folder(peer), Signer::named(&format!("peer {peer}")));
        fs::create_dir_all(&folder)?;
        write_key(&folder.join("peer.key"), &signer)?;
        let member = json!({
            "firm": format!("firm {}", peer % 4),
            "asset": format!("A{}", peer / 4),
            "address": format!("{}:{}", self.host(peer), self.http_port(peer) + 1),
            "key": hex::encode(signer.key.0),
        });
        fs::write(folder.join("member.json"), member.to_string())?;
        Ok(folder.join("member.json"))
    }

    /// Every asset trades against the first, and against its neighbour. The last two markets are for ladders and sieges.
    fn spec_and_balances(&self) -> (String, String) {
        let mut spec = format!("name = \"check\"\ntest_network = {}\n", !self.plan.private);
        let mut balances = String::from("account,asset,amount\n");
        let mut options = Options::new(self.plan.options);
        spec += &options.timings();
        for asset in 0..self.plan.assets {
            spec += &format!("[[asset]]\nsymbol = \"A{asset}\"\ndecimals = 0\n");
            spec += &options.asset();
            balances += &format!(
                "{},A{asset},{SUPPLY}\n",
                crate::signing::checksummed(Signer::funder().key)
            );
        }
        let markets = (1..self.plan.assets)
            .map(|base| (base, 0))
            .chain((2..self.plan.assets).map(|quote| (quote - 1, quote)))
            .chain([(1, 3), (3, 1)]);
        for (base, quote) in markets {
            spec += &format!("[[market]]\nbase = \"A{base}\"\nquote = \"A{quote}\"\n");
            spec += &options.market();
        }
        (spec, balances)
    }

    fn configure(&self, holder: Holder, http_port: usize) -> Result<()> {
        let (folder, host) = (self.folder_of(holder), self.host(holder.peer));
        let _ = fs::remove_file(folder.join("node.toml"));
        self.hand_out_genesis(&folder)?;
        let listen = if host.starts_with("127.") { host } else { "0.0.0.0" };
        let mut config = Command::new(&self.plan.binary);
        config
            .args(["member", "config"])
            .arg(&folder)
            .arg("--genesis")
            .arg(folder.join("genesis.json"));
        if self.plan.private {
            config.args(["--auditor", &format!("{:?}", Signer::auditor().key)]);
        }
        if holder.peer >= self.plan.founders() {
            config.arg("--asset").arg(self.asset_file());
        }
        if holder.generation > 0 {
            config.args(["--seat", &self.seat_name(holder.peer)?]);
        }
        run(config.arg("--http").arg(format!("{listen}:{http_port}")))?;
        if let Some(kib) = self.plan.checkpoint_kib {
            let bytes = u64::from(kib) << 10;
            set(
                &folder,
                "tuning.ordering",
                &format!("checkpoint_bytes = {bytes}\ncheckpoint_ratio = 1"),
            )?;
        }
        if self.plan.spread {
            set(&folder, "tuning.links", "far_us = 0")?;
        }
        Ok(())
    }

    pub fn has_checkpoint(&self, peer: usize) -> bool {
        let files = fs::read_dir(self.folder(peer).join("data/checkpoints"));
        files.is_ok_and(|mut files| files.next().is_some())
    }

    /// The command that runs a peer, after the words of `prefix`. Its log goes to node.log in its folder.
    pub fn node(&self, holder: Holder, prefix: &[String]) -> Result<Command> {
        let folder = self.folder_of(holder);
        let mut command = Command::new("env");
        command
            .args(prefix)
            .arg(&self.plan.binary)
            .arg("node")
            .args((!self.plan.private).then_some("--allow-faults"))
            .arg("--config")
            .arg(folder.join("node.toml"));
        let log = fs::File::options().create(true).append(true).open(folder.join("node.log"))?;
        command.stdin(std::process::Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }
}

/// Members that come and go.
impl Layout {
    pub fn member(&self, holder: Holder) -> Result<Member> {
        Ok(serde_json::from_slice(&fs::read(self.folder_of(holder).join("member.json"))?)?)
    }

    /// Such as `A2/1`. The genesis file does not keep the order of the descriptors.
    pub fn seat_name(&self, peer: usize) -> Result<String> {
        let genesis: Genesis =
            serde_json::from_slice(&fs::read(self.plan.dir.join("genesis.json"))?)?;
        let genesis = Genesis { joining: self.newcomer()?.map(Box::new), ..genesis };
        let asset = genesis.asset((peer / 4) as u16).context("the peer has no group")?;
        let first = self.member(Holder { peer, generation: 0 })?;
        let seat = asset.members.iter().position(|member| member.key == first.key);
        Ok(format!("{}/{}", asset.symbol, seat.context("the peer has no seat")?))
    }

    /// An address that no member has had.
    pub fn next_address(&self, peer: usize) -> String {
        format!("{}:{}", self.host(peer), self.spare_port(self.holder(peer)) + 1)
    }

    pub fn spare_url(&self, holder: Holder) -> String {
        format!("http://{}:{}", self.host(holder.peer), self.spare_port(holder))
    }

    /// Makes the key and config of a seat's next member. It is given the roster file of the one that it replaces.
    pub fn successor(&self, peer: usize, address: &str) -> Result<Holder> {
        let next = Holder { peer, generation: self.holder(peer).generation + 1 };
        let mut new = Command::new(&self.plan.binary);
        new.args(["member", "new"]).arg(self.folder_of(next)).args(["--address", address]);
        run(new.args([
            "--firm",
            &format!("firm {}", peer % 4),
            "--asset",
            &format!("A{}", peer / 4),
        ]))?;
        if self.folder(peer).join(ROSTER).exists() {
            fs::copy(self.folder(peer).join(ROSTER), self.folder_of(next).join(ROSTER))?;
        }
        self.configure(next, self.spare_port(next))?;
        Ok(next)
    }

    /// Makes a stopped member the one that the clients call and the faults hit.
    pub fn seat(&self, holder: Holder) -> Result<()> {
        self.configure(holder, self.http_port(holder.peer))?;
        self.generations[holder.peer].store(holder.generation, Relaxed);
        Ok(())
    }

    /// Puts a stopped member back as it was before any handover, but for its HTTP port. It dials itself in place of
    /// any other group, which would tell it that it is retired.
    pub fn retire(&self, holder: Holder) -> Result<()> {
        let _ = fs::remove_file(self.folder_of(holder).join(ROSTER));
        self.lose_disk(holder)?;
        self.configure(holder, self.spare_port(holder))?;
        let (own, mut detours) = (self.member(holder)?.address, String::new());
        for peer in (0..self.plan.peers()).filter(|peer| peer / 4 != holder.peer / 4) {
            detours +=
                &format!("{:?} = {own:?}\n", self.member(Holder { peer, generation: 0 })?.address);
        }
        set(&self.folder_of(holder), "addresses", &detours)
    }

    /// Throws a stopped member's disk away. The copy that was backed up, if any, takes its place.
    pub fn lose_disk(&self, holder: Holder) -> Result<()> {
        let folder = self.folder_of(holder);
        fs::remove_dir_all(folder.join("data"))?;
        if folder.join("old").exists() {
            fs::rename(folder.join("old"), folder.join("data"))?;
        }
        Ok(())
    }
}
