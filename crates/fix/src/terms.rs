//! What a request asks for. Each of its fields is honoured, or it is refused with that tag named.

use crate::dictionary::DICTIONARY;
use crate::message::{Defect, Flaw, LONGEST_ECHO, Message};
use crate::tags::*;
use harbourline_client::pricing::{self, MarketOrder, Quantity, Unpriced};
use harbourline_types::{Account, Genesis, Limit, MarketId, Millis, Side, Ticks, TimeInForce};
use serde::{Deserialize, Serialize};
use std::fmt::Display;

/// Fields that ask for nothing. Every order is handled by a program, so HandlInst is one.
const REMARKS: [u32; 5] = [TRANSACT_TIME, TEXT, ENCODED_TEXT_LEN, ENCODED_TEXT, HANDL_INST];
/// The gateway passes nothing on to a third party, and acts for none.
const THIRD_PARTIES: [u32; 2] = [ON_BEHALF_OF_COMP_ID, DELIVER_TO_COMP_ID];
/// The fields that say which order is meant.
pub const NAMING: [u32; 6] = [CL_ORD_ID, ORIG_CL_ORD_ID, ORDER_ID, ACCOUNT, SYMBOL, SIDE];
const TERMS: [u32; 6] = [ORDER_QTY, ORD_TYPE, PRICE, TIME_IN_FORCE, EXPIRE_TIME, EXEC_INST];
const AT_MARKET: [u32; 6] =
    [ORDER_QTY, CASH_ORDER_QTY, ORD_TYPE, TIME_IN_FORCE, PEG_OFFSET_VALUE, PEG_OFFSET_TYPE];

/// What a NewOrderSingle or a replacement asks for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    pub name: String,
    pub limit: Limit,
    pub tif: TimeInForce,
    pub expires_at: Option<Millis>,
    /// The session's account, as the request wrote it.
    pub account: Option<String>,
}

/// Why a well-formed request is turned down. Each kind of answer has its own codes for these.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Cause {
    UnknownSymbol,
    UnknownOrder,
    UnknownAccount,
    Duplicate,
    Stale,
    Unsupported,
    Quantity,
    Funds,
    TooLate,
    AlreadyPending,
    MassCancelFailed,
    Other,
}

#[derive(Debug)]
pub struct Refusal {
    pub cause: Cause,
    pub text: String,
}

impl Cause {
    pub fn because(self, text: impl Display) -> Refusal {
        Refusal { cause: self, text: text.to_string() }
    }

    pub fn at(self, tag: u32, text: impl Display) -> Refusal {
        self.because(format_args!("tag {tag}: {text}"))
    }

    pub fn ord_rej_reason(self) -> u8 {
        match self {
            Cause::UnknownSymbol => 1,
            Cause::Funds => 3,
            Cause::TooLate => 4,
            Cause::UnknownOrder => 5,
            Cause::Duplicate => 6,
            Cause::Stale => 8,
            Cause::Unsupported => 11,
            Cause::Quantity => 13,
            Cause::UnknownAccount => 15,
            _ => 99,
        }
    }

    pub fn cxl_rej_reason(self) -> u8 {
        match self {
            Cause::TooLate => 0,
            Cause::UnknownOrder => 1,
            Cause::AlreadyPending => 3,
            Cause::MassCancelFailed => 4,
            Cause::Duplicate => 6,
            _ => 99,
        }
    }

    /// FIX 4.4 makes this field one character, so engines reject its own value for Other, 99.
    pub fn mass_cancel_reject_reason(self) -> u8 {
        if self == Cause::UnknownSymbol { 1 } else { 0 }
    }
}

/// Refuses a request that has a field in none of the lists.
pub fn allow_only(request: &Message, lists: &[&[u32]]) -> Result<(), Refusal> {
    let is_allowed = |tag: &u32| {
        lists.iter().any(|list| list.contains(tag))
            || REMARKS.contains(tag)
            || (DICTIONARY.is_in_envelope(*tag) && !THIRD_PARTIES.contains(tag))
    };
    let stray = request.fields.iter().map(|field| field.0).find(|tag| !is_allowed(tag));
    stray.map_or(Ok(()), |tag| Err(Cause::Unsupported.at(tag, "this field is not supported")))
}

