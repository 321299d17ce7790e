//! Turns the account's certified history into reports. An action's answer only ever adds a refusal,
//! so each receipt, fill and close has one source, and is reported once.

use crate::calls::Failure;
use crate::last_change::note_cause;
use crate::message::{Message, wall_clock};
use crate::orders::{
    End, Execution, Order, PENDING_CANCEL, PENDING_NEW, PENDING_REPLACE, Replacement,
};
use crate::state::Change;
use crate::tags::*;
use crate::terms::{Cause, Refusal};
use crate::trading::Trading;
use crate::wire::Wire;
use harbourline_client::{AccountCommit, OwnTrade};
use harbourline_console::remark;
use harbourline_types::{
    ActionId, CloseCause, Completed, Escrowed, Millis, Reason, Record, RecordRef,
};

/// The ExecRestatementReason for an order that has less size than was asked for.
pub const PARTIAL_DECLINE: u8 = 5;

impl Trading {
    pub fn take_commit(&mut self, wire: &mut Wire, commit: &AccountCommit) {
        let time = commit.proven.header().time;
        let mut trades = commit.trades(&self.genesis).into_iter().peekable();
        for (at, record) in commit.records() {
            self.take_record(wire, record, (*at, time));
            while let Some((_, trade)) = trades.next_if(|(of, _)| of == at) {
                let OwnTrade { id, order, price, lots, is_taker, .. } = trade;
                let time = trade.time.unwrap_or(time);
                let fill = Execution::Fill { id: id.to_string(), price, lots, is_taker, time };
                self.take_execution(wire, order, fill);
            }
        }
    }

    pub fn take_record(
        &mut self,
        wire: &mut Wire,
        record: &Record,
        (at, time): (RecordRef, Millis),
    ) {
        let (unfilled, reason) = match record {
            Record::Escrowed(receipt) => return self.take_receipt(wire, receipt, time),
            Record::Reduced(reduced) => return self.take_reduction(wire, reduced, (at, time)),
            Record::Closed(closed) => {
                if closed.cause == CloseCause::CancelAll {
                    self.note_swept(wire, (closed.order, true), (at, time));
                }
                let end =
                    if closed.cause == CloseCause::Expired { End::Expired } else { End::Canceled };
                let close = Execution::Close { end, why: closed.cause.to_string(), time };
                let Some(mut order) = wire.state.holding(closed.order) else { return };
                let was_never_new = wire.state.arriving.contains(&order.number);
                if closed.cause == CloseCause::WouldTake && was_never_new && closed.filled == 0 {
                    let why = Cause::Other.because(Reason::WouldTake);
                    return self.end(wire, order, (End::Rejected, why), time);
                }
                // The receipt of the order's own replacement comes next, and says more.
                let is_awaited = |it: &Replacement| it.id.is_some() && it.awaits_receipt();
                if closed.cause == CloseCause::Replaced
                    && order.replacement.as_ref().is_some_and(is_awaited)
                {
                    order.parts.retain(|part| part.0 != closed.order);
                    return wire.change(Change::Order(order.into()));
                }
                note_cause(wire, order, closed.cause, time);
                return self.take_execution(wire, closed.order, close);
            }
            Record::Closing { order, cause: CloseCause::CancelAll, .. } => {
                return self.note_swept(wire, (*order, false), (at, time));
            }
            Record::Closing { order, cause: CloseCause::Replaced, .. } => {
                return self.note_vacated(wire, *order);
            }
            Record::Completed(completed) => {
                if completed.resting > 0 {
                    self.report_new(wire, completed.id, time);
                }
                (completed.id, completed.reason)
            }
            Record::Released { order, .. } => (*order, None),
            _ => return,
        };
        // An order that may rest ends with a Closed record, or its last fill.
        let Some(mut order) = wire.state.holding(unfilled) else { return };
        if let Some(change) = order.replacement_by(unfilled).filter(|it| it.awaits_receipt()) {
            let why = Cause::TooLate
                .because(Completed::explain_unplaced(reason.or(Some(Reason::NothingToReplace))));
            change.end_order(&why.text, time);
            return match order.parts.is_empty() {
                true => self.end(wire, order, (End::Canceled, why), time),
                false => wire.change(Change::Order(order.into())),
            };
        }
        let of_replacement = order.replacement_by(unfilled).map(|it| it.terms.is_immediate());
        if of_replacement.unwrap_or(order.terms.is_immediate()) {
            let mut why = "the rest did not fill".to_owned();
            why.extend(reason.map(|it| format!(", since {}", Completed::explain(it))));
            self.take_execution(wire, unfilled, Execution::Close { end: End::Canceled, why, time });
        }
    }

