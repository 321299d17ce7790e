//! `harbourline dev`: a small funded network on this machine.

use std::fs;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use harbourline_client::{SavedCertificate, Trader};
use harbourline_console::{eprintln, println};
use harbourline_fix::{Gateway, SessionConfig};
use harbourline_link::keyfile;
use harbourline_trace::Reader;
use harbourline_types::{
    Account, Action, Genesis, Order, PeerId, Side, TimeInForce, Verifier, fixture,
};
use tokio::signal::unix::{SignalKind, signal};

use crate::network::{self, FIX_FILE, GENESIS_FILE, Network, Settings, Sites, URLS_FILE, ports};
use crate::visitor::Visitor;

const SETUP: &str = include_str!("dev.jsonl");
const TRADERS: [&str; 3] = ["alice", "bob", "carol"];
const LOOPBACK: IpAddr = IpAddr::V4(Ipv4Addr::LOCALHOST);
const PATIENCE: Duration = Duration::from_secs(60);

/// Starts a small funded network, one process a peer, and stops it on Ctrl-C.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// Keep the network's files in this folder. An earlier test network there is deleted
    /// [default: a temporary folder].
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// Make one trade, show its verified certificate, and stop.
    #[arg(long)]
    pub demo: bool,
    /// Let the peers accept faults through their admin sockets.
    #[arg(long)]
    pub allow_faults: bool,
    /// Spread each group over three sites, and hold each frame between two of them for this long.
    #[arg(long, value_name = "MS")]
    pub site_delay_ms: Option<u16>,
    /// Give each group a 4,000th of the usual free room, to see how a program meets bonds.
    #[arg(long)]
    pub crowded: bool,
    /// Show an account only to its own keys, as a real network does.
    #[arg(long, conflicts_with = "crowded")]
    pub private_accounts: bool,
}

/// Runs the `dev` command.
pub fn run(args: Args) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let listen =
        || anyhow::Ok((signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?));
    let (mut interrupt, mut terminate) = runtime.block_on(async { listen() })?;
    let temporary = tempfile::Builder::new().prefix("harbourline-").tempdir()?;
    let (dir, _lock) = network::clear_folder(args.dir.as_deref().unwrap_or(temporary.path()))?;

    let mut setup = Reader::new(SETUP.as_bytes())?.setup().clone();
    if args.crowded {
        setup.name = fixture::CROWDED.into();
    }
    if args.private_accounts {
        setup.name += fixture::AS_FOUNDED;
    }
    let (listeners, ports) = ports::listeners(LOOPBACK, setup.peers(), true)?;
    let addresses: Vec<_> = listeners.iter().map(|listeners| listeners.link.to_string()).collect();
    let carol = Some(fixture::trader_key(2).public());
    // An empty account of its own gives each run another id, though keys and ports repeat. So
    // nothing that was signed or shown for an earlier run passes for this one's.
    let mut opening = network::opening(&setup);
    opening.accounts.push(keyfile::generate()?.public());
    let genesis = network::found(&dir, &setup, &opening, &addresses, carol)?;
    let urls =
        listeners.iter().filter_map(|listeners| Some(format!("http://{}\n", listeners.http?)));
    let urls: String = urls.collect();
    let sites =
        args.site_delay_ms.map(|ms| Sites::new(3, setup.peers(), &[ms], false)).transpose()?;
    let settings = Settings { allow_faults: args.allow_faults, sites, ..Settings::default() };
    let mut network = Network::start(&dir, genesis.peers().zip(listeners), &settings)?;
    for (number, name) in (0..).zip(TRADERS) {
        keyfile::save(&key_file(&dir, name), &fixture::trader_key(number))?;
    }
    network.wait_until_ready(PATIENCE)?;
    let fix = start_fix_gateway(&dir)?;
    let page_port = ports::reserve(LOOPBACK, 1, 1)?;
    let founding = (genesis.clone(), &*dir.join(GENESIS_FILE));
    let page = harbourline_page::spawn(founding, Default::default(), page_port[0].number)?;
    network::publish_urls(&dir, &urls)?;
    let symbols: Vec<&str> = setup.assets.iter().map(|asset| &*asset.symbol).collect();
    println!("{} peers are running, four for each of {}.\n", setup.peers(), symbols.join(", "));

    if args.demo {
        demonstrate(&genesis, args.dir.map(|_| dir.join("setup/fill.json")))?;
    } else {
        explain(&dir, &genesis, ports[0].number, (page, fix));
        runtime.block_on(async {
            tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
        });
    }
    network.stop(&mut []);
    Ok(())
}

