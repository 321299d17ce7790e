//! A caller of `harbourline dev`'s HTTP API that holds every answer against the OpenAPI description
//! and against its own evidence.
#![allow(dead_code, unused_imports, reason = "each test file uses a part")]

mod description;
mod evidence;
mod socket;

pub use socket::Socket;

use base64::prelude::*;
use description::Description;
use harbourline_types::{Genesis, fixture};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::{Value, json};
use std::process::{Child, Command, Output, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_harbourline");
pub const PATIENCE: Duration = Duration::from_secs(90);

/// Traders 0 to 2 each start with 100 BTC, 10,000,000 EUR and 1,000 GOLD.
pub struct Api {
    process: Child,
    /// Peers that were started again.
    restarted: Vec<Child>,
    pub dir: tempfile::TempDir,
    pub urls: Vec<String>,
    pub genesis: Arc<Genesis>,
    pub description: Description,
    agent: ureq::Agent,
}

impl Drop for Api {
    /// The peers die with their parent.
    fn drop(&mut self) {
        for process in self.restarted.iter_mut().chain([&mut self.process]) {
            drop(process.kill().and_then(|()| process.wait()));
        }
    }
}

/// Asks until there is something, such as the maker's settlement, which follows the taker's answer.
#[track_caller]
pub fn once<T>(mut find: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + PATIENCE;
    loop {
        if let Some(found) = find() {
            return found;
        }
        assert!(Instant::now() < deadline, "it did not happen");
        std::thread::sleep(Duration::from_millis(25));
    }
}

pub fn account(trader: u64) -> String {
    fixture::trader_key(trader).public().to_string()
}

pub fn items(list: &Value) -> &[Value] {
    list.as_array().unwrap_or_else(|| panic!("{list} is not a list"))
}

/// One field of each item.
pub fn column(list: &Value, field: &str) -> Value {
    items(list).iter().map(|item| item[field].clone()).collect()
}

/// A gtc order for BTC/EUR, with `changes`.
pub fn order(side: &str, size: &str, price: &str, changes: Value) -> Value {
    let mut order =
        json!({ "type": "place", "market": "BTC/EUR", "side": side, "size": size, "price": price });
    order.as_object_mut().unwrap().extend(changes.as_object().unwrap().clone());
    order
}

impl Api {
    pub fn start() -> Api {
        Api::start_with(&[])
    }

    pub fn start_with(flags: &[&str]) -> Api {
        Api::start_by(Command::new(PROGRAM), flags)
    }

    fn start_by(mut command: Command, flags: &[&str]) -> Api {
        let dir = tempfile::tempdir().unwrap();
        command.args(["dev", "--dir", "net"]).args(flags).current_dir(&dir).stdout(Stdio::null());
        let process = command.spawn().unwrap();
        let read = |name: &str| std::fs::read_to_string(dir.path().join("net").join(name)).ok();
        let urls = once(|| read("http.txt"));
        let genesis = Arc::new(Genesis::from_json(&read("genesis.json").unwrap()).unwrap());
        let config = ureq::Agent::config_builder().http_status_as_error(false).proxy(None);
        let agent = config.timeout_global(Some(PATIENCE)).build().into();
        let urls = urls.lines().map(str::to_owned).collect();
        Api {
            process,
            restarted: vec![],
            dir,
            urls,
            genesis,
            description: Description::load(),
            agent,
        }
    }

    pub fn command(&self, arguments: &[&str]) -> Output {
        Command::new(PROGRAM).args(arguments).current_dir(&self.dir).output().unwrap()
    }

    /// Signals one of this network's peers.
    pub fn signal(&self, peer: usize, signal: Signal) {
        kill_process(Pid::from_raw(self.pid(peer)).unwrap(), signal).unwrap();
    }

    /// The most memory that a peer has had so far.
    pub fn peak_memory_mb(&self, peer: usize) -> u64 {
        let status = std::fs::read_to_string(format!("/proc/{}/status", self.pid(peer))).unwrap();
        let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<u64>().unwrap() / 1024
    }

    fn pid(&self, peer: usize) -> i32 {
        let threads = std::fs::read_dir(format!("/proc/{}/task", self.process.id())).unwrap();
        let lists = threads.flat_map(|task| std::fs::read_to_string(task?.path().join("children")));
        let children = lists.collect::<Vec<_>>().join(" ");
        let is_it = |pid: &&str| {
            let line = std::fs::read_to_string(format!("/proc/{pid}/cmdline"));
            line.is_ok_and(|line| line.contains(&format!("/{peer}.toml")))
        };
        children.split_whitespace().find(is_it).unwrap().parse().unwrap()
    }

    /// Stops a peer, and starts it with a changed config.
    pub fn restart(&mut self, peer: usize, change: impl FnOnce(&mut harbourline_node::Config)) {
        let path = self.dir.path().join(format!("net/setup/{peer}.toml"));
        let mut config = harbourline_node::Config::load(&path).unwrap();
        change(&mut config);
        config.save(&path).unwrap();
        self.signal(peer, Signal::KILL);
        once(|| self.try_call(peer, "/health", None).is_none().then_some(()));
        let mut command = Command::new(PROGRAM);
        command.args(["node", "--die-with-parent", "--config"]).arg(path).stderr(Stdio::null());
        self.restarted.push(command.spawn().unwrap());
        once(|| self.try_call(peer, "/ready", None).filter(|(status, _)| *status == 200));
    }

    /// The status and the body, or `None` if the broker cannot be reached. A body makes it a POST.
    pub fn try_call(
        &self,
        broker: usize,
        path: &str,
        body: Option<&Value>,
    ) -> Option<(u16, Value)> {
        let url = format!("{}{path}", self.urls[broker]);
        let response = match body {
            Some(body) => self.agent.post(url).send(body.to_string()),
            None => self.agent.get(url).call(),
        };
        let (head, mut content) = response.ok()?.into_parts();
        let (status, kind) = (head.status.as_u16(), content.mime_type().unwrap().to_owned());
        let bytes = content.with_config().read_to_vec().ok()?;
        let answer = match &*kind {
            "application/json" => serde_json::from_slice(&bytes).unwrap(),
            _ => String::from_utf8_lossy(&bytes).into(),
        };
        self.description.check_call(path, body, (status, &kind), &answer);
        if !path.contains("evidence=false") {
            let nonce = path.split_once("nonce=").map(|(_, rest)| rest);
            evidence::check(&self.genesis, &answer, nonce, !path.starts_with("/v1/commits"));
        }
        Some((status, answer))
    }

    #[track_caller]
    pub fn call(&self, broker: usize, path: &str, body: Option<&Value>) -> Value {
        let (status, answer) = self.try_call(broker, path, body).expect("the broker is up");
        assert_eq!(status, 200, "{path}: {answer}");
        answer
    }

    #[track_caller]
    pub fn get(&self, path: &str) -> Value {
        self.call(1, path, None)
    }

    /// The body for `/v1/requests`.
    #[track_caller]
    pub fn sign(&self, signer: u64, draft: Value) -> Value {
        self.sign_at(1, signer, draft)
    }

    #[track_caller]
    pub fn sign_at(&self, broker: usize, signer: u64, draft: Value) -> Value {
        let prepared = self.call(broker, "/v1/prepare", Some(&draft));
        let message = BASE64_STANDARD.decode(prepared["message"].as_str().unwrap()).unwrap();
        let signature = fixture::trader_key(signer).sign(&message);
        json!({ "request": prepared["request"], "signature": signature })
    }

    #[track_caller]
    pub fn submit(&self, broker: usize, signed: &Value) -> Value {
        self.call(broker, "/v1/requests", Some(signed))["answers"].take()
    }

    /// The answer to one action, which implies its asset.
    #[track_caller]
    pub fn act(&self, trader: u64, action: Value) -> Value {
        let signed = self.sign(trader, json!({ "owner": account(trader), "actions": [action] }));
        self.submit(1, &signed)[0].take()
    }

    /// Every item of a paged list.
    #[track_caller]
    pub fn pages(&self, path: &str, list: &str, cursor: &str) -> Value {
        let mut page = self.get(path);
        let mut all = items(&page[list]).to_vec();
        while !page["next"].is_null() {
            let next = page["next"].to_string();
            page = self.get(&format!("{path}&{cursor}={}", next.trim_matches('"')));
            all.extend_from_slice(items(&page[list]));
        }
        all.into()
    }
}
