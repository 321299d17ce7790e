//! What a group's ledger says, and its members sign (R1).

mod encoding;

use crate::{
    Account, ActionId, Atoms, Envelope, Fate, FillId, GoneOffer, GroupId, Handover, Height, Level,
    Limit, Lots, MarketId, Query, ReadAnswer, Reading, Reason, RecordRef, Side, SignedRequest,
    Terms, Ticks, limits,
};
use harbourline_flow::warm;
use serde::{Deserialize, Serialize};
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// A request whose actions now run, so that anyone can check what its owner signed. Under the
    /// first rules it is enough that one of them does.
    Admitted(Arc<SignedRequest>),
    Escrowed(Escrowed),
    Completed(Completed),
    /// The action is over for good, and changed no balance. Any escrow it had is released.
    Refused {
        id: ActionId,
        owner: Account,
        reason: Reason,
    },
    Closed(Closed),
    /// A cancel found nothing open. If the order has yet to arrive, it will be refused (O5).
    NothingToCancel {
        id: ActionId,
        owner: Account,
        order: ActionId,
        fate: Fate,
    },
    Transferred {
        id: ActionId,
        from: Account,
        to: Account,
        amount: Atoms,
        #[serde(with = "crate::later::trailing")]
        memo: Option<Box<crate::Memo>>,
    },
    /// An action with no other result has taken effect. `closed` counts a cancel-all's orders.
    Acknowledged {
        id: ActionId,
        owner: Account,
        closed: u32,
    },
    /// The action was not run now: it is a repeat, or outside its time window.
    Skipped {
        id: ActionId,
        fate: Fate,
    },
    Claimed(Claimed),
    Sent(Envelope),
    Filled(Filled),
    /// A fill ended with no trade, and this group released what it held for it.
    Aborted {
        fill: FillId,
        held_ms: u64,
    },
    Account(AccountChange),
    Depth(Depth),
    Reading {
        id: ActionId,
        query: Box<Query>,
        reading: Reading,
    },
    /// The last word of an epoch.
    Handover(Box<Handover>),
    /// An order must close, but fills hold some of its size. It has left the book, and `released`
    /// more lots are back with its owner. [`Closed`] follows when those fills end (O4).
    Closing {
        order: ActionId,
        owner: Account,
        cause: CloseCause,
        released: Lots,
    },
    /// Escrow is free again because a claim failed: before a [`Record::Refused`], or for the legs
    /// of a sweep that this group pays. Or a bond has come back.
    Released {
        order: ActionId,
        owner: Account,
        amount: Atoms,
    },
    /// The fee on `order`'s trades in the [`Filled`] record before this one.
    FeePaid {
        fill: FillId,
        order: ActionId,
        from: Account,
        to: Account,
        amount: Atoms,
    },
    /// In a fill of three or more groups, the legs between this group and `with` will not settle.
    /// The offers reserved for them are free again (F7).
    PairAborted {
        fill: FillId,
        with: GroupId,
    },
    /// Offers that this commit has ended (M5).
    Gone(Vec<GoneOffer>),
    /// These rules hold from this commit on, of which it is the first record (V1).
    Rules(crate::Rules),
    /// A [`Record::Reading`] that leaves out fills whose outcome this group has yet to learn,
    /// though it has waited (S2). It names them all.
    Provisional {
        id: ActionId,
        query: Box<Query>,
        reading: Reading,
        in_doubt: Vec<FillId>,
    },
    /// As [`Record::Admitted`], but the actions at the positions `skipped` do not run as they stand
    /// here, because their ids were used before (O1).
    PartlyAdmitted {
        request: Arc<SignedRequest>,
        skipped: Vec<u8>,
    },
    Duplicate(Box<crate::Duplicate>),
    Effects(Box<crate::Effects>),
    /// None of the owner's earlier orders, in one market or in all, takes on another fill (O8).
    Stopped {
        owner: Account,
        market: Option<MarketId>,
        /// The cancel-all; none for the dead man's switch.
        by: Option<ActionId>,
        /// The fills that hold those orders, and follow their course. At most [`limits::MAX_FINISHED`].
        /// If there are any, the cancel-all's answer or a [`Record::SwitchDone`] comes when all have ended.
        #[serde(with = "crate::later::trailing")]
        under_way: Vec<FillId>,
    },
    /// Names the blocks that were ordered. It ends each commit of formats 2 to 4, and those of format 5
    /// that members could sign with their votes.
    Round(crate::Digest),
    /// An action has taken lasting room in a group that has no more for free. A [`Record::Released`]
    /// gives the bond back soon after `until` (O13).
    Bonded {
        id: ActionId,
        owner: Account,
        amount: Atoms,
        until: crate::Millis,
    },
    /// Puts an action that moved nothing in its owner's history: a grant, a revocation, a cancel that
    /// found nothing, or a setting that arms or shortens the switch. It follows the action's answer.
    Noted {
        id: ActionId,
        owner: Account,
        action: Box<crate::Action>,
    },
    /// As [`Record::Acknowledged`], for a cancel-all that had to wait for fills which then settled.
    StopDone {
        id: ActionId,
        owner: Account,
        closed: u32,
        /// At most [`limits::MAX_FINISHED`]. The account's history has any more.
        finished: Vec<Finished>,
    },
    /// Names the records of this commit that history need not keep (K9).
    Passing(Box<crate::Passing>),
    /// As [`Record::Transferred`], for one of a flood of tiny payments. It is in the payer's history
    /// alone. The payee has the amount at once, and its history has it in a [`Record::Pooled`] (O15).
    Trickled {
        id: ActionId,
        from: Account,
        to: Account,
        amount: Atoms,
    },
    /// The sum of the [`Record::Trickled`] payments to `owner` since its last change.
    Pooled {
        owner: Account,
        transfers: u64,
        amount: Atoms,
    },
    /// What this commit did to orders that have been claimed or have traded, for anyone to see (A6).
    Tape(#[serde(with = "crate::later::times_once")] Vec<crate::TapeEntry>),
    /// One claimant's share of the [`Record::Sent`] that it follows (A8).
    SharedStep(Box<crate::SharedStep>),
    /// Keeps the hash of the record after it from confirming a guess (A9). `index` is its own.
    Salt {
        secret: crate::Tag,
        index: u32,
    },
    /// The fills that a fired switch found under way have all ended, and so have its orders (O8).
    SwitchDone {
        owner: Account,
        /// Its [`Record::Stopped`].
        stopped: RecordRef,
        closed: u32,
        /// As in [`Record::StopDone`].
        finished: Vec<Finished>,
    },
    /// A request of an earlier commit, in which its owner had no account whose change could name it.
    Restated(Arc<SignedRequest>),
    /// One of a market's groups has decided something of it (L2).
    Listing(crate::Listing),
    /// A quorum of the founding groups has approved this group (L6).
    Joined(Box<crate::Newcomer>),
    Reduced(Box<crate::Reduced>),
    /// The last time that another group has told, where that dates the next offer after its receipt (M2).
    Heard {
        group: GroupId,
        time: crate::Millis,
    },
    /// An offer that gave way is back in its book, since that fill was aborted (O6).
    Restored(ActionId),
    Ran(Box<crate::book::Ran>),
}

