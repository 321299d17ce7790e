//! The courier, beside a TLS stream.
use crate::{End, far, tcp};
use bytes::BytesMut;
use harbourline_courier::Courier;
use harbourline_link::rustls::Connection;
use quinn_udp::{RecvMeta, UdpSocketState};
use std::io::{Read, Write};
use std::net::{TcpStream, UdpSocket};
use std::os::fd::{AsFd, BorrowedFd};
use std::time::{Duration, Instant, SystemTime};

struct Far {
    courier: Courier,
    tcp: TcpStream,
    tls: Connection,
    udp: UdpSocket,
    state: UdpSocketState,
    got: usize,
    incoming: BytesMut,
    scratch: Vec<u8>,
    out: Vec<u8>,
    to: std::net::SocketAddr,
}

pub fn pair() -> [Box<dyn End>; 2] {
    let mut secrets = [&[1; 32], &[2; 32]];
    tcp::connect("cubic").map(|(tcp, tls)| {
        secrets.reverse();
        let mut courier = Courier::new(secrets, Duration::from_millis(80), Instant::now());
        courier.set_size(1448);
        let udp = UdpSocket::bind(tcp.local_addr().unwrap()).unwrap();
        let (state, to) = (UdpSocketState::new((&udp).into()).unwrap(), far(tcp.peer_addr().unwrap()));
        state.set_recv_buffer_size((&udp).into(), 4 << 20).unwrap();
        Box::new(Far { courier, tcp, tls, udp, state, to, got: 0, incoming: BytesMut::new(), scratch: vec![0; 16 << 16], out: Vec::new() }) as _
    })
}

impl End for Far {
    fn send(&mut self, bytes: &[u8]) {
        self.courier.push(bytes);
    }

    fn turn(&mut self) -> usize {
        let mut metas = [RecvMeta::default(); 16];
        loop {
            let mut slices: Vec<_> = self.scratch.chunks_mut(1 << 16).map(std::io::IoSliceMut::new).collect();
            let count = self.state.recv((&self.udp).into(), &mut slices, &mut metas).unwrap_or(0);
            let (now, wall) = (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap());
            for (meta, slice) in metas[..count].iter().zip(&mut slices) {
                for datagram in slice[..meta.len].chunks_mut(meta.stride) {
                    self.courier.take_datagram(datagram, now - wall.saturating_sub(meta.timestamp.unwrap()), &mut self.incoming).unwrap();
                }
            }
            if count < 16 { break; }
        }
        let length = self.tcp.read(&mut self.scratch).unwrap_or(0);
        let (mut rest, now) = (&self.scratch[..length], Instant::now());
        while !rest.is_empty() {
            self.tls.read_tls(&mut rest).unwrap();
            self.tls.process_new_packets().unwrap();
            let mut plain = Vec::new();
            _ = self.tls.reader().read_to_end(&mut plain);
            self.courier.take_streamed(&plain, now, &mut self.incoming).unwrap();
        }
        self.got += self.incoming.len();
        self.incoming.clear();
        self.courier.expire(now);
        while let Some(size) = self.courier.next_datagrams(now, &mut self.out) {
            for contents in self.out.chunks(44 * size) {
                _ = self.state.try_send((&self.udp).into(), &quinn_udp::Transmit { destination: self.to, ecn: None, contents, segment_size: Some(size), src_ip: None });
            }
        }
        if !self.tls.wants_write() {
            self.tls.writer().write_all(&self.courier.for_stream(512 << 10)).unwrap();
        }
        while self.tls.wants_write() && self.tls.write_tls(&mut self.tcp).is_ok() {}
        self.got
    }

    fn wakes(&mut self) -> (Vec<(BorrowedFd<'_>, bool)>, Option<Instant>) {
        (vec![(self.udp.as_fd(), false), (self.tcp.as_fd(), self.tls.wants_write())], self.courier.next_wake())
    }
}
