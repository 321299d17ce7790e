//! The stream of an account's orders.

use crate::account::{Commit, commits, readable, sequence_at};
use crate::answers::Status;
use crate::context::{Context, Moment};
use crate::failure::Result;
use crate::lives::{self, Life, Lives};
use crate::orders::{Order, open_in};
use crate::table::Stream;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use harbourline_client::{AccountCommit, Error, rt};
use harbourline_types::{ActionId, GroupId, Height, Lots, Millis};
use std::collections::HashMap;
use std::time::Duration;

/// Between two looks at an asset that has joined, and that the key could not read.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

given! {
    pub struct OrderWatch {
        /// By default all, also in assets that join later.
        pub market: Option<String>,
    }
}

shown! {
    /// An order that is older than kept history, and that ended as the watch began. Nothing has its terms.
    pub struct BareOrder {
        pub id: String,
        /// It is known from a trade.
        pub market: Option<String>,
        pub status: Status,
        /// It is known from a cancel.
        pub filled_lots: Option<Lots>,
        pub changed_at: Millis,
    }

    /// Only a whole one has a `side`.
    #[serde(untagged)]
    pub enum WatchedOrder {
        Whole(Box<Order>),
        Bare(BareOrder),
    }
}

/// Follows the orders that give one asset.
struct Following {
    cx: Context,
    lives: Lives,
    /// The height up to which a read has shown each order that was open at the start.
    read_at: HashMap<ActionId, Height>,
    /// The last such read. An order that it did not show had ended by then.
    last_read: Height,
    commits: Stream<Commit>,
}

impl Following {
    async fn start(cx: &Context, asset: GroupId, began: &Moment) -> Result<Following> {
        let commits = commits(cx, asset, sequence_at(cx, asset, began).await?).await?;
        let (mut lives, mut read_at, mut last_read) = (Lives::new(asset), HashMap::new(), 0);
        for page in open_in(cx, asset).await? {
            last_read = page.proof.header().height;
            read_at.extend(page.value.iter().map(|it| (it.open.id, last_read)));
            lives.all.extend(page.value.into_iter().map(|it| (it.open.id, it.into())));
        }
        Ok(Following { cx: cx.clone(), lives, read_at, last_read, commits })
    }

    fn into_stream(self) -> Stream<Vec<WatchedOrder>> {
        stream::unfold(self, |mut it| async { Some((it.next().await, it)) }).boxed()
    }

    /// Only history has an older order's trades, and how it stood before the read.
    async fn whole(&mut self, id: ActionId, life: Life, height: Height) -> Result<Option<Life>> {
        let is_ahead = self.read_at.get(&id).is_some_and(|it| height <= *it);
        if life.has_start() && !is_ahead && !life.lacks_trades() || life.is_older_than_history {
            return Ok(Some(life));
        }
        match lives::find_from(&self.cx, (self.lives.asset(), Some(height)), id).await {
            Err(Error::Unserved(why)) if why.ends_history() => Ok(Some(life.older_than_history())),
            found => {
                self.read_at.remove(&id);
                Ok(found?)
            }
        }
    }

