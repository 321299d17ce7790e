//! Turns pages of an account's history, which come newest first, into its changes, oldest first. Its
//! memory is bounded however long the gap is.

use harbourline_client::{AccountCommit, chain::weight};
use harbourline_types::Height;

/// Of the pages on the way back, this many bytes are kept. The rest are fetched again on the way forward.
const KEPT_BYTES: usize = 32 << 20;

/// A change's height and number.
pub type Place = (Height, u64);

pub trait Link {
    /// The place of the change before it.
    fn before(&self) -> Place;
    fn bytes(&self) -> usize;
}

impl Link for AccountCommit {
    fn before(&self) -> Place {
        (self.change.previous, self.change.sequence.saturating_sub(1))
    }

    fn bytes(&self) -> usize {
        weight(&self.proven)
    }
}

pub struct CatchUp<T> {
    /// The number of the last change that has been passed on.
    pub after: u64,
    /// Where each page starts, newest first. Some have the page.
    pages: Vec<(Place, Option<Vec<T>>)>,
    kept_bytes: usize,
}

impl<T: Link> CatchUp<T> {
    pub fn after(after: u64) -> CatchUp<T> {
        CatchUp { after, pages: Vec::new(), kept_bytes: 0 }
    }

    /// Sets out for the change at `end`, unless it is still on its way to an earlier one.
    pub fn aim_at(&mut self, end: Place) {
        if self.pages.is_empty() && end.1 > self.after {
            (self.pages, self.kept_bytes) = (vec![(end, None)], 0);
        }
    }

    /// The height to fetch back from, and the most changes that are needed.
    pub fn wanted(&self) -> Option<(Height, u64)> {
        self.pages.last().map(|((height, last), _)| (*height, last.saturating_sub(self.after)))
    }

    /// Takes the page that was wanted, and gives the changes that are now due.
    pub fn take(&mut self, mut page: Vec<T>) -> Vec<T> {
        let mut due = Vec::new();
        while let Some(before) = page.last().map(T::before) {
            if before.1 > self.after {
                self.kept_bytes += page.iter().map(T::bytes).sum::<usize>();
                if let Some((_, kept)) = self.pages.last_mut() {
                    *kept = Some(page).filter(|_| self.kept_bytes <= KEPT_BYTES);
                }
                self.pages.push((before, None));
                break;
            }
            let new = page.into_iter().rev().filter(|link| link.before().1 >= self.after);
            due.extend(new);
            self.after = self.pages.pop().map_or(self.after, |((_, last), _)| last);
            page = self.pages.last_mut().and_then(|next| next.1.take()).unwrap_or_default();
        }
        due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::rc::Rc;

    /// A change of 1 MiB at twice its number, which counts itself while it is in memory.
    struct Change(u64, #[expect(dead_code, reason = "it is only counted")] Rc<()>);

    impl Link for Change {
        fn before(&self) -> Place {
            (2 * (self.0 - 1), self.0 - 1)
        }

        fn bytes(&self) -> usize {
            1 << 20
        }
    }

    #[test]
    fn a_gap_of_a_gigabyte_comes_once_and_in_order_through_pages_of_any_length() {
        let (mut behind, held) = (CatchUp::after(7), Rc::new(()));
        behind.aim_at((2000, 1000));
        let (mut passed, mut lengths) = (Vec::new(), [8, 3, 1, 5, 8].into_iter().cycle());
        while let Some((height, most)) = behind.wanted() {
            let numbers = (1..=height / 2).rev().take(lengths.next().unwrap().min(most as usize));
            let due = behind.take(numbers.map(|number| Change(number, held.clone())).collect());
            assert!(Rc::strong_count(&held) <= 50);
            passed.extend(due.into_iter().map(|change| change.0));
        }
        assert!(passed.into_iter().eq(8..=1000) && behind.after == 1000);
    }
}
