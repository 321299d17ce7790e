//! The messages between a host and its client.
//!
//! | From the host | From here |
//! |---|---|
//! | | `{calls, streams}` with their names, first of all |
//! | `{"call": {id, name, params, key, account, timeoutMs, ...}}` | `{id, result, settled}` or `{id, error, settled}` |
//! | `{"next": id}`, once a stream's call has its result | `{id, result}`, `{id, done}` or `{id, error}` |
//! | `{"stop": id}` | For a call or stream, its error. What it has not signed by then, it never will. |
//! | `{"signed": {id, signature}}` | It answers `{sign: id, key, message, actions}`. |
//! | | `{network}`, before an answer that may rest on news of assets or markets |
//!
//! `settled` has the ids of the actions that were signed for a call and whose outcomes it has now told.

use crate::answers::Intent;
use crate::context::{Context, Manner, Shared};
use crate::failure::{Code, Failure};
use crate::table::{self, Reply};
use futures_util::{FutureExt, StreamExt};
use harbourline_client::{Client, Signer, Signing, ToSign, Trader, rt};
use harbourline_types::{Account, GroupId, Height, PublicKey, SecretKey, Signature};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// An error says why so many brokers have failed, at most.
const CAUSES_NAMED: usize = 3;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
enum Message {
    Call(Call),
    Next(u64),
    Stop(u64),
    Signed { id: u64, signature: Option<String> },
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase", deny_unknown_fields)]
struct Call {
    id: u64,
    name: String,
    params: Value,
    /// The key that signs, if any.
    key: Option<String>,
    /// The account that it acts for, if not its own.
    account: Option<String>,
    timeout_ms: Option<f64>,
    /// Ends its reads, and its wait for a group that is out of reach, sooner than that.
    explain_after_ms: Option<f64>,
    /// From `takeTurn`.
    turn: Option<u64>,
    /// Has a stream begin so long before the call.
    ago_ms: Option<f64>,
    /// The client's `heights` at that moment. A time alone errs early, by a read's delay.
    #[serde(default)]
    heights: Vec<(GroupId, Height)>,
    /// Seals every action, and hides its key.
    #[serde(default)]
    seals: bool,
    /// Has an order's answer wait for its `placedAt`, which may take a read. That shows the key, so `seals` does without.
    #[serde(default)]
    dates_orders: bool,
}

/// One host's client. Dropping it ends every call and stream.
pub struct Session {
    client: Client,
    shared: Arc<Shared>,
    host: Arc<Host>,
    tasks: rt::JoinSet<u64>,
    /// A key that the host has handed over, and what signs with it for each account.
    held: Option<(SecretKey, HashMap<Account, Trader>)>,
    /// Each call and stream ends when its sender is dropped. A stream is pulled through that.
    pulls: HashMap<u64, mpsc::UnboundedSender<()>>,
}

#[derive(Debug)]
struct Host {
    out: mpsc::UnboundedSender<String>,
    signings: Mutex<HashMap<u64, oneshot::Sender<Signature>>>,
    count: AtomicU64,
}

impl Host {
    fn tell(&self, message: Value) {
        drop(self.out.send(message.to_string()));
    }

    fn tell_news(&self, context: &Context) {
        if context.take_news() {
            self.tell(json!({ "network": crate::markets::network(context, Vec::new()) }));
        }
    }

    fn signings(&self) -> MutexGuard<'_, HashMap<u64, oneshot::Sender<Signature>>> {
        self.signings.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

#[derive(Debug)]
struct HostKey {
    host: Arc<Host>,
    shared: Arc<Shared>,
    key: PublicKey,
}

impl Signer for HostKey {
    fn sign(&self, ToSign { message, actions }: ToSign) -> Signing {
        let (id, (sender, signature)) = (self.host.count.fetch_add(1, Relaxed), oneshot::channel());
        let mut signings = self.host.signings();
        signings.retain(|_, waiting| !waiting.is_closed());
        signings.insert(id, sender);
        let actions = Vec::from_iter(actions.iter().map(|it| Intent::of(&self.shared, it)));
        let (key, message) = (hex::encode(self.key.0), hex::encode(message));
        self.host.tell(json!({ "sign": id, "key": key, "message": message, "actions": actions }));
        signature.map(Result::ok).boxed()
    }
}

impl Session {
    /// Gives the session, and its messages for the host. It needs the client's runtime.
    pub fn new(client: Client) -> (Session, mpsc::UnboundedReceiver<String>) {
        let (out, messages) = mpsc::unbounded_channel();
        let host = Arc::new(Host { out, signings: Mutex::default(), count: 0.into() });
        host.tell(json!({ "calls": table::CALLS, "streams": table::STREAMS }));
        let shared = Arc::new(Shared::new(client.genesis().clone()));
        (
            Session {
                client,
                shared,
                host,
                tasks: rt::JoinSet::new(),
                held: None,
                pulls: HashMap::new(),
            },
            messages,
        )
    }

    /// Signs with `key` here, and never asks the host for that.
    pub fn hold(&mut self, key: SecretKey) {
        self.held = Some((key, HashMap::new()));
    }

