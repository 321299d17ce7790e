//! What anyone may read: the network, its markets and their books.

use crate::context::Context;
use crate::failure::{Code, Failure, Result, bad};
use crate::shapes::{InAssets, Nothing, Side, texts, word};
use crate::table::Stream;
use crate::units::Units;
use futures_util::{StreamExt, future::join_all, stream};
use harbourline_client::{Book, rt};
use harbourline_types::{self as types, GroupId, Millis, Reading, SignedHeader, limits};
use std::sync::Arc;
use tokio::sync::watch;

const PAGE: u32 = 100;
given! {
    pub struct BookQuery {
        pub market: String,
        /// Levels on each side; by default 100. A stream has at most 1,000.
        pub limit: Option<u32>,
    }

    pub struct BestQuery {
        pub market: String,
        /// The side of the order that would meet it.
        pub side: Side,
    }

}

shown! {
    pub struct Asset {
        pub symbol: String,
        /// The number of its group, with which its actions' ids start.
        pub group: u16,
        pub decimals: u8,
        /// The issuer's account, from which deposits come and to which withdrawals go.
        pub reserve: Option<String>,
    }

    pub struct Market {
        pub name: String,
        /// Stands for its name, even once that has passed to a successor.
        pub key: String,
        pub base: String,
        pub quote: String,
        pub amount_step: String,
        pub price_step: String,
        #[cfg_attr(test, ts(type = "\"open\" | \"halted\" | \"unlisted\" | \"delisted\""))]
        pub state: String,
        /// When it came into that state, or 0 if it was founded so.
        pub since: Millis,
    }

    /// What this client knows so far.
    pub struct Network {
        pub id: String,
        pub name: String,
        pub is_test: bool,
        /// This client's account, with the capital letters that are its checksum.
        pub account: Option<String>,
        pub assets: Vec<Asset>,
        pub markets: Vec<Market>,
        /// Those whose names have passed to others.
        pub past_markets: Vec<Market>,
        /// The brokers that answer.
        pub brokers: Vec<String>,
    }

    pub struct Member {
        pub firm: String,
        pub key: String,
        /// Whether it is one of the three that signed this.
        pub has_signed: bool,
    }

    pub struct Vitals {
        pub height: u64,
        pub time: Millis,
        pub resting_offers: u64,
        pub open_fills: u64,
        pub in_doubt: Vec<String>,
        pub members: Vec<Member>,
    }

    pub struct Health {
        pub asset: String,
        /// `null` if no certified answer came.
        pub vitals: Option<Vitals>,
    }

    pub struct Level {
        pub price: String,
        pub amount: String,
        /// The amount at this price and all better ones.
        pub total: String,
    }

    pub struct OrderBook {
        pub market: String,
        /// Best first.
        pub bids: Vec<Level>,
        pub asks: Vec<Level>,
        /// The number of the last change to each side, as text, since it may pass 2^53.
        pub bids_sequence: String,
        pub asks_sequence: String,
        pub time: Millis,
        /// False if it is crossed, but its halves may never have stood so together, or if a watch may be over 2.5 s behind.
        pub is_consistent: bool,
        /// Undecided fills that may have taken some of it.
        pub in_doubt: Vec<String>,
    }

}

pub fn page_size(limit: Option<u32>) -> Result<u32> {
    let limit = Some(limit.unwrap_or(PAGE)).filter(|it| *it > 0);
    limit.ok_or_else(|| bad("a limit is at least 1"))
}

pub async fn fetch_network(cx: &Context, _: Nothing) -> Result<Network> {
    Ok(network(cx, cx.client.answering_members().await.into_iter().map(|it| it.address).collect()))
}

pub fn network(cx: &Context, brokers: Vec<String>) -> Network {
    let genesis = &cx.genesis;
    let asset = |group: GroupId| {
        let types::Asset { symbol, decimals, reserve, .. } = &genesis[group];
        Asset {
            symbol: symbol.clone(),
            group: group.0,
            decimals: *decimals,
            reserve: reserve.map(|it| it.to_string()),
        }
    };
    let market = |listing: types::Listing| {
        let (id, units) = (listing.market, Units::of(genesis, listing.market)?);
        Some(Market {
            key: units.key(),
            since: listing.since,
            name: units.name.clone(),
            base: cx.symbol(units.pair.base),
            quote: cx.symbol(units.pair.quote),
            amount_step: units.size.format(1),
            price_step: units.price.format(1),
            state: word(genesis.market_state(id)),
        })
    };
    let named = genesis.named_markets();
    let (present, past): (Vec<_>, _) =
        genesis.listings().into_iter().partition(|it| named.contains(&it.market));
    Network {
        brokers,
        id: genesis.id().to_string(),
        name: genesis.name.clone(),
        is_test: genesis.test_network,
        account: cx.account().ok().map(|it| it.to_string()),
        assets: genesis.groups().map(asset).collect(),
        markets: present.into_iter().filter_map(market).collect(),
        past_markets: past.into_iter().filter_map(market).collect(),
    }
}

/// A market is known if either of its groups has answered.
pub async fn load_markets(cx: &Context, nothing: Nothing) -> Result<Network> {
    let each = cx.client.learn_markets().await;
    cx.note_news();
    match each.iter().all(|it| it.1.is_err()).then(|| each.into_iter().next()).flatten() {
        Some((_, Err(error))) => Err(error.into()),
        _ => fetch_network(cx, nothing).await,
    }
}

