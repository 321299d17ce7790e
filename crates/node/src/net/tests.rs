//! Real sockets on loopback, with every network turned by the test's one thread.

mod lossy;

use super::*;
use harbourline_link::{blocking::Session, frame, rustls};
use harbourline_types::limits;
use harbourline_types::{
    BrokerMessage, ClientMessage, GroupId, Opening, Reason, Seat, Verifier, codec, fixture,
};
use mio::Poll;
use std::io::{Read, Write};
use std::thread;

const MAX_STRANGERS: usize = 512;
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(Clone, Debug, PartialEq)]
enum Heard {
    Frame(u16, Vec<u8>),
    Up(u16),
    Down(u16),
    Epoch(usize),
    Opened(Id),
    Said(Id, Vec<u8>),
    Closed(Id),
}
use Heard::*;

struct Host {
    poll: Poll,
    net: Network,
    heard: Vec<Heard>,
}

fn genesis() -> Arc<Genesis> {
    let (assets, opening) = ([("A".to_owned(), 0)], Opening::default());
    let address = |peer| format!("published-{peer}");
    Arc::new(fixture::network("net", &assets, Vec::new(), &opening, address).unwrap())
}

impl Host {
    fn new(peer: u16) -> Host {
        Host::with_key(peer, fixture::peer_key(PeerId(peer)))
    }

    fn with_key(peer: u16, key: SecretKey) -> Host {
        let poll = Poll::new().unwrap();
        let settings = Settings {
            genesis: genesis(),
            id: PeerId(peer),
            key,
            listen: "127.0.0.1:0".parse().unwrap(),
            addresses: BTreeMap::new(),
            limits: Limits { sessions: 2, session_buffers_mb: 4, ..Limits::default() },
            max_strangers: MAX_STRANGERS,
            max_udp_sockets: 8,
            may_be_twin: false,
            wants_couriers: lossy::WANTS_COURIERS.get(),
        };
        let waker = Arc::new(Waker::new(poll.registry(), Token(0)).unwrap());
        let net = Network::new(settings, poll.registry(), waker).unwrap();
        Host { poll, net, heard: Vec::new() }
    }

    fn address(&self) -> String {
        self.net.listening().unwrap().to_string()
    }

    fn knows(&mut self, other: &Host) {
        let published = format!("published-{}", other.net.settings.id);
        self.net.settings.addresses.insert(published, other.address());
    }

    fn reseat(&mut self, group: &fixture::Succession) {
        self.net.reseat(Verifier::new(genesis()).committee(GroupId(0), group.lineage()).unwrap());
    }

    fn send(&mut self, to: u16, frame: &[u8]) {
        self.net.send(PeerId(to), frame);
    }

    fn turn(&mut self) {
        let mut ready = Events::with_capacity(1024);
        self.net.flush(Duration::ZERO);
        self.poll.poll(&mut ready, Some(Duration::from_millis(1))).unwrap();
        self.heard.extend(self.net.receive(&ready).map(|event| match event {
            Event::Frame { from, frame } => Frame(from.0, frame.into()),
            Event::LinkUp(peer) => Up(peer.0),
            Event::LinkDown(peer) => Down(peer.0),
            Event::Lineage(lineage) => Epoch(lineage.len()),
            Event::SessionOpened(id) => Opened(id),
            Event::SessionFrame { session, frame } => Said(session, frame.into()),
            Event::SessionClosed(id) => Closed(id),
            Event::Disk(_) | Event::Job(_) => unreachable!(),
        }));
    }

    fn has(&self, from: u16, frame: &[u8]) -> bool {
        self.heard.contains(&Frame(from, frame.into()))
    }

    /// Runs a client on another thread while this host turns.
    fn client<T: Send + 'static>(&mut self, act: fn(&mut Session) -> T) -> (Session, T) {
        let address = self.address();
        let client = thread::spawn(move || {
            let mut session = Session::open(&address, genesis().id(), PATIENCE).unwrap();
            let result = act(&mut session);
            (session, result)
        });
        until(&mut [self], |_| client.is_finished());
        client.join().unwrap()
    }

    /// A session that has said something, and its id.
    fn session(&mut self) -> (Session, Id) {
        self.heard.clear();
        let session = self.client(|session| session.send(b"hi").unwrap()).0;
        until(&mut [self], |hosts| hosts[0].heard.len() == 2);
        let Opened(id) = self.heard[0] else { panic!("{:?}", self.heard) };
        assert_eq!(self.heard[1], Said(id, b"hi".into()));
        (session, id)
    }
}

