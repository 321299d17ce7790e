//! The config file.

use anyhow::{Context, Result, ensure};
use harbourline_peer::Tuning;
use harbourline_types::{MAX_AUDITORS, PublicKey};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::fs;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use toml::Value;

/// What `node.toml` says. Relative paths in the file start from its directory.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// The network's `genesis.json`, with `opening.bin` beside it.
    pub genesis: PathBuf,
    pub key: PathBuf,
    pub data_dir: PathBuf,
    /// What `asset propose` wrote, if this peer's group joined after the founding.
    pub asset: Option<PathBuf>,
    /// Such as `BTC/2`. Needed only if the genesis file does not have the key.
    pub seat: Option<String>,
    /// By default, the port of the seat's published address.
    pub listen: Option<SocketAddr>,
    /// Where the HTTP API is served, if anywhere.
    pub http: Option<SocketAddr>,
    /// Where the peer's status and metrics are served, if anywhere.
    pub http_admin: Option<SocketAddr>,
    /// Other machines whose `X-Forwarded-For` is believed.
    #[serde(default)]
    pub http_proxies: Vec<IpAddr>,
    /// Whether this member would let anyone read the group's accounts and whole commits.
    #[serde(default)]
    pub public_accounts: bool,
    /// The keys that it would let do so.
    #[serde(default)]
    pub auditors: Vec<PublicKey>,
    /// By default all history is kept.
    pub history_retention_mb: Option<u32>,
    /// A directory on other storage, to which older history is moved.
    pub history_archive: Option<PathBuf>,
    /// With an archive, how much of the newest history stays in the data directory.
    #[serde(default = "default_history_local_mb")]
    pub history_local_mb: u32,
    /// By default a quarter of the file system, up to 1 GiB.
    pub disk_reserve_mb: Option<u32>,
    #[serde(default = "default_log_level")]
    pub log_level: String,
    /// Where to dial in place of a member's published address.
    #[serde(default)]
    pub addresses: BTreeMap<String, String>,
    #[serde(default)]
    pub limits: Limits,
    #[serde(default)]
    pub http_limits: harbourline_api::Limits,
    #[serde(default)]
    #[serde(deserialize_with = "crate::retired::tuning")]
    pub tuning: Tuning,
}

fn default_history_local_mb() -> u32 {
    1024
}

fn default_log_level() -> String {
    "info".into()
}

/// Bounds on what clients can make a peer hold. Other peers never count against them.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Limits {
    /// Client connections.
    pub sessions: usize,
    /// Client connections from one IPv4 address or IPv6 /64, except this machine.
    pub sessions_per_address: usize,
    /// Unsent and half-received frames of all clients. Past it, those that hold most are dropped.
    pub session_buffers_mb: u32,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits { sessions: 4096, sessions_per_address: 256, session_buffers_mb: 128 }
    }
}

/// Each setting, what it is for, and an example to show if it is not set.
const NOTES: &[(&str, &str, &str)] = &[
    ("genesis", "The network. opening.bin must lie beside it.", ""),
    ("key", "This peer's key file. Keep it outside the data directory.", ""),
    ("data_dir", "The log, checkpoints and history.", ""),
    ("asset", "Needed only by a member of a group that joined later.", "\"asset.json\""),
    ("seat", "Needed only by a member that replaced another.", "\"BTC/2\""),
    ("listen", "For peers and clients. Default: the published port.", "\"0.0.0.0:7400\""),
    ("http", "The HTTP API and the web page. Default: not served.", "\"127.0.0.1:8400\""),
    (
        "http_admin",
        "Metrics and status; keep it private. Default: not served.",
        "\"127.0.0.1:9400\"",
    ),
    ("http_proxies", "The addresses of TLS proxies that run on other machines.", ""),
    ("public_accounts", "Once three members set this, anyone may read this asset's accounts.", ""),
    ("auditors", "Keys that may read all of this asset, once three members list them.", ""),
    ("history_retention_mb", "Certified history to keep. Default: all.", "500000"),
    (
        "history_archive",
        "Other storage, to move older history to. Default: none.",
        "\"/mnt/archive\"",
    ),
    ("history_local_mb", "With an archive, the newest history to keep in data_dir.", ""),
    (
        "disk_reserve_mb",
        "Free space to keep for cancels. Default: a quarter of the disk, up to 1024.",
        "4096",
    ),
    ("log_level", "error, warn, info or debug. Logs are JSON lines on standard error.", ""),
];

