//! From actions' outcomes to their JSON and their evidence.

use crate::error::{Error, Result};
use crate::render::{merge, text};
use crate::{app::App, bundle::Bundle, limits};
use harbourline_client::{Answer, Error as Failure, Sent, Unserved};
use harbourline_types::{ActionId, Fate, Query, Reading, Record, RecordRef};
use serde_json::{Value, json};
use tokio::time::{Instant, timeout, timeout_at};

/// Answers with more trades than this are laid out on the slow lane.
const FEW_TRADES: usize = 64;

type Ended = std::result::Result<Answer, Failure>;

/// How one action of a request ended.
pub struct Outcome {
    id: ActionId,
    ended: Ended,
    /// For a retry under a client id, the answer to the action that ran.
    first: Option<Answer>,
}

impl Outcome {
    pub async fn wait(app: &App, sent: Sent, deadline: Instant) -> Outcome {
        let id = sent.id;
        let ended = timeout_at(deadline, sent.own_answer()).await;
        let ended = with_refusal(ended.unwrap_or(Err(Failure::Unresolved(id))));
        let (answer, retry) = match &ended {
            Ok(answer @ Answer { record: Record::Duplicate(retry), .. }) if retry.same => {
                (answer, retry)
            }
            _ => return Outcome { id, ended, first: None },
        };
        let first = timeout_at(deadline, app.gateway.first_answer(answer, retry)).await;
        match first.ok().flatten().map(with_refusal) {
            Some(Ok(first)) => Outcome { id, ended, first: Some(first) },
            Some(Err(Failure::Unserved(Unserved::NoSuchHistory))) => {
                Outcome { id, ended, first: None }
            }
            // The outcome that the caller asks for is the first try's.
            _ => {
                let id = retry.first;
                Outcome { id, ended: Err(Failure::Unresolved(id)), first: None }
            }
        }
    }

    /// Waits for the own offers that gave way to its order (O6).
    pub async fn await_own_offers(&mut self, app: &App, deadline: Instant) {
        let answer = self.first.as_mut().or(self.ended.as_mut().ok());
        if let Some(answer) = answer.filter(|it| !it.facts.own_offers_ending.is_empty()) {
            let _ = timeout_at(deadline, app.gateway.await_own_offers(answer)).await;
        }
    }

    pub fn are_light(all: &[Outcome]) -> bool {
        let answers = all.iter().flat_map(|outcome| outcome.ended.iter().chain(&outcome.first));
        answers.map(|answer| answer.facts.trades.len()).sum::<usize>() <= FEW_TRADES
    }
}

/// Here a refusal is an answer like any other.
fn with_refusal(ended: Ended) -> Ended {
    match ended {
        Err(Failure::Refused { answer, .. }) => Ok(*answer),
        ended => ended,
    }
}

/// The answers of one call, as they are laid out.
pub struct Sheet<'a> {
    app: &'a App,
    pub bundle: Bundle,
    is_readable: bool,
    /// How many more trades the call may list.
    room: usize,
}

