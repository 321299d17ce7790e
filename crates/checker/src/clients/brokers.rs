//! Calls to the brokers' HTTP API. Only verified evidence is believed.

use super::pen::{Form, Pen};
use crate::evidence::{Certified, Verifier};
use crate::http::{Http, RETRY_GAP, persist};
use crate::log::{Call, Event, Log, Reply, now_ms, now_us};
use crate::signing::{Domain, Owners, Signer, action_id, encode, message};
use crate::wire::{
    Action, Bytes, Digest, Extract, Genesis, Id, Key, Query, Reading, Record, Request, Side,
};
use anyhow::{Context, Result, bail};
use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use std::thread::{scope, sleep};
use std::time::Duration;

const ECHO_WITHIN_MS: u64 = 60;
const PASS_LASTS_MS: u64 = 600_000;
const ADMIT_WITHIN_MS: u64 = 15_000;
/// How long after its admit-by time a group still knows that an action never ran, and a little more.
const FATE_KEPT_MS: u64 = 25_000;

/// A signed action, ready to post any number of times.
#[derive(Clone)]
pub struct Signed {
    pub id: Id,
    body: String,
    /// Whether it may have to wait for a market's delay or for a fill.
    takes_back: bool,
}

/// A key that signs a pass, and the account that the pass is narrowed to.
pub type Reader<'a> = (&'a Signer, Option<Key>);

/// Every broker of a network. Each call goes to a random one, and into the log.
pub struct Brokers<'a> {
    pub verifier: Verifier,
    pub log: &'a Log,
    pub http: Http,
    urls: Vec<String>,
    pen: Pen,
    /// Whether requests are sent again while they are at work.
    pub echoes: bool,
    /// The keys with which the clients read their own accounts.
    pub owners: Owners,
}

impl<'a> Brokers<'a> {
    /// Learns the network from one broker. Each serves HTTP one port below its published one.
    pub fn discover(url: &str, log: &'a Log) -> Result<Self> {
        let http = Http::default();
        let text = persist(180, || http.text(&format!("{url}/v1/genesis"), None, 5))
            .context("no broker answers")?;
        let genesis: Genesis = serde_json::from_str(&text)?;
        let mut urls = Vec::new();
        for member in genesis.assets.iter().flat_map(|asset| &asset.members) {
            let (host, port) = member.address.rsplit_once(':').context("an address has no port")?;
            urls.push(format!("http://{host}:{}", port.parse::<u16>()?.wrapping_sub(1)));
        }
        Ok(Self {
            verifier: Verifier::new(genesis),
            log,
            http,
            urls,
            pen: Pen::default(),
            echoes: false,
            owners: Owners::new(),
        })
    }

    /// A group's time, as its headers have shown it.
    pub fn time_of(&self, group: u16) -> u64 {
        self.pen.stamp(group, 0).time
    }

    pub fn genesis(&self) -> &Genesis {
        &self.verifier.genesis
    }

    pub fn symbol(&self, group: u16) -> &str {
        &self.genesis().asset(group).expect("the clients know their groups").symbol
    }

    pub fn any(&self) -> usize {
        rand::random_range(0..self.urls.len())
    }

    /// Asks one broker. In a private network `reader` signs a pass.
    pub fn ask(
        &self,
        broker: usize,
        path: &str,
        body: Option<&str>,
        reader: Option<Reader>,
        patience_s: u64,
    ) -> Result<String> {
        let pass = reader.filter(|_| !self.genesis().test_network).map(|(key, account)| {
            key.pass(self.verifier.network, account, broker as u16, now_ms() + PASS_LASTS_MS)
        });
        let url = format!("{}{path}", self.urls[broker]);
        self.http.text_with(&url, body, pass.as_deref(), patience_s)
    }

    /// One call with no pass, and the JSON around its evidence.
    pub fn call(&self, path: &str, body: Option<&str>, patience_s: u64) -> (Call, Value) {
        self.call_at(self.any(), None, path, body, patience_s)
    }

    /// One read, by the owner of an account if it names one.
    pub fn get(&self, owner: Option<Key>, path: &str, patience_s: u64) -> (Call, Value) {
        self.call_at(self.any(), owner, path, None, patience_s)
    }

