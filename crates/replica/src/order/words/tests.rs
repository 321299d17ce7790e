//! Tries every placing of true and false words in three commits, with a checkpoint after any.

use harbourline_types::fixture::{self, Succession};
use harbourline_types::{CertifiedCommit, Digest, Extract, GroupId, Record, Rules, Verifier, Word};

use super::*;

const COMMITS: usize = 3;

fn word(commit: &CertifiedCommit, seat: usize, indices: &[u32]) -> Word {
    let SignedHeader { header, signatures, lineage } = (*commit.stored.header).clone();
    let (by, signature) = signatures[seat];
    let body = (!indices.is_empty()).then(|| commit.extract(indices));
    let body = body.map(|Extract { records, proof, .. }| WordBody { records, proof });
    Word { header, lineage, by, signature, claim: 0, body }
}

/// A group that has replaced seat 2 by the key of that `generation`, and its commit at that `time`.
fn commit(verifier: &Verifier, generation: u16, time: u64) -> CertifiedCommit {
    let mut group = Succession::new(verifier.genesis(), GroupId(1));
    group.replace(Seat(2), generation);
    group.certify(
        (7, time),
        Digest::ZERO,
        &[Record::Gone(Vec::new()), Record::Rules(Rules::NEWEST)],
    )
}

fn verifier() -> Verifier {
    Verifier::new(fixture::small_network(2, 1, 1).0)
}

/// The extracts of each commit. A member that `restarts` does so from the checkpoint.
fn run(commits: &[Vec<(Seat, Input)>], checkpoint: usize, restarts: bool) -> Vec<Vec<Extract>> {
    let mut words = Words::default();
    let extracts = |(at, mut inputs): (usize, Vec<_>)| {
        words.join(&mut inputs, at == checkpoint);
        if restarts && at == checkpoint {
            words = Words::default();
        }
        let extract = |(_, input)| if let Input::Stream(it) = input { Some(it) } else { None };
        inputs.into_iter().filter_map(extract).collect()
    };
    commits.iter().cloned().enumerate().map(extracts).collect()
}

#[test]
fn members_agree_on_what_words_make_and_that_is_always_a_valid_extract() {
    let mut verifier = verifier();
    let [real, made_up, rival] = [(1, 0), (1, 1), (2, 0)].map(|it| commit(&verifier, it.0, it.1));
    let honest = [word(&real, 0, &[0, 1]), word(&real, 1, &[]), word(&real, 2, &[])];
    let lies = [word(&real, 1, &[0]), word(&made_up, 2, &[0, 1]), word(&rival, 2, &[1])];
    let all = [honest, lies].concat();
    assert!(verifier.all_valid(&all));
    for case in 0..(COMMITS + 1).pow(all.len() as u32 + 1) * 2 {
        let digit = |place: usize| case / 2 / (COMMITS + 1).pow(place as u32) % (COMMITS + 1);
        let (mut commits, checkpoint) = (vec![vec![(Seat(0), Input::Revise)]; COMMITS], digit(6));
        for (place, word) in all.iter().enumerate() {
            if let Some(inputs) = commits.get_mut(digit(place)) {
                inputs
                    .insert(inputs.len() * (case % 2), (word.by, Input::Word(word.clone().into())));
            }
        }
        let made = run(&commits, checkpoint, false);
        assert_eq!(made, run(&commits, checkpoint, true), "case {case}");
        assert!(verifier.all_valid(made.iter().flatten()), "case {case}");
        let places = [0, 1, 2].map(digit);
        let (first, last) = (*places.iter().min().unwrap(), *places.iter().max().unwrap());
        if last < COMMITS && last <= first.min(digit(3)) + 1 && !(first..last).contains(&checkpoint)
        {
            assert!(made[..=last].concat().contains(&real.extract(&[0, 1])), "case {case}");
        }
    }
}

#[test]
fn a_word_is_valid_only_as_its_signer_gave_it() {
    let mut verifier = verifier();
    let sound = word(&commit(&verifier, 1, 0), 0, &[1]);
    assert!(verifier.all_valid([&sound]));
    let spoil: [fn(&mut Word); 8] = [
        |it| it.by = Seat(1),
        |it| it.by = Seat(4),
        |it| it.header.time += 1,
        |it| it.signature.0[0] ^= 1,
        |it| it.lineage.clear(),
        |it| it.body.as_mut().unwrap().proof.clear(),
        |it| it.body.as_mut().unwrap().records.clear(),
        |it| it.body.as_mut().unwrap().records[0].0 = 0,
    ];
    for (number, spoil) in spoil.into_iter().enumerate() {
        let mut word = sound.clone();
        spoil(&mut word);
        assert!(!verifier.all_valid([&Input::Word(word.into())]), "change {number}");
    }
}

#[test]
fn a_checked_word_spares_only_its_own_signature_a_check() {
    let mut verifier = verifier();
    let commit = commit(&verifier, 1, 0);
    assert!(verifier.all_valid(&[word(&commit, 0, &[]), word(&commit, 1, &[])]));
    let mut forged = (*commit.stored.header).clone();
    forged.signatures[2].1 = forged.signatures[1].1;
    assert!(
        !verifier.all_valid([&Arc::new(forged)]) && verifier.all_valid([&commit.stored.header])
    );
}
