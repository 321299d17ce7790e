//! From actions in JSON to the request that their owner signs.

use crate::call::{malformed, parse};
use crate::error::{Code, Result};
use crate::render::text;
use base64::prelude::*;
use harbourline_client::{Options, VALID_FOR_MS, admitting_group};
use harbourline_types::{
    Account, Action, ActionId, Asset, ClientId, Fee, Genesis, GroupId, Memo, Millis, NamedOrder,
    Order, Payee, PublicKey, Request, Rights, Side, Stamp, SweepLeg, TimeInForce, codec, limits,
};
use serde::Deserialize;
use serde_json::{Value, json};

/// The body of `/v1/prepare`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Draft {
    owner: Account,
    signer: Option<PublicKey>,
    pub asset: Option<String>,
    admit_by: Option<Millis>,
    session: Option<Session>,
    actions: Vec<Numbered>,
}

/// One program's name for itself, and the draft's place among its calls (O5).
#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct Session {
    id: u32,
    sequence: u64,
}

#[derive(Deserialize)]
struct Numbered {
    client_id: Option<ClientId>,
    first_tried: Option<u64>,
    #[serde(flatten)]
    action: DraftAction,
}

/// A misspelt field is an error, since an order without it would mean something else.
#[derive(Deserialize)]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
enum DraftAction {
    Place {
        market: String,
        side: Side,
        price: String,
        size: String,
        tif: Option<TimeInForce>,
        expires_at: Option<Millis>,
        replaces: Option<String>,
        #[serde(default)]
        full_size: bool,
        #[serde(default)]
        kept_size: bool,
        inherits: Option<ClientId>,
        #[serde(default)]
        quote: bool,
        fee: Option<DraftFee>,
    },
    Cancel {
        order: Option<String>,
        order_client_id: Option<ClientId>,
        market: Option<String>,
    },
    Reduce {
        order: Option<String>,
        order_client_id: Option<ClientId>,
        market: String,
        size: String,
    },
    Take {
        market: String,
        side: Side,
        price: String,
        size: String,
        offer: String,
        fee: Option<DraftFee>,
    },
    Sweep {
        legs: Vec<DraftLeg>,
        fee: Option<DraftFee>,
    },
    Transfer {
        to: Payee,
        amount: String,
        memo: Option<String>,
    },
    CancelAll {
        market: Option<String>,
    },
    CancelAllAfter {
        after_ms: Option<Millis>,
        #[serde(default)]
        all_assets: bool,
    },
    GrantKey {
        key: PublicKey,
        #[serde(default)]
        rights: DraftRights,
    },
    GrantViewingKey {
        key: PublicKey,
    },
    RevokeKey {
        key: PublicKey,
    },
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftFee {
    to: Payee,
    ppm: u32,
}

impl DraftFee {
    fn build(self) -> Fee {
        Fee { to: self.to.0, ppm: self.ppm }
    }
}

/// What is left out is as in the default [`Rights`].
#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct DraftRights {
    trade: Option<bool>,
    name_offers: bool,
    fee: Option<DraftFee>,
    withdraw: bool,
    daily_limit: Option<String>,
    expires_at: Option<Millis>,
}

