//! A network upgrades itself at a staged time, under load and through faults (V). Each story runs
//! from the last format to this one, and from this one to a test build of the next.

mod early_clients;
mod load;
mod mishaps;
mod older;
mod rig;
mod staggered;

use crate::*;
use harbourline_node::admin::{Fault, Filter};
use harbourline_types::PeerId;
use load::Load;
use rig::{Programs, Rig, everyone, members, run};

#[test]
fn this_format_takes_over_with_members_away_and_a_group_cut_off() {
    upgrade_with_members_away(Rig::start(Programs::from_the_last_format(), 17601));
}

#[test]
fn the_next_format_takes_over_with_members_away_and_a_group_cut_off() {
    upgrade_with_members_away(Rig::start(Programs::to_the_next_format(), 17602));
}

#[test]
fn this_format_takes_over_through_a_power_cut_at_each_step() {
    upgrade_through_power_cuts(Rig::start(Programs::from_the_last_format(), 17603));
}

#[test]
fn the_next_format_takes_over_through_a_power_cut_at_each_step() {
    upgrade_through_power_cuts(Rig::start(Programs::to_the_next_format(), 17604));
}

#[test]
fn a_network_that_the_last_format_founded_lists_an_asset_and_a_successor() {
    let mut rig = Rig::start(Programs::from_the_last_format(), 17585);
    rig.stage(&everyone(), 2);
    rig.await_ready(&rig.programs.new, [4; 4]);
    let network = &mut rig.network;
    fs::copy(network.path("maker"), network.path("seller")).unwrap();
    network.propose("TIN", 30, "").unwrap();
    network.decide("asset approve TIN.json", &rig::ASSETS);
    network.start_group("TIN", "");
    network.await_groups(5);
    for base in ["TIN", "BTC"] {
        let open = format!("market open {base}/EUR --size-step 0.1 --price-step 0.5");
        network.decide(&open, &[base, "EUR"]);
        network.ok(&format!("sell {base}/EUR 2 20.5 --key maker"));
        network.ok(&format!("buy {base}/EUR 1 20.5 --tif fok --key buyer"));
        network.decide(&format!("market delist {base}/EUR"), &["EUR"]);
        network.fails(&format!("buy {base}/EUR 1 20.5 --key buyer"), "delisted");
    }
    assert!(network.audit_disks(&[0, 1, 2, 3, 4]).contains(" 2 fills, 0 open fills"));
}

fn upgrade_with_members_away(mut rig: Rig) {
    let load = Load::start(&rig);
    two_members_are_too_few_and_status_says_so(&rig, &load);
    let [down, unstaged, wiped] = ["BTC-1", "EUR-2", "WITNESS-0"].map(String::from);
    rig.kill(std::slice::from_ref(&down));
    load.await_fills();

    // GOLD's claims still go out, so the panel settles fills of which GOLD hears nothing.
    let others = (0..16).filter(|peer| peer / 4 != 2).map(PeerId).collect();
    rig.inject(&members("GOLD"), Fault::Filter(Filter { deaf_to: others, ..Filter::default() }));
    let staged = Vec::from_iter(everyone().into_iter().filter(|name| *name != unstaged));
    rig.stage(&staged, 2);
    eventually("GOLD to drain with fills in doubt", || {
        let status = rig.status("GOLD-0")?;
        (status["upgrade"]["phase"] == "draining" && status["in_doubt"] != 0).then_some(())
    });
    let (code, log) = rig.network.await_end(&unstaged);
    assert!(code == Some(1) && log.contains("no program is staged here"), "{log}");
    rig.await_ready(&rig.programs.new, [3, 3, 4, 4]);
    load.await_fills();

    // The group needs the member that missed the switch, which has lost nothing.
    rig.kill(&["BTC-2".into()]);
    rig.start_old(&down);
    rig.await_ready(&rig.programs.new, [3, 3, 4, 4]);
    rig.start_old("BTC-2");
    rig.start_with(&rig.programs.new.clone(), &unstaged);
    rig.kill(std::slice::from_ref(&wiped));
    fs::remove_dir_all(rig.data(&wiped)).unwrap();
    rig.start_with(&rig.programs.new.clone(), &wiped);
    rig.await_ready(&rig.programs.new, [4; 4]);
    let trades = load.finish(&rig);
    rig.stop_and_audit(trades);
}

fn two_members_are_too_few_and_status_says_so(rig: &Rig, load: &Load) {
    rig.stage(&members("BTC")[..2], 0);
    rig.stage(&members("BTC")[2..3], 1);
    let line = eventually("status to show what is staged", || {
        let text = run(&rig.programs.old, rig.root(), "status").ok()?;
        let line = text.lines().find(|line| line.starts_with("BTC: format"))?;
        (line.matches(" for 2").count() == 2 && line.contains("waits for 1 more"))
            .then(|| line.to_owned())
    });
    assert!(line.contains("; nothing by BTC/"), "{line}");
    load.await_fills();
    for name in members("BTC") {
        rig.old(&format!("member upgrade --withdraw --config {name}/node.toml"));
    }
    eventually("the words to be withdrawn", || {
        (rig.status("BTC-0")?["upgrade"]["staged"] == json!([null, null, null, null])).then_some(())
    });
}

/// Looks far more often than [`eventually`], since a step takes only milliseconds.
fn as_soon_as(what: &str, holds: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !holds() {
        assert!(Instant::now() < deadline, "timed out waiting for {what}");
        std::thread::sleep(Duration::from_micros(200));
    }
}