/// The gateway runs on a thread of this process, and ends with it.
fn start_fix_gateway(dir: &Path) -> anyhow::Result<SocketAddr> {
    let session = |name: &&str| {
        (name.to_string(), SessionConfig { key: Some(key_file(dir, name)), ..Default::default() })
    };
    let gateway = Gateway::open(harbourline_fix::Config {
        genesis: dir.join(GENESIS_FILE),
        listen: (LOOPBACK, 0).into(),
        data_dir: dir.join("setup/fix"),
        comp_id: harbourline_fix::Config::default_comp_id(),
        brokers: Vec::new(),
        sessions: TRADERS[..2].iter().map(session).collect(),
    })?;
    let address = gateway.address()?;
    std::thread::spawn(|| gateway.serve().map_err(|error| eprintln!("FIX gateway: {error:#}")));
    network::publish(dir, FIX_FILE, &format!("{address}\n"))?;
    Ok(address)
}

fn key_file(dir: &Path, trader: &str) -> PathBuf {
    dir.join(format!("setup/{trader}.key"))
}

fn name(account: Account) -> anyhow::Result<&'static str> {
    let owns = |&(number, _): &(u64, &str)| fixture::trader_key(number).public() == account;
    Ok((0..).zip(TRADERS).find(owns).context("a stranger took part in the trade")?.1)
}

fn explain(dir: &Path, genesis: &Genesis, http_port: u16, (page, fix): (SocketAddr, SocketAddr)) {
    let markets: Vec<&str> = genesis.markets.iter().map(|market| &*market.name).collect();
    let program = std::env::args().next().unwrap_or_default();
    let [alice, bob] = [TRADERS[0], TRADERS[1]].map(|name| key_file(dir, name));
    println!("Trading page      http://{page}");
    println!("A broker's API    http://{LOOPBACK}:{http_port}");
    println!("Every peer's API  listed in {}", dir.join(URLS_FILE).display());
    println!("FIX 4.4 gateway   {fix}, as HARBOURLINE, for alice and bob");
    println!("First broker      {}", genesis.assets[0].members[0].address);
    println!("Markets           {}", markets.join(", "));
    println!("Funded traders    {} (anyone can derive their keys)", TRADERS.join(", "));
    println!("Issuer            {}, whose account is every asset's reserve", TRADERS[2]);
    println!("\nTo trade, in another terminal:\n");
    println!("  export HARBOURLINE_GENESIS={}", dir.join(GENESIS_FILE).display());
    println!("  {program} sell BTC/EUR 0.5 60000 --key {}", alice.display());
    println!("  {program} buy BTC/EUR 0.2 60000 --key {}", bob.display());
    println!("  {program} balances --key {}", bob.display());
    println!("\nCtrl-C stops the network.");
}

/// Alice offers, Bob takes a part, and his certificate is checked against the genesis file alone.
fn demonstrate(genesis: &Arc<Genesis>, save_to: Option<PathBuf>) -> anyhow::Result<()> {
    let (_, listing) = genesis.find_market("BTC/EUR")?;
    let scales = genesis.scales(listing);
    let mut visitor = Visitor::new(genesis, &[PeerId(0)], PATIENCE)?;
    let mut place = |trader: usize, side, size, price, tif| {
        let limit = genesis.parse_limit("BTC/EUR", side, size, price)?;
        let order = Order::new(limit, tif);
        let sent = Instant::now();
        let answer =
            visitor.act(&Trader::new(fixture::trader_key(trader as u64)), Action::Place(order))?;
        println!(
            "{} offers to {side} {size} BTC at {price} EUR: answered in {} ms",
            TRADERS[trader],
            sent.elapsed().as_millis()
        );
        anyhow::Ok(answer)
    };
    place(0, Side::Sell, "0.5", "60000", TimeInForce::Gtc)?;
    let answer = place(1, Side::Buy, "0.2", "60100", TimeInForce::Ioc)?;
    let certificate = answer.fills.first().context("the order did not fill")?.certificate();
    certificate.verify(&mut Verifier::new(genesis.clone()))?;

    println!("\nFill certificate {}, verified against the genesis file:", certificate.terms.fill);
    for trade in &certificate.terms.trades {
        let (size, price) = (scales.size.format(trade.lots), scales.price.format(trade.price));
        let (buyer, seller) = (name(trade.taker().owner)?, name(trade.maker().owner)?);
        println!("  {buyer} bought {size} BTC from {seller} at {price} EUR");
    }
    for extract in &certificate.evidence {
        let header = &extract.header.header;
        let seats = extract.header.signatures.iter().map(|(seat, _)| seat.to_string());
        let symbol = &genesis[header.group].symbol;
        println!(
            "  {symbol} group: commit {}, signed by members {}",
            header.height,
            seats.collect::<Vec<_>>().join(", ")
        );
    }
    if let Some(path) = save_to {
        fs::write(&path, SavedCertificate::of(genesis, &answer).to_json())?;
        println!("Saved as {}, for `harbourline verify`", path.display());
    }
    Ok(())
}
