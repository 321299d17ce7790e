//! What an operator may do around an upgrade, with each program that can hand over (V1, V5, V6).

use super::rig::{Programs, Rig, everyone, members};
use crate::*;
use harbourline_node::Config;

fn each_upgrade() -> [Programs; 2] {
    [Programs::from_the_last_format(), Programs::to_the_next_format()]
}

/// Installs the new program with the old one beside it, and gives the new.
fn install(rig: &Rig) -> PathBuf {
    let Programs { old, new, formats } = &rig.programs;
    let beside = rig.network.path(&format!("harbourline-format-{}", formats[0]));
    std::os::unix::fs::symlink(old, beside).unwrap();
    // A file that this process has just written could be busy, since its other threads fork.
    let installed = rig.network.path("harbourline");
    assert!(Command::new("cp").args([new, &installed]).status().unwrap().success());
    installed
}

#[test]
fn a_withdrawal_fails_until_the_group_has_heard_it() {
    let (mut rig, one) =
        (Rig::start(Programs::from_the_last_format(), 17929), ["BTC-0".to_owned()]);
    let withdraw = "member upgrade --withdraw --config BTC-0/node.toml";
    let is_staged = |rig: &Rig| {
        Some(rig.status("BTC-1")?["upgrade"]["staged"] != json!([null, null, null, null]))
    };
    rig.stage(&one, 86_400);
    eventually("the staging to count", || is_staged(&rig).filter(|it| *it));
    rig.kill(&one);
    rig.network.fails(withdraw, "your staging counts until");
    rig.start_old("BTC-0");
    rig.await_ready(&rig.programs.old, [4; 4]);
    rig.network.ok(withdraw);
    eventually("the withdrawal to count", || is_staged(&rig).filter(|it| !it));
}

#[test]
fn a_wiped_member_takes_the_format_of_its_group() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17931);
    let installed = install(&rig);
    rig.old("buy BTC/EUR 0.01 60000 --key maker");
    rig.kill(&["BTC-0".to_owned()]);
    fs::remove_dir_all(rig.data("BTC-0")).unwrap();
    rig.start_with(&installed, "BTC-0");
    rig.await_ready(&rig.programs.old, [4; 4]);
    rig.stage(&["BTC-1".to_owned()], 86_400);
    let staged = || {
        let times = rig.status("BTC-0")?["upgrade"]["staged"].take();
        Some(Vec::from_iter(times.as_array()?.iter().filter_map(Value::as_u64)))
    };
    let times = eventually("the staging", || staged().filter(|all| all.iter().any(|it| *it > 0)));
    assert_eq!(times.len(), 1, "the wiped member has agreed to an upgrade");
}

#[test]
fn a_split_of_the_founders_in_the_last_format_ends_with_the_upgrade() {
    let rig = Rig::start(Programs::from_the_last_format(), 17935);
    let network = &rig.network;
    network.ok("key new --key seller");
    network.propose("TIN", 40, "").unwrap();
    let file = fs::read_to_string(network.path("TIN.json")).unwrap();
    for (name, old, new) in
        [("rival", "decimals\": 3", "decimals\": 6"), ("anew", "group\": 4", "group\": 5")]
    {
        fs::write(network.path(name), file.replace(old, new)).unwrap();
    }
    network.decide("asset approve TIN.json", &["BTC", "EUR"]);
    network.decide("asset approve rival --despite-rival", &["GOLD", "WITNESS"]);
    rig.stage(&everyone(), 0);
    rig.await_ready(&rig.programs.new, [4; 4]);
    for name in ["BTC", "EUR", "GOLD"].into_iter().flat_map(members) {
        let approval = format!("asset approve anew --config {name}/node.toml");
        eventually("the symbol to be free", || network.run(&approval).ok());
    }
    eventually("TIN to join", || {
        network.ok("asset list --config BTC-0/node.toml").find("TIN has joined")
    });
}

