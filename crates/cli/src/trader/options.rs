//! The options that several commands share.

use super::report::Report;
use super::sent;
use anyhow::{Context, Result, bail};
use clap::Args;
use harbourline_client::{Client, Config, Error, Everywhere, Trader};
use harbourline_link::{keyfile, roster_file, verified_list};
use harbourline_types::{Account, Genesis, GroupId, Millis};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

const USUAL_KEY: &str = "trader.key";
const HEADING: &str = "Common options";
/// Longer than any use, and short enough that no sum of times overflows.
const LONGEST: Duration = Duration::from_secs(100 * 365 * 86_400);

/// Reads a duration such as `500ms`, `30s` or `2h`.
pub fn duration(text: &str) -> Result<Duration, String> {
    let days = jiff::SpanRelativeTo::days_are_24_hours();
    let parsed = text.parse::<jiff::Span>().and_then(|span| span.to_duration(days));
    let parsed = parsed.ok().and_then(|duration| Duration::try_from(duration).ok());
    let usable = |duration: &Duration| (Duration::from_millis(1)..=LONGEST).contains(duration);
    parsed
        .filter(usable)
        .ok_or_else(|| "expected a duration such as 500ms, 30s, 5m, 48h or 90d".into())
}

/// Reads a date or a time, which is in UTC unless it ends in an offset.
pub fn time(text: &str) -> Result<Millis, String> {
    // Read as a civil time, a text with an offset or a zone's name would silently lose it.
    let in_utc = || {
        let civil = text.parse::<jiff::civil::DateTime>().ok().filter(|_| !text.contains('['))?;
        jiff::tz::Offset::UTC.to_timestamp(civil).ok()
    };
    let stamp = text.parse::<jiff::Timestamp>().ok().or_else(in_utc);
    let expected = "expected a time such as 2027-01-31, 2027-01-31T09:30 or 2027-01-31T09:30+01:00";
    Ok(stamp.ok_or(expected)?.as_millisecond().max(0) as Millis)
}

#[derive(Args)]
pub struct Offline {
    /// The network's genesis file
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_GENESIS", default_value = "genesis.json", help_heading = HEADING)]
    genesis: PathBuf,
    /// Print JSON, with amounts as decimal strings
    #[arg(long, help_heading = HEADING)]
    json: bool,
}

impl Offline {
    pub fn genesis(&self) -> Result<Arc<Genesis>> {
        let genesis = harbourline_node::load_genesis(&self.genesis);
        let genesis =
            genesis.context("no network (give --genesis or set HARBOURLINE_GENESIS)")?.into();
        // For the assets that have joined. Whatever needs the roster itself reports a fault in it.
        _ = roster_file::load(&self.roster_file(), &genesis);
        Ok(genesis)
    }

    pub fn beside_genesis(&self, name: &str) -> PathBuf {
        self.genesis.with_file_name(name)
    }

    /// Where the handovers that have been seen since the genesis file are kept.
    pub fn roster_file(&self) -> PathBuf {
        roster_file::beside(&self.genesis)
    }

    /// Where the saved files that present members have stood behind are listed.
    pub fn verified_list(&self) -> PathBuf {
        verified_list::beside(&self.genesis)
    }

    pub fn print(&self, report: Report) -> Result<()> {
        sent::report(report, self.json)
    }
}

/// The way to the network.
#[derive(Args)]
pub struct Route {
    /// The only brokers to use, such as BTC/0,EUR/1; the next takes over if one fails [default: any]
    #[arg(long, value_name = "ASSET/SEAT", env = "HARBOURLINE_BROKER", value_delimiter = ',', help_heading = HEADING)]
    broker: Vec<String>,
    /// Any running peer, to learn from it where the members are now
    #[arg(long, value_name = "HOST:PORT", env = "HARBOURLINE_PEER", value_delimiter = ',', help_heading = HEADING)]
    peer: Vec<String>,
}

impl Route {
    pub fn config(&self, genesis: &Genesis, genesis_file: &Path) -> Result<Config> {
        let broker = |name: &String| harbourline_node::parse_seat(genesis, name);
        let brokers = self.broker.iter().map(broker).collect::<Result<_>>()?;
        let (seeds, roster_file) = (self.peer.clone(), Some(roster_file::beside(genesis_file)));
        Ok(Config { brokers, seeds, roster_file, ..Config::default() })
    }
}

#[derive(Args)]
pub struct Online {
    #[command(flatten)]
    pub offline: Offline,
    #[command(flatten)]
    pub signer: Signer,
    #[command(flatten)]
    route: Route,
    /// How long to wait for each answer [default: 10s for a read, 30s for an action, or 9s if a group is cut off]
    #[arg(long, value_name = "DURATION", value_parser = duration, help_heading = HEADING)]
    timeout: Option<Duration>,
}

impl Online {
    pub async fn connect(&self) -> Result<(Client, Arc<Genesis>)> {
        let genesis = self.offline.genesis()?;
        let config = self.route.config(&genesis, &self.offline.genesis)?;
        let client = Client::connect(genesis.clone(), config)?;
        super::outage::note(&client);
        let reader = self.signer.reader(&genesis)?;
        let client = reader.map_or(client.clone(), |reader| client.reading_as(&reader));
        let client = self.timeout.map_or(client.clone(), |timeout| client.with_timeout(timeout));
        client.catch_up().await;
        let as_json = self.offline.json;
        let client = client.with_observer(move |id| sent::note(id, as_json));
        Ok((client, genesis))
    }

    pub fn print(&self, report: Report) -> Result<()> {
        self.offline.print(report)
    }

