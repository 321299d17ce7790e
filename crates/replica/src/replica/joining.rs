//! Learning which rounds this member may have signed and forgotten (K1, K2).

use harbourline_types::io::DiskOp;
use harbourline_types::{Machine, Micros, QUORUM, SEATS, Seat};

use super::Replica;
use crate::block::{Block, EpochRound, SignedHead};
use crate::message::{RecoveryResponse, Standing};
use crate::order::{Round, Seats, Vertex};

/// How long two answers wait for the third: in a new group, when the disk looks whole ...
const FOUNDING_WAIT: Micros = 100_000;
const TRUSTING_WAIT: Micros = 500_000;
/// ... and when it is empty, or the third is there. A member that has lost data waits this long after
/// the third, for the others to pass its signing floor.
const WARY_WAIT: Micros = 3_000_000;
/// How often a member that has lost data asks the others to pass its signing floor.
const PROD: Micros = 100_000;

/// What a member knows of its own past, from its start until nothing forgotten can matter.
#[derive(Default)]
pub(super) struct Joining {
    empty_disk: bool,
    /// Members that have connected or sent anything.
    present: Seats,
    /// Members that have given all that they had.
    answered: Seats,
    two_answered_at: Option<Micros>,
    responses: [Option<RecoveryResponse>; SEATS],
    /// The highest round that the member may have signed and forgotten, and since when it is known.
    floor: Option<(EpochRound, Micros)>,
    all_responded_at: Option<Micros>,
    prodded: bool,
}

impl Joining {
    pub fn new(empty_disk: bool) -> Joining {
        Joining { empty_disk, ..Joining::default() }
    }

    /// How long a member whose disk is not in doubt, and reaches to `highest`, waits for the third.
    fn wait_for_third(&self, highest: EpochRound) -> Micros {
        if self.present.count() >= QUORUM {
            WARY_WAIT
        } else if highest <= (0, 1) {
            FOUNDING_WAIT
        } else if self.empty_disk {
            WARY_WAIT
        } else {
            TRUSTING_WAIT
        }
    }
}

impl<M: Machine> Replica<M> {
    /// Remembers a member's highest block, even one that is then dropped.
    pub(super) fn note_signed(&mut self, signed: &SignedHead) {
        let highest = &mut self.members[signed.head.author.index()].highest;
        if highest.as_ref().is_none_or(|known| known.head.at() < signed.head.at()) {
            *highest = Some(signed.clone());
        }
    }

    pub(super) fn saw_sign_of(&mut self, seat: usize) {
        if let Some(joining) = &mut self.joining {
            joining.present = joining.present.with(seat);
        }
    }

    /// What this member says to a joining one that has all its blocks.
    pub(super) fn recovery_response(&self, asker: usize) -> RecoveryResponse {
        let decided = self.position.at();
        let own = self.epoch.attendance.latest(self.me.index());
        RecoveryResponse {
            decided,
            reached: decided.max((decided.0, own)),
            yours: self.members[asker].highest.clone(),
        }
    }

    /// This member now has all that `seat` had (K1).
    pub(super) fn heard_all_from(&mut self, seat: usize, mut response: RecoveryResponse) {
        let Some(joining) = &mut self.joining else { return };
        if !joining.answered.contains(seat) {
            joining.answered = joining.answered.with(seat);
            // Headers may be waiting for its signature.
            self.wake = Some(self.now.monotonic);
        }
        // Any answer of this run covers all earlier runs, and the lowest is reached soonest.
        if let Some(earlier) = joining.responses[seat].take() {
            response.decided = response.decided.min(earlier.decided);
            response.reached = response.reached.min(earlier.reached);
        }
        let (group, key) = (self.committee.group(), self.key.public());
        response.yours.take_if(|signed| {
            (signed.head.group, signed.head.author) != (group, self.me)
                || !signed.is_by(&self.network, &key)
        });
        joining.responses[seat] = Some(response);
    }

    /// The highest round that it holds a block of, or has decided.
    fn highest_round(&self) -> EpochRound {
        self.position.at().max((self.position.epoch(), self.epoch.dag.highest_round()))
    }

    /// A higher block is junk from a time when this key lied, unless the member has yet to catch up.
    /// To honour it would keep the member from voting after it has mended.
    fn could_have_signed(&self, at: EpochRound) -> bool {
        let (epoch, round) = self.highest_round();
        at <= (epoch, round + 1) || at == (epoch + 1, 1)
    }

    /// Another member has heard of `block`. If it is a twin of an own block on this disk, then
    /// a run from another disk has signed, and may have gone on signing.
    pub(super) fn note_shared(&mut self, epoch: u32, block: &Vertex) {
        let (me, at) = (self.me.index(), (epoch, block.id.round));
        if block.id.author != me || !self.could_have_signed(at) {
            return self.unacknowledged.reveal(epoch, block.links[me]);
        }
        if self.unacknowledged.shared(epoch, block) && at <= self.signed {
            self.doubt_disk();
        }
    }

    pub(super) fn is_unacknowledged(&self, block: &Block) -> bool {
        self.unacknowledged.contains(block.head().epoch, &block.id())
    }

