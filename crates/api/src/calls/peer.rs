//! The peer's own account of itself.

use crate::call::Call;
use crate::error::{Code, Result};
use axum::http::header;
use axum::response::{IntoResponse, Response};

pub async fn status(call: Call) -> Result<Response> {
    call.plain(call.app.status().await?)
}

pub async fn health(call: Call) -> Result<&'static str> {
    call.app.status().await.map(|_| "ok\n")
}

pub async fn ready(call: Call) -> Result<&'static str> {
    if call.app.peer == harbourline_types::SEATLESS {
        return call.app.gateway.unless_unconfirmed().await.map(|()| "ready\n");
    }
    let status = call.app.status().await?;
    let why = status["problems"][0].as_str().unwrap_or("it is catching up");
    let refusal = || Code::CatchingUp.because(format!("the peer is not ready: {why}"));
    (status["ready"] == true).then_some("ready\n").ok_or_else(refusal)
}

pub async fn metrics(call: Call) -> Result<Response> {
    let text = crate::metrics::text(&call.app.status().await?);
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text).into_response())
}
