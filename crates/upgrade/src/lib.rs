//! Keeps old rules out of the live ledger (V1). A [`Ledger`] runs the commits of rules 1 and 2 on a
//! frozen copy of the code that certified them. At the first commit under newer rules it converts
//! the state, once, and from then on it is the live [`Exchange`].

mod convert;
mod frozen;
mod variants;

use frozen::LAST_RULES;
use harbourline_market::{Counts, Exchange, Members, Origin};
use harbourline_seal::Sealing;
use harbourline_types::codec::DecodeError;
use harbourline_types::{
    Account, Balance, Bytes, FillId, Height, Input, Machine, Millis, Output, Record, Request,
    Rules, Seat, Variant,
};
use std::sync::OnceLock;

const FIRST_LIVE_RULES: Rules = Rules(LAST_RULES.0 + 1);

/// A group's ledger, under whichever rules its log has reached.
pub struct Ledger(Stage);

enum Stage {
    Old(Box<Old>),
    Live(Box<Exchange>),
}

struct Old {
    origin: Origin,
    exchange: frozen::market::Exchange,
    /// Its members in their live form, once they have been asked for since the last commit.
    members: OnceLock<Members>,
}

/// Calls a method that both ledgers have.
macro_rules! either {
    ($ledger:expr, $it:ident => $call:expr) => {
        match &$ledger.0 {
            Stage::Old(old) => {
                let $it = &old.exchange;
                $call
            }
            Stage::Live($it) => $call,
        }
    };
}

impl Ledger {
    fn old(origin: &Origin, exchange: frozen::market::Exchange) -> Ledger {
        let old = Old { origin: origin.clone(), exchange, members: OnceLock::new() };
        Ledger(Stage::Old(Box::new(old)))
    }

    /// `None` until the first commit under the live rules.
    pub fn live(&self) -> Option<&Exchange> {
        match &self.0 {
            Stage::Old(_) => None,
            Stage::Live(exchange) => Some(exchange),
        }
    }

    /// For tests that fill the live ledger.
    pub fn live_mut(&mut self) -> Option<&mut Exchange> {
        match &mut self.0 {
            Stage::Old(_) => None,
            Stage::Live(exchange) => Some(exchange),
        }
    }

    pub fn sealing(&self) -> &Sealing {
        either!(self, it => it.sealing())
    }

    pub fn balance(&self, account: &Account) -> Balance {
        either!(self, it => it.balance(account))
    }

    /// Grants count for reads from the first commit under the live rules.
    pub fn may_read(&self, account: &Account, key: &Account) -> bool {
        account == key || self.live().is_some_and(|ledger| ledger.has_granted(account, key))
    }

    pub fn would_claim(&self, request: &Request) -> bool {
        either!(self, it => it.would_claim(request))
    }

    pub fn counts(&self) -> Counts {
        either!(self, it => it.counts())
    }

    pub fn fills_in_doubt(&self) -> Vec<FillId> {
        either!(self, it => it.fills_in_doubt())
    }

    pub fn members(&self) -> &Members {
        match &self.0 {
            Stage::Old(old) => old.members.get_or_init(|| convert::members_of(&old.exchange)),
            Stage::Live(exchange) => exchange.members(),
        }
    }
}

impl From<Exchange> for Ledger {
    fn from(exchange: Exchange) -> Ledger {
        Ledger(Stage::Live(Box::new(exchange)))
    }
}

impl Machine for Ledger {
    type Origin = Origin;

    /// Only its first commit shows whether a log is old. If not, no frozen rule ever runs.
    fn new(origin: &Origin) -> Ledger {
        Ledger::old(origin, Machine::new(origin))
    }

    fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, out: &mut Output) {
        match &mut self.0 {
            Stage::Live(exchange) => exchange.apply(inputs, out),
            Stage::Old(old) if out.rules() <= LAST_RULES => {
                old.members.take();
                old.exchange.apply(inputs, out);
            }
            Stage::Old(old) => {
                *self = convert::ledger(&old.origin, &old.exchange, out.height()).into();
                self.apply(inputs, out);
            }
        }
    }

    fn variants(&self, height: Height, records: &[Record]) -> Vec<Variant> {
        match &self.0 {
            Stage::Old(old) => variants::of(&old.exchange, height, records),
            Stage::Live(_) => Vec::new(),
        }
    }

    fn next_timer(&self) -> Option<Millis> {
        either!(self, it => it.next_timer())
    }

    fn awaits_commit(&self) -> bool {
        self.live().is_some_and(Exchange::awaits_commit)
    }

    /// Every checkpoint since rules 2 starts with a chunk that names the rules that it was taken under.
    fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        match &self.0 {
            Stage::Old(old) => old.exchange.snapshot(),
            Stage::Live(exchange) => {
                let rules = exchange.rules().max(FIRST_LIVE_RULES);
                Box::new(frozen::market::version_chunk(rules).chain(exchange.snapshot()))
            }
        }
    }

    fn restore(origin: &Origin, chunks: &[Bytes]) -> Result<Ledger, DecodeError> {
        match frozen::market::saved_by(chunks)? {
            rules if rules <= LAST_RULES => {
                Ok(Ledger::old(origin, Machine::restore(origin, chunks)?))
            }
            rules if rules <= Rules::NEWEST => Ok(Exchange::restore(origin, &chunks[1..])?.into()),
            _ => Err(postcard::Error::DeserializeBadEncoding.into()),
        }
    }
}
