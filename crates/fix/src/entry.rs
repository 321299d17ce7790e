//! The client's requests about orders.

use crate::message::{BadField, Message, parse_time, time_text, wall_clock};
use crate::orders::{Order, Requested, Terms};
use crate::session::Wire;
use crate::state::{Change, MassCancel, Purpose};
use crate::tags::*;
use crate::trading::Trading;
use anyhow::{Context, Result, bail, ensure};
use harbourline_types::{self as types, Action, ActionId, GroupId, Millis, Side, TimeInForce};

/// An order that the client sends again after so long is rejected: the market has moved on.
const STALE_AFTER_MS: Millis = 30_000;
const LONGEST_NAME: usize = 64;
/// Values of CxlRejReason.
pub const TOO_LATE: u8 = 0;
const UNKNOWN_ORDER: u8 = 1;
const ALREADY_PENDING: u8 = 3;
pub const OTHER: u8 = 99;

impl Trading {
    pub async fn request(&mut self, wire: &mut Wire, request: &Message) -> Result<(), BadField> {
        match &*request.kind {
            _ if self.is_drop_copy() => wire.report(unsupported(request)),
            NEW_ORDER_SINGLE => {
                let rejection = about_no_order(request, '8', &format!("X-{}", wire.state.serial))?;
                if let Err(error) = self.place(wire, request).await {
                    wire.report(rejection.with(ORD_REJ_REASON, OTHER).with(TEXT, error));
                }
            }
            ORDER_CANCEL_REQUEST | ORDER_CANCEL_REPLACE_REQUEST => {
                self.change(wire, request).await?
            }
            ORDER_STATUS_REQUEST => {
                let status = match wire.state.named(request.need(CL_ORD_ID)?) {
                    Some(order) => order.report(&self.genesis, 'I', "0", wall_clock()),
                    None => about_no_order(request, 'I', "0")?.with(ORD_REJ_REASON, 5),
                };
                wire.report(status);
            }
            ORDER_MASS_CANCEL_REQUEST => self.cancel_all(wire, request).await?,
            _ => wire.report(unsupported(request)),
        }
        Ok(())
    }

    async fn place(&mut self, wire: &mut Wire, request: &Message) -> Result<()> {
        let terms = self.terms(wire, request)?;
        let id = self.sign(wire, self.placing(&terms, None), Purpose::Order).await?;
        wire.change(Change::Order(Order::new(id, terms).into()));
        Ok(())
    }

    fn placing(&self, terms: &Terms, replaces: Option<ActionId>) -> (GroupId, Action) {
        let Terms { limit, tif, expires_at, .. } = *terms;
        let order = types::Order { expires_at, replaces, ..types::Order::new(limit, tif) };
        (self.genesis.markets[limit.market.index()].paying_group(limit.side), Action::Place(order))
    }

    fn terms(&self, wire: &Wire, request: &Message) -> Result<Terms> {
        let field = |tag| request.get(tag).with_context(|| format!("tag {tag} is missing"));
        let time = |tag| request.get(tag).and_then(parse_time);
        let age = time(SENDING_TIME).zip(time(ORIG_SENDING_TIME));
        ensure!(age.is_none_or(|(now, first)| now < first + STALE_AFTER_MS), "the order is stale");
        ensure!(field(ORD_TYPE)? == "2", "every order has a limit; for a market order use an IOC");
        if let Some(tag) = [STOP_PX, MIN_QTY, MAX_FLOOR].iter().find(|t| request.get(**t).is_some())
        {
            bail!("tag {tag} is not supported");
        }
        let side = match field(SIDE)? {
            "1" => Side::Buy,
            "2" => Side::Sell,
            _ => bail!("Side must be 1 or 2"),
        };
        let limit =
            self.genesis.parse_limit(field(SYMBOL)?, side, field(ORDER_QTY)?, field(PRICE)?)?;
        let lasts = request.get(TIME_IN_FORCE).unwrap_or("1");
        let tif = match (lasts, request.get(EXEC_INST)) {
            ("0" | "1" | "6", None) => TimeInForce::Gtc,
            ("0" | "1" | "6", Some("6")) => TimeInForce::PostOnly,
            ("3", None) => TimeInForce::Ioc,
            ("4", None) => TimeInForce::Fok,
            _ => bail!("that TimeInForce or ExecInst is not supported"),
        };
        let expires_at = time(EXPIRE_TIME);
        ensure!((lasts == "6") == expires_at.is_some(), "TimeInForce 6 and ExpireTime go together");
        Ok(Terms { name: new_name(wire, field(CL_ORD_ID)?)?, limit, tif, expires_at })
    }

