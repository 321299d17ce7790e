//! Which panics end a peer. The test runs itself again, as the process that panics.

use harbourline_api::{Host, Limits, Setup};
use harbourline_types::{PeerId, fixture};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::process::ExitStatusExt;
use std::process::Command;
use std::sync::Arc;

const NAME: &str = "a_panic_in_the_api_fails_its_call_and_any_other_ends_the_process";
const IS_CHILD: &str = "HARBOURLINE_PANICS";

fn panic_in_the_api_and_then_outside() {
    harbourline_node::abort_on_panic();
    let (genesis, _) = fixture::small_network(2, 1, 1);
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let setup = Setup {
        roster_file: None,
        listener: Some(listener),
        admin_listener: None,
        proxies: Vec::new(),
        host: Host::Peer(genesis.assets[0].members[0].clone()),
        genesis,
        opening_file: Default::default(),
        peer: PeerId(0),
        status: Arc::new(|| panic!("in the API")),
        limits: Limits::default(),
    };
    let _serving = harbourline_api::spawn(setup).unwrap();
    for _ in 0..2 {
        let (mut socket, mut answer) = (TcpStream::connect(address).unwrap(), String::new());
        socket.write_all(b"GET /ready HTTP/1.1\r\nconnection: close\r\n\r\n").unwrap();
        socket.read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    }
    std::thread::spawn(|| panic!("in the ledger")).join().unwrap_err();
}

#[test]
fn a_panic_in_the_api_fails_its_call_and_any_other_ends_the_process() {
    if std::env::var_os(IS_CHILD).is_some() {
        return panic_in_the_api_and_then_outside();
    }
    let directory = tempfile::tempdir().unwrap();
    let mut child = Command::new(std::env::current_exe().unwrap());
    child.args([NAME, "--nocapture"]).env(IS_CHILD, "1").current_dir(&directory);
    let ended = child.output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(said.contains("in the API") && said.contains("in the ledger"), "{said}");
    assert_eq!(ended.status.signal(), Some(rustix::process::Signal::ABORT.as_raw()));
}
