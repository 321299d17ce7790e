//! Turns the account's certified history into reports. An action's answer only ever adds a refusal,
//! so each receipt, fill and close has one source, and is reported once.

use crate::entry::{OTHER, TOO_LATE, cancel_reject, mass_cancel_report};
use crate::message::{Message, time_text, wall_clock};
use crate::orders::{End, Order, Requested, side_code};
use crate::session::Wire;
use crate::state::{Change, Purpose};
use crate::tags::*;
use crate::trading::Trading;
use harbourline_client::{AccountCommit, Answer, Effect, Error, OwnTrade};
use harbourline_types::{ActionId, CloseCause, Escrowed, GroupId, Millis, Reason, Record};

/// How a ledger's order ended, if it did not fill.
struct Closure {
    end: End,
    why: String,
    time: Millis,
}

impl Trading {
    pub fn take_commit(&mut self, wire: &mut Wire, asset: GroupId, commit: &AccountCommit) {
        let time = commit.proven.header().time;
        for (_, record) in commit.records() {
            if let Record::Escrowed(receipt) = record {
                self.take_receipt(wire, receipt, time);
            }
        }
        for (_, trade) in commit.trades(&self.genesis) {
            match self.is_drop_copy() {
                true => wire.report(self.trade_capture(&trade, asset, time)),
                false => self.take_trade(wire, &trade, time),
            }
        }
        for (id, end, why) in commit.records().filter_map(|(_, record)| closure_in(record)) {
            if let Some(order) = wire.state.holding(id) {
                self.end_part(wire, order, id, Closure { end, why, time });
            }
        }
        wire.change(Change::Cursor(asset, commit.change.sequence));
    }

    fn take_receipt(&self, wire: &mut Wire, receipt: &Escrowed, time: Millis) {
        let Some(mut order) = wire.state.holding(receipt.id) else { return };
        let replaces = order.change.take_if(|change| change.action() == receipt.id);
        let exec_type = if replaces.is_some() { '5' } else { '0' };
        if let Some(Requested::Replacement(id, terms)) = replaces {
            order.parts.push((id, receipt.offer.unwrap_or(terms.limit).lots));
            order.previous = Some(std::mem::replace(&mut order.terms, terms).name);
        }
        order.is_escrowed = true;
        wire.report(order.report(&self.genesis, exec_type, &format!("N-{}", receipt.id), time));
        wire.change(Change::Order(order.into()));
    }

    fn take_trade(&self, wire: &mut Wire, trade: &OwnTrade, time: Millis) {
        let Some(mut order) = wire.state.holding(trade.order) else { return };
        order.filled += trade.lots;
        order.value += u128::from(trade.price) * u128::from(trade.lots);
        let report = order.report(&self.genesis, 'F', &trade.id.to_string(), time);
        let liquidity = if trade.is_taker { 2 } else { 1 };
        wire.report(self.with_last(report, trade).with(LAST_LIQUIDITY_IND, liquidity));
        let part = order.parts.iter_mut().find(|part| part.0 == trade.order);
        let left = part.map(|part| {
            part.1 = part.1.saturating_sub(trade.lots);
            part.1
        });
        if left != Some(0) {
            return wire.change(Change::Order(order.into()));
        }
        let why = "a fill that its replacement had counted was aborted".into();
        self.end_part(wire, order, trade.order, Closure { end: End::Canceled, why, time });
    }

    /// An order ends with its last part, unless a replacement may yet give it another.
    fn end_part(&self, wire: &mut Wire, mut order: Order, part: ActionId, closure: Closure) {
        order.parts.retain(|(id, _)| *id != part);
        if order.parts.is_empty() && !matches!(order.change, Some(Requested::Replacement(..))) {
            let end = if order.leaves() == 0 { End::Filled } else { closure.end };
            let cancel = order.change.take();
            order.end = Some(end);
            let (granted, late) =
                if end == End::Canceled { (cancel, None) } else { (None, cancel) };
            let asked = |cancel: &Requested| *cancel.name() != order.terms.name;
            let (granted, late) = (granted.filter(asked), late.filter(asked));
            granted.iter().for_each(|cancel| order.rename(cancel.name().clone()));
            if end != End::Filled {
                let id = format!("E-{}", order.id);
                let report = order.report(&self.genesis, order.status(), &id, closure.time);
                wire.report(report.with(TEXT, closure.why));
            }
            late.iter()
                .for_each(|late| refuse(wire, &order, late, TOO_LATE, "the order has ended"));
        }
        wire.change(Change::Order(order.into()));
    }

