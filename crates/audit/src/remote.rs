//! A live network's history, through a broker's HTTP API. The broker is not trusted.

use crate::{Commits, History, Network, Report, Scope, Witness, audit};
use anyhow::{Context, Result, anyhow, bail, ensure};
use arrayvec::ArrayVec;
use base64::prelude::*;
use harbourline_console::eprintln;
use harbourline_link::tls;
use harbourline_types::{
    Digest, Extract, Genesis, GroupId, Handover, Header, Height, Kinship, LONGEST_PASS_MS, Leave,
    Millis, Pass, PeerId, Query, Reading, Record, Roster, SecretKey, SignedHeader, StoredCommit,
    Tag, Verifier, Warrant, codec, limits::MAX_PAGE, lineage_digest,
};
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use ureq::tls::{PemItem, RootCerts, TlsConfig};

/// Bytes in an answer: opening balances or commits, and any other.
const LARGEST_BULK: u64 = 1 << 30;
const LARGEST_OTHER: u64 = 64 << 20;
/// Extracts in an answer: one for each group, which is more than a page of commits.
const MOST_EXTRACTS: usize = harbourline_types::limits::MAX_GROUPS;
const PATIENCE: Duration = Duration::from_secs(300);
/// Tries for one answer. The pauses between them double, from 100 ms.
const TRIES: u32 = 7;

/// How long the broker may read for an auditor.
const PASS_MS: Millis = LONGEST_PASS_MS / 2;
const NOT_NAMED: &str =
    "that takes a --key which three custodians of the asset have named as an auditor";

const UNAVAILABLE: &str = "the broker is too busy, or cannot reach a group that it needs";

pub struct Broker {
    agent: ureq::Agent,
    url: String,
    pass: Option<Pass>,
}

/// Each group's history, up to a header that the group certified after the audit began.
struct RemoteHistory<'a> {
    broker: &'a Broker,
    genesis: &'a Arc<Genesis>,
    heads: Vec<Header>,
    failure: OnceLock<anyhow::Error>,
}

#[derive(serde::Deserialize)]
struct Answer {
    evidence: ArrayVec<String, MOST_EXTRACTS>,
}

#[derive(serde::Deserialize)]
struct About {
    broker: PeerId,
}

/// Repeats `attempt` while it gives `None`, which is a broker that is busy or behind.
fn persist<T>(mut attempt: impl FnMut() -> Result<Option<T>>) -> Result<Option<T>> {
    for tried in 1..TRIES {
        if let Some(found) = attempt()? {
            return Ok(Some(found));
        }
        std::thread::sleep(Duration::from_millis(50 << tried));
    }
    attempt()
}

fn no_answer(symbol: &str) -> String {
    format!("the broker has no current answer from {symbol}")
}

fn authorities(pem: &[u8]) -> Result<RootCerts> {
    let mut certificates = Vec::new();
    for item in ureq::tls::parse_pem(pem) {
        if let PemItem::Certificate(certificate) = item.context("the CA file is not PEM")? {
            certificates.push(certificate);
        }
    }
    ensure!(!certificates.is_empty(), "the CA file holds no certificate");
    Ok(RootCerts::new_with_certs(&certificates))
}

impl Broker {
    /// It trusts the system's certificate authorities, or else only those in the PEM text `ca`.
    pub fn new(url: &str, ca: Option<&[u8]>) -> Result<Broker> {
        let roots = ca.map_or(Ok(RootCerts::PlatformVerifier), authorities)?;
        let config = ureq::Agent::config_builder().timeout_global(Some(PATIENCE)).max_redirects(0);
        let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(tls::web_provider());
        let config = config.tls_config(tls.root_certs(roots).build());
        Ok(Broker {
            agent: config.build().into(),
            url: url.trim_end_matches('/').to_owned(),
            pass: None,
        })
    }

