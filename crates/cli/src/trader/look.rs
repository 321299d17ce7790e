//! The commands that only read.

use super::files::Save;
use super::options::{Assets, Online};
use super::report::Report;
use super::{prove, show};
use anyhow::Result;
use clap::Args;
use harbourline_client::Everywhere;
use harbourline_client::proof::{Claim, Dated, Detail, Kind, Question};
use harbourline_console::eprintln;
use harbourline_types::{ActionId, FillId, Level, Limit, MarketId, MarketState, Side};
use serde_json::json;

/// Names the undecided fills that an answer leaves out, if its JSON has no place for them.
fn note_doubt(fills: impl IntoIterator<Item = FillId>) {
    let text = show::in_doubt(fills).form(false);
    if !text.is_empty() {
        eprintln!("{text}");
    }
}

#[derive(Args)]
pub struct Markets {
    #[command(flatten)]
    online: Online,
}

impl Markets {
    pub async fn run(self) -> Result<()> {
        let (client, genesis) = self.online.connect().await?;
        let failed = client.learn_markets().await.into_iter().filter(|(_, result)| result.is_err());
        let silent = Vec::from_iter(failed.map(|(group, _)| &*genesis[group].symbol));
        if !silent.is_empty() {
            eprintln!("warning: {} did not answer, so this may be out of date", silent.join(", "));
        }
        let rows = genesis.named_markets().into_iter().map(|id| {
            let (name, pair) = (genesis.market_name(id).unwrap_or_default(), genesis.pair(id));
            let (scales, state) = (genesis.scales(pair), genesis.market_state(id).to_string());
            let [base, quote] = [pair.base, pair.quote].map(|g| genesis[g].symbol.clone());
            [name, base, quote, scales.size.format(1), scales.price.format(1), state]
        });
        self.online.print(Report::table(
            ["market", "base", "quote", "size_step", "price_step", "state"],
            rows,
        ))
    }
}

#[derive(Args)]
pub struct Holdings {
    #[command(flatten)]
    assets: Assets,
    #[command(flatten)]
    online: Online,
}

impl Holdings {
    pub async fn balances(self) -> Result<()> {
        let (client, genesis) = self.online.connect().await?;
        let owner = self.online.signer.account()?;
        let read = async |groups: Vec<_>| client.balances(&groups, owner).await;
        let (read, whole) = self.assets.read(&client, read).await?;
        if !read.is_whole && read.each.iter().all(|(_, balance)| balance.is_ok()) {
            eprintln!("a fill is still settling, so it may show in one asset and not in another");
        }
        let results = self.assets.granted(&genesis, Everywhere { each: read.each, whole });
        self.online.print_each(&genesis, results, |balances| {
            note_doubt(balances.iter().flat_map(|(_, balance)| balance.in_doubt()));
            let rows = balances.iter().filter_map(|(group, balance)| {
                let (asset, balance) = (&genesis[*group], balance.value);
                let [free, escrowed] =
                    [balance.free, balance.escrowed].map(|n| asset.scale().format(n));
                let is_shown = !self.assets.is_all() || balance.free > 0 || balance.escrowed > 0;
                is_shown.then(|| [asset.symbol.clone(), free, escrowed])
            });
            Report::table(["asset", "free", "escrowed"], rows)
        })
    }

    pub async fn keys(self) -> Result<()> {
        let (client, genesis) = self.online.connect().await?;
        let owner = self.online.signer.account()?;
        let read = async |groups: Vec<_>| {
            tokio::join!(client.grants(&groups, owner), client.viewing_keys(&groups, owner))
        };
        let ((grants, viewing), whole) = self.assets.read(&client, read).await?;
        let results = grants.into_iter().zip(viewing).map(|((group, grants), (_, viewing))| {
            (group, grants.and_then(|grants| Ok((grants, viewing?.value))))
        });
        let results = self.assets.granted(&genesis, Everywhere { each: results.collect(), whole });
        self.online.print_each(&genesis, results, |granted| {
            let rows = granted.iter().flat_map(|(group, (grants, viewers))| {
                super::rights::rows(&genesis[*group], grants, viewers)
            });
            Report::table(["asset", "key", "may", "transferred_today", "expires"], rows)
        })
    }

    pub async fn orders(self) -> Result<()> {
        let (client, genesis) = self.online.connect().await?;
        let owner = self.online.signer.account()?;
        let read = async |groups: Vec<_>| client.open_orders(&groups, owner).await;
        let (each, whole) = self.assets.read(&client, read).await?;
        let results = self.assets.granted(&genesis, Everywhere { each, whole });
        self.online.print_each(&genesis, results, |orders| {
            let mut names = show::Names::new(&genesis);
            note_doubt(orders.iter().flat_map(|(_, open)| &open.in_doubt).copied());
            let rows = orders.iter().flat_map(|(_, open)| &open.orders).map(|order| {
                let [market, side, size, price] = names.limit(&order.limit);
                let filled = names.size(Some(order.limit.market), order.filled);
                let expires =
                    order.expires_at.map(harbourline_client::time_text).unwrap_or_default();
                [order.id.to_string(), market, side, size, price, filled, expires]
            });
            Report::table(["id", "market", "side", "size", "price", "filled", "expires"], rows)
        })
    }
}

#[derive(Args)]
pub struct Book {
    /// Such as BTC/EUR
    market: String,
    /// Price levels on each side
    #[arg(long, default_value_t = 10, conflicts_with = "follow")]
    depth: u32,
    /// Print the whole book, then each verified change and trade, until interrupted
    #[arg(long)]
    follow: bool,
    #[command(flatten)]
    online: Online,
}