/// Rejects a request with a field that is too long for its reports to repeat.
pub fn check_lengths(request: &Message) -> Result<(), Flaw> {
    let may_be_long = |tag| {
        [TEXT, ENCODED_TEXT].contains(&tag) || tag != MSG_SEQ_NUM && DICTIONARY.is_in_envelope(tag)
    };
    let long = request.fields.iter().find(|it| it.1.len() > LONGEST_ECHO && !may_be_long(it.0));
    long.map_or(Ok(()), |(tag, _)| Err(Defect::OutOfRange.at(*tag)))
}

/// The request's Account, which must be the session's.
pub fn account(request: &Message, own: Account) -> Result<Option<&str>, Refusal> {
    match request.get(ACCOUNT) {
        Some(text) if text.parse().ok() != Some(own) => {
            Err(Cause::UnknownAccount.at(ACCOUNT, format_args!("this session trades for {own}")))
        }
        text => Ok(text),
    }
}

pub fn side(request: &Message) -> Result<Side, Refusal> {
    match request.get(SIDE) {
        Some("1") => Ok(Side::Buy),
        Some("2") => Ok(Side::Sell),
        _ => Err(Cause::Unsupported.at(SIDE, "Side must be 1 or 2")),
    }
}

pub fn market(genesis: &Genesis, request: &Message) -> Result<MarketId, Refusal> {
    let found = genesis.find_market(request.get(SYMBOL).unwrap_or_default());
    found.map(|(id, _)| id).map_err(|error| Cause::UnknownSymbol.at(SYMBOL, error))
}

/// Whether the request gives the name that `market` shares with its successors.
pub fn has_symbol_of(genesis: &Genesis, request: &Message, market: MarketId) -> bool {
    let both = genesis.market_name(market).zip(request.get(SYMBOL));
    both.is_some_and(|(name, symbol)| name.to_uppercase() == symbol.trim().to_uppercase())
}

/// The limit for an OrderQty and a Price.
fn limit(
    genesis: &Genesis,
    (market, side): (MarketId, Side),
    [size, price]: [Option<&str>; 2],
) -> Result<Limit, Refusal> {
    let scales = genesis.scales(genesis.pair(market));
    let fields = [
        (ORDER_QTY, size, scales.size, Cause::Quantity),
        (PRICE, price, scales.price, Cause::Other),
    ];
    let [lots, price] =
        fields.map(|(tag, text, scale, cause)| match text.map(|it| scale.parse(it)) {
            None => Err(cause.at(tag, "it is missing")),
            Some(Ok(0)) => Err(cause.at(tag, "it must be above 0")),
            Some(steps) => steps.map_err(|error| cause.at(tag, error)),
        });
    Ok(Limit { market, side, lots: lots?, price: price? })
}

impl Terms {
    /// A replacement is in its order's market, which is then `known`.
    pub fn read(
        genesis: &Genesis,
        own: Account,
        request: &Message,
        known: Option<MarketId>,
    ) -> Result<Terms, Refusal> {
        allow_only(request, &[&NAMING, &TERMS])?;
        if request.get(ORD_TYPE) != Some("2") {
            let text = "it must be 2, or for a new order 1";
            return Err(Cause::Unsupported.at(ORD_TYPE, text));
        }
        let market = known.map_or_else(|| market(genesis, request), Ok)?;
        Ok(Terms {
            name: request.get(CL_ORD_ID).unwrap_or_default().into(),
            limit: limit(
                genesis,
                (market, side(request)?),
                [ORDER_QTY, PRICE].map(|it| request.get(it)),
            )?,
            tif: time_in_force(request)?,
            expires_at: request.time(EXPIRE_TIME),
            account: account(request, own)?.map(String::from),
        })
    }

