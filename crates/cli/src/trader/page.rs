//! `harbourline page`.

use super::options::Route;
use anyhow::{Context, Result};
use harbourline_console::println;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Page {
    /// The network's genesis file. A test network's opening.bin must lie beside it
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_GENESIS", default_value = "genesis.json")]
    genesis: PathBuf,
    /// The port on 127.0.0.1. A browser keeps its key and its unanswered orders for each port apart
    #[arg(long, default_value_t = 8470)]
    port: u16,
    #[command(flatten)]
    route: Route,
}

impl Page {
    pub async fn run(self) -> Result<()> {
        let genesis = harbourline_node::load_genesis(&self.genesis);
        let genesis = genesis.context("no network (give --genesis or set HARBOURLINE_GENESIS)")?;
        let client = self.route.config(&genesis, &self.genesis)?;
        let served = harbourline_page::spawn((genesis.into(), &self.genesis), client, self.port);
        let address = served.with_context(|| format!("cannot serve on port {}", self.port))?;
        println!("The trading page is at http://{address}. Ctrl-C stops it.");
        std::future::pending().await
    }
}