    /// Checks that it serves the network of `genesis`, and lets it read with `key`.
    pub fn serving(
        mut self,
        genesis: &Genesis,
        key: Option<&SecretKey>,
        now: Millis,
    ) -> Result<Broker> {
        let served = Genesis::from_json(&String::from_utf8(self.get("/v1/genesis", &[])?)?)?;
        ensure!(genesis.id() == served.id(), "the broker serves another network, {}", served.id());
        let Some(key) = key else { return Ok(self) };
        let about = serde_json::from_slice(&self.get("/v1/network", &[])?);
        let About { broker } = about.context("the broker does not say who it is")?;
        let secret = Tag(rand::random());
        let scope = harbourline_types::Scope::of_secret(&secret);
        let leave = Leave { key: key.public(), account: None, broker, until: now + PASS_MS, scope };
        self.pass = Some(leave.sign(genesis.id(), key, Some(secret)));
        Ok(self)
    }

    /// The broker first reads the asset's group, to learn whether the auditor may see them.
    pub fn opening(&self, symbol: &str) -> Result<Vec<u8>> {
        let old = "on a network that was founded before format 3, every asset's custodians must have \
            named it, unless you give --opening";
        let explain = |why: anyhow::Error| match why.root_cause().to_string().as_str() {
            NOT_NAMED if self.pass.is_none() => anyhow!("cannot read {symbol}: {NOT_NAMED}"),
            NOT_NAMED => anyhow!("cannot read {symbol}: {NOT_NAMED}; {old}"),
            UNAVAILABLE => why.context(no_answer(symbol)),
            _ => why.context(crate::disk::give_opening(symbol)),
        };
        self.get("/v1/opening", &[("asset", symbol)]).map_err(explain)
    }

    fn get(&self, path: &str, query: &[(&str, &str)]) -> Result<Vec<u8>> {
        let url = format!("{}{path}", self.url);
        let is_bulk = ["/v1/opening", "/v1/commits"].contains(&path);
        let largest = if is_bulk { LARGEST_BULK } else { LARGEST_OTHER };
        let request = || {
            let request = self.agent.get(&url).query_pairs(query.iter().copied());
            self.pass
                .iter()
                .fold(request, |it, pass| it.header("Authorization", format!("Harbourline {pass}")))
        };
        let attempt = || match request().call() {
            Err(ureq::Error::StatusCode(403)) => bail!(NOT_NAMED),
            Err(ureq::Error::StatusCode(429 | 503 | 504)) => Ok(None),
            Ok(answer) if answer.status() != 200 => bail!("HTTP status {}", answer.status()),
            answer => Ok(Some(answer?.body_mut().with_config().limit(largest).read_to_vec()?)),
        };
        let body = persist(attempt).and_then(|body| body.context(UNAVAILABLE));
        body.with_context(|| format!("cannot read {url}"))
    }

    fn extracts(&self, path: &str, query: &[(&str, &str)]) -> Result<Vec<Extract>> {
        let answer: Answer = serde_json::from_slice(&self.get(path, query)?)?;
        let decode = |text: &String| Ok(codec::decode_canonical(&BASE64_STANDARD.decode(text)?)?);
        answer.evidence.iter().map(decode).collect()
    }

    /// Learns each newcomer that the present members of over half of the founding groups certify
    /// now (L7). If some signers turn out to be retired, it asks anew and counts them no more.
    pub(crate) fn learn_newcomers(
        &self,
        genesis: &Arc<Genesis>,
        roster: &mut Roster,
    ) -> Result<Vec<Arc<SignedHeader>>> {
        loop {
            let told = Arc::new(genesis.as_founded());
            let grounds = self.ask_for_newcomers(&told, roster)?;
            let has_spoken = |group: &GroupId| grounds.iter().any(|it| it.header.group == *group);
            let mut verifier = Verifier::new(genesis.clone());
            for group in genesis.founders().filter(has_spoken) {
                self.learn_pins(&mut verifier, group, roster)?;
            }
            if are_present(genesis, roster, &grounds) {
                for it in told.newcomers() {
                    ensure!(
                        genesis.learn_newcomer(it),
                        "{} clashes with a known asset",
                        it.asset.symbol
                    );
                }
                return Ok(grounds);
            }
        }
    }