impl Sheet<'_> {
    pub fn new(app: &App, is_readable: bool) -> Sheet<'_> {
        Sheet { app, bundle: Bundle::default(), is_readable, room: limits::TRADES_IN_ANSWERS }
    }

    /// The owner's history would show if one of the `traced` had run.
    pub fn outcome(
        &mut self,
        Outcome { id, ended, first }: &Outcome,
        traced: &[ActionId],
    ) -> Result<Value> {
        let blank = json!({ "id": text(id), "record": null, "fills": [], "result": null });
        let (status, fields) = match (ended, first) {
            (Ok(answer), None) => ("answered", self.answer(answer)?),
            (Ok(retry), Some(first)) => {
                self.bundle.add_from(retry.at, &retry.evidence);
                let names = json!({ "id": text(first.id), "duplicate": self.record(retry.at)? });
                ("answered", merge(self.answer(first)?, names))
            }
            (Err(Failure::NeverRan { proof, .. }), _) => {
                let found = proof.records().iter().find(|(_, record)| proves_never(record, *id));
                let (at, _) = found.ok_or_else(Error::senseless)?;
                self.bundle.add(*at, proof);
                ("never_ran", json!({ "record": self.record(*at)? }))
            }
            (Err(Failure::OfferGone { proof, .. }), _) => {
                proof.records.iter().for_each(|at| self.bundle.add_from(*at, &proof.evidence));
                let at = proof.records.first().ok_or_else(Error::senseless)?;
                ("offer_gone", json!({ "record": self.record(*at)? }))
            }
            (Err(failure), _) => {
                // Its signer may not be let fetch this, and one broker's word for it proves nothing.
                if let Failure::MayHaveRun(refusal) = failure {
                    self.bundle.add_from(refusal.at, &refusal.evidence);
                }
                ("unknown", json!({ "error": Error::from(failure.clone()) }))
            }
        };
        let is_disproved = matches!(ended, Err(Failure::Forgotten(_))) && traced.contains(id);
        let might_run = status == "unknown" && !is_disproved;
        Ok(merge(merge(blank, fields), json!({ "status": status, "might_run": might_run })))
    }

    fn record(&self, at: RecordRef) -> Result<Value> {
        let (_, proven) = self.bundle.get(at)?;
        Ok(if self.is_readable { self.app.render.record(at, proven) } else { Value::Null })
    }

    /// Past the call's room for trades, an answer's fills are left for the caller to fetch.
    fn answer(&mut self, answer: &Answer) -> Result<Value> {
        let room = self.room.checked_sub(answer.facts.trades.len());
        self.room = room.unwrap_or(self.room);
        for at in answer.places() {
            match answer.evidence.holder(at) {
                Some(holder) if room.is_none() => self.bundle.add_alone(at, holder),
                _ => self.bundle.add_from(at, &answer.evidence),
            }
        }
        if !self.is_readable {
            return Ok(json!({}));
        }
        let fills = answer.fills.iter().filter(|_| room.is_some()).map(|fill| self.record(fill.at));
        Ok(json!({
            "record": self.record(answer.at)?, "fills": fills.collect::<Result<Value>>()?,
            "result": self.app.render.facts(&answer.facts, room.is_some()),
        }))
    }

    /// The answer `at`, from history. While a fill's certificate cannot be had from its other
    /// group, the answer's own records are shown with no `result`.
    pub async fn fetch_answer(&mut self, id: ActionId, at: RecordRef) -> Result<Value> {
        let App { gateway, genesis, .. } = self.app;
        self.bundle.fetch(gateway, &[at]).await?;
        let mut listed = self.bundle.get(at)?.0.references().to_vec();
        listed.sort_unstable();
        listed.dedup();
        self.bundle.fetch(gateway, &listed).await?;
        let _ = timeout(limits::PAGE_TIME, self.bundle.complete(gateway)).await;
        if let Ok(mut answer) = Answer::assemble(genesis, (id, None), at, self.bundle.evidence()) {
            // Without its request an answer says less, and nothing that is untrue.
            let _ = timeout(limits::PAGE_TIME, gateway.add_request(&mut answer)).await;
            let _ = timeout(limits::PAGE_TIME, gateway.await_own_offers(&mut answer)).await;
            return self.answer(&answer);
        }
        listed.retain(|at| matches!(self.bundle.get(*at), Ok((Record::Filled(_), _))));
        let fills = listed.iter().map(|at| self.record(*at)).collect::<Result<Value>>()?;
        Ok(json!({ "record": self.record(at)?, "fills": fills, "result": null }))
    }
}

fn proves_never(record: &Record, id: ActionId) -> bool {
    match record {
        Record::Skipped { id: skipped, fate } => (*skipped, fate) == (id, &Fate::Never),
        Record::Reading { query, reading, .. } => {
            (&**query, reading) == (&Query::Fate(id), &Reading::Fate(Fate::Never))
        }
        _ => false,
    }
}
