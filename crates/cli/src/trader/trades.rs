//! `harbourline trades`.

use super::options::{Assets, Online, time};
use super::report::Report;
use super::show::{self, Names};
use anyhow::Result;
use clap::Args;
use harbourline_client::{Bookmark, SettledTrade, Start, time_text};
use harbourline_console::eprintln;
use harbourline_types::{Genesis, Limit, Millis};
use serde_json::json;

#[derive(Args)]
pub struct Trades {
    /// Start at this date or time, such as 2027-01-31T09:30 [default: the latest trades]
    #[arg(long, value_name = "TIME", value_parser = time, conflicts_with = "after")]
    since: Option<Millis>,
    /// Go on from an earlier page's `next`, or from `start`
    #[arg(long, value_name = "NEXT")]
    after: Option<Bookmark>,
    /// The most trades to show
    #[arg(long, default_value_t = 100)]
    limit: usize,
    #[command(flatten)]
    assets: Assets,
    #[command(flatten)]
    online: Online,
}

const COLUMNS: [&str; 14] = [
    "time",
    "id",
    "market",
    "side",
    "size",
    "price",
    "role",
    "paid",
    "fee",
    "paid_in",
    "received",
    "received_in",
    "order",
    "record",
];

fn row(genesis: &Genesis, names: &mut Names, settled: &SettledTrade) -> [String; COLUMNS.len()] {
    let SettledTrade { trade, time, at, .. } = settled;
    let limit =
        Limit { market: trade.id.market, side: trade.side, price: trade.price, lots: trade.lots };
    let [market, side, size, price] = names.limit(&limit);
    let [gives, gets] = [trade.side, trade.side.opposite()]
        .map(|side| genesis.pair(limit.market).paying_group(side));
    let ((paid, paid_in), (received, received_in)) =
        (names.amount(gives, trade.paid), names.amount(gets, trade.received));
    let fee = trade.fee.map(|fee| names.amount(gives, fee).0).unwrap_or_default();
    let role = if trade.is_taker { "taker" } else { "maker" };
    let [time, id, order] = [time_text(*time), trade.id.to_string(), trade.order.to_string()];
    let [role, paid_in, received_in] = [role, paid_in, received_in].map(str::to_owned);
    [
        time,
        id,
        market,
        side,
        size,
        price,
        role,
        paid,
        fee,
        paid_in,
        received,
        received_in,
        order,
        at.to_string(),
    ]
}

impl Trades {
    pub async fn run(self) -> Result<()> {
        let (client, genesis) = self.online.connect().await?;
        let start = self.after.map(Start::After).or(self.since.map(Start::Since));
        let account = self.online.signer.account()?;
        let assets = self.assets.readable(&client, account).await?;
        let page =
            client.trades(account, &assets, start.unwrap_or(Start::Latest), self.limit).await?;
        let [pruned, away] = [&page.pruned, &page.away]
            .map(|all| Vec::from_iter(all.iter().map(|g| &genesis[*g].symbol)));
        for symbol in &away {
            eprintln!(
                "warning: only a member that is away may keep earlier trades paid in {symbol}"
            );
        }
        for symbol in &pruned {
            eprintln!("warning: earlier trades paid in {symbol} are no longer kept");
        }
        let mut names = Names::new(&genesis);
        let table =
            Report::table(COLUMNS, page.trades.iter().map(|t| row(&genesis, &mut names, t)));
        let next = page.next.to_string();
        let hint = if page.has_more { "more" } else { "later trades" };
        let head =
            Report::new("", json!({ "has_more": page.has_more, "pruned": pruned, "away": away }));
        let next = Report::new(format!("for {hint}: --after {next}"), next.into());
        let report = head.with("trades", table).with("in_doubt", show::in_doubt(page.in_doubt));
        self.online.print(report.with("next", next))
    }
}
