//! An OrderMassCancelRequest: one step for each group, and one report when all have ended.

use crate::calls::{Failure, FailureKind};
use crate::entry::{MOST_STEPS, check_new, note_refused, too_many};
use crate::message::{Flaw, Message, time_text, wall_clock};
use crate::orders::Order;
use crate::reports::cancel_reject;
use crate::state::{Call, Change, Named, State, Step, Task};
use crate::tags::*;
use crate::terms::{self, Cause, Refusal};
use crate::trading::{Trading, add_step};
use crate::wire::Wire;
use harbourline_types::{
    Action, ActionId, Genesis, GroupId, MarketId, Millis, Reason, RecordRef, Request,
};
use serde::{Deserialize, Serialize};

/// How far a stamp, or a cancel that has waited its delay, may be from the group's time.
const TIME_SLACK_MS: Millis = 1_000;
/// Bytes of the groups' reasons in a report. Each order that is left has its own too.
const LONGEST_TEXT: usize = 2048;
/// Said of a new asset in which the session has no order. That rejects no mass cancel (L8).
const NO_GRANT: &str = "the session's key has no grant there";

#[derive(Clone, Serialize, Deserialize)]
pub struct MassCancel {
    /// The fields of the request that its report repeats.
    pub echo: Message,
    /// What its symbol was taken for when it came.
    pub market: Option<MarketId>,
    /// Orders with a lower number came before it.
    pub number: u64,
    /// It also counts a [`Widening`].
    pub groups_left: usize,
    pub closed: u64,
    /// The groups that refused it, each with its reason.
    pub failures: Vec<String>,
}

/// A mass cancel of all markets, until the founding groups have said which assets have joined (L8).
pub struct Widening {
    name: String,
    covered: Vec<GroupId>,
    has_asked: bool,
}

impl Trading {
    /// Gives them steps in the assets that are news. Call it before a later request can add any there.
    pub fn widen_mass_cancels(&mut self, wire: &mut Wire) {
        for Widening { name, covered, .. } in &mut self.widenings {
            let all = Vec::from_iter(self.genesis.groups());
            for group in all.iter().filter(|it| !covered.contains(it)) {
                let Some(Named::MassCancel(mut it)) = wire.state.use_of(name).cloned() else {
                    break;
                };
                it.groups_left += 1;
                wire.change(Change::Name(name.clone(), Named::MassCancel(it), wall_clock()));
                add_step(wire, *group, Task::CancelAll { name: name.clone(), market: None });
            }
            *covered = all;
        }
    }

    /// The ClOrdIDs of those for which the founding groups must now be asked.
    pub fn start_widenings(&mut self) -> Vec<String> {
        let start = |it: &mut Widening| {
            (!std::mem::replace(&mut it.has_asked, true)).then(|| it.name.clone())
        };
        self.widenings.iter_mut().filter_map(start).collect()
    }

    pub fn end_widening(&mut self, wire: &mut Wire, name: String) {
        self.widen_mass_cancels(wire);
        self.widenings.retain(|it| it.name != name);
        if let Some(Named::MassCancel(all)) = wire.state.use_of(&name).cloned() {
            end_part(wire, name, all);
        }
    }

    /// One that a restart has cut short had covered every asset that the session has used.
    pub fn resume_widenings(&mut self, state: &State) {
        let is_covered = |group: &GroupId| {
            self.genesis.is_founder(*group)
                || state.cursors.contains_key(group)
                || state.steps.values().any(|step| step.group == *group)
        };
        for (name, all) in state.mass_cancels().filter(|(_, all)| all.groups_left > 0) {
            let is_its =
                |step: &&Step| matches!(&step.task, Task::CancelAll { name: of, .. } if of == name);
            if state.steps.values().filter(is_its).count() < all.groups_left {
                let covered = self.genesis.groups().filter(is_covered).collect();
                self.widenings.push(Widening { name: name.clone(), covered, has_asked: false });
            }
        }
    }

