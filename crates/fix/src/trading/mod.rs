//! A session's side of the network: it signs each step in its turn, and takes what comes of it.

use crate::abandoned::Abandoned;
use crate::calls::{Balance, Failure, FailureKind, Line, Outcome, Prepared};
use crate::desk::Event;
use crate::drop_copy::{self, Names};
use crate::haste::Haste;
use crate::message::wall_clock;
use crate::orders::Order;
use crate::state::{Call, Change, State, Step, Task};
use crate::status::{Head, Questions};
use crate::switch::{self, Switch};
use crate::terms::{Cause, Refusal};
use crate::trace::{Streak, Trace};
use crate::turns::{self, Funds};
use crate::wire::Wire;
use anyhow::Result;
use harbourline_client::{AccountCommit, Client, Config, Effect, Trader};
use harbourline_types::{Account, ActionId, Genesis, GroupId, MarketId, Millis, Reason, SecretKey};
use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::Arc;
use tokio::sync::{mpsc, oneshot};

mod assets;
mod signing;
mod successors;
#[cfg(test)]
mod tests;

/// A request with no answer by then is reported as pending.
pub const PENDING_AFTER_MS: Millis = 1_000;
/// A group that got orders this lately is not what holds up the next.
const MOVING_WITHIN_MS: Millis = 2_000;

pub enum Role {
    Trader,
    /// With the names of the gateway's other sessions.
    DropCopy(Vec<Names>),
}

pub enum News {
    /// `None` if the group is out of reach.
    Prepared(GroupId, Option<Prepared>),
    Balance(GroupId, Balance),
    Admitted(ActionId),
    /// About a step and its action.
    Outcome(u64, ActionId, Outcome),
    /// The group no longer knows a step's action. The account's history up to this change does.
    Forgotten(u64, ActionId, u64),
    /// What history says of a forgotten mass cancel's step.
    Traced(u64, ActionId, Trace),
    Commit(GroupId, AccountCommit),
    Head(GroupId, Head),
    /// Every asset that had joined before this mass cancel is now known.
    Assets(String),
    /// The market that has this symbol, by a word that is not confirmed.
    Rumoured(String, Option<MarketId>),
}

pub struct Trading {
    pub genesis: Arc<Genesis>,
    pub role: Role,
    pub funds: Funds,
    /// Set if the session's orders must not outlast its client.
    pub switch: Option<Switch>,
    /// Whether its orders that may rest are marked as quotes.
    pub quotes: bool,
    pub abandoned: Abandoned,
    /// ClOrdIDs, each with the time at which it is reported as pending if it still is.
    pub to_announce: VecDeque<(Millis, String)>,
    account: Account,
    /// It signs reads, and a trader's requests.
    key: Option<SecretKey>,
    events: mpsc::Sender<Event>,
    client_config: Config,
    /// A session that has never been used keeps no connections.
    line: Option<Line>,
    preparing: HashSet<GroupId>,
    /// The groups that have been read since the Logon, so that orders cite the stops before it (O8).
    pub fresh: HashSet<GroupId>,
    /// Calls that wait for the journal.
    unsent: Vec<Call>,
    /// Calls that the client library has, each with the way to recall it.
    dispatched: Vec<(Call, oneshot::Sender<()>)>,
    /// Calls that the last run left, or a client that has gone.
    resumed: Vec<Call>,
    /// Their orders go only once the cancels among the steps below this have barred them.
    withheld_below: u64,
    /// Forgotten orders, each with its step and the change up to which history must first be read.
    forgotten: Vec<(u64, ActionId, u64)>,
    /// Forgotten mass cancels, each with its step, that have yet to be looked for in history.
    untraced: Vec<((u64, ActionId), Vec<Streak>)>,
    /// When each group last got orders.
    signed_at: HashMap<GroupId, Millis>,
    symbols: crate::symbols::Symbols,
    /// Of the request at hand.
    is_symbol_unconfirmed: bool,
    /// And the market that is then said to have its symbol, if it is a mass cancel.
    pub rumoured: Option<MarketId>,
    /// The symbols for which such a word is being sought.
    sought: HashSet<String>,
    pub widenings: Vec<crate::mass_cancel::Widening>,
    /// The assets that were known when it last looked.
    assets: HashSet<GroupId>,
    pub haste: Haste,
    pub questions: Questions,
}