/// What a stopped order still traded in one fill, which was under way at the stop (O8).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finished {
    pub fill: FillId,
    pub order: ActionId,
    pub lots: Lots,
}

/// The escrow receipt.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Escrowed {
    pub id: ActionId,
    pub owner: Account,
    pub amount: Atoms,
    /// Set if the order takes a place in the book, behind all earlier receipts at its price (O3).
    pub offer: Option<Limit>,
    /// Whether the order goes on to claim, so that a Completed or Refused record will answer it.
    pub claiming: bool,
}

/// An arriving order has taken all that it will.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Completed {
    pub id: ActionId,
    pub owner: Account,
    /// Its escrow receipt.
    pub receipt: RecordRef,
    /// The [`Filled`] records of its claims, and last its [`crate::Effects`] if it had any.
    pub fills: Vec<RecordRef>,
    pub filled: Lots,
    /// What stays in the book. All other size is released.
    pub resting: Lots,
    /// Why size was released that might have traded. There is none if no more was offered (O10).
    #[serde(with = "crate::later::trailing")]
    pub reason: Option<Reason>,
}

impl Completed {
    /// Its `reason` in words. Those of a refusal could say that nothing has changed.
    pub fn explain(reason: Reason) -> String {
        match reason {
            Reason::Stopped => "a cancel-all or a dead man's switch ended it".to_owned(),
            Reason::CancelledFirst => "a cancel or a replacement ended it".to_owned(),
            Reason::Expired => "it expired".to_owned(),
            Reason::InDoubt => "a fill of the order that it replaces is in doubt".to_owned(),
            other => other.to_string(),
        }
    }