fn upgrade_through_power_cuts(mut rig: Rig) {
    let load = Load::start(&rig);
    let [btc, mut eur, gold, witness] = rig::ASSETS.map(members);
    let cut = |rig: &mut Rig, names: &[String]| {
        rig.kill(names);
        names.iter().for_each(|name| rig.start_old(name));
    };
    File::create(rig.network.path("hold")).unwrap();
    rig.stage(&everyone(), 3);
    cut(&mut rig, &witness);
    eventually("GOLD to drain", || {
        Some(())
            .filter(|()| rig.status("GOLD-0").is_none_or(|it| it["upgrade"]["phase"] != "trading"))
    });
    cut(&mut rig, &gold);
    as_soon_as("BTC to write rows", || btc.iter().any(|it| rig.file(it, "checkpoints").exists()));
    cut(&mut rig, &btc);

    // Only one member of EUR had its signatures on disk, and another stays down.
    // Three may leave without the fourth (V3), which is then the one that stays down.
    let has_signed = |rig: &Rig, name: &str| rig.file(name, "signed").exists();
    as_soon_as("EUR to sign", || eur.iter().filter(|it| has_signed(&rig, it)).count() >= 3);
    rig.kill(&eur);
    eur.sort_by_key(|name| !has_signed(&rig, name));
    for name in eur[1..].iter().filter(|name| has_signed(&rig, name)) {
        fs::remove_file(rig.file(name, "signed")).unwrap();
    }
    eur[..3].iter().for_each(|name| rig.start_old(name));
    as_soon_as("GOLD to sign", || gold.iter().any(|it| rig.file(it, "signed").exists()));
    cut(&mut rig, &gold);

    fs::remove_file(rig.network.path("hold")).unwrap();
    as_soon_as("BTC to set its log aside", || btc.iter().any(|it| rig.file(it, "before").exists()));
    cut(&mut rig, &btc);
    as_soon_as("GOLD to be labelled anew", || gold.iter().any(|it| rig.has_upgraded(it)));
    cut(&mut rig, &gold);
    rig.await_ready(&rig.programs.new, [4, 3, 4, 4]);
    load.await_fills();

    rig.start_old(&eur[3]);
    rig.await_ready(&rig.programs.new, [4; 4]);
    cut(&mut rig, &everyone());
    rig.await_ready(&rig.programs.new, [4; 4]);
    let trades = load.finish(&rig);
    rig.stop_and_audit(trades);
}

#[test]
fn only_a_program_of_the_next_format_can_be_staged() {
    let mut network = Network::found(17605);
    let stage = |network: &Network, program: &str, time: &str| {
        let arguments = format!("--program {program} --at {time} --config BTC-0/node.toml");
        network.run(&format!("member upgrade {arguments}")).unwrap_err()
    };
    let time = "2030-01-31T02:00:00Z";
    assert!(stage(&network, BINARY, time).contains("no peer has run on"));
    network.start("BTC-0", "true");
    eventually("the peer to start", || network.run("status --local --config BTC-0/node.toml").ok());
    File::create(network.path("huge")).unwrap().set_len(15 << 40).unwrap();
    for (program, time, words) in [
        (BINARY, time, "is of format 8, and this peer's format 8 can upgrade only to 9"),
        ("/bin/true", time, "not a Harbourline program"),
        ("genesis.json", time, "genesis.json"),
        ("absent", time, "No such file"),
        (BINARY, "2030-01-31T02:00:00", "offset"),
        ("huge", time, "over half of the space that is left"),
    ] {
        let error = stage(&network, program, time);
        assert!(error.contains(words), "{error}");
    }
    assert_eq!(network.path("BTC-0/data/upgrade/9").read_dir().unwrap().count(), 0);
}

#[test]
fn a_program_can_be_staged_on_a_file_system_that_reports_no_size() {
    let network = Network::found(17620);
    let script = format!(
        "mkdir -p BTC-0/data && mount -t tmpfs -o size=0 none BTC-0/data && touch BTC-0/data/format-8 && \
         {BINARY} member upgrade --program /bin/true --at 2030-01-31T02:00:00Z --config BTC-0/node.toml"
    );
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", &script]).current_dir(&network.root);
    let error = String::from_utf8(command.output().unwrap().stderr).unwrap();
    assert!(error.contains("not a Harbourline program"), "it was not even copied: {error}");
}

#[test]
fn the_last_release_stages_this_one_and_switches_by_its_copy_alone() {
    let rig = Rig::start(Programs::from_the_last_format(), 17621);
    for name in &members("BTC")[..3] {
        rig.old(&format!(
            "member upgrade --program {BINARY} --at 2020-01-01T00:00:00Z --config {name}/node.toml"
        ));
    }
    eventually("BTC to upgrade", || rig.has_upgraded("BTC-0").then_some(()));
    let balances = rig.newer("balances --asset BTC --key maker");
    assert!(balances.contains("50.00000000"), "{balances}");
}

#[test]
fn a_format_before_the_last_is_told_to_upgrade_with_a_stop() {
    let network = Network::found(17619);
    network.shell("mkdir -p BTC-0/data && touch BTC-0/data/format-6");
    let stage = format!("--program {BINARY} --at 2030-01-31T02:00:00Z --config BTC-0/node.toml");
    network.fails(&format!("member upgrade {stage}"), "stop all peers and start them");
    assert!(!network.path("BTC-0/data/upgrade").exists());
}
