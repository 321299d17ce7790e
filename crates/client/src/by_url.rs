//! Reaches brokers by their URLs, on WebSockets that the platform supplies.
//!
//! Nothing proves which peer is behind a URL. So each counts as one broker of no group, whatever it
//! says of itself, and none can stand in another's way by claiming the same seat.

use bytes::Bytes;
use harbourline_types::NetworkId;
use harbourline_types::notice::{Mismatch, Notice};
use std::sync::Arc;
use tokio::sync::mpsc;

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

    /// The text that was last given to [`Platform::keep_roster`], or that of a roster file.
    fn kept_roster(&self) -> Option<String>;

    fn keep_roster(&self, text: String);
}

/// Where the broker at `url` carries sessions.
fn session_url(url: &str) -> String {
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
    while let Some(frame) = incoming.recv().await {
        pass_on(frame).await;
    }
    Ok(())
}

#[test]
fn a_proxy_may_serve_a_broker_under_a_path() {
    assert_eq!(session_url("https://firm.example/btc/"), "wss://firm.example/btc/v1/session");
    assert_eq!(session_url("http://127.0.0.1:8400"), "ws://127.0.0.1:8400/v1/session");
}