#[test]
fn beside_a_member_that_is_down_no_seat_goes_to_a_peer_of_another_format() {
    let mut network = Network::found_with(17933, "test_network = true");
    network.start_all();
    let seats = network.sound_groups("").unwrap()[0]["peers"].take();
    let seat = seats.as_array().unwrap().iter().position(|it| it["firm"] == "firm-1").unwrap();
    network.stop("BTC-3", "KILL");
    network.new_member("BTC-4", 14);
    network.ok(&format!("member config BTC-4 --genesis genesis.json --seat BTC/{seat}"));
    let mut rig = Rig { network, programs: Programs::from_the_last_format() };
    rig.start_old("BTC-4");
    eventually("it to start", || rig.status("BTC-4"));
    let approval = |by| {
        format!("member approve BTC-4/member.json --seat BTC/{seat} --config BTC-{by}/node.toml")
    };
    (0..2).for_each(|by| drop(rig.network.ok(&approval(by))));
    rig.network.fails(&approval(2), "it runs format 7, and the group format 8");
}

#[test]
fn a_withdrawal_holds_though_the_service_already_starts_the_new_program() {
    for programs in each_upgrade() {
        let (mut rig, btc) = (Rig::start(programs, 17610), members("BTC"));
        let installed = install(&rig);
        rig.stage(&btc, 86_400);
        for is_withdrawn in [false, true] {
            rig.kill(&btc);
            btc.iter().for_each(|name| rig.start_with(&installed, name));
            rig.await_ready(&rig.programs.old, [4; 4]);
            for name in btc.iter().filter(|_| !is_withdrawn) {
                rig.newer(&format!("member upgrade --withdraw --config {name}/node.toml"));
            }
        }
        // Another group goes through a whole upgrade meanwhile.
        rig.stage(&members("WITNESS"), 0);
        eventually("WITNESS to upgrade", || rig.has_upgraded("WITNESS-0").then_some(()));
        let upgrade = rig.status("BTC-0").unwrap()["upgrade"].take();
        assert!(upgrade["phase"] == "trading" && !rig.has_upgraded("BTC-0"), "{upgrade}");
    }
}

#[test]
fn a_copy_of_a_running_members_directory_of_the_last_format_waits_for_it() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17872);
    let installed = install(&rig);
    copy_the_first_member(&rig.network);
    rig.start_with(&installed, "moved");
    let log = || fs::read_to_string(rig.network.path("moved/log")).unwrap();
    eventually("it to find the first", || log().find("a peer with this key runs there"));
    assert!(!log().contains("handing over"));
}

#[test]
fn a_peer_that_is_process_1_obeys_a_stop_while_it_waits_at_its_start() {
    let mut network = Network::found(17622);
    network.start_all();
    copy_the_first_member(&network);
    network.start("moved", "within='unshare --map-root-user --pid --kill-child'");
    let log = || fs::read_to_string(network.path("moved/log")).unwrap();
    eventually("it to find the first", || log().find("a peer with this key runs there"));
    let outer = network.running.last().unwrap().1.id();
    network.shell(&format!("kill -TERM $(cat /proc/{outer}/task/{outer}/children)"));
    assert_eq!(network.await_end("moved").0, Some(0));
}

/// Into the folder `moved`, with another address to listen on.
fn copy_the_first_member(network: &Network) {
    fs::create_dir_all(network.path("moved/data")).unwrap();
    fs::copy(network.path("BTC-0/data/identity"), network.path("moved/data/identity")).unwrap();
    let listen = network.address("BTC-0").replace(".1:", ".111:").parse().ok();
    let config = Config::load(&network.path("BTC-0/node.toml")).unwrap();
    let config = Config { listen, data_dir: network.path("moved/data"), ..config };
    config.save(&network.path("moved/node.toml")).unwrap();
}

