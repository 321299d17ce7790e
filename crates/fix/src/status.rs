//! An order's status is given only once the session has read the account's history up to a point
//! later than the question. Otherwise a status request is told that it is not known. A request that
//! has come again waits on, since a reject of it would say that it never ran.

use crate::calls::{Line, READ_TIMEOUT};
use crate::entry::{MOST_STEPS, NOT_AVAILABLE, about_no_order, business_reject, unknown_order};
use crate::message::{Flaw, Message, wall_clock};
use crate::orders::Order;
use crate::state::State;
use crate::tags::*;
use crate::terms::Cause;
use crate::trading::{News, Trading};
use crate::wire::Wire;
use harbourline_types::{GroupId, Millis};
use std::collections::{BTreeMap, VecDeque};

/// A question that has waited this long is told that the status is not known.
const ANSWER_WITHIN_MS: Millis = 5_000;
const ASK_AGAIN_MS: Millis = 1_000;
/// What a question keeps of its request.
const ECHOED: [u32; 5] = [MSG_SEQ_NUM, CL_ORD_ID, SYMBOL, SIDE, ORD_STATUS_REQ_ID];

/// The number of the account's last change, or why that is not known.
pub type Head = Result<u64, String>;

/// The questions about orders that may have changed, by the group that pays for those.
#[derive(Default)]
pub struct Questions {
    groups: BTreeMap<GroupId, Queue>,
    count: u64,
    /// By ClOrdID, the requests that have come again and must be asked about anew, and when.
    put_off: BTreeMap<String, (Millis, Message)>,
}

#[derive(Default)]
struct Queue {
    /// Oldest first.
    waiting: VecDeque<Question>,
    /// The questions up to this number share the read that is under way.
    reading: Option<u64>,
}

struct Question {
    number: u64,
    request: Message,
    due: Millis,
    /// From a read that began after it came.
    head: Option<Head>,
}

impl Questions {
    /// The groups to read now.
    pub fn start_reads(&mut self) -> Vec<GroupId> {
        let start = |(group, queue): (&GroupId, &mut Queue)| {
            let last = queue.waiting.back().filter(|it| it.head.is_none())?;
            queue.reading.is_none().then(|| queue.reading = Some(last.number)).map(|()| *group)
        };
        self.groups.iter_mut().filter_map(start).collect()
    }

    pub fn take_head(&mut self, group: GroupId, head: Head) {
        let Queue { waiting, reading } = self.groups.entry(group).or_default();
        let Some(last) = reading.take() else { return };
        let unread = waiting.iter_mut().rev().take_while(|it| it.head.is_none());
        unread.filter(|it| it.number <= last).for_each(|it| it.head = Some(head.clone()));
    }
}

impl Question {
    /// `None` while it must wait. An error says why the status is not known.
    fn verdict(&self, cursor: u64, now: Millis) -> Option<Result<(), String>> {
        match &self.head {
            Some(Ok(head)) if *head <= cursor => Some(Ok(())),
            Some(Err(why)) => Some(Err(why.clone())),
            _ if self.due <= now => Some(Err("the account's history is still being read".into())),
            _ => None,
        }
    }
}

/// The order that a request is about. One that has come before may be a change that was rejected.
fn subject<'a>(state: &'a State, request: &Message) -> Option<&'a Order> {
    let name = request.get(CL_ORD_ID)?;
    let is_change = [ORDER_CANCEL_REQUEST, ORDER_CANCEL_REPLACE_REQUEST].contains(&&*request.kind);
    state.named(name).or(state.unchanged_by(name).filter(|_| is_change))
}

impl Trading {
    /// Takes an OrderStatusRequest, or a request that has come before.
    pub fn status(&mut self, wire: &mut Wire, request: &Message) -> Result<(), Flaw> {
        // The ledger can change only an order that it may have, and that has not ended.
        let Some(action) = subject(&wire.state, request).and_then(|it| it.actions().next()) else {
            return self.answer_status(wire, request, Ok(()));
        };
        let fields = request.fields.iter().filter(|(tag, _)| ECHOED.contains(tag)).cloned();
        let request = Message { kind: request.kind.clone(), fields: fields.collect() };
        let queue = self.questions.groups.entry(action.group).or_default();
        if queue.waiting.len() >= MOST_STEPS {
            return self.answer_status(wire, &request, Err("too many questions wait".into()));
        }
        self.questions.count += 1;
        let (number, due) = (self.questions.count, wall_clock() + ANSWER_WITHIN_MS);
        queue.waiting.push_back(Question { number, request, due, head: None });
        Ok(())
    }