    /// A cancel or a replacement. Its answer comes when the order's history shows the result.
    async fn change(&mut self, wire: &mut Wire, request: &Message) -> Result<(), BadField> {
        let (name, old) = (request.need(CL_ORD_ID)?, request.need(ORIG_CL_ORD_ID)?);
        let (order, is_cancel) =
            (wire.state.named(old).cloned(), request.kind == ORDER_CANCEL_REQUEST);
        let (reason, text) = match order.clone() {
            None => (UNKNOWN_ORDER, "this session has no such order".into()),
            Some(order) if order.parts.is_empty() => (TOO_LATE, "the order has ended".into()),
            Some(order) if order.change.is_some() => {
                (ALREADY_PENDING, "a change is pending".into())
            }
            Some(order) => {
                let result = match is_cancel {
                    true => async { self.cancel(wire, order, new_name(wire, name)?).await }.await,
                    false => self.replace(wire, order, request).await,
                };
                let Err(error) = result else { return Ok(()) };
                (OTHER, error.to_string())
            }
        };
        wire.report(cancel_reject(order.as_ref(), (name, old), is_cancel, (reason, &text)));
        Ok(())
    }

    async fn cancel(&mut self, wire: &mut Wire, mut order: Order, name: String) -> Result<()> {
        let newest = order.parts.last().context("the order has ended")?.0;
        let action = (newest.group, Action::Cancel { order: newest });
        let id = self.sign(wire, action, |_| Purpose::Order(order.id)).await?;
        order.change = Some(Requested::Cancel(id, name));
        wire.change(Change::Order(order.into()));
        Ok(())
    }

    async fn replace(
        &mut self,
        wire: &mut Wire,
        mut order: Order,
        request: &Message,
    ) -> Result<()> {
        let (terms, old) = (self.terms(wire, request)?, order.terms.limit);
        let is_same = (terms.limit.market, terms.limit.side) == (old.market, old.side);
        ensure!(is_same, "a replacement keeps its order's Symbol and Side");
        let action = self.placing(&terms, order.parts.last().map(|newest| newest.0));
        let id = self.sign(wire, action, |_| Purpose::Order(order.id)).await?;
        order.change = Some(Requested::Replacement(id, terms));
        wire.change(Change::Order(order.into()));
        Ok(())
    }

    /// Cancels the session's own orders. Returns whether none is left that it must try again.
    pub async fn cancel_open_orders(&mut self, wire: &mut Wire) -> bool {
        let is_open = |order: &&Order| order.end.is_none();
        let (open, mut is_done) = (wire.state.orders.values().filter(is_open), true);
        for order in open.cloned().collect::<Vec<_>>() {
            let name = order.terms.name.clone();
            is_done = false;
            if order.change.is_none() {
                _ = self.cancel(wire, order, name).await;
            }
        }
        is_done
    }