    fn take_receipt(&mut self, wire: &mut Wire, receipt: &Escrowed, time: Millis) {
        self.funds.promised.remove(&receipt.id);
        let Some(mut order) = wire.state.holding(receipt.id) else { return };
        self.note_run(wire, receipt.id);
        let is_old_open = !order.parts.is_empty();
        let Some(replacement) = order.replacement_by(receipt.id) else {
            order.is_escrowed = true;
            if receipt.claiming && receipt.offer.is_some() {
                wire.change(Change::Arriving(order.number));
            } else {
                wire.report(order.report(&self.genesis, '0', &format!("N-{}", receipt.id), time));
            }
            return wire.change(Change::Order(order.into()));
        };
        if receipt.amount == 0 && receipt.offer.is_none() {
            // It is not placed, as the Completed record that follows says.
            return;
        }
        replacement.escrowed = Some(receipt.offer.unwrap_or(replacement.terms.limit).lots);
        let name = replacement.terms.name.clone();
        self.report_new(wire, receipt.id, time);
        if is_old_open {
            wire.change(Change::Order(order.into()));
            self.announce(wire, &name);
        } else {
            self.replace(wire, order, time);
        }
    }

    /// An order that claims first is on offer only from its answer (O3). So it is new then, or just
    /// before its first fill or change.
    pub fn report_new(&self, wire: &mut Wire, part: ActionId, time: Millis) {
        if wire.state.arriving.is_empty() {
            return;
        }
        if let Some(order) = wire.state.holding(part) {
            self.report_if_arriving(wire, &order, time);
        }
    }

    pub fn report_if_arriving(&self, wire: &mut Wire, order: &Order, time: Millis) {
        if wire.state.arriving.contains(&order.number) {
            wire.change(Change::Arrived(order.number));
            wire.report(order.report(&self.genesis, '0', &format!("N-{}", order.order_id()), time));
        }
    }

    /// Keeps an order open past its last fill, since its replacement is placed only after that (O3).
    fn note_vacated(&mut self, wire: &mut Wire, old: ActionId) {
        let Some(mut order) = wire.state.holding(old) else { return };
        let is_next = |it: &&mut Replacement| it.id.is_some_and(|id| id != old);
        let Some(replacement) = order.replacement.as_mut().filter(is_next) else { return };
        replacement.escrowed.get_or_insert(0);
        let name = replacement.terms.name.clone();
        wire.change(Change::Order(order.into()));
        self.announce(wire, &name);
    }

    /// Reports a replacement, now that the old order has had its last fill.
    fn replace(&self, wire: &mut Wire, mut order: Order, time: Millis) {
        let Some(replacement) = order.replacement.take_if(|it| !it.awaits_receipt()) else {
            return wire.change(Change::Order(order.into()));
        };
        let Some((id, escrowed)) = replacement.id.zip(replacement.escrowed) else { return };
        let old = std::mem::replace(&mut order.terms, replacement.terms).name;
        let open = escrowed.min(order.leaves());
        order.parts.push((id, open));
        let report = order.report(&self.genesis, '5', &format!("N-{id}"), time);
        wire.report(report.with(ORIG_CL_ORD_ID, old));
        let aborted = order.leaves() - open;
        if aborted > 0 {
            order.aborted += aborted;
            order.terms.limit.lots -= aborted;
            let report = order.report(&self.genesis, 'D', &wire.exec_id(), time);
            let why = "a fill that the replacement had counted was aborted";
            wire.report(report.with(EXEC_RESTATEMENT_REASON, PARTIAL_DECLINE).with(TEXT, why));
        }
        wire.change(Change::Order(order.into()));
        replacement.held.into_iter().for_each(|held| self.take_execution(wire, id, held));
    }