#[test]
fn a_member_that_has_withdrawn_follows_a_group_that_upgraded_while_it_was_down() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17611);
    let away = ["BTC-1".to_owned()];
    rig.kill(&away);
    rig.stage(&everyone(), 0);
    let withdraw = "member upgrade --withdraw --config BTC-1/node.toml";
    rig.network.fails(withdraw, "the withdrawal is saved");
    rig.await_ready(&rig.programs.new, [3, 4, 4, 4]);
    rig.start_old("BTC-1");
    rig.await_ready(&rig.programs.new, [4; 4]);
}

/// A peer waits half a second for a stream's reader to hang up, after its last look at its signals.
#[test]
fn a_stop_that_comes_just_before_the_switch_is_obeyed() {
    for programs in each_upgrade() {
        let (mut rig, own) = (Rig::start(programs, 17613), ["BTC-0".to_owned()]);
        let [_, _, high, low] = std::process::id().to_be_bytes();
        let http = format!("127.{high}.{low}.99:17613");
        rig.kill(&own);
        fs::remove_file(rig.network.path("BTC-0/node.toml")).unwrap();
        rig.old(&format!("member config BTC-0 --genesis genesis.json --http {http}"));
        rig.start_old("BTC-0");
        rig.await_ready(&rig.programs.old, [4; 4]);
        let mut stream = tungstenite::connect(format!("ws://{http}/v1/stream")).unwrap().0;
        rig.stage(&members("BTC"), 0);
        while !stream.read().unwrap().is_close() {}
        rig.network.stop("BTC-0", "TERM");
        rig.start_old("BTC-0");
        eventually("it to go on", || rig.has_upgraded("BTC-0").then_some(()));
    }
}

#[test]
fn a_wiped_member_whose_mates_are_down_takes_their_format_when_they_return() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17746);
    let (installed, btc) = (install(&rig), members("BTC"));
    rig.kill(&btc);
    fs::remove_dir_all(rig.data("BTC-0")).unwrap();
    rig.start_with(&installed, "BTC-0");
    eventually("it to start", || harbourline_node::admin::status(&rig.data("BTC-0")).ok());
    btc[1..].iter().for_each(|name| rig.start_old(name));
    rig.await_ready(&rig.programs.old, [4; 4]);
    rig.stage(&everyone(), 0);
    rig.await_ready(&rig.programs.new, [4; 4]);
}

/// Until a group has made a checkpoint of its own, its ledger rests on the signed export.
#[test]
fn a_ledger_outlives_its_folder_of_staged_programs_and_a_damaged_export() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17643);
    let btc = members("BTC");
    rig.stage(&everyone(), 0);
    rig.await_ready(&rig.programs.new, [4; 4]);
    let export = eventually("a member to have the export", || {
        btc.iter().find_map(|it| fs::read(rig.file(it, "signed")).ok().filter(|it| !it.is_empty()))
    });
    rig.kill(&btc[..1]);
    // Its last signatures.
    let damaged =
        [&export[..export.len() - 80], &[!export[export.len() - 80]], &export[export.len() - 79..]];
    for file in [rig.file(&btc[0], "signed"), rig.data(&btc[0]).join("began-with")] {
        fs::write(file, damaged.concat()).unwrap();
    }
    rig.start_with(BINARY.as_ref(), &btc[0]);
    rig.await_ready(&rig.programs.new, [4; 4]);

    rig.kill(&btc);
    for name in &btc {
        fs::remove_dir_all(rig.data(name).join("upgrade")).unwrap();
        rig.start_with(BINARY.as_ref(), name);
    }
    rig.await_ready(&rig.programs.new, [4; 4]);
    rig.newer("buy BTC/EUR 0.001 60000 --tif fok --key buyer");
}

#[test]
fn a_program_of_another_format_is_not_taken_for_the_exporter() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17623);
    rig.programs.old = BINARY.into();
    let installed = install(&rig);
    rig.kill(&["BTC-0".to_owned()]);
    rig.start_with(&installed, "BTC-0");
    let (code, log) = rig.network.await_end("BTC-0");
    assert!(code == Some(1) && log.contains("is another program"), "{log}");
}
