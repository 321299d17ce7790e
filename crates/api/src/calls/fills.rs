//! A fill's certificate, laid out for people.

use crate::error::{Code, Error, Result};
use crate::render::{self, merge, text};
use crate::{app::App, bundle::Bundle, call::Call, limits};
use axum::response::Response;
use harbourline_client::{CheckedFile, Proven, SavedCertificate};
use harbourline_types::{FillId, FillStage, GroupId, Height, Record, RecordRef, Trade};
use serde_json::{Value, json};
use std::collections::BTreeMap;
use std::sync::Arc;

/// How many commits before a group's last known step are searched for its earlier ones.
const LOOK_BACK: [u32; 4] = [1, 7, 24, 32];

/// The first record of each step that each group took.
#[derive(Default)]
struct Steps(BTreeMap<(GroupId, &'static str), (RecordRef, Arc<Proven>)>);

impl Steps {
    fn name(record: &Record, fill: FillId) -> Option<&'static str> {
        match record {
            Record::Filled(filled) if filled.terms.fill == fill => Some("filled"),
            Record::Sent(envelope) => {
                let (name, about) = render::step(&envelope.message);
                (about == Some(fill)).then_some(name)
            }
            _ => None,
        }
    }

    fn note(&mut self, fill: FillId, at: RecordRef, proven: &Arc<Proven>) {
        if let Some(name) = proven.get(at).and_then(|record| Steps::name(record, fill)) {
            self.0.entry((at.group, name)).or_insert_with(|| (at, proven.clone()));
        }
    }

    /// Searches `group`'s commits from `top` down, until it finds how the group joined the fill.
    async fn search(&mut self, app: &App, fill: FillId, group: GroupId, mut top: Height) {
        let joinings: &[_] = if group == fill.home { &["open"] } else { &["funded", "granted"] };
        for count in LOOK_BACK {
            let Ok(commits) = app.gateway.commits_down(group, top, count).await else { return };
            for commit in &commits {
                commit.records().iter().for_each(|(at, _)| self.note(fill, *at, commit));
            }
            if joinings.iter().any(|name| self.0.contains_key(&(group, *name))) {
                return;
            }
            top -= commits.len() as Height;
        }
    }
}

/// What a leg's claimant pays and gets. `trades` are that leg's.
fn leg(app: &App, trades: &[Trade]) -> Option<Value> {
    let Trade { leg, market: id, side, claimant, .. } = *trades.first()?;
    let (market, render) = (app.genesis.market(id)?, &app.render);
    let money = |side| {
        let costs = trades.iter().map(|trade| market.cost(side, trade.price, trade.lots));
        let atoms: u128 = costs.map(|cost| cost.map(u128::from)).sum::<Option<_>>()?;
        Some(render.money(market.paying_group(side), atoms))
    };
    let lots: u128 = trades.iter().map(|trade| u128::from(trade.lots)).sum();
    Some(json!({
        "leg": leg, "market": render.market(id), "side": side, "claimant": render::party(&claimant),
        "size": render.size(id, lots), "pays": money(side)?, "gets": money(side.opposite())?,
    }))
}

fn no_fill(at: RecordRef) -> Error {
    Code::NotFound.because(format!("the record {at} is not a fill"))
}

/// The file that `harbourline verify` takes. It holds nothing but what is signed.
pub async fn file(call: Call) -> Result<Response> {
    let (app, at) = (&*call.app, call.required::<RecordRef>("at")?);
    let _turn = app.history_turn(Some(at.group)).await?;
    let fill = app.gateway.fill(at).await?.ok_or_else(|| no_fill(at))?;
    let saved = SavedCertificate::of_fills(&app.genesis, &[fill]);
    call.file(CheckedFile::certificate(&app.genesis, saved)).await
}

/// The record at `at` with its certificate. For one pair's settlement of a wider fill it is the record
/// of the whole (F7), and for a caller who has a share of the fill it is that share (A8).
async fn certified(app: &App, at: RecordRef) -> Result<(RecordRef, Vec<RecordRef>, Bundle)> {
    let mut bundle = Bundle::default();
    match app.gateway.records(&[at], &Default::default()).await {
        Ok(proven) => {
            let Some(Record::Filled(filled)) = proven.get(at) else { return Err(no_fill(at)) };
            if filled.stage != FillStage::PairSettled && filled.share.is_none() {
                bundle.add(at, &proven);
                bundle.complete(&app.gateway).await?;
                return Ok((at, filled.proof.clone(), bundle));
            }
        }
        Err(error) if error.code == Code::Private => {}
        Err(error) => return Err(error),
    }
    let missing =
        || Code::NotFound.because(format!("the certificate of the fill at {at} is not kept"));
    let fill = app.gateway.fill(at).await?.ok_or_else(missing)?;
    bundle.add_certificate(&fill);
    Ok((fill.at, fill.proof().to_vec(), bundle))
}

pub async fn certificate(call: Call) -> Result<Response> {
    let (app, at) = (&*call.app, call.required::<RecordRef>("at")?);
    let _turn = app.history_turn(Some(at.group)).await?;
    let (at, proof, mut bundle) = certified(app, at).await?;
    let proven = bundle.get(at)?.1.clone();
    let Some(Record::Filled(filled)) = proven.get(at) else {
        return Err(no_fill(at));
    };
    let (fill, mut steps, mut tops) = (filled.terms.fill, Steps::default(), BTreeMap::new());
    for place in proof.iter().chain([&at]) {
        steps.note(fill, *place, bundle.get(*place)?.1);
        tops.entry(place.group).or_insert(place.height);
    }
    let markets = filled.terms.trades.iter().map(|trade| trade.market);
    let parties = harbourline_types::participants(&app.genesis, markets).unwrap_or_default();
    let searches = async {
        for (group, top) in tops.into_iter().filter(|(group, _)| parties.contains(group)) {
            steps.search(app, fill, group, top).await;
        }
    };
    // The certificate is already whole, so the steps that led to it are shown only if quickly found.
    let _ = tokio::time::timeout(limits::PAGE_TIME, searches).await;

    let mut steps: Vec<_> = steps.0.into_iter().map(|((_, name), found)| (name, found)).collect();
    steps.sort_by_key(|(name, (at, proven))| (*name != "open", proven.header().time, *at));
    let steps = steps.iter().map(|(name, (at, proven))| {
        bundle.add(*at, proven);
        let (signed, render) = (&proven.extract().header, &app.render);
        let members = render.members(signed);
        let signers = signed.signatures.iter().filter_map(|(seat, _)| members.get(seat.index()));
        json!({
            "at": text(at), "time": signed.header.time, "asset": render.symbol(at.group),
            "step": name, "in_certificate": proof.contains(at),
            "signers": signers.collect::<Vec<_>>(),
        })
    });
    let legs = filled.terms.trades.chunk_by(|a, b| a.leg == b.leg).map(|trades| leg(app, trades));
    let legs = legs.collect::<Option<Value>>().ok_or_else(Error::senseless)?;
    let parts = json!({ "legs": legs, "steps": steps.collect::<Value>() });
    call.proven(merge(app.render.record(at, &proven), parts), bundle).await
}
