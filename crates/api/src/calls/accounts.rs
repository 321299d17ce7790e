//! Balances, open orders and histories.

use super::certified;
use crate::call::{Call, malformed, parse};
use crate::chain::{Head, add_change, page_length};
use crate::error::{Code, Error, Result};
use crate::gateway::Read;
use crate::render::{self, Render, merge, text};
use crate::{app::App, bundle::Bundle};
use axum::response::Response;
use futures_util::future::try_join_all;
use harbourline_client::chain::Cursor;
use harbourline_client::{AccountCommit, HoldingRounds, OwnTrade, identified};
use harbourline_types::{
    Account, Feed, FillStage, GroupId, Holding, OrderDetail, Query, Reading, Record, Topic, Which,
};
use serde_json::{Value, json};
use std::collections::HashMap;

const MOST_ACCOUNTS: usize = 200;

pub async fn balances(call: Call) -> Result<Response> {
    let list: String = call.required("accounts")?;
    let accounts = list.split(',').map(|account| parse::<Account>("accounts", account));
    let accounts = accounts.collect::<Result<Vec<_>>>()?;
    if accounts.len() > MOST_ACCOUNTS {
        return Err(malformed(format!("one call reads at most {MOST_ACCOUNTS} accounts")));
    }
    let groups = call.assets()?;
    let is_wide = groups.len() * accounts.len() > MOST_ACCOUNTS;
    let _turn = if is_wide { Some(call.app.history_turn(None).await?) } else { None };
    let read = |groups| read_together(&call, groups, &accounts);
    let (reads, is_whole, left_out) = if call.means_all_assets() {
        let (reads, whole) = call.app.gateway.client().await?.read_everywhere(read).await;
        reads.and_then(|reads| Ok(whole.map(|()| reads)?))?
    } else {
        read(groups).await?
    };
    let (render, mut rows, mut bundle) = (&call.app.render, Vec::new(), Bundle::default());
    for read in reads {
        let group = read.at.group;
        for (account, Holding { balance, .. }) in accounts.iter().zip(holdings(&read)?) {
            let (asset, sequence) = (render.symbol(group), balance.sequence);
            let row = json!({ "account": account, "asset": asset, "sequence": sequence });
            let holdings = render.holdings(group, balance.free, balance.escrowed);
            rows.push(certified(&read, merge(row, holdings)));
        }
        bundle.add(read.at, &read.proven);
    }
    let left_out = Vec::from_iter(left_out.into_iter().map(|group| render.symbol(group)));
    call.proven(json!({ "balances": rows, "whole": is_whole, "left_out": left_out }), bundle).await
}

/// Reads each group, and again while a fill shows by halves. Says whether none does (S4), and which new
/// assets are left out for want of a grant (L8).
async fn read_together(
    call: &Call,
    groups: Vec<GroupId>,
    accounts: &[Account],
) -> Result<(Vec<Read>, bool, Vec<GroupId>)> {
    let query = if groups.len() > 1 { Query::Holdings } else { Query::Balances };
    let mut rounds = HoldingRounds::default();
    loop {
        let ask =
            |group| async move {
                let may_skip = call.means_all_assets() && !call.app.genesis.expects_grants(group);
                match call.read(group, query(accounts.to_vec())).await {
                    Err(error) if error.code != Code::Private => Err(error),
                    Err(_) if may_skip => Ok(None),
                    Err(error) => Err(Code::Private
                        .because(format!("{}: {error}", call.app.genesis[group].symbol))),
                    Ok(read) => Ok(Some(read)),
                }
            };
        let reads = try_join_all(groups.iter().copied().map(ask)).await?;
        let left_out =
            groups.iter().zip(&reads).filter(|it| it.1.is_none()).map(|it| *it.0).collect();
        let reads = Vec::from_iter(reads.into_iter().flatten());
        let mut tallies = vec![Vec::new(); accounts.len()];
        for read in &reads {
            tallies.iter_mut().zip(holdings(read)?).for_each(|(own, held)| own.push(held.tally));
        }
        let is_provisional = reads.iter().any(|read| !read.in_doubt().is_empty());
        if let Some(is_whole) = rounds.judge(tallies, is_provisional) {
            return Ok((reads, is_whole, left_out));
        }
    }
}

fn holdings(read: &Read) -> Result<Vec<Holding>> {
    match &read.reading {
        Reading::Holdings(all) => Ok(all.clone()),
        Reading::Balances(all) => {
            Ok(all.iter().map(|&balance| Holding { balance, tally: 0 }).collect())
        }
        _ => Err(Error::senseless()),
    }
}

pub async fn orders(call: Call) -> Result<Response> {
    let (app, limit) = (&*call.app, call.limit()? as usize);
    let read = call.read(call.asset()?, orders_query(&call)?).await?;
    let orders: Vec<_> = match &read.reading {
        _ if call.optional("records")? == Some(false) => Vec::new(),
        Reading::OpenOrders(all) => all.iter().map(|order| app.render.open_order(order)).collect(),
        Reading::Orders(all) => all.iter().map(|order| detailed(&app.render, order)).collect(),
        _ => return Err(Error::senseless()),
    };
    let is_page = call.optional::<String>("id")?.or(call.optional("client_id")?).is_none();
    let next = orders.last().filter(|_| is_page && orders.len() == limit).map(|last| &last["id"]);
    let page = json!({ "next": next, "orders": orders });
    call.proven(certified(&read, page), Bundle::from(&read)).await
}

