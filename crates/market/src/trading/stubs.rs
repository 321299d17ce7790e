//! What the keeper and the sender have yet to supply.

use crate::actions::Verdict;
use crate::exchange::Exchange;
use crate::sender::Sender;
use harbourline_types::Limit;

impl Exchange {
    pub(crate) fn keeper_admits(&self, _: &Limit, _rests: bool) -> Verdict {
        Ok(())
    }

    pub(crate) fn sender_admits(&self, _: &Limit, _rests: bool) -> Verdict {
        Ok(())
    }
}

impl Sender {
    pub fn seems_to_cross(&self, _: &Limit) -> bool {
        false
    }
}
