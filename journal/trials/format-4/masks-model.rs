//! Exhaustive checks of masked parts (between-sites.md, step 3) and of words (step 4).
//! Run: rustc -O --edition 2021 masks-model.rs && ./masks-model
//!
//! VOTES: seats 0 to 2 are honest. Seat 3 lies, and has two blocks in each round. Every block of
//! rounds 2 and 3 takes every legal set of parents. Later rounds and anchors are free. The liar sees
//! the round 3 blocks of some honest members. Whatever it can then read or certify must be fixed:
//! the same in every DAG that has those blocks.
//!
//! SHARES: the masks themselves, with a toy hash. The liar says any two words, and a reader has any
//! subset of all words.
use std::collections::HashMap;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    Sound,
    // VOTES
    NoMask, MaskNamesOnlyRound, MaskNamesOnlySealsBlock, PartialVoteCounts, EarlierRoundOpen,
    VoidNotInContext, OutsiderChecksNothing, BothCheckOneHalf, PastEpochEnd, TwoWordsCertify,
    // SHARES
    NoCheck, LoneCheckCounts, LoneMaskedPartCounts, FirstWordOnly, AllPiecesGiven,
}
use Bug::*;

// ---------------------------------------------------------------- VOTES

const LIAR: usize = 3;
/// For each seat: 0 is no vote, and 1 or 2 names a block. Only the liar has a block 2.
type Votes = [u8; 4];
/// A set of outcomes of one slot. Bit 0 is Skip, and bits 1 and 2 are its blocks.
type Outcomes = u8;

fn parent_sets() -> Vec<Votes> {
    let all = (0..24u8).map(|n| [n & 1, n >> 1 & 1, n >> 2 & 1, n >> 3]);
    all.filter(|set| set.iter().filter(|it| **it > 0).count() >= 3).collect()
}

/// Rule G2. `said` is each parent's vote in the slot of `author`. `None` is an abstention.
fn opinion(said: [Option<u8>; 4], author: usize) -> Option<u8> {
    let count = |vote: u8| said.iter().filter(|it| **it == Some(vote)).count();
    match (count(0), count(1), count(2)) {
        (3.., ..) | (_, 0, 0) => Some(0),
        (_, _, 0) => Some(1),
        (_, 0, _) => Some(2),
        _ => {
            let others: Option<Vec<u8>> = (0..4).filter(|s| *s != author).map(|s| said[s]).collect();
            let others = others?;
            Some((1..=2).find(|b| others.iter().filter(|it| *it == b).count() >= 2).unwrap_or(0))
        }
    }
}

/// What can become of a slot with these honest votes, whatever the liar and later rounds do.
fn outcomes_after_votes(honest: [u8; 3], author: usize) -> Outcomes {
    let mut all = 0;
    for parents in parent_sets() {
        for lie in 0..=if author == LIAR { 2 } else { 1 } {
            let said = [0, 1, 2, 3].map(|s| (parents[s] > 0).then(|| *honest.get(s).unwrap_or(&lie)));
            all |= opinion(said, author).map_or(0, |it| 1 << it);
        }
    }
    all
}

/// The same given the honest opinions, and the set of those that the liar's block could hold.
/// An anchor has three or four of these blocks under it, and one Skip among them decides.
fn outcomes_after_opinions(honest: [u8; 3], lies: Outcomes) -> Outcomes {
    let decide = |under: Outcomes| if under & 1 == 1 { 1 } else { under };
    let mut all = decide(honest.iter().fold(0, |set, it| set | 1 << it));
    for left_out in 0..4 {
        let rest = (0..3).filter(|s| *s != left_out).fold(0, |set, s| set | 1 << honest[s]);
        all |= decide(rest);
        (0..3).filter(|lie| lies >> lie & 1 == 1).for_each(|lie| all |= decide(rest | 1 << lie));
    }
    all
}

#[derive(Clone, Copy, Debug)]
struct Setting {
    /// The member with no slot, or 4.
    slotless: usize,
    /// Whose block of round 2 has the seal. For the liar it is block 1.
    carrier: usize,
    /// The half of that block which has a forged input.
    forged: Option<usize>,
    round_1_ends_epoch: bool,
}

