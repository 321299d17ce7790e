//! A client's own session through a broker's WebSocket, with a key that lies elsewhere.

mod calling;

use bytes::Bytes;
use calling::{Api, PATIENCE};
use harbourline_client::{
    ByUrl, Client, Config, Error, Options, Platform, Signer, Signing, ToSign, Trader,
};
use harbourline_types::notice::Notice;
use harbourline_types::{
    Action, ActionId, BrokerMessage, ClientMessage, GroupId, Order, Query, Read, Reason, Request,
    SecretKey, Side, Tag, TimeInForce, codec, fixture, limits,
};
use rustix::process::Signal;
use std::net::TcpStream;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::sync::mpsc;
use tungstenite::{Message, WebSocket, client::IntoClientRequest};

/// A URL with this in it answers pings, and passes nothing else on.
const CENSOR: &str = "/censor";

fn dial(url: &str, caller: Option<&str>, patience: Duration) -> Option<WebSocket<TcpStream>> {
    let mut request = url.into_client_request().unwrap();
    if let Some(caller) = caller {
        request.headers_mut().insert("x-forwarded-for", caller.parse().unwrap());
    }
    let stream = TcpStream::connect(request.uri().authority()?.as_str()).ok()?;
    let (socket, _) = tungstenite::client(request, stream).ok()?;
    socket.get_ref().set_read_timeout(Some(patience)).unwrap();
    Some(socket)
}

#[derive(Debug, Default)]
struct Threads(Mutex<Option<String>>);

impl Platform for Threads {
    fn open(&self, url: &str, mut up: mpsc::Receiver<Bytes>) -> mpsc::UnboundedReceiver<Bytes> {
        let ((down, incoming), censors) = (mpsc::unbounded_channel(), url.contains(CENSOR));
        let url = url.replace(CENSOR, "");
        std::thread::spawn(move || {
            let mut socket = dial(&url, None, Duration::from_millis(2))?;
            while !down.is_closed() {
                while let Ok(frame) = up.try_recv() {
                    let mut messages: Vec<ClientMessage> = codec::decode(&frame).unwrap();
                    messages.retain(|it| !censors || *it == ClientMessage::Ping);
                    socket.send(Message::binary(codec::encode(&messages))).ok()?;
                }
                match socket.read() {
                    Ok(Message::Binary(frame)) => down.send(frame).ok()?,
                    Err(tungstenite::Error::Io(it))
                        if it.kind() == std::io::ErrorKind::WouldBlock => {}
                    _ => break,
                }
            }
            Some(())
        });
        incoming
    }

    fn kept_roster(&self) -> Option<String> {
        self.0.lock().unwrap().clone()
    }

    fn keep_roster(&self, text: String) {
        *self.0.lock().unwrap() = Some(text);
    }
}

fn connect(api: &Api, urls: Vec<String>) -> Client {
    let by_url = Some(ByUrl { urls, platform: Arc::new(Threads::default()) });
    Client::connect(api.genesis.clone(), Config { by_url, ..Config::default() }).unwrap()
}

/// It takes 20 ms less over each request than over the one before, down to none.
#[derive(Debug)]
struct Vault(SecretKey, AtomicU64);

impl Signer for Vault {
    fn sign(&self, what: ToSign) -> Signing {
        let step = if what.actions.is_empty() { 0 } else { 20 };
        let wait = self.1.fetch_update(SeqCst, SeqCst, |it| it.checked_sub(step)).unwrap_or(0);
        let signature = self.0.sign(&what.message);
        Box::pin(async move {
            tokio::time::sleep(Duration::from_millis(wait.min(10 * step))).await;
            Some(signature)
        })
    }
}

/// The trader `number`, whose vault holds the key of the trader `holds`.
fn trader(number: u64, holds: u64) -> Trader {
    let key = fixture::trader_key(number).public();
    Trader::with_signer(Arc::new(Vault(fixture::trader_key(holds), 200.into())), key, key)
}

fn order(api: &Api, side: Side, tif: TimeInForce) -> Order {
    Order::new(api.genesis.parse_limit("BTC/EUR", side, "0.001", "60000").unwrap(), tif)
}