    pub fn take_execution(&self, wire: &mut Wire, part: ActionId, execution: Execution) {
        let Some(mut order) = wire.state.holding(part) else { return };
        if let Some(replacement) = order.replacement_by(part) {
            replacement.held.push(execution);
            return wire.change(Change::Order(order.into()));
        }
        let (id, price, lots, is_taker, time) = match execution {
            Execution::Fill { id, price, lots, is_taker, time } => {
                (id, price, lots, is_taker, time)
            }
            Execution::Close { end, why, time } => {
                return self.end_part(wire, order, part, (end, Cause::Other.because(why)), time);
            }
        };
        self.report_new(wire, part, time);
        order.filled += lots;
        order.value += u128::from(price) * u128::from(lots);
        let mut is_spent = false;
        for (_, open) in order.parts.iter_mut().filter(|(id, _)| *id == part) {
            *open = open.saturating_sub(lots);
            is_spent = *open == 0;
        }
        // A change that is still pending comes too late for an order that has filled.
        let adds_size =
            |it: &Replacement| !it.awaits_receipt() || it.terms.limit.lots > order.filled;
        let goes_on = is_replaced(&order) && order.replacement.as_ref().is_some_and(adds_size);
        let is_filled = order.leaves() == 0 && !goes_on;
        let scales = self.genesis.scales(self.genesis.pair(order.terms.limit.market));
        let mut report = (order.report(&self.genesis, 'F', &id, time))
            .with(LAST_QTY, scales.size.format(lots))
            .with(LAST_PX, scales.price.format(price))
            .with(LAST_LIQUIDITY_IND, if is_taker { 2 } else { 1 });
        if is_filled {
            report = report.but_with(ORD_STATUS, 2);
        }
        wire.report(report);
        match is_spent {
            true => {
                let why = Cause::Other.because("the rest was lost to a fill that was aborted");
                self.end_part(wire, order, part, (End::Canceled, why), time)
            }
            false => wire.change(Change::Order(order.into())),
        }
    }

    /// An order ends with its last part, unless a replacement has given it another.
    fn end_part(
        &self,
        wire: &mut Wire,
        mut order: Order,
        part: ActionId,
        ending: (End, Refusal),
        time: Millis,
    ) {
        order.parts.retain(|(id, _)| *id != part);
        match order.parts.is_empty() {
            true if is_replaced(&order) => self.replace(wire, order, time),
            true => self.end(wire, order, ending, time),
            false => wire.change(Change::Order(order.into())),
        }
    }

    /// Reports an order's end, and answers whatever is still pending about it.
    pub fn end(&self, wire: &mut Wire, mut order: Order, (end, why): (End, Refusal), time: Millis) {
        let may_be_by_change = end == End::Canceled && order.leaves() > 0;
        let own_why = may_be_by_change.then(|| self.grant_last_change(wire, &mut order, time));
        let why = own_why.flatten().unwrap_or(why);
        let end = if order.leaves() == 0 { End::Filled } else { end };
        let mut cancel = order.cancel.take().and_then(|cancel| cancel.name);
        let replacement = order.replacement.take().map(|replacement| replacement.terms.name);
        let own = order.terms.name.clone();
        let granted = cancel.take_if(|_| end == End::Canceled);
        let old = granted.map(|name| std::mem::replace(&mut order.terms.name, name));
        (order.end, order.parts) = (Some(end), Vec::new());
        if end != End::Filled {
            let id = order.id.map_or_else(|| wire.exec_id(), |id| format!("E-{id}"));
            let reason = (end == End::Rejected).then(|| why.cause.ord_rej_reason());
            let report = (order.report(&self.genesis, order.status(), &id, time))
                .with_any(ORIG_CL_ORD_ID, old)
                .with_any(ORD_REJ_REASON, reason);
            wire.report(report.with(TEXT, why.text));
        }
        let late = Cause::TooLate.because("the order has ended");
        for (name, is_cancel) in [(replacement, false), (cancel, true)] {
            if let Some(name) = name {
                wire.report(cancel_reject(Some(&order), (&name, &own), is_cancel, &late));
            }
        }
        wire.change(Change::Order(order.into()));
    }

