//! `harbourline node` as a program of its own, for custodians. It holds no liar and no simulator.

use clap::Parser;
use harbourline_types::version;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: harbourline_node::Allocator = harbourline_node::Allocator;

/// Runs a Harbourline peer.
#[derive(Parser)]
#[command(name = "harbourline-node", version = &*version::summary().leak())]
struct Cli {
    /// An earlier program hands over by `node`, whichever of the two programs is staged
    #[arg(hide = true, value_parser = ["node"])]
    _node: Option<String>,
    #[command(flatten)]
    args: harbourline_node::Args,
}

fn main() -> ExitCode {
    harbourline_node::run(Cli::parse().args)
}
