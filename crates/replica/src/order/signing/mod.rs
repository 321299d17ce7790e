//! What keeps a member from signing a round twice, whatever became of its disk (G3, K1, K2).
//!
//! ```text
//!           two responses count           the group passes the floor, or the wait ends
//! Asking ------------------------> Floored ---------------------------------------------> Joined
//! ```
//!
//! A member signs nothing while it asks, only above the floor while it has one, and always above
//! all that it knows itself to have signed. The model check drives this very code.
//!
//! A proposal is sent before it is on disk, so a sound disk may lack one. It is made only for the
//! round after a vote of the same run. Any later run has only a pass for that round.

#[cfg(test)]
mod model;
mod unacknowledged;

use harbourline_types::{Micros, QUORUM, SEATS};

use self::unacknowledged::Unacknowledged;
use super::dag::{ROUNDS_PER_FORMAT, Vertex, is_first};
use super::{BlockRef, Role, Round, Seats};
use crate::block::EpochRound;
use crate::message::Standing;

/// How long two answers wait for the third: in a new group, when the disk looks whole ...
const FOUNDING_WAIT: Micros = 100_000;
const TRUSTING_WAIT: Micros = 500_000;
/// ... and when it is empty, or the third is there. A member that has lost data waits this long after
/// the third, for the others to pass its signing floor.
const WARY_WAIT: Micros = 3_000_000;
/// How often a member that has lost data asks the others to pass its signing floor.
const PROD: Micros = 100_000;

/// What the state machine needs of the member around it.
pub trait Host {
    fn now(&self) -> Micros;
    /// Whether `at` has come. If not, [`Signing::advance`] is called then.
    fn is_due(&mut self, at: Micros) -> bool;
    /// Asks the others for all that they have, at `at`.
    fn ask_all(&mut self, at: Micros);
    /// Marks on disk whether it is in doubt, before anything more is written.
    fn mark_disk(&mut self, in_doubt: bool);
    /// Durably logs that the member has signed at `at`.
    fn log_signed(&mut self, at: EpochRound);
}

/// What a member finds at its start.
#[derive(Clone, Copy)]
pub struct Disk {
    pub is_empty: bool,
    pub in_doubt: bool,
}

/// How far the member has come.
#[derive(Clone, Copy)]
pub struct Reached {
    pub decided: EpochRound,
    /// The highest round that it holds a block of, or has decided.
    pub highest: EpochRound,
    /// The highest round of this epoch with a quorum of blocks.
    pub quorum: Round,
}

impl Reached {
    /// A higher block is junk from a time when this key lied, unless the member has yet to catch up.
    /// To honour it would keep the member from voting after it has mended. The round between may be
    /// one of proposals that crashes have lost.
    fn could_have_signed(&self, at: EpochRound) -> bool {
        let (epoch, round) = self.highest;
        at <= (epoch, round + 2) || at == (epoch + 1, 1)
    }
}

/// What another member knows of this one's past. The block is one that this member's key signed.
#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Response {
    pub decided: EpochRound,
    pub reached: EpochRound,
    pub may_have_proposed: bool,
    pub yours: Option<(u32, Vertex)>,
}

impl Response {
    /// Its sender has sent no block above this round.
    fn bound(&self) -> EpochRound {
        (self.reached.0, self.reached.1 + Round::from(self.may_have_proposed))
    }
}

/// The last round that a member had on disk when it sent this block.
fn synced(id: &BlockRef) -> Round {
    id.round.saturating_sub((id.role() == Role::Proposal).into())
}

/// What a member has learnt since its start, until nothing forgotten can matter.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Joining {
    empty_disk: bool,
    /// Members that have connected or sent anything.
    present: Seats,
    /// Members that have given all that they had.
    answered: Seats,
    two_answered_at: Option<Micros>,
    responses: [Option<Response>; SEATS],
    /// The highest round that the member may have signed and forgotten, and since when it is known.
    floor: Option<(EpochRound, Micros)>,
    all_responded_at: Option<Micros>,
    prodded: bool,
}

impl Joining {
    /// How long a member whose disk is not in doubt, and reaches to `highest`, waits for the third.
    fn wait_for_third(&self, highest: EpochRound) -> Micros {
        if self.present.count() >= QUORUM {
            WARY_WAIT
        } else if highest <= (0, 1) || highest.1 > 1 && highest.1 % ROUNDS_PER_FORMAT <= 1 {
            FOUNDING_WAIT
        } else if self.empty_disk {
            WARY_WAIT
        } else {
            TRUSTING_WAIT
        }
    }
}

