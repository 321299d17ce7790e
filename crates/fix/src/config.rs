//! The gateway's config file.

use anyhow::{Context, Result, ensure};
use harbourline_link::roster_file;
use harbourline_types::{Account, Genesis};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

/// A process that is dying holds the lock on `data_dir` for far less than all these.
const LOCK_TRIES: u32 = 50;
const LOCK_GAP: Duration = Duration::from_millis(20);

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub genesis: PathBuf,
    pub listen: SocketAddr,
    /// Holds a journal for each session.
    pub data_dir: PathBuf,
    #[serde(default = "Config::default_comp_id")]
    pub comp_id: String,
    /// The seats of the only brokers to use, such as `BTC/0`. With none, it uses any.
    #[serde(default)]
    pub brokers: Vec<String>,
    /// By the client's SenderCompID.
    pub sessions: BTreeMap<String, SessionConfig>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct SessionConfig {
    /// With no key the session cannot trade, and gets a copy of each of `account`'s trades.
    pub key: Option<PathBuf>,
    /// The owner, unless that is the key's own account.
    pub account: Option<Account>,
    /// For a drop copy: a key that `account` has granted, with which it reads.
    pub viewing_key: Option<PathBuf>,
    pub password: Option<String>,
    pub cancel_on_disconnect: bool,
    /// Marks its gtc and post-only orders as a maker's quotes, as [`harbourline_client::Options::quote`].
    pub quotes: bool,
}

impl Config {
    pub fn default_comp_id() -> String {
        "HARBOURLINE".into()
    }

    /// Relative paths start from the file.
    pub fn load(path: &Path) -> Result<Config> {
        let read = || anyhow::Ok(toml::from_str::<Config>(&fs::read_to_string(path)?)?);
        let mut config = read().with_context(|| format!("reading {}", path.display()))?;
        let keys = config
            .sessions
            .values_mut()
            .flat_map(|it| [&mut it.key, &mut it.viewing_key])
            .flatten();
        for each in keys.chain([&mut config.genesis, &mut config.data_dir]) {
            *each = path.parent().unwrap_or(path).join(&*each);
        }
        Ok(config)
    }

    pub(crate) fn read_genesis(&self) -> Result<Arc<Genesis>> {
        let read = || anyhow::Ok(Genesis::from_json(&fs::read_to_string(&self.genesis)?)?);
        Ok(Arc::new(read().with_context(|| format!("reading {}", self.genesis.display()))?))
    }

    pub(crate) fn client(&self, genesis: &Genesis) -> Result<harbourline_client::Config> {
        let seats = self.brokers.iter().map(|name| harbourline_link::parse_seat(genesis, name));
        let brokers = seats.collect::<Result<_, _>>().context("brokers")?;
        let roster_file = Some(roster_file::beside(&self.genesis));
        Ok(harbourline_client::Config { brokers, roster_file, ..Default::default() })
    }

    pub(crate) fn journal(&self, session: &str) -> PathBuf {
        self.data_dir.join(format!("{session}.journal"))
    }

    /// The name and key of each session whose orders must not outlast its client.
    pub(crate) fn guarded_sessions(&self) -> impl Iterator<Item = (&str, &Path)> {
        let guarded = self.sessions.iter().filter(|(_, session)| session.cancel_on_disconnect);
        guarded.filter_map(|(name, session)| Some((&**name, session.key.as_deref()?)))
    }

    /// Keeps other gateways out of `data_dir` while the file is open.
    pub(crate) fn lock(&self) -> Result<File> {
        let lock = File::open(&self.data_dir)?;
        let take = |_| lock.try_lock().inspect_err(|_| std::thread::sleep(LOCK_GAP)).is_ok();
        ensure!((0..LOCK_TRIES).any(take), "another gateway uses {}", self.data_dir.display());
        Ok(lock)
    }

    pub(crate) fn check(&self, is_test_network: bool) -> Result<()> {
        ensure!(!self.sessions.is_empty(), "the config has no sessions");
        for name in self.sessions.keys().chain([&self.comp_id]) {
            let is_plain = |c: char| c.is_ascii_alphanumeric() || "-_.".contains(c);
            let is_name = !name.is_empty() && name.chars().all(is_plain);
            ensure!(is_name, "the CompID {name:?} may have only letters, digits, '-', '_' and '.'");
        }
        for (name, session) in &self.sessions {
            let has_both = session.key.is_some() && session.viewing_key.is_some();
            ensure!(!has_both, "{name} has a key, so it needs no viewing_key");
            let is_empty = session.password.as_ref().is_some_and(String::is_empty);
            ensure!(!is_empty, "{name} has an empty password, which would let anyone in");
            // Loopback alone keeps out neither a tunnel's callers nor this machine's other users.
            let may_be_open = is_test_network && self.listen.ip().is_loopback();
            ensure!(
                session.password.is_some() || may_be_open,
                "{name} needs a password: set one in [sessions.{name}], and have its client send it in tag 554"
            );
        }
        Ok(())
    }
}

#[test]
fn a_session_that_others_can_reach_needs_a_password_with_something_in_it() {
    let check = |password: &str| {
        let head = "genesis = 'g'\ndata_dir = 'd'\nlisten = '0.0.0.0:1'\n[sessions.A]\nkey = 'k'\n";
        toml::from_str::<Config>(&format!("{head}{password}")).unwrap().check(true).is_ok()
    };
    assert_eq!(["", "password = ''", "password = 'x'"].map(check), [false, false, true]);
}

#[test]
fn only_a_test_network_on_loopback_does_without_passwords() {
    let text = "genesis = 'g'\ndata_dir = 'd'\nlisten = '127.0.0.1:1'\nsessions.A.key = 'k'";
    let config = toml::from_str::<Config>(text).unwrap();
    assert_eq!([false, true].map(|is_test| config.check(is_test).is_ok()), [false, true]);
}