    pub fn mass_cancel(&mut self, wire: &mut Wire, request: &Message) -> Result<(), Flaw> {
        let name = request.need(CL_ORD_ID)?;
        if let Some(Named::MassCancel(all)) = wire.state.use_of(name)
            && request.is_set(POSS_RESEND)
        {
            if all.groups_left == 0 {
                wire.report(
                    all.report(name).with(TEXT, "it has run before, and did not run again"),
                );
            }
            return Ok(());
        }
        let echo = [MASS_CANCEL_REQUEST_TYPE, SYMBOL, SIDE].into_iter();
        let echo = echo.fold(Message::new(""), |echo, tag| echo.with_any(tag, request.get(tag)));
        match self.scope(&wire.state, name, request).map_err(|it| self.unless_unconfirmed(it)) {
            Ok((market, groups)) => {
                let (number, groups_left) =
                    (wire.state.serial, groups.len() + usize::from(market.is_none()));
                if market.is_none() {
                    let (name, covered) = (name.into(), groups.clone());
                    self.widenings.push(Widening { name, covered, has_asked: false });
                }
                let all =
                    MassCancel { echo, market, number, groups_left, closed: 0, failures: vec![] };
                wire.change(Change::Name(name.into(), Named::MassCancel(all.into()), wall_clock()));
                for group in groups {
                    add_step(wire, group, Task::CancelAll { name: name.into(), market });
                }
            }
            Err(refusal) => {
                wire.report(report(name, &echo, 0, Some(refusal.cause)).with(TEXT, refusal.text));
                note_refused(wire, name, Named::Refused);
            }
        }
        Ok(())
    }

    fn scope(
        &self,
        state: &State,
        name: &str,
        request: &Message,
    ) -> Result<(Option<MarketId>, Vec<GroupId>), Refusal> {
        check_new(state, name, request)?;
        // It still has room when orders have none.
        if state.steps.len() >= 2 * MOST_STEPS {
            return Err(too_many());
        }
        let own = [CL_ORD_ID, MASS_CANCEL_REQUEST_TYPE];
        match request.get(MASS_CANCEL_REQUEST_TYPE) {
            Some("7") => {
                terms::allow_only(request, &[&own])?;
                Ok((None, self.genesis.groups().collect()))
            }
            Some("1") => {
                terms::allow_only(request, &[&own, &[SYMBOL, SIDE]])?;
                let id = self.market_to_stop(state, request)?;
                let market = self.genesis.pair(id);
                let groups = match request.get(SIDE) {
                    Some(_) => vec![market.paying_group(terms::side(request)?)],
                    None => vec![market.base, market.quote],
                };
                Ok((Some(id), groups))
            }
            _ => Err(Cause::Unsupported.at(MASS_CANCEL_REQUEST_TYPE, "it must be 1 or 7")),
        }
    }

    /// If the symbol cannot be looked up, it goes by an unconfirmed word or by the session's own orders.
    fn market_to_stop(&self, state: &State, request: &Message) -> Result<MarketId, Refusal> {
        let has_symbol =
            |it: &&Order| terms::has_symbol_of(&self.genesis, request, it.terms.limit.market);
        let own = || {
            let open = state.orders.values().filter(|it| it.end.is_none());
            open.filter(has_symbol).max_by_key(|it| it.number).map(|it| it.terms.limit.market)
        };
        terms::market(&self.genesis, request)
            .or_else(|refusal| self.rumoured.or_else(own).ok_or(refusal))
    }

    /// A cancel-all has closed `order`, or has begun to, in the record `at`. That does not say which, so
    /// its place is kept for each of the session's that could have run by `time`. A close counts for
    /// the first of those that may cover its market.
    pub fn note_swept(
        &self,
        wire: &mut Wire,
        (order, is_closed): (ActionId, bool),
        (at, time): (RecordRef, Millis),
    ) {
        let delay = self.genesis.timings.longest_fence_ms() + TIME_SLACK_MS;
        let calls = wire.state.calls.values().filter(|it| it.request.request.group == at.group);
        let stops = calls.filter_map(|Call { request, steps, .. }| {
            let Request { actions, stamp, admit_by, .. } = &request.request;
            let step = steps.last().filter(|step| wire.state.steps.contains_key(step))?;
            let has_begun = wire.state.streaks.contains_key(step);
            let could_begin = (*stamp)?.time <= time + TIME_SLACK_MS && time <= admit_by + delay;
            let Action::CancelAll { market } = actions.last()?.1 else { return None };
            let goes_on = wire.state.swept.contains_key(step);
            (has_begun || could_begin).then_some((*step, market, goes_on || could_begin))
        });
        let market = wire.state.holding(order).map(|it| it.terms.limit.market);
        let mut is_counted = !is_closed;
        for (step, scope, may_count) in Vec::from_iter(stops) {
            wire.change(Change::MayHaveSwept(step, at));
            let covers = scope.zip(market).is_none_or(|(scope, market)| scope == market);
            if covers && may_count && !std::mem::replace(&mut is_counted, true) {
                wire.change(Change::Swept(step));
            }
        }
    }

