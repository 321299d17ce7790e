//! A read waits for the undecided fills that would change its answer (S2).

use super::arrival;
use crate::frozen::market::allowance::ReadAllowance;
use crate::frozen::market::bounds::MAX_WAITING_READS;
use crate::frozen::market::state::{Exchange, Exposure, Subject};
use harbourline_types::{MAX_IN_DOUBT, Output, Query, Read, SEATS, Seat};

fn size(query: &Query) -> usize {
    match query {
        Query::Balances(accounts) | Query::Holdings(accounts) => accounts.len().max(1),
        _ => 1,
    }
}

impl Exchange {
    /// Keeps a read for the end of the commit, or later.
    pub fn hold_read(&mut self, seat: Seat, read: &Read, out: &Output) {
        self.core.waits.reads.push((seat, arrival(out), read.clone()));
    }

    /// A read that finds no room to wait is answered as if its fill were in doubt. If this commit
    /// cannot answer it even so, it is dropped, and its client asks again.
    pub(super) fn answer_due_reads(&mut self, out: &mut Output) {
        let (mut held, mut allowance) = ([0; SEATS], ReadAllowance::default());
        let lists_dead = self.lists_dead_offers();
        for (seat, arrival, read) in std::mem::take(&mut self.core.waits.reads) {
            let (work, held) = (self.work_of_read(&read.query), &mut held[seat.index() % SEATS]);
            let would_show_dead = lists_dead && matches!(read.query, Query::Book { .. });
            let can_answer = allowance.has_room(seat, work) && !would_show_dead;
            let exposure = can_answer.then(|| self.exposure_of_query(&read.query));
            let awaited = exposure.as_ref().and_then(|it| it.awaited_by(arrival.height));
            if !can_answer {
                self.core.waits.wake_by(self.core.now);
            }
            if (awaited.is_some() || !can_answer) && *held + size(&read.query) <= MAX_WAITING_READS
            {
                *held += size(&read.query);
                self.core.waits.reads.push((seat, arrival, read));
            } else if let Some(exposure) = exposure {
                allowance.spend(seat, work);
                let left_out = awaited.into_iter().chain(exposure.in_doubt).take(MAX_IN_DOUBT);
                self.read(&read, left_out.collect(), out);
            }
        }
    }

    fn exposure_of_query(&mut self, query: &Query) -> Exposure {
        match query {
            Query::Health
            | Query::Locks
            | Query::Keys(_)
            | Query::ViewingKeys(_)
            | Query::Handovers(_)
            | Query::Header(_) => Exposure::default(),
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
