//! A broker's side of a client's request for history: it asks one member after another.

use crate::admission::quota::Traffic;
use crate::history::fair_queue::FairQueue;
use crate::outbox::Asker;
use crate::outbox::links::Priority;
use crate::peer::Peer;
use crate::wire::PeerMessage;
use harbourline_types::io::SessionId;
use harbourline_types::{
    BrokerMessage, Extract, Fetch, GroupId, Micros, PeerId, SEATS, Seat, Select,
};
use std::collections::BTreeMap;

/// How long each member has to answer.
pub const WAIT: Micros = 1_000_000;
/// Fetches of whole commits or of an account's history that are under way at a time.
const LARGE_AT_ONCE: usize = 64;

/// What a fetch costs against a rate, in actions.
pub fn fetch_cost(fetch: &Fetch) -> u64 {
    match &fetch.select {
        Select::Records(indices) => 40 + indices.len() as u64,
        Select::Commits(_) | Select::Account { .. } | Select::Deltas { .. } => 40,
    }
}

/// The size of the records in an answer.
pub fn bytes_of(extracts: &[Extract]) -> usize {
    extracts.iter().flat_map(|extract| &extract.records).map(|(_, record)| record.len()).sum()
}

/// Whether a fetch waits its turn. Single records do not, since they back the answers to orders.
fn is_large(fetch: &Fetch) -> bool {
    !matches!(fetch.select, Select::Records(_))
}

struct Asked {
    session: SessionId,
    client_token: u64,
    fetch: Fetch,
    member: PeerId,
    tries: usize,
    /// The members that have said that they lack it.
    denials: usize,
    deadline: Micros,
}

pub struct Fetches {
    /// By token. Each try takes a new one, so the first has the earliest deadline.
    asked: BTreeMap<u64, Asked>,
    tokens: u64,
    /// A line for each group, so that one that is out of reach holds up no other.
    large: FairQueue<(SessionId, GroupId), Asked>,
}

impl Default for Fetches {
    fn default() -> Fetches {
        Fetches { asked: BTreeMap::new(), tokens: 0, large: FairQueue::new(LARGE_AT_ONCE) }
    }
}

impl Fetches {
    pub fn next_wake(&self) -> Option<Micros> {
        let deadline = self.asked.values().next().map(|asked| asked.deadline);
        deadline.into_iter().chain(self.large.next_wake()).min()
    }
}

impl Peer {
    pub(crate) fn fetch_for(&mut self, session: SessionId, client_token: u64, fetch: Fetch) {
        let (now, group) = (self.now.monotonic, fetch.group);
        if !self.charge(Asker::Client(session), Traffic::Fetches, fetch_cost(&fetch)) {
            return self.answer_fetch(session, client_token, None);
        }
        if self.genesis.asset(group).is_none() {
            return self.answer_fetch(session, client_token, Some(Vec::new()));
        }
        let member = PeerId::new(group, self.routes.seat(now, group, &self.health));
        let asked =
            Asked { session, client_token, fetch, member, tries: 0, denials: 0, deadline: 0 };
        if !is_large(&asked.fetch) {
            self.ask(asked);
        } else if !self.fetches.large.push((session, group), asked) {
            self.answer_fetch(session, client_token, None);
        }
    }

    /// `None` says that the broker could not find out.
    fn answer_fetch(&mut self, session: SessionId, token: u64, found: Option<Vec<Extract>>) {
        let fetched = |extracts| BrokerMessage::Fetched { token, extracts };
        self.outbox.sessions.send(session, found.map_or(BrokerMessage::Busy { token }, fetched));
    }

    fn ask(&mut self, mut asked: Asked) {
        if !self.outbox.sessions.is_open(asked.session) {
            return self.end_fetch(asked, None);
        }
        let now = self.now.monotonic;
        self.fetches.tokens += 1;
        let token = self.fetches.tokens;
        let message = PeerMessage::Fetch { token, fetch: asked.fetch.clone() };
        self.outbox.links.send(now, asked.member, Priority::Now, &message);
        (asked.tries, asked.deadline) = (asked.tries + 1, now + WAIT);
        self.fetches.asked.insert(token, asked);
    }

    /// History is said not to exist only on the word of a quorum. Silence is not such a word.
    fn ask_next(&mut self, mut asked: Asked) {
        if asked.tries == SEATS {
            let is_denied = asked.denials >= SEATS - 1;
            return self.end_fetch(asked, is_denied.then(Vec::new));
        }
        let seat = Seat::wrapping(asked.member.seat().index() + 1);
        asked.member = PeerId::new(asked.fetch.group, seat);
        self.ask(asked);
    }

    fn end_fetch(&mut self, asked: Asked, found: Option<Vec<Extract>>) {
        if is_large(&asked.fetch) {
            let (line, bytes) =
                ((asked.session, asked.fetch.group), found.as_deref().map(bytes_of));
            self.fetches.large.finish(self.now.monotonic, line, bytes.unwrap_or(0));
        }
        self.answer_fetch(asked.session, asked.client_token, found);
    }

    /// Handles a member's answer: `None` if it is busy, and empty if it lacks that history.
    pub(crate) fn fetched(&mut self, from: PeerId, token: u64, found: Option<Vec<Extract>>) {
        if self.fetches.asked.get(&token).is_none_or(|asked| asked.member != from) {
            return;
        }
        let Some(mut asked) = self.fetches.asked.remove(&token) else { return };
        let Some(extracts) = found else { return self.ask_next(asked) };
        let start = extracts.first().map(|first| first.place(0));
        if start.is_some_and(|at| (at.group, at.height) == (asked.fetch.group, asked.fetch.height))
            && self.replica.verifier().all_valid(&extracts)
        {
            self.end_fetch(asked, Some(extracts));
        } else {
            asked.denials += usize::from(extracts.is_empty());
            self.ask_next(asked);
        }
    }

    /// Starts the fetches whose turn has come, and moves on from members that have not answered.
    pub(crate) fn run_fetches(&mut self) {
        let now = self.now.monotonic;
        while let Some(first) = self.fetches.asked.first_entry()
            && first.get().deadline <= now
        {
            let asked = first.remove();
            self.ask_next(asked);
        }
        while let Some(asked) = self.fetches.large.start(now) {
            self.ask(asked);
        }
    }
}
