//! What a member keeps when it moves, and what a seat keeps when it changes hands.

use super::*;

impl Network {
    fn seat_of(&self, name: &str) -> String {
        let status = self.json(&format!("status --local --config {name}/node.toml"));
        format!("BTC/{}", status["peer"]["peer"])
    }

    /// Loses a peer's host, and starts it with its key and no disk on the one numbered `host`.
    fn rebuild(&mut self, name: &str, host: u8) {
        fs::remove_dir_all(self.path(name).join("data")).unwrap();
        let [descriptor, config] = ["member.json", "node.toml"].map(|it| self.path(name).join(it));
        let mut member: Value = serde_json::from_slice(&fs::read(&descriptor).unwrap()).unwrap();
        let (subnet, _) = member["address"].as_str().unwrap().rsplit_once('.').unwrap();
        member["address"] = json!(format!("{subnet}.{host}:{}", self.port));
        fs::write(descriptor, member.to_string()).unwrap();
        let settings = fs::read_to_string(&config).unwrap();
        fs::write(config, format!("listen = {}\n{settings}", member["address"])).unwrap();
        self.start(name, "true");
    }

    fn approve_as(&self, by: &str, name: &str, seat: &str) -> Result<String, String> {
        self.run(&format!(
            "member approve {name}/member.json --seat {seat} --config {by}/node.toml"
        ))
    }
}

#[test]
fn two_members_that_are_rebuilt_at_new_addresses_rejoin_and_status_says_what_they_wait_for() {
    let mut network = Network::found(17932);
    network.start_all();
    network.trade("before");
    let lost = ["BTC-0", "BTC-3"];
    let seats = lost.map(|name| network.seat_of(name));
    lost.iter().for_each(|name| _ = network.stop(name, "KILL"));
    (20..).zip(lost).for_each(|(host, name)| network.rebuild(name, host));
    eventually("status to name the cause", || {
        network.run("status").err().filter(|it| it.contains("cannot find each other"))
    });
    let too_soon = network.approve_as("BTC-1", lost[0], &seats[0]).unwrap_err();
    assert!(too_soon.contains("must approve each other first"), "{too_soon}");

    network.approve_as(lost[1], lost[0], &seats[0]).unwrap();
    network.trade("between");
    let status = eventually("status to see that it works", || network.run("status").ok());
    assert!(status.contains("must `member approve` its new member.json"), "{status}");
    for (name, seat, by) in [
        (lost[0], &seats[0], "BTC-1"),
        (lost[0], &seats[0], "BTC-2"),
        (lost[1], &seats[1], "BTC-0"),
        (lost[1], &seats[1], "BTC-1"),
        (lost[1], &seats[1], "BTC-2"),
    ] {
        network.approve_as(by, name, seat).unwrap();
    }
    assert_eq!(network.await_ready([4, 4])[0]["epoch"], 2);
    network.assert_bought("0.02");
}

#[test]
fn the_auditor_outlasts_two_replacements_and_status_names_a_member_that_drops_it() {
    let mut network = Network::found_without_gap(17933);
    let auditor = network.ok("key new --key auditor").trim().to_owned();
    for name in founders() {
        fs::remove_file(network.path(&name).join("node.toml")).unwrap();
        network.ok(&format!("member config {name} --genesis genesis.json --auditor {auditor}"));
    }
    network.start_all();
    for (old, new, host) in [("BTC-0", "BTC-8", 18), ("BTC-1", "BTC-9", 19)] {
        let seat = network.seat_of(old);
        network.new_member(new, host);
        network.ok(&format!("member config {new} --genesis genesis.json --seat {seat}"));
        network.start(new, "true");
        [old, "BTC-2", "BTC-3"].iter().for_each(|by| {
            eventually("an approval", || network.approve_as(by, new, &seat).ok());
        });
        network.await_ready([4, 4]);
        network.stop(old, "TERM");
    }
    eventually("an export", || network.run("export btc.csv --asset BTC --key auditor").ok());
    assert!(!network.ok("status").contains("auditor"));

    let config = network.path("BTC-9/node.toml");
    fs::write(&config, fs::read_to_string(&config).unwrap().replace("\nauditors", "\n# auditors"))
        .unwrap();
    network.stop("BTC-9", "TERM");
    network.start("BTC-9", "true");
    network.await_ready([4, 4]);
    assert!(network.ok("status").contains(&format!("does not name the auditor {auditor}")));
}