impl Trading {
    pub fn new(
        (genesis, client_config): (Arc<Genesis>, Config),
        (role, account, key): (Role, Account, Option<SecretKey>),
        events: mpsc::Sender<Event>,
    ) -> Trading {
        Trading {
            genesis,
            role,
            funds: Default::default(),
            switch: None,
            quotes: false,
            abandoned: Default::default(),
            to_announce: Default::default(),
            account,
            key,
            events,
            client_config,
            line: Default::default(),
            preparing: Default::default(),
            fresh: Default::default(),
            unsent: Default::default(),
            forgotten: Default::default(),
            untraced: Default::default(),
            signed_at: Default::default(),
            haste: Default::default(),
            dispatched: Vec::new(),
            resumed: Vec::new(),
            withheld_below: 0,
            symbols: Default::default(),
            is_symbol_unconfirmed: false,
            rumoured: None,
            sought: HashSet::new(),
            widenings: Vec::new(),
            assets: HashSet::new(),
            questions: Questions::default(),
        }
    }

    pub fn line(&mut self) -> Result<Line> {
        if let Some(line) = &self.line {
            return Ok(line.clone());
        }
        let client = Client::connect(self.genesis.clone(), self.client_config.clone())?;
        let client = self.trader().map_or(client.clone(), |reader| client.reading_as(&reader));
        let line = Line { client, account: self.account, events: self.events.clone() };
        Ok(self.line.insert(line).clone())
    }

    /// Takes up what the last run left.
    pub fn resume(&mut self, state: &State) -> Result<()> {
        self.learn_assets(state)?;
        self.follow_assets(state)?;
        self.resume_widenings(state);
        self.resumed.extend(state.calls.values().cloned());
        let due = wall_clock() + PENDING_AFTER_MS;
        let names = state.orders.values().flat_map(Order::live_names);
        self.to_announce.extend(names.map(|name| (due, name.clone())));
        Ok(())
    }

    pub(crate) fn ready(&self, state: &State) -> BTreeMap<GroupId, Vec<u64>> {
        self.ready_lanes(state).first()
    }

    fn ready_lanes(&self, state: &State) -> turns::Ready {
        let now = wall_clock();
        let is_moving = |group| self.is_moving(group, now);
        turns::ready(&self.genesis, state, &self.funds, (self.haste.below, now), is_moving)
    }

    fn is_moving(&self, group: GroupId, now: Millis) -> bool {
        self.signed_at.get(&group).is_some_and(|at| now < at + MOVING_WITHIN_MS)
    }

    /// Asks for a stamp from each group whose turn it is. The steps are signed when that comes.
    pub fn advance(&mut self, state: &State) -> Result<()> {
        for (group, steps) in self.ready(state) {
            if self.preparing.insert(group) {
                let places = |step| matches!(state.steps[step].task, Task::Place { .. });
                let orders = if steps.iter().all(places) { steps.len() } else { 0 };
                let (line, is_new) = (self.line()?, !self.fresh.contains(&group));
                tokio::spawn(async move {
                    line.tell(line.clone().prepare(group, is_new, orders).await).await
                });
            }
        }
        for name in self.start_widenings() {
            let line = self.line()?;
            tokio::spawn(async move {
                if line.client.await_assets().await.is_ok() {
                    line.tell(News::Assets(name)).await
                }
            });
        }
        for group in self.questions.start_reads() {
            tokio::spawn(self.line()?.read_head(group));
        }
        Ok(())
    }

    pub fn tick(&mut self, wire: &mut Wire) {
        self.tick_at(wire, wall_clock());
    }

    fn tick_at(&mut self, wire: &mut Wire, now: Millis) {
        self.reject_overdue(wire, now);
        self.retry_abandoned(wire, now);
        self.hasten_cancels(wire, now);
        self.skip_cancelled(wire, now);
        self.ask_again(wire, now);
        self.answer_questions(wire, now);
        if let Role::DropCopy(names) = &self.role {
            drop_copy::forget_reductions(wire, names, now);
        }
        while let Some((_, name)) = self.to_announce.pop_front_if(|(due, _)| *due <= now) {
            self.announce(wire, &name);
        }
    }

    fn reject_overdue(&self, wire: &mut Wire, now: Millis) {
        let refusal = |group: GroupId| {
            let asset = &self.genesis[group].symbol;
            let why = match self.is_moving(group, now) {
                true => "has too many of the session's orders before it",
                false => {
                    "is out of reach or its members are unconfirmed, or an earlier request is held up"
                }
            };
            Cause::Stale.because(format!("it was not sent in time: {asset} {why}"))
        };
        self.reject_waiting(wire, |group, by| (by < now).then(|| refusal(group)));
    }

    /// Rejects each unsigned order for which `judge`, given its group and deadline, has a reason.
    fn reject_waiting(&self, wire: &mut Wire, judge: impl Fn(GroupId, Millis) -> Option<Refusal>) {
        let refused = wire.state.steps.iter().filter_map(|(number, step)| match step.task {
            Task::Place { order, replaces, by } if step.sent.is_none() => {
                Some((*number, order, replaces, judge(step.group, by)?))
            }
            _ => None,
        });
        for (number, order, replaces, refusal) in refused.collect::<Vec<_>>() {
            wire.change(Change::Step(number, None));
            if let Some(order) = wire.state.open_order(order).cloned() {
                self.refuse_placing(wire, order, replaces, refusal);
            }
        }
    }

