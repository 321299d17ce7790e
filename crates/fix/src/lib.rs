//! A FIX 4.4 gateway, which a firm runs beside its own trading keys.
//!
//! Each session keeps one journal. A batch of events changes its sequence numbers, its orders and
//! its place in the account's history in one synced write, and only then is anything sent. So a
//! kill at any moment neither loses a fill nor reports one twice.

mod abandoned;
mod calls;
mod catch_up;
mod config;
mod desk;
mod dictionary;
mod drop_copy;
mod entry;
mod following;
mod framing;
mod haste;
mod journal;
mod last_change;
mod leftovers;
mod levels;
mod lobby;
mod market_data;
mod mass_cancel;
mod message;
mod orders;
mod outlet;
mod reductions;
mod reports;
mod server;
mod session;
mod state;
mod status;
mod switch;
mod symbols;
mod tags;
mod terms;
mod trace;
mod trading;
mod turns;
mod wire;

pub use config::{Config, SessionConfig};
pub use server::Gateway;

/// Runs a FIX 4.4 gateway.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// The gateway's config file
    #[arg(long, value_name = "FILE")]
    config: std::path::PathBuf,
}

/// Runs the `fix` command until it is told to stop, or a session cannot go on.
pub fn run(args: Args) -> anyhow::Result<()> {
    let gateway = Gateway::open(Config::load(&args.config)?)?;
    harbourline_console::println!("The FIX gateway listens on {}", gateway.address()?);
    let served = gateway.serve();
    harbourline_console::queue::drain();
    served
}

#[cfg(test)]
#[path = "../../client/tests/mock/mod.rs"]
mod mock;
