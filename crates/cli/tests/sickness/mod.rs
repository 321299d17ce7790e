//! Follows docs/disks.md, and keeps peers running when their machines turn against them.

use crate::*;
use harbourline_node::Config;
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};

pub const BTC: [&str; 4] = ["BTC-0", "BTC-1", "BTC-2", "BTC-3"];

impl Network {
    pub fn configure(&self, name: &str, change: impl FnOnce(&mut Config)) {
        let path = self.path(name).join("node.toml");
        let mut config = Config::load(&path).unwrap();
        change(&mut config);
        config.save(&path).unwrap();
    }

    pub fn local(&self, name: &str) -> Option<Value> {
        let status = self.run(&format!("status --local --config {name}/node.toml")).ok()?;
        Some(serde_json::from_str(&status).unwrap())
    }

    pub fn await_peer(&self, name: &str, what: &str, holds: impl Fn(&Value) -> bool) -> Value {
        eventually(what, || self.local(name).filter(|status| holds(&status["peer"])))
    }

    pub fn shell(&self, script: &str) {
        let status = Command::new("sh").args(["-ec", script]).current_dir(&self.root).status();
        assert!(status.unwrap().success(), "{script}");
    }

    /// Starts the peers, and trades until BTC's logs no longer reach back to its first commits.
    pub fn start_with_a_past(&mut self) -> usize {
        for name in BTC {
            self.configure(name, |config| {
                let ordering = &mut config.tuning.ordering;
                (ordering.checkpoint_bytes, ordering.checkpoint_ratio) = (8_000, 1);
            });
        }
        self.start_all();
        // The last 128 rounds are also served from memory.
        let has_a_past = |network: &Network| {
            let counters = BTC.map(|name| network.local(name).unwrap()["peer"]["counters"].clone());
            counters.iter().any(|of| of["blocks_made"].as_u64() > Some(200))
                && counters.iter().all(|of| of["checkpoints_saved"].as_u64() > Some(2))
        };
        let mut trades = 0;
        while !has_a_past(self) {
            trades += 1;
            self.trade(&format!("certificate-{trades}"));
        }
        trades
    }

    /// The seller's statement is whole, and one member's history alone passes the audit.
    pub fn assert_nothing_lost(&mut self, btc_member: &str, trades: usize) {
        let statement = self.json("statement all.csv --key seller --json");
        assert!((0..2).all(|asset| statement["assets"][asset]["earlier_changes"] == "0"));
        self.ok("verify all.csv");
        fs::create_dir(self.path("peers")).unwrap();
        let copies = [btc_member, "EUR-0", "EUR-1"];
        for (name, id) in
            copies.map(|name| (name, self.local(name).unwrap()["peer"]["peer"].clone()))
        {
            self.shell(&format!("ln -s ../{name}/data peers/{id}"));
        }
        copies.iter().for_each(|name| assert_eq!(self.stop(name, "TERM"), Some(0)));
        let audit = self.ok("audit .");
        assert!(audit.contains(&format!("{trades} fills, 0 open fills")), "{audit}");
    }
}

#[test]
fn wiping_each_member_as_soon_as_the_last_is_ready_loses_no_history() {
    let mut network = Network::found(17451);
    let trades = network.start_with_a_past();
    for name in BTC {
        network.stop(name, "KILL");
        network.shell(&format!("rm -r {name}/data"));
        network.start(name, "true");
        let status =
            network.await_peer(name, "the member to be ready", |peer| peer["ready"] == true);
        assert!(status["peer"]["history"]["repaired_commits"].as_u64() > Some(0), "{status}");
    }
    network.assert_nothing_lost("BTC-3", trades);
}

#[test]
fn damaged_history_is_noticed_and_repaired_and_an_archive_serves_it() {
    let mut network = Network::found(17452);
    let trades = network.start_with_a_past();
    BTC.iter().chain(&["EUR-0"]).for_each(|name| _ = network.stop(name, "TERM"));
    network.shell(
        "file() { ls $1/data/history/*.history; }
         printf x | dd of=$(file BTC-0) bs=1 seek=100 conv=notrunc 2>/dev/null
         dd if=/dev/zero of=$(file BTC-1) bs=1024 count=2 conv=notrunc 2>/dev/null
         cp $(file EUR-0) $(file BTC-2)
         mkdir archive",
    );
    let archive = network.path("archive");
    network.configure("BTC-3", |c| (c.history_archive, c.history_local_mb) = (Some(archive), 0));
    let refusal = network.run("node --config BTC-3/node.toml").unwrap_err();
    assert!(refusal.contains("history_archive does not seem to be mounted"), "{refusal}");
    fs::create_dir(refusal.split_whitespace().last().unwrap()).unwrap();
    BTC.iter().chain(&["EUR-0"]).for_each(|name| network.start(name, "true"));
    for name in &BTC[..3] {
        network.await_peer(name, "the damage to be repaired", |peer| {
            let history = &peer["history"];
            history["damaged_files"] == 1
                && history["missing_commits"] == 0
                && peer["ready"] == true
        });
    }
    let archived = || {
        let files = fs::read_dir(network.path("BTC-3/data/history/archive")).unwrap().flatten();
        files.filter(|file| !file.file_name().to_string_lossy().starts_with("held-by-")).count()
    };
    eventually("history to be archived", || (archived() == 1).then_some(()));

    // Now only the archive has the old commits.
    for name in &BTC[..3] {
        network.stop(name, "TERM");
        network.shell(&format!("rm {name}/data/history/*.history"));
    }
    BTC[..3].iter().for_each(|name| network.start(name, "true"));
    network.await_ready([4, 4]);
    network.assert_nothing_lost("BTC-3", trades);
}

