//! Lets a client see whether one account's balances in several groups belong together (S4). The
//! groups of a fill add shares to its traders' tallies that cancel out once all have settled.

use crate::settlement::Settlement;
use harbourline_types::{Account, FillId, FillStage, Filled, GroupId, Open, Terms};
use std::collections::BTreeSet;

/// A number that looks unrelated to that of any other fill and salt: SplitMix64's finaliser.
fn share(fill: FillId, salt: u64) -> u64 {
    let mix = |mut x: u64| {
        x = (x ^ (x >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        x = (x ^ (x >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        x ^ (x >> 31)
    };
    mix(mix(fill.sequence) ^ (u64::from(fill.home.0) << 32 | salt))
}

/// The salt of the share that stands for a trade which is certified here, and has yet to settle.
const UNSETTLED: u64 = 1 << 31;
/// With a group's number, the salt of its link in a maker's ring.
const RING: u64 = 1 << 30;

impl Settlement<'_> {
    /// A wide fill settles pair by pair, and only its certificate shows all of one maker's legs.
    /// So the groups of those legs now add shares that form a ring, and one for each of their own
    /// trades that settling takes off again.
    pub fn tally_certified(&mut self, terms: &Terms) {
        let (fill, mut groups) = (terms.fill, BTreeSet::<(Account, GroupId)>::new());
        for trade in &terms.trades {
            let market = self.cx.market(trade.market);
            groups.extend([market.base, market.quote].map(|group| (trade.offer.owner, group)));
            if self.cx.serves(trade.market) {
                let account = self.accounts.enter(&trade.offer.owner);
                self.accounts.add_to_tally(account, share(fill, UNSETTLED));
            }
        }
        for ring in Vec::from_iter(groups).chunk_by(|a, b| a.0 == b.0) {
            if let Some(ours) = ring.iter().position(|(_, group)| *group == self.cx.group) {
                let link = |at: usize| share(fill, RING | u64::from(ring[at % ring.len()].1.0));
                let account = self.accounts.enter(&ring[ours].0);
                self.accounts.add_to_tally(account, link(ours).wrapping_sub(link(ours + 1)));
            }
        }
    }

    /// Adds this group's shares for the trades that it has just settled `with` another.
    pub(super) fn tally(
        &mut self,
        with: GroupId,
        open: &Open,
        Filled { terms, stage, .. }: &Filled,
    ) {
        for trade in terms.trades.iter().filter(|_| *stage == FillStage::PairSettled) {
            let account = self.accounts.enter(&trade.offer.owner);
            self.accounts.add_to_tally(account, share(terms.fill, UNSETTLED).wrapping_neg());
        }
        let fill = terms.fill;
        let legs = open.legs.len() as u64;
        for run in terms.trades.chunk_by(|a, b| a.leg == b.leg) {
            let position = u64::from(run[0].leg);
            let both = share(fill, legs + position);
            let ours = if self.cx.group < with { both } else { both.wrapping_neg() };
            for party in run.iter().flat_map(|trade| [trade.claimant, trade.offer]) {
                let account = self.accounts.enter(&party.owner);
                self.accounts.add_to_tally(account, ours);
            }
            // A sweep's legs form a ring, so that no pair of groups cancels out by itself.
            if open.kind.sweep().is_some() && self.cx.group < with {
                let link = share(fill, position).wrapping_sub(share(fill, (position + 1) % legs));
                let account = self.accounts.enter(&run[0].claimant.owner);
                self.accounts.add_to_tally(account, link);
            }
        }
    }
}
