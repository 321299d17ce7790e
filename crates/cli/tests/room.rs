//! Strangers and greedy customers against real peers, with an honest trader beside them (O13, O15, K9).
//!
//! The network has a 4,000th of the usual room, and each attacker that share of 1% of the asset.

mod calling;

use calling::{Api, PATIENCE, items};
use harbourline_client::{
    CheckedFile, Client, Error, Export, Form, Options, Start, Trader, statement,
};
use harbourline_types::{fixture::trader_key, *};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

const BTC: GroupId = GroupId(0);
const EUR: GroupId = GroupId(1);
/// One of EUR's members.
const MEMBER: usize = 4;
/// Three traders hold EUR 10,000,000 each.
const BOND: Atoms = limits::bond_for(3_000_000_000);
const STAKE: Atoms = 3_000_000_000 / 100 / 4_000;
/// What a member's memory may grow by in all of this.
const MOST_GROWTH_MB: u64 = 150;

fn trader(number: u64) -> Trader {
    Trader::new(trader_key(number))
}

fn limit(side: Side, price: Ticks) -> Limit {
    Limit { market: MarketId(0), side, price, lots: 1 }
}

fn pay(to: u64, amount: Atoms) -> Action {
    Action::Transfer { to: trader_key(to).public(), amount }
}

/// Sends `actions` to the EUR group, a few requests at a time, and gives each refusal.
async fn flood(client: &Client, from: u64, actions: Vec<(Action, Options)>) -> Vec<Reason> {
    let mut refusals = Vec::new();
    for batch in actions.chunks(2 * limits::MAX_ACTIONS) {
        let in_eur = |(action, options)| (action, Options { group: Some(EUR), ..options });
        let sent = client.send(&trader(from), batch.iter().cloned().map(in_eur).collect()).await;
        for sent in sent.unwrap() {
            match sent.unwrap().answer().await {
                Err(Error::Refused { reason, .. }) => refusals.push(reason),
                other => drop(other.unwrap()),
            }
        }
    }
    refusals
}

fn plain(actions: impl Iterator<Item = Action>) -> Vec<(Action, Options)> {
    actions.map(|action| (action, Options::default())).collect()
}

/// Quotes, cancels, buys and pays newcomers under client ids until `stop`. Nothing may be refused.
/// Gives the number of its trades.
async fn trade_honestly(client: Client, stop: Arc<AtomicBool>) -> usize {
    let (seller, buyer) = (trader(0), trader(1));
    for round in 0u64.. {
        let named = |kind| Options {
            client_id: format!("{kind} {round}").parse().ok(),
            ..Options::in_group(EUR)
        };
        let order = |side, price, tif| Order::new(limit(side, price), tif);
        let bid = Action::Place(order(Side::Buy, 5_000, TimeInForce::Gtc));
        let bid = client.act(&buyer, bid, named("bid")).await.unwrap();
        client.cancel(&buyer, bid.id).await.unwrap();
        client.place(&seller, order(Side::Sell, 6_000, TimeInForce::Gtc)).await.unwrap();
        let bought = client.place(&buyer, order(Side::Buy, 6_000, TimeInForce::Ioc)).await;
        assert_eq!(bought.unwrap().fills.len(), 1);
        client.act(&buyer, pay(500_000 + round, 100), named("pay")).await.unwrap();
        if stop.load(Relaxed) {
            return round as usize + 1;
        }
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    }
    unreachable!()
}

