//! Looks in an owner's history for the answers to actions that the ledger has forgotten.

use super::Core;
use super::jobs::{Excuse, Job, Jobs, Purpose, Work};
use super::resolve::Pending;
use crate::descent::Descent;
use crate::{ACCOUNT_PAGE, Access, Outcome, Reader, Reply, Ticket};
use harbourline_types::{
    Account, ActionId, Digest, Fetch, GroupId, Height, Mention, Millis, Query, Reading, Select,
    codec,
};
use hashbrown::{HashMap, HashSet};

/// A long walk can outlast its callers, and would begin again with their retries. So meanwhile this
/// many of its actions are looked up at each page.
const TRACED_AT_A_STEP: usize = 32;

/// An action and the number of its wait. A walk can speak only for a wait that was there from its
/// start: it may have passed the answer before the same request was sent again.
type Sought = (ActionId, u64);

/// One walk back through an account's history serves all its forgotten actions. Those that are
/// found forgotten meanwhile need a later starting point, and wait for the next walk.
#[derive(Default)]
pub struct Search {
    sought: Vec<Sought>,
    next: Vec<Sought>,
    /// The job of the walk's present step.
    step: Option<Ticket>,
    /// The waits that have been traced, since the walk is refused or long.
    traced: HashSet<Sought>,
    /// Once brokers deny the present step: how far its dating has come, and the job for that.
    cut: Option<(Descent, Option<Ticket>)>,
}

impl Search {
    fn end_dating(&mut self, jobs: &mut Jobs) {
        if let Some((_, Some(ticket))) = self.cut.take() {
            jobs.remove(ticket.0);
        }
    }
}

/// Whose history is walked, and for whom. A reader that is refused must hold up no other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Searcher {
    owner: Account,
    reader: Option<Digest>,
}

pub type Searches = HashMap<(Searcher, GroupId), Search>;

impl Reader {
    pub(super) fn name(&self) -> Digest {
        Digest::of(&match self {
            Reader::Key(trader) => codec::encode(&trader.public_key()),
            Reader::Pass(pass) => codec::encode(&**pass),
        })
    }
}

fn still_waits(actions: &HashMap<ActionId, Pending>, (id, wait): &Sought) -> bool {
    actions.get(id).and_then(Pending::search) == Some(*wait)
}

impl Core {
    pub(super) fn search_for(&mut self, owner: Account, sought @ (id, _): Sought) {
        let reader =
            self.actions.get(&id).and_then(|pending| pending.reader.as_ref()).map(Reader::name);
        let key = (Searcher { owner, reader }, id.group);
        let search = self.searches.entry(key).or_default();
        search.next.push(sought);
        if search.step.is_none() {
            self.start_walk(key);
        } else {
            self.pass_stuck_walk(key);
        }
    }

    /// Whether `job` is a step of the search that `id` waits for.
    pub(super) fn searches_for(&self, job: &Job, id: ActionId) -> bool {
        let (Work::Read(_, Purpose::Search(by)) | Work::Fetch(_, Purpose::Search(by))) = &job.work
        else {
            return false;
        };
        let search = self.searches.get(&(*by, job.group)).into_iter();
        let mut all = search.flat_map(|search| search.sought.iter().chain(&search.next));
        all.any(|sought| sought.0 == id && still_waits(&self.actions, sought))
    }

    /// Ends the walks that nobody waits for. One that is refused would otherwise go on for ever.
    pub(super) fn end_idle_searches(&mut self) {
        let is_idle =
            |search: &Search| !search.sought.iter().any(|it| still_waits(&self.actions, it));
        let idle = self.searches.iter().filter(|(_, search)| is_idle(search));
        let mut idle: Vec<_> = idle.filter_map(|(key, it)| Some((it.step?, *key))).collect();
        idle.sort_unstable_by_key(|(step, _)| *step);
        for (step, key) in idle {
            self.forget(step);
            self.start_walk(key);
        }
    }

    /// For a reader that may not walk the owner's history, such as a revoked key.
    pub(super) fn trace_each(&mut self, key: (Searcher, GroupId)) {
        self.trace(key, usize::MAX);
    }

    /// Asks once for the records that name each of `most` more actions. Those can show its answer,
    /// but never that it has none.
    fn trace(&mut self, key: (Searcher, GroupId), most: usize) {
        let Some(Search { sought, next, traced, .. }) = self.searches.get_mut(&key) else { return };
        let waiting = sought.iter().chain(&*next).filter(|it| still_waits(&self.actions, it));
        let new: Vec<_> = waiting.filter(|it| traced.insert(**it)).take(most).copied().collect();
        new.into_iter().for_each(|(id, _)| self.trace_from(id, 1));
    }

    /// Asks for a page of those records, unless the answer has come. A cancel's is its order's last.
    pub(super) fn trace_from(&mut self, id: ActionId, height: Height) {
        if self.actions.get(&id).and_then(Pending::search).is_none() {
            return;
        }
        let access = self.access_for(Purpose::Answer(id));
        let mut actions = access.request.iter().flat_map(|signed| signed.request.identified());
        // A cancel's answer is filed under its order.
        let named =
            actions.find(|(other, _)| *other == id).and_then(|it| it.1.taken_back()).unwrap_or(id);
        let select = Select::Mentions { mention: Mention::Order(named), seat: None };
        let fetch = Fetch { group: id.group, height, select };
        let ticket = self.jobs.add(id.group, Work::Fetch(fetch, Purpose::Trace(id)), None);
        self.show(ticket, &access);
    }

