//! A market's depth and trades.

use super::certified;
use crate::call::{Call, malformed};
use crate::chain::{Head, fetch_delta};
use crate::error::{Error, Result};
use crate::render::{self, maybe};
use crate::{bundle::Bundle, limits};
use axum::response::Response;
use harbourline_client::chain::{Cursor, Delta};
use harbourline_types::{Feed, Query, Reading, RecordRef, Topic};
use serde_json::{Value, json};
use tokio::time::Instant;

const MOST_DELTAS: usize = 1000;
/// A walk fetches ever more deltas at once, up to this many.
const DELTAS_AHEAD: u32 = 64;

pub async fn depth(call: Call) -> Result<Response> {
    let ((id, market), levels) = (call.market()?, call.limit()?);
    let render = &call.app.render;
    let half = async |group, cursor| {
        let scale = &render.scales(id).ok_or_else(Error::senseless)?.price;
        let after = call.optional::<String>(cursor)?.map(|text| scale.parse(&text)).transpose()?;
        let read = call.read(group, Query::Book { market: id, after, levels }).await?;
        let Reading::Book { sequence, levels, .. } = &read.reading else {
            return Err(Error::senseless());
        };
        let half = json!({ "sequence": sequence, "levels": render.levels(id, levels) });
        Ok((certified(&read, half), read))
    };
    let ((bids, first), (asks, second)) =
        tokio::try_join!(half(market.quote, "bids_after"), half(market.base, "asks_after"))?;
    let mut bundle = Bundle::from(&first);
    bundle.add(second.at, &second.proven);
    call.proven(json!({ "market": call.app.render.market(id), "bids": bids, "asks": asks }), bundle)
        .await
}

/// Where a [`walk`] starts.
pub struct Walk {
    next: Option<RecordRef>,
    has_cursor: bool,
    in_doubt: Value,
    bundle: Bundle,
}

impl Walk {
    /// At a cursor, or else at the market's newest delta.
    pub async fn start(call: &Call, mut next: Option<RecordRef>) -> Result<Walk> {
        let ((id, market), mut bundle) = (call.market()?, Bundle::default());
        let (has_cursor, mut in_doubt) = (next.is_some(), json!([]));
        match next {
            Some(from) if from.group != market.base => {
                return Err(malformed("from is no cursor of this market"));
            }
            Some(_) => {}
            None => {
                let topic = Topic { group: market.base, feed: Feed::Market(id) };
                let head = Head::read(&call.app, topic, 0, call.nonce).await?;
                (bundle, in_doubt) =
                    (Bundle::from(&head.read), render::fills(head.read.in_doubt()));
                if let Some(Cursor::Delta(at)) = head.last {
                    next = Some(at);
                }
            }
        }
        Ok(Walk { next, has_cursor, in_doubt, bundle })
    }
}

/// Shows `take` the deltas that list a market's trades, newest first, until it declines one or the
/// page's bounds are reached. Returns the first delta not taken, and the fills in doubt.
pub async fn walk(
    call: &Call,
    Walk { mut next, has_cursor, in_doubt, mut bundle }: Walk,
    mut take: impl FnMut(&Delta) -> bool,
) -> Result<(Option<RecordRef>, Value, Bundle)> {
    let (id, market) = call.market()?;
    let _turn = call.app.history_turn(Some(market.base)).await?;
    let started = Instant::now();
    for taken in 0..MOST_DELTAS {
        let Some(at) = next.filter(|_| started.elapsed() < limits::PAGE_TIME) else { break };
        let delta = match fetch_delta(&call.app, id, at, DELTAS_AHEAD.min(4 * taken as u32)).await {
            Ok(delta) if take(&delta) => delta,
            Err(error) if taken == 0 && (has_cursor || !error.code.ends_history()) => {
                return Err(error);
            }
            _ => break,
        };
        bundle.add(at, &delta.proven);
        next = delta.depth.previous;
    }
    Ok((next, in_doubt, bundle))
}

pub async fn trades(call: Call) -> Result<Response> {
    let (limit, mut trades) = (call.limit()? as usize, Vec::new());
    let start = Walk::start(&call, call.optional("from")?).await?;
    let (next, in_doubt, bundle) = walk(&call, start, |delta| {
        let has_room = trades.len() < limit;
        if has_room {
            trades.extend(call.app.render.prints(&delta.depth, delta.time()).into_iter().rev());
        }
        has_room
    })
    .await?;
    call.proven(json!({ "trades": trades, "next": maybe(next), "in_doubt": in_doubt }), bundle)
        .await
}

/// The base group's, since it lists the market's trades.
pub async fn watermark(call: Call) -> Result<Response> {
    let (id, market) = call.market()?;
    let read = call.read(market.base, Query::Watermark(Some(id))).await?;
    let Reading::Watermark(mark) = &read.reading else { return Err(Error::senseless()) };
    let facts = certified(&read, json!({ "before": mark.before, "leads": mark.leads }));
    call.proven(facts, Bundle::from(&read)).await
}
