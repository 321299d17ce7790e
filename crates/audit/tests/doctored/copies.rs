//! The chain of headers, and the members' copies of it.

use crate::story::*;
use harbourline_audit::{Promise, Report, Scope, Witness, audit, audit_dir, combine, summarise};
use harbourline_types::*;
use std::{fs, sync::Arc};

#[track_caller]
fn names(report: Report, promise: Promise, height: Height) {
    let found = report.violations.first().map(|v| (v.promise, v.group, v.height));
    assert_eq!(found, Some((promise, GroupId(0), height)), "{}", report.verdict());
}

/// Group 0's history with another third commit.
fn fork() -> Vec<StoredCommit> {
    let mut story = Story::trade();
    story.groups[0][2].swap(1, 2);
    story.sign().0.remove(0).remove(0)
}

#[test]
fn copies_with_gaps_and_damage_make_one_history() {
    let story = Story::trade();
    let mut history = story.sign();
    let whole = history.0[0][0].clone();
    let mut damaged = whole[..3].to_vec();
    damaged[1].records.swap(0, 1);
    history.0[0] = vec![damaged, vec![whole[1].clone(), whole[3].clone()], Vec::new()];
    let report = story.audit(&history);
    assert_eq!((&*report.verdict(), report.groups[0].height), ("ok", 4));

    history.0[0][1].remove(0);
    names(story.audit(&history), Promise::Certified, 2);
    history.0[0][0].remove(1);
    names(story.audit(&history), Promise::NothingLost, 2);
}

#[test]
fn one_copy_that_goes_on_with_what_the_group_never_signed_accuses_nobody() {
    let story = Story::trade();
    for height in [5, 9] {
        let mut history = story.sign();
        let mut longer = history.0[0][0].clone();
        let mut stray = longer[3].clone();
        Arc::make_mut(&mut stray.header).header.height = height;
        longer.push(stray);
        history.0[0].push(longer);
        assert_eq!(story.audit(&history).verdict(), "ok");
    }
}

#[test]
fn a_header_signed_twice_by_one_member() {
    let story = Story::trade();
    let mut history = story.sign();
    let header = Arc::make_mut(&mut history.0[0][0][3].header);
    header.signatures[2].1 = header.signatures[1].1;
    names(story.audit(&history), Promise::Certified, 4);
}

#[test]
fn a_fork_in_one_place_or_across_machines() {
    let story = Story::trade();
    let (honest, mut forked) = (story.sign(), story.sign());
    forked.0[0].push(fork());
    names(story.audit(&forked), Promise::OneHistory, 3);

    forked.0[0].remove(0);
    let summaries =
        [(0, &forked), (0, &honest), (1, &honest), (2, &honest)].map(|(id, history)| {
            codec::decode(&codec::encode(&summarise(&story.network, GroupId(id), history))).unwrap()
        });
    let report = combine(&story.network.genesis, summaries.into(), &[], &Scope::default());
    names(report, Promise::OneHistory, 3);
}

#[test]
fn a_fork_whose_other_side_has_damaged_records() {
    let story = Story::trade();
    for seat in [0, 1] {
        let (mut history, mut damaged) = (story.sign(), fork()[..3].to_vec());
        damaged[2].records.pop();
        history.0[0].insert(seat, damaged);
        names(story.audit(&history), Promise::OneHistory, 3);
    }
}

#[test]
fn a_header_that_does_not_follow_the_last() {
    let story = Story::trade();
    let mut history = story.sign();
    history.0[0][0][3] = fork().remove(3);
    names(story.audit(&history), Promise::OneHistory, 4);
}

#[test]
fn a_client_holds_a_header_that_history_lacks() {
    let story = Story::trade();
    let mut history = story.sign();
    let witness =
        |commit: StoredCommit| Witness::of(&commit.header.header, story.network.genesis.id());
    let (lost, other) = (witness(history.0[0][0].remove(3)), witness(fork().remove(2)));
    names(audit(&story.network, &history, &[lost], &Scope::default()), Promise::NothingLost, 4);
    names(audit(&story.network, &history, &[other], &Scope::default()), Promise::OneHistory, 3);
}

