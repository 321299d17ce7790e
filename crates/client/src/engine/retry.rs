//! Sends each job, and sends it again through other brokers.
//!
//! A copy is free when its broker has provably failed, since it only replaces a lost one. Any
//! other copy may be chasing slowness that all brokers share, so it is paid from a budget.

use super::Core;
use super::barring::Sequel;
use super::broker::Broker;
use super::denials::{LOOK_EVERY, SLOW_WITNESS};
use super::jobs::{Attempt, Body, Excuse, Job, Purpose, Wait, Work};
use super::pace::{Effort, MS, SECOND};
use crate::{Event, Ticket, Unserved};
use harbourline_types::{
    ClientMessage, GroupId, Micros, PeerId, Query, Read, Reason, Seat, SignedSeal,
};
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::sync::Arc;

/// The gap between copies doubles up to this.
pub const LONGEST_GAP: Micros = 2 * SECOND;
/// How often a job looks whether the broker that it waits for has connected.
const DIAL_CHECK: Micros = 2 * MS;
const FREE_COPIES: u32 = 2;
const REMEMBERED_ATTEMPTS: usize = 8;
/// Brokers that must give an excuse before it is passed on to the caller.
pub(super) const AGREE_ON_REJECTION: usize = 2;
/// For this long after they have agreed that a group is overloaded, one is believed.
const OVERLOAD_LASTS: Micros = SECOND;
const AGREE_ON_NO_HISTORY: usize = 3;

/// A `seal` in the given `form`, after word that it holds `only_cancels`, if it does.
fn called(
    only_cancels: bool,
    seal: Arc<SignedSeal>,
    form: fn(Arc<SignedSeal>) -> ClientMessage,
) -> SmallVec<[ClientMessage; 1]> {
    let word = seal.seal.ids.first().filter(|_| only_cancels).copied().map(ClientMessage::Cancels);
    word.into_iter().chain([form(seal)]).collect()
}

/// The groups of the brokers that have given `excuse`.
fn givers(job: &Job, excuse: Excuse) -> SmallVec<[GroupId; 8]> {
    job.attempts.iter().filter(|it| it.excuse == Some(excuse)).map(|it| it.peer.group()).collect()
}

impl Core {
    pub(super) fn retry(&mut self) {
        let now = self.now.monotonic;
        self.collect_debts();
        self.move_deserted();
        while let Some(&Reverse((due, number))) = self.jobs.timers.peek() {
            let is_live = self.jobs.is_waiting(number, Wait::Until(due));
            if is_live && due > now {
                break;
            }
            self.jobs.timers.pop();
            if is_live {
                self.overdue(number);
            }
        }
        self.spend_budgets();
        while let Some(&number) = self.jobs.unplaced.front() {
            if self.jobs.is_waiting(number, Wait::Broker) && !self.send(number) {
                break;
            }
            self.jobs.unplaced.pop_front();
        }
    }