    /// The words for a replacement that has ended its old order, and has neither traded nor rested.
    pub fn explain_unplaced(reason: Option<Reason>) -> String {
        let why = reason.map_or("nothing was offered at its price".to_owned(), Completed::explain);
        format!("the old order has ended, and nothing has taken its place, since {why}")
    }
}

/// An order has left the book unfilled or part filled. Nothing fills after this record (O4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closed {
    pub order: ActionId,
    pub owner: Account,
    pub cause: CloseCause,
    pub filled: Lots,
    /// All the size that did not fill, with what [`Record::Closing`] has already given back.
    pub released: Lots,
    /// How many claims have had a place on it (C1). Records from before format 5 do not say.
    #[serde(with = "crate::later::trailing")]
    pub claims: Option<u32>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CloseCause {
    /// The cancel that this record answers.
    Cancel(ActionId),
    CancelAll,
    DeadMansSwitch,
    Replaced,
    Expired,
    SelfTrade,
    WouldTake,
    Delisted,
    /// Its price or its size hung on a fill that was undecided, or that failed (D12, D15).
    Contended,
}

impl CloseCause {
    /// As the [`Completed::reason`] of an order that is closed while it still takes on arrival.
    pub fn reason(self) -> Reason {
        match self {
            CloseCause::Cancel(_) | CloseCause::Replaced => Reason::CancelledFirst,
            CloseCause::CancelAll | CloseCause::DeadMansSwitch => Reason::Stopped,
            CloseCause::Expired => Reason::Expired,
            CloseCause::SelfTrade => Reason::SelfTrade,
            CloseCause::WouldTake => Reason::WouldTake,
            CloseCause::Delisted => Reason::MarketDelisted,
            CloseCause::Contended => Reason::Contended,
        }
    }
}

impl std::fmt::Display for CloseCause {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            CloseCause::Cancel(_) => "cancelled",
            CloseCause::CancelAll => "cancel-all",
            CloseCause::DeadMansSwitch => "dead man's switch",
            CloseCause::Replaced => "replaced",
            CloseCause::Expired => "expired",
            CloseCause::SelfTrade => "self-trade",
            CloseCause::WouldTake => "would have taken",
            CloseCause::Delisted => "market delisted",
            CloseCause::Contended => "it depended on a fill that did not settle",
        })
    }
}

/// The result of one claim on one offer, in the offer's own sequence (C1).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Claimed {
    pub offer: ActionId,
    /// From 1, in the order in which the claims on this offer arrived.
    pub place: u32,
    /// The Claimed record on this offer before this one.
    pub previous: Option<RecordRef>,
    pub fill: FillId,
    pub result: ClaimResult,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClaimResult {
    /// It waits; a later record with the same place gives its end.
    Queued,
    Reserved(Lots),
    Refused(Reason),
}

/// A fill has its certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Filled {
    pub terms: Terms,
    /// The records that make the certificate, in this group and others.
    pub proof: Vec<RecordRef>,
    pub stage: FillStage,
    /// How long this group has held its locks.
    pub held_ms: u64,
    /// Set if it repeats one account's trades of the record that it follows. `proof` is then empty (A8).
    pub share: Option<Box<crate::Share>>,
}

