//! The commands that traders use.

mod act;
mod export;
mod files;
mod keys;
mod look;
mod options;
mod outage;
mod page;
mod pass;
mod prepare;
mod prices;
mod prove;
mod repeat;
mod report;
mod rights;
mod sent;
mod show;
mod signers;
mod trades;

use clap::Subcommand;
use harbourline_types::Side;

#[derive(Subcommand)]
pub enum Command {
    /// Make a trader's key, show its account, or grant and revoke trading keys
    #[command(subcommand)]
    Key(keys::Key),
    /// List the markets, with their steps and states
    Markets(look::Markets),
    /// Place an order to buy
    Buy(act::Place),
    /// Place an order to sell
    Sell(act::Place),
    /// Change an open order's price or size, and keep the rest
    Edit(act::EditOrder),
    /// Claim one named offer, at its price
    Take(act::Take),
    /// Fill several legs, all or none
    Sweep(act::Sweep),
    /// Point out two resting offers that cross; anyone may
    Match(act::Match),
    /// Lower an order's size, and keep its place in the queue
    Reduce(act::Reduce),
    /// Cancel what remains of an order
    Cancel(act::Cancel),
    /// Cancel all your orders, now or by a dead man's switch
    CancelAll(act::CancelAll),
    /// Move free balance to another account
    Transfer(act::Transfer),
    /// As an asset's issuer, credit an account from the reserve
    Deposit(act::Transfer),
    /// Return an amount to its issuer's reserve
    ///
    /// The issuer's statement names the payer. On a day with hundreds of tiny withdrawals, the tiniest are
    /// refused as `too_small`.
    Withdraw(act::Withdraw),
    /// Build the bytes to sign for the HTTP API, as /v1/prepare does, without trusting a broker
    Prepare(prepare::Prepare),
    /// Print a pass, with which one broker's HTTP API serves you what your key may read
    ///
    /// With no network it waits 5 s, uses this machine's clock, and warns. Such a pass does not work for a day
    /// after its key was revoked or withdrew its passes.
    Pass(pass::Pass),
    /// Serve the trading page on this machine, with all that brokers say verified
    Page(page::Page),
    /// Show an account's certified balances
    Balances(look::Holdings),
    /// Show an account's open orders
    Orders(look::Holdings),
    /// Show an account's trades, with their ids and fees
    ///
    /// A page by --since is in order of time, and ends before any fill that is still undecided, so polling
    /// from its last time skips no trade. Other pages are in the order of settling. --asset picks trades by
    /// the asset that paid.
    ///
    /// If a member that is away may keep earlier trades, a list of the latest names the asset under `away`,
    /// and a list that starts before them fails.
    Trades(trades::Trades),
    /// Show a market's book, or follow it and its trades
    Book(look::Book),
    /// Show what has become of an order or any other action
    ///
    /// A command that is interrupted prints the ids of what it has sent, which may still run. One whose action
    /// ran exits 0, even if it cannot write the result or the certificate.
    Fate(look::Fate),
    /// Show the claims on an offer, in their certified order
    Claims(look::Claims),
    /// Get the certificate of any fill in history, such as a maker's
    Certificate(files::Certificate),
    /// Write a proof for a dispute, which anyone can check offline
    #[command(subcommand)]
    Prove(prove::Prove),
    /// Export an account's history as CSV, with its certificates
    ///
    /// `amount` is the change in free plus escrowed funds, and each commit ends with a `balance` row.
    /// `market`, `side`, `size` and `price` are an order's limit or a trade's terms. For an order that closes
    /// as it arrives, `size` is what filled. `note` has a transfer's memo. Control characters are escaped.
    Statement(files::Statement),
    /// As an auditor, export every balance of an asset at one time as CSV, with its certificates
    Export(export::ExportBalances),
    /// Check a certificate, proof, statement or export against the genesis file, and that its signers were members
    ///
    /// Exits 0 if it verifies, 1 if it does not, and 3 if it is a genuine proof that a promise was broken.
    Verify(files::Verify),
}

pub fn run(command: Command) -> anyhow::Result<()> {
    let result = run_until_signal(command);
    if result.as_ref().is_err_and(anyhow::Error::is::<files::PromiseBroken>) {
        std::process::exit(files::PromiseBroken::STATUS);
    }
    result
}

fn run_until_signal(command: Command) -> anyhow::Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    // These send nothing, and may compute for too long to notice a signal that is caught.
    if let Command::Verify(_) | Command::Statement(_) | Command::Export(_) = command {
        return runtime.block_on(dispatch(command));
    }
    let status = runtime.block_on(async {
        let interruption = sent::interruption()?;
        tokio::select! {
            biased;
            result = dispatch(command) => result.map(|()| None),
            status = interruption => Ok(Some(status)),
        }
    })?;
    let Some(status) = status else { return Ok(()) };
    sent::report_interruption();
    std::process::exit(status)
}

async fn dispatch(command: Command) -> anyhow::Result<()> {
    match run_command(command).await {
        Err(error) => Err(outage::explain(error).await),
        done => done,
    }
}

async fn run_command(command: Command) -> anyhow::Result<()> {
    match command {
        Command::Key(args) => args.run().await,
        Command::Markets(args) => args.run().await,
        Command::Buy(args) => args.run(Side::Buy).await,
        Command::Sell(args) => args.run(Side::Sell).await,
        Command::Edit(args) => args.run().await,
        Command::Take(args) => args.run().await,
        Command::Sweep(args) => args.run().await,
        Command::Match(args) => args.run().await,
        Command::Reduce(args) => args.run().await,
        Command::Cancel(args) => args.run().await,
        Command::CancelAll(args) => args.run().await,
        Command::Transfer(args) => args.run(false).await,
        Command::Deposit(args) => args.run(true).await,
        Command::Withdraw(args) => args.run().await,
        Command::Prepare(args) => args.run().await,
        Command::Pass(args) => args.run().await,
        Command::Page(args) => args.run().await,
        Command::Balances(args) => args.balances().await,
        Command::Orders(args) => args.orders().await,
        Command::Trades(args) => args.run().await,
        Command::Book(args) => args.run().await,
        Command::Fate(args) => args.run().await,
        Command::Claims(args) => args.run().await,
        Command::Certificate(args) => args.run().await,
        Command::Prove(args) => args.run().await,
        Command::Statement(args) => args.run().await,
        Command::Export(args) => args.run().await,
        Command::Verify(args) => args.run().await,
    }
}
