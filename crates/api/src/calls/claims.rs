//! The claims on one offer, in certified order (C1), and the proofs for a dispute.

use crate::error::{Code, Error, Result};
use crate::{bundle::Bundle, call::Call, limits};
use axum::response::Response;
use harbourline_client::proof::{Kind, Question};
use harbourline_client::{Error as Failure, Proven};
use harbourline_types::{ActionId, Fate, Height, Query, Reading, Record, RecordRef};
use serde_json::json;
use tokio::time::Instant;

/// The last claim on `offer` in a commit.
fn last_in(commit: &Proven, offer: ActionId) -> Option<RecordRef> {
    let is_claim = |record: &Record| matches!(record, Record::Claimed(it) if it.offer == offer);
    commit.records().iter().rfind(|(_, record)| is_claim(record)).map(|(at, _)| *at)
}

pub async fn claims(call: Call) -> Result<Response> {
    let (offer, limit) = (call.required::<ActionId>("id")?, call.limit()? as usize);
    let (app, ceiling) = (&*call.app, call.height()?.unwrap_or(Height::MAX));
    let read = call.read(offer.group, Query::Fate(offer)).await?;
    // The height to go on from, and the last claim there if that is known.
    let (mut next, mut known) = match &read.reading {
        Reading::Fate(Fate::NotYet | Fate::Never) => (None, None),
        Reading::Fate(Fate::Answered { open: Some(open), .. }) => {
            (open.last_claim.map(|at| at.height), open.last_claim.filter(|at| at.height <= ceiling))
        }
        Reading::Fate(_) => (Some(read.at.height), None),
        _ => return Err(Error::senseless()),
    };
    next = next.map(|height| height.min(ceiling));
    let (mut claims, mut bundle) = (Vec::new(), Bundle::from(&read));
    let (_turn, started) = (app.history_turn(Some(offer.group)).await?, Instant::now());
    while let Some(height) = next.filter(|_| claims.len() < limit)
        && started.elapsed() < limits::PAGE_TIME
    {
        // Only a caller who asks for the pruned part itself is told that it is not found.
        let mut commit = match app.gateway.public((offer.group, height), Some(offer)).await {
            Err(error) if error.code.ends_history() && height != ceiling => break,
            commit => commit?,
        };
        if known.is_none() {
            known = app.gateway.last_claim_from(last_in(&commit, offer), offer, height).await?;
        }
        while let Some(at) = known.filter(|at| at.height == height) {
            // A member can leave a claim out of what it finds, but not out of the chain.
            if commit.get(at).is_none() {
                commit = app.gateway.records(&[at], &Default::default()).await?;
            }
            let Some(Record::Claimed(claim)) = commit.get(at) else {
                return Err(Error::senseless());
            };
            claims.push(app.render.record(at, &commit));
            bundle.add(at, &commit);
            known = claim.previous.filter(|previous| *previous < at);
        }
        next = known.map(|at| at.height);
    }
    call.proven(json!({ "claims": claims, "next": next }), bundle).await
}

pub async fn proof(call: Call) -> Result<Response> {
    let kind = serde_json::from_value(json!(call.required::<String>("kind")?));
    let kind = kind.map_err(|_| Code::NotFound.because("a proof is of limit, claims or cancel"))?;
    let question =
        Question { kind, order: call.required("id")?, claimant: call.optional("claimant")? };
    if question.claimant.is_some() && kind != Kind::Claims {
        return Err(Code::Malformed.because("only a proof of claims takes a claimant"));
    }
    let _turn = call.app.history_turn(Some(question.order.group)).await?;
    match call.app.gateway.prove(question).await? {
        Err(Failure::Unproven(why)) => Err(Code::NotFound.because(why)),
        proof => call.file(harbourline_client::CheckedFile::proof(&call.app.genesis, proof?)).await,
    }
}