    fn call_at(
        &self,
        broker: usize,
        owner: Option<Key>,
        path: &str,
        body: Option<&str>,
        patience_s: u64,
    ) -> (Call, Value) {
        let (reader, sent_us) = (owner.map(|owner| (&self.owners[&owner], None)), now_us());
        let text = self.ask(broker, path, body, reader, patience_s);
        let back_us = now_us();
        let (reply, json) = match text.and_then(|text| Ok(serde_json::from_str::<Value>(&text)?)) {
            Ok(json) => (self.judge(&json), json),
            Err(error) => (Reply::Unknown(error.to_string()), Value::Null),
        };
        let call = Call { broker, sent_us, back_us, reply };
        self.pen.learn(call.records());
        (call, json)
    }

    /// The extracts that a random broker gives an auditor, verified but not decoded, each with its header's digest.
    pub fn extracts(&self, path: &str) -> Result<Vec<(Extract, Digest)>> {
        let text = self.ask(self.any(), path, None, Some((&Signer::auditor(), None)), 20);
        let json = serde_json::from_str(&text?)?;
        evidence(&json).map(|bytes| self.verifier.verify(&bytes?)).collect()
    }

    fn judge(&self, json: &Value) -> Reply {
        let extracts: Result<Vec<_>> =
            evidence(json).map(|bytes| self.verifier.open(&bytes?)).collect();
        match extracts {
            Err(error) => Reply::False(format!("{error:#}")),
            Ok(_) if json["answers"][0]["status"] == "unknown" => {
                Reply::Unknown(json["answers"][0]["error"].to_string())
            }
            Ok(_) if json["groups"][0]["reachable"] == false => {
                Reply::Unknown("unreachable".into())
            }
            Ok(_) if json["answers"].is_array() && json["missing"][0].is_string() => {
                Reply::Unknown(format!("missing {}", json["missing"]))
            }
            Ok(extracts) if extracts.iter().flatten().any(|it| it.at.is_countersigned()) => {
                Reply::False("a record that is in no history".into())
            }
            Ok(extracts) => Reply::Answer(extracts.concat()),
        }
    }

    /// Signs an action of `owner`, with its own key or a trading key.
    pub fn sign(&self, owner: Key, signer: &Signer, group: u16, action: Action) -> Signed {
        self.sign_as(owner, signer, group, action, Form::fresh())
    }

    pub fn sign_as(
        &self,
        owner: Key,
        signer: &Signer,
        group: u16,
        action: Action,
        form: Form,
    ) -> Signed {
        let (session, extras, is_old) = match form {
            Form::Unstamped => (None, Vec::new(), true),
            Form::Older => (Some(rand::random()), Vec::new(), true),
            Form::Stamped { session, extras } => (Some(session), extras, false),
        };
        let legs = if let Action::Sweep { legs, .. } = &action { &legs[..] } else { &[] };
        let payers = legs.iter().map(|(limit, _)| self.genesis().payer(limit.market, limit.side));
        let seen = self.pen.seen(payers.chain([group]).filter(|_| session.is_some()).collect());
        let stamp = session.map(|session| self.pen.stamp(group, session));
        let takes_back = matches!(
            action,
            Action::Cancel { .. } | Action::Reduce { .. } | Action::CancelAll { .. }
        );
        let request = Request {
            is_old,
            owner,
            signer: (signer.key != owner).then_some(signer.key),
            group,
            admit_by: now_ms() + ADMIT_WITHIN_MS,
            actions: vec![(rand::random(), action)],
            stamp,
            seen,
            extras: extras.into_iter().map(|extra| (0, extra)).collect(),
        };
        let signature = signer.sign(&message(Domain::Request, self.verifier.network, &request));
        let body = json!({"request": BASE64_STANDARD.encode(encode(&request)), "signature": hex::encode(signature.0)});
        let id = action_id(&request);
        self.log.write(&Event::Signed(request));
        Signed { id, body: body.to_string(), takes_back }
    }

    /// Posts through one broker after another. Gives the answer, unless the action never ran or nobody can say.
    /// Half of all posts allow an early refusal, which is no answer either.
    pub fn post(&self, signed: &Signed) -> Option<Record> {
        self.post_as(signed, rand::random())
    }

    /// Posts through this broker first.
    pub fn post_at(&self, broker: usize, signed: &Signed) {
        let path = "/v1/requests?wait_ms=2500&early=false";
        let (call, _) = self.call_at(broker, None, path, Some(&signed.body), 3);
        let is_answered = call.records().iter().any(|it| it.record.answers() == Some(signed.id));
        self.log.write(&Event::Posted { id: signed.id, early: false, call });
        if !is_answered {
            self.post_until_answered(signed, false);
        }
    }