    /// Returns the headers on whose word it has learnt them, and that there are no more.
    fn ask_for_newcomers(
        &self,
        genesis: &Arc<Genesis>,
        roster: &Roster,
    ) -> Result<Vec<Arc<SignedHeader>>> {
        let mut grounds = Vec::new();
        loop {
            let (nonce, known) =
                (Tag(rand::random()), genesis.newcomers().map(|it| it.group.to_string()));
            let query =
                [("nonce", &*nonce.to_string()), ("known", &Vec::from_iter(known).join(","))];
            let mut extracts = self.extracts("/v1/newcomers", &query)?;
            ensure!(
                Verifier::new(genesis.clone()).all_valid(&extracts),
                "the broker sent a forgery"
            );
            extracts.retain(|it| genesis.is_founder(it.header.header.group));
            extracts.retain(|it| roster.warrant(genesis, &it.header) == Warrant::Present);
            grounds.extend(extracts.iter().map(|it| it.header.clone()));
            let told =
                extracts.iter().flat_map(Extract::decoded).filter_map(
                    |(at, record)| match record {
                        Record::Reading { id, reading: Reading::Newcomer(it), .. }
                            if id.tag == nonce && genesis.is_founder(at.group) =>
                        {
                            Some((at.group, it.map(|it| it.newcomer)))
                        }
                        _ => None,
                    },
                );
            let told = BTreeMap::from_iter(told);
            let is_agreed = |it: &&Option<_>| {
                told.values().filter(|other| other == it).count() >= genesis.confirming_groups()
            };
            let why = || match genesis.founders().find(|group| !told.contains_key(group)) {
                Some(silent) => no_answer(&genesis[silent].symbol),
                None => "the groups do not agree which assets have joined; try again".to_owned(),
            };
            let Some(next) = told.values().find(is_agreed).with_context(why)? else {
                return Ok(grounds);
            };
            let is_news = genesis.asset(next.group).is_none() && genesis.learn_newcomer(next);
            ensure!(is_news, "{} clashes with a known asset", next.asset.symbol);
        }
    }

    /// Adds the handovers that each group has pinned, since retired keys would not mention theirs.
    /// Returns how many groups answered by their present members.
    fn survey(&self, genesis: &Arc<Genesis>, roster: &mut Roster, scope: &Scope) -> Result<usize> {
        let (mut verifier, mut answered) = (Verifier::new(genesis.clone()), BTreeMap::new());
        let answering = if scope.distrusted.is_empty() {
            Vec::new()
        } else {
            self.extracts("/v1/groups", &[])?
        };
        for (group, asset) in genesis.founders().zip(&genesis.assets) {
            if !scope.covers(group)
                && answering.iter().all(|health| health.header.header.group != group)
            {
                eprintln!(
                    "warning: {} does not answer, so it was not asked who the members are",
                    asset.symbol
                );
                continue;
            }
            answered.insert(group, self.learn_pins(&mut verifier, group, roster)?);
        }
        Ok(answered.values().filter(|it| roster.warrant(genesis, it) == Warrant::Present).count())
    }

    /// Adds the handovers that `group` has pinned, and returns the header of its last answer.
    fn learn_pins(
        &self,
        verifier: &mut Verifier,
        group: GroupId,
        roster: &mut Roster,
    ) -> Result<Arc<SignedHeader>> {
        let genesis = verifier.genesis().clone();
        let symbol = &genesis[group].symbol;
        let mut known: Vec<_> = roster.lineages().map(lineage_digest).collect();
        loop {
            let (signed, lineages) =
                self.pinned(verifier, group, &known)?.with_context(|| no_answer(symbol))?;
            for lineage in &lineages {
                let is_rival = roster.learn(verifier, lineage) == Some(Kinship::Rival);
                ensure!(!is_rival, "{symbol} has pinned rival handovers");
            }
            known.extend(lineages.iter().map(|lineage| lineage_digest(lineage)));
            if lineages.is_empty() || known.len() > 2 * genesis.most_groups() {
                return Ok(signed);
            }
        }
    }

