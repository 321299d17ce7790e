//! What a market's two groups say of its one book.
//!
//! The group of the base asset is the market's *keeper*, and chooses every trade. The group of the
//! quote asset is its *sender*. Each escrows its own orders, and gives them to the book as entries.
//! Nothing here moves money: a pick becomes a trade only through a fill.

use crate::{
    Account, ActionId, CloseCause, FillId, KeyMark, Limit, Lots, MarketId, Millis, Party, Reason,
    Serial, Side, Ticks, TimeInForce,
};
use serde::{Deserialize, Serialize};

/// An escrowed order, as far as its book must know it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Placing {
    pub party: Party,
    /// Only the audit of format 7 reads it.
    pub signer: KeyMark,
    /// By which a stop tells whether it was signed earlier.
    pub serial: Serial,
    pub limit: Limit,
    /// What it has been spared of its signed size, as a replacement that is placed by itself (O3).
    pub counted: Lots,
    pub tif: TimeInForce,
    pub expires_at: Option<Millis>,
    /// The only offer that it may take, if it is a take.
    pub named: Option<ActionId>,
    /// When it was escrowed, and after all that its keeper had said by then. Of two orders that cross
    /// while their book is down, the later one takes (D16).
    pub date: Millis,
}

/// One thing that a paying group asks of a book. It concerns only that group's own orders.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Entry {
    Place {
        order: Placing,
        /// The number of the fill that the sender has opened for it, as a short cut.
        claim: Option<u64>,
    },
    /// The paying group remembers why.
    End {
        market: MarketId,
        order: ActionId,
    },
    /// The new size counts what has been picked, of this order and of those that it replaced.
    Reduce {
        market: MarketId,
        order: ActionId,
        lots: Lots,
    },
    Replace(Box<Replacing>),
    Stop(Box<Stop>),
    /// Format 7 only. The key's orders no longer count as signed by it.
    Revoked {
        market: MarketId,
        owner: Account,
        key: KeyMark,
    },
    /// Only a keeper makes these, for either side.
    Sweep(Box<Sweeping>),
    /// Format 7 only. Lets an offer that is [aside](Ruling::Aside) end. The sender enters one as soon as it hears of that.
    Displace {
        market: MarketId,
        side: Side,
        offer: ActionId,
    },
    /// Format 7 only. The keeper enters one for each such offer, and it waits as a cancel does. It then ends
    /// the offer if the above has come, and otherwise puts it back.
    Restore {
        market: MarketId,
        side: Side,
        offer: ActionId,
    },
    /// If the replacement `order` still waits, it is to end its old offer and place nothing (D12).
    Veto {
        market: MarketId,
        order: ActionId,
        reason: Reason,
    },
    /// A switch of the owner's bids is about to be due, or no longer is. A later sale that meets them waits to hear
    /// whether it has fired (D13).
    Warning {
        market: MarketId,
        owner: Account,
        due: Option<Millis>,
    },
}

/// Orders rival sweeps: the time of escrow, which retries keep, and then the id (C5).
pub type Age = (Millis, ActionId);

/// The legs of one attempt at a sweep that are on one side of one market. They get all or none (D15).
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Sweeping {
    pub fill: FillId,
    pub market: MarketId,
    pub side: Side,
    pub party: Party,
    pub signer: KeyMark,
    pub escrowed_at: Millis,
    pub legs: Vec<SweepingLeg>,
    /// Whether these are all its legs, so that it has picked nothing while it waits.
    pub is_alone: bool,
    /// How long it may wait for other sweeps.
    pub waits_ms: Millis,
    /// How long after it has picked an order may still wait for it.
    pub awaited_ms: Millis,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SweepingLeg {
    /// In its fill's Open.
    pub position: u16,
    pub price: Ticks,
    pub lots: Lots,
    /// The only offers that it may take, if it names any.
    pub named: Vec<ActionId>,
}

impl Sweeping {
    pub fn age(&self) -> Age {
        (self.escrowed_at, self.party.order)
    }
}

/// Ends one offer and runs another order, in one step.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replacing {
    pub old: ActionId,
    /// With its size as signed.
    pub order: Placing,
    /// Whether what has been picked of `old`, and of those that it replaced, comes off that size.
    pub counts_picks: bool,
    /// If more than this has been picked of them, the escrow is too small, and nothing is placed.
    pub most_picked: Lots,
}

