//! Members come back with no disk, beside a twin, or with no other group in reach.

use crate::*;
use harbourline_link::{keyfile, roster_file};
use harbourline_node::admin::{self, Fault, Filter};
use harbourline_node::{Config, load_genesis};
use harbourline_types::{GroupId, Handover, Member, PeerId, Replacement, Roster, Seat, fixture};
use std::sync::Arc;

const BTC: GroupId = GroupId(0);

impl Network {
    fn own_status(&self, name: &str) -> Option<admin::Status> {
        admin::status(&self.path(name).join("data")).ok()
    }

    fn await_working(&self, name: &str) {
        eventually(&format!("{name} to work"), || {
            self.own_status(name)?.peer.working.then_some(())
        });
    }

    fn own_seat(&self, founder: &str) -> Seat {
        Seat(self.seat(founder)[4..].parse().unwrap())
    }

    /// The founders' keys of BTC-0 to BTC-2 give the first one's seat to a stranger.
    fn forged_handover(&self) -> Roster {
        let genesis = load_genesis(&self.path("genesis.json")).unwrap();
        let (key, seat) = (fixture::trader_key(9).public(), self.own_seat("BTC-0"));
        let member = Member { firm: "thief".into(), key, address: self.address("BTC-0") };
        let replacement = Replacement { group: BTC, epoch: 1, seat, member };
        let mut approvals = ["BTC-0", "BTC-1", "BTC-2"].map(|name| {
            let key = keyfile::load(&self.path(name).join("peer.key")).unwrap();
            (self.own_seat(name), key.sign(&replacement.message(genesis.id())))
        });
        approvals.sort();
        let mut roster = Roster::default();
        roster.set(&[Handover { replacement, approvals }]);
        roster
    }
}

#[test]
fn a_peer_with_no_disk_or_roster_takes_its_members_from_the_other_group() {
    let mut network = Network::found_without_gap(17741);
    network.start_all();
    network.replace("BTC-0", 20, [4, 4]);
    network.replace("BTC-1", 21, [4, 4]);
    let genesis = Arc::new(load_genesis(&network.path("genesis.json")).unwrap());
    let real = roster_file::load(&network.path("genesis.roster.json"), &genesis).unwrap();
    let mut sound = Vec::from_iter(network.running.iter().map(|it| it.0.clone()));
    sound.iter().for_each(|name| _ = network.stop(name, "TERM"));
    let (liar, victim) = ("BTC-2", "BTC-3");
    for name in [liar, victim] {
        fs::remove_dir_all(network.path(name).join("data")).unwrap();
        network.give_own_folder(name);
        sound.retain(|it| it != name);
    }
    let [liars_file, file] = [liar, victim].map(|it| network.path(it).join("genesis.roster.json"));
    roster_file::save(&liars_file, &genesis, &network.forged_handover()).unwrap();
    [liar, victim].into_iter().for_each(|name| network.start(name, "true"));
    eventually("the two to meet, or to have had the time", || {
        let [liars, own] = [liar, victim].map(|it| admin::status(&network.path(it).join("data")));
        let (liars, own) = (liars.ok()?, own.ok()?);
        (!own.links.is_empty() || own.uptime_ms.min(liars.uptime_ms) > 2_000).then_some(())
    });
    network.stop(liar, "KILL");
    sound.iter().for_each(|name| network.start(name, "true"));
    let learnt = eventually("it to learn of handovers", || {
        roster_file::load(&file, &genesis).ok().filter(|it| it.epoch(BTC) > 0)
    });
    assert!(learnt == real, "it keeps the forged handover");
    eventually("it to catch up", || network.own_status(victim).filter(|it| it.peer.epoch == 2));
}

#[test]
fn an_old_host_that_starts_while_the_new_one_is_cut_off_gets_nobody_convicted() {
    let mut network = Network::found_with(17742, "test_network = true");
    let moved = founders().find(|name| network.seat(name) == "BTC/0").unwrap();
    let others = Vec::from_iter(founders().filter(|name| *name != moved));
    others.iter().for_each(|name| network.start(name, "allow=--allow-faults"));
    fs::create_dir(network.path("new")).unwrap();
    let address = network.address(&moved).replace(":17742", ":17743");
    let config = Config::load(&network.path(&moved).join("node.toml")).unwrap();
    let (listen, data_dir) = (address.parse().ok(), network.path("new/data"));
    Config { listen, data_dir, ..config }.save(&network.path("new/node.toml")).unwrap();
    network.start("new", "true");
    others.iter().map(String::as_str).chain(["new"]).for_each(|it| network.await_working(it));

    // Lifting a filter ends the links, and the new host is paused so that it makes none again.
    let id = network.running.last().unwrap().1.id().to_string();
    let signal =
        |name: &str| Command::new("sh").args(["-c", &format!("kill -{name} {id}")]).status();
    signal("STOP").unwrap();
    let cut = Filter { deaf_to: vec![PeerId(0)], ..Filter::default() };
    [cut, Filter::default()].into_iter().for_each(|it| network.inject(&others, Fault::Filter(it)));
    network.start(&moved, "true");
    network.await_working(&moved);
    signal("CONT").unwrap();
    eventually("one of the two to stop", || {
        _ = network.run("balances --key seller --asset BTC");
        let is_convicted =
            |by: &String| network.own_status(by).is_some_and(|it| !it.peer.liars.is_empty());
        assert!(!others.iter().any(is_convicted), "both have signed");
        network.running.iter_mut().find_map(|(_, child)| child.try_wait().unwrap())
    });
    assert!(network.await_end("new").1.contains("another peer that has this key"));
    network.trade("after");
}

#[test]
fn one_of_two_groups_that_restarts_alone_with_its_clocks_a_year_ahead_takes_a_cancel() {
    let mut network = Network::found_with(17744, "test_network = true");
    network.start_all();
    network.ok("sell BTC/EUR 0.01 60000 --key seller");
    for name in founders() {
        let file = network.path(&name).join("data/clock");
        in_time(|| fs::read(&file).ok().filter(|it| !it.is_empty()));
        network.stop(&name, "KILL");
    }
    let ahead = r#"allow='--allow-faults --fault {"clock_offset":{"ms":31557600000}}'"#;
    founders().take(4).for_each(|name| network.start(&name, ahead));
    founders().take(4).for_each(|name| network.await_working(&name));
    let status = eventually("the offer to be cancelled", || {
        _ = network.run("cancel-all --key seller --timeout 3s");
        network.own_status("BTC-0").filter(|it| it.peer.resting_offers == 0)
    });
    assert!(
        status.peer.ledger_time_ms.unwrap() + 31_000_000_000 < status.peer.clock_ms,
        "its time has leapt"
    );
}

#[test]
fn a_wiped_member_of_an_added_asset_needs_no_founding_group() {
    let mut network = Network::found(17745);
    network.start_all();
    network.propose("TIN", 10, "").unwrap();
    network.start_group("TIN", "");
    network.decide("asset approve TIN.json", &["BTC", "EUR"]);
    network.await_groups(3);
    founders().chain(["TIN-0".into()]).for_each(|name| _ = network.stop(&name, "KILL"));
    fs::remove_dir_all(network.path("TIN-0/data")).unwrap();
    network.start("TIN-0", "true");
    network.await_working("TIN-0");
}