    /// Sends one more copy; false if no broker is ready.
    fn send(&mut self, number: u64) -> bool {
        let now = self.now.monotonic;
        if self.awaits_admit_by(number) || self.awaits_locks(number) || self.awaits_broker(number) {
            return true;
        }
        let Some(job) = self.jobs.table.get_mut(&number) else { return true };
        let insisted = job.insists_on.take().filter(|peer| self.pool.may_reach(*peer, now));
        let job = &self.jobs.table[&number];
        // Only a read through the broker that has a private subscription opens it (A3).
        let follows = self.followed_by(job);
        let source = follows
            .and(self.feed_source())
            .filter(|it| self.sound_brokers().any(|sound| sound == *it));
        let tried: SmallVec<[_; 8]> = job.attempts.iter().map(|attempt| attempt.peer).collect();
        let choice = match job.sends {
            _ if insisted.is_some() => insisted,
            0 if source.is_some() => source,
            0 => self.pool.first_choice(job.preferred, now),
            _ => self.pool.next_choice((job.preferred, Some(job.group)), &tried),
        };
        let Some(peer) = choice else { return false };
        if self.jobs.is_waiting(number, Wait::Signature) {
            return true;
        }
        follows.into_iter().for_each(|topic| self.note_opening(topic, peer));
        let (mut session, remembered) = (0, self.remembered_attempts());
        for message in self.messages(number) {
            let message = self.dress(&self.jobs.table[&number], self.pool.seat_of(peer), message);
            session = self.send_copy(number, peer, message);
        }
        let Some(job) = self.jobs.table.get_mut(&number) else { return true };
        let repeat = tried.iter().position(|other| *other == peer);
        let is_full = tried.len() >= remembered && job.denial.is_none();
        if let Some(old) = repeat.or(is_full.then_some(0)) {
            job.attempts.remove(old);
        }
        job.attempts.push(Attempt { peer, session, at: now, excuse: None });
        match job.sends {
            0 => job.first_sent = now,
            _ => self.jobs.resent += 1,
        }
        let patience = self.jobs.patience.of(job.work.effort());
        // A broker on trial gets only a head start, so that its trader pays little if it fails.
        let on_trial = job.sends == 0
            && !matches!(job.work.effort(), Effort::Search)
            && self.pool.get(peer).is_some_and(|broker| !broker.is_sound())
            && self.pool.iter().any(|(_, broker)| broker.is_sound());
        // The second broker may have failed with the first, so only later waits double.
        let wait = match job.sends {
            _ if job.denial.is_some() => LOOK_EVERY,
            _ if on_trial => patience / 4,
            0 | 1 => self.jobs.patience.of_silence(job.work.effort()),
            later => patience << (later - 1).min(8),
        };
        let due = now + wait.min(LONGEST_GAP.max(patience));
        (job.sends, job.wait) = (job.sends + 1, Wait::Until(due));
        self.jobs.timers.push(Reverse((due, number)));
        true
    }

    /// Whether the job waits for the one broker that it must go to, which is dialled if need be.
    fn awaits_broker(&mut self, number: u64) -> bool {
        let now = self.now.monotonic;
        let Some(job) = self.jobs.table.get_mut(&number) else { return false };
        let Some(peer) = job.insists_on else { return false };
        self.pool.visit(peer, now);
        let waits = self.pool.is_coming(peer, now);
        if waits {
            job.wait = Wait::Until(now + DIAL_CHECK);
            self.jobs.timers.push(Reverse((now + DIAL_CHECK, number)));
        }
        waits
    }

    /// Whether the job is an order that was turned away, and whose fate is not yet worth asking.
    fn awaits_admit_by(&mut self, number: u64) -> bool {
        let job = &self.jobs.table[&number];
        let open = match &job.work {
            Work::Request { open, .. } if self.sequel(job) == Sequel::Wait => open,
            _ => return false,
        };
        let admit_by = open.iter().map(|id| id.admit_by).max().unwrap_or(0);
        let Some(left) = admit_by.checked_sub(self.group_time(self.now, job.group)) else {
            return false;
        };
        let due = self.now.monotonic.saturating_add(left.saturating_add(1).saturating_mul(MS));
        self.jobs.budgets.entry(job.group).or_default().release(number);
        self.jobs.table.entry(number).and_modify(|job| job.wait = Wait::Until(due));
        self.jobs.timers.push(Reverse((due, number)));
        true
    }

