//! A key's rights, as `key grant` takes them and `key list` shows them (O7).

use super::options::duration;
use anyhow::{Context, Result, ensure};
use clap::Args;
use harbourline_client::{Certified, Client, time_text};
use harbourline_types::{
    Account, Asset, Atoms, Fee, Genesis, Grant, GroupId, Millis, PublicKey, Rights, limits,
};
use std::collections::BTreeMap;
use std::time::Duration;
use tokio::task::JoinSet;

#[derive(Args)]
#[command(next_help_heading = "Rights")]
pub struct RightsOptions {
    /// Let it name offers in a take or a sweep. It can then pass the book, and give away all in one trade
    #[arg(long)]
    may_name_offers: bool,
    /// Let its orders pay a broker's fee to this account
    #[arg(long, value_name = "ACCOUNT", requires = "fee_ppm", value_parser = Account::payee)]
    fee_to: Option<Account>,
    /// The largest such fee, in millionths of what each trade costs
    #[arg(long, value_name = "PPM", requires = "fee_to", value_parser = clap::value_parser!(u32).range(..=i64::from(limits::MAX_FEE_PPM)))]
    fee_ppm: Option<u32>,
    /// Let it withdraw any amount to the issuer's reserve
    #[arg(long)]
    may_withdraw: bool,
    /// Let it transfer this much to anyone in any 24 hours of the clock, such as EUR=5000; may be repeated
    #[arg(long, value_name = "ASSET=AMOUNT")]
    daily_limit: Vec<String>,
    /// Let it neither place nor cancel, so that it can lose no more than its daily limit
    #[arg(long, conflicts_with_all = ["may_name_offers", "fee_to"])]
    no_trading: bool,
    /// End the grant after this long, such as 90d. The key's open orders stay, and it can only cancel
    #[arg(long, value_name = "DURATION", value_parser = duration)]
    expires_in: Option<Duration>,
}

impl RightsOptions {
    pub async fn in_each(
        &self,
        client: &Client,
        groups: &[GroupId],
    ) -> Result<BTreeMap<GroupId, Rights>> {
        let limits = self.daily_limits(client.genesis(), groups)?;
        let expires_at = match self.expires_in {
            Some(span) => Some(first_time(client, groups).await? + span.as_millis() as Millis),
            None => None,
        };
        let rights = |group| Rights {
            trade: !self.no_trading,
            name_offers: self.may_name_offers,
            fee: self.fee_to.zip(self.fee_ppm).map(|(to, ppm)| Fee { to, ppm }),
            withdraw: self.may_withdraw,
            daily_limit: limits.get(group).copied().unwrap_or(0),
            expires_at,
        };
        Ok(groups.iter().map(|group| (*group, rights(group))).collect())
    }

    fn daily_limits(
        &self,
        genesis: &Genesis,
        groups: &[GroupId],
    ) -> Result<BTreeMap<GroupId, Atoms>> {
        let mut limits = BTreeMap::new();
        for text in &self.daily_limit {
            let (symbol, amount) =
                text.split_once('=').context("a daily limit is ASSET=AMOUNT, such as EUR=5000")?;
            let (group, asset) = genesis.find_asset(symbol)?;
            ensure!(groups.contains(&group), "{symbol} has a daily limit, but is not in --asset");
            let earlier = limits.insert(group, asset.scale().parse(amount)?);
            ensure!(earlier.is_none(), "{symbol} has two daily limits");
        }
        Ok(limits)
    }
}

/// The time of whichever group answers first, so that one which is away holds up no other's grant.
async fn first_time(client: &Client, groups: &[GroupId]) -> Result<Millis> {
    let ask = |(client, group): (Client, GroupId)| async move { client.time(group).await };
    let mut asked = JoinSet::from_iter(groups.iter().map(|group| ask((client.clone(), *group))));
    loop {
        let time = asked.join_next().await.context("the network has no asset")??;
        if time.is_ok() || asked.is_empty() {
            return Ok(time?);
        }
    }
}

/// Each key's asset, public half, rights, transfers today and expiry.
pub fn rows(
    asset: &Asset,
    grants: &Certified<Vec<Grant>>,
    viewers: &[PublicKey],
) -> Vec<[String; 5]> {
    let (scale, now) = (asset.scale(), grants.proof.header().time);
    let row = |key: &PublicKey, may, used: Option<String>, end: Option<String>| {
        let [used, end] = [used, end].map(Option::unwrap_or_default);
        [asset.symbol.clone(), key.to_string(), may, used, end]
    };
    let with_rights = grants.value.iter().map(|Grant { key, rights, transferred }| {
        let may = match (rights.have_expired(now), rights.trade) {
            (true, true) => "cancel".into(),
            (true, false) => "nothing".into(),
            (false, _) => rights.in_words(&scale),
        };
        let used = (rights.daily_limit > 0).then(|| scale.format(*transferred));
        row(key, may, used, rights.expires_at.map(time_text))
    });
    with_rights.chain(viewers.iter().map(|key| row(key, "view".into(), None, None))).collect()
}
