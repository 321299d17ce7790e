//! Sends a host's actions at their times through the client library, and times the answers.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use foldhash::HashSet;
use harbourline_audit::Witness;
use harbourline_client::{self as client, Driver, Event, Evidence, Fill, SubmitError};
use harbourline_peer::sampling::sample_key;
use harbourline_trace::{Op, Timed};
use harbourline_types::{Action, ActionId, Genesis, Micros, PeerId, Reason};
use serde::{Deserialize, Serialize};

use super::plan::Plan;
use super::sealers::OwnSealer;
use super::signing::{Keys, Translator};
use super::stages::Samples;
use super::tally::{Outcome, Tally};
use super::views::{self, Views};

/// The most actions sent before answers are read again.
const ACTIONS_PER_TURN: usize = 4096;
/// How long after the last answer a resting order may still prove to be a taker.
const LINGER_US: Micros = 500_000;
/// A machine gets one sending thread for this many cores.
const CORES_PER_SENDER: usize = 8;
/// It gets one for every core or more, if each would have this many actions a second.
const SENDER_RATE: u64 = 10_000;
/// How often the heights that orders cite are looked over.
const REFRESH_EVERY: Duration = Duration::from_secs(30);

/// What each sending thread is given.
#[derive(Clone)]
pub struct Load<'a> {
    pub translator: Translator<'a>,
    pub genesis: &'a Arc<Genesis>,
    pub start: Instant,
    /// The least time between two sends, unless it follows the waits.
    pub batch: Option<Duration>,
    pub sends_early_cancels: bool,
    /// How long to wait for answers after the trace has ended.
    pub patience: Duration,
    /// How many markets' books each client follows.
    pub follow: u16,
}

/// What the clients of one thread, host or replay saw.
#[derive(Default, Serialize, Deserialize)]
pub struct Results {
    pub tally: Tally,
    pub witnesses: HashSet<Witness>,
    pub effort: Effort,
    pub views: Views,
    pub samples: Samples,
}

/// How hard the clients had to work.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Effort {
    /// Copies of requests sent beyond the first.
    pub resent: u64,
    /// The most that an action was sent after its time. Its wait includes this.
    pub latest_send_us: Micros,
    /// Sealers that were made for one trader and group.
    pub own_sealers: usize,
}

impl Results {
    pub fn merge(&mut self, other: Results) {
        self.tally.merge(other.tally);
        self.views.merge(other.views);
        self.samples.merge(other.samples);
        self.witnesses.extend(other.witnesses);
        self.effort.own_sealers += other.effort.own_sealers;
        self.effort.resent += other.effort.resent;
        self.effort.latest_send_us = self.effort.latest_send_us.max(other.effort.latest_send_us);
    }
}

/// The brokers and actions of one sending thread.
#[derive(Default)]
pub struct Share<'a> {
    brokers: Vec<PeerId>,
    pub actions: Vec<&'a Timed>,
    pub sealers: Vec<OwnSealer>,
}

/// Divides the host's `brokers`, with their traders' actions, among its sending threads.
pub fn divide<'a>(plan: &'a Plan, brokers: &[PeerId]) -> Vec<Share<'a>> {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    let usual = brokers.len().div_ceil((cores / CORES_PER_SENDER).max(1)).max(CORES_PER_SENDER);
    let rate = plan.actions.len() as u64 * 1_000_000 / plan.end_us.max(1);
    let needed = cores.min((rate / SENDER_RATE) as usize).max(1);
    let chunks = brokers.chunks((brokers.len() / needed).clamp(1, usual));
    let mut shares: Vec<_> =
        chunks.map(|chunk| Share { brokers: chunk.to_vec(), ..Share::default() }).collect();
    for (line, trader) in plan.actions.iter().filter_map(|line| Some((line, plan.signer(line)?))) {
        let broker = plan.setup.broker_of(trader);
        let after = shares.partition_point(|share| share.brokers[0].index() <= broker);
        shares[after - 1].actions.push(line);
    }
    shares
}

