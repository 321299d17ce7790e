//! An order as FIX sees it: one OrderID and one CumQty, through any number of replacements.

use crate::message::{Message, time_text};
use crate::tags::*;
use harbourline_types::{ActionId, Genesis, Limit, Lots, MarketScales, Millis, Side, TimeInForce};
use serde::{Deserialize, Serialize};

/// Digits that AvgPx has beyond a whole tick.
const AVERAGE_DIGITS: u32 = 8;

#[derive(Clone, Serialize, Deserialize)]
pub struct Order {
    pub id: ActionId,
    pub terms: Terms,
    /// The ClOrdID before the present one.
    pub previous: Option<String>,
    /// The ledger's orders that may still fill, newest last, each with its open size.
    pub parts: Vec<(ActionId, Lots)>,
    pub is_escrowed: bool,
    pub filled: Lots,
    /// The sum of its trades' prices times their sizes.
    pub value: u128,
    pub change: Option<Requested>,
    pub end: Option<End>,
}

/// What a NewOrderSingle or a replacement asks for.
#[derive(Clone, Serialize, Deserialize)]
pub struct Terms {
    pub name: String,
    pub limit: Limit,
    pub tif: TimeInForce,
    pub expires_at: Option<Millis>,
}

/// A cancel or a replacement that is under way.
#[derive(Clone, Serialize, Deserialize)]
pub enum Requested {
    Cancel(ActionId, String),
    Replacement(ActionId, Terms),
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

impl Requested {
    pub fn action(&self) -> ActionId {
        let (Requested::Cancel(id, _) | Requested::Replacement(id, _)) = self;
        *id
    }

    pub fn name(&self) -> &String {
        let (Requested::Cancel(_, name) | Requested::Replacement(_, Terms { name, .. })) = self;
        name
    }
}

impl Order {
    pub fn new(id: ActionId, terms: Terms) -> Order {
        let parts = vec![(id, terms.limit.lots)];
        let (previous, change, end) = (None, None, None);
        Order { id, terms, previous, parts, is_escrowed: false, filled: 0, value: 0, change, end }
    }

    pub fn actions(&self) -> impl Iterator<Item = ActionId> {
        self.parts.iter().map(|part| part.0).chain(self.change.iter().map(Requested::action))
    }

    pub fn names(&self) -> impl Iterator<Item = &String> {
        let changing = self.change.iter().map(Requested::name);
        changing.chain(&self.previous).chain([&self.terms.name])
    }

    pub fn rename(&mut self, name: String) {
        self.previous = Some(std::mem::replace(&mut self.terms.name, name));
    }

    pub fn leaves(&self) -> Lots {
        if self.end.is_some() { 0 } else { self.terms.limit.lots.saturating_sub(self.filled) }
    }

    pub fn status(&self) -> char {
        match self.end {
            Some(end) => char::from(end as u8),
            None if self.leaves() == 0 => '2',
            None if self.filled > 0 => '1',
            None if self.is_escrowed => '0',
            None => 'A',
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
        let Terms { name, limit, tif, expires_at } = &self.terms;
        let market = &genesis.markets[limit.market.index()];
        let scales = genesis.scales(market);
        let tif_code = match (tif, expires_at) {
            (TimeInForce::Ioc, _) => 3,
            (TimeInForce::Fok, _) => 4,
            (_, Some(_)) => 6,
            (_, None) => 1,
        };
        Message::new(EXECUTION_REPORT)
            .with(ORDER_ID, self.id)
            .with(CL_ORD_ID, name)
            .with_any(ORIG_CL_ORD_ID, self.previous.as_ref().filter(|_| "45".contains(exec_type)))
            .with(EXEC_ID, exec_id)
            .with(EXEC_TYPE, exec_type)
            .with(ORD_STATUS, self.status())
            .with(SYMBOL, &market.name)
            .with(SIDE, side_code(limit.side))
            .with(ORDER_QTY, scales.size.format(limit.lots))
            .with(ORD_TYPE, 2)
            .with(PRICE, scales.price.format(limit.price))
            .with(TIME_IN_FORCE, tif_code)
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