#[test]
fn a_ragged_cut_passes_only_on_a_live_network() {
    let story = Story::trade();
    let mut history = story.sign();
    history.0[0][0].truncate(1);
    let live = Scope { live: true, ..Scope::default() };
    assert_eq!(audit(&story.network, &history, &[], &live).verdict(), "ok");
    let report = story.audit(&history);
    assert_eq!(
        (report.violations[0].promise, report.may_be_unfinished),
        (Promise::AllOrNone, true)
    );
}

#[test]
fn a_folder_is_audited_and_a_damaged_or_missing_group_is_named() {
    let (story, dir) = (Story::sweep(), tempfile::tempdir().unwrap());
    fs::write(dir.path().join("genesis.json"), story.network.genesis.to_json()).unwrap();
    fs::write(dir.path().join(OPENING_FILE), codec::encode(&*story.network.opening)).unwrap();
    for (group, copies) in story.sign().0.iter().enumerate() {
        let folder = dir.path().join(format!("peers/{}", group * SEATS + 1));
        fs::create_dir_all(&folder).unwrap();
        let mut history = harbourline_store::History::open(&folder, None).unwrap();
        for (height, commit) in (1..).zip(&copies[0]) {
            history.append(height, codec::encode(commit).into()).unwrap();
        }
        history.sync().unwrap();
    }
    let report = audit_dir(dir.path()).unwrap();
    assert_eq!((&*report.verdict(), report.fills), ("ok", 2));

    let file =
        fs::read_dir(dir.path().join("peers/1/history")).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
    let report = audit_dir(dir.path()).unwrap();
    assert_eq!(report.damaged, [PeerId(1)]);
    assert!(
        report
            .violations
            .iter()
            .any(|v| (v.promise, v.group) == (Promise::NothingLost, GroupId(0)))
    );

    let other = dir.path().join("peers/5");
    fs::rename(&other, dir.path().join("aside")).unwrap();
    let report = audit_dir(dir.path()).unwrap();
    let lost = report.violations.iter().filter(|it| it.promise == Promise::NothingLost);
    assert!(lost.map(|it| it.group).eq([GroupId(0)]), "{}", report.verdict());
    fs::rename(dir.path().join("aside"), other).unwrap();

    fs::remove_dir_all(dir.path().join("peers/1/history")).unwrap();
    names(audit_dir(dir.path()).unwrap(), Promise::NothingLost, 1);

    fs::remove_dir_all(dir.path().join("peers/1")).unwrap();
    let doubt = audit_dir(dir.path()).unwrap_err().to_string();
    assert!(doubt.starts_with("cannot tell") && doubt.contains("peers/0 to peers/3"), "{doubt}");
}

#[test]
fn a_leg_that_one_group_paid_and_the_other_aborted_fails_on_a_live_network_too() {
    let aborted = |fill| vec![Record::Aborted { fill, held_ms: 0 }];
    let mut sweep = Story::sweep();
    sweep.groups[1][2] = aborted(SWEEP);
    // A certificate of the panel's, whose votes lie beyond what was read.
    let mut appealed = Story::trade();
    appealed.groups[0].truncate(2);
    appealed.groups[0].push(aborted(FILL));
    appealed.filled(at(1, 2, 1)).proof = vec![at(2, 1, 0), at(0, 9, 0)];
    for story in [sweep, appealed] {
        let live = Scope { live: true, ..Scope::default() };
        let report = audit(&story.network, &story.sign(), &[], &live);
        assert!(report.verdict().contains("aborted it"), "{}", report.verdict());
        assert!(!story.audit(&story.sign()).may_be_unfinished);
    }
}