    /// Takes the news that an order or a replacement is certain to have filled nothing.
    pub fn take_failure(&mut self, wire: &mut Wire, id: ActionId, failure: Failure) {
        self.funds.promised.remove(&id);
        let Some(mut order) = wire.state.holding(id) else { return };
        let Failure { kind, text: error } = failure;
        let reason = kind.reason();
        let refusal = match reason {
            Some(Reason::InsufficientFunds | Reason::TooManyOpen) => Cause::Funds.because(error),
            Some(Reason::NothingToReplace | Reason::AlreadyFilled) => Cause::TooLate.because(error),
            Some(Reason::Expired) => Cause::Other.at(EXPIRE_TIME, error),
            _ => Cause::Other.because(error),
        };
        let replaces = order.replacement_by(id).is_some();
        let was_killed = matches!(
            reason,
            Some(Reason::CancelledFirst | Reason::NotEnoughOffered | Reason::Stopped)
        );
        // A post-only order has its receipt before its book finds that it would take.
        let has_run = order.is_escrowed && reason != Some(Reason::WouldTake);
        match !replaces && (was_killed || has_run) {
            true => self.end(wire, order, (End::Canceled, refusal), wall_clock()),
            false => self.refuse_placing(wire, order, replaces, refusal),
        }
    }

    /// Rejects an order, or its replacement.
    pub fn refuse_placing(&self, wire: &mut Wire, mut order: Order, replaces: bool, why: Refusal) {
        if !replaces {
            return self.end(wire, order, (End::Rejected, why), wall_clock());
        }
        if order.is_escrowed && order.parts.is_empty() {
            // It was not placed, or another program's came first.
            let why = Cause::Other.because(CloseCause::Replaced);
            return self.end(wire, order, (End::Canceled, why), wall_clock());
        }
        if let Some(replacement) = order.replacement.take() {
            let names = (&*replacement.terms.name, &*order.terms.name);
            wire.report(cancel_reject(Some(&order), names, false, &why));
            wire.change(Change::Order(order.into()));
        }
    }

    pub fn refuse_cancel(&self, wire: &mut Wire, order: u64, error: &str) {
        let Some(mut order) = wire.state.open_order(order).cloned() else { return };
        match order.cancel.take().and_then(|cancel| cancel.name) {
            Some(name) => {
                let (names, why) = ((&*name, &*order.terms.name), Cause::Other.because(error));
                wire.report(cancel_reject(Some(&order), names, true, &why));
            }
            None => {
                remark!("{}: {} will be cancelled again: {error}", wire.their_id, order.terms.name)
            }
        }
        wire.change(Change::Order(order.into()));
    }

    /// Tells the client, once, that the request with this ClOrdID is pending, if it is.
    pub fn announce(&self, wire: &mut Wire, name: &str) {
        let Some(mut order) = wire.state.named(name).cloned() else { return };
        let is_new = order.is_escrowed && !wire.state.arriving.contains(&order.number);
        if order.terms.name == name && order.end.is_none() && !is_new {
            order.is_escrowed = false;
            let report = order.report(&self.genesis, PENDING_NEW, &wire.exec_id(), wall_clock());
            return wire.report(report);
        }
        let cancel = order.cancel.as_mut().filter(|it| it.name.as_deref() == Some(name));
        let replacement = order.replacement.as_mut().filter(|it| it.terms.name == name);
        let (exec_type, is_announced) = match (cancel, replacement) {
            (Some(cancel), _) => (PENDING_CANCEL, &mut cancel.is_announced),
            (_, Some(replacement)) => (PENDING_REPLACE, &mut replacement.is_announced),
            _ => return,
        };
        if !std::mem::replace(is_announced, true) {
            let report = order.report(&self.genesis, exec_type, &wire.exec_id(), wall_clock());
            wire.report(report.but_with(CL_ORD_ID, name).with(ORIG_CL_ORD_ID, &order.terms.name));
            wire.change(Change::Order(order.into()));
        }
    }
}

/// Whether the ledger has taken the order's replacement.
fn is_replaced(order: &Order) -> bool {
    order.replacement.as_ref().is_some_and(|replacement| replacement.escrowed.is_some())
}

pub fn cancel_reject(
    order: Option<&Order>,
    (name, old): (&str, &str),
    is_cancel: bool,
    why: &Refusal,
) -> Message {
    Message::new(ORDER_CANCEL_REJECT)
        .with(ORDER_ID, order.map_or("NONE".into(), Order::order_id))
        .with(CL_ORD_ID, name)
        .with(ORIG_CL_ORD_ID, old)
        .with(ORD_STATUS, order.map_or('8', Order::status))
        .with(CXL_REJ_RESPONSE_TO, if is_cancel { 1 } else { 2 })
        .with(CXL_REJ_REASON, why.cause.cxl_rej_reason())
        .with(TEXT, &why.text)
}
