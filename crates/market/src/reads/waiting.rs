//! A read waits for the undecided fills that would change its answer (S2).

use crate::bounds::{LONG_READ, MAX_WAITING_READS, READ_WORK_PER_COMMIT};
use crate::exchange::Exchange;
use crate::waiting::arrival;
use crate::waiting::exposure::Subject;
use harbourline_types::limits::MAX_PAGE;
use harbourline_types::{Height, Output, Query, Read, SEATS, Seat, Which};
use std::collections::BTreeMap;

fn size(query: &Query) -> usize {
    match query {
        Query::Balances(accounts) | Query::Holdings(accounts) => accounts.len().max(1),
        _ => 1,
    }
}

/// What an undecided fill must change, if it is to change the answer to `query`.
fn subjects(query: &Query) -> impl Iterator<Item = Subject> {
    let (accounts, other): (&[_], _) = match query {
        Query::Health
        | Query::Listings
        | Query::Newcomer(_)
        | Query::Locks
        | Query::Keys(_)
        | Query::Grants(_)
        | Query::ViewingKeys(_)
        | Query::Handovers(_)
        | Query::Header(_) => (&[], None),
        Query::Balances(accounts) | Query::Holdings(accounts) => {
            (accounts, Some(Subject::AnyBalance))
        }
        Query::Candles(query) => (&[], Some(Subject::Book(query.market))),
        Query::Ticker(market) => (&[], Some(Subject::Book(*market))),
        Query::Fate(order) => (&[], Some(Subject::Order(*order))),
        Query::OpenOrders { owner, .. } | Query::Orders { owner, .. } => {
            (&[], Some(Subject::Orders(*owner)))
        }
        Query::Book { market, .. } => (&[], Some(Subject::Book(*market))),
        Query::Watermark(market) => (&[], Some(market.map_or(Subject::AnyTrade, Subject::Book))),
    };
    accounts.iter().copied().map(Subject::Balance).chain(other)
}

/// The work of a read apart from the entries of its answer.
const READ_WORK: usize = 4;
/// The ended offers that a page of orders passes over. With more it waits for them to be closed.
const MAX_DEAD_IN_PAGE: usize = 4096;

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

    fn spend_on_dead(&mut self, seat: Seat, work: usize, offers: usize) {
        *self.spent(seat, work) += offers / 4;
    }

    /// A provisional answer also pays for the fills that it names.
    pub fn spend(&mut self, seat: Seat, work: usize, fills: usize) {
        *self.spent(seat, work) += work + fills / 4;
    }
}

impl Exchange {
    /// Keeps a read for the end of the commit, or later.
    pub(crate) fn hold_read(&mut self, seat: Seat, read: &Read, out: &Output) {
        self.cx.waits.reads.push((seat, arrival(out), read.clone().into()));
    }