pub fn members(cx: &Context, signed: &SignedHeader) -> Vec<Member> {
    let holder = |seat: types::Seat| {
        let mut replacements = signed.lineage.iter().rev().map(|it| &it.replacement);
        let founder = &cx.genesis.asset(signed.header.group)?.members[seat.index()];
        let member = replacements.find(|it| it.seat == seat).map_or(founder, |it| &it.member);
        let has_signed = signed.signatures.iter().any(|it| it.0 == seat);
        Some(Member { firm: member.firm.clone(), key: member.key.to_string(), has_signed })
    };
    types::Seat::ALL.into_iter().filter_map(holder).collect()
}

pub async fn fetch_health(cx: &Context, InAssets { assets }: InAssets) -> Result<Vec<Health>> {
    let groups: Vec<GroupId> = match assets {
        Some(assets) => cx.assets(&assets).await?,
        None => cx.genesis.groups().collect(),
    };
    let read = |group| async move {
        let vitals = cx.client.health(group).await.ok().and_then(|read| {
            let Reading::Health { open_fills, in_doubt, resting_offers } = read.value else {
                return None;
            };
            let (header, members) =
                (read.proof.header(), members(cx, &read.proof.extract().header));
            let (height, time, in_doubt) = (header.height, header.time, texts(in_doubt));
            Some(Vitals { height, time, resting_offers, open_fills, in_doubt, members })
        });
        Health { asset: cx.symbol(group), vitals }
    };
    Ok(join_all(groups.into_iter().map(read)).await)
}

fn show_book(units: &Units, book: &Book, depth: usize) -> OrderBook {
    let half = |levels: &[types::Level]| {
        let running = levels.iter().take(depth).scan(0, |total: &mut u128, it| {
            *total += u128::from(it.lots);
            let (price, amount) = (units.price.format(it.price), units.size.format(it.lots));
            Some(Level { price, amount, total: units.size.format_wide(*total) })
        });
        running.collect()
    };
    let (market, in_doubt) = (units.name.clone(), texts(&book.in_doubt));
    OrderBook {
        market,
        bids: half(&book.bids),
        asks: half(&book.asks),
        bids_sequence: book.sequences[0].to_string(),
        asks_sequence: book.sequences[1].to_string(),
        time: book.time,
        is_consistent: !book.is_unconfirmed,
        in_doubt,
    }
}

pub async fn fetch_order_book(
    cx: &Context,
    BookQuery { market, limit }: BookQuery,
) -> Result<OrderBook> {
    let depth = page_size(limit)?;
    let read = |units: Arc<Units>| async move {
        Ok(show_book(&units, &cx.client.book(units.id, depth).await?, usize::MAX))
    };
    cx.by_market(&market, read).await
}

pub async fn best(cx: &Context, units: &Units, side: types::Side) -> Result<Option<String>> {
    let pages = cx.client.half_book(units.id, side, 1).await?;
    Ok(pages.first().and_then(|it| it.value.levels.first()).map(|it| units.price.format(it.price)))
}

pub async fn fetch_best_price(
    cx: &Context,
    BestQuery { market, side }: BestQuery,
) -> Result<Option<String>> {
    let side = types::Side::from(side).opposite();
    cx.by_market(&market, |units| async move { best(cx, &units, side).await }).await
}

/// A stream that was asked for by name would otherwise just fall silent.
async fn replaced(cx: &Context, units: &Units) -> Failure {
    cx.client.successor(units.id).await;
    Code::MarketReplaced.because(format!("{} has a successor; start the stream again", units.name))
}

pub async fn watch_order_book(
    cx: &Context,
    BookQuery { market, limit }: BookQuery,
) -> Result<Stream<OrderBook>> {
    let (depth, units) = (page_size(limit)? as usize, cx.look_up(&market, None).await?);
    let (mut watch, (sender, live)) = (cx.client.watch_book(units.id)?, watch::channel(None));
    let (mut task, cx, of) = (rt::JoinSet::new(), cx.clone(), units.clone());
    task.spawn(async move {
        let follow = async {
            let mut shown = [0; 2];
            loop {
                let was_old = watch.is_old();
                watch.next_update().await?;
                let mut book = watch.book(limits::MAX_PAGE as usize);
                // One half may only be late, so a read says whether a cross stands.
                if watch.is_old() {
                    // What a read has shown since may be newer, but is no longer followed either.
                    if book.sequences.iter().zip(shown).any(|(it, shown)| *it < shown) {
                        sender.send_modify(|it| it.iter_mut().flatten().for_each(|it: &mut Book| it.is_unconfirmed = true));
                    }
                } else if book.is_unconfirmed && (was_old || book.sequences.iter().zip(shown).any(|(it, shown)| *it > shown)) {
                    book = cx.client.book(of.id, limits::MAX_PAGE).await?;
                } else if book.is_unconfirmed {
                    continue;
                }
                if book.sequences.iter().zip(shown).all(|(it, shown)| *it >= shown) {
                    shown = book.sequences;
                    sender.send_replace(Some(Ok(book)));
                }
            }
        };
        let failure = tokio::select! { it = follow => { let Err::<std::convert::Infallible, Failure>(it) = it; it } it = replaced(&cx, &of) => it };
        sender.send_replace(Some(Err(failure)));
    });
    let next =
        move |(mut live, kept): (watch::Receiver<Option<Result<harbourline_client::Book>>>, _)| {
            let units = units.clone();
            async move {
                live.changed().await.ok()?;
                let book = live.borrow_and_update().clone()?;
                Some((book.map(|it| show_book(&units, &it, depth)), (live, kept)))
            }
        };
    Ok(stream::unfold((live, task), next).boxed())
}
