//! Twins, wrong clocks and stale books, on the real processes of `harbourline dev`.

mod replaying;

use harbourline_client::{self as client, Client, Trader};
use harbourline_node::admin::{self, Fault};
use harbourline_types::io::Lie;
use harbourline_types::{
    Genesis, GroupId, Limit, MarketId, Order, PeerId, Side, TimeInForce, fixture::trader_key,
};
use replaying::{assert_succeeded, harbourline};
use rustix::process::{Pid, Signal, kill_process};
use std::path::PathBuf;
use std::process::{Child, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(60);
/// BTC/EUR, whose sells rest in group 0 and buys in group 1. Group 2 has no part in it.
const MARKET: MarketId = MarketId(0);
const LOT: u64 = 100_000;

struct Dev {
    /// The network, and then any twins.
    processes: Vec<Child>,
    dir: tempfile::TempDir,
}

impl Drop for Dev {
    fn drop(&mut self) {
        self.stop();
    }
}

impl Dev {
    async fn start() -> Dev {
        let (dir, mut command) = (tempfile::tempdir().unwrap(), harbourline());
        command.args(["dev", "--allow-faults", "--dir"]).arg(dir.path());
        let dev = Dev { processes: vec![command.spawn().unwrap()], dir };
        eventually("the network to start", async || dev.path("http.txt").exists()).await;
        dev
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn client(&self, broker: u16) -> Client {
        let genesis = std::fs::read_to_string(self.path("genesis.json")).unwrap();
        let config =
            client::Config { brokers: vec![PeerId(broker)], roam: true, ..Default::default() };
        Client::connect(Arc::new(Genesis::from_json(&genesis).unwrap()), config).unwrap()
    }

    fn inject(&self, peer: u16, fault: Fault) {
        admin::inject(&self.path(&format!("peers/{peer}")), fault).unwrap();
    }

    /// Starts a second process with the peer's key, on a disk and a port of its own.
    async fn start_twin(&mut self, peer: u16) {
        let (file, data) =
            (self.path(&format!("twin-{peer}.toml")), self.path(&format!("twin-{peer}")));
        let key = self.path(&format!("setup/{peer}.key"));
        let mut config =
            harbourline_node::Config::new(self.path("genesis.json"), key, data.clone());
        config.listen = Some("127.0.0.1:0".parse().unwrap());
        // It would not start if it could reach the first.
        let first = config.network().unwrap().member(PeerId(peer)).unwrap().address.clone();
        config.addresses.insert(first, "127.0.0.1:0".into());
        config.save(&file).unwrap();
        let mut command = harbourline();
        command.args(["node", "--allow-faults", "--config"]).arg(file).stderr(Stdio::null());
        self.processes.push(command.spawn().unwrap());
        let is_heard = async || admin::status(&data).is_ok_and(|status| status.links.len() >= 3);
        eventually("the twin to reach its group", is_heard).await;
    }

    fn stop(&mut self) {
        for mut process in self.processes.drain(..) {
            drop(kill_process(Pid::from_child(&process), Signal::TERM).map(|()| process.wait()));
        }
    }

    fn audit(mut self) {
        self.stop();
        assert_succeeded(&harbourline().arg("audit").arg(self.dir.path()).output().unwrap());
    }
}

async fn eventually(what: &str, is_done: impl AsyncFn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_done().await {
        assert!(Instant::now() < deadline, "timed out waiting for {what}");
        tokio::time::sleep(Duration::from_millis(50)).await;
    }
}

fn order(side: Side, price: u64, tif: TimeInForce) -> Order {
    Order::new(Limit { market: MARKET, side, price, lots: 1 }, tif)
}

/// Each of `trades` offers is taken at once, and the buyer ends with exactly what it bought.
async fn trade(client: &Client, trades: u64) {
    let [seller, buyer] = [0, 1].map(|trader| Trader::new(trader_key(trader)));
    let held = async || client.balance(GroupId(0), buyer.account()).await.unwrap().value.free;
    let before = held().await;
    for _ in 0..trades {
        client.place(&seller, order(Side::Sell, 10, TimeInForce::Gtc)).await.unwrap();
        let answer = client.place(&buyer, order(Side::Buy, 10, TimeInForce::Fok)).await.unwrap();
        assert_eq!(answer.trades().map(|trade| trade.lots).collect::<Vec<_>>(), [1]);
    }
    eventually("the fills to settle", async || held().await == before + trades * LOT).await;
}

#[tokio::test]
async fn a_twin_in_each_group_costs_no_trade() {
    let mut dev = Dev::start().await;
    let client = dev.client(8);
    trade(&client, 3).await;
    // These two carry the stream between their groups.
    dev.start_twin(1).await;
    dev.start_twin(5).await;
    trade(&client, 30).await;
    dev.audit();
}

#[tokio::test]
async fn clocks_that_are_minutes_wrong_or_jump_cost_no_trade() {
    let dev = Dev::start().await;
    let client = dev.client(8);
    for ms in [300_000, -300_000, 0] {
        dev.inject(1, Fault::ClockOffset { ms });
        dev.inject(4, Fault::ClockOffset { ms: -ms });
        trade(&client, 3).await;
        let time = client.health(GroupId(0)).await.unwrap().proof.header().time;
        assert!(time.abs_diff(jiff::Timestamp::now().as_millisecond() as u64) < 60_000);
    }
    for ms in [300_000, 0] {
        (0..4).for_each(|peer| dev.inject(peer, Fault::ClockOffset { ms }));
        trade(&client, 3).await;
    }
    dev.audit();
}

#[tokio::test]
async fn a_watch_misses_no_delta_whether_its_broker_gateway_or_member_serves_a_stale_book() {
    let (dev, seller) = (Dev::start().await, Trader::new(trader_key(0)));
    let trading = dev.client(0);
    // Broker 8 hears of group 0 through its gateway 10, from the member 2.
    for (liar, prices) in [(2, 100..105), (10, 105..110), (8, 110..115)] {
        let watching = dev.client(8);
        let mut watch = watching.watch_book(MARKET).unwrap();
        while watch.next().await.unwrap().side != Side::Sell {}
        dev.inject(liar, Fault::Lie(Some(Lie::StaleBook)));
        for price in prices.clone() {
            trading.place(&seller, order(Side::Sell, price, TimeInForce::Gtc)).await.unwrap();
        }
        let (placed, wanted) = (Instant::now(), prices.end as usize - 100);
        while watch.book(100).asks.len() < wanted {
            let update = tokio::time::timeout(PATIENCE, watch.next()).await.unwrap().unwrap();
            assert!(update.side == Side::Buy || !update.is_snapshot, "deltas were lost");
        }
        println!("liar {liar}: whole after {:?}", placed.elapsed());
        assert!(watch.book(100).asks.iter().map(|level| level.price).eq(100..prices.end));
        dev.inject(liar, Fault::Lie(None));
    }
}

/// The HTTP API's client has one broker, so that one's word on what is kept is final.
#[tokio::test]
async fn a_forged_record_is_not_taken_for_a_pruned_one() {
    let (dev, seller) = (Dev::start().await, Trader::new(trader_key(0)));
    let config = client::Config { brokers: vec![PeerId(8)], ..Default::default() };
    let client = Client::connect(dev.client(8).genesis().clone(), config).unwrap();
    let at = client.place(&seller, order(Side::Sell, 100, TimeInForce::Gtc)).await.unwrap().at;
    dev.inject(8, Fault::Lie(Some(Lie::Forge)));
    let forged = client.with_timeout(Duration::from_secs(1)).record(at).await;
    assert!(matches!(forged, Err(client::Error::Timeout)), "{forged:?}");
    dev.inject(8, Fault::Lie(None));
    assert!(client.with_timeout(PATIENCE).record(at).await.is_ok());
}

#[tokio::test]
async fn an_equivocator_leaves_a_file_that_anyone_can_verify() {
    let dev = Dev::start().await;
    let (client, file) = (dev.client(8), "evidence/epoch-0-seat-1-equivocation.json");
    let kept = || {
        [0, 2].map(|at| dev.path(&format!("peers/{at}/{file}"))).into_iter().find(|p| p.exists())
    };
    dev.inject(1, Fault::Lie(Some(Lie::Equivocate)));
    eventually("the evidence", async || (trade(&client, 1).await, kept().is_some()).1).await;
    let verify = |path: PathBuf| {
        harbourline().arg("verify").arg(path).current_dir(dev.dir.path()).output().unwrap()
    };
    let said = String::from_utf8(verify(kept().unwrap()).stdout).unwrap();
    assert!(said.starts_with("verified: BTC/1 (") && said.contains("signed two blocks"), "{said}");
    let framed = std::fs::read_to_string(kept().unwrap()).unwrap();
    std::fs::write(dev.path("framed.json"), framed.replace("\"author\":1", "\"author\":2"))
        .unwrap();
    let refusal = String::from_utf8(verify(dev.path("framed.json")).stderr).unwrap();
    assert!(refusal.contains("not signed by the member that it names"), "{refusal}");
}

#[tokio::test]
async fn a_cross_between_parted_groups_is_not_denied_and_clears_at_the_healing() {
    let dev = Dev::start().await;
    let (client, [maker, other]) = (dev.client(8), [0, 1].map(|n| Trader::new(trader_key(n))));
    let part = |is_parted: bool| {
        let deaf_to: Vec<_> = (0..4).filter(|_| is_parted).map(PeerId).collect();
        let filter = admin::Filter { mute_to: deaf_to.clone(), deaf_to, clients: false };
        (4..8).for_each(|peer| dev.inject(peer, Fault::Filter(filter.clone())));
    };
    part(true);
    let sell = client.place(&other, order(Side::Sell, 6_200, TimeInForce::Gtc)).await.unwrap();
    let buy = client.place(&maker, order(Side::Buy, 6_300, TimeInForce::Gtc)).await.unwrap();
    let mut command = harbourline();
    command.args(["match", &buy.id.to_string(), &sell.id.to_string(), "--broker", "GOLD/0"]);
    let output = command.arg("--genesis").arg(dev.path("genesis.json")).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(!output.status.success() && said.contains("these offers cross"), "{output:?}");

    part(false);
    let is_clear = async || client.book(MARKET, 1).await.is_ok_and(|book| book.asks.is_empty());
    eventually("the book to clear", is_clear).await;
    dev.audit();
}
