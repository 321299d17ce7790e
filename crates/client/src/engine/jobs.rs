//! The table of messages that await an answer, and where their copies have gone.

use super::pace::{Budget, Effort, Patience};
use crate::Ticket;
use harbourline_types::{
    ActionId, Fetch, GroupId, Match, Micros, PeerId, Read, Reason, Seal, Select, SignedRequest,
    SignedSeal,
};
use hashbrown::{HashMap, HashSet};
use smallvec::SmallVec;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, BinaryHeap, VecDeque};
use std::sync::Arc;

/// Who waits for a read or a fetch.
#[derive(Clone, Copy, PartialEq)]
pub enum Purpose {
    /// The caller, with its tag.
    Caller(u64),
    Clock,
    Locks,
    Newcomer,
    /// The records that back this action's answer.
    Answer(ActionId),
    /// Those of many actions at once, whose own fetches follow this one.
    Merged,
    /// The proof of a late fill.
    LateFill(u64),
    /// A search of an account's history.
    Search(super::search::Searcher),
    /// The records that name a forgotten order, which its own request opens.
    Trace(ActionId),
    /// The handovers that another group has pinned.
    Survey,
    /// The true header at this height.
    Vouch(harbourline_types::Height),
}

/// The form in which a request travels.
pub enum Body {
    Plain(Arc<SignedRequest>),
    /// Each copy is sealed with the locks of its time.
    ToSeal(Arc<SignedRequest>),
    /// Sealed elsewhere, and not yet opened. It comes with its caller's tag.
    Sealed(Arc<SignedSeal>, u64),
}

pub enum Work {
    Request {
        body: Body,
        /// The actions of which nothing final is known.
        open: Vec<ActionId>,
        /// Whether an answer so far had to wait for a fill.
        claimed: bool,
        /// Whether a broker may refuse it with proof that its offers are gone.
        refusable: bool,
    },
    Read(Read, Purpose),
    Match(Match, Purpose),
    Fetch(Fetch, Purpose),
}

impl Body {
    /// The request, unless only its group can open it.
    pub fn signed(&self) -> Option<&Arc<SignedRequest>> {
        match self {
            Body::Plain(signed) | Body::ToSeal(signed) => Some(signed),
            Body::Sealed(..) => None,
        }
    }

    pub fn is_protective(&self) -> bool {
        self.signed().is_some_and(|signed| signed.request.is_protective())
    }

    /// Whether it has nothing but orders, as far as can be seen.
    pub fn only_trades(&self) -> bool {
        self.signed().is_none_or(|signed| signed.request.actions.iter().all(|it| it.1.is_order()))
    }
}

impl Work {
    pub fn effort(&self) -> Effort {
        match self {
            Work::Request { body: Body::Plain(signed), .. }
                if !signed.request.actions.iter().any(|it| it.1.is_order()) =>
            {
                Effort::Plain
            }
            Work::Request { .. } => Effort::Claim,
            Work::Fetch(fetch, _)
                if !matches!(fetch.select, Select::Records(_) | Select::Among(_)) =>
            {
                Effort::Search
            }
            _ => Effort::Plain,
        }
    }

    /// The request that it sends, if this client can read that.
    pub fn signed(&self) -> Option<&Arc<SignedRequest>> {
        if let Work::Request { body, .. } = self { body.signed() } else { None }
    }

    /// The seal that it passes on, with its caller's tag.
    pub fn relayed(&self) -> Option<(&Seal, u64)> {
        let Work::Request { body: Body::Sealed(signed, tag), .. } = self else { return None };
        Some((&signed.seal, *tag))
    }

    fn question(&self) -> Option<ActionId> {
        match self {
            Work::Read(Read { id, .. }, _) | Work::Match(Match { id, .. }, _) => Some(*id),
            Work::Request { .. } | Work::Fetch(..) => None,
        }
    }
}

/// What a broker said in place of an answer.
#[derive(Clone, Copy, PartialEq)]
pub enum Excuse {
    Rejected(Reason),
    NoSuchHistory,
    Away,
    /// History that is not what was asked for, or that nobody can vouch for. It denies nothing.
    Misfit,
}

impl Excuse {
    pub fn reason(self) -> Option<Reason> {
        if let Excuse::Rejected(reason) = self { Some(reason) } else { None }
    }

    pub fn is_overload(self) -> bool {
        matches!(
            self,
            Excuse::Rejected(Reason::Overloaded | Reason::RateLimited | Reason::DiskFull)
        )
    }
}