impl Filled {
    pub fn new(terms: Terms, proof: Vec<RecordRef>, stage: FillStage, held_ms: u64) -> Filled {
        Filled { terms, proof, stage, held_ms, share: None }
    }

    /// Whether its proof is a panel's decision. Any other has one Ready of each group.
    pub fn is_by_panel(&self) -> bool {
        let is_repeat = |(at, it): (usize, &RecordRef)| {
            self.proof[..at].iter().any(|earlier| earlier.group == it.group)
        };
        self.proof.iter().enumerate().any(is_repeat)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FillStage {
    /// A fill of two groups: this group has moved its asset for every trade.
    Settled,
    /// A fill of more groups is certified, and its legs will settle pair by pair (F7).
    Certified,
    /// This group has moved its asset for the trades between it and one other group, which are
    /// all that `terms` lists. `proof` is empty.
    PairSettled,
}

/// An account's balance after a commit that concerned it. These records end the commit, and
/// chain back through the account's whole history, so no broker can hide a part of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountChange {
    pub account: Account,
    pub sequence: u64,
    /// The height of the account's change before this one; 0 for none.
    pub previous: Height,
    /// How many other records of this commit [`Record::concerns`] the account.
    pub records: u32,
    pub free: Atoms,
    pub escrowed: Atoms,
    /// The indices of the account's signed requests in this commit. Changes from before format 5 name none.
    #[serde(with = "crate::later::trailing")]
    pub requests: Vec<u32>,
}

/// The changes to one half of a market since its last delta (M4).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Depth {
    pub market: MarketId,
    pub sequence: u64,
    /// The delta before this one.
    pub previous: Option<RecordRef>,
    /// The new size at each price that changed; 0 where none is left.
    pub levels: Vec<Level>,
    /// The trades that settled. Only the market's base group lists them.
    #[serde(with = "crate::later::times_once")]
    pub trades: Vec<Print>,
}

/// A trade as the public sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(remote = "Self")]
pub struct Print {
    pub fill: FillId,
    /// The [`Filled`] record.
    pub record: RecordRef,
    pub taker_side: Side,
    pub price: Ticks,
    pub lots: Lots,
    /// As [`crate::Trade::time`].
    pub time: Option<crate::Millis>,
}

// A commit holds thousands of records, so what is large and rare is boxed.
const _: () = assert!(size_of::<Record>() <= 144);

impl Record {
    /// The action or read that this record is about, for whoever waits on it.
    pub fn subject(&self) -> Option<ActionId> {
        match self {
            Record::Escrowed(Escrowed { id, .. })
            | Record::Completed(Completed { id, .. })
            | Record::Closed(Closed { cause: CloseCause::Cancel(id), .. })
            | Record::Refused { id, .. }
            | Record::NothingToCancel { id, .. }
            | Record::Transferred { id, .. }
            | Record::Trickled { id, .. }
            | Record::Acknowledged { id, .. }
            | Record::StopDone { id, .. }
            | Record::Skipped { id, .. }
            | Record::Reading { id, .. }
            | Record::Provisional { id, .. } => Some(*id),
            Record::Duplicate(duplicate) => Some(duplicate.id),
            Record::Reduced(reduced) if !reduced.is_interim() => Some(reduced.id),
            _ => None,
        }
    }

    /// What the orders of the stop that this ends have still traded.
    pub fn finished(&self) -> &[Finished] {
        match self {
            Record::StopDone { finished, .. } | Record::SwitchDone { finished, .. } => finished,
            _ => &[],
        }
    }

    pub fn memo(&self) -> Option<&crate::Memo> {
        if let Record::Transferred { memo, .. } = self { memo.as_deref() } else { None }
    }

