//! A broker's HTTP API, as a liar or a slow link passes it on.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};

/// The address of a proxy for `broker`. `wrap` may add TLS.
pub fn proxy<S: Read + Write>(
    broker: String,
    manner: impl Fn(&str, &dyn Fn(&str) -> Vec<u8>) -> Vec<u8> + Send + 'static,
    wrap: impl Fn(TcpStream) -> S + Send + 'static,
) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let ask = move |path: &str| {
        ureq::get(format!("{broker}{path}")).call().unwrap().body_mut().read_to_vec().unwrap()
    };
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten().map(wrap) {
            let lines = BufReader::new(&mut socket).lines().map_while(Result::ok);
            let head: Vec<_> = lines.take_while(|line| !line.is_empty()).collect();
            let Some(first) = head.first() else { continue };
            let body = manner(first.split(' ').nth(1).unwrap(), &ask);
            let length = body.len();
            write!(
                socket,
                "HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-length: {length}\r\n\r\n"
            )
            .unwrap();
            socket.write_all(&body).and_then(|()| socket.flush()).unwrap();
        }
    });
    address
}
