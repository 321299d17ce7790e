//! A [`Session`] on threads of its own, which never take Python's lock.
//! `clients/python/src/harbourline/core.py` is the other side of this, and has the WebSockets.

use crate::{bad_request, keys::SecretKey};
use bytes::Bytes;
use harbourline_calls::Session;
use harbourline_client::{ByUrl, Client, Config, Platform};
use harbourline_types::{self as types, Genesis, Height, PeerId, notice::Notice};
use pyo3::prelude::*;
use pyo3::types::PyBytes;
use std::collections::HashMap;
use std::future::ready;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use tokio::runtime::Builder;
use tokio::sync::mpsc::{self, UnboundedReceiver, UnboundedSender};
use tokio::sync::oneshot;

/// What Python is to do.
enum Output {
    Hear(String),
    Open(u64, String),
    Send(u64, Bytes),
    Close(u64),
    End,
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().unwrap_or_else(PoisonError::into_inner)
}

/// Who dials a member's own address, and whose.
type Direct = (Client, PeerId);

struct Sockets {
    out: UnboundedSender<Output>,
    open: Mutex<HashMap<u64, UnboundedSender<Bytes>>>,
    /// Those that Python has yet to connect. Each may be sent to a member's own address instead.
    opening: Mutex<HashMap<u64, oneshot::Sender<Option<Direct>>>>,
    count: AtomicU64,
    /// Why each URL's last socket has ended.
    failures: Mutex<HashMap<String, String>>,
}

impl std::fmt::Debug for Sockets {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str("Sockets")
    }
}

impl Platform for Sockets {
    fn open(&self, url: &str, mut outgoing: mpsc::Receiver<Bytes>) -> UnboundedReceiver<Bytes> {
        let (socket, out) = (self.count.fetch_add(1, Relaxed), self.out.clone());
        let (sender, incoming) = mpsc::unbounded_channel();
        let (way_found, way) = oneshot::channel();
        lock(&self.open).insert(socket, sender.clone());
        lock(&self.opening).insert(socket, way_found);
        _ = out.send(Output::Open(socket, url.to_owned()));
        tokio::spawn(async move {
            if let Ok(Some((client, peer))) = way.await {
                let Ok(session) = client.open_session_at(peer).await else { return };
                _ = sender.send(Notice::own(client.genesis().id()).into());
                _ = session
                    .converse(outgoing, |frame| {
                        _ = sender.send(frame);
                        ready(())
                    })
                    .await;
                return;
            }
            drop(sender);
            while let Some(frame) = outgoing.recv().await {
                _ = out.send(Output::Send(socket, frame));
            }
            _ = out.send(Output::Close(socket));
        });
        incoming
    }

    fn why_ended(&self, url: &str) -> Option<String> {
        lock(&self.failures).get(url).cloned()
    }

    fn warn(&self, message: &str) {
        _ = self.out.send(Output::Hear(serde_json::json!({ "warning": message }).to_string()));
    }

    fn kept_roster(&self) -> Option<String> {
        None
    }

    fn keep_roster(&self, _: String) {}
}

/// Tells Python that the session has ended, also after a panic.
struct Ending(UnboundedSender<Output>);

impl Drop for Ending {
    fn drop(&mut self) {
        _ = self.0.send(Output::End);
    }
}

#[pyclass(frozen, module = "harbourline._native")]
pub struct Core {
    client: Client,
    sockets: Arc<Sockets>,
    /// `None` ends the session.
    input: UnboundedSender<Option<String>>,
    output: Mutex<UnboundedReceiver<Output>>,
}

/// A socket's number, with its URL if it is to be opened, a frame to send, or `None` to close it.
type SocketWork = (u64, Py<PyAny>);