    /// A job is always sent as the same signed bytes, so it runs once (O1). Past its admit-by
    /// time, what is left to learn is each action's fate.
    fn messages(&mut self, number: u64) -> SmallVec<[ClientMessage; 1]> {
        let first_seal = self.jobs.table.get_mut(&number).and_then(|job| job.first_seal.take());
        let job = &self.jobs.table[&number];
        let (group, time) = (job.group, self.group_time(self.now, job.group));
        let message = match &job.work {
            // Only the seal itself can bring its request, and its group opens it at any time.
            Work::Request { body: Body::Sealed(seal, _), .. } => {
                return called(job.only_cancels, seal.clone(), ClientMessage::Relay);
            }
            Work::Request { open, .. }
                if job.sends > 0 && open.iter().all(|id| time > id.admit_by)
                    || self.sequel(job) == Sequel::AskFates =>
            {
                let open = open.clone();
                let fate = |id| Read { id: self.question_id(group, None), query: Query::Fate(id) };
                return open.into_iter().map(fate).map(ClientMessage::Read).collect();
            }
            Work::Request { body: Body::Plain(signed), refusable: true, .. } => {
                ClientMessage::Claim(signed.clone())
            }
            Work::Request { body: Body::Plain(signed), .. } => {
                ClientMessage::Submit(signed.clone())
            }
            // A cancel goes plain if it cannot be sealed, or if a full disk refuses its seal like an order.
            Work::Request { body: Body::ToSeal(signed), .. }
                if signed.request.is_protective()
                    && (!self.can_seal(group) || self.is_disk_surely_full(job)) =>
            {
                ClientMessage::Submit(signed.clone())
            }
            Work::Request { body: Body::ToSeal(signed), .. } => {
                let may_show = job.author.as_ref().is_some_and(|it| !it.hides_key);
                let seal = self.sealer_for(&signed.request, may_show).and_then(|sealer| {
                    let made = first_seal.filter(|it| sealer.has_made(&it.seal));
                    made.or_else(|| sealer.seal(signed).map(Arc::new))
                });
                let send = |it| called(signed.request.is_protective(), it, ClientMessage::Sealed);
                return seal.map(send).unwrap_or_default();
            }
            Work::Read(read, _) => ClientMessage::Read(read.clone()),
            Work::Match(hint, _) => ClientMessage::Match(hint.clone()),
            Work::Fetch(fetch, _) => ClientMessage::Fetch { token: number, fetch: fetch.clone() },
        };
        smallvec::smallvec![message]
    }

    pub(super) fn resend(&mut self, number: u64) {
        let is_due = |job: &&mut Job| !matches!(job.wait, Wait::Broker | Wait::Signature);
        if let Some(job) = self.jobs.table.get_mut(&number).filter(is_due) {
            job.wait = Wait::Broker;
            self.jobs.unplaced.push_back(number);
        }
    }

    pub(super) fn resend_to(&mut self, number: u64, peer: PeerId) {
        self.jobs.table.entry(number).and_modify(|job| job.insists_on = Some(peer));
        self.resend(number);
    }

    /// Whether the job's last copy is lost, or sits with a failed broker while a sound one has yet
    /// to be tried.
    fn is_stranded(&self, job: &Job) -> bool {
        let Some(last) = job.attempts.last() else { return false };
        // Its copies were refused, and not lost.
        if job.turned_away.is_some() {
            return false;
        }
        // A broker that is slow in an overload is no worse than the next.
        let is_general = self.was_overloaded(job, LONGEST_GAP);
        let untried = |peer| job.attempts.iter().all(|attempt| attempt.peer != peer);
        // A mute or blamed broker may only be slow. Were each copy free, one hitch after another
        // would pass all jobs round all brokers.
        let has_failed = |broker: &Broker| {
            !broker.is_ready()
                || job.sends <= FREE_COPIES
                    && !is_general
                    && !broker.is_sound()
                    && !broker.has_delivered_since(last.at)
        };
        !self.pool.holds(last.peer, last.session)
            || self.pool.get(last.peer).is_some_and(has_failed) && self.sound_brokers().any(untried)
    }

    fn move_deserted(&mut self) {
        if self.pool.deserted.is_empty() {
            return;
        }
        let deserted = std::mem::take(&mut self.pool.deserted);
        // A search costs too much to repeat on suspicion, so it keeps its own timer.
        let left = |job: &Job| {
            let is_search = matches!(job.work.effort(), Effort::Search);
            let is_muted = |peer| self.pool.get(peer).is_some_and(|broker| broker.is_mute());
            let last = job.attempts.last().map(|attempt| attempt.peer);
            last.is_some_and(|peer| deserted.contains(&peer) && !(is_search && is_muted(peer)))
        };
        let stranded = self.jobs.table.iter().filter(|(_, job)| left(job) && self.is_stranded(job));
        for number in stranded.map(|(number, _)| *number).collect::<Vec<_>>() {
            self.resend(number);
        }
    }

    /// Gives the job its full patience, unless later ones were answered, and only by other brokers.
    fn wait_on(&mut self, number: u64) -> bool {
        let Some(job) = self.jobs.table.get_mut(&number) else { return false };
        let is_open = |last: &&Attempt| last.excuse.is_none() && job.denial.is_none();
        let Some(last) = job.attempts.last().filter(is_open) else { return false };
        let due = last.at + self.jobs.patience.of(job.work.effort());
        let is_working = |broker: &Broker| broker.has_worked_since(last.at);
        let lags = self.pool.get(last.peer).is_none_or(|broker| {
            !broker.is_sound()
                || !is_working(broker) && self.pool.iter().any(|(_, other)| is_working(other))
        });
        let waits = self.now.monotonic < due && !lags;
        if waits {
            job.wait = Wait::Until(due);
            self.jobs.timers.push(Reverse((due, number)));
        }
        waits
    }

