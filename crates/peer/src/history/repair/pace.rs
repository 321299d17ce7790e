//! Fits the pages that a member is asked for, and the wait for them, to its link and its disk (K5).

use harbourline_types::Micros;

pub const LARGEST_PAGE: u32 = 512 << 10;
const FIRST_PAGE: u32 = 32 << 10;
const SMALLEST_PAGE: u32 = 4 << 10;
/// How long a member has to answer, at first and at most.
pub const TIMEOUT: Micros = 2_000_000;
const LONGEST_TIMEOUT: Micros = 16_000_000;

#[derive(Clone, Copy)]
pub struct Pace {
    pub page: u32,
    pub timeout: Micros,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { page: FIRST_PAGE, timeout: TIMEOUT }
    }
}

impl Pace {
    /// A page should take under half of the wait, since trading shares the link.
    pub fn answered(&mut self, took: Micros) {
        if took < self.timeout / 4 {
            match self.timeout {
                TIMEOUT => self.page = LARGEST_PAGE.min(2 * self.page),
                _ => self.timeout /= 2,
            }
        } else if took > self.timeout / 2 {
            self.page = SMALLEST_PAGE.max(self.page / 2);
        }
    }

    pub fn missed(&mut self) {
        self.page = SMALLEST_PAGE;
    }

    /// An answer has come too late. Returns whether the next gets longer.
    pub fn wait_longer(&mut self) -> bool {
        let before = self.timeout;
        self.timeout = LONGEST_TIMEOUT.min(2 * before);
        self.timeout > before
    }
}
