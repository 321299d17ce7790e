//! Finds the life of one order.
//!
//! The account's chain leaves nothing out, but a walk back along it is as long as all that the account has
//! done since. The index of an order's records is short, and proves nothing. So it is believed only if
//! what it shows adds up to what the group has certified of the order.

use super::{Life, Lives, Walk};
use crate::context::Context;
use crate::failure::Result;
use crate::orders::details;
use harbourline_client::Error;
use harbourline_types::{ActionId, GroupId, Height, Lots, OpenOrder, Which};

impl Walk {
    async fn until(&mut self, cx: &Context, id: ActionId) -> Result<Option<Life>, Error> {
        // Another group's clock dates a sweep that this one pays for, so that gets some slack.
        let windows = if self.lives.asset == id.group { 1 } else { 2 };
        let since = id.admit_by.saturating_sub(windows * cx.genesis.timings.admit_window_ms);
        while let Some((found, life)) = self.next(cx, since).await? {
            if found == id {
                return Ok(Some(life));
            }
        }
        Ok(None)
    }
}

/// The life of an order up to the account's commit at `from`. Its time grows with the history since.
pub async fn find_from(
    cx: &Context,
    (asset, from): (GroupId, Option<Height>),
    id: ActionId,
) -> Result<Option<Life>, Error> {
    Walk::new(asset, from).until(cx, id).await
}

pub async fn find(cx: &Context, id: ActionId) -> Result<Option<Life>> {
    cx.account()?;
    cx.client.catch_up().await;
    let mut walk = Walk { pages_left: 1, ..Walk::new(id.group, None) };
    let mut found = walk.until(cx, id).await?;
    if found.is_none() && walk.pages_left == 0 && walk.next_height() > 0 {
        if let Ok(Some(life)) = by_index(cx, id).await {
            return Ok(Some(life));
        }
        walk.pages_left = usize::MAX;
        found = walk.until(cx, id).await?;
    }
    // The walk has the doubts of the whole account.
    if let Some(life) = found.as_mut().filter(|it| !it.doubts().is_empty())
        && let Ok(mut read) = details(cx, id.group, Which::Id(id)).await
        && read.value.pop().is_some_and(|it| it.open.reserved == 0 && life.adds_up(Some(&it.open)))
    {
        life.in_doubt.clear();
    }
    Ok(found)
}

async fn by_index(cx: &Context, id: ActionId) -> Result<Option<Life>> {
    let read = details(cx, id.group, Which::Id(id)).await?;
    let (open, present) = (read.value.first().map(|it| &it.open), read.proof.header().height);
    let (mut lives, mut from) = (Lives::new(id.group), 1);
    while !lives.all.get(&id).is_some_and(|life| life.adds_up(open)) {
        let commits = cx.client.commits_naming((cx.account()?, id), from..=present).await?;
        let Some(last) = commits.last() else { return Ok(None) };
        from = last.proven.header().height + 1;
        commits.iter().for_each(|it| lives.note(&cx.genesis, it, true, |other| other != id));
    }
    let is_held = open.is_some_and(|it| it.reserved > 0);
    let in_doubt = if is_held { read.in_doubt() } else { Vec::new() };
    Ok(lives.all.remove(&id).map(|life| Life { in_doubt, ..life }))
}

impl Life {
    /// Whether it lacks no trade, reduction or end of an order that now stands as `open`.
    fn adds_up(&self, open: Option<&OpenOrder>) -> bool {
        let traded: Lots = self.trades.iter().map(|it| it.trade.lots).sum();
        let size = self.own_size.or(self.offer().map(|it| it.lots));
        let has_all = match (open, self.close, self.filled_at_once) {
            (Some(open), ..) => (size, traded) == (Some(open.limit.lots), open.filled),
            (None, Some((filled, released)), _) => {
                (size, traded) == (filled.checked_add(released), filled)
            }
            (None, None, Some(filled)) => traded == filled,
            (None, None, None) => size == Some(traded),
        };
        has_all && self.receipt.is_some() && self.is_answered
    }
}