    /// Takes a message from the host. It fails only if that has none of the forms above.
    pub fn hear(&mut self, message: &str) -> serde_json::Result<()> {
        while let Some(ended) = self.tasks.join_next().now_or_never().flatten() {
            ended.into_iter().for_each(|id| drop(self.pulls.remove(&id)));
        }
        match serde_json::from_str(message)? {
            Message::Call(call) => self.start(call),
            Message::Next(id) => _ = self.pulls.get(&id).map(|pull| pull.send(())),
            Message::Stop(id) => drop(self.pulls.remove(&id)),
            Message::Signed { id, signature } => {
                let signature = signature.and_then(|it| hex::decode(it).ok()?.try_into().ok());
                if let Some((waiting, bytes)) = self.host.signings().remove(&id).zip(signature) {
                    _ = waiting.send(Signature(bytes));
                }
            }
        }
        Ok(())
    }

    fn context(&mut self, call: &Call) -> Result<Context, Failure> {
        let key = call.key.as_deref().map(crate::context::parse::<PublicKey>).transpose()?;
        let account = call.account.as_deref().map(crate::context::parse::<Account>).transpose()?;
        let trader = key.map(|key| {
            if let Some((secret, traders)) = self.held.as_mut().filter(|it| it.0.public() == key) {
                let owner = account.unwrap_or(key);
                let new = || Trader::delegated(SecretKey::from_seed(secret.seed()), owner);
                return traders.entry(owner).or_insert_with(new).clone();
            }
            let signer = HostKey { host: self.host.clone(), shared: self.shared.clone(), key };
            Trader::with_signer(Arc::new(signer), key, account.unwrap_or(key))
        });
        let span = |ms: f64| Duration::from_millis(ms as u64);
        let mut client = self.client.clone();
        if let Some(ms) = call.timeout_ms {
            client = client.with_timeout(span(ms));
        }
        if let Some(ms) = call.explain_after_ms {
            client = client.explaining_after(span(ms));
        }
        if let Some(turn) = call.turn {
            client = client.at_turn(turn);
        }
        let client = if call.seals { client.sealing() } else { client };
        let (has_turn, ago) = (call.turn.is_some(), call.ago_ms.map(span).unwrap_or_default());
        let (dates_orders, heights) = (call.dates_orders && !call.seals, call.heights.clone());
        let manner = Manner { has_turn, dates_orders, seals: call.seals, ago, heights };
        Ok(Context::new(client, self.shared.clone(), trader, account.or(key), manner))
    }

    fn start(&mut self, call: Call) {
        let (id, host) = (call.id, self.host.clone());
        let context = match self.context(&call) {
            Ok(context) => context,
            Err(error) => return host.tell(json!({ "id": id, "error": error })),
        };
        let (pull, mut pulls) = mpsc::unbounded_channel();
        self.pulls.insert(id, pull);
        self.tasks.spawn(async move {
            let reply = tokio::select! {
                biased;
                reply = table::run(&context, &call.name, call.params) => reply,
                _ = pulls.recv() => Err(stopped(&context).await),
            };
            host.tell_news(&context);
            match reply {
                Ok(Reply::Value(result)) => {
                    let settled = json!(context.settled());
                    _ = host
                        .out
                        .send(format!(r#"{{"id":{id},"result":{result},"settled":{settled}}}"#));
                }
                Ok(Reply::Stream(stream)) => serve((&host, &context, id), stream, pulls).await,
                Err(error) => host.tell(failed(&context, id, error).await),
            }
            id
        });
    }
}

async fn stopped(context: &Context) -> Failure {
    // The client may still have had an action of this call to sign.
    _ = context.client.heights().await;
    Code::Closed.because("the call was stopped, or its client closed")
}

async fn failed(context: &Context, id: u64, mut error: Failure) -> Value {
    context.weigh(&mut error);
    if matches!(error.code, Code::Unavailable | Code::Unreachable | Code::Unresolved) {
        for (url, why) in context.client.failed_urls().await.into_iter().take(CAUSES_NAMED) {
            // A URL may hold a password.
            let host =
                url.split('/').nth(2).and_then(|it| it.rsplit('@').next()).unwrap_or_default();
            error.message += &format!(" ({host}: {why:.200})");
        }
    }
    json!({ "id": id, "error": error, "settled": context.settled() })
}

async fn serve(
    (host, context, id): (&Host, &Context, u64),
    mut stream: table::Stream<Value>,
    mut pulls: mpsc::UnboundedReceiver<()>,
) {
    host.tell(json!({ "id": id, "result": null }));
    while pulls.recv().await.is_some() {
        let item = tokio::select! {
            item = stream.next() => item,
            pull = pulls.recv() => {
                let early = || Err(Code::BadRequest.because("a stream gives one item at a time"));
                let Some(()) = pull else { break };
                Some(early())
            }
        };
        host.tell_news(context);
        match item {
            Some(Ok(result)) => host.tell(json!({ "id": id, "result": result })),
            Some(Err(error)) => return host.tell(failed(context, id, error).await),
            None => {
                return host.tell(json!({ "id": id, "done": true, "settled": context.settled() }));
            }
        }
    }
    drop(stream);
    host.tell(failed(context, id, stopped(context).await).await);
}
