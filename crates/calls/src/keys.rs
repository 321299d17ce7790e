//! Grants to other keys.

use crate::context::{Context, parse};
use crate::failure::{Result, bad};
use crate::placing::{Fee, fee_of};
use crate::shapes::InAssets;
use crate::trading::{InEach, in_each};
use harbourline_types::{Action, GroupId, Millis, PublicKey, Rights};
use std::collections::BTreeMap;

given! {
    pub struct OfKey {
        pub key: String,
        /// By default, all.
        pub assets: Option<Vec<String>>,
    }

    /// It takes the place of the key's last grant. `docs/keys.md` says what a thief could do with each right.
    pub struct NewGrant {
        pub key: String,
        /// By default, all.
        pub assets: Option<Vec<String>>,
        /// By default, true.
        pub trade: Option<bool>,
        pub name_offers: Option<bool>,
        /// The one payee, and the most, of its orders' fees.
        pub fee: Option<Fee>,
        pub withdraw: Option<bool>,
        /// By asset, how much it may transfer in a day.
        pub daily_limits: Option<BTreeMap<String, String>>,
        pub expires_at: Option<Millis>,
    }
}

shown! {
    pub struct Grant {
        pub key: String,
        pub asset: String,
        pub trade: bool,
        pub name_offers: bool,
        pub fee: Option<Fee>,
        pub withdraw: bool,
        pub daily_limit: String,
        /// How much of that it has used.
        pub transferred: String,
        pub expires_at: Option<Millis>,
    }
}

/// By asset.
pub type Keys = BTreeMap<String, Vec<String>>;

async fn groups(cx: &Context, assets: &Option<Vec<String>>) -> Result<Vec<GroupId>> {
    match assets {
        Some(assets) => cx.assets(assets).await,
        None => Ok(cx.client.all_assets().await?),
    }
}

pub async fn grant_key(cx: &Context, grant: NewGrant) -> Result<InEach> {
    let (key, groups) = (parse::<PublicKey>(&grant.key)?, groups(cx, &grant.assets).await?);
    let mut limits = BTreeMap::new();
    for (symbol, amount) in grant.daily_limits.iter().flatten() {
        let (group, asset) = cx.genesis.find_asset(symbol)?;
        if !groups.contains(&group) {
            return Err(bad(format!("{symbol} has a daily limit, but is not among the assets")));
        }
        limits.insert(group, asset.scale().parse(amount)?);
    }
    let rights = Rights {
        trade: grant.trade != Some(false),
        name_offers: grant.name_offers == Some(true),
        fee: fee_of(&grant.fee)?,
        withdraw: grant.withdraw == Some(true),
        daily_limit: 0,
        expires_at: grant.expires_at,
    };
    let rights = |group| Rights { daily_limit: limits.get(&group).copied().unwrap_or(0), ..rights };
    in_each(cx, cx.client.grant_rights(cx.trader()?, &groups, key, rights).await.into()).await
}

pub async fn grant_viewing_key(cx: &Context, OfKey { key, assets }: OfKey) -> Result<InEach> {
    let (key, groups) = (parse(&key)?, groups(cx, &assets).await?);
    in_each(cx, cx.client.grant_viewing_key(cx.trader()?, &groups, key).await.into()).await
}

/// With no assets named, it waits for no word of which there are.
pub async fn revoke_key(cx: &Context, OfKey { key, assets }: OfKey) -> Result<InEach> {
    let (key, trader) = (parse(&key)?, cx.trader()?);
    let all = match assets {
        Some(assets) => cx.client.revoke_key(trader, &cx.assets(&assets).await?, key).await.into(),
        None => cx.client.act_everywhere(trader, Action::RevokeKey { key }).await,
    };
    in_each(cx, all).await
}

pub async fn withdraw_passes(cx: &Context, InAssets { assets }: InAssets) -> Result<InEach> {
    revoke_key(cx, OfKey { key: cx.account()?.to_string(), assets }).await
}

pub async fn fetch_grants(cx: &Context, InAssets { assets }: InAssets) -> Result<Vec<Grant>> {
    let owner = cx.account()?;
    let read = |groups: Vec<_>| async move { cx.client.grants(&groups, owner).await };
    let mut all = Vec::new();
    for (group, grants) in cx.read_each(&assets, read).await?.0 {
        let scale = cx.genesis[group].scale();
        all.extend(grants.value.into_iter().map(|it| Grant {
            key: it.key.to_string(),
            asset: cx.symbol(group),
            trade: it.rights.trade,
            name_offers: it.rights.name_offers,
            fee: it.rights.fee.map(Fee::from),
            withdraw: it.rights.withdraw,
            daily_limit: scale.format(it.rights.daily_limit),
            transferred: scale.format(it.transferred),
            expires_at: it.rights.expires_at,
        }));
    }
    Ok(all)
}

async fn fetch_keys(cx: &Context, assets: &Option<Vec<String>>, may_trade: bool) -> Result<Keys> {
    let owner = cx.account()?;
    let read = |groups: Vec<_>| async move {
        match may_trade {
            true => cx.client.trading_keys(&groups, owner).await,
            false => cx.client.viewing_keys(&groups, owner).await,
        }
    };
    let each = cx.read_each(assets, read).await?.0.into_iter();
    Ok(each.map(|(group, keys)| (cx.symbol(group), crate::shapes::texts(keys.value))).collect())
}

pub async fn fetch_trading_keys(cx: &Context, InAssets { assets }: InAssets) -> Result<Keys> {
    fetch_keys(cx, &assets, true).await
}

pub async fn fetch_viewing_keys(cx: &Context, InAssets { assets }: InAssets) -> Result<Keys> {
    fetch_keys(cx, &assets, false).await
}