    /// The signed request that it holds.
    pub fn request(&self) -> Option<&Arc<SignedRequest>> {
        match self {
            Record::Admitted(request)
            | Record::PartlyAdmitted { request, .. }
            | Record::Restated(request) => Some(request),
            _ => None,
        }
    }

    /// Starts to bring the requests among `records` into the cache.
    pub fn warm_requests(records: &[Record]) {
        let requests = records.iter().filter_map(Record::request);
        requests.clone().for_each(|signed| warm(&**signed));
        requests.for_each(|signed| warm(&signed.request.actions[..]));
    }

    /// This record as the answer to a read, if it is one.
    pub fn reading(&self) -> Option<ReadAnswer<'_>> {
        match self {
            Record::Reading { id, query, reading } => {
                Some(ReadAnswer { id: *id, query, reading, in_doubt: &[] })
            }
            Record::Provisional { id, query, reading, in_doubt } => {
                Some(ReadAnswer { id: *id, query, reading, in_doubt })
            }
            _ => None,
        }
    }

    /// Whether this record ends the wait of its [`Record::subject`], or points to one that does.
    pub fn is_answer(&self) -> bool {
        match self {
            Record::Escrowed(receipt) => !receipt.claiming,
            Record::Skipped { fate, .. } => !matches!(fate, Fate::Pending { .. }),
            other => other.subject().is_some(),
        }
    }

    /// All the records that this one lists. Of an answer with totals, a client needs only those.
    pub fn listed(&self) -> &[RecordRef] {
        if let Record::Completed(completed) = self { &completed.fills } else { self.references() }
    }

    /// The other records that a client needs in order to believe this one.
    pub fn references(&self) -> &[RecordRef] {
        match self {
            Record::Completed(Completed { fills, .. }) if fills.len() > limits::MAX_CARRIED => {
                &fills[fills.len() - 1..]
            }
            Record::Completed(completed) => &completed.fills,
            Record::Filled(filled) => &filled.proof,
            Record::Skipped { fate: Fate::Answered { answer, .. }, .. } => {
                std::slice::from_ref(answer)
            }
            _ => &[],
        }
    }

    /// The offers that this record shows to be gone if `signer` certified it: only its own.
    pub fn gone_offers(&self, signer: GroupId) -> impl Iterator<Item = &GoneOffer> {
        let listed = if let Record::Gone(listed) = self { &listed[..] } else { &[] };
        listed.iter().filter(move |gone| gone.offer.group == signer)
    }

    /// Calls `visit` with each account in whose history this record belongs, maybe repeatedly.
    /// [`crate::Shares`] leaves out those who have a share in its place.
    pub fn for_each_account(&self, mut visit: impl FnMut(&Account)) {
        match self {
            Record::Escrowed(Escrowed { owner, .. })
            | Record::Completed(Completed { owner, .. })
            | Record::Closed(Closed { owner, .. })
            | Record::Closing { owner, .. }
            | Record::Released { owner, .. }
            | Record::Noted { owner, .. }
            | Record::Bonded { owner, .. }
            | Record::Pooled { owner, .. }
            | Record::SwitchDone { owner, .. }
            | Record::Trickled { from: owner, .. }
            | Record::Account(AccountChange { account: owner, .. }) => visit(owner),
            Record::Reduced(reduced) => visit(&reduced.owner),
            Record::Stopped { owner, under_way, .. } if !under_way.is_empty() => visit(owner),
            Record::Transferred { from, to, .. } | Record::FeePaid { from, to, .. } => {
                [from, to].into_iter().for_each(visit)
            }
            Record::Filled(Filled { share: Some(share), .. }) => visit(&share.owner),
            Record::Filled(filled) => {
                for trade in &filled.terms.trades {
                    visit(&trade.claimant.owner);
                    visit(&trade.offer.owner);
                }
            }
            _ => {}
        }
    }

    /// Whether this record belongs in `account`'s history, unless it has a share in its place.
    pub fn concerns(&self, account: &Account) -> bool {
        let mut found = false;
        self.for_each_account(|named| found |= named == account);
        found
    }
}
