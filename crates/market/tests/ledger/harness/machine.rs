//! A ledger as a peer has it, which may start under old rules.

use harbourline_market::{Counts, Exchange, Origin, bounds::Room};
use harbourline_types::*;
use harbourline_upgrade::Ledger;

pub struct Tested(Ledger);

/// For what only the live ledger can tell.
impl std::ops::Deref for Tested {
    type Target = Exchange;

    fn deref(&self) -> &Exchange {
        self.0.live().expect("the ledger is under the newest rules")
    }
}

impl Tested {
    pub fn new(origin: &Origin, rules: Rules) -> Tested {
        let is_live = rules >= Rules(3);
        Tested(if is_live { Exchange::new(origin).into() } else { Ledger::new(origin) })
    }

    pub fn restore(origin: &Origin, chunks: &[Bytes]) -> Tested {
        Tested(Ledger::restore(origin, chunks).expect("a snapshot restores"))
    }

    pub fn apply<'a>(&mut self, inputs: impl Iterator<Item = (Seat, &'a Input)>, out: &mut Output) {
        self.0.apply(inputs, out);
    }

    pub fn set_room(&mut self, room: Room) {
        self.0.live_mut().into_iter().for_each(|exchange| exchange.set_room(room));
    }

    pub fn assert_sound(&self) {
        self.0.live().into_iter().for_each(Exchange::assert_sound);
    }

    pub fn next_timer(&self) -> Option<Millis> {
        self.0.next_timer()
    }

    pub fn snapshot(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        self.0.snapshot()
    }

    pub fn balance(&self, account: &Account) -> Balance {
        self.0.balance(account)
    }

    pub fn counts(&self) -> Counts {
        self.0.counts()
    }
}
