//! The gateway's config file.

use anyhow::{Context, Result, ensure};
use harbourline_types::Account;
use serde::Deserialize;
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub genesis: PathBuf,
    pub listen: SocketAddr,
    /// Holds a journal for each session.
    pub data_dir: PathBuf,
    #[serde(default = "Config::default_comp_id")]
    pub comp_id: String,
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
}

impl Config {
    pub fn default_comp_id() -> String {
        "HARBOURLINE".into()
    }

    /// Relative paths start from the file.
    pub fn load(path: &Path) -> Result<Config> {
        let read = || anyhow::Ok(toml::from_str::<Config>(&std::fs::read_to_string(path)?)?);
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

    pub(crate) fn check(&self) -> Result<()> {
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
            let is_guarded = session.password.is_some() || self.listen.ip().is_loopback();
            ensure!(is_guarded, "{name} needs a password, since other machines can connect");
        }
        Ok(())
    }
}

#[test]
fn a_session_that_others_can_reach_needs_a_password_with_something_in_it() {
    let check = |password: &str| {
        let head = "genesis = 'g'\ndata_dir = 'd'\nlisten = '0.0.0.0:1'\n[sessions.A]\nkey = 'k'\n";
        toml::from_str::<Config>(&format!("{head}{password}")).unwrap().check().is_ok()
    };
    assert_eq!(["", "password = ''", "password = 'x'"].map(check), [false, false, true]);
}
