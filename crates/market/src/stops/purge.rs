//! One stop: which orders it ends, and how far it has come. It covers the same orders from start to end.

use super::Timing;
use crate::accounts::session_switches::SessionSwitch;
use crate::accounts::stops::{Serial, Signing};
use crate::context::Context;
use crate::offers::{Offer, Offers};
use crate::steps::step;
use crate::sweeps::Sweep;
use crate::tables::{Key, Mark};
use crate::trading::edits::Edit;
use harbourline_types::book::Scope;
use harbourline_types::{ActionId, CloseCause, FillId, KeyMark, Lots, MarketId, Output};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// A cancel-all, or a dead man's switch that has fired.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Purge {
    /// The cancel-all to answer.
    pub id: Option<ActionId>,
    pub market: Option<MarketId>,
    /// Offers with later receipts are spared.
    pub began: Mark,
    pub closed: u32,
    /// Offers that fills still held when their turn came.
    pub closing: Vec<Key>,
    /// Whether it has looked at an offer that it does not end.
    pub has_spared: bool,
    /// The sweeps and have yet to end.
    pub sweeps: u32,
    /// A switch's, unless it fired before an upgrade.
    pub timing: Option<Timing>,
    /// When the cancel-all was signed.
    pub signed: Signing,
    /// By which key.
    pub signer: KeyMark,
    /// The orders before it in its own request, which share its serial. They are sorted.
    pub earlier: Vec<Key>,
    /// Whether its record has listed fills that were under way.
    pub has_listed: bool,
    /// What its orders have still traded, in fills that were under way. It is filled in at its end.
    pub finished: BTreeMap<(FillId, ActionId), Lots>,
    /// The markets in which it has more to do (D13).
    pub markets: BTreeMap<MarketId, Progress>,
    /// Those whose books will not hear of it, since they are away and have an earlier one to come (D19).
    pub unheard: BTreeSet<MarketId>,
    /// The orders from before an upgrade that it waits for.
    pub late: BTreeSet<Key>,
}

/// How far a stop has come in one market.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Progress {
    /// Its entry has this number, and has yet to take effect.
    InBook(u64),
    /// None of its offers up to this one is in the depth.
    Withdrawing(Option<Key>),
    /// It has withdrawn them all, and has closed them up to this one.
    Closing(Option<Key>),
}

impl Progress {
    pub fn is_in_book(&self) -> bool {
        matches!(self, Progress::InBook(_))
    }
}

/// An escrowed order, as far as a stop needs to know it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Placed {
    pub key: Key,
    pub receipt: Mark,
    /// Of a replacement, where history stood when it went to its book (D12).
    pub entered: Option<Mark>,
    pub serial: Serial,
    pub signer: KeyMark,
}

impl Purge {
    /// One that begins now, and spares nothing that is here.
    pub fn of_switch(out: &Output) -> Purge {
        Purge {
            id: None,
            market: None,
            began: Mark::next(out),
            closed: 0,
            closing: Vec::new(),
            has_spared: false,
            unheard: BTreeSet::new(),
            // Until they are counted.
            sweeps: 1,
            timing: None,
            signed: Signing::default(),
            signer: Default::default(),
            earlier: Vec::new(),
            has_listed: false,
            finished: BTreeMap::new(),
            markets: BTreeMap::new(),
            late: BTreeSet::new(),
        }
    }

    /// One that ends what a session had signed up to its last setting (O18).
    pub fn of_session(
        SessionSwitch { through, due, set_at, .. }: SessionSwitch,
        out: &Output,
    ) -> Purge {
        let (signed, timing) = (Signing { serial: through, seen: 0 }, Some(Timing { set_at, due }));
        Purge { signed, timing, ..Purge::of_switch(out) }
    }

    /// Whether it ends this order of its owner's, which is in the markets that `is_in` picks.
    pub fn covers(&self, order: Placed, is_in: impl Fn(MarketId) -> bool) -> bool {
        step();
        (order.receipt < self.began
            || order.entered.is_some_and(|at| at <= self.began)
            || self.late.contains(&order.key))
            && self.market.is_none_or(is_in)
            && !self.spares(order)
    }

    pub fn covers_offer(&self, offer: &Offer) -> bool {
        self.covers(offer.placed(), |market| market == offer.market)
    }

    /// Whether it would end a replacement that was placed now.
    pub fn covers_edit(&self, key: Key, edit: &Edit) -> bool {
        self.covers(edit.placed(key, self.began), |market| market == edit.order.limit.market)
    }

    /// What it covers, as far as a book can tell.
    pub fn scope(&self) -> Scope {
        match self.is_of_session() {
            true => Scope::SessionThrough(self.signed.serial),
            false => Scope::AllButFrom(self.signed.serial),
        }
    }

    /// The same for the book of `market`, with the time that a switch's stop carries there.
    pub fn scope_in(&self, cx: &Context, market: MarketId) -> Scope {
        let through = self.is_of_session().then_some(self.signed.serial);
        let due = self.timing.and_then(|it| it.due_in(cx, market));
        due.map_or(self.scope(), |due| Scope::Switch { through, due })
    }

    /// `None` if it may end any session's orders.
    pub fn only_session(&self) -> Option<u32> {
        self.is_of_session().then(|| self.signed.serial.session())
    }

    pub fn is_of_accounts_switch(&self) -> bool {
        self.id.is_none() && self.signed.serial == Serial::default()
    }

    pub fn is_of_session(&self) -> bool {
        self.id.is_none() && !self.is_of_accounts_switch()
    }

    /// A session's switch has a serial and no id. It ends only what that session had signed (O18).
    fn spares(&self, order: Placed) -> bool {
        match self.is_of_session() {
            true => self.signed.serial.follows(order.serial) != Some(true),
            false => self.is_overtaken_by(order),
        }
    }

    /// Whether the order was signed after the cancel-all, though it came first. One that was escrowed
    /// at a height which the cancel-all cites was not, whatever its stamp says. Any key can sign in any
    /// session, so the number of another granted key says nothing.
    fn is_overtaken_by(&self, order: Placed) -> bool {
        order.serial.follows(self.signed.serial) == Some(true)
            && [self.signer, KeyMark::OWNER].contains(&order.signer)
            && order.receipt.height() > self.signed.seen
            && !self.follows_in_request(order.key)
    }

    pub fn follows_in_request(&self, order: Key) -> bool {
        self.earlier.binary_search(&order).is_ok()
    }

    /// Whether it waits for this order of its owner's.
    pub fn awaits(&self, sweep: &Sweep) -> bool {
        !sweep.answered && self.covers(sweep.placed(), |market| sweep.is_in(market))
    }

    /// Whether a turn would take it any further.
    pub fn has_work(&self, offers: &Offers) -> bool {
        if !self.markets.is_empty() {
            return !self.markets.values().all(Progress::is_in_book);
        }
        self.sweeps == 0 && self.closing.last().is_none_or(|key| offers.find(key).is_none())
    }

    /// None of its offers up to this one is in the depth of `market`. `None` if it withdraws nothing there now.
    pub fn withdraws_after(&self, market: MarketId) -> Option<Option<Key>> {
        let Progress::Withdrawing(after) = self.markets.get(&market)? else { return None };
        Some(*after)
    }

    pub fn cause(&self) -> CloseCause {
        self.id.map_or(CloseCause::DeadMansSwitch, |_| CloseCause::CancelAll)
    }
}
