//! Reaches brokers by their URLs, on WebSockets that the platform supplies.
//!
//! Nothing proves which peer is behind a URL. So each counts as one broker of no group, whatever it
//! says of itself, and none can stand in another's way by claiming the same seat.

use bytes::Bytes;
use harbourline_types::NetworkId;
use harbourline_types::limits::MAX_PEER_FRAME;
use harbourline_types::notice::{Mismatch, Notice};
use std::collections::VecDeque;
use std::sync::Arc;
use tokio::sync::mpsc;

/// A browser cannot stop reading a socket, so a session ends once this much of it waits.
const MOST_UNREAD_BYTES: usize = 2 * MAX_PEER_FRAME;

/// Brokers' URLs, to use in place of the members' own addresses.
#[derive(Clone, Debug)]
pub struct ByUrl {
    /// Such as `https://broker.example`. The first is used until it fails.
    pub urls: Vec<String>,
    pub platform: Arc<dyn Platform>,
}

/// What a client needs of a host that has no TCP and no files, such as a browser.
pub trait Platform: std::fmt::Debug + Send + Sync {
    /// Opens a WebSocket. It sends each of `outgoing` as a binary message, and gives those that come.
    /// The socket and the two channels end together.
    fn open(&self, url: &str, outgoing: mpsc::Receiver<Bytes>) -> mpsc::UnboundedReceiver<Bytes>;

    /// Why the last socket to `url` has ended, if the host can tell.
    fn why_ended(&self, _url: &str) -> Option<String> {
        None
    }

    /// Tells the program's operator of a fault that fails no call.
    fn warn(&self, _message: &str) {}

    /// The text that was last given to [`Platform::keep_roster`], or that of a roster file.
    fn kept_roster(&self) -> Option<String>;

    fn keep_roster(&self, text: String);
}

/// Where the broker at `url` carries sessions.
pub fn session_url(url: &str) -> String {
    let url = url.trim().trim_end_matches('/');
    let url = url.strip_prefix("http").map_or(url.to_owned(), |rest| format!("ws{rest}"));
    format!("{url}/v1/session")
}

/// Carries frames both ways until the socket ends.
pub async fn converse<F: Future<Output = ()>>(
    (platform, url): (&dyn Platform, &str),
    network: &NetworkId,
    outgoing: mpsc::Receiver<Bytes>,
    pass_on: impl Fn(Bytes) -> F,
) -> Result<(), Mismatch> {
    let mut incoming = platform.open(&session_url(url), outgoing);
    if let Some(notice) = incoming.recv().await {
        Notice::check(&notice, network)?;
    }
    let weight = |frame: &Bytes| frame.len().max(crate::driver::LEAST_FRAME);
    let (mut unread, mut bytes) = (VecDeque::new(), 0);
    loop {
        while let Ok(frame) = incoming.try_recv() {
            // The frames that are kept still count, so an honest broker's next session gets further.
            if bytes > MOST_UNREAD_BYTES {
                incoming.close();
                continue;
            }
            bytes += weight(&frame);
            unread.push_back(frame);
        }
        let frame = match unread.pop_front().inspect(|frame| bytes -= weight(frame)) {
            None => incoming.recv().await,
            frame => frame,
        };
        let Some(frame) = frame else { return Ok(()) };
        pass_on(frame).await;
    }
}

#[test]
fn a_proxy_may_serve_a_broker_under_a_path() {
    assert_eq!(session_url("https://firm.example/btc/"), "wss://firm.example/btc/v1/session");
    assert_eq!(session_url("http://127.0.0.1:8400"), "ws://127.0.0.1:8400/v1/session");
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::cell::Cell;
    use std::sync::Mutex;

    #[derive(Debug)]
    struct OneSocket(Mutex<Option<mpsc::UnboundedReceiver<Bytes>>>);

    impl Platform for OneSocket {
        fn open(&self, _: &str, _: mpsc::Receiver<Bytes>) -> mpsc::UnboundedReceiver<Bytes> {
            self.0.lock().unwrap().take().unwrap()
        }

        fn kept_roster(&self) -> Option<String> {
            None
        }

        fn keep_roster(&self, _: String) {}
    }

    /// How many of 1,000 frames of 1 MiB are heard, if `pace` more come while each is handled.
    async fn heard_at(pace: usize) -> usize {
        let genesis = harbourline_types::fixture::small_network(1, 1, 1).0;
        let (sender, incoming) = mpsc::unbounded_channel();
        let (socket, frame) = (OneSocket(Some(incoming).into()), Bytes::from(vec![0; 1 << 20]));
        sender.send(Notice::own(genesis.id()).into()).unwrap();
        sender.send(frame.clone()).unwrap();
        let (sender, sent, heard) = (Cell::new(Some(sender)), Cell::new(1), Cell::new(0));
        let pass_on = |_| {
            heard.set(heard.get() + 1);
            if let Some(open) = sender.take().filter(|_| sent.get() < 1000) {
                let count = pace.min(1000 - sent.get());
                (0..count).for_each(|_| _ = open.send(frame.clone()));
                sent.set(sent.get() + count);
                sender.set(Some(open));
            }
            std::future::ready(())
        };
        converse((&socket, ""), genesis.id(), mpsc::channel(1).1, pass_on).await.unwrap();
        heard.get()
    }

    #[tokio::test]
    async fn a_session_ends_once_too_much_of_it_is_unread() {
        assert_eq!(heard_at(1).await, 1000);
        let heard = heard_at(10).await;
        assert!((64..100).contains(&heard), "{heard}");
    }
}
