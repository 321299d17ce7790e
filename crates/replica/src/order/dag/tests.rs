use harbourline_types::{Digest, SEATS};
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::rule::{Outcome, opinion};
use super::*;

fn id(round: Round, author: usize, twin: u8) -> BlockRef {
    BlockRef { round, author, digest: Digest([twin; 32]) }
}

fn vertex(id: BlockRef, links: impl IntoIterator<Item = BlockRef>) -> Vertex {
    let mut vertex = Vertex { id, links: [None; SEATS] };
    for link in links {
        vertex.links[link.author] = Some(link);
    }
    vertex
}

/// Round 1 is full. Each later round lists, for each author, the seats of its parents; "" is no block.
fn build(rounds: &[[&str; SEATS]]) -> Dag<Vertex> {
    let mut dag = Dag::default();
    (0..SEATS).for_each(|author| dag.insert(vertex(id(1, author, 0), [])));
    for (round, blocks) in (2..).zip(rounds) {
        for (author, parents) in
            blocks.iter().enumerate().filter(|(_, parents)| !parents.is_empty())
        {
            let links = parents.bytes().map(|seat| id(round - 1, usize::from(seat - b'0'), 0));
            dag.insert(vertex(id(round, author, 0), links));
        }
    }
    dag
}

fn committed_authors(dag: &Dag<Vertex>, holders: Seats) -> Option<Vec<usize>> {
    Some(decide_round(dag, 1, holders)?.committed.iter().map(|id| id.author).collect())
}

const FULL: [&str; 4] = ["0123"; 4];
const WITHOUT_3: [&str; 4] = ["012", "012", "012", ""];

#[test]
fn three_votes_commit_a_round() {
    assert_eq!(committed_authors(&build(&[["0123", "0123", "", ""]]), Seats::ALL), None);
    assert_eq!(
        committed_authors(&build(&[["0123", "0123", "0123", ""]]), Seats::ALL),
        Some(vec![1, 2, 3, 0])
    );
}

#[test]
fn a_silent_holder_is_skipped_one_round_later() {
    assert_eq!(committed_authors(&build(&[WITHOUT_3]), Seats::ALL), None);
    assert_eq!(committed_authors(&build(&[WITHOUT_3; 2]), Seats::ALL), Some(vec![1, 2, 0]));
}

#[test]
fn a_silent_member_without_a_slot_costs_nothing() {
    assert_eq!(committed_authors(&build(&[WITHOUT_3]), Seats::ALL.without(3)), Some(vec![1, 2, 0]));
}

#[test]
fn a_half_supported_slot_waits_for_its_anchor() {
    let half = ["0123", "012", "012", "0123"];
    assert_eq!(committed_authors(&build(&[half, FULL, FULL]), Seats::ALL), None);
    let decision = decide_round(&build(&[half, FULL, FULL, FULL]), 1, Seats::ALL).unwrap();
    assert_eq!((decision.committed.len(), decision.slow), (4, Seats::NONE.with(3)));
}

#[test]
fn one_skip_opinion_under_the_anchor_skips() {
    // Only seat 2's block of round 3 has the three parents that did not vote.
    let rounds = [["012", "012", "012", "0123"], ["013", "123", "012", "013"], FULL, FULL];
    assert_eq!(committed_authors(&build(&rounds), Seats::ALL), Some(vec![1, 2, 0]));
}

/// All three lose their proposals of round 3, and their passes have other parents.
#[test]
fn g3_j3_a_skip_rests_on_no_proposal() {
    let mut dag = build(&[["012", "012", "012", "0123"]]);
    let third =
        |author, role: Role| BlockRef { digest: role.onto(Digest::ZERO), ..id(3, author, 0) };
    for author in 0..3 {
        let proposal = vertex(third(author, Role::Proposal), [0, 1, 2].map(|seat| id(2, seat, 0)));
        assert_eq!(foresee(&dag, &proposal, 1, Seats::ALL), None);
        dag.insert(proposal);
    }
    assert_eq!(committed_authors(&dag, Seats::ALL), None);
    let mut parents = [0, 1, 3].map(|seat| id(2, seat, 0));
    for round in 3..8 {
        let own = |seat| if round == 3 { third(seat, Role::Pass) } else { id(round, seat, 0) };
        (0..3).for_each(|seat| dag.insert(vertex(own(seat), parents)));
        parents = [0, 1, 2].map(own);
    }
    assert_eq!(committed_authors(&dag, Seats::ALL), Some(vec![1, 2, 3, 0]));
}

