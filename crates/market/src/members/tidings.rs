//! Whether the other groups know this group's present members. Newcomers learn them there (T3, T5).

use harbourline_commit::Engine;
use harbourline_types::{Genesis, GroupId, Millis, Output, Reason};
use serde::{Deserialize, Serialize};

/// One message to each other group under this epoch's header. A group pins a header's handovers
/// before it acknowledges anything under it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Tidings(Vec<(GroupId, u64)>);

impl Tidings {
    pub fn send(engine: &mut Engine, from: GroupId, out: &mut Output) -> Tidings {
        engine.say_again(out);
        let genesis = engine.verifier().genesis().clone();
        let others = genesis.groups().filter(|group| *group != from);
        Tidings(others.map(|to| (to, engine.ping(to, out))).collect())
    }

    /// Whether over half of the other founding groups have them. All would let one dead group stop every
    /// handover.
    pub fn are_heard(&self, genesis: &Genesis, engine: &Engine) -> bool {
        let heard = self.0.iter().filter(|(group, sequence)| {
            genesis.is_founder(*group) && engine.acked(*group) >= *sequence
        });
        let has_other_founder = self.0.iter().any(|(group, _)| genesis.is_founder(*group));
        heard.count() >= genesis.pinning_groups().max(has_other_founder.into())
    }

    /// Whether the next handover need not wait until they are heard. A group that lacks two would take
    /// this one's pledge in a sweep for a forgery (P7). So no sweep may be open, and none may open with
    /// that group. That costs nothing if it is out of reach already.
    pub fn may_be_overtaken(&self, engine: &Engine, now: Millis) -> bool {
        let is_settled = |&(group, sequence): &(GroupId, u64)| {
            engine.acked(group) >= sequence
                || engine.admits(group, now) == Err(Reason::GroupUnreachable)
        };
        self.0.iter().all(is_settled) && !engine.has_wide_fill()
    }

    /// The next handover has been chosen though they are unheard.
    pub fn overtake(&self, engine: &mut Engine) {
        self.0.iter().for_each(|&(group, sequence)| engine.await_ack(group, sequence));
    }
}
