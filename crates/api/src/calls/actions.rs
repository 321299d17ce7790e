//! Preparing, submitting and following actions.

use super::certified;
use crate::app::{App, wall_clock};
use crate::call::{Call, json_body, malformed, parse};
use crate::error::{Error, Result};
use crate::gateway::LONGEST_WAIT_MS;
use crate::render::{merge, text};
use crate::{bundle::Bundle, draft::Draft};
use axum::{body::Body, response::Response};
use base64::prelude::*;
use futures_util::future::join_all;
use harbourline_client::{Answer, Error as Failure, Options};
use harbourline_types::{
    ActionId, Fate, Query, Reading, Record, RecordRef, Signature, SignedRequest, codec,
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

const DEFAULT_WAIT_MS: u64 = 15_000;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Posted {
    request: String,
    signature: Signature,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Hint {
    market: String,
    buy: String,
    sell: String,
}

pub async fn prepare(call: Call, body: Body) -> Result<Response> {
    let genesis = &call.app.genesis;
    let request = json_body::<Draft>(body).await?.build(genesis, wall_clock())?;
    call.plain(json!({
        "request": BASE64_STANDARD.encode(codec::encode(&request)),
        "message": BASE64_STANDARD.encode(request.message(genesis.id())),
        "ids": request.identified().map(|(id, _)| text(id)).collect::<Value>(),
        "asset": call.app.render.symbol(request.group),
        "admit_by": request.admit_by,
    }))
}

pub async fn submit(call: Call, body: Body) -> Result<Response> {
    let wait = call.number("wait_ms", 1..=LONGEST_WAIT_MS)?.unwrap_or(DEFAULT_WAIT_MS);
    let early = call.optional("early")?.unwrap_or(false);
    let committed = !call.optional("countersigned")?.unwrap_or(false);
    let options = Options { always_order: !early, committed, ..Options::default() };
    let Posted { request, signature } = json_body(body).await?;
    let bytes = BASE64_STANDARD.decode(request).map_err(|e| malformed(format!("request: {e}")))?;
    let signed = SignedRequest { request: codec::decode(&bytes).map_err(malformed)?, signature };
    let (app, deadline) = (&*call.app, Instant::now() + Duration::from_millis(wait));
    let outcomes = app.gateway.submit(signed, options).await?.into_iter().map(async |sent| {
        let id = sent.id;
        (id, timeout_at(deadline, sent.own_answer()).await.unwrap_or(Err(Failure::Unresolved(id))))
    });
    let (mut answers, mut bundle) = (Vec::new(), Bundle::default());
    for (id, outcome) in join_all(outcomes).await {
        let fields = match prove(id, outcome, &mut bundle) {
            Ok((status, at)) => merge(with_fills(app, &bundle, at)?, json!({ "status": status })),
            Err(error) => {
                json!({ "status": "unknown", "record": null, "fills": [], "error": error })
            }
        };
        answers.push(merge(fields, json!({ "id": text(id) })));
    }
    call.proven(json!({ "answers": answers }), bundle).await
}

/// Adds the proof of an action's outcome to `bundle`, and gives its status and its record's place.
fn prove(
    id: ActionId,
    outcome: std::result::Result<Answer, Failure>,
    bundle: &mut Bundle,
) -> Result<(&'static str, RecordRef)> {
    let answer = match outcome {
        Ok(answer) => answer,
        Err(Failure::Refused { answer, .. }) => *answer,
        Err(Failure::NeverRan { proof, .. }) => {
            let found = proof.records().iter().find(|(_, record)| match record {
                Record::Skipped { id: skipped, fate } => (*skipped, fate) == (id, &Fate::Never),
                Record::Reading { query, reading, .. } => {
                    (query, reading) == (&Query::Fate(id), &Reading::Fate(Fate::Never))
                }
                _ => false,
            });
            let (at, _) = found.ok_or_else(Error::senseless)?;
            bundle.add(*at, &proof);
            return Ok(("never_ran", *at));
        }
        Err(Failure::OfferGone { proof, .. }) => {
            proof.records.iter().for_each(|at| bundle.add_from(*at, &proof.evidence));
            return Ok(("offer_gone", *proof.records.first().ok_or_else(Error::senseless)?));
        }
        Err(failure) => return Err(failure.into()),
    };
    bundle.add_from(answer.at, &answer.evidence);
    Ok(("answered", answer.at))
}

/// The answer `at`, and the fills that it lists.
fn with_fills(app: &App, bundle: &Bundle, at: RecordRef) -> Result<Value> {
    let show = |at: &RecordRef| Ok::<_, Error>(app.render.record(*at, bundle.get(*at)?.1));
    let fills = bundle.get(at)?.0.references().iter().map(show).collect::<Result<Value>>()?;
    Ok(json!({ "record": show(&at)?, "fills": fills }))
}

pub async fn fate(call: Call) -> Result<Response> {
    let id: ActionId = call.required("id")?;
    let read = call.read(id.group, Query::Fate(id)).await?;
    let Reading::Fate(fate) = &read.reading else { return Err(Error::senseless()) };
    let (app, mut bundle) = (&*call.app, Bundle::from(&read));
    let mut answer = json!({ "record": null, "fills": [] });
    if let Fate::Answered { answer: at, .. } = *fate {
        bundle.fetch(&app.gateway, &[at]).await?;
        let mut fills = bundle.get(at)?.0.references().to_vec();
        fills.sort_unstable();
        fills.dedup();
        bundle.fetch(&app.gateway, &fills).await?;
        answer = with_fills(app, &bundle, at)?;
    }
    let answer = merge(answer, json!({ "id": text(id), "fate": app.render.fate(fate) }));
    call.proven(certified(&read, answer), bundle).await
}

pub async fn match_offers(call: Call, body: Body) -> Result<Response> {
    let hint: Hint = json_body(body).await?;
    let (market, _) = call.app.genesis.find_market(&hint.market)?;
    let offers = (parse("buy", &hint.buy)?, parse("sell", &hint.sell)?);
    let read = call.app.gateway.match_offers(market, offers, call.nonce).await?;
    let Reading::Match { opened } = read.reading else { return Err(Error::senseless()) };
    call.proven(certified(&read, json!({ "opened": opened })), Bundle::from(&read)).await
}