    fn pinned(
        &self,
        verifier: &mut Verifier,
        group: GroupId,
        known: &[Digest],
    ) -> Result<Option<Pinned>> {
        let (nonce, symbol) = (Tag(rand::random()), &verifier.genesis()[group].symbol);
        let listed = known.iter().map(Digest::to_string).collect::<Vec<_>>().join(",");
        let query = [("asset", &**symbol), ("known", &listed), ("nonce", &nonce.to_string())];
        let extracts = self.extracts("/v1/handovers", &query).with_context(|| no_answer(symbol))?;
        ensure!(verifier.all_valid(&extracts), "the broker sent a forgery");
        let mut records = extracts.iter().flat_map(|it| it.decoded().map(move |each| (it, each)));
        Ok(records.find_map(|(extract, (at, record))| match record {
            Record::Reading { id, query, reading: Reading::Handovers(all) }
                if (at.group, id.tag) == (group, nonce)
                    && matches!(&*query, Query::Handovers(asked) if asked == known) =>
            {
                Some((extract.header.clone(), all))
            }
            _ => None,
        }))
    }

    /// Each group's header for a read with a new nonce, so the broker cannot pass off an old state.
    fn heads(&self, genesis: &Arc<Genesis>, roster: &Roster, scope: &Scope) -> Result<Vec<Header>> {
        let nonce = Tag(rand::random());
        let groups = || genesis.groups().filter(|group| scope.covers(*group));
        let symbols: Vec<_> = groups().map(|group| &*genesis[group].symbol).collect();
        let query = [("nonce", &*nonce.to_string()), ("assets", &symbols.join(","))];
        let extracts = self.extracts("/v1/groups", &query)?;
        ensure!(Verifier::new(genesis.clone()).all_valid(&extracts), "the broker sent a forgery");
        let is_ours = |record| matches!(record, Record::Reading { id, .. } if id.tag == nonce);
        let fresh = extracts.iter().filter(|extract| extract.decoded().any(|(_, r)| is_ours(r)));
        let fresh: Vec<_> = fresh.map(|extract| &extract.header).collect();
        let head = |group: GroupId| {
            let symbol = &genesis[group].symbol;
            let found = fresh.iter().find(|signed| signed.header.group == group);
            let signed = found.with_context(|| no_answer(symbol))?;
            ensure!(
                roster.warrant(genesis, signed) == Warrant::Present,
                "the broker's answer from {symbol} is not signed by its present members; try another broker"
            );
            Ok(signed.header)
        };
        groups().map(head).collect()
    }
}

fn are_present(genesis: &Genesis, roster: &Roster, headers: &[Arc<SignedHeader>]) -> bool {
    headers.iter().all(|it| roster.warrant(genesis, it) == Warrant::Present)
}

/// The lineages that a group has pinned, and the header under which it has said so.
type Pinned = (Arc<SignedHeader>, Vec<Vec<Handover>>);

impl RemoteHistory<'_> {
    /// One or more commits, at the heights from `from` on. They are verified here, so that what
    /// the broker spoils is not held against the group.
    fn page(&self, head: &Header, from: Height) -> Result<Vec<StoredCommit>> {
        let symbol = &self.genesis[head.group].symbol;
        let limit = (head.height - from + 1).min(MAX_PAGE.into());
        let [height, most] = [from, limit].map(|number| number.to_string());
        let query =
            [("asset", &**symbol), ("height", &height), ("limit", &most), ("records", "false")];
        let attempt = || {
            let extracts = self.broker.extracts("/v1/commits", &query)?;
            let is_whole = |it: &Extract| it.header.header.group == head.group && it.is_whole();
            ensure!(
                extracts.iter().all(is_whole)
                    && Verifier::new(self.genesis.clone()).all_valid(&extracts),
                "the broker altered or left out records of {symbol}, from commit {from} on; try another broker"
            );
            let run =
                extracts.into_iter().zip(from..from + limit).map_while(|(extract, height)| {
                    let commit = StoredCommit::from_whole(extract);
                    (commit.header.header.height == height).then_some(commit)
                });
            Ok(Some(run.collect::<Vec<_>>()).filter(|run| !run.is_empty()))
        };
        persist(attempt)?.ok_or_else(|| {
            anyhow!("the broker does not give commit {from} of {symbol}; it may be past retention")
        })
    }
}