    async fn next(&mut self) -> Result<Vec<WatchedOrder>> {
        let (cx, asset) = (&self.cx.clone(), self.lives.asset());
        let (mut commit, in_doubt) = self.commits.next().await.ok_or(Error::Closed)??;
        let (height, touched) =
            (commit.proven.header().height, lives::touched(&cx.genesis, &commit));
        // A stream's commit has no requests, and only they show a new order's terms.
        if !commit.has_requests() && touched.iter().any(|id| !self.lives.all.contains_key(id)) {
            let page = cx.client.history(asset, cx.account()?, Some(height), 1).await?;
            commit = page.commits.into_iter().next().ok_or(Error::Nonsense)?;
        }
        self.lives.note(&cx.genesis, &commit, true, |id| {
            self.read_at.get(&id).is_some_and(|it| height <= *it)
        });
        let mut changed = Vec::new();
        for id in touched {
            let life = self.lives.all.remove(&id).filter(|it| !it.is_only_a_release());
            let Some(life) = life else { continue };
            let Some(mut life) = self.whole(id, life, height).await? else { continue };
            life.in_doubt.clone_from(&in_doubt);
            let is_open = if life.has_start() {
                let mut orders = life.orders(cx, asset, id).await?;
                let is_open = orders.is_empty() || orders.iter().any(|it| it.status.is_open());
                // A sweep's legs may settle in different commits, and each is told in its own.
                let settles_now = |leg: &Order| {
                    commit.trades(&cx.genesis).iter().any(|(_, it)| {
                        (it.order, it.side.into()) == (id, leg.side)
                            && cx.is_named(it.id.market, &leg.market)
                    })
                };
                orders.retain(|it| {
                    it.sweep.is_empty() || it.status != Status::Filled || settles_now(it)
                });
                changed.extend(orders.into_iter().map(|it| WatchedOrder::Whole(it.into())));
                is_open
            } else {
                let bare = life.bare(cx, id, self.goes_on(id, height).await?);
                let is_open = bare.status.is_open();
                changed.push(WatchedOrder::Bare(bare));
                is_open
            };
            if is_open {
                self.lives.all.insert(id, life);
            } else {
                self.read_at.remove(&id);
            }
        }
        Ok(changed)
    }

    /// Whether a commit after `height` touches an order that had ended by the read.
    async fn goes_on(&mut self, id: ActionId, height: Height) -> Result<bool> {
        let (cx, mut from) = (&self.cx, None);
        while from.is_none_or(|it| it > height) {
            let page = cx.client.history(self.lives.asset(), cx.account()?, from, u32::MAX).await?;
            let is_later = |it: &&AccountCommit| {
                (height + 1..=self.last_read).contains(&it.proven.header().height)
            };
            if page
                .commits
                .iter()
                .filter(is_later)
                .any(|it| lives::touched(&cx.genesis, it).contains(&id))
            {
                return Ok(true);
            }
            from = Some(page.next.unwrap_or(0));
        }
        Ok(false)
    }
}

/// The stream of each other asset, once it has joined and the key may read it.
fn newcomers(cx: Context, followed: Vec<GroupId>, began: Moment) -> Stream<Vec<WatchedOrder>> {
    let each = stream::unfold((cx, followed, began), |(cx, mut followed, began)| async move {
        loop {
            rt::sleep(ASK_AGAIN_AFTER).await;
            cx.client.catch_up().await;
            for asset in Vec::from_iter(cx.genesis.groups().filter(|it| !followed.contains(it))) {
                if let Ok(following) = Following::start(&cx, asset, &began).await {
                    followed.push(asset);
                    return Some((following.into_stream(), (cx, followed, began)));
                }
            }
        }
    });
    each.boxed().flatten_unordered(None).boxed()
}

pub async fn watch_orders(
    cx: &Context,
    OrderWatch { market }: OrderWatch,
) -> Result<Stream<WatchedOrder>> {
    let began = cx.moment().await?;
    let (assets, name) = match cx.some_market(&market).await? {
        Some(it) => (vec![it.pair.base, it.pair.quote], Some(it.name.clone())),
        None => (readable(cx).await?, None),
    };
    let each =
        try_join_all(assets.iter().map(|asset| Following::start(cx, *asset, &began))).await?;
    let mut each = Vec::from_iter(each.into_iter().map(Following::into_stream));
    each.extend(name.is_none().then(|| newcomers(cx.clone(), assets, began)));
    let orders = stream::select_all(each).flat_map(move |changed| {
        let is_wanted = |it: &WatchedOrder| {
            let market = match it {
                WatchedOrder::Whole(it) => Some(&it.market),
                WatchedOrder::Bare(it) => it.market.as_ref(),
            };
            name.as_ref().zip(market).is_none_or(|(name, market)| name == market)
        };
        stream::iter(changed.map_or_else(
            |it| vec![Err(it)],
            |all| all.into_iter().filter(is_wanted).map(Ok).collect(),
        ))
    });
    Ok(orders.boxed())
}