fn history_bytes(api: &Api) -> u64 {
    let files = std::fs::read_dir(api.dir.path().join(format!("net/peers/{MEMBER}/history")));
    files.unwrap().flatten().filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

/// The refusals of keys with no funds that a member's history still has.
async fn refusals_kept(client: &Client) -> usize {
    let head = client.health(EUR).await.unwrap().proof.header().height;
    let (mut next, mut kept) = (1, 0);
    while next < head {
        for commit in client.commits(EUR, next, 1_000).await.unwrap() {
            let is_it = |(_, record): &&(_, Record)| {
                matches!(record, Record::Refused { reason: Reason::InsufficientFunds, owner, .. }
                    if *owner == trader_key(99).public())
            };
            (next, kept) = (next + 1, kept + commit.records().iter().filter(is_it).count());
        }
    }
    kept
}

async fn keys_with_no_funds(client: &Client) {
    let admit_by = Some(client.time(EUR).await.unwrap() + 10_000);
    let transfers = vec![(pay(0, 1), Options { admit_by, ..Options::default() }); 4_096];
    assert_eq!(flood(client, 99, transfers).await, [Reason::InsufficientFunds; 4_096]);
    assert_eq!(refusals_kept(client).await, 4_096);

    let key = |number| trader_key(number).public();
    let grants = (0..16).map(|n| Action::GrantKey { key: key(n) });
    let changes = plain(grants.chain((16..80).map(|n| Action::RevokeKey { key: key(n) })));
    let mut refusals = Vec::new();
    for owner in 100..120 {
        refusals = flood(client, owner, changes.clone()).await;
    }
    // Every grant is refused, and no revocation.
    assert_eq!(refusals, [Reason::BondNeeded; 16]);
}

/// Bids of a cent fill the free orders and ids, and transfers of a cent the free accounts.
async fn dust_orders_and_accounts(client: &Client) {
    let bid = Action::Place(Order::new(limit(Side::Buy, 1), TimeInForce::Gtc));
    let named = |n: u64| (bid.clone(), Options { client_id: Some(n.into()), ..Options::default() });
    let cases =
        [(10, (0..3_100).map(named).collect()), (11, plain((1_000..5_800).map(|to| pay(to, 1))))];
    for (attacker, actions) in cases {
        let funds = STAKE + actions.len() as u64;
        client.transfer(&trader(0), EUR, trader_key(attacker).public(), funds).await.unwrap();
        let refusals = flood(client, attacker, actions).await;
        let lacks_funds =
            |why: &Reason| matches!(why, Reason::BondNeeded | Reason::InsufficientFunds);
        assert!(!refusals.is_empty() && refusals.iter().all(lacks_funds), "{refusals:?}");
    }
}

async fn reads(api: &Api, client: &Client) {
    let (before, mut read) = (history_bytes(api), 0);
    for _ in 0..100 {
        let page = client.open_orders_page(EUR, trader_key(10).public(), None, 1_000).await;
        read +=
            page.unwrap().proof.extract().records.iter().map(|it| it.1.len() as u64).sum::<u64>();
    }
    // What is written has reached the file when a later commit is read from there.
    refusals_kept(client).await;
    let grown = history_bytes(api).saturating_sub(before);
    assert!(read > 3_000_000 && grown < read / 6, "{grown} bytes for reads of {read}");
}

async fn dust_for_the_trader(client: &Client) {
    client.transfer(&trader(0), EUR, trader_key(12).public(), 8_000 + BOND).await.unwrap();
    assert_eq!(flood(client, 12, plain((0..8_000).map(|_| pay(1, 1)))).await, []);
}

/// The honest trader's statement is whole, and dust is a small part of it.
async fn check_history(client: &Client, trades: usize) {
    let (account, genesis) = (trader_key(1).public(), client.genesis());
    let page = client.trades(account, &[EUR], Start::Since(0), 10_000).await.unwrap();
    assert_eq!(page.trades.len(), trades);
    let mut csv = Vec::new();
    client.statement(account, &[BTC, EUR], 0).await.unwrap().write_csv(genesis, &mut csv).unwrap();
    let statement = statement::verify(genesis, &csv).unwrap();
    let records = statement.assets[1].commits.iter().flat_map(|commit| commit.records());
    let credit = |(_, record): &(_, Record)| match *record {
        Record::Transferred { to, amount, .. } if to == account => Some(amount),
        Record::Pooled { amount, .. } => Some(amount),
        _ => None,
    };
    let credits: Vec<_> = records.filter_map(credit).collect();
    assert!(credits.iter().sum::<u64>() == 8_000 && credits.len() < 256 + 64, "{credits:?}");
}

#[test]
fn nobody_fills_a_group_or_lengthens_a_history_for_nothing_and_an_honest_trader_goes_on() {
    let api = Api::start_with(&["--crowded"]);
    let memory_mb = api.peak_memory_mb(MEMBER);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let story = async {
        let connect = || Client::connect(api.genesis.clone(), Default::default()).unwrap();
        let (client, stop) = (connect(), Arc::new(AtomicBool::new(false)));
        let honest = tokio::spawn(trade_honestly(connect(), stop.clone()));
        keys_with_no_funds(&client).await;
        dust_orders_and_accounts(&client).await;
        reads(&api, &client).await;
        dust_for_the_trader(&client).await;
        while refusals_kept(&client).await > 0 && !honest.is_finished() {
            tokio::time::sleep(std::time::Duration::from_secs(2)).await;
        }
        stop.store(true, Relaxed);
        check_history(&client, honest.await.unwrap()).await;
    };
    runtime.block_on(async { tokio::time::timeout(2 * PATIENCE, story).await }).unwrap();
    let grown = api.peak_memory_mb(MEMBER) - memory_mb;
    assert!(grown < MOST_GROWTH_MB, "a member grew by {grown} MB");
    let bids = api.get("/v1/depth?market=BTC/EUR")["bids"]["levels"].take();
    assert_eq!(items(&bids).len(), 1, "no offer is evicted");
    let audit = api.command(&["audit", "--from", &api.urls[2], "--genesis", "net/genesis.json"]);
    assert!(audit.status.success(), "{audit:?}");
}

/// The group's time, and what the first three traders and the payee of fees then hold.
async fn holdings(client: &Client) -> (Millis, BTreeMap<Account, i128>) {
    let mut all = BTreeMap::new();
    for account in (0..4).map(|number| trader_key(number).public()) {
        let Balance { free, escrowed, .. } = client.balance(EUR, account).await.unwrap().value;
        all.extend(Some((account, i128::from(free + escrowed))).filter(|it| it.1 > 0));
    }
    (moment(client).await, all)
}

/// A time after all that has been answered, and before all that is yet to be sent.
async fn moment(client: &Client) -> Millis {
    let now = async || client.health(EUR).await.unwrap().proof.header().time;
    let time = now().await;
    while now().await == time {}
    time
}

#[test]
fn an_export_undoes_the_trades_fees_and_pooled_payments_that_came_after_its_time() {
    let api = Api::start_with(&["--crowded"]);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = Client::connect(api.genesis.clone(), Default::default()).unwrap();
        let mut past = vec![holdings(&client).await];
        let fee = Some(Fee { to: trader_key(3).public(), ppm: 10_000 });
        for (by, side) in [(1, Side::Buy), (0, Side::Sell)] {
            let order = Order { fee, ..Order::new(limit(side, 6_000), TimeInForce::Gtc) };
            client.place(&trader(by), order).await.unwrap();
            past.push(holdings(&client).await);
        }
        // A read of the payee would show its pool, so these are reckoned.
        for _ in 0..2 {
            assert_eq!(flood(&client, 2, plain((0..600).map(|_| pay(1, 1)))).await, []);
            let mut held = past.last().unwrap().1.clone();
            *held.get_mut(&trader_key(2).public()).unwrap() -= 600;
            *held.get_mut(&trader_key(1).public()).unwrap() += 600;
            past.push((moment(&client).await, held));
        }
        let mut has_pool = false;
        for (time, held) in past {
            let export = client.export((EUR, time), Default::default()).await.unwrap();
            assert_eq!(export.balances, held);
            for left_out in 0..export.evidence.len() {
                let mut less = export.evidence.clone();
                let records = less.remove(left_out).records().to_vec();
                let less =
                    Export::of(&api.genesis, time, less).filter(|it| it.is_whole(&api.genesis));
                has_pool |= less.is_none()
                    && records.iter().any(|it| matches!(it.1, Record::Pooled { .. }));
                assert!(less.is_none_or(|it| it.balances == held));
            }
        }
        assert!(has_pool);
    });
}

