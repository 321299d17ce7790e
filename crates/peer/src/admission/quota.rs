//! What inputs cost, and the rates that they count against.

use crate::Map;
use harbourline_flow::RateLimiter;
use harbourline_types::{Action, Input, Micros, Query, Which};
use std::hash::Hash;

const SECOND: Micros = 1_000_000;

/// What checking an extract's header costs against a rate, in actions.
pub const HEADER_COST: u64 = 25;
/// What a peer pays on top for each read or match. They cost it nothing to make up.
const QUESTION_COST: u64 = 36;
/// What each further slot of a block costs a seal: as many actions as one slot has room for (J4).
const SLOT_COST: usize = 8;

/// Each peer has a rate for each of these, so that its clients' inputs and fetches cannot crowd
/// out its streams or the answers that it carries.
#[derive(Clone, Copy)]
pub enum Traffic {
    Inputs,
    /// Reads and matches, which need no key.
    Questions,
    Streams,
    RepeatedStreams,
    Answers,
    Fetches,
    Upkeep,
}

pub const KINDS: usize = Traffic::Upkeep as usize + 1;
pub type Rates = [RateLimiter; KINDS];

/// The rate that a peer's input counts against, unless it is a stream's, and its cost.
pub fn price_for_peers(input: &Input) -> (Traffic, u64) {
    match input {
        Input::Read(_) | Input::Match(_) => (Traffic::Questions, QUESTION_COST + weight(input)),
        _ => (Traffic::Inputs, weight(input)),
    }
}

/// What an input costs against a rate, in actions.
pub fn weight(input: &Input) -> u64 {
    let of_action = |(_, action): &(u64, Action)| match action {
        Action::Sweep { legs, .. } => 4 * legs.len().max(1),
        _ => 1,
    };
    let weight = match input {
        Input::Request { request, .. } => request.request.actions.iter().map(of_action).sum(),
        Input::Sealed { seal, .. } => {
            let by_size = seal.seal.ids.len() + seal.seal.body.len().saturating_sub(256) / 16;
            by_size.max(SLOT_COST * usize::from(seal.seal.slots() - 1))
        }
        Input::Stream(extract) => 4 * HEADER_COST as usize + extract.records.len(),
        Input::Word(_) => HEADER_COST as usize,
        Input::Read(read) => match &read.query {
            Query::Balances(accounts) | Query::Holdings(accounts) => 4 + accounts.len() / 4,
            Query::OpenOrders { limit, .. }
            | Query::Orders { which: Which::Page { limit, .. }, .. } => 4 + *limit as usize / 4,
            Query::Book { levels, .. } => 4 + *levels as usize / 8,
            Query::Candles(query) => 12 + query.limit as usize / 4,
            Query::Ticker(_) => 12,
            Query::Handovers(_) | Query::Header(_) | Query::Listings | Query::Newcomer(_) => 40,
            Query::Health
            | Query::Watermark(_)
            | Query::Locks
            | Query::Keys(_)
            | Query::Grants(_)
            | Query::ViewingKeys(_)
            | Query::Fate(_)
            | Query::Orders { .. } => 4,
        },
        Input::Match(_) => 4,
        Input::Approval(_)
        | Input::Membership(_)
        | Input::Revise
        | Input::Unsealing(_)
        | Input::Signer(_) => 1000,
    };
    weight.max(1) as u64
}

/// What each of any number of senders has used in the current second.
pub struct Usage<K> {
    used: Map<K, u64>,
    total: u64,
    started: Micros,
}

impl<K> Default for Usage<K> {
    fn default() -> Self {
        Usage { used: Map::default(), total: 0, started: 0 }
    }
}

impl<K: Hash + Eq> Usage<K> {
    /// Adds `cost` to the sender's use, and gives the sum.
    pub fn add(&mut self, now: Micros, sender: K, cost: u64) -> u64 {
        if now >= self.started + SECOND {
            self.used.clear();
            (self.total, self.started) = (0, now);
        }
        self.total += cost;
        let used = self.used.entry(sender).or_default();
        *used += cost;
        *used
    }

    pub fn total(&self) -> u64 {
        self.total
    }

    pub fn mean(&self) -> u64 {
        self.total / self.used.len().max(1) as u64
    }
}
