//! The commit rule (G2): two message delays with three of four members.
//!
//! A block of round r+1 *votes* in a slot of round r by linking to one of its blocks, if their
//! [roles](super::Role) allow. A block of
//! round r+2 holds an *opinion* on the slot, which follows from its parents' votes. The rule is safe
//! because three votes for a block force every opinion to be that block.

use std::collections::BTreeSet;
use std::ops::Range;

use super::graph::{BlockRef, Dag, Round, Seats, Vertex};
use harbourline_types::{QUORUM, SEATS};
use smallvec::SmallVec;

/// At most one for each seat.
type Few<T> = SmallVec<[T; SEATS]>;

/// A slot's anchor is at least this many rounds after it.
const ANCHOR_GAP: Round = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Outcome {
    Commit(BlockRef),
    Skip,
}

/// The fate of every slot of one round.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RoundDecision {
    /// The committed blocks, in slot order.
    pub committed: Vec<BlockRef>,
    /// Holders whose slots did not commit directly. This depends on the view, so it may steer
    /// local policy but never the order.
    pub slow: Seats,
}

/// Decides `round` if the DAG allows it, given that `holders` have a slot in it and in all later
/// rounds.
pub fn decide_round<B: AsRef<Vertex>>(
    dag: &Dag<B>,
    round: Round,
    holders: Seats,
) -> Option<RoundDecision> {
    if dag.authors(round + 1).count() < QUORUM {
        return None;
    }
    // Later rounds never change an outcome, so a long backlog is looked into only as far as needed.
    let mut span = 1;
    loop {
        let end = dag.highest_round().min(round + span);
        let decision = decide_from(dag, round..end, holders);
        if decision.is_some() || end == dag.highest_round() {
            return decision;
        }
        span *= 8;
    }
}

/// Decides the first of `rounds`, with anchors among the rest.
fn decide_from<B: AsRef<Vertex>>(
    dag: &Dag<B>,
    rounds: Range<Round>,
    holders: Seats,
) -> Option<RoundDecision> {
    let round = rounds.start;
    // Every slot from the last round down, so that anchors are decided first.
    let mut later = SmallVec::<[(Round, Option<Outcome>); 3 * SEATS]>::new();
    for slot_round in rounds.rev() {
        for author in slot_order(slot_round, holders).rev() {
            let outcome = direct(dag, slot_round, author).or_else(|| {
                let anchor = anchor(&later, slot_round)?;
                indirect(dag, anchor, slot_round, author)
            });
            later.push((slot_round, outcome));
        }
    }
    let mut decision = RoundDecision { committed: Vec::new(), slow: Seats::NONE };
    for (author, (_, outcome)) in slot_order(round, holders).zip(later.iter().rev()) {
        if let Outcome::Commit(block) = (*outcome)? {
            decision.committed.push(block);
        }
        if direct_commit(dag, round, author).is_none() {
            decision.slow = decision.slow.with(author);
        }
    }
    Some(decision)
}

/// What `round` commits if one more honest member foresees the same as the author of `vote` (J3).
///
/// Two honest votes for a block force every opinion. Two honest opinions of Skip fix a skip, since
/// every anchor has one of them under it. Two votes that leave out a slot fix nothing.
pub fn foresee<B: AsRef<Vertex>>(
    dag: &Dag<B>,
    vote: &Vertex,
    round: Round,
    holders: Seats,
) -> Option<Vec<BlockRef>> {
    let slots = slot_order(round, holders);
    match vote.id.round.checked_sub(round)? {
        1 => slots.map(|author| vote.vote(author)).collect(),
        2 if vote.id.role().votes() => {
            let rest = slots.filter(|author| opinion_of(dag, vote, *author) != Some(Outcome::Skip));
            rest.map(|author| direct_commit(dag, round, author)).collect()
        }
        _ => None,
    }
}

/// The order of slots rotates, so that no member is always first or always the anchor.
fn slot_order(round: Round, holders: Seats) -> impl DoubleEndedIterator<Item = usize> {
    let first = (round % SEATS as Round) as usize;
    (0..SEATS).map(move |i| (first + i) % SEATS).filter(move |&seat| holders.contains(seat))
}

