//! What a client asks on the WebSocket.

use crate::call::{malformed, parse};
use crate::error::Result;
use harbourline_types::{Account, Feed, Genesis, MarketId, Pass, Side, Tag, Topic};
use serde::Deserialize;

const LONGEST_ID: usize = 64;

#[derive(PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Op {
    Subscribe,
    Unsubscribe,
}

#[derive(Clone, Copy, PartialEq, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Channel {
    Account,
    Book,
    Trades,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamRequest {
    pub op: Op,
    id: String,
    channel: Option<Channel>,
    account: Option<Account>,
    pub asset: Option<String>,
    pass: Option<String>,
    pub market: Option<String>,
    side: Option<Side>,
    after: Option<u64>,
    nonce: Option<Tag>,
    evidence: Option<bool>,
    records: Option<bool>,
}

/// A subscription's terms.
pub struct Wish {
    pub topic: Topic,
    /// The market, unless it was asked for by its id.
    pub name: Option<String>,
    /// Whether its snapshot lists price levels.
    pub has_levels: bool,
    pub after: Option<u64>,
    pub nonce: Option<Tag>,
    pub form: Form,
}

/// What a subscription's messages hold.
#[derive(Clone, Copy)]
pub struct Form {
    pub evidence: bool,
    /// The readable fields, beyond the sequence number and the time.
    pub records: bool,
}

fn needed<T>(name: &str, field: Option<T>) -> Result<T> {
    field.ok_or_else(|| malformed(format!("this subscription needs `{name}`")))
}

impl StreamRequest {
    pub fn id(&self) -> Result<&str> {
        let id = Some(self.id.as_str()).filter(|id| id.chars().count() <= LONGEST_ID);
        id.ok_or_else(|| malformed(format!("an id has at most {LONGEST_ID} characters")))
    }

    /// Such a field looks like a filter, and would not be one.
    fn refuse_other_channels_fields(&self, channel: Channel) -> Result<()> {
        let is_account = channel == Channel::Account;
        let misplaced = [
            ("account", self.account.is_some() && !is_account),
            ("asset", self.asset.is_some() && !is_account),
            ("pass", self.pass.is_some() && !is_account),
            ("market", self.market.is_some() && is_account),
            ("side", self.side.is_some() && channel != Channel::Book),
        ];
        match misplaced.iter().find(|(_, is_misplaced)| *is_misplaced) {
            Some((name, _)) => Err(malformed(format!("this channel takes no `{name}`"))),
            None => Ok(()),
        }
    }

    pub fn pass(&self) -> Result<Option<Pass>> {
        self.pass.as_ref().map(|text| parse("pass", text)).transpose()
    }

    pub fn wish(&self, genesis: &Genesis) -> Result<Wish> {
        let half = |side| -> Result<Topic> {
            let (id, market) = genesis.find_market(needed("market", self.market.as_ref())?)?;
            Ok(Topic { group: market.paying_group(side), feed: Feed::Market(id) })
        };
        let channel = needed("channel", self.channel)?;
        self.refuse_other_channels_fields(channel)?;
        let topic = match channel {
            Channel::Account => {
                let (group, _) = genesis.find_asset(needed("asset", self.asset.as_ref())?)?;
                Topic { group, feed: Feed::Account(needed("account", self.account)?) }
            }
            Channel::Book => half(needed("side", self.side)?)?,
            Channel::Trades => half(Side::Sell)?,
        };
        let has_levels = channel == Channel::Book && self.after.is_none();
        let (evidence, records) = (self.evidence.unwrap_or(true), self.records.unwrap_or(true));
        let form = Form { evidence, records };
        let name = self.market.clone().filter(|name| MarketId::named(name).is_none());
        Ok(Wish { topic, name, has_levels, after: self.after, nonce: self.nonce, form })
    }
}
