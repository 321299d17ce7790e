//! Runs `harbourline replay` as a user would.
#![allow(dead_code)] // Each test file uses a part.

use std::fs;
use std::path::PathBuf;
use std::process::{Child, Command, Output, Stdio};

use serde_json::Value;
use tempfile::TempDir;

pub const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../examples/one-fill.jsonl");

pub fn harbourline() -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_harbourline"));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

/// Everything that a command printed.
pub fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stdout[..], &output.stderr].concat()).into_owned()
}

#[track_caller]
pub fn assert_succeeded(output: &Output) {
    assert!(output.status.success(), "{}", printed(output));
}

/// A folder for one replay's data and results.
pub struct Run(TempDir);

impl Run {
    pub fn new() -> Run {
        Run(TempDir::new().unwrap())
    }

    /// Replays `trace`, which must end with everything answered, settled and audited.
    #[track_caller]
    pub fn of(trace: &str) -> Run {
        let run = Run::new();
        assert_succeeded(&run.start(trace, &[]).wait_with_output().unwrap());
        run.assert_clean();
        run
    }

    pub fn start(&self, trace: &str, more: &[&str]) -> Child {
        let mut command = harbourline();
        command.args(["replay", trace]).args(more);
        command.args(["--node-program", env!("CARGO_BIN_EXE_harbourline-node")]);
        for name in ["dir", "report", "balances"] {
            command.arg(format!("--{name}")).arg(self.path(name));
        }
        command.spawn().unwrap()
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn json(&self, name: &str) -> Value {
        serde_json::from_slice(&fs::read(self.path(name)).unwrap()).unwrap()
    }

    /// The report's number at `pointer`, such as `/tags/taker/filled`.
    #[track_caller]
    pub fn count(&self, pointer: &str) -> u64 {
        self.json("report").pointer(pointer).and_then(Value::as_u64).expect(pointer)
    }

    #[track_caller]
    pub fn assert_clean(&self) {
        assert_eq!(self.json("report")["audit"], "ok");
        assert_eq!((self.count("/unanswered"), self.count("/open_fills")), (0, 0));
        assert_eq!(self.processes(), 0);
    }

    /// How many processes have this folder on their command line.
    pub fn processes(&self) -> usize {
        let folder = self.0.path().file_name().unwrap().to_str().unwrap();
        let processes = fs::read_dir("/proc").unwrap().flatten();
        let commands =
            processes.flat_map(|process| fs::read_to_string(process.path().join("cmdline")));
        commands.filter(|command| command.contains(folder)).count()
    }
}
