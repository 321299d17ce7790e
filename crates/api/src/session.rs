//! Carries a client's own session with a peer over a WebSocket, for a client that has no TCP.
//!
//! Each binary message is one frame. The broker's first is its [`Notice`]. The caller verifies all
//! that follows for itself, so frames are read here only to hold it to the limits of HTTP.

use crate::addresses::{Subscribed, Visitor};
use crate::call::{Call, malformed};
use crate::error::{Code, Result};
use crate::{app::App, stream::closing, upstream::Repeats};
use axum::Extension;
use axum::extract::ws::rejection::WebSocketUpgradeRejection;
use axum::extract::ws::{CloseFrame, Message, WebSocket, WebSocketUpgrade};
use axum::response::Response;
use bytes::Bytes;
use futures_util::{SinkExt, StreamExt, lock::Mutex};
use harbourline_client::Session;
use harbourline_types::limits::{MAX_CLIENT_MESSAGES, MAX_URL_FRAME};
use harbourline_types::notice::Notice;
use harbourline_types::{BrokerMessage, ClientMessage, Reason, SEATLESS, Seal, Topic, codec};
use std::collections::hash_map::{Entry, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, mpsc};

/// The pause of a caller that is past its rate.
const PAST_THE_RATE: Duration = Duration::from_millis(10);

pub async fn open(
    call: Call,
    Extension(visitor): Extension<Arc<Visitor>>,
    upgrade: std::result::Result<WebSocketUpgrade, WebSocketUpgradeRejection>,
) -> Result<Response> {
    let upgrade = upgrade.map_err(malformed)?.read_buffer_size(8 << 10).write_buffer_size(0);
    let upgrade = upgrade.max_message_size(MAX_URL_FRAME).max_frame_size(MAX_URL_FRAME);
    let client = call.app.gateway.client().await?;
    let opened = match call.app.peer {
        SEATLESS => call.app.upstreams.open(&client).await.map(|(peer, it)| (Some(peer), it)),
        _ => client.open_session(rand::random::<u16>().into()).await.map(|it| (None, it)),
    };
    let (peer, session) = opened.map_err(|error| Code::Unavailable.because(error))?;
    Ok(upgrade.on_upgrade(async move |mut socket| {
        let open = call.app.sockets.count_one();
        let (repeats, blame) = Repeats::watched_by(&client);
        let (app, topics, repeats) = (call.app.clone(), HashMap::new(), peer.map(|_| repeats));
        let meter = Meter { app, visitor, topics, calls_cancels: false, repeats };
        let reason = tokio::select! {
            reason = relay(&mut socket, session, meter) => reason,
            () = blame => {
                peer.into_iter().for_each(|peer| call.app.upstreams.avoid(peer));
                Some(closing::for_now())
            }
        };
        if let Some(reason) = reason {
            closing::close(socket, reason, open).await;
        }
    }))
}

/// Gives the reason to close the socket with, unless it is already gone. The peer ends a session that
/// is silent for a minute, or that it cannot decode.
async fn relay(socket: &mut WebSocket, session: Session, mut meter: Meter) -> Option<CloseFrame> {
    let (app, (sink, mut source)) = (meter.app.clone(), socket.split());
    let (sink, (to_peer, for_peer)) = (Mutex::new(sink), mpsc::channel(1));
    let (from_peer, mut for_caller) = mpsc::channel::<Bytes>(1);
    let tell = async |frame| sink.lock().await.send(Message::Binary(frame)).await.ok();
    tell(Notice::own(app.genesis.id()).into()).await?;
    let up = async {
        loop {
            match source.next().await? {
                Ok(Message::Binary(frame)) => {
                    let Some((frame, refusals)) = meter.sift(frame).await else {
                        return Some(closing::for_misuse());
                    };
                    to_peer.send(frame).await.ok()?;
                    if !refusals.is_empty() {
                        tell(codec::encode(&refusals).into()).await?;
                        tokio::time::sleep(PAST_THE_RATE).await;
                    }
                }
                Ok(Message::Text(_)) => return Some(closing::for_misuse()),
                // The socket would keep any number of pongs.
                Ok(_) => {
                    sink.lock().await.flush().await.ok()?;
                    meter.await_turn().await;
                }
                Err(error) => return closing::for_fault(error, MAX_URL_FRAME),
            }
        }
    };
    let down = async {
        while let Some(frame) = for_caller.recv().await {
            let Ok(frame) = app.count(frame.into()) else { break };
            tell(frame).await?;
        }
        Some(closing::for_now())
    };
    let peer = async {
        let pass_on = |frame| async { drop(from_peer.send(frame).await) };
        drop(session.converse(for_peer, pass_on).await);
        // Its last frame may say why.
        drop(from_peer);
        std::future::pending().await
    };
    tokio::select! {
        reason = up => reason,
        reason = down => reason,
        reason = peer => reason,
        reason = app.sockets.stopping() => Some(reason),
    }
}

