//! A sweep whose pledges go by way of its home (F8).
//!
//! Groups that share no leg have no other cause to talk, so a message between them would travel
//! alone, and cost a whole certificate.

use super::{Grant, Pledge, Pledges, terms_of};
use crate::{
    enclosures::Worth,
    limits::{GATHERED_BYTES, enclosed, weight},
    shape,
    world::{Source, World, sole_message},
};
use harbourline_types::{
    Basis, Extract, Gathered, Genesis, GroupId, Message, Millis, Open, PanelStep, Relayed, Step,
    Taken, Terms, Trade,
};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// What the home is said to have gathered. It gives the terms of the first agreement, on the word of
/// any participant. That bears only on all-or-none, which an over-faulted one voids anyway.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Summary {
    gathered: Arc<Gathered>,
    /// The home's record of it, unless this group is the home.
    word: Option<Extract>,
    came_at: Millis,
    /// What it adds to a mark.
    pub bytes: usize,
}

impl Summary {
    pub fn basis(&self) -> Basis {
        self.word.clone().map_or_else(|| Basis::Gathered(self.gathered.clone()), Basis::Relayed)
    }
}

impl Pledges {
    /// Whether `a` and `b` hear each other's pledges and refusals at first hand.
    pub fn are_neighbours(&self, genesis: &Genesis, a: GroupId, b: GroupId) -> bool {
        !self.is_wide()
            || [a, b].contains(&self.fill.home)
            || shape::ends(genesis, &self.open).any(|leg| leg.touch(a) && leg.touch(b))
    }

    /// The home's last pledge, once no other is lacking.
    pub fn gather(&self, genesis: &Genesis) -> Option<Arc<Gathered>> {
        if self.all.iter().any(|pledge| pledge.owes_funds() || pledge.owes_grant()) {
            return None;
        }
        let home = self.fill.home;
        let others = || self.all.iter().filter(|pledge| pledge.group != home);
        let has_other_partner = |pledge: &&Pledge| {
            shape::ends(genesis, &self.open).any(|leg| leg.touch(pledge.group) && !leg.touch(home))
        };
        let witnesses =
            others().filter(has_other_partner).flat_map(|p| &p.witnesses).filter_map(|it| it.cut());
        let pledges = self.all.iter().map(Pledge::relay).collect();
        Some(Arc::new(Gathered { pledges, witnesses: enclosed(witnesses) }))
    }

    pub fn homes_word(&self) -> Option<&Extract> {
        self.summary.as_ref()?.word.as_ref()
    }

    pub(super) fn relayed(&self, group: GroupId) -> Option<&Relayed> {
        self.summary.as_ref()?.gathered.pledges.iter().find(|it| it.group == group)
    }

    /// What the home has gathered, if `word` is its Gathered or its mark. Signatures are not checked.
    pub fn gathered_in(&self, word: &Extract) -> Option<Arc<Gathered>> {
        match sole_message(word).filter(|(at, _)| at.group == self.fill.home)?.1 {
            Message::Fill(fill, Step::Gathered(all)) if fill == self.fill => Some(all),
            Message::Panel(appeal) if appeal.case.fill == self.fill => {
                let PanelStep::Mark(mark) = appeal.step else { return None };
                let Basis::Gathered(all) = &mark.grounds?.basis else { return None };
                Some(all.clone())
            }
            _ => None,
        }
    }

    /// Takes the home's `word` from another group, if it is genuine or a participant vouches for it.
    pub fn take_relayed(&mut self, world: &mut impl World, word: &Extract, is_vouched: bool) {
        if self.awaits_gathering()
            && let Some(all) = self.gathered_in(word)
        {
            let is_genuine = world.judge(word) == Worth::Genuine;
            if is_genuine || is_vouched && self.summary.is_none() {
                self.note_gathered(world, &all, Some(word.clone()), is_genuine);
            }
        }
    }

    fn awaits_gathering(&self) -> bool {
        self.of(self.fill.home).is_some_and(|home| {
            home.refused.is_none()
                && (home.owes_gathering || self.is_wide() && self.summary.is_none())
        })
    }