/// Ends the orders that an owner has entered so far, on one side of one market. It is done with
/// no ruling for any of them, since they may be a million, and their group knows which they are.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Stop {
    pub market: MarketId,
    pub owner: Account,
    pub scope: Scope,
}

/// Which of an owner's orders a stop ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Scope {
    /// All but those that this session signed from here on (O8). The default serial spares none.
    AllButFrom(Serial),
    /// Only those that this session signed up to here (O18).
    SessionThrough(Serial),
    /// A switch's: those that one session signed up to here, or else all. The stop waits for no delay past `due`,
    /// and is ahead of every order that is dated from then on (D13).
    Switch { through: Option<Serial>, due: Millis },
}

impl Scope {
    pub fn covers(self, order: Serial) -> bool {
        match self {
            Scope::AllButFrom(first) => order.follows(first) != Some(true),
            Scope::SessionThrough(last) | Scope::Switch { through: Some(last), .. } => {
                last.follows(order) == Some(true)
            }
            Scope::Switch { through: None, .. } => true,
        }
    }
}

impl Entry {
    pub fn market(&self) -> MarketId {
        match self {
            Entry::Place { order, .. } => order.limit.market,
            Entry::End { market, .. }
            | Entry::Reduce { market, .. }
            | Entry::Revoked { market, .. }
            | Entry::Displace { market, .. }
            | Entry::Restore { market, .. }
            | Entry::Veto { market, .. }
            | Entry::Warning { market, .. } => *market,
            Entry::Replace(replacing) => replacing.order.limit.market,
            Entry::Stop(stop) => stop.market,
            Entry::Sweep(sweep) => sweep.market,
        }
    }

    /// The new order in it.
    pub fn placing(&self) -> Option<&Placing> {
        match self {
            Entry::Place { order, .. } => Some(order),
            Entry::Replace(replacing) => Some(&replacing.order),
            _ => None,
        }
    }

    /// The one order that it ends, reduces or replaces.
    pub fn target(&self) -> Option<ActionId> {
        match self {
            Entry::End { order, .. } | Entry::Reduce { order, .. } => Some(*order),
            Entry::Replace(replacing) => Some(replacing.old),
            _ => None,
        }
    }

    /// The time that it carries, if it is a switch's stop (D13).
    pub fn due(&self) -> Option<Millis> {
        let Entry::Stop(stop) = self else { return None };
        if let Scope::Switch { due, .. } = stop.scope { Some(due) } else { None }
    }

    /// When its delay is over, if any other end's would be at `time`.
    pub fn delayed_until(&self, time: Millis) -> Millis {
        self.due().map_or(time, |due| due.clamp(1, time))
    }

    /// When the bid, or the sweep that buys, was escrowed.
    pub fn buyers_date(&self) -> Option<Millis> {
        match self {
            Entry::Sweep(sweep) => (sweep.side == Side::Buy).then_some(sweep.escrowed_at),
            entry => entry.placing().filter(|new| new.limit.side == Side::Buy).map(|new| new.date),
        }
    }

    /// Whether it is a sale that was escrowed at `due` or later. A sweep is none, since it can try again.
    pub fn is_sale_from(&self, due: Millis) -> bool {
        self.placing().is_some_and(|new| new.limit.side == Side::Sell && due <= new.date)
    }

    /// Whether only format 7 made it, in which an order ended the offers of its owner's that it met.
    pub fn is_obsolete(&self) -> bool {
        matches!(self, Entry::Revoked { .. } | Entry::Displace { .. } | Entry::Restore { .. })
    }

    /// Whether it waits for the market's delay and any fence, as all do that take an offer back.
    pub fn is_end(&self) -> bool {
        !matches!(
            self,
            Entry::Place { .. }
                | Entry::Revoked { .. }
                | Entry::Sweep(_)
                | Entry::Displace { .. }
                | Entry::Veto { .. }
                | Entry::Warning { .. }
        )
    }
}

impl Reason {
    /// Whether a book that is down for this reason places no replacement (D12).
    pub fn closes_market(&self) -> bool {
        matches!(self, Reason::MarketHalted | Reason::MarketDelisted)
    }
}

