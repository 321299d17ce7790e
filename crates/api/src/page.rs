//! The web page's files, which are compiled in.

use crate::app::App;
use axum::http::header;
use axum::routing::{MethodRouter, get};
use std::sync::Arc;

const SCRIPT: &str = "text/javascript; charset=utf-8";

macro_rules! site_file {
    ($name:literal, $kind:expr) => {
        (concat!("/", $name), $kind, include_str!(concat!("../web/site/", $name)))
    };
}

/// Path, media type and text.
pub type File = (&'static str, &'static str, &'static str);

const COMMON: &[File] = &[
    ("/", "text/html; charset=utf-8", include_str!("../web/site/index.html")),
    site_file!("icon.svg", "image/svg+xml"),
    site_file!("style.css", "text/css; charset=utf-8"),
    site_file!("app.js", SCRIPT),
    site_file!("book.js", SCRIPT),
    site_file!("broker.js", SCRIPT),
    site_file!("chart.js", SCRIPT),
    site_file!("dom.js", SCRIPT),
    site_file!("fill.js", SCRIPT),
    site_file!("groups.js", SCRIPT),
    site_file!("past.js", SCRIPT),
    site_file!("trades.js", SCRIPT),
];

/// A broker's page only shows the markets.
pub const WATCHING: &[File] = &[("/trading.js", SCRIPT, include_str!("../web/site/watching.js"))];

/// What signs and seals. Only the trader's own program serves it.
pub const TRADING: &[File] = &[
    site_file!("bytes.js", SCRIPT),
    site_file!("history.js", SCRIPT),
    site_file!("keys.js", SCRIPT),
    site_file!("noble.js", SCRIPT),
    site_file!("orders.js", SCRIPT),
    site_file!("reducer.js", SCRIPT),
    site_file!("outbox.js", SCRIPT),
    site_file!("request.js", SCRIPT),
    site_file!("sealing.js", SCRIPT),
    site_file!("signing.js", SCRIPT),
    site_file!("ticket.js", SCRIPT),
    site_file!("trading.js", SCRIPT),
];

/// `half` is [`WATCHING`] or [`TRADING`].
pub fn routes(half: &[File]) -> impl Iterator<Item = (&'static str, MethodRouter<Arc<App>>)> {
    COMMON.iter().chain(half).map(|&(path, kind, text)| {
        (path, get(async move || ([(header::CONTENT_TYPE, kind)], text)))
    })
}
