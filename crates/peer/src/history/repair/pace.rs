//! Fits the size and number of the pages that a member is asked for, and the wait for them, to its link
//! and its disk (K5).

use harbourline_types::Micros;

pub const LARGEST_PAGE: u32 = 1 << 20;
const FIRST_PAGE: u32 = 32 << 10;
const SMALLEST_PAGE: u32 = 4 << 10;
/// How long a member has to answer, at first and at most.
pub const TIMEOUT: Micros = 2_000_000;
const LONGEST_TIMEOUT: Micros = 16_000_000;
/// The most pages that a member is asked for at once, below the top of a gap.
pub const WIDEST: usize = 8;
/// An answer that takes this much longer than the quickest has stood in a queue, where votes stand too.
const SLACK: Micros = 30_000;
const LONGEST_ROUND_TRIP: Micros = 300_000;

#[derive(Clone, Copy)]
pub struct Pace {
    pub page: u32,
    pub timeout: Micros,
    pub width: usize,
    quickest: Micros,
    /// Answers in a row that have queued. A few may only have met a long turn of an event loop.
    late: u32,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { page: FIRST_PAGE, timeout: TIMEOUT, width: 1, quickest: LONGEST_ROUND_TRIP, late: 0 }
    }
}

impl Pace {
    /// A page should take under half of the wait, since trading shares the link.
    pub fn answered(&mut self, took: Micros) {
        self.quickest = self.quickest.min(took);
        self.late = if self.queued(took) == 0 { 0 } else { self.late.saturating_add(1) };
        match self.late {
            0 => self.width = WIDEST.min(self.width + 1),
            1..=3 => {}
            _ => self.width = 1.max(self.width - 1),
        }
        if took < self.timeout / 4 {
            match self.timeout {
                TIMEOUT => self.page = LARGEST_PAGE.min(2 * self.page),
                _ => self.timeout /= 2,
            }
        } else if took > self.timeout / 2 && self.page == SMALLEST_PAGE {
            self.wait_longer();
        } else if took > self.timeout / 2 {
            self.page = SMALLEST_PAGE.max(self.page / 2);
        } else if self.timeout == LONGEST_TIMEOUT && took < self.timeout * 2 / 5 {
            // Its time may be all lag. If not, twice the page still comes in time.
            self.page = LARGEST_PAGE.min(2 * self.page);
        }
    }

    /// The part of an answer's time that was more than its way takes.
    pub fn queued(&self, took: Micros) -> Micros {
        took.saturating_sub(self.quickest + SLACK)
    }

    pub fn missed(&mut self) {
        (self.page, self.width) = (SMALLEST_PAGE, 1);
    }

    /// An answer has come too late. Returns whether the next gets longer.
    pub fn wait_longer(&mut self) -> bool {
        let before = self.timeout;
        self.timeout = LONGEST_TIMEOUT.min(2 * before);
        self.timeout > before
    }
}

#[test]
fn a_standing_queue_narrows_the_pace_and_a_few_late_answers_do_not() {
    let mut pace = Pace::default();
    let mut width_after = |millis: &[Micros]| {
        millis.iter().cycle().take(40).for_each(|took| pace.answered(took * 1000));
        pace.width
    };
    assert_eq!([&[80, 200, 150][..], &[120], &[100]].map(&mut width_after), [WIDEST, 1, WIDEST]);
}
