//! The trading page, served by the trader's own program.
//!
//! It is the page that a firm publishes, but its core runs here and not as WebAssembly. So it needs no
//! other toolchain, and always speaks this program's wire. Keys stay in the browser (journal 1090).

use axum::Router;
use axum::extract::ws::{Message, WebSocket, WebSocketUpgrade};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::routing::get;
use harbourline_calls::Session;
use harbourline_client::{Client, Config};
use harbourline_types::Genesis;
use std::{io, net::SocketAddr, path::Path, sync::Arc};

macro_rules! files {
    ($($folder:literal: $($name:literal)*;)*) => {
        &[$($((
            concat!("/", $folder, "/", $name),
            include_str!(concat!("../../../clients/typescript/", $folder, "/", $name)),
        ),)*)*]
    };
}

const FILES: &[(&str, &str)] = files! {
    "src": "client.js" "common.js" "connection.js" "errors.js" "index.js" "signers.js" "stores.js";
    "page": "account.js" "book.js" "chart.js" "database.js" "dom.js" "fill.js" "funds.js" "guard.js"
        "history.js" "icon.svg" "index.html" "live.js" "main.js" "network.js" "notices.js" "orders.js"
        "outbox.js" "outcomes.js" "sending.js" "style.css" "tape.js" "ticket.js" "vault.js"
        "vendor/charts.js";
};

const CONFIG: &str = r#"{"ownProgram": true}"#;

fn media_type(path: &str) -> &'static str {
    match path.rsplit('.').next() {
        Some("js") => "text/javascript; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("svg") => "image/svg+xml",
        Some("json") => "application/json",
        _ => "text/html; charset=utf-8",
    }
}

/// Serves the page and the HTTP API on loopback until the process ends, and gives the address. Port 0
/// takes any that is free.
pub fn spawn(founding: (Arc<Genesis>, &Path), config: Config, port: u16) -> io::Result<SocketAddr> {
    let mut router = Router::new();
    for &(path, text) in FILES.iter().chain(&[("/config.json", CONFIG)]) {
        let file = get(async move || ([(header::CONTENT_TYPE, media_type(path))], text));
        router = router.route(if path == "/page/index.html" { "/" } else { path }, file);
    }
    let network = (founding.0.clone(), config.clone());
    let core = async |headers: HeaderMap, upgrade: WebSocketUpgrade| match is_local(&headers) {
        true => Ok(upgrade.on_upgrade(async |it| _ = converse(it, network).await)),
        false => Err((StatusCode::FORBIDDEN, "only a page on this machine may use this program")),
    };
    harbourline_api::spawn_own(founding, config, port, router.route("/core", get(core)))
}

/// A browser lets any site open a socket here, but says which it is. Other programs name none. `Host`
/// proves nothing, since a site can point its own name at loopback.
fn is_local(headers: &HeaderMap) -> bool {
    headers.get(header::ORIGIN).is_none_or(|origin| {
        let origin = Uri::try_from(origin.as_bytes()).unwrap_or_default();
        matches!(origin.host(), Some("127.0.0.1" | "localhost" | "[::1]"))
    })
}

/// Each tab has a client of its own, as it would in a browser.
async fn converse(mut socket: WebSocket, (genesis, config): (Arc<Genesis>, Config)) -> Option<()> {
    let (mut session, mut messages) = Session::new(Client::connect(genesis, config).ok()?);
    loop {
        tokio::select! {
            message = socket.recv() => if let Message::Text(text) = message?.ok()? {
                session.hear(&text).ok()?;
            },
            message = messages.recv() => socket.send(Message::text(message?)).await.ok()?,
        }
    }
}