impl crate::Message {
    /// The offers that a group of format 7 says their owners' orders have passed, and that are to end (D25).
    pub fn passed_offers(&self) -> Vec<ActionId> {
        const PASSED: Ruling = Ruling::Ended(Ending::Closed(CloseCause::SelfTrade));
        let displaced = |entry: &Entry| match entry {
            Entry::Displace { offer, .. } => Some(*offer),
            _ => None,
        };
        let ruled = |reply: &Reply| match reply {
            Reply::Ruled(offer, Ruling::Aside | PASSED) => Some(*offer),
            _ => None,
        };
        match self {
            Self::Entries(said) => said.entries.iter().filter_map(displaced).collect(),
            Self::Replies(said) => said.replies.iter().filter_map(ruled).collect(),
            _ => Vec::new(),
        }
    }
}

/// What a sender says to one keeper at the end of a commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entries {
    /// The number of the first entry. A sender numbers its entries for each keeper, from 1.
    pub first: u64,
    /// In the order in which it ran their actions.
    pub entries: Vec<Entry>,
    /// The keeper's last question. All that the sender had run when it heard that has now been sent.
    /// Or else [`Entries::ALONE`].
    pub heard: Option<u64>,
}

impl Entries {
    /// The number of no question. It says that the sender has begun to answer bids as saved (D18).
    pub const ALONE: u64 = 0;
}

/// A trade that the keeper has chosen, for a taker that is named beside it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pick {
    pub maker: ActionId,
    pub price: Ticks,
    pub lots: Lots,
}

/// The picks of one taker that make one fill, best first.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Picks {
    pub market: MarketId,
    pub taker: ActionId,
    /// The taker's.
    pub side: Side,
    pub picks: Vec<Pick>,
}

/// What the book has decided of one order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ruling {
    /// It has taken all that it will on arrival. The rest, and any lots that come back, are on offer.
    Rests,
    /// The most that it may fill by itself, after a reduction or as a replacement. `counted` is what
    /// had been picked of the orders that it replaced.
    Sized { lots: Lots, counted: Lots },
    /// Format 7 only. It has gone past this offer of its owner's, which is now aside.
    Passed(ActionId),
    /// No further pick will name it.
    Ended(Ending),
    /// Format 7 only. An order of its owner's has passed it. Until an [`Entry::Restore`] only a sweep can take
    /// it, or in a market with a delay any other owner's order.
    Aside,
}

/// Why an order has left the book, or has never rested in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Ending {
    /// It never rests, and has taken all that was offered within its limit, if anything was.
    Ran,
    /// By the end, reduction or replacement with this number.
    Entry(u64),
    /// By the book itself: it has expired, met an order of its owner's, or would have taken.
    Closed(CloseCause),
    /// It could not run as signed.
    Refused(Reason),
}

/// What a sweep has picked in one book. Its fill's Open may be yet to reach the group that hears this.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Swept {
    pub fill: FillId,
    pub party: Party,
    /// Each with its leg's position.
    pub picks: Vec<(u16, Pick)>,
    /// Empty since format 8. The offers of its owner's that it had passed, which ended if it settled.
    pub own_offers: Vec<ActionId>,
}

/// One thing that a keeper tells a paying group, which may be itself.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Reply {
    /// The picks of a fill that the keeper has opened, for the sender to check and grant.
    Picked(FillId, Picks),
    Ruled(ActionId, Ruling),
    /// The entry with this number has taken effect, and has had all its picks and rulings.
    Done(u64),
    /// The lowest price that is on offer.
    BestAsk(MarketId, Option<Ticks>),
    Swept(Box<Swept>),
    /// The sweep has no picks in this sender's markets, or those that it had are on offer again.
    Unswept(FillId, Reason),
    /// Whether the keeper is short of disk space, and so wants no bid that takes nothing (D24).
    ShortOfSpace(bool),
    /// No ask that the keeper picks from here on expires before this. The sender's watermark waits there (D14).
    NextExpiry(Millis),
    /// The first expiry among the asks of the fill whose picks come next. Its trades are dated before that.
    Expiry(FillId, Millis),
}

