//! A drop copy knows each of an account's trades, but not the state of its orders.

use crate::message::{Message, time_text};
use crate::orders::side_code;
use crate::state::{Change, MOST_RETIRED, State};
use crate::tags::*;
use crate::wire::Wire;
use harbourline_client::{AccountCommit, OwnTrade};
use harbourline_types::{ActionId, Genesis, Header, Millis, Record, RecordRef};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

/// The OrderID and ClOrdID under which a session placed each of the ledger's orders. Clones share
/// them. A label is added before its order is sent, so it is there before any trade.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Labels(Arc<Mutex<HashMap<ActionId, (ActionId, String)>>>);

fn lock<T>(shared: &Mutex<T>) -> MutexGuard<'_, T> {
    shared.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Labels {
    fn lock(&self) -> MutexGuard<'_, HashMap<ActionId, (ActionId, String)>> {
        lock(&self.0)
    }

    pub fn add(&self, action: ActionId, order_id: ActionId, name: &str) {
        self.lock().insert(action, (order_id, name.into()));
    }

    pub fn remove(&self, action: ActionId) {
        self.lock().remove(&action);
    }
}

/// The ClOrdIDs that the ledger's orders had before reductions. Clones share them.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct FormerNames(Arc<Mutex<Renamings>>);

#[derive(Default, Serialize, Deserialize)]
struct Renamings {
    /// By the order, and the record of the reduction.
    until: BTreeMap<(ActionId, RecordRef), String>,
    oldest_first: VecDeque<(ActionId, RecordRef)>,
}

impl FormerNames {
    pub fn add(&self, order: ActionId, name: String, until: RecordRef) {
        let mut all = lock(&self.0);
        all.until.insert((order, until), name);
        all.oldest_first.push_back((order, until));
        if all.oldest_first.len() > MOST_RETIRED
            && let Some(oldest) = all.oldest_first.pop_front()
        {
            all.until.remove(&oldest);
        }
    }

    fn at(&self, order: ActionId, at: RecordRef) -> Option<String> {
        let all = lock(&self.0);
        let next = all.until.range((order, at)..).next();
        next.filter(|(key, _)| key.0 == order).map(|(_, name)| name.clone())
    }
}

/// What a drop copy knows of another session. Either may be ahead of the other in reading history.
#[derive(Clone)]
pub struct Names(Labels, FormerNames);

impl Names {
    pub fn of(state: &State) -> Names {
        Names(state.labels.clone(), state.former_names.clone())
    }

    /// A reduction has a label of its own until its session has read it.
    fn is_unread(&self, reduction: &ActionId) -> bool {
        self.0.lock().contains_key(reduction)
    }

    /// The OrderID and ClOrdID of `order` at the record `at`, which comes after the reduction `last`.
    fn at(
        &self,
        order: ActionId,
        last: Option<&ActionId>,
        at: RecordRef,
    ) -> Option<(ActionId, String)> {
        let labels = self.0.lock();
        let (id, name) = last.and_then(|it| labels.get(it)).or(labels.get(&order))?;
        Some((*id, self.1.at(order, at).unwrap_or_else(|| name.clone())))
    }
}

/// How long a reduction is kept in mind past its deadline, by when its session has stored what it has read.
const REDUCTION_KEPT_MS: Millis = 60_000;

pub fn forget_reductions(wire: &mut Wire, names: &[Names], now: Millis) {
    let is_over = |id: &ActionId| {
        id.admit_by + REDUCTION_KEPT_MS < now && !names.iter().any(|it| it.is_unread(id))
    };
    let over = wire.state.reductions.iter().filter(|it| is_over(it.1)).map(|it| *it.0);
    for order in Vec::from_iter(over) {
        wire.change(Change::ReducedBy(order, None));
    }
}

pub fn note_record(wire: &mut Wire, names: &[Names], record: &Record) {
    if let Record::Reduced(reduced) = record
        && names.iter().any(|it| it.is_unread(&reduced.id))
    {
        wire.change(Change::ReducedBy(reduced.order, Some(reduced.id)));
    }
}

/// The ids in the ExecutionReport of a fill of `order`, if this gateway placed that.
pub fn label(
    state: &State,
    names: &[Names],
    order: ActionId,
    at: RecordRef,
) -> Option<(ActionId, String)> {
    names.iter().find_map(|it| it.at(order, state.reductions.get(&order), at))
}

pub fn report(wire: &mut Wire, genesis: &Genesis, names: &[Names], commit: &AccountCommit) {
    let mut trades = commit.trades(genesis).into_iter().peekable();
    for (at, record) in commit.records() {
        note_record(wire, names, record);
        while let Some((_, trade)) = trades.next_if(|(of, _)| of == at) {
            let label = label(&wire.state, names, trade.order, *at);
            wire.report(capture(genesis, commit.proven.header(), &trade, label));
        }
    }
}

fn capture(
    genesis: &Genesis,
    header: &Header,
    trade: &OwnTrade,
    label: Option<(ActionId, String)>,
) -> Message {
    let asset = &genesis[header.group];
    let time = time_text(trade.time.unwrap_or(header.time));
    let (order_id, name) = label.unzip();
    let market = genesis.pair(trade.id.market);
    let scales = genesis.scales(market);
    Message::new(TRADE_CAPTURE_REPORT)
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
        .with(COMM_CURRENCY, &asset.symbol)
}
