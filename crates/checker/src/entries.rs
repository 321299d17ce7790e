//! What a market's two groups say of its book: the types under "A market's book" in docs/protocol/formats.md.

use crate::wire::{Cause, FillId, Id, Key, Limit, Party, Reason, Side, Tif, formats};
use serde::{Deserialize, Serialize};

formats! {
    pub struct Entries { pub first: u64, pub entries: Vec<Entry>, pub heard: Option<u64> }
    pub enum Entry {
        Place { order: Placing, claim: Option<u64> },
        End { market: u64, order: Id },
        Reduce { market: u64, order: Id, lots: u64 },
        Replace { old: Id, order: Placing, counts_picks: bool, most_picked: u64 },
        Stop { market: u64, owner: Key, scope: Scope },
        Revoked { market: u64, owner: Key, key: KeyMark },
        Sweep(Sweeping),
        Displace { market: u64, side: Side, offer: Id },
        Restore { market: u64, side: Side, offer: Id },
        Veto { market: u64, order: Id, reason: Reason },
        Warning { market: u64, owner: Key, due: Option<u64> },
    }
    #[derive(Copy)]
    pub struct Placing {
        pub party: Party, pub signer: KeyMark, pub serial: Serial, pub limit: Limit, pub counted: u64,
        pub tif: Tif, pub expires_at: Option<u64>, pub named: Option<Id>, pub date: u64,
    }
    pub struct Sweeping {
        pub fill: FillId, pub market: u64, pub side: Side, pub party: Party, pub signer: KeyMark, pub escrowed_at: u64,
        pub legs: Vec<SweepingLeg>, pub is_alone: bool, pub waits_ms: u64, pub awaited_ms: u64,
    }
    pub struct SweepingLeg { pub position: u16, pub price: u64, pub lots: u64, pub named: Vec<Id> }
    #[derive(Copy)] pub struct KeyMark(pub [u8; 10]);
    #[derive(Copy)] pub struct Serial { pub session: u32, pub place: u64 }
    #[derive(Copy)] pub enum Scope { AllButFrom(Serial), SessionThrough(Serial), Switch { through: Option<Serial>, due: u64 } }

    pub struct Replies { pub replies: Vec<Word>, pub question: Option<u64>, pub time: u64 }
    /// The formats' `Reply`.
    pub enum Word {
        Picked(FillId, Picks), Ruled(Id, Ruling), Done(u64), BestAsk(u64, Option<u64>),
        Swept { fill: FillId, party: Party, picks: Vec<(u16, Pick)>, own_offers: Vec<Id> },
        Unswept(FillId, Reason), ShortOfSpace(bool), NextExpiry(u64), Expiry(FillId, u64),
    }
    pub struct Picks { pub market: u64, pub taker: Id, pub side: Side, pub picks: Vec<Pick> }
    #[derive(Copy)] pub struct Pick { pub maker: Id, pub price: u64, pub lots: u64 }
    #[derive(Copy)] pub enum Ruling { Rests, Sized { lots: u64, counted: u64 }, Passed(Id), Ended(Ending), Aside }
    #[derive(Copy)] pub enum Ending { Ran, Entry(u64), Closed(Cause), Refused(Reason) }

    #[expect(clippy::large_enum_variant, reason = "about half of all moves are entries")]
    pub enum Move {
        Entered(Ticket, Entry), Released(Ticket), Bound { picks: u16, fill: Result<FillId, Reason> },
        FillEnded(FillId), Unbound, Heard(u64), Down(Reason), Up, Waits { ticket: Ticket, holds: bool },
        Swept { picks: Vec<(u16, Pick)>, own_offers: Vec<Id> }, SweepEnded { ticket: Ticket, has_settled: bool },
        Uncrosses, Barred(Ticket), Vetoed(Ticket, Reason), Time(u64),
    }
    #[derive(Copy, PartialOrd, Ord)] pub struct Ticket { pub side: Side, pub number: u64 }
}

impl Entry {
    /// The new order in it.
    pub fn placing(&self) -> Option<&Placing> {
        match self {
            Self::Place { order, .. } | Self::Replace { order, .. } => Some(order),
            _ => None,
        }
    }

    /// The one order that it ends or shrinks.
    pub fn target(&self) -> Option<Id> {
        match *self {
            Self::End { order, .. } | Self::Reduce { order, .. } => Some(order),
            Self::Replace { old, .. } => Some(old),
            _ => None,
        }
    }

    /// The time that it carries, if it is a switch's stop (D13).
    pub fn due(&self) -> Option<u64> {
        if let Self::Stop { scope: Scope::Switch { due, .. }, .. } = *self {
            Some(due)
        } else {
            None
        }
    }

    /// When the bid, or the sweep that buys, was escrowed.
    pub fn buyers_date(&self) -> Option<u64> {
        match self {
            Self::Sweep(sweep) => (sweep.side == Side::Buy).then_some(sweep.escrowed_at),
            entry => entry.placing().filter(|it| it.limit.side == Side::Buy).map(|it| it.date),
        }
    }

    /// Whether it is a sale that was escrowed at `due` or later.
    pub fn is_sale_from(&self, due: u64) -> bool {
        self.placing().is_some_and(|it| it.limit.side == Side::Sell && due <= it.date)
    }

    /// Whether it waits for the delay and any fence, as all do on which an offer's end hangs (D8, D10).
    pub fn is_end(&self) -> bool {
        self.target().is_some() || matches!(self, Self::Stop { .. } | Self::Restore { .. })
    }
}

impl Scope {
    pub fn covers(self, order: Serial) -> bool {
        let is_from = |it: Serial, first: Serial| {
            it.session == first.session && it.place >= first.place && first.place > 0
        };
        match self {
            Self::AllButFrom(first) => !is_from(order, first),
            Self::SessionThrough(last) => is_from(last, order),
            Self::Switch { through, .. } => through.is_none_or(|last| is_from(last, order)),
        }
    }
}
