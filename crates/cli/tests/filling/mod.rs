//! Members on small file systems of their own, which fill up or are unmounted.

use crate::sickness::BTC;
use crate::*;
use std::process::Stdio;

/// Small file systems in memory, in a mount namespace that ends with the process that holds it.
struct Mounts(Child);

impl Mounts {
    /// Mounts one with `options` on each of `places`.
    fn new(network: &Network, places: &[String], options: &str) -> Mounts {
        let mount =
            |place| format!("mkdir -p {place}; mount -t tmpfs -o {options} small {place}; ");
        let script = String::from_iter(places.iter().map(mount)) + "touch mounted; exec cat";
        let mut holder = Command::new("unshare");
        holder.args(["--map-root-user", "--mount", "sh", "-ec", &script]);
        let mut holder = holder.current_dir(&network.root).stdin(Stdio::piped()).spawn().unwrap();
        eventually("the mounts", || {
            assert!(holder.try_wait().unwrap().is_none(), "this test needs user namespaces");
            network.path("mounted").exists().then_some(())
        });
        Mounts(holder)
    }

    /// What to put before a command, to run it among these mounts.
    fn enter(&self) -> String {
        format!("nsenter --target {} --user --mount --preserve-credentials --wd", self.0.id())
    }

    fn shell(&self, network: &Network, script: &str) {
        network.shell(&format!("{} sh -ec '{script}'", self.enter()));
    }

    fn start(&self, network: &mut Network, name: &str) {
        network.start(name, &format!("within='{}'", self.enter()));
    }
}

impl Drop for Mounts {
    fn drop(&mut self) {
        drop(self.0.kill().and_then(|()| self.0.wait()));
    }
}

#[test]
fn a_group_whose_disks_fill_up_warns_takes_cancels_settles_fills_and_resumes() {
    let mut network = Network::found(17471);
    let places = BTC.map(|name| format!("{name}/data"));
    let mounts = Mounts::new(&network, &places, "size=16m,nr_inodes=400");
    BTC.iter().for_each(|name| mounts.start(&mut network, name));
    founders().skip(4).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);

    for (fill, cause) in [
        ("head -c 13m /dev/zero > $data/other/bytes", "its disk is short of space"),
        ("for n in $(seq 300); do touch $data/other/$n; done", "its disk is short of inodes"),
    ] {
        let offer = network.json("sell BTC/EUR 0.02 60000 --key seller --json")["id"].clone();
        mounts.shell(
            &network,
            &format!("for data in BTC-*/data; do mkdir $data/other; {fill}; done"),
        );
        eventually("all members to say so", || {
            let text = network.await_trouble(&["BTC: it is short of disk space"]);
            (text.matches(cause).count() == 4).then_some(())
        });
        assert!(network.run("sell BTC/EUR 0.01 60000 --key seller --timeout 1s").is_err());
        network.ok("buy BTC/EUR 0.01 60000 --tif fok --key buyer");
        network.ok(&format!("cancel {} --key seller", offer.as_str().unwrap()));
        mounts.shell(&network, "rm -r BTC-*/data/other");
        network.await_ready([4, 4]);
    }
    network.assert_bought("0.02000000");
    let log = fs::read_to_string(network.path("BTC-0/log")).unwrap();
    assert_eq!(log.matches("the disk is short of space").count(), 2, "{log}");
}

#[test]
fn nothing_is_written_under_an_archive_that_is_not_mounted() {
    let mut network = Network::found(17472);
    let mounts = Mounts::new(&network, &["archive".into()], "size=16m");
    let archive = network.path("archive");
    network.configure("BTC-0", |c| (c.history_archive, c.history_local_mb) = (Some(archive), 0));
    let is_refused = |network: &Network| {
        let refusal = network.run("node --config BTC-0/node.toml").unwrap_err();
        assert!(refusal.contains("history_archive does not seem to be mounted"), "{refusal}");
    };
    is_refused(&network);
    mounts.start(&mut network, "BTC-0");
    founders().skip(1).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    network.trade("certificate");
    network.stop("BTC-0", "TERM");
    is_refused(&network);

    mounts.start(&mut network, "BTC-0");
    network.await_ready([4, 4]);
    mounts.shell(
        &network,
        "until ls archive/*/*.history; do sleep 0.1; done >/dev/null 2>&1; umount -l archive",
    );
    eventually("status to say so", || {
        network
            .run("status")
            .ok()
            .filter(|text| text.contains("its history_archive is not mounted"))
    });
    assert_eq!(fs::read_dir(network.path("archive")).unwrap().count(), 0);
}

#[test]
fn an_archive_brings_back_a_member_whose_disk_is_full() {
    let mut network = Network::found(17474);
    // A link to so long a name takes a page of its own.
    let archive = "archive".repeat(10);
    let mounts = Mounts::new(&network, &["BTC-0/data".into(), archive.clone()], "size=16m");
    mounts.start(&mut network, "BTC-0");
    founders().skip(1).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    network.trade("before");
    network.stop("BTC-0", "TERM");
    // Space that is allocated past a file's end stands for a long history.
    mounts.shell(
        &network,
        "cd BTC-0/data; mkdir -p index; head -c 64k /dev/zero > index/pad; \
         for file in history/*.history; do fallocate --keep-size -l 8m $file; done; \
         cat /dev/zero > other 2>/dev/null || true",
    );
    let archive = network.path(&archive);
    network.configure("BTC-0", |c| (c.history_archive, c.history_local_mb) = (Some(archive), 0));
    mounts.start(&mut network, "BTC-0");
    network.await_ready([4, 4]);
}

#[test]
fn status_names_an_archive_that_has_become_read_only() {
    let mut network = Network::found(17473);
    let mounts = Mounts::new(&network, &["archive".into()], "size=16m");
    let archive = network.path("archive");
    network.configure("BTC-0", |c| c.history_archive = Some(archive));
    mounts.start(&mut network, "BTC-0");
    founders().skip(1).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    for (mode, is_named) in [("ro", true), ("rw", false)] {
        mounts.shell(&network, &format!("mount -o remount,bind,{mode} archive"));
        eventually("status to follow the archive", || {
            network.run("status").ok().filter(|text| text.contains("history_archive") == is_named)
        });
    }
}