const TABLES: [(&str, &str); 4] = [
    (
        "addresses",
        "Where to dial in place of a published address: \"a.example:7400\" = \"10.0.0.5:7400\"",
    ),
    ("limits", "Client connections in all and from one address, and the memory for their frames."),
    ("http_limits", "What callers of the HTTP API may cost. See docs/api.md."),
    ("tuning", "How this peer paces its work. The defaults suit most machines."),
];

impl Config {
    /// A config with every default.
    pub fn new(
        genesis: impl Into<PathBuf>,
        key: impl Into<PathBuf>,
        data_dir: impl Into<PathBuf>,
    ) -> Config {
        Config {
            genesis: genesis.into(),
            key: key.into(),
            data_dir: data_dir.into(),
            asset: None,
            seat: None,
            listen: None,
            http: None,
            http_admin: None,
            http_proxies: Vec::new(),
            public_accounts: false,
            auditors: Vec::new(),
            history_retention_mb: None,
            history_archive: None,
            history_local_mb: default_history_local_mb(),
            disk_reserve_mb: None,
            log_level: default_log_level(),
            addresses: BTreeMap::new(),
            limits: Limits::default(),
            http_limits: Default::default(),
            tuning: Tuning::default(),
        }
    }

    /// Reads a config file.
    pub fn load(path: &Path) -> Result<Config> {
        Config::load_for(path, false)
    }

    /// If a later program has accepted the file, the settings that this one lacks are passed over.
    pub(crate) fn load_for(path: &Path, is_accepted: bool) -> Result<Config> {
        let read = || {
            let text = fs::read_to_string(path)?;
            if !is_accepted {
                return toml::from_str::<Config>(&text)?.checked();
            }
            let (mut given, known) =
                (text.parse::<toml::Table>()?, toml::Table::try_from(Config::new("", "", ""))?);
            given.retain(|key, value| {
                key == "addresses"
                    || NOTES.iter().any(|note| note.0 == key)
                    || keep_known(value, known.get(key))
            });
            given.try_into::<Config>()?.checked()
        };
        let mut config = read().with_context(|| format!("config file {}", path.display()))?;
        let base = path.parent().unwrap_or(Path::new(""));
        let own = [&mut config.key, &mut config.data_dir];
        for path in own.into_iter().chain(&mut config.history_archive) {
            *path = base.join(&path);
        }
        for path in [&mut config.genesis].into_iter().chain(&mut config.asset) {
            *path = find_shared(base, path);
        }
        Ok(config)
    }

    fn checked(self) -> Result<Config> {
        ensure!(
            self.history_retention_mb != Some(0),
            "history_retention_mb = 0 would delete all history; to keep it all, remove the setting"
        );
        ensure!(
            self.auditors.len() <= MAX_AUDITORS,
            "at most {MAX_AUDITORS} auditors can be named"
        );
        Ok(self)
    }

    /// Writes [`Config::to_toml`] to a file.
    pub fn save(&self, path: &Path) -> Result<()> {
        fs::write(path, self.to_toml()?).with_context(|| format!("writing {}", path.display()))
    }