#[tokio::test]
async fn one_honest_url_is_enough_though_another_claims_its_seat_and_a_third_dies() {
    let api = Api::start_with(&["--private-accounts"]);
    let urls = vec![api.urls[0].clone(), api.urls[5].clone() + CENSOR, api.urls[5].clone()];
    let (client, alice, bob) = (connect(&api, urls), trader(0, 0), trader(1, 1));
    client.place(&alice, order(&api, Side::Sell, TimeInForce::Gtc)).await.unwrap();
    api.signal(0, Signal::KILL);
    let answer = client.place(&bob, order(&api, Side::Buy, TimeInForce::Ioc)).await.unwrap();
    assert_eq!((answer.facts.status(), answer.fills.len()), ("filled", 1));

    let own = client.reading_as(&bob).balance(GroupId(0), bob.account()).await.unwrap();
    assert_eq!(own.value.free, 10_000_100_000);
}

#[tokio::test]
async fn requests_leave_in_order_however_a_vault_answers_and_none_with_a_bad_signature() {
    let api = Api::start_with(&["--private-accounts"]);
    let (client, alice) = (connect(&api, api.urls[..2].to_vec()), trader(0, 0));
    let pay = |amount| {
        let to = fixture::trader_key(1).public();
        (Action::Transfer { to, amount }, Options::in_group(GroupId(0)))
    };
    let actions = (1..=3 * limits::MAX_ACTIONS as u64).map(pay).collect();
    let mut places = Vec::new();
    for sent in client.send(&alice, actions).await.unwrap() {
        places.push(sent.unwrap().answer().await.unwrap().at);
    }
    assert!(places.is_sorted());

    let others = client.reading_as(&alice).balance(GroupId(0), trader(1, 1).account()).await;
    assert!(others.unwrap_err().is_private());
    let failed = client.place(&trader(1, 2), order(&api, Side::Buy, TimeInForce::Gtc)).await;
    assert!(matches!(failed, Err(Error::NotSent(Reason::BadSignature))), "{failed:?}");
}

fn news(socket: &mut WebSocket<TcpStream>) -> Vec<BrokerMessage> {
    codec::decode(&socket.read().unwrap().into_data()).unwrap()
}

#[test]
fn a_caller_behind_a_proxy_has_the_limits_of_http_but_its_cancel_only_waits() {
    let api = Api::start();
    let open = || {
        let url = api.urls[1].replace("http", "ws") + "/v1/session";
        let mut socket = dial(&url, Some("192.0.2.7"), PATIENCE).unwrap();
        assert_eq!(Notice::check(&socket.read().unwrap().into_data(), api.genesis.id()), Ok(()));
        socket
    };
    let mut socket = open();
    let now = news(&mut socket).into_iter().find_map(|it| match it {
        BrokerMessage::Welcome { time, .. } => Some(time),
        _ => None,
    });
    let (admit_by, group, key) = (now.unwrap() + 15_000, GroupId(0), fixture::trader_key(0));
    let id = |number: u128| ActionId { admit_by, group, tag: Tag(number.to_le_bytes()) };
    let read = |number| ClientMessage::Read(Read { id: id(number), query: Query::Health });
    let mut request = Request::new(key.public(), group, admit_by, Vec::new());
    request.push(1, Action::Cancel { order: id(0) }, []);
    let cancel = Arc::new(request.sign(api.genesis.id(), &key));
    let frame = (1..=3000).map(read).chain([ClientMessage::Submit(cancel.clone())]);
    socket.send(Message::binary(codec::encode(&Vec::from_iter(frame)))).unwrap();

    let (mut refused, mut is_answered) = (Vec::new(), false);
    while refused.is_empty() || !is_answered {
        for message in news(&mut socket) {
            match message {
                BrokerMessage::Rejected { ids, reason: Reason::RateLimited } => refused.extend(ids),
                BrokerMessage::Extracts(extracts) => {
                    let tag = cancel.ids()[0].tag.0;
                    is_answered |= codec::encode(&extracts).windows(16).any(|it| it == tag);
                }
                _ => {}
            }
        }
        assert!(!refused.contains(&cancel.ids()[0]));
    }
    assert!((1000..=2000).contains(&refused.len()), "{} were refused", refused.len());

    let too_long = Message::binary(vec![0; limits::MAX_URL_FRAME + 1]);
    for (bad, code) in
        [(Message::text("[]"), 1007), (Message::binary(vec![9]), 1007), (too_long, 1009)]
    {
        std::thread::sleep(Duration::from_millis(50));
        let mut socket = open();
        drop(socket.send(bad));
        let reason = std::iter::from_fn(|| socket.read().ok()).find_map(|it| match it {
            Message::Close(reason) => reason,
            _ => None,
        });
        assert_eq!(u16::from(reason.unwrap().code), code);
    }
}