    fn take_balance(&mut self, wire: &mut Wire, group: GroupId, balance: Balance) -> Result<()> {
        match balance {
            Balance::Known { after, free } => {
                self.fresh.insert(group);
                self.funds.free.entry(group).or_insert(free);
                if !wire.state.cursors.contains_key(&group) {
                    wire.change(Change::Cursor(group, after));
                    tokio::spawn(self.line()?.follow(group, after));
                }
            }
            // Their fills could not be reported.
            Balance::Private(why) => {
                self.reject_waiting(wire, |of, _| (of == group).then(|| Cause::Other.because(&why)))
            }
        }
        Ok(())
    }

    pub fn take(&mut self, wire: &mut Wire, news: News) -> Result<()> {
        match news {
            News::Prepared(group, prepared) => {
                self.preparing.remove(&group);
                let Some(Prepared { stamp, seen, balance, is_for_cancels }) = prepared else {
                    return Ok(());
                };
                balance.into_iter().try_for_each(|it| self.take_balance(wire, group, it))?;
                self.sign(wire, group, (stamp, seen), is_for_cancels);
            }
            News::Balance(asset, balance) => self.take_balance(wire, asset, balance)?,
            News::Assets(name) => self.end_widening(wire, name),
            News::Rumoured(symbol, market) => self.take_rumour(wire, &symbol, market),
            News::Admitted(id) => note_admitted(wire, id),
            News::Outcome(step, id, outcome) => self.take_outcome(wire, (step, id), outcome),
            News::Forgotten(step, id, last_change) => {
                self.forgotten.push((step, id, last_change));
                self.settle_forgotten(wire);
            }
            News::Traced(step, id, trace) => {
                let closed = match trace {
                    Trace::Ran(closed) => Some(closed),
                    Trace::Others => None,
                    Trace::Unknown => self.swept_by(&wire.state, step),
                };
                self.take_forgotten(wire, (step, id), closed);
            }
            News::Commit(asset, commit) => {
                if self.funds.free.insert(asset, commit.change.free) < Some(commit.change.free) {
                    self.funds.lacking.remove(&asset);
                }
                match &self.role {
                    Role::Trader => self.take_commit(wire, &commit),
                    Role::DropCopy(names) => drop_copy::report(wire, &self.genesis, names, &commit),
                }
                wire.change(Change::Cursor(asset, commit.change.sequence));
                self.settle_forgotten(wire);
                self.answer_questions(wire, wall_clock());
            }
            News::Head(asset, head) => {
                self.questions.take_head(asset, head);
                self.answer_questions(wire, wall_clock());
            }
        }
        Ok(())
    }

    /// An order that history has given no receipt did nothing. A cancel that may not have run is lost.
    fn settle_forgotten(&mut self, wire: &mut Wire) {
        let is_read = |(_, id, last_change): &mut (u64, ActionId, u64)| {
            wire.state.cursors.get(&id.group).copied().unwrap_or(0) >= *last_change
        };
        for (number, id, _) in Vec::from_iter(self.forgotten.extract_if(.., is_read)) {
            let Some(step) = wire.state.steps.get(&number) else { continue };
            let has_run = matches!(step.task, Task::Place { .. })
                && !turns::awaits_receipt(&wire.state, step);
            match wire.state.streaks.get(&number) {
                Some(streaks) => self.untraced.push(((number, id), streaks.clone())),
                None => self.take_forgotten(wire, (number, id), has_run.then_some(0)),
            }
        }
    }