pub async fn keys(call: Call) -> Result<Response> {
    let query =
        if call.optional("viewing")? == Some(true) { Query::ViewingKeys } else { Query::Keys };
    let read = call.read(call.asset()?, query(call.required("account")?)).await?;
    let Reading::Keys(keys) = &read.reading else { return Err(Error::senseless()) };
    call.proven(certified(&read, json!({ "keys": keys })), Bundle::from(&read)).await
}

pub async fn grants(call: Call) -> Result<Response> {
    let (group, render) = (call.asset()?, &call.app.render);
    let read = call.read(group, Query::Grants(call.required("account")?)).await?;
    let Reading::Grants(grants) = &read.reading else { return Err(Error::senseless()) };
    let rows = grants.iter().map(|it| {
        let (rights, used) =
            (render.rights(group, &it.rights), render.amount(group, it.transferred));
        json!({ "key": it.key, "rights": rights, "transferred_today": used })
    });
    let answer = json!({ "grants": rows.collect::<Value>() });
    call.proven(certified(&read, answer), Bundle::from(&read)).await
}

fn orders_query(call: &Call) -> Result<Query> {
    let (owner, limit) = (call.required("account")?, call.limit()?);
    let (after, signer) = (call.optional("after")?, call.optional("signer")?);
    let which = match (call.optional("id")?, call.optional("client_id")?, after, signer) {
        (None, None, _, None) if call.optional("details")? == Some(true) => {
            Which::Page { after, limit }
        }
        (None, None, _, None) => return Ok(Query::OpenOrders { owner, after, limit }),
        (Some(id), None, None, None) => Which::Id(id),
        (None, Some(client_id), None, _) => Which::Named { signer, client_id: Box::new(client_id) },
        _ => return Err(malformed("give only one of after, id, and client_id with its signer")),
    };
    Ok(Query::Orders { owner, which })
}

fn detailed(render: &Render, order: &OrderDetail) -> Value {
    let harbourline_types::Limit { market, lots, .. } = order.open.limit;
    let details = json!({
        "post_only": order.post_only, "placed_at": order.placed_at, "client_id": order.client_id,
        "fee": order.fee, "counted": render.size(market, order.counted),
        "total_size": render.size(market, lots.saturating_add(order.counted)),
    });
    merge(render.open_order(&order.open), details)
}

pub async fn history(call: Call) -> Result<Response> {
    page(call, "changes", |app, commit| vec![app.render.change(commit)]).await
}

pub async fn fills(call: Call) -> Result<Response> {
    page(call, "fills", own_trades).await
}

/// One page of an account's chain, with the rows that `show` makes of each commit.
async fn page(
    call: Call,
    name: &str,
    show: fn(&App, &AccountCommit) -> Vec<Value>,
) -> Result<Response> {
    let (group, account, limit) = (call.asset()?, call.required("account")?, call.limit()?);
    let (app, mut bundle, mut next) = (&*call.app, Bundle::default(), call.height()?);
    let mut in_doubt = json!([]);
    if next.is_none() {
        let topic = Topic { group, feed: Feed::Account(account) };
        let head = Head::read(app, topic, 0, call.nonce).await?;
        (bundle, in_doubt) = (Bundle::from(&head.read), render::fills(head.read.in_doubt()));
        if let Some(Cursor::Change(height)) = head.last {
            next = Some(height);
        }
    }
    bundle.is_shallow = call.optional("certificates")? == Some(false);
    let is_readable = call.optional("records")?.unwrap_or(true);
    let has_requests = call.optional("requests")?.unwrap_or(false);
    let _turn = app.history_turn(Some(group)).await?;
    let mut rows = Vec::new();
    if let Some(height) = next {
        let page = app.gateway.account((group, account), height, limit).await?;
        let length = page_length(page.commits.iter().map(|commit| &commit.proven));
        for commit in page.commits.into_iter().take(length) {
            next = Some(commit.change.previous).filter(|previous| *previous > 0);
            if is_readable {
                rows.extend(show(app, &commit));
            }
            add_change(&commit, &mut bundle);
            if has_requests {
                add_requests(&commit, &mut bundle);
            }
        }
    }
    call.proven(json!({ name: rows, "next": next, "in_doubt": in_doubt }), bundle).await
}

fn add_requests(commit: &AccountCommit, bundle: &mut Bundle) {
    for (at, record) in commit.proven.records() {
        if record.request().is_some_and(|it| it.request.owner == commit.change.account) {
            bundle.add(*at, &commit.proven);
        }
    }
}

/// The account's side of each trade that the commit settled, newest first. Only the asset that paid
/// for a trade records its fee.
fn own_trades(app: &App, commit: &AccountCommit) -> Vec<Value> {
    let (owner, time) = (commit.change.account, commit.proven.header().time);
    let paid_here = commit.trades(&app.genesis).into_iter();
    let fees: HashMap<_, _> = paid_here.map(|(_, own)| ((own.id, own.order), own.fee)).collect();
    let mut rows = Vec::new();
    for (at, record) in commit.records() {
        // A certified fill moves nothing. Its trades come again when their pair settles (F7).
        let Record::Filled(filled) = record else { continue };
        if filled.stage == FillStage::Certified {
            continue;
        }
        let legs: HashMap<_, _> = identified(&filled.terms).map(|(id, t)| (id, t.leg)).collect();
        rows.extend(OwnTrade::all_of(&app.genesis, &filled.terms, owner).map(|own| {
            let own = OwnTrade { fee: fees.get(&(own.id, own.order)).copied().flatten(), ..own };
            let time = own.time.unwrap_or(time);
            let place = json!({ "at": text(at), "time": time, "leg": legs[&own.id] });
            merge(app.render.own_trade(owner, &own), place)
        }));
    }
    rows.reverse();
    rows
}
