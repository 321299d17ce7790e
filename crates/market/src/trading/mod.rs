//! A paying group's side of the one book, which is the same for a keeper and a sender: it escrows
//! orders, gives them to their books, reserves them for fills, and turns rulings into records.
//!
//! Every order but a sweep is one row of the table of offers, from its receipt until it has its answer,
//! has left its book, and no fill holds it. So an ioc is reserved, settled and ended as an offer is.

pub mod arrivals;
mod cancelling;
mod carried;
mod closing;
mod counting;
pub mod early;
pub mod edits;
pub mod effects;
pub mod errands;
mod expiry;
mod fills;
mod following;
pub mod holds;
mod placing;
mod races;
mod reducing;
mod replacing;
mod rulings;
mod sharing;
mod succeeding;
mod vetoes;

pub use following::Follower;
pub use holds::Role;
pub use placing::Manner;

use crate::offers::Expiry;
use arrivals::Arrivals;
use carried::Carried;
use counting::Heirs;
use early::Early;
use edits::Edits;
use errands::Errands;
use harbourline_types::{ActionId, FillId};
use holds::Holds;
use races::Races;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trading {
    pub arrivals: Arrivals,
    pub carried: BTreeMap<FillId, Carried>,
    /// The offers that are to end in the first commit after an upgrade, since their owners' orders had passed them in format 7.
    pub owed_ends: Vec<ActionId>,
    pub early: Early,
    pub edits: Edits,
    pub errands: Errands,
    pub heirs: Heirs,
    pub holds: Holds,
    pub races: Races,
    /// The last offer that has been ended for its expiry.
    pub expired_through: Option<Expiry>,
}
