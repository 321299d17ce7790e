//! What a client of wire 3 is told of history that has its shares, which it cannot read (A8).
//!
//! Each of its callers must fail aloud. A list takes "not kept" for the end of history, so it is told to
//! upgrade. A watch retries that for ever, and the FIX gateway then shows no sign of it. So a watch is
//! told "not kept", on which the gateway stops with an error. Its orders are not refused meanwhile, since
//! its cancels would wait behind them.

use harbourline_types::{Extract, Fetch, Micros, Record, Select};
use std::collections::VecDeque;

/// Refusals that are remembered for a session, which has at most one stuck watch for an asset.
const MOST_REMEMBERED: usize = 128;
/// A caller that asks again this often, in spite of being told to upgrade, is a watch.
const REPEATS_OF_A_WATCH: u32 = 3;

#[derive(Debug, PartialEq, Eq)]
pub enum Withheld {
    ForUpgrade,
    AsNotKept,
}

struct Refusal {
    fetch: Fetch,
    /// Copies of one call have the same.
    token: u64,
    at: Micros,
    repeats: u32,
}

/// One session of wire 3.
#[derive(Default)]
pub struct Older(VecDeque<Refusal>);

/// It checks an account's chain from the first commit on, and an order's trades against their sum.
fn needs_shares(fetch: &Fetch, found: &[Extract]) -> bool {
    let mut records = found.iter().flat_map(Extract::decoded);
    match fetch.select {
        Select::Account { .. } | Select::Records(_) => {
            let mut first =
                records.filter(|(at, _)| (at.group, at.height) == (fetch.group, fetch.height));
            first.any(|(_, record)| record.share().is_some())
        }
        // Only a proof that came out short names a seat. Other searches want no fill.
        Select::Mentions { seat: Some(_), .. } => records.any(|(_, it)| it.share().is_some()),
        Select::Mentions { .. } => records.any(|(_, it)| matches!(it, Record::SharedStep(_))),
        _ => false,
    }
}

impl Older {
    /// `None` if the client can read `found`.
    pub fn judge(
        &mut self,
        now: Micros,
        (fetch, token): (&Fetch, u64),
        found: &[Extract],
    ) -> Option<Withheld> {
        needs_shares(fetch, found).then(|| match self.is_of_watch(now, fetch, token) {
            true => Withheld::AsNotKept,
            false => Withheld::ForUpgrade,
        })
    }

    /// Lists ask for 4, 16 and then 64 commits. A watch asks for what it lacks, up to 64, and asks again
    /// after 250 ms. A program that polls a list seldom gets as far as 64.
    fn is_of_watch(&mut self, now: Micros, fetch: &Fetch, token: u64) -> bool {
        let longest_gap = match fetch.select {
            Select::Account { commits: 4 | 16, .. } => 1_000_000,
            Select::Account { commits: 64, .. } => 5_000_000,
            Select::Account { .. } => return true,
            _ => return false,
        };
        let last = self.0.iter().position(|it| it.fetch == *fetch).and_then(|at| self.0.remove(at));
        let repeats = (last.filter(|last| now < last.at + longest_gap))
            .map_or(0, |last| last.repeats.saturating_add(u32::from(last.token != token)));
        self.0.truncate(MOST_REMEMBERED - 1);
        self.0.push_front(Refusal { fetch: fetch.clone(), token, at: now, repeats });
        repeats >= REPEATS_OF_A_WATCH
    }
}