    fn overdue(&mut self, number: u64) {
        // It was only held back, for an earlier job or for a broker.
        let job = &self.jobs.table[&number];
        if job.sends == 0 || job.insists_on.is_some() {
            return self.resend(number);
        }
        // Its parts have gone by themselves.
        if matches!(job.work, Work::Fetch(_, Purpose::Merged))
            && self.now.monotonic >= job.first_sent + LONGEST_GAP
        {
            return drop(self.jobs.remove(number));
        }
        if self.awaits_admit_by(number) || self.wait_on(number) || self.accept_excuses(number) {
            return;
        }
        if self.is_stranded(&self.jobs.table[&number]) {
            return self.resend(number);
        }
        let Some(job) = self.jobs.table.get_mut(&number) else { return };
        if let Some(last) = job.attempts.last().filter(|_| job.turned_away.is_none())
            && let Some(broker) = self.pool.get_mut(last.peer)
        {
            broker.doubt(last.at, self.now.monotonic);
            self.pool.begin_timing(self.now.monotonic);
        }
        let budget = self.jobs.budgets.entry(job.group).or_default();
        job.wait = Wait::Credit;
        if job.attempts.last().is_some_and(|last| last.excuse.is_some()) {
            budget.release(number);
        }
        if budget.queue.is_empty() {
            budget.settle();
        }
        if job.is_refused_cancel() {
            budget.queue.push_front(number);
        } else {
            budget.queue.push_back(number);
        }
    }

    /// Whether brokers have agreed, `within` that time, that the job's group is overloaded.
    fn was_overloaded(&self, job: &Job, within: Micros) -> bool {
        let agreed_at = self.jobs.budgets.get(&job.group).and_then(|it| it.overloaded_at);
        agreed_at.is_some_and(|at| self.now.monotonic < at + within)
    }

    fn spend_budgets(&mut self) {
        let jobs = &mut self.jobs;
        for budget in jobs.budgets.values_mut() {
            while let Some(&number) = budget.queue.front() {
                if let Some(job) =
                    jobs.table.get_mut(&number).filter(|job| job.wait == Wait::Credit)
                {
                    let sent = job.attempts.last().map_or(0, |last| last.at);
                    let is_refused = job.turned_away.is_some()
                        && job.attempts.last().is_some_and(|last| last.excuse.is_some());
                    let is_free = (is_refused || budget.has_lost(sent))
                        && budget.rescue(self.now.monotonic, number, job.is_refused_cancel());
                    if !is_free && !budget.spend(self.now.monotonic) {
                        break;
                    }
                    job.wait = Wait::Broker;
                    jobs.unplaced.push_back(number);
                }
                budget.queue.pop_front();
            }
        }
    }

    /// Whether enough brokers have said that nobody keeps what `job` fetches.
    pub(super) fn is_pruned(&self, job: &Job) -> bool {
        let denials = job.attempts.iter().filter(|it| it.excuse == Some(Excuse::NoSuchHistory));
        denials.count() >= AGREE_ON_NO_HISTORY.min(self.pool.most_brokers()).max(1)
    }

