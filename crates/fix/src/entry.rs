//! The client's requests about orders. Each is refused at once, or joins the session's steps.

use crate::message::{Flaw, Message, time_text, wall_clock};
use crate::orders::{Cancel, Order, Replacement};
use crate::reports::cancel_reject;
use crate::state::{Change, Named, State, Task};
use crate::tags::*;
use crate::terms::{self, Cause, NAMING, Refusal, Terms};
use crate::trading::{PENDING_AFTER_MS, Role, Trading, add_step};
use crate::wire::Wire;
use harbourline_types::{GroupId, Limit, Millis, TimeInForce};

/// An order is rejected once it is this old by its SendingTime: the market has moved on.
const STALE_AFTER_MS: Millis = 30_000;
/// And once it has waited this long for its turn, since it holds up those behind it.
const LONGEST_WAIT_MS: Millis = 15_000;
/// Steps that may be under way. Past this, orders are rejected at once.
pub const MOST_STEPS: usize = 50_000;
/// Reports that may wait for the client. Past this only cancels are served, and past twice as many nothing.
const MOST_HELD: usize = 200_000;
const LONGEST_NAME: usize = 64;
/// Values of BusinessRejectReason.
const UNSUPPORTED: u8 = 3;
pub const NOT_AVAILABLE: u8 = 4;

impl Trading {
    pub fn request(&mut self, wire: &mut Wire, request: &Message) -> Result<(), Flaw> {
        let handle = match &*request.kind {
            _ if matches!(self.role, Role::DropCopy(_)) => None,
            NEW_ORDER_SINGLE => Some(Trading::new_order as fn(&mut _, &mut _, &_) -> _),
            ORDER_CANCEL_REQUEST | ORDER_CANCEL_REPLACE_REQUEST => Some(Trading::change as _),
            ORDER_STATUS_REQUEST => Some(Trading::status as _),
            ORDER_MASS_CANCEL_REQUEST => Some(Trading::mass_cancel as _),
            _ => None,
        };
        let is_cancel = [ORDER_CANCEL_REQUEST, ORDER_MASS_CANCEL_REQUEST].contains(&&*request.kind);
        match handle {
            _ if wire.state.held.len() >= MOST_HELD << usize::from(is_cancel) => {
                wire.send(business_reject(request, NOT_AVAILABLE, "Too many reports are unread"));
            }
            Some(handle) => handle(self, wire, request)?,
            None => wire.report(business_reject(request, UNSUPPORTED, "Unsupported Message Type")),
        }
        Ok(())
    }

    fn new_order(&mut self, wire: &mut Wire, request: &Message) -> Result<(), Flaw> {
        let (name, _) = (request.need(CL_ORD_ID)?, request.need(SYMBOL)?);
        if request.is_set(POSS_RESEND) && wire.state.use_of(name).is_some() {
            return self.status(wire, request);
        }
        let Err(refusal) = self.place(wire, name, request) else { return Ok(()) };
        // The rejection of a duplicate shows the state of the order that has the ClOrdID.
        let rejection = match wire.state.named(name) {
            Some(order) => (order.report(&self.genesis, '8', &wire.exec_id(), wall_clock()))
                .but_with(CL_ORD_ID, name),
            None => about_no_order(request, '8', &wire.exec_id())?,
        };
        let reason = refusal.cause.ord_rej_reason();
        wire.report(rejection.with(ORD_REJ_REASON, reason).with(TEXT, refusal.text));
        note_refused(wire, name, Named::Refused);
        Ok(())
    }

    fn place(&mut self, wire: &mut Wire, name: &str, request: &Message) -> Result<(), Refusal> {
        check_new(&wire.state, name, request)?;
        let (genesis, own) = (self.genesis.clone(), wire.state.account);
        let terms = match request.get(ORD_TYPE) {
            Some("1") => Terms::at_market(&genesis, own, request, |it, side| self.facing(it, side)),
            _ => Terms::read(&genesis, own, request, None),
        };
        let terms = terms.map_err(|refusal| self.unless_unconfirmed(refusal))?;
        let (by, order) = (deadline(&wire.state, request)?, Order::new(wire.state.serial, terms));
        if terms::has_symbol_of(&self.genesis, request, order.terms.limit.market) {
            wire.change(Change::BySymbol(order.number, None));
        }
        self.begin(wire, name, Task::Place { order: order.number, replaces: false, by }, order);
        Ok(())
    }