impl DraftRights {
    fn build(&self, asset: Option<&Asset>) -> Result<Rights> {
        let DraftRights { trade, name_offers, fee, withdraw, expires_at, .. } = *self;
        let daily_limit = match &self.daily_limit {
            Some(amount) => asset.ok_or_else(needs_asset)?.scale().parse(amount)?,
            None => 0,
        };
        let (trade, fee) = (trade.unwrap_or(true), fee.map(DraftFee::build));
        Ok(Rights { trade, name_offers, fee, withdraw, daily_limit, expires_at })
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct DraftLeg {
    market: String,
    side: Side,
    price: String,
    size: String,
    #[serde(default)]
    offers: Vec<String>,
}

fn needs_asset() -> crate::error::Error {
    malformed("these actions do not imply an asset, so the request needs `asset`")
}

fn needs_an_order() -> crate::error::Error {
    malformed(
        "give one of `order` and `order_client_id`; a cancel takes `market` only with the latter",
    )
}

impl DraftLeg {
    fn build(&self, genesis: &Genesis) -> Result<SweepLeg> {
        let offers = self.offers.iter().map(|offer| parse::<ActionId>("offers", offer));
        let limit = genesis.parse_limit(&self.market, self.side, &self.size, &self.price)?;
        Ok(SweepLeg { limit, offers: offers.collect::<Result<_>>()? })
    }
}

impl DraftAction {
    fn implies_group(&self) -> bool {
        matches!(
            self,
            Self::Place { .. }
                | Self::Cancel { order: Some(_), .. }
                | Self::Reduce { order: Some(_), .. }
                | Self::Take { .. }
                | Self::Sweep { .. }
        )
    }

    fn has_amount(&self) -> bool {
        matches!(self, Self::Transfer { .. })
            || matches!(self, Self::GrantKey { rights, .. } if rights.daily_limit.is_some())
    }

    fn is_full_size(&self) -> Result<bool> {
        match self {
            Self::Place { full_size: true, replaces: None, .. } => {
                Err(malformed("full_size needs replaces"))
            }
            _ => Ok(matches!(self, Self::Place { full_size: true, .. })),
        }
    }

    fn is_kept_size(&self) -> Result<bool> {
        match self {
            Self::Place { kept_size: true, replaces: None, .. } => {
                Err(malformed("kept_size needs replaces"))
            }
            _ => Ok(matches!(self, Self::Place { kept_size: true, .. })),
        }
    }

    fn inherited(&self) -> Result<Option<ClientId>> {
        match self {
            Self::Place { inherits: Some(_), replaces: None, .. } => {
                Err(malformed("inherits needs replaces"))
            }
            Self::Place { inherits, .. } => Ok(*inherits),
            _ => Ok(None),
        }
    }

    fn memo(&self) -> Result<Option<Memo>> {
        let Self::Transfer { memo: Some(memo), .. } = self else { return Ok(None) };
        parse("memo", memo).map(Some)
    }

    /// `group` is the request's, if it is known yet.
    fn build(&self, genesis: &Genesis, group: Option<GroupId>) -> Result<Action> {
        Ok(match self {
            Self::Place { market, side, price, size, tif, expires_at, replaces, fee, .. } => {
                Action::Place(Order {
                    limit: genesis.parse_limit(market, *side, size, price)?,
                    tif: tif.unwrap_or(TimeInForce::Gtc),
                    expires_at: *expires_at,
                    replaces: replaces.as_ref().map(|id| parse("replaces", id)).transpose()?,
                    fee: fee.map(DraftFee::build),
                })
            }
            Self::Cancel { order: Some(order), order_client_id: None, market: None } => {
                Action::Cancel { order: parse("order", order)? }
            }
            Self::Cancel { order: None, order_client_id: Some(client_id), market } => {
                let market = market.as_ref().map(|name| genesis.find_market(name)).transpose()?;
                let order = NamedOrder::new(*client_id, market.map(|(id, _)| id));
                Action::CancelNamed { order: order.into() }
            }
            Self::Cancel { .. } => return Err(needs_an_order()),
            Self::Reduce { order, order_client_id, market, size } => {
                let (market, terms) = genesis.find_market(market)?;
                let lots = genesis.scales(terms).size.parse(size)?;
                match (order, *order_client_id) {
                    (Some(order), None) => {
                        Action::Reduce { order: parse("order", order)?, market, lots }
                    }
                    (None, Some(client_id)) => Action::ReduceNamed {
                        order: NamedOrder::new(client_id, Some(market)).into(),
                        lots,
                    },
                    _ => return Err(needs_an_order()),
                }
            }
            Self::Take { market, side, price, size, offer, fee } => {
                let limit = genesis.parse_limit(market, *side, size, price)?;
                Action::Take { limit, offer: parse("offer", offer)?, fee: fee.map(DraftFee::build) }
            }
            Self::Sweep { legs, fee } => {
                let legs = legs.iter().map(|leg| leg.build(genesis)).collect::<Result<_>>()?;
                Action::Sweep { legs, fee: fee.map(DraftFee::build) }
            }
            Self::Transfer { to, amount, .. } => {
                let asset = group.and_then(|group| genesis.asset(group)).ok_or_else(needs_asset)?;
                Action::Transfer { to: to.0, amount: asset.scale().parse(amount)? }
            }
            Self::CancelAll { market } => {
                let market = market.as_ref().map(|name| genesis.find_market(name)).transpose()?;
                Action::CancelAll { market: market.map(|(id, _)| id) }
            }
            Self::CancelAllAfter { after_ms, .. } => Action::CancelAllAfter { after_ms: *after_ms },
            Self::GrantKey { key, rights } => {
                Action::grant(*key, rights.build(group.and_then(|group| genesis.asset(group)))?)
            }
            Self::GrantViewingKey { key } => Action::GrantViewingKey { key: *key },
            Self::RevokeKey { key } => Action::RevokeKey { key: *key },
        })
    }
}

impl Draft {
    /// The names of the markets in it, each once.
    pub fn markets(&self) -> std::collections::BTreeSet<&str> {
        let mut names = std::collections::BTreeSet::new();
        for Numbered { action, .. } in &self.actions {
            match action {
                DraftAction::Place { market, .. }
                | DraftAction::Take { market, .. }
                | DraftAction::Reduce { market, .. }
                | DraftAction::Cancel { market: Some(market), .. }
                | DraftAction::CancelAll { market: Some(market) } => _ = names.insert(&**market),
                DraftAction::Sweep { legs, .. } => {
                    names.extend(legs.iter().map(|leg| &*leg.market))
                }
                _ => {}
            }
        }
        names
    }

    /// The group that admits the request.
    pub fn group(&self, genesis: &Genesis) -> Result<GroupId> {
        if !(1..=limits::MAX_ACTIONS).contains(&self.actions.len()) {
            return Err(malformed(format!("a request has 1 to {} actions", limits::MAX_ACTIONS)));
        }
        if let Some(symbol) = &self.asset {
            return Ok(genesis.find_asset(symbol)?.0);
        }
        // An amount means nothing without its asset, so a transfer never has one guessed for it.
        let actions = || self.actions.iter().map(|numbered| &numbered.action);
        let pays = actions().any(DraftAction::has_amount);
        let first = actions().find(|action| action.implies_group() && !pays);
        Ok(admitting_group(genesis, &first.ok_or_else(needs_asset)?.build(genesis, None)?, None)?)
    }

    /// The request and the bytes to sign, as `/v1/prepare` gives them.
    pub fn to_sign(genesis: &Genesis, request: &Request) -> Value {
        json!({
            "request": BASE64_STANDARD.encode(codec::encode(request)),
            "message": BASE64_STANDARD.encode(request.message(genesis.id())),
            "ids": request.identified().map(|(id, _)| text(id)).collect::<Value>(),
            "asset": genesis[request.group].symbol,
            "admit_by": request.admit_by,
        })
    }

    pub fn arms_switch(&self) -> bool {
        self.actions.iter().any(|entry| matches!(entry.action, DraftAction::CancelAllAfter { .. }))
    }

    /// The request as made at the group's `time`, which may be as late as `at_most`. It has yet to cite
    /// any height.
    pub fn build(&self, genesis: &Genesis, (time, at_most): (Millis, Millis)) -> Result<Request> {
        let group = self.group(genesis)?;
        // Nothing shows that two drafts are one program's, unless they say so.
        let session = self.session.unwrap_or_else(|| Session { id: rand::random(), sequence: 0 });
        let stamp = Stamp { time, session: session.id, sequence: session.sequence };
        let ahead = genesis.timings.admit_within(VALID_FOR_MS);
        let admit_by = self.admit_by.unwrap_or(time.saturating_add(ahead));
        let signer = self.signer.filter(|signer| *signer != self.owner);
        let empty = Request::new(self.owner, group, admit_by, Vec::new());
        let (mut request, mut named) =
            (Request { signer, stamp: Some(stamp), ..empty }, Vec::new());
        for Numbered { client_id, first_tried, action: draft } in &self.actions {
            let action = draft.build(genesis, Some(group))?;
            let admitting = admitting_group(genesis, &action, Some(group))?;
            if admitting != group {
                let [this, other] = [admitting, group].map(|g| &genesis[g].symbol);
                let message = format!("an action for {this} cannot be in a request for {other}");
                return Err(Code::WrongGroup.because(message));
            }
            if client_id.is_some_and(|id| named.contains(&id)) {
                return Err(malformed("two actions have the same client id"));
            }
            named.extend(*client_id);
            let options = Options {
                client_id: *client_id,
                // A switch counts from its date, and the caller's clock may be wrong (O8).
                first_tried: match action {
                    Action::CancelAllAfter { after_ms: Some(_) } => Some(at_most),
                    _ => client_id.and(*first_tried),
                },
                full_size: draft.is_full_size()?,
                kept_size: draft.is_kept_size()?,
                quote: matches!(draft, DraftAction::Place { quote: true, .. }),
                all_assets: matches!(draft, DraftAction::CancelAllAfter { all_assets: true, .. }),
                memo: draft.memo()?,
                inherits: draft.inherited()?,
                ..Options::default()
            };
            if options.quote && !action.may_rest() {
                return Err(malformed("only a gtc or post_only order can be a quote"));
            }
            let extras = options.extras_for(&action);
            let (number, _) =
                harbourline_client::marked_number(&request, (&action, &options), rand::random());
            request.push(number, action, extras);
        }
        let fits = request.within_limits();
        fits.then_some(request).ok_or_else(|| malformed("a sweep must be a request's only action"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Extra, Limit, MarketId, fixture};
    use serde_json::{Value, json};

    fn build_at(time: Millis, fields: Value) -> std::result::Result<Request, Code> {
        let (genesis, opening) = fixture::small_network(3, 1, 0);
        let draft = crate::render::merge(json!({ "owner": opening.accounts[0] }), fields);
        let draft: Draft = serde_json::from_value(draft).map_err(|_| Code::Malformed)?;
        draft.build(&genesis, (time, time + 7)).map_err(|error| error.code)
    }

    fn build(asset: Option<&str>, actions: Value) -> std::result::Result<Request, Code> {
        build_at(1000, json!({ "asset": asset, "actions": actions }))
    }

    fn place(changes: Value) -> Value {
        let order =
            json!({"type": "place", "market": "a0/a1", "side": "buy", "price": "2.5", "size": "3"});
        crate::render::merge(order, changes)
    }

    #[test]
    fn an_id_cannot_be_guessed_from_its_draft() {
        let actions = json!([place(json!({ "client_id": "1" }))]);
        let draft = json!({ "admit_by": 9000, "actions": actions });
        let [first, again] = [(); 2].map(|()| build_at(1000, draft.clone()).unwrap().id_at(0));
        assert_ne!(first, again);
    }

    #[test]
    fn an_id_shows_whether_its_draft_had_a_client_id() {
        for _ in 0..64 {
            let named = place(json!({ "client_id": "1", "first_tried": 5, "quote": true }));
            let request = build(None, json!([named, place(json!({}))])).unwrap();
            assert_eq!(
                [0, 1].map(|at| harbourline_client::may_be_repeat(request.id_at(at))),
                [true, false]
            );
        }
    }

    #[test]
    fn drafts_share_a_session_only_if_they_name_it() {
        let stamp = |session: Value| {
            let draft = json!({ "session": session, "actions": [place(json!({}))] });
            build_at(1000, draft).unwrap().stamp.unwrap()
        };
        assert_ne!(stamp(Value::Null).session, stamp(Value::Null).session);
        let named = stamp(json!({ "id": 7, "sequence": 3 }));
        assert_eq!(named, Stamp { time: 1000, session: 7, sequence: 3 });
    }

    #[test]
    fn an_order_goes_to_the_group_that_pays() {
        let request =
            build(None, json!([place(json!({ "client_id": "7", "first_tried": 5 }))])).unwrap();
        let limit = Limit { market: MarketId(0), side: Side::Buy, price: 25, lots: 30 };
        let order =
            Order { limit, tif: TimeInForce::Gtc, expires_at: None, replaces: None, fee: None };
        assert_eq!((request.group, request.admit_by), (GroupId(1), 16_000));
        assert_eq!(request.actions[0].1, Action::Place(order));
        assert_eq!(request.extras, [(0, Extra::ClientId(7.into())), (0, Extra::FirstTried(5))]);
    }

    #[test]
    fn an_arming_is_dated_by_the_groups_time_and_not_by_its_callers() {
        for name in [Value::Null, json!("a")] {
            let arming = json!([{ "type": "cancel_all_after", "after_ms": 9, "first_tried": 5, "client_id": name }]);
            assert_eq!(build(Some("A0"), arming).unwrap().extras_of(0).first_tried(), Some(1007));
        }
    }

    #[test]
    fn only_a_transfer_takes_a_memo() {
        let to = fixture::trader_key(1).public();
        let pay = |memo| json!([{ "type": "transfer", "to": to, "amount": "1", "memo": memo }]);
        let extras = build(Some("A0"), pay("007")).unwrap().extras;
        assert_eq!(extras, [(0, Extra::Memo("007".parse().unwrap()))]);
        assert_eq!(build(Some("A0"), pay("a\nb")), Err(Code::Malformed));
        assert_eq!(build(None, json!([place(json!({ "memo": "007" }))])), Err(Code::Malformed));
    }

    #[test]
    fn nothing_is_rounded_guessed_or_ignored() {
        let pay =
            json!({ "type": "transfer", "to": fixture::trader_key(1).public(), "amount": "1" });
        let (buy, first) = (place(json!({})), place(json!({ "client_id": "1" })));
        for (asset, actions, code) in [
            (None, json!([place(json!({ "price": "2.55" }))]), Code::BadAmount),
            (None, json!([place(json!({ "size": 3 }))]), Code::Malformed),
            (None, json!([place(json!({ "tiff": "ioc" }))]), Code::Malformed),
            (None, json!([place(json!({ "market": "A9/A1" }))]), Code::UnknownMarket),
            (None, json!([buy, place(json!({ "side": "sell" }))]), Code::WrongGroup),
            (Some("A2"), json!([buy]), Code::WrongGroup),
            (None, json!([buy, pay]), Code::Malformed),
            (None, json!([first, first]), Code::Malformed),
            (None, json!([place(json!({ "client_id": "" }))]), Code::Malformed),
            (None, json!([place(json!({ "full_size": true }))]), Code::Malformed),
            (None, json!([place(json!({ "kept_size": true }))]), Code::Malformed),
            (None, json!([place(json!({ "quote": true, "tif": "ioc" }))]), Code::Malformed),
            (None, json!([]), Code::Malformed),
        ] {
            assert_eq!(build(asset, actions.clone()), Err(code), "{actions}");
        }
    }
}
