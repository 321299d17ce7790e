//! Many client ids of one key in one entry, for a group that has too many to keep each (O9).
//!
//! A range holds every id that was put in it, and others too. So it can only make the ledger refuse.

use crate::actions::names::shortened;
use crate::checkpoint::{Section, buckets, read_bucket};
use crate::rows::Row;
use crate::tables::{Expiring, keyed};
use harbourline_types::codec::DecodeError;
use harbourline_types::limits::{ORDER_ID_MS, OTHER_ID_MS};
use harbourline_types::{Account, Bytes, Millis};
use serde::{Deserialize, Serialize};
use std::num::NonZeroU64;

/// A series counts up once so many more of its ids were the highest yet than were not. Fewer than
/// one series of random numbers in 10,000 ever does.
const COUNTING: u16 = 8;
/// So many ids in a row may come late, as whole batches do, before a series stops counting.
const MOST_CREDIT: u16 = 4096;
const COMING_SPAN: Millis = 256;

/// The ids of one key that have one length, and maybe one text before their number.
pub type Series = NonZeroU64;

/// Where an id stands among others.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Numbered {
    series: Series,
    number: u64,
}

impl Numbered {
    fn new(namer: &Account, shape: [u8; 2], stem: &str, number: u64) -> Numbered {
        let hash = u64::from_le_bytes(shortened(&[&namer.0, &shape, stem.as_bytes()]));
        Numbered { series: Series::new(hash).unwrap_or(Series::MIN), number }
    }

    /// An id whose last word is a number, maybe after letters. Few random ids are like that.
    pub fn counter(namer: &Account, text: &str) -> Option<Numbered> {
        let stem = text.trim_end_matches(|it: char| it.is_ascii_digit());
        let before_word = stem.trim_end_matches(|it: char| it.is_ascii_alphabetic());
        // The first digits of a number that is too long for 64 bits count as text.
        let (stem, digits) = text.split_at(stem.len().max(text.len().saturating_sub(19)));
        let number = digits.parse().ok()?;
        let is_mixed = before_word.ends_with(|it: char| it.is_ascii_digit());
        (!is_mixed).then(|| Numbered::new(namer, [1, text.len() as u8], stem, number))
    }

