//! The stream of an account's orders.

mod ahead;

use self::ahead::Ahead;
use crate::account::{commits, readable, sequence_at};
use crate::answers::Status;
use crate::context::{Context, Moment};
use crate::failure::{Result, bad};
use crate::lives::{self, Life, Lives};
use crate::orders::{Order, open_in};
use crate::table::Stream;
use futures_util::future::try_join_all;
use futures_util::{StreamExt, stream};
use harbourline_client::{AccountCommit, Error, rt};
use harbourline_types::{ActionId, GroupId, Height, Lots, Millis, limits};
use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

/// Between two looks at an asset that has joined, and that the key could not read.
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(2);

given! {
    pub struct OrderWatch {
        /// By default all, also in assets that join later.
        pub market: Option<String>,
        /// An order's `cursor`, or an error's `resume`. By default it starts from now.
        pub after: Option<String>,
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
        pub cursor: Option<String>,
    }

    /// Only a whole one has a `side`.
    #[serde(untagged)]
    pub enum WatchedOrder {
        Whole(Box<Order>),
        Bare(BareOrder),
    }
}

/// An order's number among all that a change touches, told or not, and its leg's. Both start at 1.
type Place = (usize, usize);

/// Where a watch stands: the number of each asset's last change that it has told of, and the last place
/// in the next.
#[derive(Clone, Default)]
struct Cursor(BTreeMap<GroupId, (u64, Place)>);

impl Cursor {
    fn parse(text: &str) -> Option<Cursor> {
        let each = text.split('_').map(|part| {
            let [group, sequence, order, leg] = Vec::from_iter(part.split('-'))[..] else {
                return None;
            };
            let told = (order.parse().ok()?, leg.parse().ok()?);
            Some((GroupId(group.parse().ok()?), (sequence.parse().ok()?, told)))
        });
        each.collect::<Option<_>>().map(Cursor)
    }

    fn text(&self) -> String {
        let each = self.0.iter().map(|(group, (sequence, (order, leg)))| {
            format!("{}-{sequence}-{order}-{leg}", group.0)
        });
        Vec::from_iter(each).join("_")
    }
}

/// The orders that an asset's change with this number has touched.
type Changed = (GroupId, u64, Vec<(Place, WatchedOrder)>);

/// Follows the orders that give one asset.
struct Following {
    cx: Context,
    lives: Lives,
    /// The height up to which a read has shown each order that was open at the start.
    read_at: HashMap<ActionId, Height>,
    /// The last such read. An order that it did not show had ended by then.
    last_read: Height,
    ahead: Ahead,
    /// The number of the last change that it has taken.
    sequence: u64,
    /// The time of the first such change.
    first_time: Option<Millis>,
    /// The orders that it has seen end, of those that may be older than that.
    ended: HashSet<ActionId>,
}

type Start = (Moment, Option<Cursor>);

impl Following {
    /// An asset that `after` lacks has joined since, and so is followed from its start.
    async fn start(cx: &Context, asset: GroupId, (began, after): &Start) -> Result<Following> {
        let sequence = match after {
            Some(Cursor(each)) if each.contains_key(&asset) => each[&asset].0,
            Some(_) if !cx.genesis.is_founder(asset) => 0,
            Some(_) => return Err(bad("that cursor is from a watch of another market")),
            None => sequence_at(cx, asset, began).await?,
        };
        let ahead = Ahead::new(commits(cx, asset, sequence).await?, cx.client.read_timeout());
        let (mut lives, mut read_at, mut last_read) = (Lives::new(asset), HashMap::new(), 0);
        for page in open_in(cx, asset).await? {
            last_read = page.proof.header().height;
            read_at.extend(page.value.iter().map(|it| (it.open.id, last_read)));
            lives.all.extend(page.value.into_iter().map(|it| (it.open.id, it.into())));
        }
        let (first_time, ended) = Default::default();
        Ok(Following {
            cx: cx.clone(),
            lives,
            read_at,
            last_read,
            ahead,
            sequence,
            first_time,
            ended,
        })
    }

    /// It first says where it starts.
    fn into_stream(self) -> Stream<Changed> {
        let (asset, start) = (self.lives.asset(), self.sequence);
        let later = stream::unfold(self, move |mut it| async move {
            Some((it.next().await.map(|orders| (asset, it.sequence, orders)), it))
        });
        stream::iter([Ok((asset, start, Vec::new()))]).chain(later).boxed()
    }

    /// Only history has an older order's trades, and how it stood before the read.
    async fn whole(&mut self, id: ActionId, life: Life, height: Height) -> Result<Option<Life>> {
        let is_ahead = self.read_at.get(&id).is_some_and(|it| height <= *it);
        if life.has_start() && !is_ahead && !life.lacks_trades() || life.is_older_than_history {
            return Ok(Some(life));
        }
        let found = match self.ahead.older.remove(&(id, height)) {
            Some(found) => found,
            None => lives::find_from(&self.cx, (self.lives.asset(), Some(height)), id).await,
        };
        match found {
            Err(Error::Unserved(why)) if why.ends_history() => Ok(Some(life.older_than_history())),
            found => {
                self.read_at.remove(&id);
                Ok(found?)
            }
        }
    }

