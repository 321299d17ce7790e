//! The commands with which firms found a network and look after it.

mod approve;
mod asset;
mod auditors;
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
    ///
    /// It exits 1 if a group has under three members working, certifies nothing, cannot trade with a group that
    /// shares a market, or refuses orders for want of disk space. So it does if two of a group's members are
    /// overloaded, take 100 ms to sync, or have clocks a second wrong.
    ///
    /// A member is working once it counts toward the quorum, and ready once it also serves clients and has all
    /// the history that it can get. "answers in" is the quickest member's time for a certified read. A member
    /// that was late counts as silent until it has had rounds on time, so an idle group keeps that mark. All
    /// figures are the peers' own word.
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
    ///
    /// The balances have one row for each account and asset. Columns may come in any order, parted by commas,
    /// semicolons, tabs or bars. Titles, blank rows and other columns are skipped. With commas, no number may
    /// follow the amount, since 250,000 could be either. Keep the cells as text, since spreadsheets round past
    /// 15 digits.
    ///
    /// Cancels wait for their market's other group. A market in the spec may add a least wait, `cancel_delay_ms`, of
    /// up to 1000. A `timings` table may set any timer that
    /// genesis.json lists, up to a day. `handover_gap_ms` must be at least 5000, or 0 for a trial. A shorter one
    /// also shortens the partition that clients outlast.
    ///
    /// The warning about a firm or host with two seats compares only names.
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
