//! The toy brokers on loopback sockets, for the async client.

use super::{Brokers, Ledger, Manner, START};
use harbourline_client::{Client, Config};
use harbourline_link::{frame, tls};
use harbourline_types::*;
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpListener;
use tokio::sync::mpsc;

type Sessions = Arc<Mutex<HashMap<PeerId, mpsc::UnboundedSender<BrokerMessage>>>>;

/// Two groups, whose time is years from the wall clock's, and one client that starts with broker 0.
pub struct Served {
    pub client: Client,
    brokers: Arc<Mutex<Brokers>>,
    _home: tempfile::TempDir,
}

impl Served {
    pub async fn start(first_broker: Manner) -> Served {
        Served::of_kind(first_broker, true).await
    }

    /// Accounts may be private unless it `is_test_network`.
    pub async fn of_kind(first_broker: Manner, is_test_network: bool) -> Served {
        let mut listeners = Vec::new();
        let mut file = GenesisFile::clone(&fixture::small_network(2, 2, 1).0);
        (file.assets[0].symbol, file.test_network) = ("=A0".to_owned(), is_test_network);
        for member in file.assets.iter_mut().flat_map(|asset| &mut asset.members) {
            let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
            member.address = listener.local_addr().unwrap().to_string();
            listeners.push(listener);
        }
        let genesis = Arc::new(Genesis::new(file).unwrap());
        let mut brokers = Brokers::new(Ledger::new(genesis.clone(), START));
        brokers.manners.insert(PeerId(0), first_broker);
        let (brokers, sessions) = (Arc::new(Mutex::new(brokers)), Sessions::default());
        for (peer, listener) in genesis.peers().zip(listeners) {
            tokio::spawn(serve(peer, listener, brokers.clone(), sessions.clone()));
        }
        let rounds = brokers.clone();
        tokio::spawn(async move {
            loop {
                tokio::time::sleep(Duration::from_millis(2)).await;
                let mut brokers = rounds.lock().unwrap();
                for (peer, message) in brokers.round() {
                    let session = sessions.lock().unwrap()[&peer].clone();
                    let delay = match (brokers.manner(peer), &message) {
                        (
                            Manner::Trickle,
                            BrokerMessage::Fetched { .. } | BrokerMessage::Extracts(_),
                        )
                        | (Manner::Drip, BrokerMessage::Fetched { .. }) => 200_000,
                        (Manner::Delay(delay), _) => delay,
                        _ => {
                            drop(session.send(message));
                            continue;
                        }
                    };
                    let held = tokio::time::sleep(Duration::from_micros(delay));
                    tokio::spawn(async move {
                        held.await;
                        drop(session.send(message));
                    });
                }
            }
        });
        let home = tempfile::tempdir().unwrap();
        let roster_file = (!is_test_network).then(|| home.path().join("roster"));
        let config =
            Config { brokers: vec![PeerId(0)], roam: true, roster_file, ..Config::default() };
        Served { client: Client::connect(genesis, config).unwrap(), brokers, _home: home }
    }

    pub fn brokers(&self) -> MutexGuard<'_, Brokers> {
        self.brokers.lock().unwrap()
    }
}

async fn serve(
    peer: PeerId,
    listener: TcpListener,
    brokers: Arc<Mutex<Brokers>>,
    sessions: Sessions,
) {
    let network = *brokers.lock().unwrap().ledger.genesis.id();
    let acceptor =
        tokio_rustls::TlsAcceptor::from(tls::server_config(&network, &fixture::peer_key(peer)));
    while let Ok((socket, _)) = listener.accept().await {
        socket.set_nodelay(true).unwrap();
        let Ok(mut stream) = acceptor.accept(socket).await else { continue };
        let ((sender, mut outgoing), mut buffer) =
            (mpsc::unbounded_channel(), bytes::BytesMut::new());
        sessions.lock().unwrap().insert(peer, sender);
        brokers.lock().unwrap().welcome(peer);
        loop {
            tokio::select! {
                Some(message) = outgoing.recv() => {
                    let mut bytes = Vec::new();
                    frame::put(&codec::encode(&vec![message]), &mut bytes);
                    drop(stream.write_all(&bytes).await.and(stream.flush().await));
                }
                read = stream.read_buf(&mut buffer) => {
                    if !matches!(read, Ok(1..)) {
                        break;
                    }
                    while let Some(frame) = frame::take(&mut buffer, limits::MAX_CLIENT_FRAME).unwrap() {
                        brokers.lock().unwrap().hear(peer, &frame);
                    }
                }
            }
        }
    }
}
