//! Looks in an owner's history for the answers to actions that the ledger has forgotten.

use super::Core;
use super::jobs::{Job, Purpose, Work};
use super::resolve::Pending;
use crate::{ACCOUNT_PAGE, Access, Outcome, Reader, Reply, Ticket};
use harbourline_types::{
    Account, ActionId, Digest, Fetch, GroupId, Height, Query, Reading, Select, codec,
};
use hashbrown::HashMap;

/// One walk back through an account's history serves all its forgotten actions. Those that are
/// found forgotten meanwhile need a later starting point, and wait for the next walk.
#[derive(Default)]
pub struct Search {
    sought: Vec<ActionId>,
    next: Vec<ActionId>,
}

/// Whose history is walked, and for whom. A reader that is refused must hold up no other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct Searcher {
    owner: Account,
    reader: Option<Digest>,
}

pub type Searches = HashMap<(Searcher, GroupId), Search>;

fn name(reader: &Reader) -> Digest {
    Digest::of(&match reader {
        Reader::Key(trader) => codec::encode(&trader.key.public()),
        Reader::Pass(pass) => codec::encode(&**pass),
    })
}

impl Core {
    pub(super) fn search_for(&mut self, owner: Account, id: ActionId) {
        let reader = self.actions.get(&id).and_then(|pending| pending.reader.as_ref()).map(name);
        let key = (Searcher { owner, reader }, id.group);
        self.searches.entry(key).or_default().next.push(id);
        self.start_search(key);
    }

    /// Whether `job` is a step of the search that `id` waits for.
    pub(super) fn searches_for(&self, job: &Job, id: ActionId) -> bool {
        let (Work::Read(_, Purpose::Search(by)) | Work::Fetch(_, Purpose::Search(by))) = &job.work
        else {
            return false;
        };
        let search = self.searches.get(&(*by, job.group));
        search.is_some_and(|search| search.sought.contains(&id) || search.next.contains(&id))
    }

    fn start_search(&mut self, key: (Searcher, GroupId)) {
        let Some(search) = self.searches.get_mut(&key).filter(|s| s.sought.is_empty()) else {
            return;
        };
        search.sought = std::mem::take(&mut search.next);
        if search.sought.is_empty() {
            self.searches.remove(&key);
        } else {
            let ticket =
                self.ask(key.1, Query::Balances(vec![key.0.owner]), Purpose::Search(key.0), None);
            self.show_searcher(key, ticket);
        }
    }

    fn show_searcher(&mut self, key: (Searcher, GroupId), ticket: Ticket) {
        let mut sought = self.searches.get(&key).into_iter().flat_map(|search| &search.sought);
        let reader = sought.find_map(|id| self.actions.get(id)?.reader.clone());
        self.show(ticket, &Access { reader, ..Access::default() });
    }

    /// Takes a step of a search. The answers in a page have already been seen, like any others.
    pub(super) fn search_on(&mut self, key: (Searcher, GroupId), reply: Reply) {
        let Some(search) = self.searches.get_mut(&key) else { return };
        let is_sought = |id: &ActionId| self.actions.get(id).is_some_and(Pending::is_searched_for);
        let window = self.genesis.timings.admit_window_ms;
        let sought = search.sought.iter().filter(|id| is_sought(id));
        let earliest = sought.map(|id| id.admit_by.saturating_sub(window)).min();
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
            let select = Select::Account { account: key.0.owner, commits: ACCOUNT_PAGE };
            let fetch = Fetch { group: key.1, height, select };
            let ticket = self.jobs.add(key.1, Work::Fetch(fetch, Purpose::Search(key.0)), None);
            return self.show_searcher(key, ticket);
        }
        let unfound: Vec<_> = search.sought.drain(..).filter(is_sought).collect();
        unfound.into_iter().for_each(|id| self.finish(id, Outcome::Forgotten));
        self.start_search(key);
    }
}