impl Setting {
    fn holders(&self) -> impl Iterator<Item = usize> + '_ { (0..4).filter(|s| *s != self.slotless) }

    /// Whether `me` knows the liar's block to be void when it votes.
    fn finds_void(&self, me: usize, bug: Bug) -> bool {
        let half = self.holders().filter(|s| *s != LIAR).take(2).position(|s| s == me);
        self.forged.is_some_and(|forged| match half {
            Some(_) if bug == BothCheckOneHalf => forged == 0,
            Some(half) => half == forged,
            None => bug != OutsiderChecksNothing,
        })
    }
}

/// What an honest member adds to its vote: the context of its masks, and whether the seal is among its parts.
#[derive(Clone, Copy, PartialEq)]
struct Given { context: (Votes, bool), has_seal: bool }

fn give(at: &Setting, me: usize, votes: Votes, round_1_decided: bool, bug: Bug) -> Option<Given> {
    let mut slots = [0; 4];
    at.holders().for_each(|s| slots[s] = votes[s]);
    let is_whole = at.holders().all(|s| votes[s] > 0) || bug == PartialVoteCounts;
    let is_next = (round_1_decided || bug == EarlierRoundOpen) && (!at.round_1_ends_epoch || bug == PastEpochEnd);
    let is_void = votes[LIAR] == 1 && at.finds_void(me, bug);
    let has_seal = slots[at.carrier] == 1 && !(at.carrier == LIAR && is_void);
    let context = match bug {
        MaskNamesOnlyRound => ([0; 4], is_void),
        MaskNamesOnlySealsBlock => ([slots[at.carrier]; 4], is_void),
        VoidNotInContext => (slots, false),
        _ => (slots, is_void),
    };
    (is_whole && is_next).then_some(Given { context, has_seal })
}