/// The latest copy of a job that went to one broker.
#[derive(Clone, Copy)]
pub struct Attempt {
    pub peer: PeerId,
    pub session: u32,
    pub at: Micros,
    pub excuse: Option<Excuse>,
}

/// What a job waits for.
#[derive(Clone, Copy, PartialEq)]
pub enum Wait {
    Broker,
    Until(Micros),
    Credit,
    Locks,
    /// Only the signer's answer ends this.
    Signature,
}

pub struct Job {
    pub group: GroupId,
    pub work: Work,
    pub preferred: Option<PeerId>,
    /// The broker that its next copy must go to, and wait for, unless that cannot be reached.
    pub insists_on: Option<PeerId>,
    /// Whether it went to a mate of a broker that called it overloaded.
    pub tests_overload: bool,
    /// Whether it passes on a seal that is said to hold only cancels.
    pub only_cancels: bool,
    /// Oldest first.
    pub attempts: SmallVec<[Attempt; 2]>,
    pub sends: u32,
    pub first_sent: Micros,
    /// Why brokers have turned the request away, once the caller has been told.
    pub turned_away: Option<Reason>,
    pub author: Option<super::barring::Author>,
    pub wait: Wait,
    pub access: Option<Box<super::Access>>,
    /// The seal that was made as its request was signed, until the first copy takes it.
    pub first_seal: Option<Arc<SignedSeal>>,
    /// When a cancel stops waiting for locks to seal it with.
    pub plain_from: Option<Micros>,
    /// What enough URLs have said of it, while the others are heard out.
    pub denial: Option<Excuse>,
    /// How long its caller can wait for those.
    pub hears_out_for: Option<Micros>,
}

impl Job {
    pub fn is_refused_cancel(&self) -> bool {
        self.turned_away.is_some()
            && matches!(&self.work, Work::Request { body, .. } if body.is_protective())
    }

    /// How many brokers have turned it away for `reason`.
    pub fn refusals(&self, reason: Reason) -> usize {
        self.attempts.iter().filter(|it| it.excuse == Some(Excuse::Rejected(reason))).count()
    }
}

/// Names an answer that a broker owes.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    Action(ActionId),
    Token(u64),
}

#[derive(Default)]
pub struct Jobs {
    /// In order of creation, so that every walk is repeatable.
    pub table: BTreeMap<u64, Job>,
    taken: u64,
    /// The jobs of reads and matches.
    pub questions: HashMap<ActionId, u64>,
    pub used: UsedIds,
    /// The jobs of unopened seals, under each id that they list.
    seals: BTreeSet<(ActionId, u64)>,
    /// Groups that have been asked the time.
    pub syncing: HashSet<GroupId>,
    pub unplaced: VecDeque<u64>,
    /// By a job, those that are first sent when it ends.
    followers: HashMap<u64, Vec<u64>>,
    /// Jobs that every ready broker has turned away, for the next one that connects.
    pub spurned: BTreeSet<u64>,
    pub timers: BinaryHeap<Reverse<(Micros, u64)>>,
    pub patience: Patience,
    pub budgets: BTreeMap<GroupId, Budget>,
    /// Brokers that another has beaten to an answer, with when they were asked.
    pub debts: HashMap<(PeerId, Subject), Micros>,
    pub debts_due: BinaryHeap<Reverse<(Micros, u64)>>,
    pub debtors: HashMap<u64, (PeerId, Subject)>,
    /// When brokers last agreed that the network is overloaded.
    pub overloaded_at: Option<Micros>,
    /// From when a request may next test such a word.
    pub next_overload_test: Micros,
    pub resent: u64,
}

impl Jobs {
    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// Ends a job's wait for its next copy by `due`.
    pub fn hasten(&mut self, number: u64, due: Micros) {
        if let Some(Job { wait: Wait::Until(later), .. }) = self.table.get_mut(&number)
            && due < *later
        {
            *later = due;
            self.timers.push(Reverse((due, number)));
        }
    }

    /// The number that the next job will have. It is also a fetch's token, which shows the format (V7).
    pub fn next_number(&self) -> u64 {
        harbourline_types::first_rules::FIRST_NEW_TOKEN + self.taken
    }

    pub fn take_number(&mut self) -> u64 {
        self.taken += 1;
        self.next_number() - 1
    }

