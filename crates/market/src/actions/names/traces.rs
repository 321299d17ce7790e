//! The client ids of orders whose answers the ledger has no room for, at 8 bytes each (O9).

use crate::actions::names::Name;
use crate::checkpoint::{Section, read_table, table};
use crate::rows::Row;
use crate::tables::{Paged, warm};
use harbourline_types::codec::DecodeError;
use harbourline_types::limits::ORDER_ID_MS;
use harbourline_types::{Bytes, Height, Millis};
use std::sync::Arc;

const HOUR_MS: Millis = 3_600_000;
/// The first two bytes of a name choose its list.
const LISTS: u32 = 1 << 16;
/// Only ids that were chosen to share a list can make it this long.
const LONGEST_LIST: usize = 1024;
const LISTS_SWEPT_PER_COMMIT: u64 = 8;

/// The next seven bytes of a name, and the hour in which its order ended, counted round.
type Trace = [u8; 8];

fn trace(name: &Name, now: Millis) -> (u16, Trace) {
    let [first, second, a, b, c, d, e, f, g, ..] = name.0;
    (u16::from_le_bytes([first, second]), [a, b, c, d, e, f, g, (now / HOUR_MS) as u8])
}

fn has_lapsed([.., hour]: &Trace, now: Millis) -> bool {
    Millis::from(((now / HOUR_MS) as u8).wrapping_sub(*hour)) > ORDER_ID_MS / HOUR_MS
}

#[derive(Clone, Debug, Default)]
pub struct Traces {
    /// Each has its oldest first.
    lists: Paged<Arc<[Trace]>>,
    count: u64,
}

impl Traces {
    pub fn len(&self) -> u64 {
        self.count
    }

    fn list(&self, number: u16) -> &[Trace] {
        self.lists.get(number.into()).map_or(&[], |list| list)
    }

    pub fn set_list(&mut self, number: u16, list: Arc<[Trace]>) {
        self.count = self.count + list.len() as u64 - self.list(number).len() as u64;
        while self.lists.len() <= number.into() {
            self.lists.push(None);
        }
        *self.lists.cell(number.into()) = Some(list).filter(|list| !list.is_empty());
    }

    pub fn has(&self, name: &Name, now: Millis) -> bool {
        let (number, wanted) = trace(name, now);
        let undated = |trace: &Trace| u64::from_le_bytes(*trace) << 8;
        self.list(number).iter().any(|it| undated(it) == undated(&wanted) && !has_lapsed(it, now))
    }

    pub fn warm<'a>(&self, names: impl Iterator<Item = &'a Name> + Clone) {
        let numbers = names.map(|name| trace(name, 0).0).take_while(|_| self.count > 0);
        numbers.clone().for_each(|number| self.lists.warm(number.into()));
        numbers.for_each(|number| warm(self.list(number)));
    }

    /// Says whether there was room.
    #[must_use]
    pub fn add(&mut self, name: &Name, now: Millis) -> bool {
        let (number, new) = trace(name, now);
        let fits = self.list(number).len() < LONGEST_LIST;
        if fits {
            self.set_list(number, self.list(number).iter().copied().chain([new]).collect());
        }
        fits
    }

    /// Forgets some of those that are a day old.
    pub fn forget(&mut self, now: Millis, height: Height) {
        for step in 0..LISTS_SWEPT_PER_COMMIT {
            let number = ((height * LISTS_SWEPT_PER_COMMIT + step) % u64::from(LISTS)) as u16;
            let list = self.list(number);
            let lapsed = list.iter().take_while(|it| has_lapsed(it, now)).count();
            if lapsed > 0 {
                self.set_list(number, list[lapsed..].into());
            }
        }
    }

    pub fn save(&self) -> impl Iterator<Item = Bytes> + use<> {
        table(Section::Traces, self.lists.clone().into_cells())
    }

    pub fn load(&mut self, bytes: &[u8]) -> Result<(), DecodeError> {
        let first = self.lists.len();
        read_table(bytes, &mut self.lists)?;
        let new = (first..self.lists.len()).filter_map(|number| self.lists.get(number));
        self.count += new.map(|list| list.len() as u64).sum::<u64>();
        Ok(())
    }

    pub fn rows(&self) -> impl Iterator<Item = Row> + Send + use<> {
        let lists = (0..=u16::MAX).zip(self.lists.clone().into_cells());
        lists.filter_map(|(number, list)| Some(Row::IdTraces(number, list?.to_vec())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// One of those that share the second list.
    fn name(number: usize) -> Name {
        Name(((number as u128) << 16 | 1).to_le_bytes())
    }

    #[test]
    fn a_trace_lasts_a_day_and_at_most_an_hour_more_whenever_it_was_made() {
        for made in [0, HOUR_MS - 1, 250 * HOUR_MS + 7] {
            let mut traces = Traces::default();
            assert!(traces.add(&name(1), made) && traces.add(&name(2), made + 2 * HOUR_MS));
            for (age, kept) in [(ORDER_ID_MS, 2), (ORDER_ID_MS + HOUR_MS, 1)] {
                assert_eq!(traces.has(&name(1), made + age), kept == 2);
                traces.forget(made + age, 0);
                assert!(traces.has(&name(2), made + age) && !traces.has(&name(3), made + age));
                assert_eq!(traces.len(), kept);
            }
        }
    }

    #[test]
    fn ids_that_were_chosen_to_collide_cannot_make_a_list_long() {
        let mut traces = Traces::default();
        let added = (0..2 * LONGEST_LIST).filter(|number| traces.add(&name(*number), 0)).count();
        assert_eq!((added, traces.len()), (LONGEST_LIST, LONGEST_LIST as u64));
    }
}
