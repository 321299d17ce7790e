//! TLS over TCP: `cubic`, `bbr`, `twice` (all on two connections, and the first wins) or `striped` (over 16).
use crate::{End, far};
use harbourline_link::{rustls::*, tls};
use harbourline_types::{Digest, SecretKey};
use socket2::{Domain, Socket, Type};
use std::io::{BufRead, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::os::fd::{AsFd, BorrowedFd};
use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::time::Instant;

const STRIPE: usize = 2800;
/// Below the diallers' ports, so that the wire has every first end on one side.
static PORT: AtomicU16 = AtomicU16::new(2000);

struct Tcp {
    all: Vec<(TcpStream, Connection, usize)>,
    is_striped: bool,
    sent: usize,
    scratch: Vec<u8>,
}

pub fn connect(control: &str) -> [(TcpStream, Connection); 2] {
    let open = || {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket.set_tcp_congestion(control.as_bytes()).unwrap();
        socket.set_tcp_nodelay(true).unwrap();
        socket
    };
    let (listener, dialler, network, key) = (open(), open(), Digest([1; 32]), SecretKey::from_seed([1; 32]));
    listener.bind(&SocketAddr::from(([0; 4], PORT.fetch_add(1, Relaxed))).into()).unwrap();
    listener.listen(1).unwrap();
    dialler.connect(&far(listener.local_addr().unwrap().as_socket().unwrap()).into()).unwrap();
    let mut client: Connection = ClientConnection::new(tls::peer_config(&network, &key), tls::server_name()).unwrap().into();
    let mut server: Connection = ServerConnection::new(tls::server_config(&network, &key)).unwrap().into();
    for _ in 0..3 {
        let mut wire = Vec::new();
        while client.wants_write() { client.write_tls(&mut wire).unwrap(); }
        if !wire.is_empty() { server.read_tls(&mut &wire[..]).unwrap(); }
        server.process_new_packets().unwrap();
        (client, server) = (server, client);
    }
    [(dialler, server), (listener.accept().unwrap().0, client)].map(|(socket, mut tls)| {
        socket.set_nonblocking(true).unwrap();
        tls.set_buffer_limit(None);
        (socket.into(), tls)
    })
}

pub fn pair(how: &str) -> [Box<dyn End>; 2] {
    let (control, count) = match how { "twice" => ("cubic", 2), "striped" => ("cubic", 16), control => (control, 1) };
    let mut ends = [(); 2].map(|()| Tcp { all: Vec::new(), is_striped: count > 2, sent: 0, scratch: vec![0; 1 << 20] });
    for _ in 0..count {
        ends.iter_mut().zip(connect(control)).for_each(|(end, (socket, tls))| end.all.push((socket, tls, 0)));
    }
    ends.map(|end| Box::new(end) as _)
}

impl End for Tcp {
    fn send(&mut self, mut bytes: &[u8]) {
        if !self.is_striped {
            return self.all.iter_mut().for_each(|it| it.1.writer().write_all(bytes).unwrap());
        }
        while let Some(piece) = bytes.split_off(..bytes.len().min(STRIPE - self.sent % STRIPE)).filter(|it| !it.is_empty()) {
            self.all[self.sent / STRIPE % 16].1.writer().write_all(piece).unwrap();
            self.sent += piece.len();
        }
    }

    fn turn(&mut self) -> usize {
        for (socket, tls, got) in &mut self.all {
            while tls.wants_write() && tls.write_tls(socket).is_ok() {}
            let length = socket.read(&mut self.scratch).unwrap_or(0);
            let mut rest = &self.scratch[..length];
            while !rest.is_empty() {
                tls.read_tls(&mut rest).unwrap();
                tls.process_new_packets().unwrap();
                while let Ok(length @ 1..) = tls.reader().fill_buf().map(<[u8]>::len) {
                    tls.reader().consume(length);
                    *got += length;
                }
            }
        }
        let got = self.all.iter().map(|it| it.2);
        match self.is_striped {
            true => got.enumerate().map(|(at, got)| (got / STRIPE * 16 + at) * STRIPE + got % STRIPE).min().unwrap(),
            false => got.max().unwrap(),
        }
    }

    fn wakes(&mut self) -> (Vec<(BorrowedFd<'_>, bool)>, Option<Instant>) {
        (self.all.iter().map(|(socket, tls, _)| (socket.as_fd(), tls.wants_write())).collect(), None)
    }
}
