//! Every call, with its parameters and its result.

use crate::account::{self, *};
use crate::answers::*;
use crate::batches::{self, *};
use crate::candles::{self, *};
use crate::context::Context;
use crate::edits::{self, *};
use crate::failure::{Result, bad};
use crate::files::{self, *};
use crate::keys::{self, *};
use crate::markets::{self, *};
use crate::names::{self, *};
use crate::order_watch::{self, *};
use crate::orders::{self, *};
use crate::placing::{self, *};
use crate::repeats::{self, *};
use crate::shapes::*;
use crate::tape::{self, *};
use crate::trading::{self, *};
use futures_util::{FutureExt, StreamExt, stream::BoxStream};
use serde_json::{Value, json};

/// An error is its last item.
pub type Stream<T> = BoxStream<'static, Result<T>>;

pub enum Reply {
    /// As JSON.
    Value(String),
    Stream(Stream<Value>),
}

fn read<T: serde::de::DeserializeOwned>(params: Value) -> Result<T> {
    serde_json::from_value(params).map_err(bad)
}

macro_rules! table {
    (
        calls { $($(#[doc = $doc:literal])* $call:ident($params:ty) -> $result:ty = $run:path;)* }
        streams { $($(#[doc = $about:literal])* $stream:ident($given:ty) -> $item:ty = $open:path;)* }
    ) => {
        pub const CALLS: &[&str] = &[$(stringify!($call)),*];
        pub const STREAMS: &[&str] = &[$(stringify!($stream)),*];

        pub async fn run(cx: &Context, name: &str, params: Value) -> Result<Reply> {
            match name {
                $(stringify!($call) => {
                    let result: $result = $run(cx, read::<$params>(params)?).boxed().await?;
                    Ok(Reply::Value(serde_json::to_string(&result).map_err(bad)?))
                })*
                $(stringify!($stream) => {
                    let stream: Stream<$item> = $open(cx, read::<$given>(params)?).boxed().await?;
                    Ok(Reply::Stream(stream.map(|item| Ok(json!(item?))).boxed()))
                })*
                _ => Err(bad(format!("there is no call {name:?}"))),
            }
        }

        #[cfg(test)]
        fn describe(out: &mut crate::typescript::Writer) {
            out.open("Calls");
            $(out.method::<$params, $result>(&[$($doc),*], stringify!($call), "Promise");)*
            out.open("Streams");
            $(out.method::<$given, $item>(&[$($about),*], stringify!($stream), "Stream");)*
        }
    };
}

table! {
    calls {
        /// Places a limit or market order, and gives its verified answer.
        createOrder(NewOrder) -> Placed = placing::create_order;
        /// Places orders under one signature for each asset. Each succeeds or fails by itself.
        createOrders(NewOrders) -> Vec<Outcome> = batches::create_orders;
        /// What an order would cost and fill. Nothing is signed.
        previewOrder(WhatIf) -> Preview = placing::preview_order;
        /// Trades with one named offer.
        take(Take) -> Placed = trading::take;
        /// Fills every leg or none.
        sweep(Sweep) -> Placed = trading::sweep;
        /// Sends actions together. Those for one asset run in the order given, but a cancel may go earlier.
        batch(Batch) -> Vec<Outcome> = batches::batch;
        /// Points out two offers that cross, and says whether that opened a fill.
        match(Cross) -> bool = trading::match_offers;
        /// Changes an open order's price or size.
        editOrder(OrderEdit) -> Placed = edits::edit_order;
        /// Lowers an open order's size.
        reduceOrder(Reduction) -> TakenBack = edits::reduce_order;
        reduceOrderByClientId(ReductionByClientId) -> TakenBack = names::reduce_by_client_id;
        /// Cancels what remains of an order, or bars one that is on its way.
        cancelOrder(ById) -> TakenBack = trading::cancel_order;
        /// The same, whichever try placed the order. Use it after a timeout.
        cancelOrderByClientId(ByClientId) -> TakenBack = names::cancel_by_client_id;
        cancelOrders(ByIds) -> Vec<Outcome> = trading::cancel_orders;
        /// Once it returns, no order that was signed before it can trade or rest. If it fails, repeat it.
        cancelAllOrders(Stop) -> InEach = trading::cancel_all_orders;
        /// The dead man's switch: cancels all orders after a time, unless it is called again before.
        cancelAllOrdersAfter(Switch) -> InEach = trading::cancel_all_orders_after;
        transfer(Payment) -> Transferred = trading::transfer;
        /// Returns funds to the asset's issuer, who pays them out.
        withdraw(Withdrawal) -> Transferred = trading::withdraw;
        /// Waits for the outcome of an order or transfer that was signed earlier. It never sends it again.
        resolve(OfAction) -> Answer = trading::resolve;

        /// For a host that holds a call back: fixes its place among this client's stops now.
        takeTurn(Turn) -> u64 = trading::take_turn;

        /// Lets another key act for this account.
        grantKey(NewGrant) -> InEach = keys::grant_key;
        /// Lets another key only read this account.
        grantViewingKey(OfKey) -> InEach = keys::grant_viewing_key;
        revokeKey(OfKey) -> InEach = keys::revoke_key;
        /// Ends every lasting pass that the owner's key has signed.
        withdrawPasses(InAssets) -> InEach = keys::withdraw_passes;
        fetchGrants(InAssets) -> Vec<Grant> = keys::fetch_grants;
        fetchTradingKeys(InAssets) -> Keys = keys::fetch_trading_keys;
        fetchViewingKeys(InAssets) -> Keys = keys::fetch_viewing_keys;

        /// The assets and markets as far as they are known. It asks nobody.
        fetchNetwork(Nothing) -> Network = markets::fetch_network;
        /// The same, once the groups have been asked what is listed now.
        loadMarkets(Nothing) -> Network = markets::load_markets;
        /// Each group's certified word on itself.
        fetchHealth(InAssets) -> Vec<Health> = markets::fetch_health;
        fetchOrderBook(BookQuery) -> OrderBook = markets::fetch_order_book;
        fetchBestPrice(BestQuery) -> Option<String> = markets::fetch_best_price;
        fetchTicker(TickerQuery) -> Ticker = candles::fetch_ticker;
        fetchOhlcv(CandleQuery) -> Candles = candles::fetch_ohlcv;
        fetchTrades(TapeQuery) -> Tape = tape::fetch_trades;
        fetchLastTrade(InMarket) -> LastTrade = tape::fetch_last_trade;

        /// An order, open or ended. It takes longer the more the account has done since. It waits for one
        /// that may yet be placed, so `not_found` is final. A retry's id gives its first try's order.
        fetchOrder(OfOrder) -> Order = names::fetch_order;
        /// The order with this client id, if it is open or ended in the last day. After `not_found`, no
        /// order that is on its way under that id can run.
        fetchOrderByClientId(ByClientId) -> Order = names::fetch_order_by_client_id;
        /// The id of the action that holds a client id, in the asset that this side gives.
        fetchHolder(HolderQuery) -> Option<String> = names::fetch_holder;
        /// An action that this client has signed under a client id, and that has no outcome yet.
        fetchTryUnderWay(OfTry) -> Option<String> = repeats::fetch_try_under_way;
        /// The order that this one was signed to replace.
        fetchReplaced(ById) -> Option<String> = names::fetch_replaced;
        fetchOrders(OrderQuery) -> Orders = orders::fetch_orders;
        /// The open order to which this key has given a client id.
        fetchOpenOrder(ByClientId) -> Option<Order> = names::fetch_open_order;
        fetchOpenOrders(OpenQuery) -> Orders = orders::fetch_open_orders;
        /// `null` for each that is not open.
        fetchOpenOrdersById(ByIds) -> Vec<Option<Order>> = orders::fetch_open_orders_by_id;
        /// What an action's group knows of it now.
        fetchFate(ById) -> Fate = orders::fetch_fate;
        fetchReceipt(ById) -> Option<Receipt> = orders::fetch_receipt;

        fetchBalance(InAssets) -> Balances = account::fetch_balance;
        fetchMyTrades(TradeQuery) -> Trades = account::fetch_my_trades;
        /// All that an order has traded in its own group.
        fetchOrderTrades(ById) -> Vec<crate::units::Trade> = account::fetch_order_trades;
        fetchHistory(HistoryQuery) -> History = account::fetch_history;

        /// Every change to the account, up to certified closing balances.
        fetchStatement(StatementQuery) -> Statement = files::fetch_statement;
        fetchFill(AtPlace) -> Fill = files::fetch_fill;
        /// The claims on an offer, in the order of their arrival.
        fetchClaims(ById) -> Vec<Claim> = files::fetch_claims;
        /// Proves that an order kept to its limit, the order of its claims, or what came before its cancel.
        prove(ProofQuery) -> Proof = files::prove;
        /// The answer to an order or transfer with its signed request, as a file that anyone can check.
        certificateFile(ById) -> String = files::certificate_file;
        /// One file with the fills of several certificates. It asks nobody.
        joinCertificates(FileTexts) -> String = files::join_certificates;
        /// Checks a file against the genesis file and the handovers that are known. It asks nobody.
        verifyCertificate(FileText) -> Proved = files::verify_certificate;
        /// The same, and asks the present members whether its signers spoke for their groups.
        confirmCertificate(FileText) -> Confirmed = files::confirm_certificate;
    }
    streams {
        /// Places an order, and gives its id, its receipt and its answer as each comes.
        startOrder(NewOrder) -> Progress = placing::start_order;
        /// The book after each change. A slow reader gets the latest.
        watchOrderBook(BookQuery) -> OrderBook = markets::watch_order_book;
        /// Each of a market's trades once, in the order of settling, and then its successors'.
        watchTrades(TapeWatch) -> PublicTrade = tape::watch_trades;
        /// Each change to the account in one asset, once and in order.
        watchAccount(AccountWatch) -> Change = account::watch_account;
        /// The balance now, and after each change.
        watchBalance(AccountWatch) -> Balance = account::watch_balance;
        watchMyTrades(TradeWatch) -> crate::units::Trade = account::watch_my_trades;
        /// Each order whenever it changes.
        watchOrders(OrderWatch) -> WatchedOrder = order_watch::watch_orders;
    }
}

#[test]
fn the_packages_types_are_those_of_these_calls() {
    let mut writer = crate::typescript::Writer::default();
    writer.declare::<Intent>();
    describe(&mut writer);
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/typescript/src/calls.d.ts");
    if std::env::var_os("UPDATE_TYPES").is_some() {
        std::fs::write(path, writer.text()).unwrap();
    }
    let is_current = std::fs::read_to_string(path).unwrap() == writer.text();
    assert!(is_current, "run `UPDATE_TYPES=1 cargo test -p harbourline-calls`");
}
