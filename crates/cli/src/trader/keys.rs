//! The commands for key files, and for trading and viewing keys.

use super::options::{Assets, Online};
use super::report::Report;
use super::rights::RightsOptions;
use super::show;
use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use harbourline_client::{Client, Everywhere, Trader};
use harbourline_link::keyfile;
use harbourline_types::{Action, Asset, PublicKey, Rights};
use serde_json::json;

const OWN_KEY: &str = "an account's own key always signs for it";

#[derive(Subcommand)]
pub enum Key {
    /// Make a key file that only you can read. Whoever has it controls the account
    New(KeyFile),
    /// Print the key's account
    Show {
        #[command(flatten)]
        file: KeyFile,
        /// Print this account with its checksum instead. It cannot tell whether that was mistyped
        #[arg(long, value_name = "ACCOUNT")]
        account: Option<PublicKey>,
    },
    /// Let another key read your account, and place and cancel for you
    ///
    /// By default it cannot transfer, withdraw, name offers or pay a fee. Whoever has it can still
    /// lose all your funds in these assets by bad trades: in a thin or empty book, or by crossing
    /// the spread again and again. A new grant takes the place of the key's last one.
    Grant {
        #[command(flatten)]
        key: TradingKey,
        /// Let it only read. A key that may trade must be revoked first
        #[arg(long, conflicts_with = "RightsOptions")]
        view_only: bool,
        #[command(flatten)]
        rights: Box<RightsOptions>,
    },
    /// Withdraw a grant. Of your own key, withdraw the passes that it has signed
    Revoke(TradingKey),
    /// List an account's keys, with their rights
    List(super::look::Holdings),
    /// If a reserve's key has leaked, have all later withdrawals refused. Nothing can undo it
    CloseReserve(CloseReserve),
}

#[derive(Args)]
pub struct CloseReserve {
    /// The asset whose reserve this key owns
    asset: String,
    #[command(flatten)]
    online: Online,
}

impl CloseReserve {
    async fn run(self) -> Result<()> {
        let ((client, genesis), trader) =
            (self.online.connect().await?, self.online.signer.trader()?);
        let (group, reserve) = (client.find_asset(&self.asset).await?, trader.account());
        let Asset { symbol, reserve: named, .. } = &genesis[group];
        ensure!(*named == Some(reserve), "this is not the key of {symbol}'s reserve account");
        let each = client.grant_rights(&trader, &[group], reserve, |_| Rights::none()).await;
        self.online.print_each(&genesis, Everywhere { each, whole: Ok(()) }, |answers| {
            show::done_in(&genesis, "closed", answers)
        })
    }
}

#[derive(Args)]
pub struct KeyFile {
    /// The key file
    #[arg(long, value_name = "FILE", env = "HARBOURLINE_KEY", default_value = "trader.key")]
    key: std::path::PathBuf,
    /// Print JSON
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct TradingKey {
    /// The other key, as `harbourline key show` prints it
    #[arg(value_name = "PUBLIC_KEY")]
    trading_key: PublicKey,
    #[command(flatten)]
    assets: Assets,
    /// Seal it, and hide your key too
    #[arg(long)]
    seal: bool,
    #[command(flatten)]
    online: Online,
}

impl Key {
    pub async fn run(self) -> Result<()> {
        let (account, json) = match self {
            Key::New(file) => (keyfile::create(&file.key)?.public(), file.json),
            Key::Show { file, account: Some(account) } => (account, file.json),
            Key::Show { file, account: None } => (keyfile::load(&file.key)?.public(), file.json),
            Key::CloseReserve(args) => return args.run().await,
            Key::List(args) => return args.keys().await,
            Key::Grant { key, view_only: false, rights } => {
                return key.run(Change::Trade(rights)).await;
            }
            Key::Grant { key, view_only: true, .. } => return key.run(Change::View).await,
            Key::Revoke(key) => return key.run(Change::Revoke).await,
        };
        let shown = account.to_string();
        Report::new(&shown, json!({ "account": shown, "checksummed": shown })).print(json)
    }
}

enum Change {
    Trade(Box<RightsOptions>),
    View,
    Revoke,
}

impl TradingKey {
    async fn make(&self, client: &Client, trader: &Trader, change: &Change) -> Result<Everywhere> {
        let key = self.trading_key;
        if let (Change::Revoke, true) = (change, self.assets.is_all()) {
            return Ok(client.act_everywhere(trader, Action::RevokeKey { key }).await);
        }
        let (groups, whole) = self.assets.read(client, std::future::ready).await?;
        let each = match change {
            Change::Trade(options) => {
                let rights = options.in_each(client, &groups).await?;
                client.grant_rights(trader, &groups, key, |it| rights[&it]).await
            }
            Change::View => client.grant_viewing_key(trader, &groups, key).await,
            Change::Revoke => client.revoke_key(trader, &groups, key).await,
        };
        Ok(Everywhere { each, whole })
    }

    async fn run(self, change: Change) -> Result<()> {
        let ((client, genesis), trader) =
            (self.online.connect().await?, self.online.signer.trader()?);
        let client = if self.seal { client.sealing() } else { client };
        let is_own = self.trading_key == trader.account();
        ensure!(!is_own || matches!(change, Change::Revoke), OWN_KEY);
        let results = self.make(&client, &trader, &change).await?;
        self.online.print_each(&genesis, results, |answers| match change {
            Change::Revoke if is_own => {
                harbourline_console::eprintln!(
                    "warning: {OWN_KEY}. If it has leaked, move the funds"
                );
                show::done_in(&genesis, "passes_withdrawn", answers)
            }
            Change::Revoke => show::revoked(&genesis, answers),
            Change::Trade(_) | Change::View => show::done_in(&genesis, "granted", answers),
        })
    }
}