impl Book {
    pub async fn run(self) -> Result<()> {
        let (client, genesis) = self.online.connect().await?;
        let market = client.find_market(&self.market).await?;
        if genesis.market_state(market) != MarketState::Open {
            eprintln!("the market is {}", genesis.market_state(market));
        }
        let book = client.book(market, if self.follow { 0 } else { self.depth }).await?;
        let mut names = show::Names::new(&genesis);
        let mut row = |side, Level { price, lots }| {
            let [_, side, size, price] = names.limit(&Limit { market, side, price, lots });
            [side, price, size]
        };
        if !self.follow {
            note_doubt(book.in_doubt);
            if book.bids.first().zip(book.asks.first()).is_some_and(|(b, a)| b.price >= a.price) {
                eprintln!("the book is crossed, or its halves changed while they were read");
            }
            let asks = book.asks.into_iter().rev().map(|level| (Side::Sell, level));
            let levels = asks.chain(book.bids.into_iter().map(|level| (Side::Buy, level)));
            let rows = levels.map(|(side, level)| row(side, level));
            return self.online.print(Report::table(["side", "price", "size"], rows));
        }
        let (mut watch, mut in_doubt) = (client.watch_book(market)?, Vec::new());
        let mut successor = std::pin::pin!(client.successor(market));
        loop {
            let update = tokio::select! {
                update = watch.next_update() => update?,
                _ = &mut successor, if MarketId::named(&self.market).is_none() => {
                    anyhow::bail!("{} has passed to a successor; follow it again", self.market)
                }
            };
            if update.is_snapshot {
                let json = json!({ "event": "snapshot", "side": update.side });
                self.online.print(Report::new(format!("snapshot {}", update.side), json))?;
            }
            let trades = update
                .trades
                .iter()
                .map(|t| ("trade", t.taker_side, Level { price: t.price, lots: t.lots }));
            for (event, side, level) in
                update.levels.iter().map(|l| ("level", update.side, *l)).chain(trades)
            {
                let [side, price, size] = row(side, level);
                let json = json!({ "event": event, "side": side, "price": price, "size": size });
                self.online
                    .print(Report::new(format!("{event} {side} {size} at {price}"), json))?;
            }
            let book = watch.book(0);
            if std::mem::replace(&mut in_doubt, book.in_doubt) != in_doubt {
                note_doubt(in_doubt.iter().copied());
            }
            if watch.is_old() {
                eprintln!("the book may be over 2.5 s behind");
            } else if book.is_unconfirmed {
                eprintln!("the book is crossed, or one side is late");
            }
        }
    }
}

#[derive(Args)]
pub struct Fate {
    /// The id that the action's command printed
    id: ActionId,
    #[command(flatten)]
    save: Save,
    #[command(flatten)]
    online: Online,
}

impl Fate {
    pub async fn run(self) -> Result<()> {
        let ((client, genesis), file) = (self.online.connect().await?, self.save.prepare()?);
        let mut standing = client.fate(self.id).await?;
        if let Some(answer) = &mut standing.answer {
            client.await_own_offers(answer).await;
        }
        note_doubt(standing.fate.in_doubt());
        self.online.print(show::standing(&genesis, self.id, &standing))?;
        match &standing.answer {
            Some(answer) => Save::write(file, (&self.online, &client), answer).await,
            None if file.is_some() => anyhow::bail!("there is no answer to save"),
            None => Ok(()),
        }
    }
}

#[derive(Args)]
pub struct Claims {
    /// The offer's id
    offer: ActionId,
    /// Show no more than this many of the latest
    #[arg(long, default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    online: Online,
}

impl Claims {
    pub async fn run(self) -> Result<()> {
        let (client, genesis) = self.online.connect().await?;
        let mut names = show::Names::new(&genesis);
        // An open offer's claims are read from the newest back, which its first need not outlast.
        let mut cut_at = None;
        let (market, claims) = match client.open_order(self.offer).await? {
            Some(open) => {
                let found = client.claims(self.offer, open.last_claim, self.limit).await?;
                let before =
                    found.last().map_or(open.last_claim, |(_, claim)| claim.value.previous);
                cut_at = before.filter(|_| found.len() < self.limit);
                let claims = found.iter().rev().map(|(at, claim)| {
                    let value = Claim::from(&claim.value);
                    Dated { at: *at, time: claim.proof.header().time, value }
                });
                (Some(open.limit.market), claims.collect())
            }
            None => {
                let question = Question { kind: Kind::Claims, order: self.offer, claimant: None };
                let finding = client.prove(question).await?.verify(&genesis)?;
                let claims =
                    if let Detail::Claims(all) = finding.detail { all } else { Vec::new() };
                (finding.start.value.map(|offer| offer.market), claims)
            }
        };
        let latest = &claims[claims.len().saturating_sub(self.limit)..];
        let rows = latest.iter().map(|claim| prove::claim(&mut names, market, claim));
        self.online.print(Report::table(["place", "time", "fill", "result"], rows))?;
        let Some(at) = cut_at else { return Ok(()) };
        anyhow::bail!(match client.record(at).await {
            Err(harbourline_client::Error::Unserved(
                harbourline_client::Unserved::NoSuchHistory,
            )) => {
                "this offer had earlier claims, which are no longer kept"
            }
            _ =>
                "this offer had earlier claims, which a member that is away may keep; try again later",
        })
    }
}