impl Load<'_> {
    /// Sends `share` on the calling thread, and returns when all is answered or the time is up.
    pub fn send(self, share: Share) -> anyhow::Result<Results> {
        let (runtime, mut driver) = crate::visitor::client(self.genesis, share.brokers)?;
        let effort = Effort { own_sealers: share.sealers.len(), ..Effort::default() };
        share.sealers.into_iter().for_each(|(key, sealer)| driver.core().give_sealer(key, sealer));
        views::follow(driver.core(), self.genesis, self.follow);
        let sender = Sender {
            load: self,
            driver,
            keys: Keys::default(),
            outcomes: Vec::with_capacity(share.actions.len()),
            actions: share.actions,
            turned_away: Default::default(),
            unsent: Default::default(),
            next_send_us: 0,
            last_event_us: 0,
            mean_wait_us: 0,
            results: Results { effort, ..Results::default() },
        };
        Ok(runtime.block_on(sender.run()))
    }
}

struct Sender<'a> {
    load: Load<'a>,
    driver: Driver,
    keys: Keys,
    actions: Vec<&'a Timed>,
    /// One for each action sent so far.
    outcomes: Vec<Outcome>,
    /// The tags of the actions that brokers have turned away, and whose outcomes have yet to come.
    turned_away: HashSet<u64>,
    /// The orders that were refused before they were signed.
    unsent: HashSet<ActionId>,
    next_send_us: Micros,
    last_event_us: Micros,
    mean_wait_us: Micros,
    results: Results,
}