    /// The file's text, with a comment on each setting. Those left at their defaults are
    /// commented out, so that they follow the defaults of later versions.
    pub fn to_toml(&self) -> Result<String> {
        let values = toml::Table::try_from(self)?;
        let defaults = toml::Table::try_from(Config::new("", "", ""))?;
        let mut text = "# One Harbourline peer. Relative paths start from this file.\n".to_owned();
        for &(key, note, example) in NOTES {
            let setting = values.get(key).map(|value| line(key, value, defaults.get(key)));
            let setting = setting.unwrap_or_else(|| format!("# {key} = {example}\n"));
            text += &format!("\n# {note}\n{setting}");
        }
        for (table, note) in TABLES {
            text += &format!("\n# {note}\n{}", section(table, &values[table], defaults.get(table)));
        }
        Ok(text)
    }
}

/// A firm's peers share the network's files in one folder, but a peer that is installed by itself has
/// copies beside its config. A wrong one is refused, since it would not hold this peer's key or disk.
fn find_shared(base: &Path, named: &Path) -> PathBuf {
    let (path, beside) = (base.join(named), named.file_name().map(|name| base.join(name)));
    beside.filter(|beside| named.is_relative() && !path.exists() && beside.exists()).unwrap_or(path)
}

/// Cuts `value` down to the settings that `known` has, and says whether it is known itself.
fn keep_known(value: &mut Value, known: Option<&Value>) -> bool {
    if let Some((table, known)) = value.as_table_mut().zip(known) {
        table.retain(|key, value| keep_known(value, known.get(key)));
    }
    known.is_some()
}

fn line(key: &str, value: &Value, default: Option<&Value>) -> String {
    let mark = if default == Some(value) { "# " } else { "" };
    let bare = key.chars().all(|c| c.is_ascii_alphanumeric() || c == '_');
    let key = if bare { key.into() } else { Value::from(key).to_string() };
    format!("{mark}{key} = {value}\n")
}

/// A table's own settings, and then the tables inside it.
fn section(name: &str, table: &Value, defaults: Option<&Value>) -> String {
    let (mut own, mut inner) = (format!("[{name}]\n"), String::new());
    for (key, value) in table.as_table().into_iter().flatten() {
        let default = defaults.and_then(|defaults| defaults.get(key));
        if value.is_table() {
            inner += &format!("\n{}", section(&format!("{name}.{key}"), value, default));
        } else {
            own += &line(key, value, default);
        }
    }
    own + &inner
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_saved_config_reads_back_with_paths_from_its_directory() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        let mut config = Config::new("genesis.json", "/keys/a \"b\"", "data");
        (config.seat, config.history_retention_mb) = (Some("BTC/1".into()), Some(5));
        config.asset = Some("/asset.json".into());
        (config.listen, config.http) = ("[::1]:1".parse().ok(), "127.0.0.1:2".parse().ok());
        (config.log_level, config.limits.sessions) = ("warn".into(), 7);
        config.addresses.insert("a.example:1".into(), "10.0.0.5:1".into());
        config.tuning.links.tick_us += 1;
        config.save(&path).unwrap();

        config.genesis = directory.path().join("genesis.json");
        config.data_dir = directory.path().join("data");
        assert_eq!(format!("{:?}", Config::load(&path).unwrap()), format!("{config:?}"));
    }

    #[test]
    fn a_retention_of_zero_is_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        Config { history_retention_mb: Some(0), ..Config::new("g", "k", "d") }.save(&path).unwrap();
        let refusal = format!("{:#}", Config::load(&path).unwrap_err());
        assert!(refusal.contains("would delete all history"), "{refusal}");
    }

    #[test]
    fn windows_text_is_read_and_a_misspelt_setting_is_named() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.toml");
        let text = Config::new("g", "k", "d").to_toml().unwrap();
        fs::write(&path, format!("\u{feff}{}", text.replace('\n', "\r\n"))).unwrap();
        Config::load(&path).unwrap();
        fs::write(&path, format!("lisen = 1\n{text}")).unwrap();
        assert!(
            format!("{:#}", Config::load(&path).unwrap_err()).contains("unknown field `lisen`")
        );
    }
}
