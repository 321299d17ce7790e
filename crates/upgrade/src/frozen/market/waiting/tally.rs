//! Lets a client see whether one account's balances in several groups belong together (S4). The
//! groups of a fill add shares to its traders' tallies that cancel out once all have settled.

use crate::frozen::market::state::Exchange;
use harbourline_types::{FillId, GroupId, Terms};

/// A number that looks unrelated to that of any other fill and salt: SplitMix64's finaliser.
fn share(fill: FillId, salt: u64) -> u64 {
    let mix = |mut x: u64| {
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    mix(mix(fill.sequence) ^ (u64::from(fill.home.0) << 32 | salt))
}

impl Exchange {
    /// Adds this group's shares for the trades that it has just settled `with` another.
    pub fn tally(&mut self, with: GroupId, terms: &Terms) {
        let (fill, open) = (terms.fill, self.core.holds[&terms.fill].open.clone());
        let legs = open.legs.len() as u64;
        for run in terms.trades.chunk_by(|a, b| a.leg == b.leg) {
            let position = u64::from(run[0].leg);
            let both = share(fill, legs + position);
            let ours = if self.group < with { both } else { both.wrapping_neg() };
            for party in run.iter().flat_map(|trade| [trade.claimant, trade.offer]) {
                let account = self.accounts.enter(&party.owner);
                self.accounts.add_to_tally(account, ours);
            }
            // A sweep's legs form a ring, so that no pair of groups cancels out by itself.
            if open.kind.sweep().is_some() && self.group < with {
                let link = share(fill, position).wrapping_sub(share(fill, (position + 1) % legs));
                let account = self.accounts.enter(&run[0].claimant.owner);
                self.accounts.add_to_tally(account, link);
            }
        }
    }
}
