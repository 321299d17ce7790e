//! The real QuickFIX as a client, with its data dictionary's validation on.

use serde_json::Value;
use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::{LazyLock, mpsc};
use std::time::Duration;

static PROGRAM: LazyLock<PathBuf> = LazyLock::new(|| {
    let program = Path::new(env!("CARGO_TARGET_TMPDIR")).join("quickfix-client");
    let mut compiler = Command::new("c++");
    compiler.args(["-std=c++14", "-w", "tests/fix/client.cpp", "-lquickfix", "-lpthread", "-o"]);
    assert!(compiler.arg(&program).status().unwrap().success(), "install libquickfix-dev");
    program
});

static DICTIONARY: LazyLock<PathBuf> = LazyLock::new(|| {
    let asked = ["metadata", "--format-version", "1", "--filter-platform", "host-tuple"];
    let listing = Command::new(env!("CARGO")).args(asked).output().unwrap().stdout;
    let listing: Value = serde_json::from_slice(&listing).unwrap();
    let mut packages = listing["packages"].as_array().unwrap().iter();
    let package = packages.find(|package| package["name"] == "hotfix-dictionary").unwrap();
    let manifest = Path::new(package["manifest_path"].as_str().unwrap());
    manifest.with_file_name("src/resources/quickfix/FIX-4.4.xml")
});

/// A message as the client prints it.
#[derive(Clone, Debug)]
pub struct Seen(pub String);

impl Seen {
    pub fn get(&self, tag: u32) -> &str {
        let prefix = format!("{tag}=");
        self.0.split('|').find_map(|field| field.strip_prefix(&prefix)).unwrap_or_default()
    }

    /// Whether it has each of the `|`-separated fields.
    pub fn has(&self, fields: &str) -> bool {
        fields.split('|').all(|field| self.0.split('|').any(|own| own == field))
    }
}

pub struct QuickFix {
    settings: PathBuf,
    process: Child,
    lines: mpsc::Receiver<String>,
    /// All that it has received, through any number of runs.
    pub seen: Vec<Seen>,
}

impl QuickFix {
    pub fn log_on(dir: &Path, address: &str, name: &str) -> QuickFix {
        let (host, port) = address.trim().split_once(':').unwrap();
        let (settings, store) = (dir.join(format!("{name}.cfg")), dir.join("quickfix"));
        let text = format!(
            "[DEFAULT]\nReconnectInterval=1\n[SESSION]\nConnectionType=initiator\nBeginString=FIX.4.4\n\
             SenderCompID={name}\nTargetCompID=HARBOURLINE\nSocketConnectHost={host}\n\
             SocketConnectPort={port}\nSocketNodelay=Y\nHeartBtInt=10\nStartTime=00:00:00\n\
             EndTime=00:00:00\nUseDataDictionary=Y\nDataDictionary={}\nFileStorePath={}\n",
            DICTIONARY.display(),
            store.display(),
        );
        std::fs::write(&settings, text).unwrap();
        let (process, lines) = start(&settings);
        let mut client = QuickFix { settings, process, lines, seen: Vec::new() };
        client.expect("35=A");
        client
    }

    pub fn kill(&mut self) {
        self.process.kill().unwrap();
        self.process.wait().unwrap();
        self.seen.extend(self.lines.iter().map(Seen));
    }

    pub fn restart(&mut self) {
        (self.process, self.lines) = start(&self.settings);
        self.until("35=A");
    }

    pub fn send(&mut self, fields: &str) {
        writeln!(self.process.stdin.as_ref().unwrap(), "{fields}").unwrap();
    }

    pub fn next(&mut self) -> Seen {
        let line = self.lines.recv_timeout(Duration::from_secs(60));
        let seen =
            Seen(line.unwrap_or_else(|_| panic!("nothing came after {:?}", self.seen.last())));
        assert!(!seen.has("35=3|56=HARBOURLINE"), "QuickFIX rejected a message: {seen:?}");
        self.seen.push(seen.clone());
        seen
    }

    /// The next message, which must have these fields.
    #[track_caller]
    pub fn expect(&mut self, fields: &str) -> Seen {
        let seen = self.next();
        assert!(seen.has(fields), "expected {fields} in {seen:?}");
        seen
    }

    pub fn until(&mut self, fields: &str) -> Seen {
        std::iter::repeat_with(|| self.next()).find(|seen| seen.has(fields)).unwrap()
    }

    /// The reports with these fields, by ExecID. QuickFIX may show one again if it is killed before
    /// it has counted it, but none may come under two numbers.
    pub fn reports(&self, fields: &str) -> HashMap<&str, &Seen> {
        let mut reports = HashMap::new();
        for seen in self.seen.iter().filter(|seen| seen.has(fields)) {
            let first = *reports.entry(seen.get(17)).or_insert(seen);
            assert_eq!(first.get(34), seen.get(34), "reported twice: {seen:?}");
        }
        reports
    }
}

fn start(settings: &Path) -> (Child, mpsc::Receiver<String>) {
    let mut command = Command::new(&*PROGRAM);
    let mut process =
        command.arg(settings).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    let (output, (sender, lines)) =
        (BufReader::new(process.stdout.take().unwrap()), mpsc::channel());
    std::thread::spawn(move || {
        output.lines().map_while(Result::ok).try_for_each(|line| sender.send(line))
    });
    (process, lines)
}

impl Drop for QuickFix {
    fn drop(&mut self) {
        _ = self.process.kill();
        _ = self.process.wait();
    }
}