    /// A market order, as the IOC or FOK that stands for it. `best` gives the price that faces it.
    pub fn at_market(
        genesis: &Genesis,
        own: Account,
        request: &Message,
        best: impl FnOnce(MarketId, Side) -> Result<Ticks, Refusal>,
    ) -> Result<Terms, Refusal> {
        allow_only(request, &[&NAMING, &AT_MARKET])?;
        let (market, side) = (market(genesis, request)?, side(request)?);
        let (pair, account) = (genesis.pair(market), account(request, own)?.map(String::from));
        let count = |tag, scale: harbourline_types::Scale, text| match scale.parse(text) {
            Ok(0) => Err(Cause::Quantity.at(tag, "it must be above 0")),
            steps => steps.map_err(|error| Cause::Quantity.at(tag, error)),
        };
        let quantity = match (request.get(ORDER_QTY), request.get(CASH_ORDER_QTY)) {
            (Some(size), None) => {
                Quantity::Size(count(ORDER_QTY, genesis.scales(pair).size, size)?)
            }
            (None, Some(cost)) => {
                Quantity::Cost(count(CASH_ORDER_QTY, genesis[pair.quote].scale(), cost)?)
            }
            _ => return Err(Cause::Quantity.at(ORDER_QTY, "give either it or CashOrderQty")),
        };
        let tif = match request.get(TIME_IN_FORCE) {
            None | Some("0" | "3") => TimeInForce::Ioc,
            Some("4") => TimeInForce::Fok,
            _ => return Err(Cause::Unsupported.at(TIME_IN_FORCE, "a market order never rests")),
        };
        let slippage = match (request.get(PEG_OFFSET_VALUE), request.get(PEG_OFFSET_TYPE)) {
            (None, None) => pricing::SLIPPAGE,
            (Some(points), Some("1")) => points.parse().map_or(f64::NAN, |it: f64| it / 1e4),
            _ => {
                let text = "a slippage is a PegOffsetValue with PegOffsetType 1, for basis points";
                return Err(Cause::Unsupported.at(PEG_OFFSET_TYPE, text));
            }
        };
        let order = MarketOrder { market, side, quantity, slippage, fee: None };
        let limit = |best| {
            order.limit(pair, best).map_err(|why| match why {
                Unpriced::Slippage => {
                    Cause::Other.at(PEG_OFFSET_VALUE, "it must be from 0 to 5000")
                }
                why => Cause::Quantity.at(CASH_ORDER_QTY, why),
            })
        };
        // What no price could mend is told without a read.
        let limit = limit(None).and_then(|_| limit(Some(best(market, side)?)))?;
        let name = request.get(CL_ORD_ID).unwrap_or_default().into();
        Ok(Terms { name, limit, tif, expires_at: None, account })
    }

    /// The same size and price, in the steps of another market.
    pub fn moved_to(&self, genesis: &Genesis, market: MarketId) -> Result<Terms, Refusal> {
        let (old, scales) = (self.limit, genesis.scales(genesis.pair(self.limit.market)));
        let (size, price) = (scales.size.format(old.lots), scales.price.format(old.price));
        let limit = limit(genesis, (market, old.side), [Some(&size), Some(&price)])?;
        Ok(Terms { limit, ..self.clone() })
    }

    pub fn is_immediate(&self) -> bool {
        matches!(self.tif, TimeInForce::Ioc | TimeInForce::Fok)
    }
}

fn time_in_force(request: &Message) -> Result<TimeInForce, Refusal> {
    let lasts = request.get(TIME_IN_FORCE).unwrap_or("1");
    let tif = match lasts {
        "0" | "1" | "6" => TimeInForce::Gtc,
        "3" => TimeInForce::Ioc,
        "4" => TimeInForce::Fok,
        _ => return Err(Cause::Unsupported.at(TIME_IN_FORCE, "it must be 0, 1, 3, 4 or 6")),
    };
    if (lasts == "6") != request.get(EXPIRE_TIME).is_some() {
        return Err(Cause::Other.at(EXPIRE_TIME, "TimeInForce 6 and ExpireTime go together"));
    }
    match (tif, request.get(EXEC_INST)) {
        (_, None) => Ok(tif),
        (TimeInForce::Gtc, Some("6")) => Ok(TimeInForce::PostOnly),
        _ => Err(Cause::Unsupported.at(EXEC_INST, "only 6 is supported, on an order that rests")),
    }
}