    pub fn add(&mut self, group: GroupId, work: Work, preferred: Option<PeerId>) -> Ticket {
        let number = self.take_number();
        self.questions.extend(work.question().map(|id| (id, number)));
        let listed = work.relayed().into_iter().flat_map(|(seal, _)| &seal.ids);
        self.seals.extend(listed.map(|id| (*id, number)));
        let (attempts, wait) = (SmallVec::new(), Wait::Broker);
        let (sends, first_sent, turned_away, access) = (0, 0, None, None);
        // Not every search can be proved complete, so it matters who answers one.
        let is_open_ended = matches!(work.effort(), Effort::Search)
            || matches!(work, Work::Fetch(Fetch { select: Select::Among(_), .. }, _));
        let insists_on = preferred.filter(|_| is_open_ended);
        let job = Job {
            group,
            work,
            preferred,
            insists_on,
            tests_overload: false,
            only_cancels: false,
            attempts,
            sends,
            first_sent,
            turned_away,
            wait,
            access,
            author: None,
            first_seal: None,
            plain_from: None,
            denial: None,
            hears_out_for: None,
        };
        self.table.insert(number, job);
        self.unplaced.push_back(number);
        Ticket(number)
    }

    /// The jobs of the unopened seals that list `id`.
    pub fn seals_listing(&self, id: ActionId) -> impl Iterator<Item = u64> {
        self.seals.range((id, 0)..=(id, u64::MAX)).map(|(_, number)| *number)
    }

    pub fn unlist_seal(&mut self, number: u64) {
        let relayed = self.table.get(&number).and_then(|job| job.work.relayed());
        for id in relayed.into_iter().flat_map(|(seal, _)| &seal.ids) {
            self.seals.remove(&(*id, number));
        }
    }

    /// Holds a new job back until the job `earlier` ends, or until `due`.
    pub fn put_after(&mut self, number: u64, earlier: u64, due: Micros) {
        self.table.entry(number).and_modify(|job| job.wait = Wait::Until(due));
        self.timers.push(Reverse((due, number)));
        self.followers.entry(earlier).or_default().push(number);
    }

    /// Ends the fetches that follow the merged fetch `number`, and says what each was for.
    pub fn take_merged(&mut self, number: u64) -> Vec<Purpose> {
        let parts = self.followers.remove(&number).unwrap_or_default().into_iter();
        let purpose = |job: Job| match job.work {
            Work::Fetch(_, purpose) => Some(purpose),
            _ => None,
        };
        parts.filter_map(|part| self.remove(part).and_then(purpose)).collect()
    }

    pub fn remove(&mut self, number: u64) -> Option<Job> {
        self.unlist_seal(number);
        for next in self.followers.remove(&number).unwrap_or_default() {
            if let Some(job) = self.table.get_mut(&next).filter(|job| job.sends == 0) {
                job.wait = Wait::Broker;
                self.unplaced.push_back(next);
            }
        }
        let job = self.table.remove(&number)?;
        self.spurned.remove(&number);
        self.budgets.get_mut(&job.group).into_iter().for_each(|budget| budget.release(number));
        if let Some(id) = job.work.question() {
            self.questions.remove(&id);
        }
        Some(job)
    }

    /// Fetches that no broker serves are sent for as long as they are here.
    pub fn remove_fetches(&mut self, purpose: Purpose) {
        let serves = |job: &Job| matches!(job.work, Work::Fetch(_, its) if its == purpose);
        let found = self.table.iter().filter(|(_, job)| serves(job)).map(|(number, _)| *number);
        for number in found.collect::<Vec<_>>() {
            self.remove(number);
        }
    }

    pub fn is_waiting(&self, number: u64, wait: Wait) -> bool {
        self.table.get(&number).is_some_and(|job| job.wait == wait)
    }

    pub fn next_wake(&self) -> Option<Micros> {
        let starved = self.budgets.values().filter(|budget| !budget.queue.is_empty());
        let timers = [self.timers.peek(), self.debts_due.peek()];
        let timers = timers.into_iter().flatten().map(|Reverse((due, _))| *due);
        timers.chain(starved.map(Budget::next_credit)).min()
    }
}

/// The last ids that were made of callers' nonces. A question under an earlier one's id could get that
/// one's answer, with no look at its own pass.
#[derive(Default)]
pub struct UsedIds(std::collections::BTreeSet<ActionId>, std::collections::VecDeque<ActionId>);

impl UsedIds {
    const KEPT: usize = 16_384;

    /// Whether it is new.
    pub fn add(&mut self, id: ActionId) -> bool {
        let is_new = self.0.insert(id);
        self.1.extend(is_new.then_some(id));
        if self.1.len() > Self::KEPT {
            self.1.pop_front().map(|oldest| self.0.remove(&oldest));
        }
        is_new
    }
}