#[pymethods]
impl Core {
    #[new]
    fn new(
        genesis: &str,
        urls: Vec<String>,
        roster_file: Option<PathBuf>,
        key: Option<&SecretKey>,
    ) -> PyResult<Core> {
        let genesis = Arc::new(Genesis::from_json(genesis).map_err(bad_request)?);
        let ((out, output), (input, mut messages)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel::<Option<String>>());
        let sockets = Arc::new(Sockets {
            out: out.clone(),
            open: Mutex::default(),
            opening: Mutex::default(),
            count: 0.into(),
            failures: Mutex::default(),
        });
        let usual = || harbourline_client::usual_roster_file(&genesis).filter(|_| !urls.is_empty());
        let roster_file = roster_file.or_else(usual);
        let by_url = Some(ByUrl { urls, platform: sockets.clone() });
        // The client signs and verifies on one thread, and the calls shape its answers on another.
        let engine = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("harbourline")
            .enable_all()
            .build()?;
        let calls = Builder::new_current_thread().enable_time().build()?;
        let client = {
            let _entered = engine.enter();
            Client::connect(genesis, Config { by_url, roster_file, ..Config::default() })
                .map_err(bad_request)?
        };
        let (mut session, mut told) = Session::new(client.clone());
        key.into_iter().for_each(|it| session.hold(types::SecretKey::from_seed(it.0.seed())));
        let converse = async move {
            let ending = Ending(out);
            loop {
                tokio::select! {
                    message = messages.recv() => session.hear(&message??).ok()?,
                    message = told.recv() => ending.0.send(Output::Hear(message?)).ok()?,
                }
            }
        };
        std::thread::Builder::new().name("harbourline-calls".into()).spawn(move || {
            let _: Option<()> = calls.block_on(converse);
            drop((calls, engine));
        })?;
        Ok(Core { client, sockets, input, output: output.into() })
    }

    /// Takes one of the host's messages. One that has none of their forms ends the session.
    fn send(&self, message: String) {
        _ = self.input.send(Some(message));
    }

    /// The newest height that the client has seen of each group. It waits only for the client's thread.
    fn heights(&self, py: Python) -> PyResult<Vec<(usize, Height)>> {
        let asking = Builder::new_current_thread().build()?;
        let heights = py.detach(|| asking.block_on(self.client.heights())).unwrap_or_default();
        Ok(heights.into_iter().map(|(group, height)| (group.index(), height)).collect())
    }

    /// Says that a socket is open. A broker of format 6 has none, and is dialled as that `peer`.
    fn connect(&self, socket: u64, peer: Option<u16>) {
        let direct = peer.map(|it| (self.client.clone(), PeerId(it)));
        if let Some(way) = lock(&self.sockets.opening).remove(&socket) {
            _ = way.send(direct);
        }
    }

    /// Says why a socket is about to end.
    fn note_failure(&self, url: String, why: String) {
        lock(&self.sockets.failures).insert(url, why);
    }

    /// Takes a socket's next frame, or `None` at its end.
    fn deliver(&self, socket: u64, frame: Option<&[u8]>) {
        let mut open = lock(&self.sockets.open);
        match frame {
            Some(frame) => _ = open.get(&socket).map(|it| it.send(Bytes::copy_from_slice(frame))),
            None => _ = (open.remove(&socket), lock(&self.sockets.opening).remove(&socket)),
        }
    }

    /// Waits for all that there is: the messages as a JSON list, the sockets' work, and whether the
    /// session has ended.
    fn receive(&self, py: Python) -> PyResult<(String, Vec<SocketWork>, bool)> {
        let (messages, others) = py.detach(|| {
            let (mut all, mut messages) = (Vec::new(), String::from("["));
            lock(&self.output).blocking_recv_many(&mut all, usize::MAX);
            all.retain(|it| {
                let Output::Hear(message) = it else { return true };
                messages.extend([if messages.len() > 1 { "," } else { "" }, message]);
                false
            });
            (messages + "]", all)
        });
        let (mut work, mut has_ended) = (Vec::new(), false);
        for output in others {
            match output {
                Output::Open(socket, url) => {
                    work.push((socket, url.into_pyobject(py)?.into_any().unbind()))
                }
                Output::Send(socket, frame) => {
                    work.push((socket, PyBytes::new(py, &frame).into_any().unbind()))
                }
                Output::Close(socket) => work.push((socket, py.None())),
                Output::End => has_ended = true,
                Output::Hear(_) => {}
            }
        }
        Ok((messages, work, has_ended))
    }

    fn close(&self) {
        _ = self.input.send(None);
    }
}
