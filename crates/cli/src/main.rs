//! The `harbourline` command. Each subcommand's work is done by a library crate.

mod trader;

use clap::{Parser, Subcommand};
use harbourline_console::eprintln;
use harbourline_types::version;
use std::process::ExitCode;

#[global_allocator]
static ALLOCATOR: harbourline_node::Allocator = harbourline_node::Allocator;

/// A peer-to-peer exchange with no operator.
#[derive(Parser)]
#[command(name = "harbourline", version = &*version::summary().leak())]
struct Cli {
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    #[command(flatten)]
    Trader(Box<trader::Command>),
    /// Run a peer
    Node(harbourline_node::Args),
    #[command(flatten)]
    Operator(harbourline_operator::Command),
    /// Serve the HTTP and WebSocket API for a firm that holds no seat
    Broker(harbourline_node::broker::Args),
    /// Run a FIX 4.4 gateway
    Fix(harbourline_fix::Args),
    /// Start a small funded network on this machine
    Dev(harbourline_testbed::dev::Args),
    /// Run a workload on real peers, with its faults, and audit the result
    Replay(harbourline_testbed::replay::Args),
    /// Write a seeded workload
    Trace(harbourline_trace::Args),
    /// Check every promise from signed records
    Audit(harbourline_audit::Args),
    /// Run the deterministic simulation
    Sim(harbourline_sim::Args),
}

fn main() -> ExitCode {
    harbourline_node::abort_on_panic();
    let result = match Cli::parse().command {
        Command::Trader(command) => trader::run(*command),
        Command::Node(args) => return harbourline_node::run_with_liars(args),
        Command::Operator(command) => harbourline_operator::run(command),
        Command::Broker(args) => harbourline_node::broker::run(args),
        Command::Fix(args) => harbourline_fix::run(args),
        Command::Dev(args) => harbourline_testbed::dev::run(args),
        Command::Replay(args) => harbourline_testbed::replay::run(args),
        Command::Trace(args) => harbourline_trace::run(args),
        Command::Sim(args) => harbourline_sim::run(args),
        Command::Audit(args) => harbourline_audit::run(args),
    };
    match result {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        }
    }
}