#[test]
fn status_names_why_a_restored_member_waits_and_the_remedy_works() {
    let mut network = Network::found(17453);
    network.start_all();
    network.trade("before");
    let absent = format!("BTC/{}", network.local("BTC-1").unwrap()["peer"]["peer"]);
    network.shell("cp -a BTC-0/data old 2>/dev/null || true");
    ["BTC-0", "BTC-1"].iter().for_each(|name| _ = network.stop(name, "KILL"));
    network.shell("rm -r BTC-0/data; mv old BTC-0/data");
    network.start("BTC-0", "true");
    let cause = format!("it has lost data, and cannot sign until it hears from {absent}; start");
    let table =
        eventually("the cause", || network.run("status").err().filter(|t| t.contains(&cause)));
    let row = table.lines().nth(1).unwrap();
    assert!(row.contains(&absent) && table.contains("delete `doubt`"), "{table}");

    network.stop("BTC-0", "TERM");
    network.shell("rm BTC-0/data/doubt");
    network.start("BTC-0", "true");
    network.await_ready([3, 4]);
    network.ok("sell BTC/EUR 0.01 60000 --key seller");
}

#[test]
fn a_backup_a_stray_log_and_a_snapshot_each_get_their_due() {
    let mut network = Network::found(17457);
    network.start_all();
    network.trade("first");
    let log = |network: &Network| fs::read_to_string(network.path("BTC-0/log")).unwrap();
    let restart = |network: &mut Network, script: &str| {
        network.stop("BTC-0", "KILL");
        network.shell(script);
        network.start("BTC-0", "true");
    };

    // With another member away, any doubt would halt the group.
    network.shell("tar cf backup.tar --atime-preserve BTC-0/data 2>/dev/null || test $? = 1");
    network.stop("BTC-1", "TERM");
    restart(&mut network, "cp EUR-0/data/log/*.log EUR-0/data/log/*.tail BTC-0/data/log");
    network.await_ready([3, 4]);
    network.trade("second");
    let said = log(&network);
    assert!(said.contains("renamed to .foreign") && !said.contains("may lack"), "{said}");
    network.start("BTC-1", "true");
    network.await_ready([4, 4]);

    // A snapshot keeps the directories, the inodes, which links do here, and all their contents. The
    // member signs what follows, since the group has no spare.
    restart(
        &mut network,
        "rm BTC-0/data/admin.sock; cp -al BTC-0/data inodes; cp -a BTC-0/data contents",
    );
    network.stop("BTC-1", "TERM");
    network.await_ready([3, 4]);
    network.trade("third");
    restart(
        &mut network,
        "find BTC-0/data ! -type d -delete; cp -al inodes/. BTC-0/data; rm -r inodes
        cp -a contents/. BTC-0/data",
    );
    eventually("the group to show the loss", || {
        log(&network).contains("lacks something that this peer signed").then_some(())
    });
    assert!(!log(&network).contains("may lack"), "the disk alone cannot tell");
    network.start("BTC-1", "true");
    let groups = network.await_ready([4, 4]);
    assert_eq!(groups[0]["liars"], json!([]));
    network.trade("fourth");
    network.assert_bought("0.04000000");
}

#[test]
fn a_quiet_groups_log_keeps_to_its_bound() {
    const CHECKPOINT_BYTES: u64 = 96 << 10;
    let mut network = Network::found(17458);
    for name in BTC {
        network.configure(name, |config| {
            let ordering = &mut config.tuning.ordering;
            (ordering.checkpoint_bytes, ordering.checkpoint_ratio) = (CHECKPOINT_BYTES, 1);
        });
    }
    network.start_all();
    let has_levelled_off = |name: &&str| {
        network.local(name).unwrap()["peer"]["counters"]["checkpoints_saved"].as_u64() > Some(3)
    };
    let mut most = 0;
    while !BTC.iter().any(has_levelled_off) {
        (0..10).for_each(|_| _ = network.ok("balances --key seller --asset BTC"));
        for name in BTC {
            let files = fs::read_dir(network.path(name).join("data/log")).unwrap();
            most = most.max(files.filter_map(|file| Some(file.ok()?.metadata().ok()?.len())).sum());
        }
    }
    assert!(most <= 4 * CHECKPOINT_BYTES + (256 << 10), "{most}");
}

