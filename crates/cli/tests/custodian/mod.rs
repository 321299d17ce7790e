//! `harbourline-node` holds no test code, and cannot be told to lie.

use super::{BINARY, NODE, Network, eventually, founders};
use harbourline_node::admin::{self, Fault};
use harbourline_types::io::Lie;
use std::fs;
use std::process::{Command, Stdio};

const TEST_CODE: [&str; 8] = [
    "harbourline_peer::liar::",
    "harbourline_replica::liars::messages::",
    "harbourline_replica::liars::insider::",
    "harbourline_types::crypto::memo::Remembered",
    "harbourline_store::memory::",
    "harbourline_sim::",
    "harbourline_testbed::",
    "harbourline_trace::",
];

fn test_code_in(program: &str) -> Vec<&'static str> {
    let listed = Command::new("nm").args(["--demangle", program]).output().unwrap();
    let symbols = String::from_utf8(listed.stdout).unwrap();
    assert!(symbols.contains("harbourline_replica::"), "{program} has no symbols");
    TEST_CODE.into_iter().filter(|name| symbols.contains(name)).collect()
}

#[test]
fn the_custodians_program_links_no_test_code() {
    assert_eq!(test_code_in(BINARY), TEST_CODE);
    assert_eq!(test_code_in(NODE), [""; 0]);
}

#[test]
fn the_custodians_program_refuses_to_lie_even_on_a_test_network() {
    let mut network = Network::found(17431);
    let spec = fs::read_to_string(network.path("network.toml")).unwrap();
    fs::write(network.path("network.toml"), format!("test_network = true\n{spec}")).unwrap();
    network.assemble(founders().collect(), "test").unwrap();
    let name = founders().next().unwrap();
    fs::remove_file(network.path(&name).join("node.toml")).unwrap();
    network.ok(&format!("member config {name} --genesis test/genesis.json"));
    let mut node = Command::new(NODE);
    node.args(["--die-with-parent", "--allow-faults", "--config"]);
    node.arg(network.path(&name).join("node.toml"));
    let log = fs::File::create(network.path(&name).join("log")).unwrap();
    network.running.push((name.clone(), node.stderr(log).spawn().unwrap()));

    let data = network.path(&name).join("data");
    eventually("the peer to start", || admin::status(&data).ok());
    let refusal = admin::inject(&data, Fault::Lie(Some(Lie::Equivocate))).unwrap_err();
    assert!(refusal.to_string().contains("holds no liar"), "{refusal}");
    admin::inject(&data, Fault::SlowSyncs { ms: 1 }).unwrap();

    network.stop(&name, "TERM");
    node.args(["--fault", r#"{"lie":"forge"}"#]).stderr(Stdio::piped());
    let at_start = node.output().unwrap();
    assert!(!at_start.status.success());
    assert!(String::from_utf8_lossy(&at_start.stderr).contains("holds no liar"));
}