/// Counts each message as a call.
struct Meter {
    app: Arc<App>,
    visitor: Arc<Visitor>,
    topics: HashMap<Topic, (OwnedSemaphorePermit, Subscribed)>,
    /// Whether the last message said that the next seal holds only cancels.
    calls_cancels: bool,
    /// Only a broker with no seat has other peers to turn to.
    repeats: Option<Repeats>,
}

impl Meter {
    /// What may pass of a frame, and the answers to the rest. `None` if it is no frame of a session.
    async fn sift(&mut self, frame: Bytes) -> Option<(Bytes, Vec<BrokerMessage>)> {
        let messages = codec::Frame::new(&frame).only::<Vec<ClientMessage>>().ok();
        let messages = messages.filter(|all| all.len() <= MAX_CLIENT_MESSAGES)?;
        let (count, mut passed, mut refusals) = (messages.len(), Vec::new(), Vec::new());
        if count == 0 {
            self.await_turn().await;
        }
        for message in messages {
            let calls_cancels = matches!(message, ClientMessage::Cancels(_));
            let is_called_cancel = std::mem::replace(&mut self.calls_cancels, calls_cancels);
            // A cancel waits for its turn, and so does whatever has no answer that could refuse it.
            let refused = loop {
                if self.charge(&message).is_ok() {
                    break None;
                } else if let Some(refusal) = refusal(&message).filter(|_| !is_called_cancel) {
                    break Some(refusal);
                }
                tokio::time::sleep(PAST_THE_RATE).await;
            };
            match refused {
                Some(refusal) => refusals.push(refusal),
                None => {
                    self.repeats.iter_mut().for_each(|repeats| repeats.note(&message));
                    passed.extend(self.keeps_count_of(&message).then_some(message));
                }
            }
        }
        Some((if passed.len() == count { frame } else { codec::encode(&passed).into() }, refusals))
    }

    fn charge(&self, message: &ClientMessage) -> Result<()> {
        let slots = match message {
            ClientMessage::Sealed(it) | ClientMessage::Relay(it) => it.seal.slots(),
            ClientMessage::Submit(it) | ClientMessage::Claim(it) if !it.request.is_protective() => {
                Seal::slots_for(&it.request)
            }
            _ => 1,
        };
        let now = Instant::now();
        self.visitor.charge(now).and_then(|()| self.visitor.charge_slots(slots, now))
    }

    async fn await_turn(&self) {
        while self.visitor.charge(Instant::now()).is_err() {
            tokio::time::sleep(PAST_THE_RATE).await;
        }
    }

    /// False for a subscription past the limits. A client that gets no stream reads for itself.
    fn keeps_count_of(&mut self, message: &ClientMessage) -> bool {
        let has_room = self.topics.len() < crate::limits::SUBSCRIPTIONS_PER_SOCKET;
        match message {
            ClientMessage::Unsubscribe(topic) => drop(self.topics.remove(topic)),
            ClientMessage::Subscribe(topic) => {
                let Entry::Vacant(entry) = self.topics.entry(*topic) else { return true };
                let place = self.app.subscriptions.clone().try_acquire_owned().ok();
                let place = place.filter(|_| has_room).zip(self.visitor.subscribe().ok());
                return place.map(|place| entry.insert(place)).is_some();
            }
            _ => {}
        }
        true
    }
}

/// The answer to a message that is past its caller's rate, as a peer gives it.
fn refusal(message: &ClientMessage) -> Option<BrokerMessage> {
    let reason = Reason::RateLimited;
    let ids = match message {
        ClientMessage::Submit(it) | ClientMessage::Claim(it) if !it.request.is_protective() => {
            it.request.within_limits().then(|| it.ids().to_vec())?
        }
        ClientMessage::Sealed(it) | ClientMessage::Relay(it) => it.seal.ids.to_vec(),
        ClientMessage::Read(read) | ClientMessage::ReadAs { read, .. } => vec![read.id],
        ClientMessage::Match(hint) => vec![hint.id],
        &ClientMessage::Fetch { token, .. } | &ClientMessage::FetchAs { token, .. } => {
            return Some(BrokerMessage::Busy { token });
        }
        &ClientMessage::WantRoom { token, .. } => {
            return Some(BrokerMessage::Room { token, refusal: Some(reason) });
        }
        _ => return None,
    };
    Some(BrokerMessage::Rejected { ids, reason })
}
