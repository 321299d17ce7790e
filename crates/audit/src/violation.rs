//! The promises, and what the auditor says when one is broken.

use harbourline_types::{GroupId, Height, RecordRef};
use serde::{Deserialize, Serialize};
use std::fmt;

/// What the auditor checks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Promise {
    Certified,
    OneHistory,
    NothingLost,
    Signed,
    AtMostOnce,
    Conserved,
    Escrow,
    TrueRecords,
    StaysFillable,
    NoOverfill,
    CancelIsFinal,
    LimitPrice,
    FillCertificate,
    AllOrNone,
    ClaimOrder,
    Priority,
    StreamOrder,
}

impl fmt::Display for Promise {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Promise::Certified => "a quorum signs every record",
            Promise::OneHistory => "each group has one history",
            Promise::NothingLost => "nothing certified is lost",
            Promise::Signed => "only what an owner signed is done",
            Promise::AtMostOnce => "each action runs at most once",
            Promise::Conserved => "assets are conserved",
            Promise::Escrow => "escrow holds what open orders need",
            Promise::TrueRecords => "answers and statements are true",
            Promise::StaysFillable => "an offer stays until filled, cancelled or expired",
            Promise::NoOverfill => "fills never exceed an order's size",
            Promise::CancelIsFinal => "nothing fills after a cancel",
            Promise::LimitPrice => "no fill is worse than the signer's limit",
            Promise::FillCertificate => "every settlement has a fill certificate",
            Promise::AllOrNone => "a fill settles all legs or none",
            Promise::ClaimOrder => "claims resolve in certified order",
            Promise::Priority => "book claims follow price-time priority",
            Promise::StreamOrder => "streams between groups are in order",
        })
    }
}

/// A broken promise, and the record that shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Violation {
    pub promise: Promise,
    pub group: GroupId,
    pub height: Height,
    /// The record's place in its commit; `None` if the fault is the whole commit's.
    pub index: Option<u32>,
    pub detail: String,
}

impl Violation {
    /// What was seen and where, with no verdict.
    pub(crate) fn finding(&self) -> String {
        let Violation { group, height, index, detail, .. } = self;
        let record = index.map(|it| format!(", record {it}")).unwrap_or_default();
        format!("in group {group} at height {height}{record}: {detail}")
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{}\" is broken {}", self.promise, self.finding())
    }
}

/// A violation that has yet to be placed.
pub(crate) struct Fault(pub Promise, pub String);

pub(crate) type Check<T = ()> = Result<T, Fault>;

impl Fault {
    pub fn at(self, record: RecordRef) -> Violation {
        Violation { index: Some(record.index), ..self.in_commit(record.group, record.height) }
    }

    pub fn in_commit(self, group: GroupId, height: Height) -> Violation {
        Violation { promise: self.0, group, height, index: None, detail: self.1 }
    }
}

/// A [`Fault`] with this promise and formatted detail.
macro_rules! fault {
    ($promise:ident, $($detail:tt)+) => {
        $crate::violation::Fault($crate::Promise::$promise, format!($($detail)+))
    };
}

/// Returns a [`Fault`] unless the condition holds.
macro_rules! require {
    ($holds:expr, $($fault:tt)+) => {
        if !$holds {
            return Err($crate::violation::fault!($($fault)+));
        }
    };
}
pub(crate) use {fault, require};
