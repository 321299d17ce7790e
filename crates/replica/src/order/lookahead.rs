//! Finds the seals of rounds that are decided, while an earlier commit keeps them waiting (J3).
//!
//! The member's own position stays at that commit. So it keeps, and fetches, every block that may
//! hold the commit's parts.

use std::sync::Arc;

use harbourline_types::{Input, SignedSeal};

use super::dag::decide_round;
use super::{Order, Position, Round};
use crate::context::Context;

/// Where the order will stand once the rounds that are decided have had their turn.
pub struct Ahead {
    position: Position,
    /// Whether the last of them may end the epoch, so that no later one may ever commit.
    may_be_last: bool,
}

pub fn may_end_epoch(input: &Input) -> bool {
    matches!(input, Input::Approval(_))
}

impl Order {
    /// The seals of the decided rounds that it has not looked at before. The caller knows that the
    /// epoch goes on past the last commit.
    pub fn look_ahead(&mut self, cx: &mut Context) -> Vec<Arc<SignedSeal>> {
        let mut ahead = self.epoch.ahead.take().filter(|it| it.position.at() > self.position.at());
        let mut seals = Vec::new();
        while ahead.as_ref().is_none_or(|ahead| !ahead.may_be_last) {
            let from = ahead.as_ref().map_or(&self.position, |ahead| &ahead.position);
            let round = from.frontier.decided + 1;
            let Some(decision) = decide_round(&self.epoch.dag, round, from.holders()) else {
                break;
            };
            let next = ahead.get_or_insert_with(|| Ahead {
                position: self.position.clone(),
                may_be_last: false,
            });
            for id in next.position.advance(&self.epoch.dag, &decision.committed) {
                // The seals of a void block have no place.
                self.settle_checks(cx, &id);
                for input in self.epoch.dag.get(&id).iter().flat_map(|block| &block.inputs) {
                    next.may_be_last |= may_end_epoch(input);
                    if let Input::Sealed { seal, .. } = input {
                        seals.push(seal.clone());
                    }
                }
            }
        }
        self.epoch.ahead = ahead;
        seals
    }

    /// The last round that is known to be decided.
    pub(super) fn last_decided(&self) -> Round {
        let ahead = self.epoch.ahead.as_ref().map_or(0, |ahead| ahead.position.frontier.decided);
        ahead.max(self.position.frontier.decided)
    }
}
