//! Starts a list of an account's trades in one market from its balance in the base asset, so that the
//! two add up to a position. Such lists otherwise go by the asset that each trade paid.

use crate::context::Context;
use crate::failure::{Code, Result};
use crate::tape::Cursor;
use crate::units::{Trade, Units};
use harbourline_client::{AccountCommit, Bookmark, Error, OwnTrade, Unserved, rt};
use harbourline_types::{Balance, FillStage, GroupId, Height, Record, Side};
use std::collections::HashMap;

/// The trades after a cursor into the base's changes, as far as a moment at which no fill showed by halves.
pub struct Backlog {
    pub trades: Vec<Trade>,
    /// Leads to the trades after that moment.
    pub next: Bookmark,
    pub cut: Option<Unserved>,
    /// Whether purchases lack fees that a member which is away may keep.
    pub lacks_fees: bool,
}

impl Backlog {
    /// For a caller who will not ask for these trades again.
    pub fn with_fees(self) -> Result<Backlog> {
        if self.lacks_fees { Err(Error::from(Unserved::Away).into()) } else { Ok(self) }
    }
}

async fn whole_balances(cx: &Context, assets: [GroupId; 2]) -> Result<[Balance; 2]> {
    let deadline = rt::Instant::now() + cx.client.read_timeout();
    while rt::Instant::now() < deadline {
        let read = cx.client.balances(&assets, cx.account()?).await;
        let [base, quote] = assets.map(|asset| {
            let found = read.each.iter().find(|it| it.0 == asset).ok_or(Error::Nonsense)?;
            found.1.as_ref().map(|it| it.value).map_err(Error::clone)
        });
        let both = [base?, quote?];
        if read.is_whole {
            return Ok(both);
        }
    }
    Err(Code::Unavailable
        .because("a fill of this account has settled in only one of its assets so far"))
}

/// Shows `visit` the account's commits back from `height`, until it returns false.
pub async fn walk(
    cx: &Context,
    (asset, mut height): (GroupId, Height),
    mut visit: impl FnMut(&AccountCommit) -> Result<bool>,
) -> Result<Option<Unserved>> {
    while height > 0 {
        let page = match cx.client.history(asset, cx.account()?, Some(height), u32::MAX).await {
            Err(Error::Unserved(why)) if why.ends_history() => return Ok(Some(why)),
            page => page?,
        };
        height = page.next.unwrap_or(0);
        for commit in &page.commits {
            if !visit(commit)? {
                return Ok(None);
            }
        }
    }
    Ok(None)
}

pub async fn backlog(cx: &Context, units: &Units, after: Cursor) -> Result<Backlog> {
    let assets = [units.pair.base, units.pair.quote];
    let [base, quote] = whole_balances(cx, assets).await?;
    if after.whole() > base.sequence {
        return Err(Error::PastTheEnd { latest: base.sequence }.into());
    }
    let (mut found, mut unpaid) = (Vec::new(), HashMap::new());
    let gather = |commit: &AccountCommit| {
        let (sequence, settled) = (commit.change.sequence, commit.proven.header().time);
        let sales = HashMap::<_, _>::from_iter(
            commit.trades(&cx.genesis).into_iter().map(|it| ((it.1.id, it.1.side), it.1)),
        );
        let mut all = Vec::new();
        for (at, record) in commit.records() {
            if let Record::Filled(it) = record
                && it.stage != FillStage::Certified
            {
                all.extend(
                    OwnTrade::all_of(&cx.genesis, &it.terms, commit.change.account)
                        .map(|it| (*at, it)),
                );
            }
        }
        for (position, (at, trade)) in all.into_iter().enumerate().rev() {
            let Some(cursor) =
                after.past(trade.time.unwrap_or(settled), (sequence, position as u32))
            else {
                continue;
            };
            if cx.is_named(trade.id.market, &units.name) {
                unpaid.extend((trade.side == Side::Buy).then_some((trade.id, found.len())));
                let trade = sales.get(&(trade.id, trade.side)).unwrap_or(&trade);
                found.push(Trade {
                    cursor: Some(cursor.to_string()),
                    ..cx.trade(trade, settled, Some(at))?
                });
            }
        }
        Ok(sequence > after.whole() + 1)
    };
    let from = if base.sequence > after.whole() { base.height } else { 0 };
    let cut = walk(cx, (assets[0], from), gather).await?;
    // A purchase has its fee in the quote's history, and none if that is no longer kept.
    let from = if unpaid.is_empty() { 0 } else { quote.height };
    let add_fees = |commit: &AccountCommit| {
        for (_, paid) in commit.trades(&cx.genesis) {
            if let Some(at) = unpaid.remove(&paid.id) {
                found[at].fee = cx.trade(&paid, 0, None)?.fee;
            }
        }
        Ok(!unpaid.is_empty())
    };
    let lacks_fees = walk(cx, (assets[1], from), add_fees).await? == Some(Unserved::Away);
    let mut next = Bookmark::default();
    next.set(assets[0], base.sequence + 1, 0);
    next.set(assets[1], quote.sequence + 1, 0);
    found.reverse();
    Ok(Backlog { trades: found, next, cut, lacks_fees })
}
