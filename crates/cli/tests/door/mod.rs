//! The limits on callers, and what is kept from them. The tests play the proxy's part.

use crate::calling::{Api, PATIENCE, account, once, order};
use rustix::process::Signal;
use serde_json::{Value, json};
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use tungstenite::client::IntoClientRequest;
use tungstenite::protocol::frame::coding::CloseCode;
use tungstenite::{Message, WebSocket};

const GREEDY: &str = "192.0.2.1";
const HONEST: &str = "192.0.2.2";

fn connect(url: &str) -> TcpStream {
    let socket = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
    socket.set_read_timeout(Some(PATIENCE)).unwrap();
    socket
}

/// The whole answer to `request`, such as `GET /health`, made for `caller`.
fn ask(url: &str, caller: &str, request: &str, body: &str) -> String {
    let (mut socket, mut answer, length) = (connect(url), Vec::new(), body.len());
    let headers =
        format!("connection: close\r\nx-forwarded-for: {caller}\r\ncontent-length: {length}");
    socket.write_all(format!("{request} HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).unwrap();
    // A reset may follow an answer to a request that was not read to its end.
    let _ = socket.read_to_end(&mut answer);
    String::from_utf8(answer).unwrap()
}

fn open_socket(url: &str, caller: &str) -> Option<WebSocket<TcpStream>> {
    let mut request =
        format!("{}/v1/stream", url.replace("http", "ws")).into_client_request().unwrap();
    request.headers_mut().insert("x-forwarded-for", caller.parse().unwrap());
    tungstenite::client(request, connect(url)).ok().map(|(socket, _)| socket)
}

/// The type of the first message of each of `count` new subscriptions, or its error's code.
fn subscribe(socket: &mut WebSocket<TcpStream>, count: usize) -> Vec<String> {
    for id in 0..count {
        let request = json!({ "op": "subscribe", "id": id.to_string(), "channel": "trades", "market": "BTC/EUR" });
        socket.send(Message::text(request.to_string())).unwrap();
    }
    let texts = std::iter::repeat_with(|| socket.read().unwrap().into_data());
    let messages = texts.filter_map(|text| serde_json::from_slice::<Value>(&text).ok());
    let kind = |message: Value| {
        Some(message["error"]["code"].as_str().or(message["type"].as_str())?.to_owned())
    };
    let mut kinds: Vec<_> =
        messages.filter_map(kind).filter(|kind| kind != "heartbeat").take(count).collect();
    kinds.sort();
    kinds
}

fn closing(socket: &mut WebSocket<TcpStream>) -> (CloseCode, String) {
    loop {
        if let Message::Close(frame) = socket.read().unwrap() {
            return frame.map(|frame| (frame.code, frame.reason.to_string())).unwrap();
        }
    }
}

#[test]
fn a_greedy_caller_behind_a_proxy_meets_its_limits_and_an_honest_one_trades() {
    let mut api = Api::start();
    api.restart(0, |config| {
        let limits = &mut config.http_limits;
        (limits.connections_per_address, limits.subscriptions_per_address) = (3, 4);
        limits.calls_per_second = 10;
    });
    let url = &api.urls[0];
    let mut held: Vec<_> = (0..3).map(|_| open_socket(url, GREEDY).unwrap()).collect();
    assert!(open_socket(url, GREEDY).is_none());
    let refusal = ask(url, &format!("127.0.0.1, {GREEDY}"), "GET /health", "");
    assert!(
        refusal.starts_with("HTTP/1.1 503") && refusal.contains("retry-after: 1\r\n"),
        "{refusal}"
    );
    assert_eq!(subscribe(&mut held[0], 3), ["snapshot"; 3]);
    assert_eq!(subscribe(&mut held[1], 2), ["snapshot", "too_many_subscriptions"]);
    held.pop();
    let mut answers = (0..10_000).map(|_| ask(url, GREEDY, "GET /health", ""));
    let refusal = answers.find(|answer| answer.starts_with("HTTP/1.1 429")).unwrap();
    assert!(
        refusal.contains("retry-after: 1\r\n") && refusal.contains("rate_limited"),
        "{refusal}"
    );

    let actions = [order("sell", "1", "60000", json!({}))];
    let signed = api.sign(0, json!({ "owner": account(0), "actions": actions }));
    let answer = ask(url, HONEST, "POST /v1/requests", &signed.to_string());
    assert!(
        answer.contains("content-length") && answer.contains(r#""type":"escrowed""#),
        "{answer}"
    );
    assert_eq!(subscribe(&mut open_socket(url, HONEST).unwrap(), 4), ["snapshot"; 4]);
}

#[test]
fn metrics_and_status_are_only_at_the_operators_address() {
    let mut api = Api::start();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    api.restart(0, |config| config.http_admin = Some(address));
    let admin = api.urls.len();
    api.urls.push(format!("http://{address}"));
    assert_eq!(api.call(admin, "/v1/status", None)["ready"], true);
    let has_all = |metrics: Value| {
        let disk =
            ["free_bytes", "is_short"].map(|name| format!("harbourline_disk{{name=\"{name}\"}} "));
        let others = ["harbourline_ready 1\n", "harbourline_recent_stages_p99_us{name=\"sync\"} "];
        let mut lines = disk.iter().map(String::as_str).chain(others);
        lines.all(|line| metrics.as_str().unwrap().contains(&format!("\n{line}"))).then_some(())
    };
    once(|| has_all(api.call(admin, "/metrics", None)));
    let public = api.command(&["status", "--json", "--genesis", "net/genesis.json"]);
    let public: Value = serde_json::from_slice(&public.stdout).unwrap();
    let own = &public[0]["peers"][0]["status"];
    assert_eq!(json!([own["ready"], own["counters"], own["gauges"]]), json!([true, {}, {}]));
    for (broker, path) in
        [(0, "/metrics"), (0, "/v1/status"), (1, "/metrics"), (admin, "/v1/groups")]
    {
        assert_eq!(api.try_call(broker, path, None).unwrap().0, 404, "{path}");
    }
}

#[test]
fn metrics_are_explained_and_show_a_partner_that_is_down_while_nobody_trades() {
    let mut api = Api::start();
    let address = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    api.restart(0, |config| config.http_admin = Some(address));
    api.urls.push(format!("http://{address}"));
    let scrape_until = |answers: [u8; 2]| {
        once(|| {
            let text = api.call(api.urls.len() - 1, "/metrics", None).as_str()?.to_owned();
            let line =
                |(asset, it)| format!("harbourline_group_answers{{asset=\"{asset}\"}} {it}\n");
            let mut lines = ["BTC", "EUR"].into_iter().zip(answers).map(line);
            (text.contains("harbourline_disk") && lines.all(|it| text.contains(&it)))
                .then_some(text)
        })
    };
    let text = scrape_until([1, 1]);
    let alerts = include_str!("../../../../examples/monitoring/alerts.yml");
    let dashboard = include_str!("../../../../examples/monitoring/dashboard.json");
    let all = [text.as_str(), alerts, dashboard].concat();
    let words = all.split(|it: char| !it.is_ascii_alphanumeric() && it != '_');
    for family in words.filter(|word| word.starts_with("harbourline_")) {
        assert!(text.contains(&format!("# HELP {family} ")), "metrics/help.txt lacks {family}");
    }
    (4..6).for_each(|peer| api.signal(peer, rustix::process::Signal::STOP));
    scrape_until([1, 0]);
    (4..6).for_each(|peer| api.signal(peer, rustix::process::Signal::CONT));
    scrape_until([1, 1]);
}

#[test]
fn long_headers_are_refused_and_sockets_are_closed_with_a_reason() {
    let api = Api::start();
    let url = &api.urls[0];
    let status = |bytes: usize| {
        ask(url, &format!("{},{HONEST}", "x".repeat(bytes)), "GET /health", "")[9..12].to_owned()
    };
    assert_eq!([32_000, 33_000, 40_000, 50_000].map(status), ["200", "431", "431", "431"]);

    let [mut wordy, mut garbled, mut quiet] = [(); 3].map(|()| open_socket(url, HONEST).unwrap());
    wordy.send(Message::text("x".repeat(50_000))).unwrap();
    assert_eq!(closing(&mut wordy), (CloseCode::Size, "a message has at most 4096 bytes".into()));
    let unmasked_frame = [0x81, 1, b'x'];
    garbled.get_mut().write_all(&unmasked_frame).unwrap();
    assert_eq!(closing(&mut garbled).0, CloseCode::Protocol);
    assert_eq!(subscribe(&mut quiet, 1), ["snapshot"]);
    api.signal(0, Signal::TERM);
    assert_eq!(closing(&mut quiet).0, CloseCode::Away);
    once(|| api.try_call(0, "/health", None).is_none().then_some(()));
}