/// What a keeper says to one sender at the end of a commit.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Replies {
    /// In the order in which they happened.
    pub replies: Vec<Reply>,
    /// Asks for [`Entries::heard`]. Questions are numbered from 1.
    pub question: Option<u64>,
    /// Of the keeper's commit, which dates its picks (D14).
    pub time: Millis,
}

impl Replies {
    /// Whether any order waits for it. None does for a price or an expiry.
    pub fn is_awaited(&self) -> bool {
        self.question.is_some()
            || self
                .replies
                .iter()
                .any(|reply| !matches!(reply, Reply::BestAsk(..) | Reply::NextExpiry(_)))
    }
}

/// Names an entry by its number, and by the side whose group numbered it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Ticket {
    pub side: Side,
    pub number: u64,
}

/// All that happened to one book in one commit, in order, or the next part of that. The audit runs it
/// through a book of its own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ran {
    pub market: MarketId,
    pub moves: Vec<Move>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Move {
    /// The book has been given this entry. An end's delay counts from this commit, and the keeper's own
    /// waits for a question of this commit or a later one. One that is nonsense may be left out.
    Entered(Ticket, Entry),
    /// An entry that waited has taken effect. Any other does so as it arrives.
    Released(Ticket),
    /// The book's next so many picks make this fill, or could make none.
    Bound {
        picks: u16,
        fill: Result<FillId, Reason>,
    },
    /// A fill of picks has ended, and what it did not settle has come back.
    FillEnded(FillId),
    /// The oldest picks that could make no fill have come back.
    Unbound,
    /// The sender has answered this question, so the fences up to it have passed. Or else [`Entries::ALONE`].
    Heard(u64),
    /// From here on nothing is picked, and an order that cannot rest is refused for this reason.
    Down(Reason),
    Up,
    /// An order begins to wait or gives up its turn, or an edit's own wait is over. While it `holds` its turn, it
    /// is ahead of all that have arrived later.
    Waits {
        ticket: Ticket,
        holds: bool,
    },
    /// The sweep that has just taken effect has picked, as in [`Swept`].
    Swept {
        picks: Vec<(u16, Pick)>,
        own_offers: Vec<ActionId>,
    },
    /// The sweep with this ticket has ended, or has ceased to wait. Its lots come back unless it has settled.
    SweepEnded {
        ticket: Ticket,
        has_settled: bool,
    },
    /// The book takes one step to clear a cross (D16). Any picks of that follow.
    Uncrosses,
    /// This entry, which is released next, may not take. It has lost its turn, or has no room to wait (D12, D24).
    Barred(Ticket),
    /// This order, which is released next, places nothing, for this reason (D12).
    Vetoed(Ticket, Reason),
    /// The sender's clock is ahead, and has reached this time. Orders expire by that too (D14).
    Time(Millis),
}

/// A new order that would have to wait behind this many orders and sweeps is refused (D24).
pub const MOST_WAITING_ORDERS: usize = 4_096;

/// How long an edit that meets its owner's offer waits for an end of that offer to arrive (D8).
pub const OTHER_QUOTE_MS: Millis = 250;

/// No bid is answered as saved until the orders that were sent up to it are so old (D16, D18).
pub const SAVED_AFTER_MS: Millis = 2_000;

/// A fok that meets this many offers is *large*. Once an owner's large foks have met [`FOK_SHARE`] offers of
/// one book in a commit, its others are refused as contended, since one that fails costs it nothing (D24).
pub const LARGE_FOK: usize = 32;
pub const FOK_SHARE: usize = 1_000;

/// The most bytes of entries, replies or moves in one record.
pub const PART_BYTES: usize = 1 << 20;

/// Cuts `items` into runs that each fit in one record. None is empty.
pub fn in_parts<T: Serialize>(mut items: Vec<T>) -> Vec<Vec<T>> {
    let (mut starts, mut bytes) = (Vec::new(), 0);
    for (position, size) in items.iter().map(crate::codec::size).enumerate() {
        if position > 0 && bytes + size > PART_BYTES {
            starts.push(position);
            bytes = 0;
        }
        bytes += size;
    }
    let mut parts = Vec::from_iter(starts.into_iter().rev().map(|start| items.split_off(start)));
    parts.extend((!items.is_empty()).then_some(items));
    parts.reverse();
    parts
}
