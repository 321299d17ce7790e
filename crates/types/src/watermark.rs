//! What a list of trades by time must know, since trades do not settle in the order of their times (S5).

use crate::Millis;
use serde::{Deserialize, Serialize};

/// How far one group has come in settling the trades of a market, or of all its markets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    /// Every trade that is dated before this has settled here.
    pub before: Millis,
    pub leads: Vec<Lead>,
}

/// Another group's clock can date a trade after the commit that settles it here.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lead {
    /// Some trades were ahead by at most so much.
    pub ms: Millis,
    /// The latest of their times.
    pub latest: Millis,
}

impl Watermark {
    /// No commit before this has settled a trade that is dated `since` or later.
    pub fn settled_from(&self, since: Millis) -> Millis {
        let leads = self.leads.iter().filter(|lead| lead.latest >= since);
        since.saturating_sub(leads.map(|lead| lead.ms).max().unwrap_or(0))
    }

    /// The latest time of a trade that has settled; 0 for none.
    pub fn latest(&self) -> Millis {
        self.leads.iter().map(|lead| lead.latest).max().unwrap_or(0)
    }
}
