//! One order's row. Its size is always the sum of what has filled, been released, and is in escrow.

use crate::accounts::AccountNo;
use crate::accounts::stops::Serial;
use crate::money;
use crate::offers::Shelf;
use crate::stops::Placed;
use crate::tables::{Key, Mark};
use harbourline_types::{
    Atoms, CloseCause, Fee, FillId, Genesis, GroupId, KeyMark, Limit, Lots, MarketId, Millis,
    OpenOrder, Side, Ticks, TimeInForce,
};
use serde::{Deserialize, Serialize};
use std::collections::VecDeque;

/// An offer's position in the table of open ones. It is used again once the offer has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(pub u32);

/// Orders the prices of offers on `side`, best first. It is its own inverse.
pub fn rank(side: Side, price: Ticks) -> u64 {
    match side {
        Side::Buy => !price,
        Side::Sell => price,
    }
}

/// An escrowed order other than a sweep. Most are cancelled untouched, so the rest of their state is apart.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Offer {
    pub key: Key,
    pub owner: AccountNo,
    pub market: MarketId,
    pub side: Side,
    pub flags: Flags,
    pub price: Ticks,
    /// As its receipt has it.
    pub lots: Lots,
    pub receipt: Mark,
    pub escrowed_at: Millis,
    /// How far that is put after its receipt's time, to follow the other group's clock (M2).
    pub ahead_ms: u32,
    /// [`NEVER`] if it does not expire.
    pub expires_at: Millis,
    pub activity: Option<Box<Activity>>,
    pub serial: Serial,
    pub signer: KeyMark,
}

// A group holds millions.
const _: () = assert!(size_of::<Offer>() <= 112);

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Flags(u8);

impl Flags {
    const POST_ONLY: u8 = 1;
    const WITHDRAWN: u8 = 2;
    /// Set besides, if a stop has withdrawn it.
    const STOPPED: u8 = 4;
    const IOC: u8 = 8;
    const FOK: u8 = 16;
    /// It has no answer yet (D9).
    const ARRIVING: u8 = 32;
    /// An end of it has gone to its book.
    const CANCELLING: u8 = 64;

    /// Those of an order that has just been escrowed.
    pub fn arriving(tif: TimeInForce) -> Flags {
        let kind = match tif {
            TimeInForce::Gtc => 0,
            TimeInForce::PostOnly => Flags::POST_ONLY,
            TimeInForce::Ioc => Flags::IOC,
            TimeInForce::Fok => Flags::FOK,
        };
        Flags(kind | Flags::ARRIVING)
    }

    pub fn tif(self) -> TimeInForce {
        match self.0 & (Flags::POST_ONLY | Flags::IOC | Flags::FOK) {
            0 => TimeInForce::Gtc,
            Flags::POST_ONLY => TimeInForce::PostOnly,
            Flags::IOC => TimeInForce::Ioc,
            _ => TimeInForce::Fok,
        }
    }

    /// Whether it is an ioc, fok or take.
    pub fn never_rests(self) -> bool {
        self.0 & (Flags::IOC | Flags::FOK) != 0
    }

    pub fn await_answer(&mut self) {
        self.0 |= Flags::ARRIVING;
    }

    pub fn answer(&mut self) {
        self.0 &= !Flags::ARRIVING;
    }

    pub fn is_cancelling(self) -> bool {
        self.0 & Flags::CANCELLING != 0
    }

    pub fn cancel(&mut self) {
        self.0 |= Flags::CANCELLING;
    }

    pub fn new(post_only: bool) -> Flags {
        Flags(if post_only { Flags::POST_ONLY } else { 0 })
    }

    pub fn is_post_only(self) -> bool {
        self.0 & Flags::POST_ONLY != 0
    }

    /// Whether the offer is dead and out of its book, and waits to be closed (O11).
    pub fn is_withdrawn(self) -> bool {
        self.0 & Flags::WITHDRAWN != 0
    }

    pub fn withdraw(&mut self) {
        self.0 |= Flags::WITHDRAWN;
    }

    pub(super) fn stop(&mut self) {
        self.0 |= Flags::WITHDRAWN | Flags::STOPPED;
    }
}

pub const NEVER: Millis = Millis::MAX;

