//! The messages between a host and its client.
//!
//! | From the host | From here |
//! |---|---|
//! | | `{calls, streams}` with their names, first of all |
//! | `{"call": {id, name, params, key, account, timeoutMs}}` | `{id, result, settled}` or `{id, error, settled}` |
//! | `{"next": id}`, once a stream's call has its result | `{id, result}`, `{id, done}` or `{id, error}` |
//! | `{"stop": id}` | |
//! | `{"signed": {id, signature}}` | It answers `{sign: id, key, message, actions}`. |
//!
//! `settled` has the ids of the actions that were signed for a call and whose outcomes it has now told.

use crate::answers::Intent;
use crate::context::{Context, Shared};
use crate::failure::{Code, Failure};
use crate::table::{self, Reply};
use futures_util::{FutureExt, StreamExt};
use harbourline_client::{Client, Signer, Signing, ToSign, Trader, rt};
use harbourline_types::{Account, PublicKey, Signature};
use serde::Deserialize;
use serde_json::{Value, json};
use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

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
}

/// One host's client. Dropping it ends every call and stream.
pub struct Session {
    client: Client,
    shared: Arc<Shared>,
    host: Arc<Host>,
    tasks: rt::JoinSet<()>,
    /// Each open stream is pulled through one of these, and ends when that is dropped.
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
            Session { client, shared, host, tasks: rt::JoinSet::new(), pulls: HashMap::new() },
            messages,
        )
    }

    /// Takes a message from the host. It fails only if that has none of the forms above.
    pub fn hear(&mut self, message: &str) -> serde_json::Result<()> {
        while self.tasks.join_next().now_or_never().flatten().is_some() {}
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

    fn context(&self, call: &Call) -> Result<Context, Failure> {
        let key = call.key.as_deref().map(crate::context::parse::<PublicKey>).transpose()?;
        let account = call.account.as_deref().map(crate::context::parse::<Account>).transpose()?;
        let trader = key.map(|key| {
            let signer = HostKey { host: self.host.clone(), shared: self.shared.clone(), key };
            Trader::with_signer(Arc::new(signer), key, account.unwrap_or(key))
        });
        let client = match call.timeout_ms {
            Some(ms) => self.client.with_timeout(Duration::from_millis(ms as u64)),
            None => self.client.clone(),
        };
        Ok(Context::new(client, self.shared.clone(), trader, account.or(key)))
    }

    fn start(&mut self, call: Call) {
        let (id, host) = (call.id, self.host.clone());
        let context = match self.context(&call) {
            Ok(context) => context,
            Err(error) => return host.tell(json!({ "id": id, "error": error })),
        };
        let (pull, pulls) = mpsc::unbounded_channel();
        if table::STREAMS.contains(&&*call.name) {
            self.pulls.insert(id, pull);
        }
        self.tasks.spawn(async move {
            match table::run(&context, &call.name, call.params).await {
                Ok(Reply::Value(result)) => {
                    host.tell(json!({ "id": id, "result": result, "settled": context.settled() }));
                }
                Ok(Reply::Stream(stream)) => serve((&host, &context, id), stream, pulls).await,
                Err(error) => host.tell(failed(&context, id, error)),
            }
        });
    }
}

fn failed(context: &Context, id: u64, mut error: Failure) -> Value {
    context.weigh(&mut error);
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
                let Some(()) = pull else { return };
                Some(early())
            }
        };
        match item {
            Some(Ok(result)) => host.tell(json!({ "id": id, "result": result })),
            Some(Err(error)) => return host.tell(failed(context, id, error)),
            None => {
                return host.tell(json!({ "id": id, "done": true, "settled": context.settled() }));
            }
        }
    }
}
