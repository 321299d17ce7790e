//! A drop copy knows each of an account's trades, but not the state of its orders.

use crate::message::{Message, time_text};
use crate::orders::side_code;
use crate::tags::*;
use crate::wire::Wire;
use harbourline_client::AccountCommit;
use harbourline_types::{ActionId, Genesis};
use serde::{Deserialize, Serialize};
use std::collections::HashMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The OrderID and ClOrdID under which a session placed each of the ledger's orders. Clones share
/// them. A label is added before its order is sent, so it is there before any trade.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Labels(Arc<Mutex<HashMap<ActionId, (ActionId, String)>>>);

impl Labels {
    fn lock(&self) -> MutexGuard<'_, HashMap<ActionId, (ActionId, String)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn add(&self, action: ActionId, order_id: ActionId, name: &str) {
        self.lock().insert(action, (order_id, name.into()));
    }

    pub fn remove(&self, action: ActionId) {
        self.lock().remove(&action);
    }
}

pub fn report(wire: &mut Wire, genesis: &Genesis, labels: &[Labels], commit: &AccountCommit) {
    let header = commit.proven.header();
    let asset = &genesis[header.group];
    for (_, trade) in commit.trades(genesis) {
        let label = labels.iter().find_map(|labels| labels.lock().get(&trade.order).cloned());
        let time = time_text(trade.time.unwrap_or(header.time));
        let (order_id, name) = label.unzip();
        let market = genesis.pair(trade.id.market);
        let scales = genesis.scales(market);
        let report = Message::new(TRADE_CAPTURE_REPORT)
            .with(TRADE_REPORT_ID, trade.id)
            .with(EXEC_ID, trade.id)
            .with(PREVIOUSLY_REPORTED, 'N')
            .with(SYMBOL, genesis.market_name(trade.id.market).unwrap_or_default())
            .with(LAST_QTY, scales.size.format(trade.lots))
            .with(LAST_PX, scales.price.format(trade.price))
            .with_any(TRADE_DATE, time.split('-').next())
            .with(TRANSACT_TIME, &time)
            .with(NO_SIDES, 1)
            .with(SIDE, side_code(trade.side))
            .with(ORDER_ID, order_id.unwrap_or(trade.order))
            .with(SECONDARY_ORDER_ID, trade.order)
            .with_any(CL_ORD_ID, name)
            .with_any(COMMISSION, trade.fee.map(|fee| asset.scale().format(fee)))
            .with(COMM_TYPE, 3)
            .with(COMM_CURRENCY, &asset.symbol);
        wire.report(report);
    }
}
