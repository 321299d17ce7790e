//! The WebSocket: one task for the socket, one for each subscription, and one for each topic.

pub mod closing;
mod notice;
mod request;
mod snapshot;
mod subscription;
mod topic;

pub use closing::Sockets;
pub use topic::Topics;

use crate::call::{Call, malformed};
use crate::error::{Code, Error, Result};
use crate::{addresses::Visitor, app::App, limits};
use axum::Extension;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, Utf8Bytes, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use bytes::Bytes;
use futures_util::SinkExt;
use request::{Op, StreamRequest};
use serde_json::{Value, json};
use std::collections::HashMap;
use std::{sync::Arc, time::Duration};
use subscription::Subscription;
use tokio::sync::mpsc;
use tokio::time::Instant;
use tokio_util::task::AbortOnDropHandle;

const PING_EVERY: Duration = Duration::from_secs(20);
const LONGEST_SILENCE: Duration = Duration::from_secs(60);
/// The pause after each ping or pong of a caller that is past its rate.
const PAST_THE_RATE: Duration = Duration::from_millis(10);
/// Messages that may wait for the socket. Past this, subscriptions wait and later catch up.
const UNSENT_MESSAGES: usize = 4;

/// A message from a subscription. An error is its last.
struct Outgoing {
    id: Arc<str>,
    serial: u64,
    /// A JSON object that lacks only the id, so that subscriptions can share it.
    text: Result<Bytes>,
}

struct Session {
    app: Arc<App>,
    visitor: Arc<Visitor>,
    outbox: mpsc::Sender<Outgoing>,
    /// By id. The serial number tells a subscription from an earlier one with the same id.
    subscriptions: HashMap<Arc<str>, (u64, AbortOnDropHandle<()>)>,
    serial: u64,
}

pub async fn open(
    call: Call,
    Extension(visitor): Extension<Arc<Visitor>>,
    upgrade: std::result::Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response> {
    let most = limits::STREAM_REQUEST_BYTES;
    let upgrade = upgrade.map_err(malformed)?.read_buffer_size(most).write_buffer_size(0);
    Ok(upgrade.max_message_size(most).max_frame_size(most).on_upgrade(async |mut socket| {
        let (outbox, unsent) = mpsc::channel(UNSENT_MESSAGES);
        let subscriptions = HashMap::new();
        let open = call.app.sockets.count_one();
        let mut session = Session { app: call.app, visitor, outbox, subscriptions, serial: 0 };
        let reason = session.converse(&mut socket, unsent).await;
        session.subscriptions.clear();
        if let Some(reason) = reason {
            closing::close(socket, reason, open).await;
        }
    }))
}

fn failure(id: Option<&str>, error: &Error) -> Message {
    Message::text(json!({ "type": "error", "id": id, "error": error }).to_string())
}

impl Session {
    /// Gives the reason to close the socket with, unless it is already gone.
    async fn converse(
        &mut self,
        socket: &mut WebSocket,
        mut unsent: mpsc::Receiver<Outgoing>,
    ) -> Option<CloseFrame> {
        let mut heard = Instant::now();
        let mut pings = tokio::time::interval_at(heard + PING_EVERY, PING_EVERY);
        loop {
            let message = tokio::select! {
                incoming = socket.recv() => {
                    heard = Instant::now();
                    match incoming? {
                        Ok(Message::Ping(_) | Message::Pong(_)) => {
                            self.pace(socket).await?;
                            None
                        }
                        Ok(incoming) => self.hear(incoming).await,
                        Err(error) => return closing::for_fault(error, limits::STREAM_REQUEST_BYTES),
                    }
                }
                reason = self.app.sockets.stopping() => return Some(reason),
                Some(outgoing) = unsent.recv() => self.pass_on(outgoing),
                _ = pings.tick() => match heard.elapsed() < LONGEST_SILENCE {
                    true => Some(Message::Ping(Bytes::new())),
                    false => return Some(closing::for_silence(LONGEST_SILENCE)),
                },
            };
            if let Some(message) = message {
                socket.send(message).await.ok()?;
            }
        }
    }

    /// Reads no further until the pong for a ping has left, since the socket would keep any number.
    /// A caller that is past its rate is slowed, not refused, or its streams would end.
    async fn pace(&self, socket: &mut WebSocket) -> Option<()> {
        socket.flush().await.ok()?;
        if self.visitor.charge(Instant::now().into_std()).is_err() {
            tokio::time::sleep(PAST_THE_RATE).await;
        }
        Some(())
    }

    fn pass_on(&mut self, Outgoing { id, serial, text }: Outgoing) -> Option<Message> {
        self.subscriptions.get(&id).filter(|(current, _)| *current == serial)?;
        let named = |text: Bytes| {
            let id = format!("{{\"id\":{},", json!(id));
            self.app.count([id.as_bytes(), &text[1..]].concat())
        };
        match text.and_then(named) {
            Ok(text) => Utf8Bytes::try_from(text).ok().map(Message::Text),
            Err(error) => {
                self.subscriptions.remove(&id);
                Some(failure(Some(&id), &error))
            }
        }
    }

    async fn hear(&mut self, message: Message) -> Option<Message> {
        let (Message::Text(_) | Message::Binary(_)) = message else { return None };
        let json = serde_json::from_slice::<Value>(&message.into_data());
        let id = json.as_ref().ok().and_then(|json| json["id"].as_str()).map(str::to_owned);
        let request = json.and_then(serde_json::from_value).map_err(malformed);
        let charged = self.visitor.charge(Instant::now().into_std());
        match async { self.obey(charged.and(request)?).await }.await {
            Ok(reply) => reply,
            Err(error) => {
                id.as_deref().map(|id| self.subscriptions.remove(id));
                Some(failure(id.as_deref(), &error))
            }
        }
    }

    async fn obey(&mut self, request: StreamRequest) -> Result<Option<Message>> {
        let id: Arc<str> = request.id()?.into();
        self.subscriptions.remove(&id);
        if request.op == Op::Unsubscribe {
            let reply = json!({ "type": "unsubscribed", "id": id });
            return Ok(Some(Message::text(reply.to_string())));
        }
        if let Some(name) = &request.market {
            self.app.look_up(name).await?.await;
        }
        if let Some(symbol) = &request.asset {
            self.app.look_up_asset(symbol).await?;
        }
        let wish = request.wish(&self.app.genesis)?;
        let has_room = self.subscriptions.len() < limits::SUBSCRIPTIONS_PER_SOCKET;
        let place = self.app.subscriptions.clone().try_acquire_owned().ok().filter(|_| has_room);
        let place = place.ok_or_else(|| {
            Code::TooManySubscriptions.because("this socket or this broker has too many")
        })?;
        let place = (place, self.visitor.subscribe()?);
        self.serial += 1;
        let (app, outbox, serial) =
            (self.app.showing(request.pass()?), self.outbox.clone(), self.serial);
        let subscription = Subscription { app, outbox, id: id.clone(), serial, wish };
        let task = tokio::spawn(async move {
            subscription.serve().await;
            drop(place);
        });
        self.subscriptions.insert(id, (serial, AbortOnDropHandle::new(task)));
        Ok(None)
    }
}
