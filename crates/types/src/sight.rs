//! Which questions and records are public, and whose the others are (A1).

use crate::question::Question;
use crate::{
    Account, ActionId, Envelope, Genesis, Mention, Message, PanelStep, PublicKey, Query, Record,
    RecordRef, Select, Share, Step, Terms, Trade,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::collections::BTreeSet;

/// Auditors that one member may name.
pub const MAX_AUDITORS: usize = 64;

/// Who may read all of a group's accounts and commits: one member's word, or that of three (A4).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Disclosure {
    pub is_public: bool,
    pub auditors: Vec<PublicKey>,
}

impl Genesis {
    /// Whether reading an account may take a pass.
    pub fn guards_accounts(&self) -> bool {
        !self.test_network || self.name.ends_with(crate::fixture::AS_FOUNDED)
    }
}

impl Query {
    /// The accounts that its answer would show.
    pub fn accounts(&self) -> &[Account] {
        match self {
            Query::Balances(accounts) | Query::Holdings(accounts) => accounts,
            Query::OpenOrders { owner, .. }
            | Query::Orders { owner, .. }
            | Query::Keys(owner)
            | Query::Grants(owner)
            | Query::ViewingKeys(owner) => std::slice::from_ref(owner),
            Query::Health
            | Query::Fate(_)
            | Query::Book { .. }
            | Query::Handovers(_)
            | Query::Header(_)
            | Query::Watermark(_)
            | Query::Candles(_)
            | Query::Ticker(_)
            | Query::Listings
            | Query::Newcomer(_)
            | Query::Locks => &[],
        }
    }
}

impl Record {
    /// Whether anyone may fetch it. None of these names an account.
    pub fn is_public(&self) -> bool {
        match self {
            Record::Sent(Envelope { message, .. }) => match message {
                Message::Fill(_, step) => matches!(step, Step::Ready(_) | Step::Refused(_)),
                other => matches!(other.panel_step(), Some(PanelStep::Accepted(..))),
            },
            Record::Claimed(_)
            | Record::Depth(_)
            | Record::Tape(_)
            | Record::Gone(_)
            | Record::Aborted { .. }
            | Record::PairAborted { .. }
            | Record::Handover(_)
            | Record::Listing(_)
            | Record::Joined(_)
            | Record::Rules(_)
            | Record::Round(_) => true,
            _ => false,
        }
    }

    /// Visits each account that has it in its history, or that asked for what it tells of.
    pub fn for_each_owner(&self, mut visit: impl FnMut(&Account)) {
        match self {
            Record::Admitted(signed)
            | Record::PartlyAdmitted { request: signed, .. }
            | Record::Restated(signed) => visit(&signed.request.owner),
            Record::Refused { owner, .. }
            | Record::NothingToCancel { owner, .. }
            | Record::Acknowledged { owner, .. }
            | Record::StopDone { owner, .. }
            | Record::Stopped { owner, .. } => visit(owner),
            Record::SharedStep(shared) => visit(&shared.share.owner),
            Record::Duplicate(duplicate) => visit(&duplicate.owner),
            Record::Effects(effects) => visit(&effects.owner),
            Record::Sent(Envelope { message: Message::Fill(_, Step::Open(open)), .. }) => {
                open.legs.iter().for_each(|leg| visit(&leg.claimant.owner))
            }
            Record::Sent(Envelope { message: Message::Fill(_, Step::Granted(trades)), .. }) => {
                trades.iter().for_each(|trade| visit(&trade.claimant.owner))
            }
            other => other.for_each_account(visit),
        }
    }

    fn has_trade_of(&self, order: ActionId) -> bool {
        let trades: &[Trade] = match (self, self.step()) {
            (Record::Filled(filled), _) => &filled.terms.trades,
            (_, Some((_, Step::Granted(trades)))) => trades,
            _ => &[],
        };
        trades.iter().flat_map(Trade::parties).any(|party| party.order == order)
    }

    fn belongs_to(&self, account: &Account) -> bool {
        let mut found = false;
        self.for_each_owner(|owner| found |= owner == account);
        found
    }
}

/// What one asker may see of a group's history, beyond the public records.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    pub is_whole: bool,
    pub account: Option<Account>,
    /// A pass that names no account. A record's own owners may have granted its key.
    pub leave: Option<Box<crate::Leave>>,
    pub actions: BTreeSet<ActionId>,
    pub places: BTreeSet<RecordRef>,
    /// Shares of fills that the asker holds. Each opens the same trades in the fill's other groups.
    pub shares: Vec<Terms>,
    /// An account's chain is served only past the change with this number.
    pub after: u64,
    /// If set, no private record is served but those of this order's trades.
    pub only_trades_of: Option<ActionId>,
}

impl Sight {
    pub fn whole() -> Sight {
        Sight { is_whole: true, ..Sight::default() }
    }

    /// Keeps a search that `question` needs from showing more than that asks.
    pub fn narrowed(self, question: Option<&Question>, select: &Select) -> Sight {
        match (question, select) {
            (Some(&Question::Stream { after, .. }), _) => Sight { after, ..self },
            (
                Some(&Question::Order { claimant, .. }),
                Select::Mentions { mention: Mention::Fill(_), .. },
            ) => Sight { only_trades_of: claimant, ..self },
            _ => self,
        }
    }

    /// Whether it shows `record`, which is at `at` among the encoded records of its `commit`.
    pub fn shows(&self, at: RecordRef, record: &Record, commit: &[Bytes]) -> bool {
        if self.only_trades_of.is_some_and(|order| !record.has_trade_of(order)) {
            return record.is_public();
        } else if self.is_whole || record.is_public() || self.places.contains(&at) {
            return true;
        }
        let shares = LazyCell::new(|| record.shares_among(at.index, commit));
        let is_owners = |owner: Account| {
            let has_share =
                |(_, it): &(u32, Record)| it.share() == Some(Share { owner, whole: at.index });
            record.belongs_to(&owner) && !shares.iter().any(has_share)
        };
        let is_for_action = |(_, share): &(u32, Record)| self.shows_action_in(at, share);
        self.account.is_some_and(is_owners)
            || self.shows_action_in(at, record) && !shares.iter().any(is_for_action)
            || self.holds_trades_of(record)
    }

    fn holds_trades_of(&self, record: &Record) -> bool {
        let Record::Filled(filled) = record else { return false };
        let mut of_fill = self.shares.iter().filter(|held| held.fill == filled.terms.fill);
        filled.share.is_some() && of_fill.any(|held| filled.terms.is_among(held))
    }

    fn shows_action_in(&self, at: RecordRef, record: &Record) -> bool {
        let is_ours = |id: ActionId| self.actions.contains(&id);
        match record {
            _ if self.actions.is_empty() || record.reading().is_some() => false,
            Record::Admitted(signed) | Record::PartlyAdmitted { request: signed, .. } => {
                signed.request.identified().any(|(id, _)| is_ours(id))
            }
            Record::Effects(effects) => is_ours(effects.id),
            // Anyone can send a cancel that names the order.
            Record::NothingToCancel { id, .. } => is_ours(*id),
            _ => {
                let mut is_shown = record.subject().is_some_and(is_ours);
                record.for_each_mention(at.group, |mention| {
                    is_shown |= matches!(mention, Mention::Order(id) if is_ours(id));
                });
                is_shown
            }
        }
    }
}
