//! Today's replica and ledger replay the logs of a released program's faulty run, and get the headers
//! that were certified then. `released/make-faulty` says what happened.

use harbourline_market::Origin;
use harbourline_replica::{Event, Replica, Settings, Setup};
use harbourline_store::{Options, Store};
use harbourline_types::io::{DiskOp, Now};
use harbourline_types::{
    Genesis, GroupId, Height, OpeningFile, PeerId, Rules, Seat, SecretKey, Verifier,
};
use harbourline_upgrade::Ledger;
use std::sync::{Arc, mpsc};
use std::{fs, path::Path, process::Command};

/// The height up to which the first member's log gives headers that their certificates hold for.
fn replay(root: &Path, genesis: &Arc<Genesis>, group: GroupId, rules: Rules) -> Height {
    let opening = OpeningFile::read(&fs::read(root.join("opening.bin")).unwrap(), genesis).unwrap();
    let opening = Arc::new(opening.for_ledger(genesis, group).unwrap());
    let peer = PeerId::new(group, Seat(0));
    let options = Options::new(root.join(format!("peers/{}", peer.0)), *genesis.id(), peer);
    let (sender, replies) = mpsc::channel();
    let (mut store, recovered) = Store::open(&options, move |it| drop(sender.send(it))).unwrap();
    assert!(recovered.checkpoint.is_none(), "the whole log is replayed");
    let setup = Setup {
        genesis: genesis.clone(),
        peer,
        key: SecretKey::from_seed([1; 32]),
        origin: Origin { genesis: genesis.clone(), opening, group },
        settings: Settings::default(),
    };
    let mut replica = Replica::<Ledger>::open(setup, recovered, Now::default()).unwrap();
    replica.unseal_with(Ledger::sealing);

    let (mut verifier, mut height) = (Verifier::new(genesis.clone()), 0);
    loop {
        replica.tick(Now::default());
        while let Some(event) = replica.poll_event() {
            match event {
                Event::Disk(read @ DiskOp::ReadLog { .. }) => {
                    store.submit(read);
                    replica.handle_disk(replies.recv().unwrap().unwrap(), Now::default());
                }
                Event::Execute(job) | Event::Job(job) => replica.handle_job(job(), Now::default()),
                Event::Certified(certified) => {
                    let signed = &certified.commit.stored.header;
                    assert!(verifier.all_valid([signed]), "{:?}", signed.header);
                    height = signed.header.height;
                }
                Event::Halt(why) => panic!("{group:?}: {why}"),
                // It turns to the others once it has replayed all.
                Event::Send { .. } => {
                    assert_eq!(replica.rules(), rules);
                    return height;
                }
                _ => {}
            }
        }
    }
}

fn replay_all(commit: &str, rules: Rules) -> Vec<Height> {
    let root = tempfile::tempdir().unwrap();
    let archive = format!("{}/tests/released/{commit}-faulty.tar.xz", env!("CARGO_MANIFEST_DIR"));
    let unpacked = Command::new("tar").args(["-xJf", &archive]).current_dir(&root).status();
    assert!(unpacked.unwrap().success());
    let genesis = fs::read_to_string(root.path().join("genesis.json")).unwrap();
    let genesis = Arc::new(Genesis::from_json(&genesis).unwrap());
    genesis.groups().map(|it| replay(root.path(), &genesis, it, rules)).collect()
}

#[test]
fn the_logs_of_a_faulty_run_of_dd38be1_give_the_headers_that_it_certified() {
    assert_eq!(replay_all("dd38be1", Rules(3)), [492, 246, 258, 142, 157, 107, 100, 86]);
}

#[test]
fn the_logs_of_a_faulty_run_of_format_4_give_the_headers_that_it_certified() {
    assert_eq!(replay_all("1993558", Rules(4)), [556, 255, 303, 153, 162, 117, 107, 86]);
}
