//! The other half's offers that its best price leaves out, because a fill held them when it spoke (M6).
//! All prices here are ranks in that half.

use harbourline_types::{FillId, Height};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeSet, VecDeque};

/// Stands for offers whose price is not known.
pub const ANY_PRICE: u64 = 0;
/// Past this many questions with no answer, the last stands for the later ones too.
const MAX_QUESTIONS: usize = 64;

/// Offers that a fill has given back.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Back {
    pub rank: u64,
    /// They are no older than the claims up to this number. Else orders that expire in a line, one
    /// after another, could hold up the claims ahead of them for good.
    pub after: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unheard {
    /// The best price that each open fill gives back.
    held: BTreeSet<(u64, FillId)>,
    /// Of the fills that have ended in this commit: those after which the other group has spoken,
    /// those after which it is about to, and the rest.
    told: Option<Back>,
    due: Option<Back>,
    unasked: Option<Back>,
    /// Of those that ended earlier, by the height at which it was asked.
    asked: VecDeque<(Height, Back)>,
}

impl Back {
    fn with(self, other: Back) -> Back {
        Back { rank: self.rank.min(other.rank), after: self.after.min(other.after) }
    }
}

fn best(one: Option<Back>, other: Option<Back>) -> Option<Back> {
    one.into_iter().chain(other).reduce(Back::with)
}

impl Unheard {
    /// The best of the prices from `least` on, of offers that may be older than the claim of this `number`.
    pub fn best_from(&self, least: u64, number: u64) -> Option<u64> {
        let ended = [self.told, self.due, self.unasked].into_iter().flatten();
        let held = self.held.range((least, FillId::FIRST)..).next().map(|(rank, _)| *rank);
        let ended = ended.chain(self.asked.iter().map(|(_, back)| *back));
        let all = ended.filter(|back| back.after < number).map(|back| back.rank).chain(held);
        all.filter(|rank| *rank >= least).min()
    }

    pub fn hold(&mut self, fill: FillId, rank: u64) {
        self.held.insert((rank, fill));
    }

    pub fn release(&mut self, fill: FillId, rank: u64) {
        self.held.remove(&(rank, fill));
    }

    /// A fill has ended, and gives offers `back`. The other group's word on them `is_due` if
    /// the fill has ended there first.
    pub fn give_back(&mut self, back: Back, is_due: bool) {
        let ended = if is_due { &mut self.due } else { &mut self.unasked };
        *ended = best(*ended, Some(back));
    }

    /// The other group has told its best price.
    pub fn hear(&mut self) {
        self.told = best(self.told, self.due.take());
    }

    /// Gives the best price of those that the other group's word now covers, and says whether it must
    /// be asked about the rest.
    pub fn close_ends(&mut self, height: Height) -> (Option<u64>, bool) {
        let rest = best(self.due.take(), self.unasked.take());
        if let Some(back) = rest {
            let last = (self.asked.len() >= MAX_QUESTIONS).then(|| self.asked.pop_back()).flatten();
            self.asked.push_back((height, last.map_or(back, |(_, other)| other.with(back))));
        }
        (self.told.take().map(|back| back.rank), rest.is_some())
    }

    /// Gives the best price of those that the answer for `height` covers.
    pub fn take_answer(&mut self, height: Height) -> Option<u64> {
        let count = self.asked.partition_point(|(asked, _)| *asked <= height);
        self.asked.drain(..count).map(|(_, back)| back.rank).min()
    }
}