    /// K2: unacknowledged blocks are sent on the terms on which the signing floor is lifted. But any answer will do,
    /// since its recovery response may count only once its sender has released its own.
    fn release_unacknowledged(&mut self, highest: EpochRound) {
        let now = self.now.monotonic;
        let Some(joining) = self.joining.as_mut().filter(|j| j.answered.count() >= 2) else {
            return;
        };
        let until = *joining.two_answered_at.get_or_insert(now) + joining.wait_for_third(highest);
        let all = joining.answered.count() >= QUORUM;
        if (all || (!self.in_doubt && self.is_due(until))) && self.unacknowledged.release() {
            // The request lists them, so whoever lacks one asks in return.
            self.fetch_from_all(now);
        }
    }

    pub(super) fn unanswered(&self) -> Vec<Seat> {
        let answered = self.joining.as_ref().map_or(Seats::ALL, |joining| joining.answered);
        self.others().iter().filter(|seat| !answered.contains(*seat)).map(Seat::wrapping).collect()
    }

    pub(super) fn has_heard_the_group(&self) -> bool {
        self.joining.as_ref().is_none_or(|joining| joining.answered.count() >= 2)
    }

    /// The group holds a block that this member signed at `at`.
    pub(super) fn found_own_block(&mut self, at: EpochRound) {
        if at.0 > self.signed.0 {
            self.unacknowledged.supplant_all();
        }
        if at > self.signed {
            self.signed = at;
            self.doubt_disk();
        }
    }

    /// Marks the disk, since after another restart the blocks that are fetched now would make it
    /// look whole.
    pub(super) fn doubt_disk(&mut self) {
        if self.joining.is_some() && !std::mem::replace(&mut self.in_doubt, true) {
            self.disk(DiskOp::Doubt(true));
        }
    }

    /// Once a block that is above all forgotten ones is on disk, they cannot matter.
    pub(super) fn trust_disk(&mut self) {
        let is_above = self.joining.is_none() && self.made == Some(self.signed);
        if is_above && std::mem::take(&mut self.in_doubt) {
            self.disk(DiskOp::Doubt(false));
        }
    }

    /// K2: a block needs parents from two other members, one of whom has answered. So no block that
    /// this member has forgotten is more than one round above those two members' own.
    ///
    /// A recovery response counts only once this member has come as far, so a false one is as good as none.
    pub(super) fn try_to_join(&mut self) {
        let Some(joining) = &self.joining else { return };
        let (decided, now) = (self.position.at(), self.now.monotonic);
        let highest = self.highest_round();
        let heads = joining.responses.iter().flatten().filter_map(|t| t.yours.as_ref());
        let heard: Vec<_> = heads.map(|s| (s.head.epoch, s.head.vertex(&self.network))).collect();
        let mut counted: Vec<_> = joining.responses.iter().flatten().collect();
        counted.retain(|response| response.decided <= decided && response.reached <= highest);
        counted.sort_unstable_by_key(|response| response.reached);
        let shown = counted.iter().filter_map(|response| Some(response.yours.as_ref()?.head.at()));
        let shown = shown.filter(|at| self.could_have_signed(*at)).max();
        let (second, all) = (counted.get(1).map(|t| t.reached), counted.len() >= QUORUM);
        heard.iter().for_each(|(epoch, block)| self.note_shared(*epoch, block));
        shown.into_iter().for_each(|at| self.found_own_block(at));
        self.release_unacknowledged(highest);

        let (Some(joining), Some((epoch, round))) = (&mut self.joining, second) else { return };
        let (_, since) = *joining.floor.get_or_insert(((epoch, round + 1), now));
        let until = match (self.in_doubt, all) {
            (true, true) => Some(*joining.all_responded_at.get_or_insert(now) + WARY_WAIT),
            (true, false) => None,
            (false, true) => Some(now),
            (false, false) => Some(since + joining.wait_for_third(highest)),
        };
        if decided.1 > self.signing_floor() || until.is_some_and(|until| self.is_due(until)) {
            self.joining = None;
        }
        self.prod_group();
    }

    /// A quiet group would never pass the signing floor.
    fn prod_group(&mut self) {
        if self.standing() == Standing::BelowFloor {
            let now = self.now.monotonic;
            let prodded =
                self.joining.as_mut().is_some_and(|j| std::mem::replace(&mut j.prodded, true));
            self.fetch_from_all(if prodded { now + PROD } else { now });
        }
    }

    pub(super) fn standing(&self) -> Standing {
        match self.joining {
            None => Standing::Joined,
            Some(_) if self.in_doubt && self.epoch.quorum < self.signing_floor() => {
                Standing::BelowFloor
            }
            Some(_) => Standing::Joining,
        }
    }

    /// This member signs only above this round. An epoch's first round needs no parents, so it may
    /// have signed that of an epoch which the two had not begun.
    ///
    /// The group may need its unacknowledged blocks, and two members that are behind put the signing floor below those.
    pub(super) fn signing_floor(&self) -> Round {
        let Some(((epoch, round), _)) = self.joining.as_ref().and_then(|joining| joining.floor)
        else {
            return 0;
        };
        let current = self.position.epoch();
        self.unacknowledged.highest_standing(current).max(if epoch == current { round } else { 1 })
    }

    /// Whether it cannot sign yet, for want of answers or because the group has not passed the signing floor.
    pub(super) fn is_joining(&self) -> bool {
        self.joining.as_ref().is_some_and(|joining| joining.floor.is_none())
            || self.epoch.quorum < self.signing_floor()
    }
}
