//! A read waits for the undecided fills that would change its answer (S2).

use super::arrival;
use crate::bounds::MAX_WAITING_READS;
use crate::state::{Exchange, Exposure, Subject};
use harbourline_types::{MAX_IN_DOUBT, Output, Query, Read};

fn size(query: &Query) -> usize {
    match query {
        Query::Balances(accounts) | Query::Holdings(accounts) => accounts.len().max(1),
        _ => 1,
    }
}

impl Exchange {
    /// Keeps a read for the end of the commit, or later.
    pub(crate) fn hold_read(&mut self, read: &Read, out: &Output) {
        self.core.waits.reads.push((arrival(out), read.clone()));
    }

    /// A read that finds no room to wait is answered as if its fill were in doubt. One of a book
    /// that lists dead offers is dropped then (O11).
    pub(super) fn answer_due_reads(&mut self, out: &mut Output) {
        let (mut held, lists_dead) = (0, self.lists_dead_offers());
        for (arrival, read) in std::mem::take(&mut self.core.waits.reads) {
            let exposure = self.exposure_of_query(&read.query);
            let (awaited, size) = (exposure.awaited_by(arrival.height), size(&read.query));
            let would_show_dead = lists_dead && matches!(read.query, Query::Book { .. });
            if (awaited.is_some() || would_show_dead) && held + size <= MAX_WAITING_READS {
                held += size;
                self.core.waits.reads.push((arrival, read));
            } else if !would_show_dead {
                let left_out = awaited.into_iter().chain(exposure.in_doubt).take(MAX_IN_DOUBT);
                self.read(&read, left_out.collect(), out);
            }
        }
    }

    fn exposure_of_query(&mut self, query: &Query) -> Exposure {
        match query {
            Query::Health | Query::Handovers(_) | Query::Header(_) => Exposure::default(),
            Query::Balances(accounts) | Query::Holdings(accounts) => {
                let named = accounts.iter().copied().map(Subject::Balance);
                self.exposure(named.chain([Subject::AnyBalance]))
            }
            Query::Fate(order) => self.exposure([Subject::Order(*order)]),
            Query::OpenOrders { owner, .. } | Query::Orders { owner, .. } => {
                self.exposure([Subject::Orders(*owner)])
            }
            Query::Book { market, .. } => self.exposure([Subject::Book(*market)]),
        }
    }
}