    async fn cancel_all(&mut self, wire: &mut Wire, request: &Message) -> Result<(), BadField> {
        let (name, scope) = (request.need(CL_ORD_ID)?, request.need(MASS_CANCEL_REQUEST_TYPE)?);
        let mut all = MassCancel { scope: scope.into(), groups_left: 0, closed: 0, failure: None };
        let chosen = match scope {
            _ if request.get(SIDE).is_some() => Err("Side is not supported".into()),
            _ if wire.state.mass_cancels.contains_key(name) => Err("that ClOrdID is in use".into()),
            "7" => Ok((None, self.genesis.groups().collect())),
            "1" => (self.genesis.find_market(request.need(SYMBOL)?))
                .map(|(id, market)| (Some(id), vec![market.base, market.quote]))
                .map_err(|error| error.to_string()),
            _ => Err("MassCancelRequestType must be 1 or 7".into()),
        };
        let (market, groups) = chosen.map_err(|why| all.failure = Some(why)).unwrap_or_default();
        for group in groups {
            let purpose = |_| Purpose::MassCancel(name.into());
            match self.sign(wire, (group, Action::CancelAll { market }), purpose).await {
                Ok(_) => all.groups_left += 1,
                Err(error) => all.failure = Some(error.to_string()),
            }
        }
        match all.groups_left {
            0 => wire.report(mass_cancel_report(name, &all)),
            _ => wire.change(Change::MassCancel(name.into(), Some(all))),
        }
        Ok(())
    }
}

fn new_name(wire: &Wire, name: &str) -> Result<String> {
    ensure!(name.len() <= LONGEST_NAME, "a ClOrdID has at most {LONGEST_NAME} bytes");
    ensure!(wire.state.named(name).is_none(), "that ClOrdID has been used");
    Ok(name.into())
}

fn unsupported(request: &Message) -> Message {
    Message::new(BUSINESS_MESSAGE_REJECT)
        .with_any(REF_SEQ_NUM, request.get(MSG_SEQ_NUM))
        .with(REF_MSG_TYPE, &request.kind)
        .with(BUSINESS_REJECT_REASON, 3)
        .with(TEXT, "this session does not take that type of message")
}

/// An ExecutionReport that says that `request` stands for no order.
fn about_no_order(request: &Message, exec_type: char, exec_id: &str) -> Result<Message, BadField> {
    let report = Message::new(EXECUTION_REPORT)
        .with(ORDER_ID, "NONE")
        .with(CL_ORD_ID, request.need(CL_ORD_ID)?)
        .with(EXEC_ID, exec_id)
        .with(EXEC_TYPE, exec_type)
        .with(ORD_STATUS, 8)
        .with(SYMBOL, request.need(SYMBOL)?)
        .with(SIDE, request.need(SIDE)?)
        .with(TRANSACT_TIME, time_text(wall_clock()));
    Ok([LEAVES_QTY, CUM_QTY, AVG_PX].into_iter().fold(report, |report, tag| report.with(tag, 0)))
}

pub fn cancel_reject(
    order: Option<&Order>,
    (name, old): (&str, &str),
    is_cancel: bool,
    (reason, text): (u8, &str),
) -> Message {
    Message::new(ORDER_CANCEL_REJECT)
        .with(ORDER_ID, order.map_or("NONE".into(), |order| order.id.to_string()))
        .with(CL_ORD_ID, name)
        .with(ORIG_CL_ORD_ID, old)
        .with(ORD_STATUS, order.map_or('8', Order::status))
        .with(CXL_REJ_RESPONSE_TO, if is_cancel { 1 } else { 2 })
        .with(CXL_REJ_REASON, reason)
        .with(TEXT, text)
}

pub fn mass_cancel_report(name: &str, all: &MassCancel) -> Message {
    Message::new(ORDER_MASS_CANCEL_REPORT)
        .with(CL_ORD_ID, name)
        .with(ORDER_ID, name)
        .with(MASS_CANCEL_REQUEST_TYPE, &all.scope)
        .with(MASS_CANCEL_RESPONSE, if all.failure.is_some() { "0" } else { &all.scope })
        .with(TOTAL_AFFECTED_ORDERS, all.closed)
        .with_any(TEXT, all.failure.as_ref())
}
