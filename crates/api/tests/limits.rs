//! The server's own limits, beside a peer that accepts connections and never speaks.

use harbourline_api::{Host, Limits, Setup};
use harbourline_types::{Genesis, PeerId, fixture};
use std::io::{ErrorKind, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

const PATIENCE: Duration = Duration::from_secs(60);

struct Server {
    address: SocketAddr,
    peer: TcpListener,
    statuses: Arc<AtomicU32>,
    is_ready: Arc<AtomicBool>,
    _opening: tempfile::NamedTempFile,
}

impl Server {
    fn start(limits: Limits) -> Server {
        Server::on(false, limits)
    }

    fn on(is_test_network: bool, limits: Limits) -> Server {
        Server::named("n".repeat(1 << 16), is_test_network, limits)
    }

    fn named(name: String, is_test_network: bool, limits: Limits) -> Server {
        let [listener, peer] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let mut file = (**fixture::small_network(2, 1, 1).0).clone();
        (file.test_network, file.name) = (is_test_network, name);
        let mut member = file.assets[0].members[0].clone();
        member.address = peer.local_addr().unwrap().to_string();
        let opening = tempfile::NamedTempFile::new().unwrap();
        opening.as_file().set_len(1 << 30).unwrap();
        let (address, statuses) = (listener.local_addr().unwrap(), Arc::new(AtomicU32::new(0)));
        let is_ready = Arc::new(AtomicBool::new(false));
        let (asked, ready) = (statuses.clone(), is_ready.clone());
        let status = Arc::new(move || {
            asked.fetch_add(1, Relaxed);
            Some(serde_json::json!({ "ready": ready.load(Relaxed) }))
        });
        let (genesis, opening_file) = (Genesis::new(file).unwrap().into(), opening.path().into());
        let (listener, admin_listener, proxies) = (Some(listener), None, Vec::new());
        let setup = Setup {
            roster_file: None,
            listener,
            admin_listener,
            proxies,
            genesis,
            opening_file,
            peer: PeerId(0),
            host: Host::Peer(member),
            status,
            limits,
        };
        harbourline_api::spawn(setup).unwrap();
        Server { address, peer, statuses, is_ready, _opening: opening }
    }

    fn send(&self, text: &str) -> TcpStream {
        let mut socket = TcpStream::connect(self.address).unwrap();
        socket.set_read_timeout(Some(PATIENCE)).unwrap();
        socket.write_all(text.as_bytes()).unwrap();
        socket
    }

    fn get(&self, path: &str) -> String {
        answer(self.send(&format!("GET {path} HTTP/1.1\r\nconnection: close\r\n\r\n")))
    }
}

/// All that the server says before it hangs up.
fn answer(mut socket: TcpStream) -> String {
    let mut bytes = Vec::new();
    if let Err(error) = socket.read_to_end(&mut bytes) {
        assert_eq!(error.kind(), ErrorKind::ConnectionReset);
    }
    String::from_utf8(bytes).unwrap()
}

#[track_caller]
fn assert_refused(answer: &str, status: u16, code: &str) {
    let fits = answer.starts_with(&format!("HTTP/1.1 {status} "));
    assert!(fits && answer.contains(&format!(r#""code":"{code}""#)), "{answer}");
    assert_eq!(answer.contains("\r\nretry-after: 1\r\n"), matches!(status, 429 | 503), "{answer}");
}

#[test]
fn a_load_balancer_that_asks_with_options_gets_the_same_answer() {
    let server = Server::start(Limits::default());
    let check = || answer(server.send("OPTIONS /ready HTTP/1.0\r\n\r\n"));
    server.is_ready.store(true, Relaxed);
    assert!(check().starts_with("HTTP/1.0 200 "));
    server.is_ready.store(false, Relaxed);
    assert!(check().starts_with("HTTP/1.0 503 "));
}

#[test]
fn a_caller_is_not_told_ready_on_a_word_from_before_its_call() {
    let server = Server::start(Limits::default());
    server.is_ready.store(true, Relaxed);
    assert!(server.get("/ready").starts_with("HTTP/1.1 200 "));
    server.is_ready.store(false, Relaxed);
    assert_refused(&server.get("/ready"), 503, "catching_up");
}

#[test]
fn the_peer_is_left_alone_until_a_call_needs_it() {
    let server = Server::start(Limits::default());
    server.peer.set_nonblocking(true).unwrap();
    assert!(server.get("/").contains("content-security-policy: default-src 'none'"));
    assert_refused(&server.get("/v1/demo-traders"), 404, "not_found");
    assert_eq!(server.peer.accept().unwrap_err().kind(), ErrorKind::WouldBlock);
    assert_eq!(server.statuses.load(Relaxed), 0);

    let started = Instant::now();
    (0..50).for_each(|_| assert_refused(&server.get("/ready"), 503, "catching_up"));
    assert!(u128::from(server.statuses.load(Relaxed)) <= 1 + started.elapsed().as_millis() / 200);

    assert_refused(&server.get("/v1/depth?market=A0/A1"), 503, "catching_up");
    assert!(server.peer.accept().is_ok());
    assert_refused(&server.get("/v1/depth?market=A0/A1"), 503, "catching_up");
}

#[test]
fn an_answer_that_is_larger_than_all_the_room_is_still_given() {
    let limits = Limits { unsent_mib: 1, ..Limits::default() };
    let given = Server::named("n".repeat(2 << 20), false, limits).get("/v1/genesis");
    assert!(given.starts_with("HTTP/1.1 200") && given.len() > 2 << 20, "{}", &given[..20]);
}

#[test]
fn oversized_requests_and_answers_are_refused() {
    let server = Server::start(Limits { unsent_mib: 0, ..Limits::default() });
    let body = " ".repeat((256 << 10) + 1);
    let head = "POST /v1/prepare HTTP/1.1\r\nconnection: close\r\ncontent-length";
    let posted = server.send(&format!("{head}: {}\r\n\r\n{body}", body.len()));
    assert_refused(&answer(posted), 413, "too_large");
    let headers = format!("GET / HTTP/1.1\r\nx: {}", "y".repeat(32 << 10));
    assert!(answer(server.send(&headers)).starts_with("HTTP/1.1 431"));
    assert_refused(&server.get("/v1/genesis"), 503, "overloaded");
}

#[test]
fn slow_callers_lose_their_connections() {
    // Only there does a broker give out its large file of opening balances with no word from a group.
    let server = Server::on(true, Limits { connections: 4, ..Limits::default() });
    let mute = server.send("");
    let mid_headers = server.send("GET / HTTP/1.1\r\n");
    let mid_body = server.send("POST /v1/prepare HTTP/1.1\r\ncontent-length: 9\r\n\r\n{");
    let _deaf = server.send("GET /v1/opening HTTP/1.1\r\n\r\n");
    assert_refused(&answer(server.send("")), 503, "overloaded");

    assert_eq!([answer(mute), answer(mid_headers)], ["", ""]);
    assert_refused(&answer(mid_body), 408, "too_slow");
    let deadline = Instant::now() + PATIENCE;
    loop {
        let _others = [(); 3].map(|()| server.send(""));
        if server.get("/health").ends_with("ok\n") {
            break;
        }
        assert!(Instant::now() < deadline, "a caller that does not read keeps its connection");
        std::thread::sleep(Duration::from_millis(100));
    }
}

#[test]
fn a_socket_that_pings_and_does_not_read_is_read_no_further() {
    let server = Server::start(Limits::default());
    let mut socket = server.send(
        "GET /v1/stream HTTP/1.1\r\nconnection: upgrade\r\nupgrade: websocket\r\n\
         sec-websocket-version: 13\r\nsec-websocket-key: AAAAAAAAAAAAAAAAAAAAAA==\r\n\r\n",
    );
    let mut status = [0; 12];
    socket.read_exact(&mut status).unwrap();
    assert_eq!(&status, b"HTTP/1.1 101");
    let pings = [&[0x89, 0x80 | 125][..], &[0; 4 + 125]].concat().repeat(8_000);
    socket.set_write_timeout(Some(Duration::from_secs(2))).unwrap();
    // The kernel's buffers hold some megabytes each way.
    assert!((0..128).any(|_| socket.write_all(&pings).is_err()), "it took 128 MB of pings");
}
