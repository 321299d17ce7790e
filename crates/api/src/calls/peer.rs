//! The peer's own account of itself.

use super::groups::HEALTH_PATIENCE;
use crate::call::Call;
use crate::error::{Code, Result};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use futures_util::future::join_all;
use harbourline_types::Query;

/// Anyone may ask, and each link's traffic is only for the operator's metrics.
pub async fn status(call: Call) -> Result<Response> {
    let mut status = call.app.status().await?;
    status.as_object_mut().map(|fields| fields.remove("paths"));
    call.plain(status)
}

pub async fn health(call: Call) -> Result<&'static str> {
    call.app.recent_status().await.map(|_| "ok\n")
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

/// Whether this peer's group and each partner gives a certified read. Idle groups exchange too
/// little to notice an outage by themselves. A peer whose own group is down may fail to read a sound
/// one, so it speaks only of the partners that answer.
async fn who_answers(call: &Call) -> Vec<(String, bool)> {
    drop(call.app.look_up_all_soon());
    let ask = async |group| {
        let read = tokio::time::timeout(HEALTH_PATIENCE, call.read(group, Query::Health)).await;
        (group, matches!(read, Ok(Ok(_))))
    };
    let own = call.app.peer.group();
    let mut all = join_all(call.app.genesis.with_partners(own).into_iter().map(ask)).await;
    if all.contains(&(own, false)) {
        all.retain(|&(group, answers)| answers || group == own);
    }
    let symbol = |group| call.app.render.symbol(group).unwrap_or_default().to_owned();
    all.into_iter().map(|(group, answers)| (symbol(group), answers)).collect()
}

pub async fn metrics(call: Call) -> Result<Response> {
    let (status, answers) = tokio::join!(call.app.recent_status(), who_answers(&call));
    let text = crate::metrics::text(&status?, &answers);
    Ok(([(header::CONTENT_TYPE, "text/plain; version=0.0.4")], text).into_response())
}