#[test]
fn a_late_block_is_ordered_once_as_an_ancestor() {
    let mut dag = build(&[WITHOUT_3]);
    dag.insert(vertex(id(3, 0, 0), [id(2, 0, 0), id(2, 1, 0), id(2, 2, 0), id(1, 3, 0)]));
    let mut frontier = Frontier { decided: 2, ordered: [2, 2, 2, 0] };
    assert_eq!(frontier.advance(&dag, &[id(3, 0, 0)], |_| 0), [id(1, 3, 0), id(3, 0, 0)]);
    assert!(frontier.is_settled(&id(1, 3, 7)));
}

/// Every way that four members can vote in slot (1, 0) when one of them lies, and every set of
/// parents that a round 3 block can then pick.
#[test]
fn three_votes_force_every_opinion() {
    let mut checked = 0;
    for liar in 0..SEATS {
        let blocks = if liar == 0 { 3 } else { 1 };
        let options: Vec<_> =
            [None].into_iter().chain((0..blocks).map(|twin| Some(id(1, 0, twin)))).collect();
        let n = options.len();
        for code in 0..n.pow(4) {
            // The liar's digit is the vote that it shows to the round 3 block. To a committer it
            // shows whichever vote completes a quorum.
            let votes: Vec<_> = (0..4).map(|seat| options[code / n.pow(seat) % n]).collect();
            let voters: Vec<_> =
                (0..SEATS).map(|seat| vertex(id(2, seat, 0), votes[seat])).collect();
            let honest_votes =
                |block| (0..SEATS).filter(|&s| s != liar && votes[s] == Some(block)).count();
            for left_out in 0..=SEATS {
                let parents: Vec<_> =
                    voters.iter().filter(|voter| voter.id.author != left_out).collect();
                let held = opinion(&parents, 0);
                assert!(held.is_some() || (liar == 0 && left_out != liar && left_out < SEATS));
                for &block in options.iter().flatten().filter(|&&block| honest_votes(block) >= 2) {
                    assert!(
                        held.is_none_or(|held| held == Outcome::Commit(block)),
                        "{liar} {votes:?}"
                    );
                    checked += 1;
                }
            }
        }
    }
    assert!(checked > 500);
}

/// A DAG in which parents are picked at random and one member signs up to three blocks a round.
fn random_dag(rng: &mut ChaCha8Rng, rounds: Round) -> Dag<Vertex> {
    let liar = rng.random_range(0..SEATS);
    let drop_one = rng.random_range(0.1..1.0);
    let mut dag = Dag::<Vertex>::default();
    for round in 1..=rounds {
        for author in 0..SEATS {
            for twin in 0..if author == liar { rng.random_range(0..4) } else { 1 } {
                let parents = loop {
                    let mut parents: Vec<_> =
                        (0..SEATS).filter_map(|a| dag.slot(round - 1, a).choose(rng)).collect();
                    if parents.len() == SEATS && rng.random_bool(drop_one) {
                        parents.remove(rng.random_range(0..SEATS));
                    }
                    if author == liar || !unresolved_conflict(&parents) {
                        break parents;
                    }
                };
                dag.insert(vertex(id(round, author, twin), parents.iter().map(|parent| parent.id)));
            }
        }
    }
    dag
}

/// The order seen by a member that receives the blocks of `full` in a random causal order.
fn observe(full: &Dag<Vertex>, holders: Seats, rng: &mut ChaCha8Rng) -> Vec<Vec<BlockRef>> {
    let mut waiting: Vec<_> = full.since(0).collect();
    let (mut view, mut frontier, mut order) =
        (Dag::<Vertex>::default(), Frontier::default(), Vec::new());
    loop {
        let ready = |&i: &usize| waiting[i].parents().all(|parent| view.get(&parent).is_some());
        let Some(next) = (0..waiting.len()).filter(ready).choose(rng) else { return order };
        view.insert(waiting.swap_remove(next).clone());
        while let Some(decision) = decide_round(&view, frontier.decided + 1, holders) {
            order.push(frontier.advance(&view, &decision.committed, |_| 0));
        }
    }
}

#[test]
fn all_views_of_random_dags_agree() {
    let seeds = std::env::var("HARBOURLINE_DAGS").map_or(1_500, |n| n.parse().unwrap());
    let mut decided = 0;
    for seed in 0..seeds {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let dag = random_dag(rng, 12);
        let holders = Seats::ALL.without(rng.random_range(0..=SEATS));
        let first = observe(&dag, holders, rng);
        for _ in 0..2 {
            assert_eq!(observe(&dag, holders, rng), first, "seed {seed}");
        }
        decided += first.len() as u64;
    }
    assert!(decided > 3 * seeds, "only {decided} rounds were decided");
}