    /// Takes on a request. Its answer comes when the order's history shows the result.
    fn begin(&mut self, wire: &mut Wire, name: &str, task: Task, order: Order) {
        let now = wall_clock();
        wire.change(Change::Name(name.into(), Named::Order(order.number), now));
        add_step(wire, self.payer(&order.terms.limit), task);
        wire.change(Change::Order(order.into()));
        self.to_announce.push_back((now + PENDING_AFTER_MS, name.into()));
    }

    pub fn payer(&self, limit: &Limit) -> GroupId {
        self.genesis.pair(limit.market).paying_group(limit.side)
    }

    /// A cancel or a replacement.
    fn change(&mut self, wire: &mut Wire, request: &Message) -> Result<(), Flaw> {
        let (name, old) = (request.need(CL_ORD_ID)?, request.need(ORIG_CL_ORD_ID)?);
        request.need(SYMBOL)?;
        let has_come = wire.state.named(name).or(wire.state.unchanged_by(name)).is_some();
        if request.is_set(POSS_RESEND) && has_come {
            return self.status(wire, request);
        }
        let order = wire.state.named(old).cloned();
        if let Err(refusal) = self.begin_change(wire, name, order.clone(), request) {
            let is_cancel = request.kind == ORDER_CANCEL_REQUEST;
            // The sender may not have seen `old` rejected yet, and must not take the order for gone.
            let reject = match wire.state.unchanged_by(old) {
                Some(order) => {
                    let own = &order.terms.name;
                    let why = format!("{old} was rejected, and the order's ClOrdID is {own}");
                    let why = Cause::Other.at(ORIG_CL_ORD_ID, why);
                    cancel_reject(Some(order), (name, own), is_cancel, &why)
                }
                None => cancel_reject(order.as_ref(), (name, old), is_cancel, &refusal),
            };
            let meant = order.as_ref().or(wire.state.unchanged_by(old)).map(|it| it.number);
            wire.report(reject);
            note_refused(wire, name, meant.map_or(Named::Refused, Named::RefusedChange));
        }
        Ok(())
    }

    fn begin_change(
        &mut self,
        wire: &mut Wire,
        name: &str,
        order: Option<Order>,
        request: &Message,
    ) -> Result<(), Refusal> {
        check_new(&wire.state, name, request)?;
        let mut order = order.ok_or_else(unknown_order)?;
        self.check_is_meant(&wire.state, &order, request)?;
        let is_cancel = request.kind == ORDER_CANCEL_REQUEST;
        if order.end.is_some() {
            return Err(Cause::TooLate.because("the order has ended"));
        } else if order.cancel.is_some() || (order.replacement.is_some() && !is_cancel) {
            return Err(Cause::AlreadyPending.because("a change is pending"));
        }
        let task = if is_cancel {
            terms::allow_only(request, &[&NAMING, &[ORDER_QTY]])?;
            order.cancel = Some(Cancel { name: Some(name.into()), is_announced: false });
            Task::Cancel { order: order.number }
        } else {
            let market = self.successor_for(&wire.state, &order).or(Some(order.terms.limit.market));
            let terms = Terms::read(&self.genesis, wire.state.account, request, market)?;
            if terms.tif == TimeInForce::Fok {
                return Err(Cause::Unsupported.at(TIME_IN_FORCE, "a FOK cannot replace an order"));
            }
            order.replacement = Some(Replacement::new(terms));
            Task::Place { order: order.number, replaces: true, by: deadline(&wire.state, request)? }
        };
        self.begin(wire, name, task, order);
        Ok(())
    }

    /// Whatever else a request says of the order that it names must be true of it.
    fn check_is_meant(
        &self,
        state: &State,
        order: &Order,
        request: &Message,
    ) -> Result<(), Refusal> {
        terms::account(request, state.account)?;
        let is_its_id = |id: &str| id == "NONE" || id == order.order_id();
        // The symbol may stand for another market by now, or as far as the session has heard.
        let market = order.terms.limit.market;
        let is_its_market = terms::has_symbol_of(&self.genesis, request, market)
            || terms::market(&self.genesis, request).ok() == Some(market);
        let checks = [
            (SYMBOL, is_its_market),
            (SIDE, terms::side(request).ok() == Some(order.terms.limit.side)),
            (ORDER_ID, request.get(ORDER_ID).is_none_or(is_its_id)),
        ];
        let wrong = checks.into_iter().find(|(_, is_right)| !is_right);
        wrong.map_or(Ok(()), |(tag, _)| Err(Cause::Other.at(tag, "it is not the order's")))
    }
}