#[test]
fn a_group_that_is_short_of_space_says_so_and_takes_only_cancels() {
    let mut network = Network::found(17454);
    network.start_all();
    let offer = network.json("sell BTC/EUR 0.01 60000 --key seller --json")["id"].clone();
    let disk = rustix::fs::statvfs(network.root.path()).unwrap();
    let nearly_all_mb = ((disk.f_blocks * disk.f_frsize - 1) >> 20) as u32;
    for name in &BTC[..2] {
        network.stop(name, "TERM");
        network.configure(name, |config| config.disk_reserve_mb = Some(nearly_all_mb));
        network.start(name, "true");
        network.await_peer(name, "the member to be ready", |peer| peer["ready"] == true);
    }
    let table = eventually("all members to know", || {
        let table = network.run("status").err()?;
        let has_verdict = table.contains("BTC: it is short of disk space");
        (has_verdict && table.matches("the group is short of disk space").count() == 4)
            .then_some(table)
    });
    assert!(table.contains(" GB") && table.matches("its disk is short").count() == 2, "{table}");
    assert!(network.run("sell BTC/EUR 0.01 60000 --key seller").is_err());
    network.ok(&format!("cancel {} --key seller", offer.as_str().unwrap()));
    assert!(network.ok("balances --key seller --asset BTC").contains("1.00000000"));
    assert!(fs::read_to_string(network.path("BTC-0/log")).unwrap().contains("short of space"));
}

#[test]
fn a_peer_outlives_a_hang_up_and_log_output_that_is_closed_stuck_or_full() {
    let mut network = Network::found(17455);
    network.shell("mkfifo closed stuck");
    network.start("BTC-0", "true < closed & exec 2> closed; wait");
    let fill = "dd if=/dev/zero of=stuck bs=4096 oflag=nonblock 2>/dev/null";
    network.start("BTC-1", &format!("exec 2<> stuck; {fill}"));
    network.start("BTC-2", "exec 2> /dev/full");
    founders().skip(3).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    network.running.iter().for_each(|(_, peer)| network.shell(&format!("kill -HUP {}", peer.id())));
    network.trade("certificate");
    for name in ["BTC-0", "BTC-2"] {
        assert!(network.local(name).unwrap()["counters"]["log_lines_dropped"].as_u64() > Some(0));
    }
    BTC.iter().for_each(|name| assert_eq!(network.stop(name, "TERM"), Some(0), "{name}"));
}

fn web_socket(http: SocketAddr, path: &str) -> Option<TcpStream> {
    let upgrade = format!(
        "GET {path} HTTP/1.1\r\nhost: a\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
         sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n"
    );
    let (mut socket, mut status) = (TcpStream::connect(http).ok()?, [0; 12]);
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket.write_all(upgrade.as_bytes()).and_then(|()| socket.read_exact(&mut status)).ok()?;
    status.ends_with(b"101").then_some(socket)
}

#[test]
fn sessions_over_web_sockets_leave_files_free_beside_a_full_house_of_strangers() {
    const FILES: usize = 640;
    let mut network = Network::found(17459);
    let http = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    network.configure("BTC-0", |config| {
        (config.http, config.limits.sessions) = (Some(http), 2048);
        config.http_limits.connections_per_address = 2048;
    });
    network.start("BTC-0", &format!("ulimit -n {FILES}"));
    founders().skip(1).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    let sockets: Vec<_> = (0..200).filter_map(|_| web_socket(http, "/v1/session")).collect();
    assert!(sockets.len() >= 100, "{}", sockets.len());
    let dial = |_| TcpStream::connect(network.address("BTC-0")).unwrap();
    let strangers = Vec::from_iter((0..150).map(dial));
    // The first is closed once the peer has taken in as many as it will.
    strangers[0].set_read_timeout(Some(PATIENCE)).unwrap();
    drop((&strangers[0]).read(&mut [0]));
    assert_eq!(network.stop("BTC-0", "TERM"), Some(0));
    let log = fs::read_to_string(network.path("BTC-0/log")).unwrap();
    assert!(!log.contains("Too many open files"), "it ran out of files");
}

#[test]
fn idle_web_sockets_cannot_take_the_files_that_the_disk_needs() {
    let mut network = Network::found(17456);
    let http = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    network.configure("BTC-0", |config| {
        (config.http, config.http_limits.connections_per_address) = (Some(http), 2048);
        (config.tuning.ordering.checkpoint_bytes, config.http_limits.calls_per_second) =
            (8_000, 9_999);
    });
    network.start("BTC-0", "ulimit -n 256");
    founders().skip(1).for_each(|name| network.start(&name, "true"));
    network.await_ready([4, 4]);
    let sockets: Vec<_> = (0..300).filter_map(|_| web_socket(http, "/v1/stream")).collect();
    assert!((16..128).contains(&sockets.len()), "{}", sockets.len());
    // That fills the log's first file.
    (0..12).for_each(|trade| network.trade(&format!("certificate-{trade}")));
    network.await_ready([4, 4]);
    assert_eq!(network.stop("BTC-0", "TERM"), Some(0));
}