    /// The place that all of a key's ids of this length share.
    pub fn any(namer: &Account, text: &str) -> Numbered {
        Numbered::new(namer, [0, text.len() as u8], "", 0)
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Range {
    series: Series,
    first: u64,
    last: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Trend {
    series: Series,
    highest: u64,
    credit: u16,
}

keyed!(Range, series: Series);

keyed!(Trend, series: Series);

fn widen<const SPAN: Millis>(ranges: &mut Expiring<Range, SPAN>, time: Millis, new: Range) {
    let old = ranges.get(time, &new.series).copied().unwrap_or(new);
    ranges
        .put(time, Range { first: old.first.min(new.first), last: old.last.max(new.last), ..new });
}

#[derive(Clone, Debug, Default)]
pub struct Ranges {
    trends: Expiring<Trend, ORDER_ID_MS>,
    /// Of ids that are still held one by one. A lower one that comes late is then no repeat.
    coming: Expiring<Range, COMING_SPAN>,
    used: Expiring<Range, ORDER_ID_MS>,
}

impl Ranges {
    pub fn len(&self) -> u64 {
        self.trends.len() + self.used.len()
    }

    pub fn are_any(&self) -> bool {
        self.used.next_end().is_some()
    }

    /// Whether the series of `id` takes no new room.
    pub fn knows(&self, id: Numbered) -> bool {
        self.trends.search(&id.series).is_some() || self.used.search(&id.series).is_some()
    }

    /// Notes a new id, and says whether its series counts up.
    pub fn counts_up(&mut self, Numbered { series, number }: Numbered, now: Millis) -> bool {
        let carried = || self.trends.search(&series).filter(|it| it.credit >= COUNTING);
        let (highest, credit) = match self.trends.get(now, &series).or_else(carried) {
            Some(old) if number <= old.highest => (old.highest, old.credit.saturating_sub(1)),
            Some(old) => (number, old.credit.saturating_add(1).min(MOST_CREDIT)),
            None => (number, 1),
        };
        self.trends.put(now, Trend { series, highest, credit });
        credit >= COUNTING
    }

    /// Takes the id of an order that has just ended. It counts from just before its minute is over.
    pub fn add(&mut self, Numbered { series, number }: Numbered, now: Millis) {
        widen(&mut self.coming, now, Range { series, first: number, last: number });
    }

    pub fn may_have(&self, id: Numbered) -> bool {
        self.used.search_all(&id.series).any(|it| (it.first..=it.last).contains(&id.number))
    }

    /// Must come before each commit's first lookup.
    pub fn age(&mut self, now: Millis) {
        let ended_by = now.saturating_sub(OTHER_ID_MS - COMING_SPAN);
        while let Some(range) = self.coming.pop_before(ended_by) {
            widen(&mut self.used, now, range);
        }
        self.used.forget_before(now.saturating_sub(ORDER_ID_MS));
        self.trends.forget_before(now.saturating_sub(ORDER_ID_MS));
    }

    pub fn save(&self) -> impl Iterator<Item = Bytes> + use<> {
        buckets(Section::IdTrends, self.trends.freeze())
            .chain(buckets(Section::ComingRanges, self.coming.freeze()))
            .chain(buckets(Section::UsedRanges, self.used.freeze()))
    }

    pub fn load(&mut self, section: Section, bytes: &[u8]) -> Result<(), DecodeError> {
        match section {
            Section::IdTrends(at) => read_bucket(bytes, at, &mut self.trends),
            Section::ComingRanges(at) => read_bucket(bytes, at, &mut self.coming),
            Section::UsedRanges(at) => read_bucket(bytes, at, &mut self.used),
            _ => Ok(()),
        }
    }

    /// Trends are left out, and are learnt again.
    pub fn rows(&self) -> impl Iterator<Item = Row> + Send + use<> {
        let row = |is_coming| {
            move |(at, Range { series, first, last })| Row::IdRange {
                series,
                numbers: (first, last),
                at,
                is_coming,
            }
        };
        self.coming.frozen().map(row(true)).chain(self.used.frozen().map(row(false)))
    }

    /// Gives the row back unless it is one of those that [`Ranges::rows`] gives.
    pub fn import(&mut self, row: Row) -> Option<Row> {
        let Row::IdRange { series, numbers: (first, last), at, is_coming } = row else {
            return Some(row);
        };
        match is_coming {
            true => widen(&mut self.coming, at, Range { series, first, last }),
            false => widen(&mut self.used, at, Range { series, first, last }),
        }
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::PublicKey;
    use rand::{Rng, SeedableRng};

    fn counter(text: &str) -> Option<Numbered> {
        Numbered::counter(&PublicKey([1; 32]), text)
    }

    #[test]
    fn a_counter_is_the_number_in_the_last_word() {
        let long = "9".repeat(30);
        let texts = ["7", "order12", "run-7f3a-0012", "é5", &long, "7f3a12", "a", "1-", "1é"];
        let numbers = texts.map(|text| counter(text).map(|it| it.number));
        let most = Some(10u64.pow(19) - 1);
        assert_eq!(numbers, [Some(7), Some(12), Some(12), Some(5), most, None, None, None, None]);
        let series = |text| counter(text).unwrap().series;
        assert_eq!(series("a-12"), series("a-99"));
        assert!(series("a-12") != series("b-12") && series("a-12") != series("a-012"));
    }

    #[test]
    fn random_numbers_hardly_ever_count_up() {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let mut ranges = Ranges::default();
        let taken_for_counters = (1..=50_000).filter_map(Series::new).filter(|&series| {
            (0..30).any(|_| ranges.counts_up(Numbered { series, number: random.random() }, 0))
        });
        assert!(taken_for_counters.count() <= 5);
    }

    #[test]
    fn a_counter_outlasts_batches_that_overtake_each_other_and_the_end_of_a_day() {
        let mut ranges = Ranges::default();
        let numbers = (0..500).chain(756..1012).chain(500..756).chain(1012..1100);
        let exact = (ORDER_ID_MS - 800..).zip(numbers).filter(|&(now, number)| {
            !ranges.counts_up(Numbered { series: Series::MIN, number }, now)
        });
        assert_eq!(exact.count(), usize::from(COUNTING) - 1);
    }
}