    /// `peer` says that it will not answer a job.
    pub(super) fn excused(&mut self, number: u64, peer: PeerId, excuse: Excuse) {
        if excuse == Excuse::Rejected(Reason::BadPass) && self.mends_pass(number) {
            return;
        }
        if self.doubts_older_broker(number, peer, excuse) {
            return;
        }
        let Some(job) = self.jobs.table.get_mut(&number) else { return };
        let is_last = job.attempts.last().is_some_and(|last| last.peer == peer);
        let attempt = job.attempts.iter_mut().find(|a| a.peer == peer && a.excuse.is_none());
        let Some(attempt) = attempt else { return };
        attempt.excuse = Some(excuse);
        let (is_young, tried) = (job.sends as usize <= AGREE_ON_NO_HISTORY, job.attempts.clone());
        let is_new = |other| tried.iter().all(|attempt| attempt.peer != other);
        let has_other = self.pool.iter().any(|(other, broker)| broker.is_ready() && is_new(other));
        let overloads = tried.iter().filter(|a| a.excuse.is_some_and(Excuse::is_overload)).count();
        if self.tries_seal_elsewhere(number) {
            return;
        }
        if self.accept_excuses(number) || !is_last || !is_young || overloads >= AGREE_ON_REJECTION {
            return;
        }
        if self.jobs.table[&number].turned_away.is_some() {
            return;
        }
        if self.tests_overload(number, excuse) || has_other {
            self.resend(number);
        } else {
            self.pool.want_another();
            self.jobs.spurned.insert(number);
        }
    }

    /// Whether a request that one broker has called overloaded goes to a mate of that one, and not to the
    /// spare. Those two may both lie, and would never be found out. Few go, since each may need a dial.
    fn tests_overload(&mut self, number: u64, excuse: Excuse) -> bool {
        let (job, now) = (&self.jobs.table[&number], self.now.monotonic);
        let is_due = excuse.is_overload()
            && matches!(job.work, Work::Request { .. })
            && now >= self.jobs.next_overload_test;
        let Some(mate) = is_due.then(|| self.further_witness(job, excuse)).flatten() else {
            return false;
        };
        self.jobs.next_overload_test = now + LONGEST_GAP;
        let test = |job: &mut Job| (job.insists_on, job.tests_overload) = (Some(mate), true);
        self.jobs.table.entry(number).and_modify(test);
        true
    }

    /// Any that is listed may be the one honest broker, so none is forgotten.
    fn remembered_attempts(&self) -> usize {
        REMEMBERED_ATTEMPTS.max(if self.keeps_to_list() { self.pool.most_brokers() } else { 0 })
    }

    /// Whether an honest broker has given `excuse`. Each group may have a liar, so that takes two of one
    /// group. Nothing proves who is behind a URL, so each counts as a group of its own.
    fn has_honest_word(&self, job: &Job, excuse: Excuse) -> bool {
        let groups = givers(job, excuse);
        groups.iter().enumerate().any(|(at, group)| groups[..at].contains(group))
    }

    /// Who else must be asked before `excuse` is believed: failing an honest one, all within reach.
    pub(super) fn further_witness(&self, job: &Job, excuse: Excuse) -> Option<PeerId> {
        if self.has_honest_word(job, excuse) || job.attempts.len() >= self.remembered_attempts() {
            return None;
        }
        let groups = givers(job, excuse);
        let listed = self.pool.iter().map(|it| it.0).filter(|_| self.keeps_to_list());
        let connected = || self.answering_brokers();
        let mates = Seat::ALL.map(|seat| PeerId::new(groups[0], seat));
        let candidates = connected().filter(|peer| groups.contains(&peer.group()));
        candidates.chain(mates).chain(connected()).chain(listed).find(|peer| {
            self.pool.may_reach(*peer, self.now.monotonic)
                && job.attempts.iter().all(|attempt| attempt.peer != *peer)
        })
    }