    /// Only the home's genuine word counts as its pledge, and a partner's needs its own witness (F7).
    pub(super) fn note_gathered(
        &mut self,
        world: &mut impl World,
        all: &Arc<Gathered>,
        word: Option<Extract>,
        is_genuine: bool,
    ) {
        let is_met = |(pledge, it): (&Pledge, &Relayed)| {
            pledge.is_met_by(world, &self.open, it.funded, grant_of(&self.open, it).as_ref())
        };
        if !self.awaits_gathering()
            || !self.groups().eq(all.pledges.iter().map(|it| it.group))
            || !self.all.iter().zip(&all.pledges).all(is_met)
            || weight(&word) > GATHERED_BYTES
        {
            return;
        }
        let (me, came_at) = (world.me(), world.now());
        let bytes = word.as_ref().map_or_else(|| weight(all), weight);
        self.summary = Some(Box::new(Summary { gathered: all.clone(), word, came_at, bytes }));
        for (at, relayed) in all.pledges.iter().enumerate() {
            let is_far =
                relayed.group != me && !self.are_neighbours(world.genesis(), relayed.group, me);
            if is_far || is_genuine && relayed.group == self.fill.home {
                self.all[at].complete(relayed.funded, grant_of(&self.open, relayed));
            }
        }
        all.witnesses.iter().take(2 * self.all.len()).for_each(|it| _ = self.learn(world, it));
    }

    /// Notes a partner's pledge, if that is lacking. Says whether `witness` cannot be judged yet.
    fn learn(&mut self, world: &mut impl World, witness: &Extract) -> bool {
        let from = witness.header.header.group;
        if [world.me(), self.fill.home].contains(&from) || !self.of(from).is_some_and(Pledge::owes)
        {
            return false;
        }
        let worth = world.judge(witness);
        if worth == Worth::Genuine
            && let Some((at, Message::Fill(fill, step))) = sole_message(witness)
            && fill == self.fill
        {
            self.note(world, Source::new(witness).origin(at.index), &step);
        }
        worth == Worth::Unknown
    }

    /// Judges again what proves the pledge of `partner`, if that is lacking. Says whether this group
    /// must first catch up with that one's handovers (P7).
    pub fn may_yet_prove(&mut self, world: &mut impl World, partner: GroupId) -> bool {
        let is_lacking = |all: &Pledges| all.of(partner).is_some_and(Pledge::owes);
        let Some(summary) = self.summary.as_ref().filter(|_| is_lacking(self)).cloned() else {
            return false;
        };
        let mut is_unknown = false;
        if let Some(word) = summary.word.filter(|_| partner == self.fill.home) {
            self.take_relayed(world, &word, false);
            is_unknown = world.judge(&word) == Worth::Unknown;
        }
        for witness in summary.gathered.witnesses.iter().take(2 * self.all.len()) {
            is_unknown |= witness.header.header.group == partner && self.learn(world, witness);
        }
        is_unknown && is_lacking(self) && !world.had_pins(partner, summary.came_at)
    }

    /// The terms of all legs, unless the summary differs from a grant that is known to be true.
    pub(super) fn gathered_terms(&self, genesis: &Genesis, groups: &[GroupId]) -> Option<Terms> {
        let relayed = &self.summary.as_ref()?.gathered.pledges;
        let grants: Vec<_> = relayed.iter().map(|it| trades_of(&self.open, it)).collect();
        let mut both = self.all.iter().zip(&grants);
        if both.any(|(known, told)| known.trades().is_some() && known.trades() != told.as_deref()) {
            return None;
        }
        let grants: Vec<_> = grants.iter().filter_map(Option::as_deref).collect();
        terms_of(genesis, (self.fill, &self.open), groups, &grants)
    }
}

impl Pledge {
    fn relay(&self) -> Relayed {
        let taken = |all: &[Trade]| all.iter().map(Taken::from).collect();
        let granted = self.granted.as_ref().map(|(at, all)| (*at, taken(all)));
        let time = self.trades().and_then(|all| all.first()?.time);
        Relayed { group: self.group, funded: self.funded, granted, time }
    }
}

fn trade(
    open: &Open,
    &Taken { leg, price, lots, offer }: &Taken,
    time: Option<Millis>,
) -> Option<Trade> {
    let (claimant, limit) = open.legs.get(usize::from(leg)).map(|it| (it.claimant, it.limit))?;
    let (market, side) = (limit.market, limit.side);
    Some(Trade { leg, market, side, price, lots, claimant, offer, offer_is_taker: false, time })
}

/// A grant that the home has relayed, in full.
pub(crate) fn trades_of(open: &Open, relayed: &Relayed) -> Option<Arc<[Trade]>> {
    relayed.granted.as_ref()?.1.iter().map(|it| trade(open, it, relayed.time)).collect()
}

fn grant_of(open: &Open, relayed: &Relayed) -> Option<Grant> {
    Some((relayed.granted.as_ref()?.0, trades_of(open, relayed)?))
}
