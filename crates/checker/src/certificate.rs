//! Fill certificates, as docs/protocol/formats.md defines them.

use crate::evidence::Certified;
use crate::signing::{Domain, hash, message};
use crate::wire::{Digest, Genesis, Message, Open, PanelStep, Record, Step, Terms, Trade, Trades};
use std::collections::{BTreeSet, HashMap, HashSet};

const DRAWN_GROUPS: usize = 8;

/// A fill's terms, and the verified records that are to prove them.
pub struct Certificate<'a> {
    pub genesis: &'a Genesis,
    pub network: Digest,
    pub terms: &'a Terms,
    pub evidence: Vec<&'a Certified>,
}

impl Certificate<'_> {
    /// Every participant is Ready, or one has Decided on pledges that a quorum of the panel has Accepted.
    /// Or the terms are a share, which both groups of each trade have settled.
    pub fn is_valid(&self) -> bool {
        let digest = hash(&message(Domain::Terms, self.network, self.terms));
        let trades = self.terms.trades.iter();
        let parties: BTreeSet<_> = trades.flat_map(|it| [self.payer(it), self.maker(it)]).collect();
        let decided = |group: &u16| self.says(*group, &Step::Decided { terms: Some(digest) });
        let by_panel = || {
            parties.iter().any(decided)
                && self.funded_opens().any(|open| self.is_accepted(open, &parties, digest))
                && self.is_granted()
        };
        !parties.is_empty()
            && (parties.iter().all(|group| self.says(*group, &Step::Ready(digest)))
                || by_panel()
                || self.is_settled_share())
    }

    fn is_settled_share(&self) -> bool {
        let is_its = |record: &&Record| matches!(record, Record::Filled { terms, .. } if terms == self.terms);
        let records = self.evidence.iter().map(|found| &found.record);
        let Some(share) = records.filter(is_its).find_map(Record::share) else { return false };
        let settles = |found: &Certified, trade: &Trade, position: u32| {
            let Some((fill, trades)) = found.record.settlement() else { return false };
            let position_of = |at: usize| match found.record.share() {
                Some(share) => share.positions.get(at).copied(),
                None => {
                    Some(trades[..at].iter().filter(|it| it.market == trade.market).count() as u32)
                }
            };
            fill == self.terms.fill
                && trades.iter().position(|it| it == trade).and_then(position_of) == Some(position)
        };
        share.positions.len() == self.terms.trades.len()
            && self.terms.trades.iter().zip(&share.positions).all(|(trade, position)| {
                [self.payer(trade), self.maker(trade)].into_iter().all(|group| {
                    self.evidence
                        .iter()
                        .any(|it| it.at.group == group && settles(it, trade, *position))
                })
            })
    }

    fn payer(&self, trade: &Trade) -> u16 {
        self.genesis.payer(trade.market, trade.side)
    }

    fn maker(&self, trade: &Trade) -> u16 {
        self.genesis.payer(trade.market, trade.side.opposite())
    }

    fn messages(&self) -> impl Iterator<Item = (u16, &Message)> {
        self.evidence.iter().filter_map(|found| match &found.record {
            Record::Sent { message, .. } => Some((found.at.group, message)),
            _ => None,
        })
    }

    fn steps_of(&self, group: u16) -> impl Iterator<Item = &Step> {
        self.messages().filter_map(move |(from, message)| match message {
            Message::Fill(fill, step) if (from, *fill) == (group, self.terms.fill) => Some(step),
            _ => None,
        })
    }

    fn says(&self, group: u16, step: &Step) -> bool {
        self.steps_of(group).any(|said| said == step)
    }

    /// Whether a quorum of the panel, or every participant, has accepted these terms in one ballot.
    fn is_accepted(&self, open: &Open, parties: &BTreeSet<u16>, digest: Digest) -> bool {
        let mut ballots = HashMap::<_, HashSet<_>>::new();
        for (from, message) in self.messages() {
            if let Message::Panel { fill, parties: of, step: PanelStep::Accepted(ballot, terms) } =
                message
                && (*fill, *terms) == (self.terms.fill, Some(digest))
                && of.iter().eq(parties)
            {
                ballots.entry(ballot).or_default().insert(from);
            }
        }
        let mut panel: Vec<_> = (0..self.genesis.assets.len() as u16).collect();
        panel.sort_by_cached_key(|group| {
            let bytes: Vec<_> =
                parties.iter().chain([group]).flat_map(|number| number.to_le_bytes()).collect();
            (parties.contains(group), hash(&bytes))
        });
        if !open.legs.full_panel {
            panel.truncate(DRAWN_GROUPS);
        }
        let quorum = match panel.len() {
            n @ ..4 => n / 2 + 1,
            n @ 4..9 => n.div_ceil(2) + 1,
            n => (n * 55).div_ceil(100).max(n / 2 + 2),
        };
        ballots.values().any(|by| {
            panel.iter().filter(|group| by.contains(group)).count() >= quorum
                || parties.iter().all(|party| by.contains(party))
        })
    }

    /// The home's Opens that cover the trades, and that each other payer has funded.
    fn funded_opens(&self) -> impl Iterator<Item = &Open> {
        let home = self.terms.fill.home;
        self.steps_of(home).filter_map(move |step| {
            let Step::Open(open) = step else { return None };
            let funded = Step::Funded(hash(&message(Domain::Open, self.network, open)));
            let mut payers = self.terms.trades.iter().map(|trade| self.payer(trade));
            let is_funded = payers.all(|group| group == home || self.says(group, &funded));
            (is_funded && covers(open, &self.terms.trades)).then_some(open)
        })
    }

    /// Whether each maker group has granted exactly its trades.
    fn is_granted(&self) -> bool {
        let trades = &self.terms.trades;
        let makers: BTreeSet<_> = trades.iter().map(|trade| self.maker(trade)).collect();
        makers.into_iter().all(|group| {
            let own = trades.iter().filter(|trade| self.maker(trade) == group);
            self.says(group, &Step::Granted(Trades(own.cloned().collect())))
        })
    }
}

/// Whether the trades are in order of leg, and keep to their leg's claimant, market, side, price, size and named offers.
fn covers(open: &Open, trades: &[Trade]) -> bool {
    let keeps_to_its_leg = |trades: &[Trade]| {
        let Some(leg) = open.legs.all.get(usize::from(trades[0].leg)) else { return false };
        let lots: u128 = trades.iter().map(|trade| u128::from(trade.lots)).sum();
        lots <= leg.limit.lots.into()
            && trades.iter().all(|trade| {
                let [(claimant, did), _] = trade.sides();
                claimant == leg.claimant
                    && leg.limit.allows(did)
                    && (leg.offers.is_empty() || leg.offers.contains(&trade.offer.order))
            })
    };
    trades.is_sorted_by_key(|trade| trade.leg)
        && trades.chunk_by(|a, b| a.leg == b.leg).all(keeps_to_its_leg)
}