    pub fn ask_again(&mut self, wire: &mut Wire, now: Millis) {
        let again = self.questions.put_off.extract_if(.., |_, (due, _)| *due <= now);
        for (_, (_, request)) in Vec::from_iter(again) {
            self.status(wire, &request).unwrap_or_else(|flaw| wire.reject(&request, flaw));
        }
    }

    /// Answers the questions that need wait no longer.
    pub fn answer_questions(&mut self, wire: &mut Wire, now: Millis) {
        let mut ripe = Vec::new();
        for (group, Queue { waiting, .. }) in &mut self.questions.groups {
            let cursor = wire.state.cursors.get(group).copied().unwrap_or(0);
            while let Some(verdict) = waiting.front().and_then(|it| it.verdict(cursor, now)) {
                ripe.extend(waiting.pop_front().map(|question| (question.request, verdict)));
            }
        }
        for (request, verdict) in ripe {
            let answered = self.answer_status(wire, &request, verdict);
            answered.unwrap_or_else(|flaw| wire.reject(&request, flaw));
        }
    }

    fn answer_status(
        &mut self,
        wire: &mut Wire,
        request: &Message,
        verdict: Result<(), String>,
    ) -> Result<(), Flaw> {
        let name = request.need(CL_ORD_ID)?;
        let Some(order) = subject(&wire.state, request) else {
            let report = (about_no_order(request, 'I', "0")?)
                .with(ORD_REJ_REASON, Cause::UnknownOrder.ord_rej_reason())
                .with(TEXT, unknown_order().text);
            wire.report(report.with_any(ORD_STATUS_REQ_ID, request.get(ORD_STATUS_REQ_ID)));
            return Ok(());
        };
        let doubt = verdict.err().filter(|_| order.end.is_none());
        let doubt = doubt.map(|why| format!("the order's present status is not known: {why}"));
        let report = match doubt {
            Some(doubt) if request.kind == ORDER_STATUS_REQUEST => {
                business_reject(request, NOT_AVAILABLE, &doubt).with(BUSINESS_REJECT_REF_ID, name)
            }
            Some(_) => {
                let again = (wall_clock() + ASK_AGAIN_MS, request.clone());
                self.questions.put_off.insert(name.into(), again);
                return Ok(());
            }
            None => {
                let was_rejected = wire.state.named(name).is_none();
                let is_former = name != order.terms.name && order.live_names().all(|it| it != name);
                let text = was_rejected.then(|| format!("{name} was rejected"));
                (self.status_of(&wire.state, order.clone()))
                    .with_any(ORIG_CL_ORD_ID, (is_former && !was_rejected).then_some(name))
                    .with_any(TEXT, text)
                    .with_any(ORD_STATUS_REQ_ID, request.get(ORD_STATUS_REQ_ID))
            }
        };
        wire.report(report);
        Ok(())
    }

    fn status_of(&self, state: &State, mut order: Order) -> Message {
        order.cancel.iter_mut().for_each(|it| it.is_announced = true);
        order.replacement.iter_mut().for_each(|it| it.is_announced = true);
        order.is_escrowed &= !state.arriving.contains(&order.number);
        order.report(&self.genesis, 'I', "0", wall_clock())
    }
}

impl Line {
    pub async fn read_head(self, asset: GroupId) {
        let head = match self.client.with_timeout(READ_TIMEOUT).balance(asset, self.account).await {
            Ok(read) if read.in_doubt().is_empty() => Ok(read.value.sequence),
            Ok(_) => Err("one of the account's fills is in doubt".into()),
            Err(error) if error.is_private() => Err(self.denial(asset)),
            Err(_) => Err(format!(
                "{} is out of reach or its members are unconfirmed",
                self.symbol(asset)
            )),
        };
        self.tell(News::Head(asset, head)).await;
    }
}