    /// Posts, and allows an early refusal or not. Meanwhile copies may go to other brokers.
    pub fn post_as(&self, signed: &Signed, early: bool) -> Option<Record> {
        let is_echoed =
            self.echoes && rand::random_bool(if signed.takes_back { 0.5 } else { 0.05 });
        scope(|threads| {
            for _ in 0..if is_echoed { 2 } else { 0 } {
                threads.spawn(|| {
                    sleep(Duration::from_millis(rand::random_range(0..ECHO_WITHIN_MS)));
                    let path = "/v1/requests?wait_ms=1&early=false";
                    let (call, _) = self.call(path, Some(&signed.body), 1);
                    self.log.write(&Event::Posted { id: signed.id, early: false, call });
                });
            }
            self.post_until_answered(signed, early)
        })
    }

    fn post_until_answered(&self, signed: &Signed, early: bool) -> Option<Record> {
        let id = signed.id;
        let path = format!("/v1/requests?wait_ms=2500&early={early}");
        loop {
            let (call, _) = self.call(&path, Some(&signed.body), 3);
            let answer = match &call.reply {
                Reply::Answer(records) => {
                    Some(records.iter().find(|found| found.record.answers() == Some(id)).cloned())
                }
                _ => None,
            };
            self.log.write(&Event::Posted { id, early, call });
            if answer.is_some() || now_ms() > id.admit_by + FATE_KEPT_MS {
                return answer.flatten().map(|found| found.record);
            }
            sleep(RETRY_GAP);
        }
    }

    /// One certified read, under a fresh nonce.
    pub fn read(&self, group: u16, query: Query) -> Result<Reading> {
        let (symbol, nonce) = (self.symbol(group), Bytes(rand::random()));
        let path = match &query {
            Query::Health => format!("/v1/groups?assets={symbol}&"),
            Query::Balances(keys) => {
                format!("/v1/balances?assets={symbol}&accounts={:?}&", keys[0])
            }
            Query::Fate(id) => format!("/v1/actions/{id:?}?"),
            Query::OpenOrders { owner, after: None, limit } => {
                format!("/v1/accounts/{owner:?}/orders?asset={symbol}&limit={limit}&")
            }
            other => bail!("the checker does not read {other:?}"),
        };
        let owner = match &query {
            Query::Balances(keys) => Some(keys[0]),
            Query::OpenOrders { owner, .. } => Some(*owner),
            _ => None,
        };
        let (call, _) = self.get(owner, &format!("{path}nonce={nonce:?}"), 6);
        let reading = reading(&call, group).cloned();
        self.log.write(&Event::Read { group, nonce, query, call });
        reading
    }

    /// Reads an account's balances in several groups at once.
    pub fn read_all(&self, account: Key, groups: &[u16]) {
        let assets = groups.iter().map(|group| self.symbol(*group)).collect::<Vec<_>>().join(",");
        let (call, json) = self.get(
            Some(account),
            &format!("/v1/balances?assets={assets}&accounts={account:?}"),
            12,
        );
        if json["whole"] == true {
            self.log.write(&Event::Whole { account, call });
        }
    }

    /// A price in the middle of a market's book, if it has one.
    pub fn middle(&self, market: u64) -> Result<Option<u64>> {
        let name = &self.genesis().market(market).name;
        let (call, _) = self.call(&format!("/v1/depth?market={name}&limit=1"), None, 6);
        let best = |side| match reading(&call, self.genesis().payer(market, side))? {
            Reading::Book { levels, .. } => Ok(levels.first().map(|level| level.0)),
            other => bail!("{other:?} is no book"),
        };
        Ok(best(Side::Buy)?.zip(best(Side::Sell)?).map(|(bid, ask)| bid.midpoint(ask)))
    }
}

fn evidence(json: &Value) -> impl Iterator<Item = Result<Vec<u8>>> {
    let items = json["evidence"].as_array().into_iter().flatten();
    items.map(|item| Ok(BASE64_STANDARD.decode(item.as_str().unwrap_or_default())?))
}

fn reading(call: &Call, group: u16) -> Result<&Reading> {
    let mut readings = call.records().iter().filter_map(|found| match found {
        Certified {
            at,
            record: Record::Reading { reading, .. } | Record::Provisional { reading, .. },
            ..
        } if at.group == group => Some(reading),
        _ => None,
    });
    readings.next().with_context(|| format!("no reading of group {group}: {:?}", call.reply))
}
