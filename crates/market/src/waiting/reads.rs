//! A read waits for the undecided fills that would change its answer (S2).

use super::arrival;
use crate::allowance::ReadAllowance;
use crate::bounds::MAX_WAITING_READS;
use crate::state::{Exchange, Subject};
use harbourline_types::{Output, Query, Read, SEATS, Seat};

fn size(query: &Query) -> usize {
    match query {
        Query::Balances(accounts) | Query::Holdings(accounts) => accounts.len().max(1),
        _ => 1,
    }
}

impl Exchange {
    /// Keeps a read for the end of the commit, or later.
    pub(crate) fn hold_read(&mut self, seat: Seat, read: &Read, out: &Output) {
        self.core.waits.reads.push((seat, arrival(out), read.clone()));
    }

    /// A read that finds no room to wait is answered as if its fill were in doubt. If this commit
    /// cannot answer it even so, it is dropped, and its client asks again.
    pub(super) fn answer_due_reads(&mut self, out: &mut Output) {
        let (mut held, mut allowance) = ([0; SEATS], ReadAllowance::default());
        let (lists_dead, mut undecideds) = (self.lists_dead_offers(), None);
        for (seat, arrival, read) in std::mem::take(&mut self.core.waits.reads) {
            let (work, held) = (self.work_of_read(&read.query), &mut held[seat.index() % SEATS]);
            let would_show_dead = lists_dead && matches!(read.query, Query::Book { .. });
            let can_answer = allowance.has_room(seat, work) && !would_show_dead;
            let exposure = can_answer.then(|| self.exposure(subjects(&read.query)));
            let awaited = exposure.as_ref().and_then(|it| it.awaited_by(arrival.height));
            if !can_answer {
                self.core.waits.wake_by(self.core.now);
            }
            if (awaited.is_some() || !can_answer) && *held + size(&read.query) <= MAX_WAITING_READS
            {
                *held += size(&read.query);
                self.core.waits.reads.push((seat, arrival, read));
            } else if let Some(exposure) = exposure {
                let mut left_out = Vec::new();
                if awaited.is_some() || exposure.is_in_doubt {
                    let all = undecideds.get_or_insert_with(|| self.undecideds());
                    let fills = subjects(&read.query).filter_map(|it| all.get(&it)).flatten();
                    left_out.extend(fills.filter(|it| it.0 < arrival.height).map(|it| it.1));
                }
                allowance.spend(seat, work, left_out.len());
                left_out.sort_unstable();
                left_out.dedup();
                self.read(&read, left_out, out);
            }
        }
    }
}

/// What an undecided fill must change, if it is to change the answer to `query`.
fn subjects(query: &Query) -> impl Iterator<Item = Subject> {
    let (accounts, other): (&[_], _) = match query {
        Query::Health
        | Query::Locks
        | Query::Keys(_)
        | Query::ViewingKeys(_)
        | Query::Handovers(_)
        | Query::Header(_) => (&[], None),
        Query::Balances(accounts) | Query::Holdings(accounts) => {
            (accounts, Some(Subject::AnyBalance))
        }
        Query::Fate(order) => (&[], Some(Subject::Order(*order))),
        Query::OpenOrders { owner, .. } | Query::Orders { owner, .. } => {
            (&[], Some(Subject::Orders(*owner)))
        }
        Query::Book { market, .. } => (&[], Some(Subject::Book(*market))),
    };
    accounts.iter().copied().map(Subject::Balance).chain(other)
}
