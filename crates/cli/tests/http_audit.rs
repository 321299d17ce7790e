//! `harbourline audit --from`, through a broker that lies.

mod calling;
mod proxying;

use base64::prelude::*;
use calling::{Api, order};
use harbourline_types::{Extract, codec};
use proxying::proxy;
use serde_json::{Value, json};
use std::sync::Arc;

/// Answers each path, given a way to ask the true broker.
type Manner = fn(&str, &dyn Fn(&str) -> Vec<u8>) -> Vec<u8>;

fn audit(api: &Api, url: &str, more: &[&str]) -> Result<(), String> {
    let output =
        api.command(&[&["audit", "--from", url, "--genesis", "net/genesis.json"], more].concat());
    output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
}

fn drop_a_record(path: &str, ask: &dyn Fn(&str) -> Vec<u8>) -> Vec<u8> {
    if !path.starts_with("/v1/commits?asset=EUR") {
        return ask(path);
    }
    let mut answer: Value = serde_json::from_slice(&ask(path)).unwrap();
    let first = &mut answer["evidence"][0];
    let bytes = BASE64_STANDARD.decode(first.as_str().unwrap()).unwrap();
    let mut extract: Extract = codec::decode(&bytes).unwrap();
    extract.records.pop();
    *first = BASE64_STANDARD.encode(codec::encode(&extract)).into();
    answer.to_string().into()
}

#[test]
fn a_broker_cannot_cut_an_audit_short_or_have_a_group_blamed() {
    let api = Api::start();
    api.act(0, order("sell", "1", "60000", json!({})));
    api.act(1, order("buy", "1", "60000", json!({})));
    let through = |manner: Manner| {
        audit(&api, &format!("http://{}", proxy(api.urls[0].clone(), manner, |plain| plain)), &[])
    };
    assert_eq!(through(|path, ask| ask(path)), Ok(()));
    let stale: Manner = |path, ask| ask(path.split("?nonce=").next().unwrap());
    let short: Manner = |path, ask| match path.starts_with("/v1/commits?asset=EUR") {
        true => ask("/v1/commits?asset=EUR&limit=1"),
        false => ask(path),
    };
    for (manner, expected) in [
        (stale, "no current answer from BTC"),
        (short, "does not give commit 2 of EUR"),
        (drop_a_record, "the broker altered or left out records of EUR"),
    ] {
        let said = through(manner).unwrap_err();
        assert!(said.contains(expected) && !said.contains("audit failed"), "{said}");
    }
    let nameless: Manner = |path, ask| if path == "/v1/network" { b"[]".into() } else { ask(path) };
    let url = format!("http://{}", proxy(api.urls[0].clone(), nameless, |plain| plain));
    let said = audit(&api, &url, &["--key", "net/setup/alice.key"]).unwrap_err();
    assert!(said.contains("the broker does not say who it is"), "{said}");
    let unanchored = api.command(&["audit", "--from", &api.urls[0]]);
    assert!(String::from_utf8(unanchored.stderr).unwrap().contains("give --genesis"));
}

#[test]
fn a_broker_behind_a_private_authority_is_audited_once_that_is_trusted() {
    let api = Api::start();
    let mut authority = rcgen::CertificateParams::default();
    authority.is_ca = rcgen::IsCa::Ca(rcgen::BasicConstraints::Unconstrained);
    let [own, key] = [(); 2].map(|()| rcgen::KeyPair::generate().unwrap());
    let authority = rcgen::CertifiedIssuer::self_signed(authority, own).unwrap();
    let server = rcgen::CertificateParams::new(["127.0.0.1".to_owned()]).unwrap();
    let chain = vec![server.signed_by(&key, &authority).unwrap().into()];
    let provider = harbourline_link::tls::web_provider();
    let config = rustls::ServerConfig::builder_with_provider(provider);
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = Arc::new(config.with_single_cert(chain, key.into()).unwrap());
    let tls = move |socket| {
        rustls::StreamOwned::new(rustls::ServerConnection::new(config.clone()).unwrap(), socket)
    };
    let url = format!("https://{}", proxy(api.urls[0].clone(), |path, ask| ask(path), tls));
    std::fs::write(api.dir.path().join("ca.pem"), authority.pem()).unwrap();
    assert!(audit(&api, &url, &[]).is_err());
    assert_eq!(audit(&api, &url, &["--ca", "ca.pem"]), Ok(()));
}

#[test]
fn one_asset_is_audited_with_its_totals_while_another_group_is_down() {
    let api = Api::start();
    api.act(0, order("sell", "1", "60000", json!({})));
    api.act(1, order("buy", "0.25", "60000", json!({})));
    (8..12).for_each(|peer| api.signal(peer, rustix::process::Signal::STOP));
    let line = format!("audit --from {} --genesis net/genesis.json --asset btc", api.urls[0]);
    let output = api.command(&line.split(' ').collect::<Vec<_>>());
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "{said}");
    assert!(
        said.contains("BTC: 299.25000000 free + 0.75000000 in escrow = 300.00000000 in 3 accounts"),
        "{said}"
    );

    (4..8).for_each(|peer| api.signal(peer, rustix::process::Signal::STOP));
    let remembering = api.command(&line.split(' ').collect::<Vec<_>>());
    assert!(remembering.status.success(), "two groups have just confirmed the members");
    std::fs::remove_file(api.dir.path().join("net/genesis.roster.json")).unwrap();
    let alone = api.command(&line.split(' ').collect::<Vec<_>>());
    let said = String::from_utf8(alone.stderr).unwrap();
    assert!(!alone.status.success() && said.contains("members unconfirmed"), "{said}");
}