/// The first slot far enough after `round` that is not skipped, if it is committed.
fn anchor(later: &[(Round, Option<Outcome>)], round: Round) -> Option<BlockRef> {
    let candidates = later.iter().rev().filter(|(slot_round, _)| *slot_round >= round + ANCHOR_GAP);
    match candidates
        .map(|(_, outcome)| *outcome)
        .find(|outcome| *outcome != Some(Outcome::Skip))??
    {
        Outcome::Commit(block) => Some(block),
        Outcome::Skip => None,
    }
}

fn direct<B: AsRef<Vertex>>(dag: &Dag<B>, round: Round, author: usize) -> Option<Outcome> {
    if let Some(block) = direct_commit(dag, round, author) {
        return Some(Outcome::Commit(block));
    }
    // A block that does not vote may have an honest twin, with another opinion.
    let voters = dag.round(round + 2).filter(|block| block.id.role().votes());
    let skipping = voters.filter(|block| opinion_of(dag, block, author) == Some(Outcome::Skip));
    (count_authors(skipping) >= QUORUM).then_some(Outcome::Skip)
}

fn direct_commit<B: AsRef<Vertex>>(dag: &Dag<B>, round: Round, author: usize) -> Option<BlockRef> {
    dag.slot(round, author).map(|block| block.as_ref().id).find(|&id| {
        count_authors(dag.round(round + 1).filter(|voter| voter.vote(author) == Some(id))) >= QUORUM
    })
}

fn count_authors<'a>(blocks: impl Iterator<Item = &'a Vertex>) -> usize {
    blocks.map(|block| block.id.author).collect::<Seats>().count()
}

/// Skip if any round r+2 block under the anchor says so; otherwise the first opinion among them.
fn indirect<B: AsRef<Vertex>>(
    dag: &Dag<B>,
    anchor: BlockRef,
    round: Round,
    author: usize,
) -> Option<Outcome> {
    let mut layer = BTreeSet::from([anchor]);
    for _ in round + 2..anchor.round {
        layer = layer.iter().filter_map(|id| dag.vertex(id)).flat_map(Vertex::parents).collect();
    }
    let opinions: Vec<_> =
        layer.iter().filter_map(|id| opinion_of(dag, dag.vertex(id)?, author)).collect();
    match opinions.first() {
        Some(&first) if !opinions.contains(&Outcome::Skip) => Some(first),
        _ => Some(Outcome::Skip),
    }
}

fn opinion_of<B: AsRef<Vertex>>(dag: &Dag<B>, block: &Vertex, author: usize) -> Option<Outcome> {
    if !block.parents().any(|parent| parent.role().votes()) {
        return Some(Outcome::Skip);
    }
    let parents: Few<_> = block.parents().filter_map(|id| dag.vertex(&id)).collect();
    opinion(&parents, author)
}

/// The opinion on `author`'s slot of a block with these parents. `None` is an abstention: the
/// parents show that `author` equivocated, but do not include all three other members.
pub(super) fn opinion(parents: &[&Vertex], author: usize) -> Option<Outcome> {
    let votes: Few<_> = parents.iter().filter_map(|parent| parent.vote(author)).collect();
    if votes.is_empty() || parents.len() - votes.len() >= QUORUM {
        return Some(Outcome::Skip);
    }
    if votes.iter().all(|vote| *vote == votes[0]) {
        return Some(Outcome::Commit(votes[0]));
    }
    // `author` is the one liar, so the other three votes are honest and settle the matter.
    let honest: Vec<_> =
        parents.iter().filter(|p| p.id.author != author).map(|p| p.vote(author)).collect();
    if honest.len() < QUORUM {
        return None;
    }
    let backed = votes
        .into_iter()
        .find(|&block| honest.iter().filter(|&&vote| vote == Some(block)).count() >= 2);
    Some(backed.map_or(Outcome::Skip, Outcome::Commit))
}

/// Whether a block with these parents would abstain on some slot. An honest member waits for more
/// parents instead, which come because the liar is not among those it needs.
pub fn unresolved_conflict(parents: &[&Vertex]) -> bool {
    (0..SEATS).any(|author| opinion(parents, author).is_none())
}