pub fn unknown_order() -> Refusal {
    Cause::UnknownOrder.because("this session has no such order")
}

/// Refuses a request that may have run before.
pub fn check_new(state: &State, name: &str, request: &Message) -> Result<(), Refusal> {
    let is_resent = request.is_set(POSS_RESEND);
    let made_at = request.time(TRANSACT_TIME).unwrap_or(0);
    match state.use_of(name) {
        _ if name.len() > LONGEST_NAME => {
            Err(Cause::Other.at(CL_ORD_ID, format_args!("it has over {LONGEST_NAME} bytes")))
        }
        None if is_resent && made_at < state.remembers_from => {
            Err(Cause::Stale.at(POSS_RESEND, "it is too old to tell whether it has run before"))
        }
        None => Ok(()),
        Some(Named::Refused | Named::RefusedChange(_)) if !is_resent => Ok(()),
        Some(_) => Err(Cause::Duplicate.at(CL_ORD_ID, "that ClOrdID has been used")),
    }
}

/// So that a request which has been rejected does not run when it is sent again with PossResend.
pub fn note_refused(wire: &mut Wire, name: &str, refused: Named) {
    let is_news = match (wire.state.use_of(name), &refused) {
        (None, _) | (Some(Named::Refused), Named::RefusedChange(_)) => true,
        (Some(Named::RefusedChange(before)), Named::RefusedChange(now)) => before != now,
        _ => false,
    };
    if name.len() <= LONGEST_NAME && is_news {
        wire.change(Change::Name(name.into(), refused, wall_clock()));
    }
}

/// The time by which an order must be signed.
fn deadline(state: &State, request: &Message) -> Result<Millis, Refusal> {
    let tag = if request.is_set(POSS_DUP_FLAG) { ORIG_SENDING_TIME } else { SENDING_TIME };
    let (now, stale_at) = (wall_clock(), request.time(tag).unwrap_or(0) + STALE_AFTER_MS);
    if stale_at < now {
        return Err(Cause::Stale.because("the order is stale"));
    } else if state.steps.len() >= MOST_STEPS {
        return Err(too_many());
    }
    Ok(stale_at.min(now + LONGEST_WAIT_MS))
}

pub fn too_many() -> Refusal {
    Cause::Other.because("too many requests are under way")
}

pub fn business_reject(request: &Message, reason: u8, text: &str) -> Message {
    Message::new(BUSINESS_MESSAGE_REJECT)
        .with_any(REF_SEQ_NUM, request.get(MSG_SEQ_NUM))
        .with(TEXT, text)
        .with(REF_MSG_TYPE, &request.kind)
        .with(BUSINESS_REJECT_REASON, reason)
}

/// An ExecutionReport that says that `request` stands for no order.
pub fn about_no_order(request: &Message, exec_type: char, exec_id: &str) -> Result<Message, Flaw> {
    let report = Message::new(EXECUTION_REPORT)
        .with(ORDER_ID, "NONE")
        .with(CL_ORD_ID, request.need(CL_ORD_ID)?)
        .with(EXEC_ID, exec_id)
        .with(EXEC_TYPE, exec_type)
        .with(ORD_STATUS, 8)
        .with(SYMBOL, request.need(SYMBOL)?)
        .with(SIDE, request.need(SIDE)?)
        .with(TRANSACT_TIME, time_text(wall_clock()));
    let echoed = [ACCOUNT, ORDER_QTY, CASH_ORDER_QTY, ORD_TYPE, PRICE, TIME_IN_FORCE, EXPIRE_TIME];
    let report =
        echoed.into_iter().fold(report, |report, tag| report.with_any(tag, request.get(tag)));
    Ok([LEAVES_QTY, CUM_QTY, AVG_PX].into_iter().fold(report, |report, tag| report.with(tag, 0)))
}