    /// `closed` is set if the action ran.
    fn take_forgotten(&mut self, wire: &mut Wire, step: (u64, ActionId), closed: Option<u32>) {
        let text = "it was refused, or never ran".into();
        let outcome = closed.map(|closed| Effect::Acknowledged { closed });
        self.take_outcome(wire, step, outcome.ok_or(Failure { kind: FailureKind::Lost, text }));
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    /// A request that has not left by now is sent only to learn its fate. The client library may still
    /// hold any that is not known to be admitted, or may send it again.
    pub fn withhold_calls(&mut self, state: &State) {
        let may_yet_place = |(Call { request, .. }, _): &mut (Call, _)| {
            !request.request.is_protective()
                && state.unadmitted_call(request.request.id_at(0)).is_some()
        };
        for (call, recall) in self.dispatched.extract_if(.., may_yet_place) {
            self.resumed.extend(recall.send(()).is_ok().then_some(call));
        }
        self.resumed.append(&mut self.unsent);
        self.withheld_below = state.serial;
    }

    fn release_calls(&mut self, state: &State) -> Vec<Call> {
        let is_free = |call: &mut Call| {
            let request = &call.request.request;
            let must_precede = |(_, step): (_, &Step)| {
                let is_cancel = !matches!(step.task, Task::Place { .. });
                is_cancel && step.group == request.group && !turns::is_admitted(state, step)
            };
            request.is_protective() || !state.steps.range(..self.withheld_below).any(must_precede)
        };
        self.resumed.extract_if(.., is_free).collect()
    }

    fn trader(&self) -> Option<Trader> {
        self.key.clone().map(|key| Trader::delegated(key, self.account))
    }

    pub fn renew_switch(&mut self, state: &State) -> Result<()> {
        let Some(switch) = &mut self.switch else { return Ok(()) };
        for group in switch.start_renewals(state) {
            let Some(trader) = self.trader() else { break };
            tokio::spawn(switch::renew(self.line()?.client, trader, group));
        }
        Ok(())
    }

    fn start_call(&mut self, call: Call, author: Option<Trader>) -> Result<()> {
        let (recall, recalled) = oneshot::channel();
        tokio::spawn(self.line()?.call_until(call.clone(), author, recalled));
        self.dispatched.push((call, recall));
        Ok(())
    }

    pub fn dispatch(&mut self, state: &State) -> Result<()> {
        self.dispatched.retain(|(_, recall)| !recall.is_closed());
        for call in self.release_calls(state) {
            self.start_call(call, None)?;
        }
        for call in std::mem::take(&mut self.unsent) {
            self.start_call(call, self.trader())?;
        }
        for (step, streaks) in std::mem::take(&mut self.untraced) {
            tokio::spawn(self.line()?.trace(step, streaks));
        }
        Ok(())
    }

    pub fn note_run(&self, wire: &mut Wire, action: ActionId) {
        if let Some((key, call, position)) = wire.state.unadmitted_call(action)
            && call.is_shown_by(position)
        {
            wire.change(Change::Admitted(key));
        }
    }

    fn take_outcome(&mut self, wire: &mut Wire, (number, id): (u64, ActionId), outcome: Outcome) {
        let is_this = |step: &&Step| step.sent.is_some_and(|sent| sent.1 == id);
        let Some(step) = wire.state.steps.get(&number).filter(is_this).cloned() else { return };
        let kind = outcome.as_ref().err().map(|failure| failure.kind);
        if let None | Some(FailureKind::Refused(_)) = kind {
            self.note_run(wire, id);
        }
        let refused = kind.and_then(FailureKind::reason);
        self.funds.note(&self.genesis, &wire.state, &step, refused);
        let is_cancel = !matches!(step.task, Task::Place { .. });
        let is_lost = is_cancel && kind == Some(FailureKind::Lost);
        // Only what the journal kept from before an upgrade has an old form.
        let is_outdated = is_cancel && refused == Some(Reason::Unstamped);
        let call = step.sent.and_then(|(key, _)| wire.state.calls.get(&key));
        // One that was admitted may have been refused, and no client is there to notice.
        let must_run = self.abandoned.is_cancelled_by(&step.task);
        if is_outdated || is_lost && (must_run || call.is_some_and(|call| !call.is_admitted)) {
            // A cancel is as good late, so it is signed again, and keeps its turn.
            return wire.change(Change::Step(number, Some(Step { sent: None, ..step })));
        }
        if (refused == Some(Reason::MarketDelisted) || is_lost)
            && self.retry_in_successor(wire, number)
        {
            return;
        }
        wire.change(Change::Step(number, None));
        let result = match outcome {
            Ok(Effect::Acknowledged { closed }) => Ok(closed),
            Err(failure) if !is_lost => Err(failure),
            // A cancel that was admitted has done its work, though its group has forgotten it since.
            _ => Ok(0),
        };
        match (step.task, result) {
            (Task::CancelAll { name, .. }, result) => {
                self.take_mass_cancel(wire, name, step.group, result)
            }
            (Task::Place { .. }, Err(failure)) => {
                if !self.cancel_unreduced(wire, id, refused) {
                    self.take_failure(wire, id, failure)
                }
            }
            (Task::CancelUnreduced { order }, Err(failure)) => {
                self.leave_unreduced(wire, order, &failure.text)
            }
            (Task::Cancel { order }, Err(failure)) => {
                if must_run {
                    self.abandoned.note_refusal(wall_clock());
                }
                self.refuse_cancel(wire, order, &failure.text)
            }
            (Task::CancelReplaced { .. }, _) | (_, Ok(_)) => {}
        }
    }
}

pub fn add_step(wire: &mut Wire, group: GroupId, task: Task) {
    wire.change(Change::Step(wire.state.serial, Some(Step { group, task, sent: None })));
}

fn note_admitted(wire: &mut Wire, action: ActionId) {
    if let Some((key, ..)) = wire.state.unadmitted_call(action) {
        wire.change(Change::Admitted(key));
    }
}
