//! Finds the seals of commits that this member has yet to make: those of rounds that are decided
//! while an earlier commit waits, and those of the round that it is about to vote on (J3).
//!
//! The member's own position stays at the commit that waits. So it keeps, and fetches, every block
//! that may hold that commit's parts.

use std::sync::Arc;

use harbourline_types::{Digest, Input, SEATS, Seal, SignedSeal, codec};

use super::dag::{decide_round, foresee};
use super::{BlockRef, Order, Position, Round, Seats, Vertex};
use crate::context::Context;

/// Where the order will stand once the rounds that are decided have had their turn.
#[derive(Clone)]
pub struct Ahead {
    position: Position,
    /// Whether the last of them may end the epoch, so that no later one may ever commit.
    may_be_last: bool,
}

/// One commit's seals for this epoch's locks, in order.
pub struct Sealed {
    pub round: Round,
    /// Names all that fixes whether and where they run.
    pub place: Digest,
    seals: Vec<Arc<SignedSeal>>,
}

impl Sealed {
    /// Names a round's `holders`, their committed `slots`, and the blocks that carry its seals. A block's digest
    /// covers its network, group, epoch and round.
    pub fn place<'a>(
        (holders, slots): (Seats, &[BlockRef]),
        carriers: impl IntoIterator<Item = &'a BlockRef>,
    ) -> Digest {
        let mut by_seat = [None; SEATS];
        slots.iter().for_each(|id| by_seat[id.author] = Some(id.digest));
        let carriers = Vec::from_iter(carriers.into_iter().map(|id| id.digest));
        Digest::of(&codec::encode(&(holders, by_seat, carriers)))
    }

    pub fn seals(&self) -> impl Iterator<Item = &Seal> {
        self.seals.iter().map(|signed| &signed.seal)
    }
}

pub fn may_end_epoch(input: &Input) -> bool {
    matches!(input, Input::Approval(_))
}

impl Order {
    /// The seals of the decided rounds that it has not looked at before. The caller knows that the
    /// epoch goes on past the last commit.
    pub fn look_ahead(&mut self, cx: &mut Context) -> Vec<Sealed> {
        let mut ahead = self.epoch.ahead.take().filter(|it| it.position.at() > self.position.at());
        let mut found = Vec::new();
        while ahead.as_ref().is_none_or(|ahead| !ahead.may_be_last) {
            let from = ahead.as_ref().map_or(&self.position, |ahead| &ahead.position);
            let (round, holders) = (from.frontier.decided + 1, from.holders());
            let Some(decision) = decide_round(&self.epoch.dag, round, holders) else {
                break;
            };
            let next = ahead.get_or_insert_with(|| self.here());
            let ordered = next.position.advance(&self.epoch.dag, &decision.committed);
            ordered.iter().for_each(|id| self.settle_checks(cx, id));
            next.may_be_last = self.may_end_epoch(&ordered);
            found.extend(self.sealed(round, (holders, &decision.committed), &ordered));
        }
        self.epoch.ahead = ahead;
        found
    }

    /// The seals of the commits that this member's `vote` and one more honest one like it would fix.
    /// The caller knows that the epoch goes on past the last commit.
    pub fn sealed_by_vote(&mut self, cx: &mut Context, vote: &Vertex) -> Vec<Sealed> {
        let ahead = self.epoch.ahead.as_ref().filter(|it| it.position.at() > self.position.at());
        let (mut ahead, mut found) = (ahead.cloned().unwrap_or_else(|| self.here()), Vec::new());
        while !ahead.may_be_last {
            let (round, holders) = (ahead.position.frontier.decided + 1, ahead.position.holders());
            let Some(slots) = foresee(&self.epoch.dag, vote, round, holders) else { break };
            let ordered = ahead.position.advance(&self.epoch.dag, &slots);
            for id in &ordered {
                if self.seals_of(id).next().is_some() {
                    self.check_for_parts(cx, id, holders);
                }
            }
            ahead.may_be_last = self.may_end_epoch(&ordered);
            found.extend(self.sealed(round, (holders, &slots), &ordered));
        }
        found
    }

    fn here(&self) -> Ahead {
        Ahead { position: self.position.clone(), may_be_last: false }
    }

    fn may_end_epoch(&self, ordered: &[BlockRef]) -> bool {
        ordered.iter().flat_map(|id| self.inputs_of(id)).any(may_end_epoch)
    }

    /// The seals in the blocks that these `slots` of `round` have `ordered`, if there are any.
    ///
    /// A block that is known to be void has none. So two members name one place only if neither
    /// has found fault with a block whose seals the other gives parts for.
    pub(super) fn sealed(
        &self,
        round: Round,
        slots: (Seats, &[BlockRef]),
        ordered: &[BlockRef],
    ) -> Option<Sealed> {
        let seals: Vec<_> = ordered.iter().flat_map(|id| self.seals_of(id)).cloned().collect();
        if seals.is_empty() {
            return None;
        }
        let carriers = ordered.iter().filter(|id| self.seals_of(id).next().is_some());
        Some(Sealed { round, place: Sealed::place(slots, carriers), seals })
    }

    fn inputs_of(&self, id: &BlockRef) -> &[Input] {
        self.epoch.dag.get(id).map_or(&[], |block| &block.inputs)
    }

    fn seals_of(&self, id: &BlockRef) -> impl Iterator<Item = &Arc<SignedSeal>> {
        self.inputs_of(id).iter().filter_map(|input| match input {
            Input::Sealed { seal, .. } if seal.seal.is_for(&self.committee) => Some(seal),
            _ => None,
        })
    }

    /// The last round that is known to be decided.
    pub(super) fn last_decided(&self) -> Round {
        let ahead = self.epoch.ahead.as_ref().map_or(0, |ahead| ahead.position.frontier.decided);
        ahead.max(self.position.frontier.decided)
    }
}
