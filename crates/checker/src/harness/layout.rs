//! Founds a network with the operator's commands. Every host that has the same plan gets the same genesis file.

use crate::signing::Signer;
use anyhow::{Context, Result, ensure};
use serde_json::json;
use std::path::PathBuf;
use std::{fs, process::Command};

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
    /// The first port. Each peer takes two
    #[arg(long, default_value_t = 12000, value_parser = clap::value_parser!(u16).range(1024..60000))]
    pub port: u16,
    /// Make a checkpoint after so many KiB of log. A light run makes none with the peers' default
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub checkpoint_kib: Option<u32>,
}

/// A plan, laid out over hosts. Peer `p` is on host `p mod hosts`.
pub struct Layout {
    pub plan: Plan,
    pub hosts: Vec<String>,
}

/// Runs a command, and fails with its output if it fails.
pub fn run(command: &mut Command) -> Result<()> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(
        output.status.success(),
        "{command:?} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(())
}

impl Plan {
    pub fn peers(&self) -> usize {
        4 * usize::from(self.assets)
    }
}

impl Layout {
    pub fn folder(&self, peer: usize) -> PathBuf {
        self.plan.dir.join(format!("peer{peer}"))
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
        fs::write(dir.join("network.toml"), spec)?;
        fs::write(dir.join("balances.csv"), balances)?;
        for stale in ["genesis.json", "opening.bin"] {
            let _ = fs::remove_file(dir.join(stale));
        }
        let mut assemble = Command::new(&self.plan.binary);
        assemble
            .args(["genesis", "assemble", "--out"])
            .arg(dir)
            .arg("--spec")
            .arg(dir.join("network.toml"));
        run(assemble.arg("--balances").arg(dir.join("balances.csv")).args(descriptors))?;
        own.iter().try_for_each(|peer| self.configure(*peer))
    }

    /// Stands in for `member new`, whose keys are random.
    fn describe(&self, peer: usize) -> Result<PathBuf> {
        use std::os::unix::fs::PermissionsExt;
        let (folder, signer) = (self.folder(peer), Signer::named(&format!("peer {peer}")));
        fs::create_dir_all(&folder)?;
        fs::write(folder.join("peer.key"), format!("{:?}\n", signer.seed))?;
        fs::set_permissions(folder.join("peer.key"), fs::Permissions::from_mode(0o600))?;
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
        let mut spec = String::from("name = \"check\"\ntest_network = true\n");
        let mut balances = String::from("account,asset,amount\n");
        for asset in 0..self.plan.assets {
            spec += &format!("[[asset]]\nsymbol = \"A{asset}\"\ndecimals = 0\n");
            balances += &format!("{:?},A{asset},{}\n", Signer::funder().key, 10u64.pow(18));
        }
        let markets = (1..self.plan.assets)
            .map(|base| (base, 0))
            .chain((2..self.plan.assets).map(|quote| (quote - 1, quote)))
            .chain([(1, 3), (3, 1)]);
        for (base, quote) in markets {
            spec += &format!("[[market]]\nbase = \"A{base}\"\nquote = \"A{quote}\"\n");
            spec += "size_step = \"70\"\nprice_step = \"0.1\"\n";
        }
        (spec, balances)
    }

    fn configure(&self, peer: usize) -> Result<()> {
        let _ = fs::remove_file(self.folder(peer).join("node.toml"));
        let listen = if self.host(peer).starts_with("127.") { self.host(peer) } else { "0.0.0.0" };
        let mut config = Command::new(&self.plan.binary);
        config
            .args(["member", "config"])
            .arg(self.folder(peer))
            .arg("--genesis")
            .arg(self.plan.dir.join("genesis.json"));
        run(config.arg("--http").arg(format!("{listen}:{}", self.http_port(peer))))?;
        self.plan.checkpoint_kib.map_or(Ok(()), |kib| self.hasten_checkpoints(peer, kib))
    }

    fn hasten_checkpoints(&self, peer: usize, kib: u32) -> Result<()> {
        const TABLE: &str = "[tuning.ordering]\n";
        let path = self.folder(peer).join("node.toml");
        let config = fs::read_to_string(&path)?;
        ensure!(config.contains(TABLE), "{} has no {TABLE}", path.display());
        let bytes = u64::from(kib) << 10;
        let table = format!("{TABLE}checkpoint_bytes = {bytes}\ncheckpoint_ratio = 1\n");
        Ok(fs::write(path, config.replace(TABLE, &table))?)
    }

    pub fn has_checkpoint(&self, peer: usize) -> bool {
        let files = fs::read_dir(self.folder(peer).join("data/checkpoints"));
        files.is_ok_and(|mut files| files.next().is_some())
    }

    /// The command that runs a peer, after the words of `prefix`. Its log goes to node.log in its folder.
    pub fn node(&self, peer: usize, prefix: &[String]) -> Result<Command> {
        let folder = self.folder(peer);
        let mut command = Command::new("env");
        command
            .args(prefix)
            .arg(&self.plan.binary)
            .args(["node", "--allow-faults", "--config"])
            .arg(folder.join("node.toml"));
        let log = fs::File::options().create(true).append(true).open(folder.join("node.log"))?;
        command.stdin(std::process::Stdio::null()).stdout(log.try_clone()?).stderr(log);
        Ok(command)
    }
}
