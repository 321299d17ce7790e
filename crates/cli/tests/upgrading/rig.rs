//! A network of BTC, EUR, GOLD and a witness on one program, with the next at hand.

use crate::*;
use harbourline_node::admin::{self, Fault};
use harbourline_store::format_of;
use harbourline_types::Rules;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

pub const ASSETS: [&str; 4] = ["BTC", "EUR", "GOLD", "WITNESS"];
pub const TAKERS: [&str; 5] = ["buyer", "sweeper", "miner-0", "miner-1", "miner-2"];

const MORE_ASSETS: &str = r#"
[[asset]]
symbol = "GOLD"
decimals = 0

[[asset]]
symbol = "WITNESS"
decimals = 0

[[market]]
base = "GOLD"
quote = "EUR"
size_step = "1"
price_step = "1"
"#;

/// Two programs, of which the new can take over from the old.
#[derive(Clone)]
pub struct Programs {
    pub old: PathBuf,
    pub new: PathBuf,
    /// The old one's and the new one's.
    pub formats: [u8; 2],
}

impl Programs {
    /// From the last release, just as it was.
    pub fn from_the_last_format() -> Programs {
        Programs::from_format(Rules::PREVIOUS.0)
    }

    pub fn from_format(format: u8) -> Programs {
        let old = released::build_previous(&format.to_string());
        Programs { old, new: BINARY.into(), formats: [format, Rules::NEWEST.0] }
    }

    pub fn to_the_next_format() -> Programs {
        let new = released::build("build-next-format", &[]);
        Programs { old: BINARY.into(), new, formats: [Rules::NEWEST.0, Rules::NEWEST.0 + 1] }
    }
}

pub fn members(asset: &str) -> Vec<String> {
    (0..4).map(|firm| format!("{asset}-{firm}")).collect()
}

pub fn everyone() -> Vec<String> {
    ASSETS.into_iter().flat_map(members).collect()
}

/// Arguments are split at spaces, and `_` stands for a space within one.
pub fn run(program: &Path, root: &Path, arguments: &str) -> Result<String, String> {
    let arguments = arguments.split(' ').map(|it| it.replace('_', " "));
    let output = Command::new(program).args(arguments).current_dir(root).output().unwrap();
    let [out, error] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
    if output.status.success() { Ok(out) } else { Err(out + &error) }
}

pub struct Rig {
    pub network: Network,
    pub programs: Programs,
}

impl Rig {
    /// The maker has offers on both sides, and every peer runs the old program.
    pub fn start(programs: Programs, port: u16) -> Rig {
        let network = Network { running: Vec::new(), root: tempfile::tempdir().unwrap(), port };
        let mut rig = Rig { network, programs };
        rig.found();
        everyone().iter().for_each(|name| rig.start_old(name));
        rig.await_ready(&rig.programs.old, [4; 4]);
        for offer in ["sell BTC/EUR 50 60000", "sell GOLD/EUR 50000 20", "buy GOLD/EUR 50000 10"] {
            rig.old(&format!("{offer} --key maker"));
        }
        rig
    }

    fn found(&self) {
        (1..).zip(everyone()).for_each(|(host, name)| self.network.new_member(&name, host));
        let mut balances = "account,asset,amount\n".to_owned();
        for trader in TAKERS.into_iter().chain(["maker"]) {
            let account = self.old(&format!("key new --key {trader}"));
            for funds in ["BTC,100", "EUR,1000000", "GOLD,100000"] {
                balances += &format!("{},{funds}\n", account.trim());
            }
        }
        fs::write(self.network.path("balances.csv"), balances).unwrap();
        let spec = include_str!("../../../../examples/network/network.toml");
        let issuer = self.old("key new --key issuer");
        let reserve = format!("symbol = \"BTC\"\nreserve = \"{}\"", issuer.trim());
        let spec = spec.replace("symbol = \"BTC\"", &reserve);
        let spec = format!("test_network = true\n{spec}{MORE_ASSETS}");
        fs::write(self.network.path("network.toml"), spec).unwrap();
        let descriptors = everyone().join("/member.json ") + "/member.json";
        self.old(&format!(
            "genesis assemble --spec network.toml --balances balances.csv {descriptors}"
        ));
        for name in everyone() {
            self.old(&format!("member config {name} --genesis genesis.json"));
        }
        // While the file `hold` exists, a peer stops between the two programs.
        let gate = self.network.path("gate");
        let (hold, new) = (self.network.path("hold"), self.programs.new.display());
        let wait = format!("while [ \"$1\" = node -a -e {} ]; do sleep 0.01; done", hold.display());
        fs::write(&gate, format!("#!/bin/sh\n{wait}\nexec {new} \"$@\"\n")).unwrap();
        fs::set_permissions(gate, fs::Permissions::from_mode(0o700)).unwrap();
    }