#[test]
fn exports_at_one_time_hold_a_trade_in_both_assets_or_in_neither() {
    let api = Api::start();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = Client::connect(api.genesis.clone(), Default::default()).unwrap();
        let (buyer, everyone) = (trader_key(1).public(), (0..3).map(|it| trader_key(it).public()));
        let export =
            async |asset, time| client.export((asset, time), everyone.clone().collect()).await;
        let order = |side| Order::new(limit(side, 6_000), TimeInForce::Gtc);
        client.place(&trader(0), order(Side::Sell)).await.unwrap();
        let bought = client.place(&trader(1), order(Side::Buy)).await.unwrap();
        let traded = bought.fills[0].terms.trades[0].time.unwrap();
        for asset in [BTC, EUR] {
            let held = client.balance(asset, buyer).await.unwrap().value.free;
            let [before, at] = [export(asset, traded - 1).await, export(asset, traded).await];
            let (before, at) = (before.unwrap(), at.unwrap());
            assert_eq!(at.balances[&buyer], i128::from(held), "the trade is in {asset}'s books");
            assert_ne!(before.balances[&buyer], i128::from(held));
            // No trade can be taken out of a file that then verifies.
            for whole in [before, at] {
                for left_out in 0..whole.evidence.len() {
                    let mut less = whole.evidence.clone();
                    less.remove(left_out);
                    let less = Export::of(&api.genesis, whole.time, less);
                    let Some(less) = less else { continue };
                    let mut file = Vec::new();
                    CheckedFile::export(less.clone()).write(&api.genesis, &mut file).unwrap();
                    let (form, text) = Form::of(&file).unwrap();
                    let verifies = CheckedFile::read(&api.genesis, form, text).is_ok();
                    assert!(!verifies || less.dates_trades && less.balances == whole.balances);
                }
            }
        }
    });
}

