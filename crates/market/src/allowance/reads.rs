//! A read costs what its answer holds. Each seat has one allowance for short answers and another
//! for long ones, so that nobody's pages hold up a balance (B3).

use crate::bounds::{LONG_READ, READ_WORK_PER_COMMIT};
use crate::state::Exchange;
use harbourline_types::{Query, SEATS, Seat, Which, limits::MAX_PAGE};

/// The work of a read apart from the entries of its answer.
const READ_WORK: usize = 4;

/// What one commit has spent on reads.
#[derive(Default)]
pub(crate) struct ReadAllowance([[usize; 2]; SEATS]);

impl ReadAllowance {
    fn spent(&mut self, seat: Seat, work: usize) -> &mut usize {
        &mut self.0[seat.index() % SEATS][usize::from(work > LONG_READ)]
    }

    pub fn has_room(&mut self, seat: Seat, work: usize) -> bool {
        *self.spent(seat, work) < READ_WORK_PER_COMMIT
    }

    /// A provisional answer also pays for the fills that it names.
    pub fn spend(&mut self, seat: Seat, work: usize, fills: usize) {
        *self.spent(seat, work) += work + fills / 4;
    }
}

impl Exchange {
    pub(crate) fn work_of_read(&self, query: &Query) -> usize {
        let entries = match query {
            Query::Balances(accounts) | Query::Holdings(accounts) => accounts.len(),
            Query::OpenOrders { owner, limit, .. }
            | Query::Orders { owner, which: Which::Page { limit, .. } } => {
                let open =
                    self.accounts.find(owner).map_or(0, |it| self.accounts.get(it).open_orders);
                open.min(*limit).min(MAX_PAGE) as usize
            }
            Query::Book { market, levels, .. } if self.serves(*market) => {
                self.levels(*market).min(MAX_PAGE.min(*levels) as usize) / 4
            }
            // It looks at every open fill.
            Query::Health => self.engine.open_fills() / 16,
            _ => 0,
        };
        READ_WORK + entries
    }
}