    pub fn root(&self) -> &Path {
        self.network.root.path()
    }

    pub fn old(&self, arguments: &str) -> String {
        run(&self.programs.old, self.root(), arguments)
            .unwrap_or_else(|it| panic!("{arguments}: {it}"))
    }

    pub fn newer(&self, arguments: &str) -> String {
        run(&self.programs.new, self.root(), arguments)
            .unwrap_or_else(|it| panic!("{arguments}: {it}"))
    }

    /// As a service manager does, which knows nothing of upgrades.
    pub fn start_old(&mut self, name: &str) {
        self.start_with(&self.programs.old.clone(), name);
    }

    pub fn start_with(&mut self, program: &Path, name: &str) {
        let log =
            File::options().create(true).append(true).open(self.network.path(name).join("log"));
        let mut command = Command::new(program);
        command.args(["node", "--allow-faults", "--die-with-parent", "--config"]);
        command.arg(format!("{name}/node.toml")).current_dir(self.root()).stderr(log.unwrap());
        self.network.running.push((name.to_owned(), command.spawn().unwrap()));
    }

    /// All at once, as in a power cut.
    pub fn kill(&mut self, names: &[String]) {
        let mut ended =
            Vec::from_iter(self.network.running.extract_if(.., |it| names.contains(&it.0)));
        ended.iter_mut().for_each(|(_, child)| drop(child.kill()));
        ended.iter_mut().for_each(|(_, child)| drop(child.wait()));
    }

    /// Waits until each group has so many members that are ready, and of the program's format.
    pub fn await_ready(&self, program: &Path, ready: [usize; 4]) {
        let format = self.programs.formats[usize::from(program == self.programs.new)];
        let are_ready = || {
            let text = run(program, self.root(), "status --json").ok()?;
            let groups: Value = serde_json::from_str(&text).ok()?;
            let is_ready = |group: usize| {
                let members = groups[group]["peers"].as_array().unwrap().iter();
                let of_format = members.filter(|it| it["status"]["versions"]["rules"] == format);
                groups[group]["ready"] == ready[group] && of_format.count() == ready[group]
            };
            (0..4).all(is_ready).then_some(())
        };
        if in_time(are_ready).is_none() {
            let (Ok(status) | Err(status)) = run(program, self.root(), "status");
            panic!("timed out waiting for {ready:?} members to be ready:\n{status}");
        }
    }

    /// Stages the new program, behind its gate, for a time that is `seconds` away.
    pub fn stage(&self, names: &[String], seconds: i64) {
        let time = jiff::Timestamp::now() + jiff::SignedDuration::from_secs(seconds);
        for name in names {
            self.newer(&format!(
                "member upgrade --program gate --at {time} --config {name}/node.toml"
            ));
        }
    }

    pub fn data(&self, name: &str) -> PathBuf {
        self.network.path(name).join("data")
    }

    /// A file of the member's upgrade.
    pub fn file(&self, name: &str, file: &str) -> PathBuf {
        self.data(name).join(format!("upgrade/{}/{file}", self.programs.formats[1]))
    }

    pub fn has_upgraded(&self, name: &str) -> bool {
        format_of(&self.data(name)).is_some_and(|format| format.0 == self.programs.formats[1])
    }

    /// What a running member says of itself, whichever its program.
    pub fn status(&self, name: &str) -> Option<Value> {
        let ask = |program| {
            run(program, self.root(), &format!("status --local --config {name}/node.toml"))
        };
        let text = ask(&self.programs.old).or_else(|_| ask(&self.programs.new)).ok()?;
        Some(serde_json::from_str::<Value>(&text).unwrap()["peer"].take())
    }

    pub fn inject(&self, names: &[String], fault: Fault) {
        names.iter().for_each(|name| admin::inject(&self.data(name), fault.clone()).unwrap());
    }

    /// Stops every peer, and checks all the histories from their first commits.
    pub fn stop_and_audit(mut self, fills: u64) {
        fs::create_dir(self.network.path("peers")).unwrap();
        for name in everyone() {
            let link = format!("peers/{}", self.status(&name).unwrap()["peer"]);
            std::os::unix::fs::symlink(self.data(&name), self.network.path(&link)).unwrap();
        }
        for name in everyone() {
            assert_eq!(self.network.stop(&name, "TERM"), Some(0));
        }
        let audit = self.newer("audit .");
        assert!(audit.contains(&format!(" {fills} fills, 0 open fills")), "{audit}");
    }
}
