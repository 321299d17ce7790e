//! What the keeper and the sender have yet to supply.

use crate::actions::Verdict;
use crate::exchange::Exchange;
use harbourline_types::Limit;

impl Exchange {
    pub(crate) fn keeper_admits(&self, _: &Limit, _rests: bool) -> Verdict {
        Ok(())
    }
}
