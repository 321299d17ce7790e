//! `status` says why a network is slow or dead at this moment.

use crate::*;
use harbourline_node::admin::{self, Fault, Filter};
use harbourline_types::PeerId;

impl Network {
    pub(crate) fn inject(&self, names: &[String], fault: Fault) {
        let inject = |name| admin::inject(&self.path(name).join("data"), fault.clone()).unwrap();
        names.iter().map(String::as_str).for_each(inject);
    }

    /// What `status` prints once it fails with all of `causes`.
    pub fn await_trouble(&self, causes: &[&str]) -> String {
        eventually(&format!("status to say {causes:?}"), || {
            let text = self.run("status --timeout-ms 1500").err()?;
            causes.iter().all(|cause| text.contains(cause)).then_some(text)
        })
    }
}

/// Nobody trades during a fault, so the groups could know of none by themselves.
#[test]
fn status_fails_and_names_a_partition_slow_disks_and_wrong_clocks_until_they_end() {
    let mut network = Network::found_with(17461, "test_network = true");
    founders().for_each(|name| network.start(&name, "allow=--allow-faults"));
    network.await_ready([4, 4]);
    network.trade("before");
    let names: Vec<_> = founders().collect();
    let (btc, eur) = names.split_at(4);

    network.inject(btc, Fault::SlowSyncs { ms: 200 });
    let text = network.await_trouble(&["BTC: it is slow, since the disks of BTC/"]);
    assert!(text.contains(": its disk takes ") && text.contains(" ms to sync"), "{text}");
    network.inject(btc, Fault::SlowSyncs { ms: 0 });
    eventually("the disks to be quick again", || network.run("status").ok());
    network.await_ready([4, 4]);

    let others = Vec::from_iter((4..8).map(PeerId));
    network.inject(
        btc,
        Fault::Filter(Filter { deaf_to: others.clone(), mute_to: others, clients: false }),
    );
    let text = network.await_trouble(&["BTC: it cannot reach EUR", "EUR: it cannot reach BTC"]);
    assert_eq!(text.matches("4/4").count(), 2, "{text}");
    network.inject(btc, Fault::Filter(Filter::default()));
    network.await_ready([4, 4]);

    network.inject(&eur[..1], Fault::ClockOffset { ms: -90_000 });
    let text = eventually("one wrong clock to be borne", || network.run("status").ok());
    assert_eq!(text.matches(" s behind; check its NTP").count(), 1, "{text}");
    network.inject(&eur[..3], Fault::ClockOffset { ms: 90_000 });
    let text =
        network.await_trouble(&["EUR: its time cannot be trusted, since the clocks of EUR/"]);
    assert_eq!(text.matches(" s ahead; check its NTP").count(), 3, "{text}");
    assert!(!text.contains("BTC: its time"), "{text}");
    network.inject(eur, Fault::ClockOffset { ms: 0 });
    network.await_ready([4, 4]);

    // Each member of a quiet group takes itself to be working, though none can be heard.
    let all = Vec::from_iter((0..4).map(PeerId));
    network.inject(btc, Fault::Filter(Filter { mute_to: all, ..Filter::default() }));
    let text = network.run("status --timeout-ms 500").unwrap_err();
    assert!(
        text.contains("BTC: it certifies nothing") || text.contains("BTC: fewer than 3"),
        "{text}"
    );
}

#[test]
fn a_setting_that_cannot_work_is_refused_at_the_start() {
    let network = Network::found(17462);
    let path = network.path("BTC-0/node.toml");
    let plain = fs::read_to_string(&path).unwrap();
    for (setting, value, cause) in [
        ("peer_rate", 0_u64, "peer_rate under [tuning.limits] is 0, and must be at least"),
        ("max_queue_bytes", 0, "max_queue_bytes under [tuning.ordering] is 0"),
        ("disk_reserve_mb", 4_000_000_000, "disk_reserve_mb must be less than the size"),
    ] {
        let commented = format!("# {setting} = ");
        fs::write(&path, plain.replace(&commented, &format!("{setting} = {value} # "))).unwrap();
        let refusal = network.run("node --config BTC-0/node.toml").unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
}