    fn start_walk(&mut self, key: (Searcher, GroupId)) {
        let Some(search) = self.searches.get_mut(&key) else { return };
        search.sought = std::mem::take(&mut search.next);
        search.traced.clear();
        search.end_dating(&mut self.jobs);
        search.sought.retain(|sought| still_waits(&self.actions, sought));
        if search.sought.is_empty() {
            self.searches.remove(&key);
        } else {
            let ticket =
                self.ask(key.1, Query::Balances(vec![key.0.owner]), Purpose::Search(key.0), None);
            self.take_step(key, ticket);
        }
    }

    fn take_step(&mut self, key: (Searcher, GroupId), ticket: Ticket) {
        let Some(search) = self.searches.get_mut(&key) else { return };
        search.step = Some(ticket);
        let mut sought = search.sought.iter().filter(|it| still_waits(&self.actions, it));
        let reader = sought.find_map(|(id, _)| self.actions.get(id)?.reader.clone());
        self.show(ticket, &Access { reader, ..Access::default() });
    }

    /// Looks at a job that a broker has just denied. A walk that is cut goes on asking, but what it
    /// cannot have may prove too old to hold any of its answers.
    pub(super) fn search_denied(&mut self, number: u64) {
        let Some(job) = self.jobs.table.get(&number) else { return };
        let Work::Fetch(Fetch { height, .. }, Purpose::Search(by)) = job.work else { return };
        let (key, present) = ((by, job.group), self.height(job.group));
        let is_away = job.attempts.iter().any(|it| it.excuse == Some(Excuse::Away));
        let is_agreed = is_away || self.is_pruned(job);
        let Some(search) = self.searches.get_mut(&key).filter(|_| is_agreed) else { return };
        match &mut search.cut {
            None => search.cut = Some((Descent::new(height, present), None)),
            Some((descent, dating)) if *dating == Some(Ticket(number)) => {
                descent.found(false);
                self.jobs.remove(number);
            }
            Some(_) => return,
        }
        self.date_cut(key);
    }

    fn date_cut(&mut self, key: (Searcher, GroupId)) {
        let Some(Search { cut: Some((descent, dating)), .. }) = self.searches.get_mut(&key) else {
            return;
        };
        let work = descent.fetch(key.1).map(|fetch| Work::Fetch(fetch, Purpose::Search(key.0)));
        *dating = work.map(|work| self.jobs.add(key.1, work, None));
        self.pass_stuck_walk(key);
    }

    /// A commit of this `time` is kept above the cut, so no action that is younger has an answer below.
    fn cut_is_before(&mut self, key: (Searcher, GroupId), time: Millis) {
        let Some(Search { sought, cut: Some((descent, _)), .. }) = self.searches.get_mut(&key)
        else {
            return;
        };
        descent.found(true);
        let window = self.genesis.timings.admit_window_ms;
        let is_younger = |it: &mut Sought| time < it.0.admit_by.saturating_sub(window);
        let younger = sought.extract_if(.., is_younger).filter(|it| still_waits(&self.actions, it));
        for (id, _) in younger.collect::<Vec<_>>() {
            self.finish(id, Outcome::Forgotten);
        }
        self.date_cut(key);
        self.end_idle_searches();
    }

    /// A walk that can get no further must not hold up the next, so the two begin again as one.
    fn pass_stuck_walk(&mut self, key: (Searcher, GroupId)) {
        let Some(Search { sought, next, step: Some(step), cut: Some((_, None)), .. }) =
            self.searches.get_mut(&key).filter(|search| !search.next.is_empty())
        else {
            return;
        };
        next.append(sought);
        self.jobs.remove(step.0);
        self.start_walk(key);
    }

    /// Takes a step of a search. The answers in a page have already been seen, like any others.
    pub(super) fn search_on(&mut self, key: (Searcher, GroupId), reply: Reply) {
        if let Reply::Records(kept) = reply {
            return self.cut_is_before(key, kept.header().time);
        }
        let Some(search) = self.searches.get_mut(&key) else { return };
        search.end_dating(&mut self.jobs);
        search.sought.retain(|sought| still_waits(&self.actions, sought));
        let window = self.genesis.timings.admit_window_ms;
        let earliest = search.sought.iter().map(|(id, _)| id.admit_by.saturating_sub(window)).min();
        let is_past_a_page = matches!(reply, Reply::Account(_));
        let height: Height = match (reply, earliest) {
            (Reply::Reading(Reading::Balances(balances), _), Some(_)) => {
                balances.first().map_or(0, |balance| balance.height)
            }
            (Reply::Account(page), Some(earliest)) => {
                let last = page.last().filter(|last| last.proven.header().time >= earliest);
                last.map_or(0, |last| last.change.previous)
            }
            _ => 0,
        };
        if height > 0 {
            if is_past_a_page {
                self.trace(key, TRACED_AT_A_STEP);
            }
            let select = Select::Account { account: key.0.owner, commits: ACCOUNT_PAGE };
            let fetch = Fetch { group: key.1, height, select };
            let ticket = self.jobs.add(key.1, Work::Fetch(fetch, Purpose::Search(key.0)), None);
            return self.take_step(key, ticket);
        }
        for (id, _) in std::mem::take(&mut search.sought) {
            self.finish(id, Outcome::Forgotten);
        }
        self.start_walk(key);
    }
}
