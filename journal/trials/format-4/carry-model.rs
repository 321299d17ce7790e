//! An exhaustive check of how decided rounds become commits (between-sites.md, steps 4 and 5).
//! Run: rustc -O --edition 2021 carry-model.rs && ./carry-model
//!
//! Each of five rounds holds a seal, a cancel and a stream message. It may or may not be rolling,
//! hold an approval, end the epoch, or be followed by a checkpoint. Three words on another group's
//! header come in any rounds or never, and that group's liar may sign a false header or sign twice.
//! One member runs straight through. Another starts afresh from every checkpoint, and its own
//! round trips tell it the opposite of what the blocks say.

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    Sound, StreamsFirst, CarriesPastApproval, CarriesPastCheckpoint, GoesByOwnRoundTrip, OwnRequestsFirst,
    CancelWaitsOneRound, WordsOutliveCheckpoint, JoinsByHeight, CountsOneSignerTwice,
}
use Bug::*;

const ROUNDS: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Input { Seal(usize), Cancel(usize), Stream(usize), Joined { is_true: bool, signers: u8 } }
use Input::*;

#[derive(Clone, Copy, Debug, PartialEq)]
enum End { Plain, Approval, Handover, Checkpoint }

/// Signer 0 is the liar.
#[derive(Clone, Copy, Debug)]
struct Word { signer: u8, is_true: bool }

#[derive(Clone, Debug)]
struct Round { is_rolling: bool, end: End, words: Vec<Word> }

/// `held` is in the ledger, and so in a checkpoint. The rest is only in the replica's memory.
#[derive(Clone, Default)]
struct Member { held: Vec<(usize, usize)>, carried: Vec<usize>, words: Vec<Word> }

impl Member {
    fn commit(&mut self, at: usize, round: &Round, is_rolling: bool, bug: Bug) -> Vec<Input> {
        let mut streams = vec![Stream(at)];
        let mut heard = std::mem::take(&mut self.words);
        for word in &round.words {
            heard.push(*word);
            let same: Vec<_> = heard.iter().filter(|it| it.is_true == word.is_true || bug == JoinsByHeight).collect();
            let signers = same.iter().fold(0u8, |set, it| set | 1 << it.signer);
            if signers.count_ones() == 3 || (bug == CountsOneSignerTwice && same.len() == 3) {
                streams.push(Joined { is_true: same.iter().all(|it| it.is_true), signers });
            }
        }
        if round.end == End::Plain || (round.end == End::Checkpoint && bug == WordsOutliveCheckpoint) {
            self.words = round.words.clone();
        }
        let carries = is_rolling && match round.end {
            End::Plain => true,
            End::Approval | End::Handover => bug == CarriesPastApproval,
            End::Checkpoint => bug == CarriesPastCheckpoint,
        };
        let earlier = std::mem::take(&mut self.carried);
        let own = if carries { self.carried.push(at); vec![] } else { vec![at] };
        let seals = |rounds: &[usize]| rounds.iter().map(|it| Seal(*it)).collect::<Vec<_>>();
        // A cancel waits for the streams of the two rounds after its own.
        let wait = if bug == CancelWaitsOneRound { 1 } else { 2 };
        self.held.extend(earlier.iter().chain(&own).map(|it| (*it, it + wait)));
        let due: Vec<_> = self.held.iter().filter(|it| it.1 <= at).map(|it| Cancel(it.0)).collect();
        self.held.retain(|it| it.1 > at);
        match bug {
            StreamsFirst => [streams, seals(&earlier), due, seals(&own)].concat(),
            OwnRequestsFirst => [seals(&own), seals(&earlier), streams, due].concat(),
            _ => [seals(&earlier), streams, due, seals(&own)].concat(),
        }
    }
}

fn check(rounds: &[Round], bug: Bug) -> Result<bool, &'static str> {
    let (mut straight, mut restarted) = (Member::default(), Member::default());
    let mut ran: Vec<Input> = Vec::new();
    for (at, round) in rounds.iter().enumerate() {
        let commit = straight.commit(at, round, round.is_rolling, bug);
        if commit != restarted.commit(at, round, round.is_rolling != (bug == GoesByOwnRoundTrip), bug) {
            return Err("two members make different commits");
        }
        ran.extend(commit);
        if round.end == End::Checkpoint {
            restarted = Member { held: straight.held.clone(), ..Member::default() };
        }
        // A round's seal can be read once that round is fixed. The next epoch cannot run it.
        let owed = at + usize::from(round.end == End::Handover);
        if (0..owed).any(|it| ran.iter().filter(|input| **input == Seal(it)).count() != 1) {
            return Err("a seal that was read does not run just once");
        }
    }
    for (place, input) in ran.iter().enumerate() {
        let round_of = |it: &Input| if let Seal(r) | Cancel(r) | Stream(r) = it { *r } else { 0 };
        match *input {
            Seal(r) if ran[..place].iter().any(|it| round_of(it) > r) => return Err("a later input passes a seal"),
            // A liar that sees a word can have its cancel two rounds before the certificate.
            Cancel(r) if !ran[..place].contains(&Stream(r + 2)) => return Err("a cancel passes the claim that it saw"),
            Joined { is_true, signers } if !is_true || signers != 7 => return Err("a false certificate is joined"),
            _ => {}
        }
    }
    Ok(ran.iter().any(|it| matches!(it, Joined { .. })))
}

fn explore(bug: Bug) -> Result<String, String> {
    let (mut cases, mut joined) = (0u64, 0u64);
    let kinds = [End::Plain, End::Approval, End::Handover, End::Checkpoint];
    let word = |signer, is_true| Word { signer, is_true };
    // Each word lands in one of the first three rounds, or never.
    let words = [word(1, true), word(2, true), word(0, true), word(0, true), word(0, false)];
    for shape in 0..8usize.pow(ROUNDS as u32) {
        for places in 0..4usize.pow(5) {
            let round = |at: usize| Round {
                is_rolling: shape >> (3 * at) & 1 == 1,
                end: kinds[shape >> (3 * at + 1) & 3],
                words: (0..5).filter(|k| places >> (2 * k) & 3 == at + 1).map(|k| words[k]).collect(),
            };
            let rounds: Vec<_> = (0..ROUNDS).map(round).collect();
            let brief = || rounds.iter().map(|it| (it.is_rolling, it.end, it.words.len())).collect::<Vec<_>>();
            joined += u64::from(check(&rounds, bug).map_err(|fault| format!("{fault}: {:?}", brief()))?);
            cases += 1;
        }
    }
    assert!(joined > 0, "the rules must not pass by joining nothing");
    Ok(format!("no fault in {cases} cases, {joined} with a joined certificate"))
}

fn main() {
    let mut is_well = true;
    for bug in [
        StreamsFirst, CarriesPastApproval, CarriesPastCheckpoint, GoesByOwnRoundTrip, OwnRequestsFirst,
        CancelWaitsOneRound, WordsOutliveCheckpoint, JoinsByHeight, CountsOneSignerTwice, Sound,
    ] {
        let result = explore(bug);
        is_well &= result.is_ok() == (bug == Sound);
        println!("{:24} {}", format!("{bug:?}"), result.unwrap_or_else(|fault| fault));
    }
    assert!(is_well, "a planted bug was missed, or the sound rules failed");
}
