//! The process that runs one peer, on Linux.
//!
//! One thread drives the sockets and the peer's core. The disk, long jobs and admin calls have
//! threads of their own, which sleep unless there is work.

pub mod admin;
pub mod broker;
mod clock;
mod config;
mod delay;
mod descriptors;
mod disk;
mod driver;
mod handle;
mod http;
mod kept_time;
mod load;
mod logging;
mod memory;
mod net;
mod process;
mod retired;
mod roster;
mod seats;
mod settings;
mod space;
mod statuses;
mod survey;
mod syncs;
mod threads;
mod twin;
mod upgrade;

pub use config::{Config, Limits};
pub use handle::Handle;
/// The allocator that a binary which runs peers should install.
pub use mimalloc::MiMalloc as Allocator;
pub use process::abort_on_panic;
pub use seats::{AssetFile, listen_address_for, load_genesis, load_opening, parse_seat, seat_name};
pub use upgrade::format_of_program;

use admin::Fault;
use anyhow::{Context, Result, bail, ensure};
use driver::{Driver, SetLie, Stopped};
use harbourline_types::{Genesis, Member, PeerId};
use std::net::{Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

/// The options of `harbourline node` and `harbourline-node`.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Args {
    /// The peer's config file
    #[arg(long, value_name = "FILE")]
    pub config: PathBuf,
    /// Accept admin calls that inject faults; only on a test network
    #[arg(long)]
    pub allow_faults: bool,
    /// Start with this fault in force
    #[arg(long, value_name = "JSON", requires = "allow_faults", hide = true)]
    pub fault: Vec<Fault>,
    /// Die when the thread that started this process ends
    #[arg(long)]
    pub die_with_parent: bool,
    /// Upgrade to this program as soon as the group will; a later format's node passes it
    #[arg(long, value_name = "FILE", hide = true)]
    pub upgrade_to: Option<PathBuf>,
    /// Only find out whether the group has upgraded; an earlier format's node runs this
    #[arg(long, hide = true)]
    pub ask_mates: bool,
}

/// Runs a peer until it is signalled to stop, or fails.
/// It says why itself, since standard error may be stuck.
pub fn run(args: Args) -> ExitCode {
    run_with(args, |_, _| bail!("this program holds no liar; `harbourline node` does"))
}

/// The same as [`run`], for a peer that a test network may tell to lie.
pub fn run_with_liars(args: Args) -> ExitCode {
    run_with(args, |peer, lie| Ok(peer.set_lie(lie)?))
}

fn run_with(args: Args, set_lie: SetLie) -> ExitCode {
    abort_on_panic();
    let failure = match args.ask_mates {
        true => Config::load(&args.config).and_then(|config| upgrade::ask_mates(&config)).err(),
        false => Node::start(args, set_lie).and_then(Node::run).err(),
    };
    logging::say_last(&failure.as_ref().map_or(String::new(), |why| format!("error: {why:#}\n")));
    failure.map_or(ExitCode::SUCCESS, |_| ExitCode::FAILURE)
}

/// Where this machine reaches a peer that listens on `address`.
fn from_here(mut address: SocketAddr) -> SocketAddr {
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    address
}

/// A peer that has opened its disk and ports.
pub struct Node {
    pub config: Config,
    pub genesis: Arc<Genesis>,
    pub id: PeerId,
    /// Where this peer accepts peers and clients.
    pub listening: SocketAddr,
    pub handle: Handle,
    driver: Driver,
    onward: upgrade::Onward,
    api: Option<harbourline_api::Serving>,
}

impl Node {
    /// Sets the process up, and recovers the peer from its disk.
    fn start(args: Args, set_lie: SetLie) -> Result<Node> {
        if args.die_with_parent {
            process::die_with_parent()?;
        }
        let stop = process::Stop::catch()?;
        process::outlive_stray_signals()?;
        memory::allow_huge_pages(false);
        let mut config = Config::load_for(&args.config, args.upgrade_to.is_some())?;
        settings::check(&config)
            .with_context(|| format!("config file {}", args.config.display()))?;
        logging::start(&config.log_level)?;
        let onward = upgrade::Onward::start(&args, &config, stop.clone())?;
        let setup = seats::setup(&config)?;
        let (genesis, id, key) = (setup.genesis.clone(), setup.id, setup.key.public());
        ensure!(
            genesis.test_network || !args.allow_faults,
            "--allow-faults works only on a test network, and {:?} is not one",
            genesis.name
        );
        twin::wait_until_alone(&config, &genesis, (id, key), args.allow_faults)?;
        let (committees, news) = std::sync::mpsc::channel();
        stop.defer();
        let mut driver = Driver::open(
            &mut config,
            setup,
            (args.allow_faults, &args.fault),
            set_lie,
            committees,
        )?;
        if stop.is_asked() {
            driver.handle().stop();
        }
        memory::settle();
        process::use_spare_cores();
        driver.export_for(onward.format());
        onward.watch(driver.handle())?;
        onward.watch_for_older_group(config.clone(), driver.handle())?;
        for fault in args.fault {
            driver.inject(fault).context("--fault")?;
        }
        let (listening, handle) = (driver.listening()?, driver.handle());
        admin::serve(&config.data_dir, handle.clone())?;
        let (seat, network) = (seat_name(&genesis, id), genesis.id());
        tracing::info!(seat, %network, %listening, "started");
        let own = Member { firm: String::new(), key, address: from_here(listening).to_string() };
        let (path, copy) = (config.roster_file(), genesis.clone());
        roster::Keeper { path, genesis: copy, own: (id, own.clone()) }.spawn(news)?;
        let node = Node { config, genesis, id, listening, handle, driver, onward, api: None };
        Ok(Node { api: http::serve(&node, own)?, ..node })
    }

    /// Serves until SIGTERM, SIGINT or [`Handle::stop`], then syncs the disk.
    pub fn run(self) -> Result<()> {
        let result = self.driver.run();
        self.api.inspect(harbourline_api::Serving::say_goodbye);
        let result = result.and_then(|Stopped { export, height }| match export {
            Some(export) => self.onward.leave(&export),
            None => self.onward.go_back_if_ahead(&self.config, height),
        });
        match &result {
            Ok(()) => tracing::info!("stopped"),
            Err(error) => tracing::error!(error = format!("{error:#}"), "stopped by a failure"),
        }
        result
    }
}