#[derive(Clone, PartialEq, Eq, Hash)]
pub struct Signing {
    me: usize,
    /// The last round that this member is known to have signed, proposals aside, and whether that
    /// block may be a vote.
    signed: EpochRound,
    has_voted: bool,
    /// Its last proposal that it holds.
    proposed: EpochRound,
    /// The last that it has logged while in doubt. What it hears of rounds up to there is no news.
    logged: EpochRound,
    /// Its last block of this run that is on disk.
    made: Option<EpochRound>,
    /// Whether its disk may lack a block that it signed.
    in_doubt: bool,
    unacknowledged: Unacknowledged,
    /// `None` once it has joined.
    joining: Option<Joining>,
}

impl Signing {
    /// For a member whose checkpoint is of the round `start`.
    pub fn new(me: usize, start: EpochRound, disk: Disk) -> Signing {
        Signing {
            me,
            signed: start,
            has_voted: !is_first(start.1 + 1),
            proposed: (0, 0),
            logged: (0, 0),
            made: None,
            in_doubt: disk.in_doubt,
            unacknowledged: Unacknowledged::new(me),
            joining: Some(Joining { empty_disk: disk.is_empty, ..Joining::default() }),
        }
    }

    /// Takes note of any member's block in the log.
    pub fn replayed(&mut self, epoch: u32, block: &Vertex) {
        self.unacknowledged.replayed(epoch, block);
        if block.id.author == self.me {
            self.hold(epoch, &block.id);
        }
    }

    /// This own block is in the log.
    fn hold(&mut self, epoch: u32, id: &BlockRef) {
        match id.role() {
            Role::Proposal => self.proposed = self.proposed.max((epoch, id.round)),
            role => self.note_signed((epoch, id.round), role == Role::Vote),
        }
    }

    fn note_signed(&mut self, at: EpochRound, may_be_vote: bool) {
        if at >= self.signed {
            self.has_voted = may_be_vote || (at == self.signed && self.has_voted);
            self.signed = at;
        }
    }

    /// Takes note of a round that an earlier run found itself to have signed.
    pub fn replayed_round(&mut self, at: EpochRound) {
        if at.0 > self.signed.0 {
            self.unacknowledged.supplant_all();
        }
        self.note_signed(at, true);
        self.logged = self.logged.max(at);
    }

    pub fn saw_sign_of(&mut self, seat: usize) {
        if let Some(joining) = &mut self.joining {
            joining.present = joining.present.with(seat);
        }
    }

    /// This member now has all that `seat` had (K1).
    pub fn heard_all_from(&mut self, seat: usize, mut response: Response) {
        let Some(joining) = &mut self.joining else { return };
        joining.answered = joining.answered.with(seat);
        // Any answer of this run covers all earlier runs, and the lowest is reached soonest.
        if let Some(earlier) = joining.responses[seat].take() {
            response.decided = response.decided.min(earlier.decided);
            if earlier.reached < response.reached {
                response.reached = earlier.reached;
                response.may_have_proposed = earlier.may_have_proposed;
            }
        }
        joining.responses[seat] = Some(response);
    }

    /// The seat has changed hands. What its last holder said counts no more, nor does any floor or
    /// wait that rests on that.
    pub fn forget(&mut self, seat: usize) {
        let Some(joining) = &mut self.joining else { return };
        if joining.responses[seat].take().is_some() {
            joining.answered = joining.answered.without(seat);
            (joining.two_answered_at, joining.floor, joining.all_responded_at) = (None, None, None);
        }
    }

    /// Another member has heard of `block`. If it is a twin of an own block on this disk, then
    /// a run from another disk has signed, and may have gone on signing.
    pub fn shared(&mut self, host: &mut impl Host, reached: Reached, epoch: u32, block: &Vertex) {
        let at = (epoch, block.id.round);
        if block.id.author != self.me || !reached.could_have_signed(at) {
            return self.unacknowledged.reveal(epoch, block.links[self.me]);
        }
        let at = (epoch, synced(&block.id));
        // A run from another disk may have voted where this disk has a twin.
        self.has_voted |=
            at == self.signed && matches!(block.id.role(), Role::Vote | Role::Proposal);
        if self.unacknowledged.shared(epoch, block) && self.logged < at && at <= self.signed {
            self.doubt_disk(host);
        }
    }