impl History for RemoteHistory<'_> {
    fn copies(&self, group: GroupId) -> Vec<Commits<'_>> {
        let Some(head) = self.heads.iter().find(|head| head.group == group) else {
            return Vec::new();
        };
        let mut from = 1;
        let pages = std::iter::from_fn(move || {
            let page = (from <= head.height).then(|| self.page(head, from))?;
            let page = page.map_err(|error| self.failure.get_or_init(|| error)).ok()?;
            from += page.len() as Height;
            Some(page)
        });
        vec![Box::new(pages.flatten().fuse())]
    }
}

/// Audits `network`, from its founding to now, through `broker`. The
/// handovers that it learns are added to `roster`. One that `is_confirmed` needs no other groups.
/// It also returns whether over half of the groups have confirmed it now. `grounds` are the
/// headers under which it was told which assets there are.
pub fn audit_url(
    broker: &Broker,
    network: &Network,
    (roster, is_confirmed): (&mut Roster, bool),
    (mut scope, grounds): (Scope, &[Arc<SignedHeader>]),
) -> Result<(Report, bool)> {
    let genesis = &network.genesis;
    let answered = broker.survey(genesis, roster, &scope)?;
    let is_confirmed_now = answered >= genesis.confirming_groups();
    ensure!(
        is_confirmed || is_confirmed_now,
        "members unconfirmed: no more than half of the groups have said who the members are"
    );
    if !are_present(genesis, roster, grounds) {
        let told = Arc::new(genesis.as_founded());
        broker.ask_for_newcomers(&told, roster)?;
        ensure!(
            genesis.newcomers().all(|it| told.newcomer(it.group) == Some(it)),
            "the broker has told of an asset that only retired keys admitted; try another broker"
        );
    }
    let heads = broker.heads(genesis, roster, &scope)?;
    // The histories may show a group that has joined since, of which there is no head.
    let numbers = (0..genesis.most_groups() as u16).map(GroupId);
    let later =
        Vec::from_iter(numbers.filter(|it| scope.covers(*it) && genesis.asset(*it).is_none()));
    scope.distrusted.extend(&later);
    let witnesses: Vec<_> = heads.iter().map(|head| Witness::of(head, genesis.id())).collect();
    let history = RemoteHistory { broker, genesis, heads, failure: OnceLock::new() };
    let report = audit(network, &history, &witnesses, &Scope { live: true, ..scope });
    for asset in later.into_iter().filter_map(|group| genesis.asset(group)) {
        eprintln!(
            "warning: {} joined after the audit began; run it again to cover that",
            asset.symbol
        );
    }
    match history.failure.into_inner() {
        Some(error) => Err(error),
        None => Ok((report, is_confirmed_now)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::fixture;
    use std::io::{BufRead, BufReader, Write};

    /// Why the opening balances cannot be read from a broker that answers with `status`.
    fn failure_at((status, has_key): (u16, bool)) -> String {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let server = std::thread::spawn(move || {
            let mut stream = listener.accept().unwrap().0;
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            write!(stream, "HTTP/1.1 {status} No\r\nContent-Length: 0\r\n\r\n").unwrap();
        });
        let agent = ureq::Agent::config_builder().proxy(None).build().into();
        let (genesis, key) = (fixture::small_network(1, 1, 1).0, fixture::trader_key(0));
        let scope = harbourline_types::Scope::of_secret(&Tag([0; 16]));
        let leave = Leave { key: key.public(), account: None, broker: PeerId(0), until: 0, scope };
        let pass = has_key.then(|| leave.sign(genesis.id(), &key, None));
        let failure = Broker { agent, url, pass }.opening("BTC").unwrap_err();
        server.join().unwrap();
        format!("{failure:#}")
    }

    #[test]
    fn only_an_auditor_that_is_refused_is_advised_about_old_networks() {
        let [refused, failed, keyless] = [(403, true), (500, true), (403, false)].map(failure_at);
        assert!(keyless.contains(NOT_NAMED) && !keyless.contains("opening"), "{keyless}");
        assert!(refused.contains(NOT_NAMED) && refused.contains("before format 3"), "{refused}");
        assert!(failed.contains("500") && !failed.contains("before format 3"), "{failed}");
    }
}
