//! How a ledger comes to its end, once three members have staged the next format (V1, V2).

use crate::exchange::Exchange;
use harbourline_types::{
    AT_ONCE, Action, Extract, Input, Membership, Message, Millis, Output, QUORUM, Reason, Record,
    Request, SEATS, Seat,
};
use serde::{Deserialize, Serialize};

/// The longest that a group waits for fills to end. An appeal takes about 5 s.
const DRAIN_MS: Millis = 8_000;
/// A group with open fills calls the others this often, so that they stay as its panel ...
const CALL_EVERY_MS: Millis = 250;
/// ... for this long after each call, and after the drain's start.
const STAY_MS: Millis = 1_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Upgrade {
    /// The time that each member has staged.
    pub staged: [Option<Millis>; SEATS],
    pub phase: UpgradePhase,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub enum UpgradePhase {
    #[default]
    Trading,
    /// It opens and joins no fill.
    Draining { until: Millis, stays_until: Millis, calls_at: Millis },
    /// It takes no request either, and finishes those that it has.
    Closing,
    /// Nothing changes any more.
    Ended,
}

impl Upgrade {
    /// The time on which three members agree.
    pub fn agreed(&self) -> Option<Millis> {
        let staged = || self.staged.iter().flatten().copied();
        let backers = |time| staged().filter(|other| [time, AT_ONCE].contains(other)).count();
        staged().filter(|time| backers(*time) >= QUORUM).min()
    }

    pub fn is_trading(&self) -> bool {
        self.phase == UpgradePhase::Trading
    }

    pub fn has_ended(&self) -> bool {
        self.phase == UpgradePhase::Ended
    }

    /// A word counts only until the drain starts.
    fn stage(&mut self, seat: Seat, time: Option<Millis>) {
        if self.is_trading() {
            self.staged[seat.index()] = time;
        }
    }

    /// A seat's new holder has its own word to give. A handover is its commit's last record.
    pub(crate) fn forget_retired(&mut self, out: &Output) {
        if let Some(Record::Handover(handover)) = out.records().last() {
            self.stage(handover.replacement.seat, None);
        }
    }

    pub(crate) fn is_closing(&self) -> bool {
        self.phase == UpgradePhase::Closing
    }

    /// Whether `input` may still run. The members that sign the export are those of the drain.
    pub(crate) fn admits(&self, input: &Input) -> bool {
        match input {
            Input::Approval(_) => self.is_trading(),
            Input::Request { .. } | Input::Match(_) => self.phase != UpgradePhase::Closing,
            _ => true,
        }
    }
}

impl Exchange {
    pub fn upgrade(&self) -> &Upgrade {
        &self.upgrade
    }

    /// The time of the last commit.
    pub fn time(&self) -> Millis {
        self.cx.now
    }

    /// Comes before the commit's inputs run, so that no fill opens at the agreed time or later.
    pub(crate) fn begin_upgrade(&mut self, inputs: &[(Seat, &Input)]) {
        let now = self.cx.now;
        for (seat, input) in inputs {
            if let Input::Membership(Membership::Upgrade(time)) = input {
                self.upgrade.stage(*seat, *time);
            }
        }
        if self.upgrade.is_trading() && self.upgrade.agreed().is_some_and(|time| time <= now) {
            let [until, stays_until, calls_at] =
                [DRAIN_MS, STAY_MS, CALL_EVERY_MS].map(|it| now + it);
            self.upgrade.phase = UpgradePhase::Draining { until, stays_until, calls_at };
        }
        if !self.upgrade.is_trading() {
            self.cx.engine.drain();
        }
    }

    /// Notes whether another group still needs its panel.
    pub(crate) fn hear_calls(&mut self, extract: &Extract) {
        let UpgradePhase::Draining { stays_until, .. } = &mut self.upgrade.phase else { return };
        let is_call = |record: Record| {
            matches!(record, Record::Sent(it)
                if it.to == self.cx.group && it.sequence > 0 && it.message == Message::Ack)
        };
        if extract.decoded().any(|(_, record)| is_call(record)) {
            *stays_until = self.cx.now + STAY_MS;
        }
    }

    /// Comes after the inputs and the deadlines.
    pub(crate) fn advance_upgrade(&mut self, out: &mut Output) {
        let (now, has_fills) = (self.cx.now, self.cx.engine.fills_to_drain() > 0);
        if let UpgradePhase::Draining { until, stays_until, calls_at } = &mut self.upgrade.phase {
            if now >= *until || !has_fills && now >= *stays_until {
                self.upgrade.phase = UpgradePhase::Closing;
            } else if has_fills && now >= *calls_at {
                *calls_at = now + CALL_EVERY_MS;
                self.cx.engine.call_all(out);
            }
        }
        if self.upgrade.phase == UpgradePhase::Closing {
            self.wind_up(out);
        }
    }

    /// Ends all that has changed nothing, or is in no fill. What protects its owner still runs.
    fn wind_up(&mut self, out: &mut Output) {
        self.cx.engine.give_up_all(out);
        self.follow_through(out);
        let may_go = |_, _: &Request, action: &Action| !action.is_protective();
        for owner in self.cx.waits.requests.owners() {
            self.end_waiting(&owner, may_go, Reason::GroupUnreachable, out);
        }
        self.end_sweeps_in_no_fill(out);
        // No order that was signed before an upgrade can run after it (O8).
        self.dismiss_lapsed_reductions(Millis::MAX, usize::MAX, out);
    }

    /// Ends the ledger if all that is left waits for undecided fills. It comes after the markets' turn.
    pub(crate) fn end_if_quiet(&mut self, out: &mut Output) {
        let waits = &self.cx.waits;
        let is_quiet = self.upgrade.phase == UpgradePhase::Closing
            && waits.requests.load() == 0
            && !waits.has_backlog()
            && self.sweeps.staked.iter().all(|(_, sweep)| sweep.fill.is_some())
            && self.purges.all().all(|purge| purge.markets.is_empty())
            && self.purges.deferring().next().is_none()
            && self.trading.errands.is_empty()
            && self.trading.heirs.is_empty()
            && self.trading.arrivals.iter().all(|(_, arrival)| arrival.is_ruled)
            && self.sweeps.batches.next_lapse().is_none()
            && self.offers.next_expiry().is_none_or(|(time, _)| time > self.cx.now);
        if is_quiet {
            for market in self.cx.markets_served() {
                self.feeds.publish(&self.cx, &mut self.offers, market, out);
            }
            self.upgrade.phase = UpgradePhase::Ended;
        }
    }

    pub(crate) fn upgrade_timer(&self) -> Option<Millis> {
        match self.upgrade.phase {
            UpgradePhase::Trading => self.upgrade.agreed(),
            UpgradePhase::Draining { until, stays_until, calls_at } => {
                Some(until.min(if self.cx.engine.fills_to_drain() > 0 {
                    calls_at
                } else {
                    stays_until
                }))
            }
            UpgradePhase::Closing => Some(self.cx.now),
            UpgradePhase::Ended => None,
        }
    }
}