/// The number of DAGs, and of the liar's views in which it can read the seal or certify the round.
fn check_votes(at: Setting, bug: Bug) -> Result<(u64, usize), String> {
    let sets = parent_sets();
    let n = sets.len();
    let digits = |code: usize, k: u32| code / n.pow(k) % n;
    let after_votes: Vec<[Outcomes; 4]> =
        (0..27u8).map(|v| [0, 1, 2, 3].map(|a| outcomes_after_votes([v % 3, v / 3 % 3, v / 9], a))).collect();
    let mut fixed = HashMap::<(u8, [u8; 8]), [Outcomes; 8]>::new();
    let mut dags = 0;
    // Round 2: the three honest blocks, then the liar's two.
    for code in 0..n.pow(5) {
        let second = [0, 1, 2, 3, 4].map(|k| sets[digits(code, k)]);
        let parent = |set: &Votes, s: usize| (set[s] > 0).then(|| second[s + set[s] as usize - 1]);
        // For each set of parents in round 3: its opinions of round 1, and whether it shows that round decided.
        let opinions: Vec<[Option<u8>; 4]> = (sets.iter())
            .map(|set| [0, 1, 2, 3].map(|a| opinion([0, 1, 2, 3].map(|s| parent(set, s).map(|p| p[a])), a)))
            .collect();
        let is_decided = |set: &Votes| {
            let votes = |a: usize, b: u8| (0..4).filter(|s| parent(set, *s).is_some_and(|p| p[a] == b)).count();
            at.holders().all(|a| votes(a, 1) >= 3 || votes(a, 2) >= 3)
        };
        let given: Vec<[Option<Given>; 3]> =
            sets.iter().map(|set| [0, 1, 2].map(|me| give(&at, me, *set, is_decided(set), bug))).collect();
        let lies = [0, 1, 2, 3].map(|a| opinions.iter().filter_map(|it| it[a]).fold(0, |set, it| set | 1 << it));
        for third in (0..n.pow(3)).map(|code| [0, 1, 2].map(|k| digits(code, k))) {
            if third.iter().any(|t| opinions[*t].contains(&None)) { continue }
            dags += 1;
            for seen in 1..8u8 {
                let said = || (0..3).filter(move |me| seen >> me & 1 == 1).filter_map(|me| given[third[me]][me]);
                let matching = |one: Given| said().filter(|it| it.context == one.context).count();
                // One member gives two of the three pieces of the liar's mask, and any two give all.
                let reads = said().any(|it| it.has_seal && (bug == NoMask || matching(it) >= 2));
                // A header is signed under the same conditions. The liar adds its own word.
                let certifies = said().any(|it| matching(it) + 1 >= if bug == TwoWordsCertify { 2 } else { 3 });
                if !reads && !certifies { continue }
                // The view: those blocks, and the round 2 blocks under them.
                let mut view = [u8::MAX; 8];
                for me in (0..3).filter(|me| seen >> me & 1 == 1) {
                    view[me] = third[me] as u8;
                    for s in (0..4).filter(|s| sets[third[me]][*s] > 0) {
                        let k = s + sets[third[me]][s] as usize - 1;
                        view[3 + k] = digits(code, k as u32) as u8;
                    }
                }
                let all = fixed.entry((seen, view)).or_default();
                for a in at.holders() {
                    all[a] |= outcomes_after_opinions(third.map(|t| opinions[t][a].unwrap()), lies[a]);
                    let votes = third.map(|t| sets[t][a] as usize);
                    all[4 + a] |= after_votes[votes[0] + 3 * votes[1] + 9 * votes[2]][a];
                }
                let is_void = at.carrier == LIAR && at.forged.is_some();
                let what = if reads { "reads the seal" } else { "certifies round 2" };
                let fault = match all.iter().position(|set| set.count_ones() > 1) {
                    Some(slot) => format!("{what} while seat {}'s slot in round {} is open", slot % 4, 1 + slot / 4),
                    None if reads && (is_void || at.round_1_ends_epoch || all[4 + at.carrier] != 2) => {
                        "reads a seal that never runs".into()
                    }
                    None => continue,
                };
                let votes: Vec<_> = (0..3).filter(|me| seen >> me & 1 == 1).map(|me| (me, sets[third[me]])).collect();
                return Err(format!("the liar {fault}; it has seen the votes {votes:?}; {at:?}"));
            }
        }
    }
    Ok((dags, fixed.len()))
}

fn votes(bug: Bug) -> Result<String, String> {
    let (mut dags, mut views) = (0, 0);
    let plain = Setting { slotless: 4, carrier: 0, forged: None, round_1_ends_epoch: false };
    let cases = [(0, None), (LIAR, None), (LIAR, Some(0)), (LIAR, Some(1))];
    let mut all = vec![Setting { round_1_ends_epoch: true, ..plain }];
    for slotless in [2, 4, LIAR] {
        let cases = cases.iter().filter(|it| it.0 != slotless);
        all.extend(cases.map(|&(carrier, forged)| Setting { slotless, carrier, forged, ..plain }));
    }
    for at in &all {
        let found = check_votes(*at, bug)?;
        assert!(found.1 > 0 || at.round_1_ends_epoch, "the rule must not pass by giving nothing");
        (dags, views) = (dags + found.0, views + found.1);
    }
    Ok(format!("no fault in {} settings, {dags} DAGs, {views} views", all.len()))
}

// ---------------------------------------------------------------- SHARES

fn hash(items: &[u64]) -> u64 {
    items.iter().fold(0x243f_6a88_85a3_08d3, |h: u64, it| {
        let x = (h ^ it).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (x ^ x >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9).rotate_left(23)
    })
}

/// One holder's word for one lock, one context and one seal. The lock's holders are 0 to 2 here.
#[derive(Clone, Copy, PartialEq)]
struct Word { by: usize, pieces: [Option<u64>; 3], check: u64, masked: u64 }

const PART: u64 = 77;
fn true_pieces() -> [u64; 3] { [0, 1, 2].map(|k| hash(&[1, k])) }
fn check_of(pieces: [u64; 3]) -> u64 { hash(&[2, hash(&pieces)]) }
fn pad_of(pieces: [u64; 3]) -> u64 { hash(&[3, hash(&pieces)]) }