#[test]
fn a_statement_without_its_requests_does_not_pass_for_an_older_releases() {
    let api = Api::start();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = Client::connect(api.genesis.clone(), Default::default()).unwrap();
        let (owner, offer) = (trader(0), Order::new(limit(Side::Sell, 6_000), TimeInForce::Gtc));
        client.place(&owner, offer).await.unwrap();
        client
            .act(&owner, Action::CancelAll { market: None }, Options::in_group(BTC))
            .await
            .unwrap();
        let mut made = client.statement(owner.account(), &[BTC], 0).await.unwrap();
        made.assets[0].closing = client.balance(BTC, owner.account()).await.unwrap();
        let mut csv = Vec::new();
        made.write_csv(&api.genesis, &mut csv).unwrap();
        let csv = String::from_utf8(csv).unwrap();
        let kept = Vec::from_iter(csv.lines().filter(|row| !row.contains(",request,")));
        let verdict = statement::verify(&api.genesis, kept.join("\n").as_bytes());
        assert!(verdict.is_err_and(|why| why.to_string().contains("cannot tell")), "{csv}");
        statement::verify(&api.genesis, csv.as_bytes()).unwrap();
    });
}

#[test]
fn an_export_that_is_made_long_after_its_time_holds_few_of_the_commits_since() {
    let api = Api::start();
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let client = Client::connect(api.genesis.clone(), Default::default()).unwrap();
        let (time, held) = holdings(&client).await;
        for _ in 0..200 {
            client.act(&trader(0), pay(1, BOND), Options::in_group(EUR)).await.unwrap();
        }
        let export = client.export((EUR, time), held.keys().copied().collect()).await.unwrap();
        assert!(export.dates_trades && export.balances == held);
        assert!(export.evidence.len() < 100, "it has {} commits", export.evidence.len());
    });
}

/// Has every member of the EUR group prune all history so far.
async fn prune_eur(api: &Api, client: &Client) {
    let paid_by = client.health(EUR).await.unwrap().proof.header().height;
    let has_pruned = |peer| {
        let data = api.dir.path().join(format!("net/peers/{peer}"));
        let status = harbourline_node::admin::status_as_json(&data).unwrap();
        status["peer"]["history"]["first_height"].as_u64() > Some(paid_by)
    };
    for round in (0..).take_while(|_| !(4..8).all(has_pruned)) {
        assert!(round < 2_000, "nothing is pruned");
        assert_eq!(flood(client, 1, plain((0..500).map(|_| pay(2, BOND)))).await, []);
    }
}

