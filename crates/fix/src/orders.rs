//! An order as FIX sees it: one OrderID and one CumQty, through any number of replacements.

use crate::message::{Message, time_text};
use crate::tags::*;
use crate::terms::Terms;
use harbourline_types::{ActionId, Genesis, Lots, MarketScales, Millis, Side, Ticks, TimeInForce};
use serde::{Deserialize, Serialize};

/// Digits that AvgPx has beyond a whole tick.
const AVERAGE_DIGITS: u32 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    /// Its key in the session's state.
    pub number: u64,
    /// The OrderID, which is the id of its first action. It has none until that is signed.
    pub id: Option<ActionId>,
    pub terms: Terms,
    /// The ledger's orders that may still fill under `terms`, newest last, each with its open size.
    pub parts: Vec<(ActionId, Lots)>,
    pub is_escrowed: bool,
    pub filled: Lots,
    /// The sum of its trades' prices times their sizes.
    pub value: u128,
    /// Size that the ledger counts against a replacement, though its fills were aborted (O3).
    pub aborted: Lots,
    pub replacement: Option<Replacement>,
    pub cancel: Option<Cancel>,
    pub end: Option<End>,
}

/// A replacement that is under way. It is reported once the old order can fill no more.
#[derive(Clone, Serialize, Deserialize)]
pub struct Replacement {
    pub terms: Terms,
    pub id: Option<ActionId>,
    /// The size that its receipt gives it. Zero while it waits for that, with the old order closing.
    pub escrowed: Option<Lots>,
    /// What it has done since, which is reported after it.
    pub held: Vec<Execution>,
    /// Whether the client has been told that it is pending.
    pub is_announced: bool,
}

/// A cancel that is under way.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cancel {
    /// It has no ClOrdID if it is the gateway's own.
    pub name: Option<String>,
    pub is_announced: bool,
}

/// What history shows of one of the ledger's orders, after its receipt.
#[derive(Clone, Serialize, Deserialize)]
pub enum Execution {
    Fill { id: String, price: Ticks, lots: Lots, is_taker: bool, time: Millis },
    Close { end: End, why: String, time: Millis },
}

/// The values of OrdStatus.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[repr(u8)]
pub enum End {
    Filled = b'2',
    Canceled = b'4',
    Rejected = b'8',
    Expired = b'C',
}

/// Each is a value of both OrdStatus and ExecType.
pub const PENDING_NEW: char = 'A';
pub const PENDING_CANCEL: char = '6';
pub const PENDING_REPLACE: char = 'E';

impl Replacement {
    pub fn new(terms: Terms) -> Replacement {
        Replacement { terms, id: None, escrowed: None, held: Vec::new(), is_announced: false }
    }

    pub fn awaits_receipt(&self) -> bool {
        self.escrowed.unwrap_or(0) == 0
    }
}

impl Order {
    pub fn new(number: u64, terms: Terms) -> Order {
        Order {
            number,
            id: None,
            terms,
            parts: Vec::new(),
            is_escrowed: false,
            filled: 0,
            value: 0,
            aborted: 0,
            replacement: None,
            cancel: None,
            end: None,
        }
    }

    /// The ledger's orders whose history concerns it.
    pub fn actions(&self) -> impl Iterator<Item = ActionId> {
        self.parts.iter().map(|part| part.0).chain(self.replacement.iter().filter_map(|it| it.id))
    }

    /// The ClOrdIDs that stand for something that is not over.
    pub fn live_names(&self) -> impl Iterator<Item = &String> {
        let own = Some(&self.terms.name).filter(|_| self.end.is_none());
        let replacement = self.replacement.iter().map(|it| &it.terms.name);
        replacement.chain(self.cancel.iter().flat_map(|it| &it.name)).chain(own)
    }

    /// The replacement, if this is its action.
    pub fn replacement_by(&mut self, action: ActionId) -> Option<&mut Replacement> {
        self.replacement.as_mut().filter(|it| it.id == Some(action))
    }

    pub fn order_id(&self) -> String {
        self.id.map_or("NONE".into(), |id| id.to_string())
    }

    pub fn leaves(&self) -> Lots {
        if self.end.is_some() { 0 } else { self.terms.limit.lots.saturating_sub(self.filled) }
    }

    pub fn status(&self) -> char {
        match self.end {
            Some(end) => char::from(end as u8),
            None if self.cancel.as_ref().is_some_and(|it| it.is_announced) => PENDING_CANCEL,
            None if self.replacement.as_ref().is_some_and(|it| it.is_announced) => PENDING_REPLACE,
            None if self.leaves() == 0 => '2',
            None if self.filled > 0 => '1',
            None if self.is_escrowed => '0',
            None => PENDING_NEW,
        }
    }

    /// An ExecutionReport of the order as it now stands.
    pub fn report(
        &self,
        genesis: &Genesis,
        exec_type: char,
        exec_id: &str,
        time: Millis,
    ) -> Message {
        let Terms { name, limit, tif, expires_at, account } = &self.terms;
        let market = genesis.pair(limit.market);
        let scales = genesis.scales(market);
        let tif_code = match (tif, expires_at) {
            (TimeInForce::Ioc, _) => 3,
            (TimeInForce::Fok, _) => 4,
            (_, Some(_)) => 6,
            (_, None) => 1,
        };
        Message::new(EXECUTION_REPORT)
            .with(ORDER_ID, self.order_id())
            .with_any(SECONDARY_ORDER_ID, self.parts.last().map(|newest| newest.0))
            .with(CL_ORD_ID, name)
            .with(EXEC_ID, exec_id)
            .with(EXEC_TYPE, exec_type)
            .with(ORD_STATUS, self.status())
            .with_any(ACCOUNT, account.as_ref())
            .with(SYMBOL, genesis.market_name(limit.market).unwrap_or_default())
            .with(SIDE, side_code(limit.side))
            .with(ORDER_QTY, scales.size.format(limit.lots))
            .with(ORD_TYPE, 2)
            .with(PRICE, scales.price.format(limit.price))
            .with(TIME_IN_FORCE, tif_code)
            .with_any(EXPIRE_TIME, expires_at.map(time_text))
            .with_any(EXEC_INST, (*tif == TimeInForce::PostOnly).then_some(6))
            .with(LEAVES_QTY, scales.size.format(self.leaves()))
            .with(CUM_QTY, scales.size.format(self.filled))
            .with(AVG_PX, self.average(&scales))
            .with(TRANSACT_TIME, time_text(time))
    }

    /// Rounded down.
    fn average(&self, scales: &MarketScales) -> String {
        let finer = self.value.checked_mul(10u128.pow(AVERAGE_DIGITS));
        let Some(finer) = finer.and_then(|value| value.checked_div(self.filled.into())) else {
            return scales.price.format_wide(self.value / u128::from(self.filled.max(1)));
        };
        let text = scales.price.format_wide(finer);
        let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
        let whole = format!("{whole:0>width$}", width = AVERAGE_DIGITS as usize + 1);
        let (whole, moved) = whole.split_at(whole.len() - AVERAGE_DIGITS as usize);
        format!("{whole}.{moved}{fraction}").trim_end_matches('0').trim_end_matches('.').into()
    }
}

pub fn side_code(side: Side) -> u8 {
    if side == Side::Buy { 1 } else { 2 }
}