    /// How many orders a forgotten mass cancel closed, if the closes alone show that it ran. One that closed
    /// none leaves no trace, and running it late is the same as if it had come late.
    pub fn swept_by(&self, state: &State, number: u64) -> Option<u32> {
        let Step { group, task: Task::CancelAll { name, .. }, .. } = state.steps.get(&number)?
        else {
            return None;
        };
        let Named::MassCancel(all) = state.use_of(name)? else { return None };
        state
            .swept
            .get(&number)
            .copied()
            .filter(|_| self.left_by(state, all, *group).next().is_none())
    }

    /// The session's orders in `group` that `all` is meant to close, and that are open.
    fn left_by<'a>(
        &self,
        state: &'a State,
        all: &MassCancel,
        group: GroupId,
    ) -> impl Iterator<Item = &'a Order> {
        state.orders.values().filter(move |order| {
            let limit = &order.terms.limit;
            let is_earlier = order.end.is_none() && order.number < all.number;
            is_earlier && self.payer(limit) == group && all.covers(&self.genesis, limit.market)
        })
    }

    /// Takes one group's result: how many orders it closed, or why it would not.
    pub fn take_mass_cancel(
        &self,
        wire: &mut Wire,
        name: String,
        group: GroupId,
        result: Result<u32, Failure>,
    ) {
        let Some(Named::MassCancel(mut all)) = wire.state.use_of(&name).cloned() else { return };
        match result {
            Ok(closed) => all.closed += u64::from(closed),
            Err(Failure { kind: FailureKind::Refused(Reason::NotAuthorised), .. })
                if !self.genesis.expects_grants(group)
                    && self.left_by(&wire.state, &all, group).next().is_none() =>
            {
                all.failures.push(format!("{}: {NO_GRANT}", self.genesis[group].symbol))
            }
            Err(Failure { text, .. }) => {
                let text = format!("{}: {text}", self.genesis[group].symbol);
                let refusal = Cause::MassCancelFailed.because(&text);
                let left = self.left_by(&wire.state, &all, group);
                let reject =
                    |it: &Order| cancel_reject(Some(it), (&name, &it.terms.name), true, &refusal);
                left.map(reject).collect::<Vec<_>>().into_iter().for_each(|it| wire.report(it));
                all.failures.push(text);
            }
        }
        end_part(wire, name, all);
    }
}

fn end_part(wire: &mut Wire, name: String, mut all: Box<MassCancel>) {
    all.groups_left -= 1;
    if all.groups_left == 0 {
        let mut failures = all.failures.join("; ");
        failures.truncate(failures.floor_char_boundary(LONGEST_TEXT));
        let failures = Some(failures).filter(|text| !text.is_empty());
        let text = failures.map(|text| format!("orders that pay these assets stay open. {text}"));
        wire.report(all.report(&name).with_any(TEXT, text));
    }
    wire.change(Change::Name(name, Named::MassCancel(all), wall_clock()));
}

impl MassCancel {
    /// A symbol stands for each market that has had it.
    pub fn covers(&self, genesis: &Genesis, market: MarketId) -> bool {
        self.market
            .is_none_or(|it| it == market || terms::has_symbol_of(genesis, &self.echo, market))
    }

    /// It is Rejected only if it changed nothing.
    fn report(&self, name: &str) -> Message {
        let has_failed = self.closed == 0 && self.failures.iter().any(|it| !it.ends_with(NO_GRANT));
        report(name, &self.echo, self.closed, has_failed.then_some(Cause::Other))
    }
}

fn report(name: &str, echo: &Message, closed: u64, refused: Option<Cause>) -> Message {
    let response = if refused.is_some() { Some("0") } else { echo.get(MASS_CANCEL_REQUEST_TYPE) };
    Message { kind: ORDER_MASS_CANCEL_REPORT.into(), ..echo.clone() }
        .with(CL_ORD_ID, name)
        .with(ORDER_ID, name)
        .with_any(MASS_CANCEL_RESPONSE, response)
        .with_any(MASS_CANCEL_REJECT_REASON, refused.map(Cause::mass_cancel_reject_reason))
        .with(TOTAL_AFFECTED_ORDERS, closed)
        .with(TRANSACT_TIME, time_text(wall_clock()))
}