impl Sender<'_> {
    async fn run(mut self) -> Results {
        let mut events = Vec::new();
        let mut refresh_at = Instant::now();
        loop {
            if Instant::now() >= refresh_at {
                let now = self.driver.now();
                self.driver.core().refresh_heights(now);
                refresh_at = Instant::now() + REFRESH_EVERY;
            }
            let sent = self.send_due();
            self.driver.step(&mut events);
            let now_us = self.now_us();
            events.drain(..).for_each(|event| self.record(event, now_us));
            if sent {
                // Lets the connections write, however much there is to read.
                tokio::task::yield_now().await;
            }
            let wake_us = match self.due_us() {
                Some(due_us) => due_us,
                None if now_us >= self.end_us() => break,
                None => self.end_us(),
            };
            let wake = refresh_at.min(self.load.start + Duration::from_micros(wake_us));
            let _ = tokio::time::timeout_at(wake.into(), self.driver.wait()).await;
        }
        self.results.tally = Tally::of(&self.actions, &self.outcomes, self.now_us());
        self.results.effort.resent = self.driver.core().resent();
        self.results
    }

    fn now_us(&self) -> Micros {
        self.load.start.elapsed().as_micros() as Micros
    }

    /// When to send next, if anything is left.
    fn due_us(&self) -> Option<Micros> {
        Some(self.actions.get(self.outcomes.len())?.at_us.max(self.next_send_us))
    }

    /// When to stop, once everything is sent.
    fn end_us(&mut self) -> Micros {
        let trace_end_us = self.load.translator.plan.end_us;
        match self.driver.core().pending() {
            0 => trace_end_us.max(self.last_event_us) + LINGER_US,
            _ => trace_end_us + self.load.patience.as_micros() as Micros,
        }
    }

    /// Hands the client the actions whose time has come, and returns whether there were any.
    fn send_due(&mut self) -> bool {
        let (now_us, first) = (self.now_us(), self.outcomes.len());
        if Instant::now() < self.load.start || self.due_us().is_none_or(|due_us| due_us > now_us) {
            return false;
        }
        let latest = &mut self.results.effort.latest_send_us;
        *latest = (now_us - self.actions[first].at_us).max(*latest);
        let due = self.actions[first..].iter().take_while(|line| line.at_us <= now_us);
        for tag in first..first + due.take(ACTIONS_PER_TURN).count() {
            let outcome = self.submit(tag, now_us);
            self.outcomes.push(outcome);
        }
        if self.outcomes.len() - first < ACTIONS_PER_TURN {
            self.next_send_us = now_us + self.batch_us();
        }
        true
    }

    /// Gives what is known at once. A trader who is told that an order was not sent does not cancel it.
    fn submit(&mut self, tag: usize, now_us: Micros) -> Outcome {
        let Some((trader, action, options)) = self.load.translator.translate(self.actions[tag])
        else {
            return Outcome::default();
        };
        if let Action::Cancel { order } = action {
            if !self.load.sends_early_cancels
                && let Some(tag) = self.driver.core().withdraw(order)
            {
                let cause = self.driver.core().cause_of_crowd(order.group);
                self.not_sent(order, tag, cause, now_us);
            }
            if self.unsent.remove(&order) {
                return Outcome { is_needless: true, ..Outcome::default() };
            }
        }
        let (now, options) = (self.driver.now(), client::Options { tag: tag as u64, ..options });
        let submitted = self.driver.core().submit(now, self.keys.of(trader), action, options);
        let refusal = submitted.err().map(|error| match error {
            SubmitError::TooManyPending => Reason::Overloaded,
            _ => Reason::Malformed,
        });
        let (answered_us, is_unsent) = (refusal.map(|_| now_us), refusal.is_some());
        Outcome { answered_us, refusal, is_unsent, ..Outcome::default() }
    }

    fn not_sent(&mut self, id: ActionId, tag: u64, reason: Reason, now_us: Micros) {
        let outcome = &mut self.outcomes[tag as usize];
        (outcome.answered_us, outcome.refusal) = (Some(now_us), Some(reason));
        outcome.is_unsent = true;
        self.unsent.insert(id);
    }

    /// Each send wakes brokers, so the slower the network is, the less often it is sent to.
    fn batch_us(&self) -> Micros {
        let following = || (self.mean_wait_us / 16).clamp(1_000, 8_000);
        self.load.batch.map_or_else(following, |batch| batch.as_micros() as Micros)
    }

    fn record(&mut self, event: Event, now_us: Micros) {
        if !matches!(event, Event::Feed { .. }) {
            self.last_event_us = now_us;
        }
        match event {
            Event::Overloaded { tag, .. } => _ = self.turned_away.insert(tag),
            Event::Outcome { id, tag, outcome } => {
                let was_turned_away = self.turned_away.remove(&tag);
                let refusal = match outcome {
                    client::Outcome::Answered(answer) => {
                        self.witness(&answer.evidence);
                        answer.fills.iter().for_each(|fill| self.count_fill(id, tag, fill, now_us));
                        answer.refusal()
                    }
                    client::Outcome::OfferGone(proof) => {
                        self.witness(&proof.evidence);
                        Some(Reason::OfferGone)
                    }
                    client::Outcome::NeverRan { hint, .. } => Some(hint.unwrap_or(Reason::TooLate)),
                    client::Outcome::MayHaveRun(_) => Some(Reason::Overloaded),
                    client::Outcome::NotSent(reason) => {
                        return self.not_sent(id, tag, reason, now_us);
                    }
                    client::Outcome::Forgotten if was_turned_away => Some(Reason::Overloaded),
                    // The client has no certified answer, so the action stays unanswered.
                    client::Outcome::Forgotten => {
                        return self.outcomes[tag as usize].is_forgotten = true;
                    }
                    client::Outcome::Conflict => return,
                };
                let wait_us = now_us - self.actions[tag as usize].at_us;
                self.mean_wait_us = (self.mean_wait_us * 63 + wait_us) / 64;
                let outcome = &mut self.outcomes[tag as usize];
                (outcome.answered_us, outcome.refusal) = (Some(now_us), refusal);
                // An edit that takes has more commits, and would be all of the slowest.
                let is_edit = matches!(&self.actions[tag as usize].op, Op::Offer(it) if it.replaces.is_some());
                let sample = sample_key(&id).filter(|_| outcome.fills > 0 && !is_edit);
                self.results
                    .samples
                    .takers
                    .extend(sample.map(|key| (key, now_us - wait_us, now_us)));
            }
            Event::LateFill { id, tag, fill } => {
                self.witness(&fill.evidence);
                self.count_fill(id, tag, &fill, now_us);
            }
            Event::Feed { topic, records } if now_us >= self.load.translator.plan.warm_us => {
                self.results.views.note(self.driver.now().wall, topic, &records);
            }
            _ => {}
        }
    }

    /// An action waits for the last fill in which it is the taker, even one after its receipt.
    fn count_fill(&mut self, id: ActionId, tag: u64, fill: &Fill, now_us: Micros) {
        let outcome = &mut self.outcomes[tag as usize];
        outcome.fills += fill.taken_by(id).count() as u32;
        outcome.answered_us = Some(now_us);
    }

    fn witness(&mut self, evidence: &Evidence) {
        let witness = |(group, height, digest)| Witness { group, height, digest };
        self.results.witnesses.extend(evidence.witnesses().map(witness));
    }
}
