//! Preparing, submitting and following actions.

use super::certified;
use super::outcomes::{Outcome, Sheet};
use crate::call::{Call, json_body, malformed, parse};
use crate::error::{Code, Error, Result};
use crate::gateway::LONGEST_WAIT_MS;
use crate::render::{merge, text};
use crate::{addresses::Visitor, app::App, bundle::Bundle, draft::Draft, lanes};
use axum::Extension;
use axum::body::Body;
use axum::response::{IntoResponse, Response};
use base64::prelude::*;
use futures_util::future::join_all;
use harbourline_client::{EXPLAIN_AFTER, Options, Sent, SubmitError, may_take};
use harbourline_types::{
    Action, ActionId, Fate, Query, Reading, Request, Seal, Signature, SignedRequest, SignedSeal,
    codec, limits,
};
use serde::Deserialize;
use serde_json::{Value, json};
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

const DEFAULT_WAIT: Duration = Duration::from_secs(15);

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Posted {
    request: Option<String>,
    seal: Option<String>,
    signature: Signature,
}

impl Posted {
    /// Also gives the actions that can have had no other try, and that history shows if they run.
    async fn send(
        self,
        app: &App,
        caller: &Visitor,
        options: Options,
    ) -> Result<(Vec<Sent>, Vec<ActionId>)> {
        let admit = |group, actions, slots, is_protective| {
            caller.charge_slots(slots, Instant::now().into_std())?;
            app.room.take((caller.address(), group), actions, is_protective)
        };
        let Posted { request, seal, signature } = self;
        let bytes = |name, text: String| {
            BASE64_STANDARD.decode(text).map_err(|e| malformed(format!("{name}: {e}")))
        };
        match (request, seal) {
            (Some(text), None) => {
                let request: Request =
                    codec::decode(&bytes("request", text)?).map_err(malformed)?;
                if !request.within_limits() {
                    return Err(SubmitError::Malformed.into());
                }
                // The peer seals what only takes, and leaves gtc orders to this (J8).
                let actions = || request.actions.iter().map(|(_, action)| action);
                let is_quote = |at| options.quote || request.extras_of(at).is_quote();
                let seal = (actions().enumerate())
                    .any(|(at, action)| may_take(action, is_quote(at)) && !action.only_takes());
                let is_sealed = seal || actions().any(Action::only_takes);
                let slots = if is_sealed { Seal::slots_for(&request) } else { 1 };
                let place =
                    admit(request.group, request.actions.len(), slots, request.is_protective())?;
                let options = Options { seal, ..options };
                let signed = SignedRequest::new(request, signature);
                let is_traced = |at: &usize| {
                    let request = &signed.request;
                    request.actions[*at].1.is_traced()
                        && request.extras_of(*at).client_id().is_none()
                };
                let traced =
                    (0..signed.ids().len()).filter(is_traced).map(|at| signed.ids()[at]).collect();
                Ok((app.gateway.submit(signed, options, place).await?, traced))
            }
            (None, Some(text)) => {
                let seal: Seal = codec::decode(&bytes("seal", text)?).map_err(malformed)?;
                if !seal.within_limits() {
                    return Err(SubmitError::Malformed.into());
                }
                let place = admit(seal.group, seal.ids.len(), seal.slots(), false)?;
                let sent =
                    app.gateway.submit_sealed(SignedSeal { seal, signature }, options, place);
                Ok((sent.await?, Vec::new()))
            }
            _ => Err(malformed("give one of `request` and `seal`")),
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Hint {
    market: String,
    buy: String,
    sell: String,
}

pub async fn prepare(call: Call, body: Body) -> Result<Response> {
    let (app, draft) = (&*call.app, json_body::<Draft>(body).await?);
    if let Some(symbol) = &draft.asset {
        call.app.look_up_asset(symbol).await?;
    }
    let mut confirmations = Vec::new();
    for name in draft.markets() {
        confirmations.push(call.app.look_up(name).await?);
    }
    join_all(confirmations).await;
    let group = draft.group(&app.genesis)?;
    let time = app.gateway.time(group).await?;
    let now = time.unwrap_or_else(crate::app::wall_clock);
    let at_most = match draft.arms_switch() {
        true => app.gateway.client().await?.time_at_most(group).await?,
        false => now,
    };
    let mut request = draft.build(&app.genesis, (now, at_most))?;
    // A cancel goes by this machine's clock, though no answer to it can be believed (T3).
    if time.is_none() && !request.actions.iter().all(|(_, action)| action.is_protective()) {
        return Err(harbourline_client::Error::Unconfirmed.into());
    }
    if !request.actions.iter().any(|(_, action)| action.is_protective()) {
        app.gateway.room(request.group, request.actions.len()).await?;
    }
    request.seen = app.gateway.seen(&request).await?;
    call.plain(Draft::to_sign(&app.genesis, &request))
}

pub async fn room(call: Call) -> Result<Response> {
    let actions = call.number("actions", 1..=limits::MAX_ACTIONS as u64)?.unwrap_or(1);
    call.app.gateway.room(call.asset()?, actions as usize).await?;
    call.plain(json!({ "actions": actions }))
}

pub async fn submit(
    call: Call,
    Extension(caller): Extension<Arc<Visitor>>,
    body: Body,
) -> Result<Response> {
    let wait = call.number("wait_ms", 1..=LONGEST_WAIT_MS)?.map(Duration::from_millis);
    let early = call.optional("early")?.unwrap_or(false);
    let quote = call.optional("quote")?.unwrap_or(false);
    let only_cancels = call.optional("cancels")?.unwrap_or(false);
    let options = Options { always_order: !early, quote, only_cancels, ..Options::default() };
    let is_readable = call.optional("records")?.unwrap_or(true);
    let posted: Posted = json_body(body).await?;
    let [deadline, explain_at] =
        [DEFAULT_WAIT, EXPLAIN_AFTER].map(|usual| Instant::now() + wait.unwrap_or(usual));
    let app = &*call.app;
    let (sent, traced) = posted.send(app, &caller, options).await?;
    let outcomes = sent.into_iter().map(|sent| sent.explained_from(explain_at));
    let mut outcomes = join_all(outcomes.map(|sent| Outcome::wait(app, sent, deadline))).await;
    for outcome in outcomes.iter_mut().filter(|_| is_readable) {
        outcome.await_own_offers(app, deadline).await;
    }
    let (is_light, slow_lane) = (Outcome::are_light(&outcomes), app.slow_lane.clone());
    let answer = async move {
        let mut sheet = Sheet::new(&call.app, is_readable);
        let answers = outcomes.iter().map(|outcome| sheet.outcome(outcome, &traced));
        let answers = answers.collect::<Result<Value>>()?;
        call.proven(json!({ "answers": answers }), sheet.bundle).await
    };
    if is_light {
        return answer.await;
    }
    Ok(lanes::finish_on(&slow_lane, async { answer.await.into_response() }).await)
}

pub async fn fate(call: Call) -> Result<Response> {
    let id: ActionId = call.required("id")?;
    let read = call.read(id.group, Query::Fate(id)).await?;
    let Reading::Fate(fate) = &read.reading else { return Err(Error::senseless()) };
    let (app, mut sheet) = (&*call.app, Sheet::new(&call.app, true));
    sheet.bundle.add(read.at, &read.proven);
    let mut answer = json!({ "record": null, "fills": [], "result": null });
    if let Fate::Answered { answer: at, .. } = *fate {
        match sheet.fetch_answer(id, at).await {
            Ok(fields) => answer = fields,
            // An order may stay open for longer than its answer is kept. Only its fate is public.
            Err(error) if error.code.ends_history() || error.code == Code::Private => {}
            Err(error) => return Err(error),
        }
    }
    let answer = merge(answer, json!({ "id": text(id), "fate": app.render.fate(fate) }));
    call.proven(certified(&read, answer), sheet.bundle).await
}

pub async fn match_offers(call: Call, body: Body) -> Result<Response> {
    let hint: Hint = json_body(body).await?;
    call.app.look_up(&hint.market).await?.await;
    let (market, _) = call.app.genesis.find_market(&hint.market)?;
    let offers = (parse("buy", &hint.buy)?, parse("sell", &hint.sell)?);
    let read = call.app.gateway.match_offers(market, offers, call.nonce).await?;
    let Reading::Match { opened } = read.reading else { return Err(Error::senseless()) };
    call.proven(certified(&read, json!({ "opened": opened })), Bundle::from(&read)).await
}