fn true_word(by: usize, bug: Bug) -> Word {
    let all = true_pieces();
    let pieces = [0, 1, 2].map(|k| (k != by || bug == AllPiecesGiven).then_some(all[k]));
    Word { by, pieces, check: check_of(all), masked: PART ^ pad_of(all) }
}

/// Every part that a reader of `words` might accept.
fn open(words: &[Word], bug: Bug) -> Vec<u64> {
    let is_first = |at: &usize| words[..*at].iter().all(|it| it.by != words[*at].by);
    let words: Vec<Word> = (0..words.len()).filter(|at| bug != FirstWordOnly || is_first(at)).map(|at| words[at]).collect();
    let seconded = |field: fn(&Word) -> u64, lone: bool| -> Vec<u64> {
        let agreed = |one: &&Word| lone || words.iter().any(|it| it.by != one.by && field(it) == field(one));
        words.iter().filter(agreed).map(field).collect()
    };
    let checks = seconded(|it| it.check, bug == LoneCheckCounts);
    let masked = seconded(|it| it.masked, bug == LoneMaskedPartCounts);
    let given = |k: usize| words.iter().filter_map(move |it| it.pieces[k]);
    let tries = given(0).flat_map(|a| given(1).flat_map(move |b| given(2).map(move |c| [a, b, c])));
    let keys = tries.filter(|it| bug == NoCheck || checks.contains(&check_of(*it)));
    keys.flat_map(|key| masked.iter().map(move |it| it ^ pad_of(key))).collect()
}

fn shares(bug: Bug) -> Result<String, String> {
    let [a, b, c] = true_pieces();
    let honest = [true_word(0, bug), true_word(1, bug)];
    // The member that lacks this lock must learn nothing from one honest word.
    if honest[0].pieces.iter().all(Option::is_some) { return Err("one word lifts the mask".into()) }
    let mut lies = Vec::new();
    for (first, second) in [(a, b), (!a, b), (a, !b), (!a, !b)] {
        for told in [[a, b, c], [first, second, c], [first, b, c], [a, second, c], [0; 3]] {
            for masked in [PART ^ pad_of([a, b, c]), 5 ^ pad_of(told), 6] {
                lies.push(Word { by: 2, pieces: [Some(first), Some(second), None], check: check_of(told), masked });
            }
        }
    }
    let mut cases = 0;
    for (one, two) in lies.iter().flat_map(|one| lies.iter().map(move |two| (*one, *two))) {
        let all = [one, two, honest[0], honest[1]];
        let read = |set: usize| open(&(0..4).filter(|k| set >> k & 1 == 1).map(|k| all[k]).collect::<Vec<_>>(), bug);
        for set in 0..16 {
            cases += 1;
            let parts = read(set);
            if parts.iter().any(|part| *part != PART) { return Err("a reader accepts a false part".into()) }
            if parts.is_empty() && set >> 2 == 3 { return Err("two honest words do not open it".into()) }
            if !parts.is_empty() && (0..4).any(|k| read(set | 1 << k).is_empty()) {
                return Err("one more block takes a part away".into());
            }
        }
    }
    Ok(format!("no fault in {cases} cases"))
}

fn main() {
    let mut is_well = true;
    let mut report = |name: &str, bug: Bug, result: Result<String, String>| {
        is_well &= result.is_ok() == (bug == Sound);
        println!("{name} {:24} {}", format!("{bug:?}"), result.unwrap_or_else(|fault| fault));
    };
    for bug in [Sound, NoCheck, LoneCheckCounts, LoneMaskedPartCounts, FirstWordOnly, AllPiecesGiven] {
        report("shares", bug, shares(bug));
    }
    for bug in [
        NoMask, MaskNamesOnlyRound, MaskNamesOnlySealsBlock, PartialVoteCounts, EarlierRoundOpen, VoidNotInContext,
        OutsiderChecksNothing, BothCheckOneHalf, PastEpochEnd, TwoWordsCertify, Sound,
    ] {
        report("votes ", bug, votes(bug));
    }
    assert!(is_well, "a planted bug was missed, or the sound rules failed");
}