    /// Whether the order's receipt may have come before the first change that this has taken.
    fn may_be_older(&self, id: ActionId) -> bool {
        // Another group's clock dates a sweep that this one pays for, so that gets some slack.
        let slack = 2 * self.cx.genesis.timings.admit_window_ms;
        Some(id.admit_by.saturating_sub(slack)) <= self.first_time
    }

    /// The life of an order of which this has seen only a release, if that is its end.
    async fn ended_by_release(
        &mut self,
        id: ActionId,
        (height, time): (Height, Millis),
    ) -> Result<Option<Life>> {
        // A bond comes back so late, and a walk to its action would be as long.
        let window = self.cx.genesis.timings.admit_window_ms;
        let is_a_bond = time.saturating_sub(id.admit_by) + window >= limits::ORDER_ID_MS;
        if is_a_bond || !self.may_be_older(id) || self.ended.contains(&id) {
            return Ok(None);
        }
        match lives::find_from(&self.cx, (self.lives.asset(), Some(height)), id).await {
            Err(Error::Unserved(why)) if why.ends_history() => Ok(None),
            found => {
                Ok(found?.filter(|it| it.is_ended_by_release() && it.trades().next().is_none()))
            }
        }
    }

    async fn next(&mut self) -> Result<Vec<(Place, WatchedOrder)>> {
        let (cx, asset) = (&self.cx.clone(), self.lives.asset());
        let (commit, in_doubt) = self.next_commit().await?;
        self.sequence = commit.change.sequence;
        let (height, touched) =
            (commit.proven.header().height, lives::touched(&cx.genesis, &commit));
        self.lives.note(&cx.genesis, &commit, true, |id| {
            self.read_at.get(&id).is_some_and(|it| height <= *it)
        });
        let mut changed = Vec::new();
        let time = commit.proven.header().time;
        self.first_time.get_or_insert(time);
        for (number, id) in (1..).zip(touched) {
            let life = match self.lives.all.remove(&id) {
                Some(it) if it.is_only_a_release() => {
                    self.ended_by_release(id, (height, time)).await?
                }
                life => life,
            };
            let Some(life) = life else { continue };
            let Some(mut life) = self.whole(id, life, height).await? else { continue };
            life.in_doubt.clone_from(&in_doubt);
            life.learn(self.ahead.signed.remove(&id), self.ahead.records.remove(&(id, height)));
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
                let legs = (1..).zip(orders);
                changed
                    .extend(legs.map(|(leg, it)| ((number, leg), WatchedOrder::Whole(it.into()))));
                is_open
            } else {
                let bare = life.bare(cx, id, self.goes_on(id, height).await?);
                let is_open = bare.status.is_open();
                changed.push(((number, 1), WatchedOrder::Bare(bare)));
                is_open
            };
            self.ahead.lag.end_step();
            if is_open {
                self.lives.all.insert(id, life);
            } else {
                self.read_at.remove(&id);
                self.ended.extend(self.may_be_older(id).then_some(id));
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
fn newcomers(cx: Context, followed: Vec<GroupId>, began: Start) -> Stream<Changed> {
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
    OrderWatch { market, after }: OrderWatch,
) -> Result<Stream<WatchedOrder>> {
    let parse =
        |text| Cursor::parse(text).ok_or_else(|| bad("that is no cursor of a watch of orders"));
    let began = (cx.moment().await?, after.as_deref().map(parse).transpose()?);
    let (assets, name) = match cx.some_market(&market).await? {
        Some(it) => (vec![it.pair.base, it.pair.quote], Some(it.name.clone())),
        None => (readable(cx).await?, None),
    };
    let each =
        try_join_all(assets.iter().map(|asset| Following::start(cx, *asset, &began))).await?;
    let mut at = began.1.clone().unwrap_or_default();
    each.iter().for_each(|it| _ = at.0.entry(it.lives.asset()).or_insert((it.sequence, (0, 0))));
    let mut each = Vec::from_iter(each.into_iter().map(Following::into_stream));
    each.extend(name.is_none().then(|| newcomers(cx.clone(), assets, began)));
    let orders = stream::select_all(each).flat_map(move |changed| {
        let (asset, sequence, orders) = match changed {
            Ok(changed) => changed,
            Err(failure) => return stream::iter(vec![Err(failure.resumed_at(at.text()))]),
        };
        let (before, told) = *at.0.entry(asset).or_insert((sequence, (0, 0)));
        let last = orders.last().map(|it| it.0);
        let mut wanted = Vec::new();
        for (place, mut order) in orders.into_iter().filter(|it| it.0 > told) {
            at.0.insert(
                asset,
                if Some(place) == last { (sequence, (0, 0)) } else { (before, place) },
            );
            let (market, cursor) = match &mut order {
                WatchedOrder::Whole(it) => (Some(&it.market), &mut it.cursor),
                WatchedOrder::Bare(it) => (it.market.as_ref(), &mut it.cursor),
            };
            if name.as_ref().zip(market).is_none_or(|(name, market)| name == market) {
                *cursor = Some(at.text());
                wanted.push(Ok(order));
            }
        }
        if sequence > before {
            at.0.insert(asset, (sequence, (0, 0)));
        }
        stream::iter(wanted)
    });
    Ok(orders.boxed())
}