    /// Another member has given back this own block.
    pub fn fetched(&mut self, host: &mut impl Host, epoch: u32, id: &BlockRef) {
        self.found_own_block(host, (epoch, synced(id)));
        self.hold(epoch, id);
    }

    /// The group shows that this member has had a block of `at` on its disk.
    pub fn found_own_block(&mut self, host: &mut impl Host, at: EpochRound) {
        if at.0 > self.signed.0 {
            self.unacknowledged.supplant_all();
        }
        if at > self.signed {
            self.note_signed(at, true);
            self.doubt_disk(host);
        }
    }

    /// Marks the disk, since after another restart the blocks that are fetched now would make it
    /// look whole.
    pub fn doubt_disk(&mut self, host: &mut impl Host) {
        if self.joining.is_some() && !std::mem::replace(&mut self.in_doubt, true) {
            host.mark_disk(true);
        }
    }

    /// Takes each step that the responses and the time allow.
    pub fn advance(&mut self, host: &mut impl Host, reached: Reached) {
        self.try_to_join(host, reached);
        // If its operator now clears the mark, the same news must not set it again.
        let has_heard = self.joining.as_ref().is_some_and(|it| it.answered.count() >= 2);
        if self.in_doubt && has_heard && self.logged < self.signed {
            self.logged = self.signed;
            host.log_signed(self.signed);
        }
        // Once a block that is above all forgotten ones is on disk, they cannot matter.
        let is_above = self.joining.is_none() && self.made == Some(self.signed);
        if is_above && std::mem::take(&mut self.in_doubt) {
            host.mark_disk(false);
        }
    }

    /// K2: a block needs parents from two other members, one of whom has answered. So no block that
    /// this member has forgotten is more than one round above those two members' own.
    ///
    /// A recovery response counts only once this member has come as far, so a false one is as good as none.
    fn try_to_join(&mut self, host: &mut impl Host, reached: Reached) {
        let Some(joining) = &self.joining else { return };
        let (Reached { decided, highest, .. }, now) = (reached, host.now());
        let heard: Vec<_> =
            joining.responses.iter().flatten().filter_map(|it| it.yours.clone()).collect();
        let mut counted: Vec<_> = joining.responses.iter().flatten().collect();
        counted.retain(|response| response.decided <= decided && response.reached <= highest);
        counted.sort_unstable_by_key(|response| response.bound());
        let shown = counted.iter().filter_map(|response| response.yours.as_ref());
        let shown = shown.filter(|(epoch, it)| reached.could_have_signed((*epoch, it.id.round)));
        let shown = shown.map(|(epoch, block)| (*epoch, synced(&block.id))).max();
        let (second, all) = (counted.get(1).map(|it| it.bound()), counted.len() >= QUORUM);
        heard.iter().for_each(|(epoch, block)| self.shared(host, reached, *epoch, block));
        shown.into_iter().for_each(|at| self.found_own_block(host, at));
        self.release_unacknowledged(host, highest);

        let (Some(joining), Some((epoch, round))) = (&mut self.joining, second) else { return };
        let (_, since) = *joining.floor.get_or_insert(((epoch, round + 1), now));
        let until = match (self.in_doubt, all) {
            (true, true) => Some(*joining.all_responded_at.get_or_insert(now) + WARY_WAIT),
            (true, false) => None,
            (false, true) => Some(now),
            (false, false) => Some(since + joining.wait_for_third(highest)),
        };
        if decided.1 > self.floor(decided.0) || until.is_some_and(|until| host.is_due(until)) {
            self.joining = None;
        }
        // A quiet group would never pass the signing floor.
        if self.standing(reached) == Standing::BelowFloor
            && let Some(joining) = &mut self.joining
        {
            let prodded = std::mem::replace(&mut joining.prodded, true);
            host.ask_all(if prodded { now + PROD } else { now });
        }
    }