    /// Tells the caller an excuse that enough brokers have given. That ends any job but a request.
    /// Returns whether the job is now not to be sent.
    fn accept_excuses(&mut self, number: u64) -> bool {
        let now = self.now.monotonic;
        let job = &self.jobs.table[&number];
        let excuses = || job.attempts.iter().filter_map(|attempt| attempt.excuse);
        let Some(last) = excuses().next_back() else { return false };
        let last = job.denial.filter(|_| !last.is_denial()).unwrap_or(last);
        let agreed = |least: usize, count: usize| count >= least.min(self.pool.most_brokers());
        match (&job.work, last) {
            (Work::Request { .. }, _) if job.turned_away.is_some() => return false,
            (Work::Request { open, .. }, _) => {
                let undenied = || job.attempts.iter().filter(|attempt| attempt.excuse.is_none());
                let is_under_way = now < job.first_sent + LONGEST_GAP
                    && undenied().any(|a| self.pool.get(a.peer).is_some_and(|b| b.is_sound()));
                let overloads = excuses().filter(|excuse| excuse.is_overload()).count();
                let is_agreed = agreed(AGREE_ON_REJECTION, overloads);
                // Asking a second broker about each would double the load that is too much.
                let is_known = overloads > 0
                    && (self.was_overloaded(job, OVERLOAD_LASTS)
                        || self.is_surely_crowded(job.group));
                if is_under_way || !(is_agreed || is_known) {
                    return false;
                }
                let Some(excuse @ Excuse::Rejected(reason)) =
                    excuses().rfind(|it| it.is_overload())
                else {
                    return false;
                };
                let witness = is_agreed.then(|| self.further_witness(job, excuse)).flatten();
                if let Some(peer) = witness.filter(|_| !is_known) {
                    self.resend_to(number, peer);
                    return true;
                }
                let (group, open, is_seal) =
                    (job.group, open.clone(), job.work.relayed().is_some());
                if is_agreed && witness.is_none() {
                    self.jobs.overloaded_at = Some(now);
                    self.jobs.budgets.entry(group).or_default().overloaded_at = Some(now);
                }
                match is_seal {
                    true => {
                        self.events.push(Event::SealOverloaded { ticket: Ticket(number), reason })
                    }
                    false => open.into_iter().for_each(|id| self.tell_overloaded(id, reason)),
                }
                self.jobs.table.entry(number).and_modify(|job| job.turned_away = Some(reason));
                self.bar_orders(number);
                return self.awaits_admit_by(number);
            }
            (_, Excuse::Rejected(Reason::CatchingUp)) => return false,
            // A client's only broker has no second to agree with it, so it must be busy for a while.
            (Work::Fetch(..), _)
                if last.is_overload()
                    && self.keeps_to_list()
                    && self.pool.most_brokers() < AGREE_ON_REJECTION
                    && now < job.first_sent + SLOW_WITNESS =>
            {
                return false;
            }
            (Work::Read(_, purpose) | Work::Match(_, purpose) | Work::Fetch(_, purpose), _) => {
                let (purpose, group) = (*purpose, job.group);
                let ends_it = matches!(purpose, Purpose::Caller(_));
                let hears_all = ends_it && self.keeps_to_list() && last.is_denial();
                let last = job.commonest_denial().filter(|_| hears_all).unwrap_or(last);
                let (least, why) = match last {
                    Excuse::Rejected(reason) => (AGREE_ON_REJECTION, Unserved::Rejected(reason)),
                    Excuse::NoSuchHistory => (AGREE_ON_NO_HISTORY, Unserved::NoSuchHistory),
                    Excuse::Away => (AGREE_ON_REJECTION, Unserved::Away),
                    Excuse::Misfit => return false,
                };
                let count = excuses().filter(|excuse| *excuse == last).count();
                // Once every listed broker has had its time, the word of fewer is told as unconfirmed.
                let may_be_few = hears_all
                    && (why.ends_history() || why.is_final())
                    && job.hears_out_for != Some(0);
                if !may_be_few && !agreed(least, count) {
                    return false;
                }
                let lacks_some = self.keeps_to_list() && count < self.pool.most_brokers();
                let is_doubted = lacks_some && count <= self.genesis.groups().count();
                let is_owed =
                    |it: &Attempt| it.excuse != Some(last) && self.pool.holds(it.peer, it.session);
                if hears_all {
                    if self.hears_out(number, last) {
                        return true;
                    }
                } else if let Some(peer) = self.further_witness(job, last).filter(|_| ends_it) {
                    self.resend_to(number, peer);
                    return true;
                } else if is_doubted
                    && now < job.first_sent + SLOW_WITNESS
                    && job.attempts.iter().any(is_owed)
                {
                    return false;
                }
                // Callers skip pruned history for good, and look for no order in a private asset.
                let why = match why {
                    _ if is_doubted && why.ends_history() => Unserved::Away,
                    Unserved::Rejected(Reason::Private) if lacks_some => Unserved::CalledPrivate,
                    _ => why,
                };
                match purpose {
                    Purpose::Caller(tag) => self.reply(number, tag, Err(why)),
                    Purpose::Trace(_) => {}
                    Purpose::Search(by) if why.is_final() => {
                        self.trace_each((by, group));
                        return false;
                    }
                    _ => return false,
                }
                self.jobs.remove(number);
            }
        }
        true
    }
}