/// What has happened to an offer since its receipt, and its fee.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub fee: Option<Fee>,
    /// How far that rate is below the signed one (O2).
    pub waived_ppm: u32,
    pub filled: Lots,
    /// Given back while the offer is closing.
    pub released: Lots,
    pub reserved: Lots,
    /// The fills that hold the reserved size, ascending. They come and go in nearly that order.
    pub holders: VecDeque<FillId>,
    /// Places given to claims so far (C1).
    pub places: u32,
    pub last_claim: Option<Mark>,
    /// Its Completed record, if it took on arrival.
    pub completed: Option<Mark>,
    /// Set once it must close as soon as no fill holds it (O4).
    pub closing: Option<CloseCause>,
    /// What the orders that it replaced took off its signed size (O3).
    pub counted: Lots,
    /// What its answer said that they may yet trade besides (D12). It ends with such an answer.
    pub count_in_doubt: Lots,
    /// In escrow besides its cost, until it ends (O13).
    pub bond: Atoms,
    /// Where history stood when it went to its book, if a stop came between that and its receipt (D12).
    pub entered: Option<Mark>,
}

const UNTOUCHED: Activity = Activity {
    fee: None,
    waived_ppm: 0,
    filled: 0,
    released: 0,
    reserved: 0,
    holders: VecDeque::new(),
    places: 0,
    last_claim: None,
    completed: None,
    closing: None,
    counted: 0,
    count_in_doubt: 0,
    bond: 0,
    entered: None,
};

impl Offer {
    pub fn activity(&self) -> &Activity {
        static NONE: Activity = UNTOUCHED;
        self.activity.as_deref().unwrap_or(&NONE)
    }

    pub fn activity_mut(&mut self) -> &mut Activity {
        self.activity.get_or_insert_with(|| Box::new(UNTOUCHED))
    }

    pub fn placed(&self) -> Placed {
        Placed {
            key: self.key,
            receipt: self.receipt,
            entered: self.activity().entered,
            serial: self.serial,
            signer: self.signer,
        }
    }

    /// Where it is among its owner's offers.
    pub fn shelved(&self) -> (Shelf, Key) {
        (Shelf { market: self.market, is_stopped: self.flags.0 & Flags::STOPPED != 0 }, self.key)
    }

    /// Its level in the depth.
    pub fn rank(&self) -> u64 {
        rank(self.side, self.price)
    }

    /// The size that is still in escrow.
    pub fn remaining(&self) -> Lots {
        self.lots - self.activity().filled - self.activity().released
    }

    /// All that its owner has locked for it.
    pub fn escrow(&self, genesis: &Genesis) -> Atoms {
        let Activity { fee, bond, .. } = self.activity();
        money::escrow(genesis, &self.limit(self.remaining()), fee.as_ref()) + bond
    }

    pub fn unreserved(&self) -> Lots {
        self.remaining() - self.activity().reserved
    }

    /// The order's limit, for `lots`.
    pub fn limit(&self, lots: Lots) -> Limit {
        Limit { market: self.market, side: self.side, price: self.price, lots }
    }

    /// Whether it may rest, and has not begun to close.
    pub fn is_closable(&self) -> bool {
        !self.flags.never_rests() && self.activity().closing.is_none()
    }

    /// Whether it has yet to be answered.
    pub fn is_arriving(&self) -> bool {
        self.flags.0 & Flags::ARRIVING != 0
    }

    /// Whether it is still on offer at `now`, unless its owner has been stopped.
    pub fn is_live(&self, now: Millis) -> bool {
        self.activity().closing.is_none() && !self.flags.is_withdrawn() && now < self.expires_at
    }

    /// What it adds to the published depth.
    pub fn shown(&self) -> Lots {
        let rests = self.is_closable() && !self.flags.is_withdrawn() && !self.is_arriving();
        if rests { self.remaining() } else { 0 }
    }

    /// The record that answered the order.
    pub fn answer(&self) -> Mark {
        self.activity().completed.unwrap_or(self.receipt)
    }

    pub fn view(&self, group: GroupId) -> OpenOrder {
        let activity = self.activity();
        OpenOrder {
            id: self.key.id(group),
            limit: self.limit(self.lots),
            filled: activity.filled,
            reserved: activity.reserved,
            expires_at: Some(self.expires_at).filter(|time| *time != NEVER),
            last_claim: activity.last_claim.map(|mark| mark.record(group)),
        }
    }
}