    pub fn take_outcome(&mut self, wire: &mut Wire, id: ActionId, outcome: Result<Answer, Error>) {
        let Some(call) = wire.state.calls.get(&id).cloned() else { return };
        wire.change(Change::Call(id, None));
        match (call.purpose, outcome) {
            (Purpose::MassCancel(name), outcome) => take_mass_cancel(wire, name, outcome),
            (Purpose::Order(_), Err(error)) => self.take_failure(wire, id, &error),
            (Purpose::Order(_), Ok(_)) => {}
        }
    }

    /// The action is certain to have filled nothing.
    fn take_failure(&self, wire: &mut Wire, id: ActionId, error: &Error) {
        use Reason::{CancelledFirst, NotEnoughOffered, NothingToReplace, Stopped};
        let Some(mut order) = wire.state.holding(id) else { return };
        let reason = if let Error::Refused { reason, .. } = error { Some(*reason) } else { None };
        let was_cancelled = matches!(reason, Some(CancelledFirst | NotEnoughOffered | Stopped));
        let end = if was_cancelled || order.is_escrowed { End::Canceled } else { End::Rejected };
        let why = error.to_string();
        if let Some(change) = order.change.take_if(|change| change.action() == id) {
            let code = if reason == Some(NothingToReplace) { TOO_LATE } else { OTHER };
            if *change.name() != order.terms.name {
                refuse(wire, &order, &change, code, &why);
            }
        }
        self.end_part(wire, order, id, Closure { end, why, time: wall_clock() });
    }

    fn with_last(&self, report: Message, trade: &OwnTrade) -> Message {
        let scales = self.genesis.scales(&self.genesis.markets[trade.id.market.index()]);
        let (size, price) = (scales.size.format(trade.lots), scales.price.format(trade.price));
        report.with(LAST_QTY, size).with(LAST_PX, price)
    }

    /// A drop copy knows a trade, but not the state of an order that was placed elsewhere.
    fn trade_capture(&self, trade: &OwnTrade, paid_in: GroupId, time: Millis) -> Message {
        let (asset, time) = (&self.genesis.assets[paid_in.index()], time_text(time));
        let report = Message::new(TRADE_CAPTURE_REPORT)
            .with(TRADE_REPORT_ID, trade.id)
            .with(EXEC_ID, trade.id)
            .with(PREVIOUSLY_REPORTED, 'N')
            .with(SYMBOL, &self.genesis.markets[trade.id.market.index()].name);
        (self.with_last(report, trade))
            .with_any(TRADE_DATE, time.split('-').next())
            .with(TRANSACT_TIME, &time)
            .with(NO_SIDES, 1)
            .with(SIDE, side_code(trade.side))
            .with(ORDER_ID, trade.order)
            .with_any(COMMISSION, trade.fee.map(|fee| asset.scale().format(fee)))
            .with(COMM_TYPE, 3)
            .with(COMM_CURRENCY, &asset.symbol)
    }
}

fn closure_in(record: &Record) -> Option<(ActionId, End, String)> {
    let unfilled = |id| Some((id, End::Canceled, "the rest did not fill".into()));
    match record {
        Record::Closed(closed) => {
            let end =
                if closed.cause == CloseCause::Expired { End::Expired } else { End::Canceled };
            Some((closed.order, end, closed.cause.to_string()))
        }
        Record::Completed(completed) if completed.resting == 0 => unfilled(completed.id),
        Record::Released { order, .. } => unfilled(*order),
        _ => None,
    }
}

fn refuse(wire: &mut Wire, order: &Order, change: &Requested, reason: u8, text: &str) {
    let (names, is_cancel) =
        ((&**change.name(), &*order.terms.name), matches!(change, Requested::Cancel(..)));
    wire.report(cancel_reject(Some(order), names, is_cancel, (reason, text)));
}

fn take_mass_cancel(wire: &mut Wire, name: String, outcome: Result<Answer, Error>) {
    let Some(mut all) = wire.state.mass_cancels.get(&name).cloned() else { return };
    match outcome.map(|answer| answer.facts.effect) {
        Ok(Effect::Acknowledged { closed }) => all.closed += u64::from(closed),
        Ok(_) => {}
        Err(error) => all.failure = Some(error.to_string()),
    }
    all.groups_left -= 1;
    if all.groups_left == 0 {
        wire.report(mass_cancel_report(&name, &all));
    }
    wire.change(Change::MassCancel(name, Some(all).filter(|all| all.groups_left > 0)));
}