fn until(hosts: &mut [&mut Host], done: impl Fn(&[&mut Host]) -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !done(hosts) {
        assert!(Instant::now() < deadline, "timed out");
        hosts.iter_mut().for_each(|host| host.turn());
    }
}

fn pair() -> (Host, Host) {
    let (mut a, mut b) = (Host::new(0), Host::new(1));
    a.knows(&b);
    b.knows(&a);
    (a, b)
}

fn linked() -> (Host, Host) {
    let (mut a, mut b) = pair();
    a.send(1, b"first");
    until(&mut [&mut a, &mut b], |hosts| hosts[1].has(0, b"first"));
    a.heard.clear();
    b.heard.clear();
    (a, b)
}

fn goodbye(session: &mut Session) -> Vec<BrokerMessage> {
    let messages = codec::decode(&session.receive().unwrap()).unwrap();
    assert_eq!(session.receive().unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    messages
}

#[test]
fn frames_of_all_sizes_arrive_in_order_by_host_name() {
    let (mut a, mut b) = pair();
    a.net
        .settings
        .addresses
        .insert("published-1".into(), b.address().replace("127.0.0.1", "localhost"));
    let frames = [0, 1, 16_384, 3 << 20, 5].map(|size| vec![size as u8; size]);
    frames.iter().for_each(|frame| a.send(1, frame));
    until(&mut [&mut a, &mut b], |hosts| hosts[1].heard.len() == 6);
    assert!(b.heard[1..] == frames.map(|frame| Frame(0, frame)));

    let largest = vec![7; limits::MAX_PEER_FRAME];
    b.send(0, &largest);
    until(&mut [&mut a, &mut b], |hosts| matches!(hosts[0].heard.last(), Some(Frame(..))));
    assert!(a.has(1, &largest));
}

#[test]
fn a_resting_link_is_not_read_and_loses_nothing() {
    let (mut a, mut b) = linked();
    let (started, rest) = (b.net.now, Duration::from_millis(300));
    b.net.rest(PeerId(0), rest);
    a.send(1, b"held");
    b.send(0, b"free");
    until(&mut [&mut a, &mut b], |hosts| hosts[1].has(0, b"held"));
    assert!(started.elapsed() >= rest && a.has(1, b"free"));
}

#[test]
fn dials_that_cross_at_any_stage_leave_one_connection_and_lose_nothing() {
    for (lead, swap) in (0..8).flat_map(|lead| [(lead, false), (lead, true)]) {
        let (mut a, mut b) = pair();
        if swap {
            std::mem::swap(&mut a, &mut b);
        }
        let (id_a, id_b) = (a.net.settings.id.0, b.net.settings.id.0);
        a.send(id_b, b"from a");
        (0..lead).for_each(|step| if step % 2 == 0 { a.turn() } else { b.turn() });
        b.send(id_a, b"from b");
        let settled = |host: &&mut Host| host.heard.len() >= 2 && host.net.connections.len() == 1;
        until(&mut [&mut b, &mut a], |hosts| hosts.iter().all(settled));
        assert_eq!(a.heard, [Up(id_b), Frame(id_b, b"from b".into())], "{lead} {swap}");
        assert_eq!(b.heard, [Up(id_a), Frame(id_a, b"from a".into())], "{lead} {swap}");
    }
}

#[test]
fn a_restarted_peer_is_dialled_again_unasked() {
    let (mut a, b) = linked();
    drop(b);
    until(&mut [&mut a], |hosts| hosts[0].heard.starts_with(&[Down(1), Down(1)]));
    let mut b = Host::new(1);
    a.knows(&b);
    until(&mut [&mut a, &mut b], |hosts| hosts[0].heard.last() == Some(&Up(1)));
    assert_eq!(b.heard, [Up(0)]);
}

#[test]
fn twins_are_both_heard_and_neither_pushes_the_other_out() {
    let ((mut a, mut b), mut twin) = (linked(), Host::new(1));
    twin.knows(&a);
    twin.net.settings.may_be_twin = true;
    twin.send(0, b"twin");
    until(&mut [&mut a, &mut b, &mut twin], |hosts| hosts[0].has(1, b"twin"));
    a.send(1, b"both");
    b.send(0, b"still");
    let all =
        |h: &[&mut Host]| h[0].has(1, b"still") && h[1].has(0, b"both") && h[2].has(0, b"both");
    until(&mut [&mut a, &mut b, &mut twin], all);
    assert!([a, b, twin].iter().all(|host| host.net.counters.links_lost == 0));
}

#[test]
fn a_second_run_that_two_mates_refuse_gives_up_and_one_refusal_does_not_stop_it() {
    for taken in [1, 2] {
        let [mut first, mut second, mut a, mut b, mut c] = [0, 0, 1, 2, 3].map(Host::new);
        for mate in [&a, &b, &c] {
            first.knows(mate);
            second.knows(mate);
        }
        (1..=taken).for_each(|mate| first.send(mate, b"first"));
        let hosts = &mut [&mut first, &mut second, &mut a, &mut b, &mut c];
        until(hosts, |it| it[0].net.linked().len() == usize::from(taken));
        (1..=3).for_each(|mate| hosts[1].send(mate, b"second"));
        match taken {
            1 => until(hosts, |it| it[1].heard.contains(&Down(1)) && it[1].net.linked().len() == 2),
            _ => until(hosts, |it| it[1].net.has_twin() && it[1].net.linked().is_empty()),
        }
        assert!(!hosts[2].has(0, b"second") && hosts[0].net.counters.links_lost == 0);
    }
}

#[test]
fn a_peer_that_does_not_read_loses_its_link_and_not_our_memory() {
    let (mut a, _paused) = linked();
    for _ in 0..100 {
        a.send(1, &vec![0; 1 << 20]);
        a.turn();
        let held: usize = a.net.connections.values().map(|open| open.stream.backlog()).sum();
        assert!(held < 34 << 20);
    }
    assert_eq!(a.heard[0], Down(1));
}

#[test]
fn only_the_key_that_holds_a_seat_is_heard() {
    let (mut a, mut old) = linked();
    let mut new = Host::with_key(1, fixture::successor_key(PeerId(1), 1));
    new.knows(&a);
    new.send(0, b"early");
    until(&mut [&mut a, &mut new], |hosts| hosts[1].heard.contains(&Down(0)));
    assert_eq!(a.heard, []);

    a.knows(&new);
    a.reseat(&replaced(&[1]));
    until(&mut [&mut a, &mut old, &mut new], |hosts| hosts[2].heard.contains(&Up(0)));
    old.heard.clear();
    old.send(0, b"old");
    new.send(0, b"new");
    until(&mut [&mut a, &mut old, &mut new], |h| {
        h[0].has(1, b"new") && h[1].heard.contains(&Down(0))
    });
    assert!(!a.has(1, b"old") && !a.has(1, b"early"));
    assert!(old.heard.contains(&Epoch(1)), "a retired key is told so");
}

/// The group after these seats were handed over.
fn replaced(seats: &[u8]) -> fixture::Succession {
    let mut group = fixture::Succession::new(&genesis(), GroupId(0));
    seats.iter().for_each(|seat| group.replace(Seat(*seat), 1));
    group
}

#[test]
fn a_new_key_proves_its_seat_to_a_peer_that_was_away_whichever_dials() {
    for newcomer_dials in [false, true] {
        let (mut away, mut new) =
            (Host::new(0), Host::with_key(1, fixture::successor_key(PeerId(1), 1)));
        new.reseat(&replaced(&[3, 1, 2]));
        match newcomer_dials {
            true => (new.knows(&away), new.send(0, b"")),
            false => (away.knows(&new), away.send(1, b"")),
        };
        until(&mut [&mut away, &mut new], |hosts| hosts[0].heard.contains(&Epoch(3)));
        assert!(!away.heard.contains(&Up(1)), "the core says when a mate is let go");
        away.reseat(&replaced(&[3, 1, 2]));
        let linked = |h: &[&mut Host]| h[0].heard.contains(&Up(1)) && h[1].heard.contains(&Up(0));
        until(&mut [&mut away, &mut new], linked);
    }
}

#[test]
fn the_last_release_is_told_to_upgrade_and_is_never_linked_whichever_dials() {
    let names =
        vec![format!("harbourline/4/{}", genesis().id()).into(), "harbourline/notice".into()];
    let (mut new, mut old) = pair();
    Arc::make_mut(&mut old.net.server).alpn_protocols = names.clone();
    Arc::make_mut(&mut old.net.dialler).alpn_protocols = names.clone();
    new.send(1, b"to the old");
    old.send(0, b"to the new");
    let start = Instant::now();
    until(&mut [&mut new, &mut old], |_| start.elapsed() > Duration::from_millis(500));
    assert!(!new.heard.contains(&Up(1)) && !old.heard.contains(&Up(0)));

    let mut config = ClientConfig::clone(&tls::client_config(genesis().id()));
    config.alpn_protocols = names;
    let tls = rustls::ClientConnection::new(config.into(), tls::server_name()).unwrap();
    let stream =
        rustls::StreamOwned::new(tls, std::net::TcpStream::connect(new.address()).unwrap());
    let caller = thread::spawn(move || {
        Vec::from_iter(io::BufReader::new(stream).bytes().map_while(Result::ok))
    });
    until(&mut [&mut new], |_| caller.is_finished());
    let mut notice = Vec::new();
    frame::put(&harbourline_link::wire::Notice::own(genesis().id()), &mut notice);
    assert_eq!(caller.join().unwrap(), notice);
    assert!(!new.heard.iter().any(|it| matches!(it, Opened(_))));
}

#[test]
fn a_client_of_another_network_is_told_which_one_this_is() {
    let mut host = Host::new(0);
    let (address, other) = (host.address(), harbourline_types::Digest::ZERO);
    let client = thread::spawn(move || Session::open(&address, &other, PATIENCE).err().unwrap());
    until(&mut [&mut host], |_| client.is_finished());
    assert!(
        client
            .join()
            .unwrap()
            .to_string()
            .ends_with(&format!("another network, {}", genesis().id()))
    );
}

#[test]
fn a_filter_is_silent_and_healing_brings_a_new_link() {
    let (mut a, mut b) = linked();
    a.net.set_filter(Filter { deaf_to: vec![PeerId(1)], ..Filter::default() });
    let reads = a.net.counters.reads;
    b.send(0, b"lost");
    a.send(1, b"passes");
    until(&mut [&mut a, &mut b], |h| h[1].has(0, b"passes") && h[0].net.counters.reads > reads);
    assert_eq!((a.heard.len(), b.heard.len()), (0, 1));

    a.net.set_filter(Filter { mute_to: vec![PeerId(1)], ..Filter::default() });
    until(&mut [&mut a, &mut b], |hosts| hosts[1].heard.contains(&Up(0)));
    a.send(1, b"lost");
    b.send(0, b"passes");
    until(&mut [&mut a, &mut b], |hosts| hosts[0].has(1, b"passes"));
    assert!(!a.has(1, b"lost") && !b.has(0, b"lost"));
}

#[test]
fn an_oversized_client_frame_gets_a_goodbye() {
    let messages = Host::new(0).client(|session| {
        session.send(&vec![0; limits::MAX_CLIENT_FRAME + 1]).unwrap();
        goodbye(session)
    });
    assert_eq!(messages.1, [BrokerMessage::Goodbye(Reason::Malformed)]);
}

#[test]
fn a_session_is_closed_after_its_queued_frames() {
    let mut host = Host::new(0);
    let (mut session, id) = host.session();
    host.net.reply(id, b"last");
    host.net.end_session(id);
    host.turn();
    assert_eq!(session.receive().unwrap(), b"last"[..]);
    assert_eq!(session.receive().unwrap_err().kind(), io::ErrorKind::UnexpectedEof);
    assert_eq!((host.heard.last(), host.net.session_count()), (Some(&Closed(id)), 0));
}

#[test]
fn the_client_that_does_not_read_is_the_one_dropped() {
    let mut host = Host::new(0);
    let ((_slow, slow), (_other, other)) = (host.session(), host.session());
    for _ in 0..30 {
        host.net.reply(slow, &vec![0; 1 << 20]);
        host.net.reply(other, b"small");
        host.turn();
    }
    assert_eq!(host.heard[2..], [Closed(slow)]);
}

#[test]
fn an_idle_session_keeps_no_buffer_of_its_largest_frame() {
    let mut host = Host::new(0);
    let (mut session, id) = host.session();
    let client = thread::spawn(move || {
        session.send(&vec![0; limits::MAX_CLIENT_FRAME]).unwrap();
        session.receive().unwrap();
        session
    });
    until(&mut [&mut host], |hosts| hosts[0].heard.len() == 3);
    host.net.reply(id, &vec![0; 200 << 10]);
    until(&mut [&mut host], |_| client.is_finished());
    let stream = &mut host.net.connections.get_mut(&id).unwrap().stream;
    assert!(stream.held() < 16 << 10 && !stream.incoming.try_reclaim(16 << 10));
}

#[test]
fn a_turn_takes_few_of_the_clients_messages_and_loses_none() {
    let mut host = Host::new(0);
    let mut sessions = [host.session().0, host.session().0];
    let pings = codec::encode(&vec![ClientMessage::Ping; limits::MAX_CLIENT_MESSAGES]);
    for session in &mut sessions {
        (0..5).for_each(|_| session.send(&pings).unwrap());
    }
    let (mut frames, deadline) = (0, Instant::now() + PATIENCE);
    while frames < 10 {
        host.heard.clear();
        host.turn();
        assert!(host.heard.len() <= 1 && Instant::now() < deadline, "{}", host.heard.len());
        frames += host.heard.len();
    }
}

#[test]
fn clients_and_idle_strangers_cannot_keep_a_peer_out() {
    let (mut a, mut b) = pair();
    let _sessions = [a.session(), a.session()];
    assert_eq!(a.client(goodbye).1, [BrokerMessage::Goodbye(Reason::Overloaded)]);
    let connect = |_| std::net::TcpStream::connect(a.address()).unwrap();
    crate::process::raise_file_limit();
    let mut idle: Vec<_> = (0..MAX_STRANGERS + 50).map(connect).collect();
    idle.last_mut().unwrap().write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
    b.send(0, b"let in");
    until(&mut [&mut a, &mut b], |hosts| hosts[0].has(1, b"let in"));
    assert!(a.net.connections.len() <= MAX_STRANGERS + 3);
    assert_eq!(a.net.session_count(), 2);
}

/// The HTTP API dials its own peer for each WebSocket session. The test runs again in a network of its own.
#[test]
fn the_limit_on_one_address_spares_the_address_that_the_peer_listens_on() {
    const OWN: &str = "192.0.2.1";
    if std::env::var_os("IN_OWN_NETWORK").is_none() {
        let script =
            format!("ip link set lo up && ip address add {OWN}/24 dev lo && \"$0\" \"$1\"");
        let mut again = std::process::Command::new("unshare");
        again.args(["--map-root-user", "--net", "sh", "-c", &script]).env("IN_OWN_NETWORK", "1");
        again.arg(std::env::current_exe().unwrap()).arg(thread::current().name().unwrap());
        let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
        return assert!(said.contains("ok. 1 passed"), "{said}");
    }
    let mut host = Host::new(0);
    host.net.settings.limits.sessions_per_address = 1;
    host.net.listener = admit::listen(format!("{OWN}:0").parse().unwrap()).unwrap();
    host.poll.registry().register(&mut host.net.listener, LISTENER, Interest::READABLE).unwrap();
    let _sessions = [host.session(), host.session()];
    assert_eq!(host.net.session_count(), 2);
}

#[test]
fn a_peer_with_a_host_name_listens_on_both_kinds_of_address() {
    let listener = admit::listen(crate::listen_address_for("btc.example:0").unwrap()).unwrap();
    let port = listener.local_addr().unwrap().port();
    for host in ["127.0.0.1", "::1"] {
        let machine_has_it = std::net::TcpListener::bind((host, 0)).is_ok();
        assert_eq!(std::net::TcpStream::connect((host, port)).is_ok(), machine_has_it, "{host}");
    }
}

fn dial_from(host: &Host, from: [u8; 4]) -> socket2::Socket {
    use socket2::{Domain, Socket, Type};
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
    socket.bind(&SocketAddr::from((from, 0)).into()).unwrap();
    socket.connect(&host.net.listening().unwrap().into()).unwrap();
    socket
}

#[test]
fn a_new_clients_hello_outlasts_silent_connections_from_many_ranges() {
    let mut host = Host::new(0);
    host.net.settings.max_strangers = 8;
    let name = "peer".try_into().unwrap();
    let mut tls =
        harbourline_link::rustls::ClientConnection::new(host.net.dialler.clone(), name).unwrap();
    let mut sockets = vec![dial_from(&host, [127, 0, 0, 1])];
    tls.write_tls(&mut sockets[0]).unwrap();
    until(&mut [&mut host], |hosts| hosts[0].net.counters.bytes_written > 0);
    sockets.extend((1..8).map(|n| dial_from(&host, [127, n, 0, 1])));
    until(&mut [&mut host], |hosts| hosts[0].net.strangers.len() == 8);
    std::thread::sleep(Duration::from_millis(25));
    sockets.push(dial_from(&host, [127, 8, 0, 1]));
    until(&mut [&mut host], |hosts| hosts[0].net.counters.over_limit > 0);
    assert_eq!(host.net.strangers[0].1, IpAddr::from([127, 0, 0, 1]));
}

/// Whether a handshake from 127.0.0.1 outlasts one each from eight loopback addresses after it.
fn outlasts(host: &mut Host, flood: impl Fn(u8) -> [u8; 4]) -> bool {
    host.net.settings.max_strangers = 8;
    let (first, dial) = ([127, 0, 0, 1], |from| dial_from(host, from));
    let _sockets: Vec<_> = [first].into_iter().chain((1..=8).map(flood)).map(dial).collect();
    until(&mut [host], |hosts| hosts[0].net.counters.over_limit > 0);
    host.net.strangers.iter().any(|(_, source)| *source == IpAddr::from(first))
}

#[test]
fn a_handshake_outlasts_a_flood_from_the_addresses_of_one_range() {
    assert!(outlasts(&mut Host::new(0), |n| [127, 1, n, 1]));
}

#[test]
fn a_handshake_from_a_peers_address_outlasts_a_flood_from_many_ranges() {
    let (mut a, mut b) = pair();
    b.send(0, b"known");
    until(&mut [&mut a, &mut b], |hosts| hosts[0].has(1, b"known"));
    assert!(outlasts(&mut a, |n| [127, n, 0, 1]));
}

#[test]
fn so_does_one_of_a_client_that_has_been_here_before() {
    let mut host = Host::new(0);
    drop(host.session());
    assert!(outlasts(&mut host, |n| [127, n, 0, 1]));
}

#[test]
#[should_panic(expected = "strangers pushed it out")]
fn known_issue_a_flood_of_like_handshakes_from_many_ranges_pushes_out_a_new_clients() {
    assert!(outlasts(&mut Host::new(0), |n| [127, n, 0, 1]), "strangers pushed it out");
}

#[test]
fn a_mate_is_written_to_first_and_the_others_keep_their_frames_and_wake_the_loop() {
    for is_shared in [false, true] {
        let (mut a, mut b) = pair();
        a.net.settings.limits.sessions = 4;
        let mut sessions = [(); 4].map(|()| a.session());
        a.send(1, b"first");
        until(&mut [&mut a, &mut b], |hosts| hosts[1].has(0, b"first"));
        a.net.flush(Duration::MAX);

        sessions.iter().for_each(|(_, id)| a.net.reply(*id, b"answer"));
        a.send(1, b"vote");
        let before = a.net.counters.writes;
        a.net.flush(Duration::ZERO);
        until(&mut [&mut b], |hosts| hosts[0].has(0, b"vote"));
        assert_eq!(a.net.counters.writes - before, 2);
        assert!(a.net.next_wake() <= Instant::now());

        sessions.iter().for_each(|(_, id)| a.net.reply(*id, b"more"));
        if is_shared {
            a.net.write_side_by_side()
        } else {
            a.net.flush(Duration::MAX)
        }
        assert_eq!(a.net.counters.writes - before, 6);
        sessions.iter().for_each(|(_, id)| a.net.reply(*id, b"last"));
        a.net.flush(Duration::MAX);
        for (session, _) in &mut sessions {
            let heard = [(); 3].map(|()| session.receive().unwrap());
            assert_eq!(heard, [&b"answer"[..], b"more", b"last"]);
        }
    }
}
