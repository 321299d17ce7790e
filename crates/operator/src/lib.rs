//! The commands with which firms found a network and look after it.

mod approve;
mod asset;
mod balances;
mod cancel_delay;
mod check;
mod descriptor;
mod files;
mod found;
mod market;
mod member;
mod motion;
mod network;
mod remote;
mod spec;
mod status;
mod upgrade;

use anyhow::Result;
use clap::Subcommand;

/// The operator's subcommands of `harbourline`.
#[derive(Subcommand)]
pub enum Command {
    /// Make a peer's key and config, or approve a replacement
    #[command(subcommand)]
    Member(MemberCommand),
    /// Assemble or check a network's genesis file
    #[command(subcommand)]
    Genesis(GenesisCommand),
    /// Open, halt, resume or delist a market
    #[command(subcommand)]
    Market(market::Command),
    /// Propose or approve a new asset, with a group of its own
    #[command(subcommand)]
    Asset(asset::Command),
    /// Show each group's height, lag, silent members, fills in doubt and liars
    Status(status::Args),
}

/// The subcommands of `harbourline member`.
#[derive(Subcommand)]
pub enum MemberCommand {
    /// Make a peer's secret key and its public descriptor
    New(member::NewArgs),
    /// Write a peer's commented config file
    Config(member::ConfigArgs),
    /// Approve giving a seat in your group to a new member or key; three approvals decide
    Approve(approve::Args),
    /// Take back your approval for a seat
    Withdraw(approve::ForSeat),
    /// List the approvals that stand in your group
    Approvals(approve::Own),
    /// Stage the next format's program, and the time at which your group switches to it
    Upgrade(upgrade::Args),
}

/// The subcommands of `harbourline genesis`.
#[derive(Subcommand)]
pub enum GenesisCommand {
    /// Write genesis.json and opening.bin from descriptors, a spec and opening balances
    Assemble(found::Args),
    /// Show a genesis file's hash and contents, and warn of weak groups
    Check(check::Args),
}

/// Runs one command.
pub fn run(command: Command) -> Result<()> {
    let report = match command {
        Command::Member(MemberCommand::New(args)) => member::new(args),
        Command::Member(MemberCommand::Config(args)) => member::config(args),
        Command::Member(MemberCommand::Approve(args)) => approve::approve(args),
        Command::Member(MemberCommand::Withdraw(args)) => approve::withdraw(args),
        Command::Member(MemberCommand::Approvals(args)) => approve::list(args),
        Command::Member(MemberCommand::Upgrade(args)) => upgrade::run(args),
        Command::Genesis(GenesisCommand::Assemble(args)) => found::run(args),
        Command::Genesis(GenesisCommand::Check(args)) => check::run(args),
        Command::Market(command) => market::run(command),
        Command::Asset(command) => asset::run(command),
        Command::Status(args) => return status::run(args),
    };
    files::print(&report?)
}
