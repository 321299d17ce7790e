//! What the steps of an appeal carried while that was Paxos, up to format 4. See [`crate::PanelStep`].

use crate::{Ballot, Digest, Extract, RecordRef, Trade};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// A proposal as a panel group reported it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Report {
    /// The proposer's record.
    Signed(Extract),
    /// The panel group's own proposal, as a participant.
    Own(Ballot, Option<Arc<Commitment>>),
}

/// A proposal to commit.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Commitment {
    pub terms: Digest,
    /// The digest of the Open under which the proposer pledged.
    pub open: Digest,
    /// The proposer's Open or Funded record, if it pays.
    pub funded: Option<RecordRef>,
    /// The proposer's Granted record and its trades, if it makes.
    pub granted: Option<(RecordRef, Arc<[Trade]>)>,
    /// In a fill of three or more groups, the records in which the others pledged.
    pub pledges: Vec<Extract>,
}