    /// K2: unacknowledged blocks are sent on the terms on which the signing floor is lifted. But any answer will do,
    /// since its recovery response may count only once its sender has released its own.
    fn release_unacknowledged(&mut self, host: &mut impl Host, highest: EpochRound) {
        let now = host.now();
        let Some(joining) = self.joining.as_mut().filter(|j| j.answered.count() >= 2) else {
            return;
        };
        let until = *joining.two_answered_at.get_or_insert(now) + joining.wait_for_third(highest);
        let all = joining.answered.count() >= QUORUM;
        if (all || (!self.in_doubt && host.is_due(until))) && self.unacknowledged.release() {
            // The request lists them, so whoever lacks one asks in return.
            host.ask_all(now);
        }
    }

    /// The first round of `epoch` that this member may sign.
    pub fn first_free(&self, epoch: u32) -> Option<Round> {
        let last = self.signed.max(self.proposed);
        let signed = if last.0 == epoch { last.1 } else { 0 };
        let is_asking = self.joining.as_ref().is_some_and(|joining| joining.floor.is_none());
        (last.0 <= epoch && !is_asking).then(|| signed.max(self.floor(epoch)) + 1)
    }

    fn follows_vote(&self, (epoch, round): EpochRound) -> bool {
        self.has_voted && self.signed == (epoch, round - 1)
    }

    /// Whether its block of `at` may be a proposal: its disk shows that there may be one.
    pub fn may_propose(&self, at: EpochRound) -> bool {
        self.follows_vote(at) && !self.may_have_proposed()
    }

    /// Whether an earlier run may have sent a proposal after the last round that it signed.
    pub fn may_have_proposed(&self) -> bool {
        self.has_voted && self.made != Some(self.signed)
    }

    /// Whether its block of `at` can only be a pass.
    pub fn must_pass(&self, at: EpochRound) -> bool {
        self.follows_vote(at) && self.may_have_proposed()
    }

    /// This member is about to sign `block`.
    pub fn sign(&mut self, epoch: u32, block: &Vertex) {
        let is_free = self.first_free(epoch).is_some_and(|first| first <= block.id.round);
        assert!(is_free, "round {} of epoch {epoch} may have been signed before", block.id.round);
        let (at, role) = ((epoch, block.id.round), block.id.role());
        assert_eq!(role == Role::Pass, self.must_pass(at), "only a pass replaces a proposal");
        assert!(role != Role::Proposal || self.may_propose(at), "a proposal follows a vote");
        self.hold(epoch, &block.id);
        self.unacknowledged.shared(epoch, block);
    }

    /// The block that it signed at `at` is on disk, and may be sent.
    pub fn synced(&mut self, at: EpochRound) {
        assert!(self.made < Some(at) && at <= self.signed, "blocks reach the disk in turn");
        self.made = Some(at);
    }

    /// This member signs only above this round. An epoch's first round needs no parents, so it may
    /// have signed that of an epoch which the two had not begun.
    ///
    /// The group may need its unacknowledged blocks, and two members that are behind put the signing floor below those.
    fn floor(&self, current: u32) -> Round {
        let Some(((epoch, round), _)) = self.joining.as_ref().and_then(|joining| joining.floor)
        else {
            return 0;
        };
        self.unacknowledged.highest_standing(current).max(if epoch == current { round } else { 1 })
    }

    pub fn standing(&self, reached: Reached) -> Standing {
        match self.joining {
            None => Standing::Joined,
            Some(_) if self.in_doubt && reached.quorum < self.floor(reached.decided.0) => {
                Standing::BelowFloor
            }
            Some(_) => Standing::Joining,
        }
    }

    /// Whether it cannot sign yet, for want of answers or because the group has not passed the signing floor.
    pub fn is_held(&self, epoch: u32, quorum: Round) -> bool {
        self.joining.as_ref().is_some_and(|joining| joining.floor.is_none())
            || quorum < self.floor(epoch)
    }

    pub fn has_joined(&self) -> bool {
        self.joining.is_none()
    }

    /// The members that have given all that they had.
    pub fn answered(&self) -> Seats {
        self.joining.as_ref().map_or(Seats::ALL, |joining| joining.answered)
    }

    pub fn is_in_doubt(&self) -> bool {
        self.in_doubt
    }

    /// Whether this is an own block that must be neither sent nor built on.
    pub fn hides(&self, epoch: u32, id: &BlockRef) -> bool {
        self.unacknowledged.contains(epoch, id)
    }
}
