//! Networks of formats before the last, which upgrade with a stop (V7). `scripts/check-previous` runs these.

use super::rig::{Programs, Rig, everyone, members};
use crate::*;

#[test]
#[ignore = "needs older formats' programs"]
fn status_names_the_program_that_can_ask_a_group_of_format_4() {
    let said = Rig::start(Programs::from_format(4), 17925).network.run("status").unwrap_err();
    assert!(said.contains("it may be working; run `harbourline-format-4 status`"), "{said}");
    assert!(!said.contains("fewer than 3 members"), "{said}");
}

#[test]
#[ignore = "needs older formats' programs"]
fn a_member_of_format_4_follows_a_group_that_is_four_formats_ahead() {
    let mut rig = Rig::start(Programs::from_format(4), 17612);
    rig.kill(&everyone());
    for (names, ready) in [(&everyone()[1..], 3), (&everyone()[..1], 4)] {
        names.iter().for_each(|name| rig.start_with(BINARY.as_ref(), name));
        rig.await_ready(&rig.programs.new, [ready, 4, 4, 4]);
    }
    rig.newer("buy BTC/EUR 0.001 60000 --tif fok --key buyer");
    rig.newer("balances --key maker");
    rig.stop_and_audit(1);
}

#[test]
#[ignore = "needs older formats' programs"]
#[should_panic(expected = "a withdrawal names no payer")]
fn known_issue_withdrawals_that_format_4_pooled_name_no_payer() {
    let mut rig = Rig::start(Programs::from_format(4), 17617);
    let withdraw = || (0..65).for_each(|_| _ = rig.old("withdraw BTC 0.00000001 --key buyer"));
    std::thread::scope(|scope| (0..4).for_each(|_| _ = scope.spawn(withdraw)));
    rig.kill(&everyone());
    everyone().iter().for_each(|name| rig.start_with(BINARY.as_ref(), name));
    rig.await_ready(&rig.programs.new, [4; 4]);
    rig.newer("statement issuer.csv --asset BTC --key issuer");
    let payer = rig.newer("key show --key buyer").trim().to_lowercase();
    let rows = fs::read_to_string(rig.network.path("issuer.csv")).unwrap().to_lowercase();
    let named = rows.lines().filter(|row| row.contains(&payer)).count();
    assert!(named >= 256, "{named}");
    assert!(named >= 260, "a withdrawal names no payer");
}

#[test]
#[ignore = "needs older formats' programs"]
fn a_member_of_format_5_follows_a_group_of_format_6() {
    let mut rig = Rig::start(Programs::from_format(5), 17624);
    rig.kill(&everyone());
    rig.programs = Programs::from_format(6);
    let (old, fifth) = (rig.programs.old.clone(), released::build_previous("5"));
    for name in &everyone()[1..] {
        let mut command = Command::new(&fifth);
        command.args(["node", "--die-with-parent", "--upgrade-to"]).arg(&old);
        command.args(["--config", &format!("{name}/node.toml")]).current_dir(rig.root());
        let log = File::create(rig.network.path(name).join("log")).unwrap();
        rig.network.running.push((name.clone(), command.stderr(log).spawn().unwrap()));
    }
    rig.await_ready(&old, [3, 4, 4, 4]);
    rig.start_with(BINARY.as_ref(), "BTC-0");
    rig.await_ready(&old, [4; 4]);
    rig.kill(&everyone());
    everyone().iter().for_each(|name| rig.start_with(BINARY.as_ref(), name));
    rig.await_ready(&rig.programs.new, [4; 4]);
}

#[test]
#[ignore = "needs older formats' programs"]
fn founders_that_split_between_two_numbers_in_format_5_agree_once_they_have_upgraded_in_turn() {
    let mut rig = Rig::start(Programs::from_format(5), 17625);
    rig.network.ok("key new --key seller");
    rig.network.propose("TIN", 40, "").unwrap();
    let file = fs::read_to_string(rig.network.path("TIN.json")).unwrap();
    fs::write(rig.network.path("higher"), file.replace("group\": 4", "group\": 5")).unwrap();
    let approve =
        |file: &str, name: &str| format!("asset approve {file} --config {name}/node.toml");
    for (file, assets) in [("TIN.json", ["BTC", "EUR"]), ("higher", ["GOLD", "WITNESS"])] {
        for name in assets.into_iter().flat_map(|asset| members(asset).split_off(1)) {
            rig.old(&approve(file, &name));
        }
    }
    for group in super::rig::ASSETS.map(members) {
        rig.kill(&group);
        group.iter().for_each(|name| rig.start_with(BINARY.as_ref(), name));
        eventually("the group to work in this format", || {
            let status = rig.status(&group[0]).filter(|it| it["versions"]["rules"] == 8)?;
            (status["working"] == true).then_some(())
        });
    }
    for name in members("WITNESS").split_off(1) {
        eventually("the symbol to be free", || rig.network.run(&approve("TIN.json", &name)).ok());
    }
    eventually("TIN to join", || {
        rig.network.ok("asset list --config BTC-0/node.toml").find("TIN has joined")
    });
}