    /// A read that finds no room to wait is answered as if its fill were in doubt. If this commit
    /// cannot answer it even so, it is dropped, and its client asks again.
    fn answer_due_reads(&mut self, out: &mut Output) {
        let (mut held, mut allowance) = ([0; SEATS], ReadAllowance::default());
        let (mut lists_dead, mut undecideds) = (BTreeMap::new(), None);
        for (seat, arrival, read) in std::mem::take(&mut self.cx.waits.reads) {
            let (work, held) = (self.work_of_read(&read.query), &mut held[seat.index() % SEATS]);
            let has_room = allowance.has_room(seat, work);
            let exposure = has_room.then(|| self.exposure(subjects(&read.query)));
            let awaited = exposure.as_ref().and_then(|it| it.awaited_by(arrival.height));
            let may_wait = *held + size(&read.query) <= MAX_WAITING_READS;
            // It is not charged while it waits for a fill, so its page is not looked at.
            let may_look = has_room && !(awaited.is_some() && may_wait);
            let would_show_dead = match read.query {
                Query::Book { market, .. } => lists_dead
                    .entry(market)
                    .or_insert_with(|| {
                        self.purges.leave_dead_offers_in(
                            &self.cx,
                            &self.accounts,
                            &self.offers,
                            market,
                        )
                    })
                    .is_some_and(|since| since <= arrival.height),
                _ if !may_look => false,
                _ => {
                    let dead = self.dead_in_page(&read.query);
                    allowance.spend_on_dead(seat, work, dead);
                    dead > MAX_DEAD_IN_PAGE
                }
            };
            let can_answer = has_room && !would_show_dead;
            if !can_answer {
                self.cx.waits.wake_by(self.cx.now);
            }
            let is_held = awaited.is_some() || !can_answer;
            let is_early = !is_held && self.lists_arrivals(&read.query, arrival.height);
            allowance.spend(seat, if is_early { work } else { 0 }, 0);
            let waits = is_held || is_early;
            if waits && may_wait {
                *held += size(&read.query);
                self.cx.waits.reads.push((seat, arrival, read));
            } else if let Some(exposure) = exposure.filter(|_| can_answer) {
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

    fn dead_in_page(&self, query: &Query) -> usize {
        let (Query::OpenOrders { owner, after, limit }
        | Query::Orders { owner, which: Which::Page { after, limit } }) = query
        else {
            return 0;
        };
        self.page(owner, *after, *limit).filter(Option::is_none).take(MAX_DEAD_IN_PAGE + 1).count()
    }

    /// Whether the answer would list an order from `height` or before that is not yet on offer (O3).
    /// A read of one order also waits for its earlier reductions, since an edit signs the size (O17).
    fn lists_arrivals(&self, query: &Query, height: Height) -> bool {
        let listed = match *query {
            Query::OpenOrders { owner, after, limit } => {
                self.orders(&owner, &Which::Page { after, limit })
            }
            Query::Orders { owner, ref which } => self.orders(&owner, which),
            _ => return false,
        };
        let is_of_one = matches!(query, Query::Orders { which: Which::Id(_), .. });
        listed.into_iter().map(|slot| &self.offers[slot]).any(|offer| {
            offer.is_arriving()
                && offer.receipt.height() <= height
                && !self.in_doubt(&offer.key.id(self.cx.group))
                || is_of_one && self.trading.edits.reductions_of(offer.key, height) > 0
        })
    }

    fn work_of_read(&self, query: &Query) -> usize {
        let entries = match query {
            Query::Balances(accounts) | Query::Holdings(accounts) => accounts.len(),
            Query::OpenOrders { owner, limit, .. }
            | Query::Orders { owner, which: Which::Page { limit, .. } } => {
                let open =
                    self.accounts.find(owner).map_or(0, |it| self.accounts.get(it).open_orders);
                open.min(*limit).min(MAX_PAGE) as usize
            }
            Query::Book { market, levels, .. } if self.cx.serves(*market) => {
                self.levels(*market).min(MAX_PAGE.min(*levels) as usize) / 4
            }
            Query::Candles(query) => 32 + MAX_PAGE.min(query.limit) as usize / 2,
            Query::Ticker(_) => 32,
            // They look at every open fill.
            Query::Health | Query::Watermark(_) => self.cx.engine.open_fills() / 16,
            _ => 0,
        };
        READ_WORK + entries
    }

    /// Phase 8: answers the reads that are due, once each account's sequence number covers its amounts.
    pub(crate) fn resume_reads(&mut self, out: &mut Output) {
        self.answer_due_reads(out);
        self.keep_watermark(out);
        self.exposures = None;
        let waits = &self.cx.waits;
        if waits.requests.load() + self.sweeps.unfunded.len() + waits.reads.len() > 0 {
            let times = self.cx.engine.undecided().map(|fill| fill.doubt_at);
            let next = times.filter(|time| *time > self.cx.now).min();
            next.into_iter().for_each(|time| self.cx.waits.wake_by(time));
        }
    }
}