#[test]
fn an_export_proves_a_pool_whose_earlier_payments_are_pruned() {
    let mut api = Api::start();
    (4..8).for_each(|peer| api.restart(peer, |config| config.history_retention_mb = Some(1)));
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let trickle = async |client: &Client, count| {
        assert_eq!(flood(client, 0, plain((0..count).map(|_| pay(9, 1)))).await, []);
    };
    runtime.block_on(async {
        let client = Client::connect(api.genesis.clone(), Default::default()).unwrap();
        assert_eq!(flood(&client, 0, plain([pay(9, 1_000_000)].into_iter())).await, []);
        trickle(&client, 300).await;
        prune_eur(&api, &client).await;
        let time = moment(&client).await;
        trickle(&client, 5).await;
        let everyone = (0..10).map(|number| trader_key(number).public()).collect();
        let export = client.export((EUR, time), everyone).await.unwrap();
        assert!(export.is_whole(&api.genesis));
        let of_payee = |export: &Export| export.balances.get(&trader_key(9).public()).copied();
        assert_eq!(of_payee(&export), Some(1_000_300));
        // A later payment that is hidden must not pass for an earlier one.
        for left_out in 0..export.evidence.len() {
            let mut less = export.evidence.clone();
            less.remove(left_out);
            let less = Export::of(&api.genesis, time, less);
            assert!(less.and_then(|it| of_payee(&it)) <= Some(1_000_300));
        }
    });
}

#[test]
fn an_edit_that_leaves_out_the_price_does_not_pass_for_a_repeat_once_its_order_is_pruned() {
    let mut api = Api::start();
    (4..8).for_each(|peer| api.restart(peer, |config| config.history_retention_mb = Some(1)));
    let as_bob = |line: &str| {
        let common = "--genesis net/genesis.json --key net/setup/bob.key --json";
        let output = api.command(&Vec::from_iter(line.split(' ').chain(common.split(' '))));
        serde_json::from_slice::<serde_json::Value>(&output.stdout).unwrap()
    };
    let older = as_bob("buy BTC/EUR 1 90")["id"].take();
    let older = older.as_str().unwrap();
    let old = as_bob("buy BTC/EUR 1 100")["id"].take();
    let prune = || {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            prune_eur(&api, &Client::connect(api.genesis.clone(), Default::default()).unwrap())
                .await
        });
    };
    prune();
    let edit = format!("edit {} --size 2 --client-id a", old.as_str().unwrap());
    let first = as_bob(&format!("{edit} --price 200 --force"));
    let again = as_bob(&format!("{edit} --price 200 --force"));
    assert!(again["repeat"] == true || again["status"] == "pruned", "{again}");
    assert_eq!(again["id"], first["id"]);
    // While any peer still serves the old order, the two are told apart.
    let is_gone = |said: &serde_json::Value| said["status"] != "client_id_used";
    let began = std::time::Instant::now();
    let rounds = (0..).take_while(|round| *round < 20 || began.elapsed().as_secs() < 300);
    let other = rounds.inspect(|_| prune()).map(|_| as_bob(&edit)).find(is_gone).unwrap();
    assert_eq!((other["status"].as_str(), &other["id"]), (Some("pruned"), &first["id"]), "{other}");

    // Nor does one that leaves out any other term.
    let plain = format!("buy BTC/EUR 1 80 --replaces {older} --client-id b");
    let first = as_bob(&format!("{plain} --tif post-only"));
    for line in [plain, format!("edit {older} --size 1 --price 80 --client-id b")] {
        let later = (0..20).inspect(|_| prune()).map(|_| as_bob(&line));
        let said = [as_bob(&line)].into_iter().chain(later).find(is_gone).unwrap();
        assert_eq!(
            (said["status"].as_str(), &said["id"]),
            (Some("pruned"), &first["id"]),
            "{said}"
        );
    }
}