    /// Prints what the groups that answered said, and then fails if any did not.
    pub fn print_each<T>(
        &self,
        genesis: &Genesis,
        results: impl Into<Everywhere<T>>,
        report: impl FnOnce(Vec<(GroupId, T)>) -> Report,
    ) -> Result<()> {
        let (mut answered, mut failures) = (Vec::new(), Vec::<(String, Vec<&str>)>::new());
        let Everywhere { each, whole } = results.into();
        for (group, result) in each {
            let symbol = &genesis[group].symbol;
            match result.map_err(|error| error.to_string()) {
                Ok(value) => answered.push((group, value)),
                Err(why) => match failures.iter_mut().find(|failure| failure.0 == why) {
                    Some((_, symbols)) => symbols.push(symbol),
                    None => failures.push((why, vec![symbol])),
                },
            }
        }
        if !answered.is_empty() {
            self.print(report(answered))?;
        }
        let lines = failures.iter().map(|(why, of)| format!("{}: {why}", of.join(", ")));
        let lines = Vec::from_iter(lines.chain(whole.err().map(|why| why.to_string())));
        if lines.is_empty() { Ok(()) } else { bail!(lines.join("\n")) }
    }
}

fn note_left_out(genesis: &Genesis, groups: Vec<GroupId>) {
    for symbol in groups.into_iter().map(|group| &genesis[group].symbol) {
        harbourline_console::eprintln!(
            "warning: {symbol} is left out: this key has no grant there"
        );
    }
}

/// The `results` of a call over all assets, less the new ones that the key has no grant for (L8).
pub fn granted<T>(genesis: &Genesis, mut results: Everywhere<T>) -> Everywhere<T> {
    note_left_out(genesis, results.leave_out_ungranted(genesis));
    results
}

#[derive(Args)]
pub struct Signer {
    /// The key file; make one with `harbourline key new`
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_KEY", default_value = USUAL_KEY, help_heading = HEADING)]
    pub key: PathBuf,
    /// The account, if it is not the key's own. Acting for it needs a granted trading key, and reading it a viewing key
    #[arg(long, value_name = "ACCOUNT", env = "HARBOURLINE_ACCOUNT", help_heading = HEADING)]
    account: Option<Account>,
}

impl Signer {
    pub fn trader(&self) -> Result<Trader> {
        let key = keyfile::load(&self.key).context(
            "no usable key (give --key, set HARBOURLINE_KEY, or run `harbourline key new`)",
        )?;
        let owner = self.account.unwrap_or_else(|| key.public());
        Ok(Trader::delegated(key, owner))
    }

    /// Who signs the command's reads. With no key it is served only what is public.
    fn reader(&self, genesis: &Genesis) -> Result<Option<Trader>> {
        let has_key = self.key.exists() || self.key.as_os_str() != USUAL_KEY;
        (has_key && genesis.guards_accounts()).then(|| self.trader()).transpose()
    }

    /// A public account can be read with no key.
    pub fn account(&self) -> Result<Account> {
        self.account.map_or_else(|| Ok(self.trader()?.account()), Ok)
    }
}

#[derive(Args)]
pub struct Assets {
    /// Only these assets [default: all]
    #[arg(long = "asset", value_name = "SYMBOL", value_delimiter = ',')]
    symbols: Vec<String>,
}

impl Assets {
    pub fn is_all(&self) -> bool {
        self.symbols.is_empty()
    }

    pub async fn groups(&self, client: &Client) -> Result<Vec<GroupId>> {
        if self.is_all() {
            return Ok(client.all_assets().await?);
        }
        let mut named = std::collections::BTreeSet::new();
        for symbol in &self.symbols {
            named.insert(client.find_asset(symbol).await?);
        }
        Ok(Vec::from_iter(named))
    }

    pub fn granted<T>(&self, genesis: &Genesis, results: Everywhere<T>) -> Everywhere<T> {
        if self.is_all() { granted(genesis, results) } else { results }
    }

    /// For a read of `account` that needs every one of its assets.
    pub async fn readable(&self, client: &Client, account: Account) -> Result<Vec<GroupId>> {
        let (mut groups, genesis) = (self.groups(client).await?, client.genesis());
        let new = groups.iter().copied().filter(|it| self.is_all() && !genesis.expects_grants(*it));
        let reads = client.balances(&Vec::from_iter(new), account).await.each.into_iter();
        let private = reads.filter(|(_, read)| read.as_ref().is_err_and(Error::is_private));
        let private = Vec::from_iter(private.map(|(group, _)| group));
        groups.retain(|group| !private.contains(group));
        note_left_out(genesis, private);
        Ok(groups)
    }

    /// For a read of which a part is better than none. Also says whether it has covered them all.
    pub async fn read<T, F: Future<Output = T>>(
        &self,
        client: &Client,
        read: impl Fn(Vec<GroupId>) -> F,
    ) -> Result<(T, Result<(), Error>)> {
        Ok(match self.is_all() {
            true => client.read_everywhere(read).await,
            false => (read(self.groups(client).await?).await, Ok(())),
        })
    }
}

#[test]
fn a_time_keeps_its_offset_and_is_otherwise_in_utc() {
    for text in [
        "1970-01-02",
        "1970-01-02 00:00",
        "1970-01-02T00:00:00.000Z",
        "1970-01-02T02:00+02:00",
        "1970-01-01T19:00-05:00[America/New_York]",
    ] {
        assert_eq!(time(text), Ok(86_400_000), "{text}");
    }
    assert_eq!(time("1900-01-01"), Ok(0));
    for text in ["01/02/2027", "2027-01-31T09:30[Europe/Paris]", "yesterday"] {
        assert!(time(text).is_err(), "{text}");
    }
}
