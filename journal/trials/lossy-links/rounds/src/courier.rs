//! The courier, beside a TLS stream. `datagrams` never leaves it, and `courier` chooses as a peer's does.
use crate::{End, far, tcp};
use bytes::BytesMut;
use harbourline_courier::{Courier, MARK, Tcp};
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
    insists: bool,
    looked_at: Instant,
    /// What has come by the plain stream. The blocks are all sevens, so a mark stands out.
    plain: Vec<u8>,
}

fn figures(tcp: &TcpStream) -> Tcp {
    let (mut info, mut size) = (unsafe { std::mem::zeroed::<libc::tcp_info>() }, size_of::<libc::tcp_info>() as u32);
    unsafe { libc::getsockopt(std::os::fd::AsRawFd::as_raw_fd(tcp), libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size) };
    Tcp { round_trip: Duration::from_micros(info.tcpi_rtt.into()), sent: info.tcpi_bytes_sent - info.tcpi_bytes_retrans + 1, carried: info.tcpi_bytes_acked, lost: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups).into() }
}

pub fn pair(insists: bool) -> [Box<dyn End>; 2] {
    let mut is_dialler = false;
    tcp::connect("cubic").map(|(tcp, mut tls)| {
        is_dialler ^= true;
        let mut courier = Courier::new([&[1; 32], &[2; 32]], is_dialler, figures(&tcp), Instant::now());
        socket2::SockRef::from(&tcp).set_tcp_notsent_lowat(32 << 10).unwrap();
        tls.writer().write_all(&courier.mark(Instant::now()).unwrap()).unwrap();
        courier.set_size(1448);
        let udp = UdpSocket::bind(tcp.local_addr().unwrap()).unwrap();
        let (state, to) = (UdpSocketState::new((&udp).into()).unwrap(), far(tcp.peer_addr().unwrap()));
        state.set_recv_buffer_size((&udp).into(), 4 << 20).unwrap();
        Box::new(Far { courier, tcp, tls, udp, state, to, insists, looked_at: Instant::now(), plain: Vec::new(), got: 0, incoming: BytesMut::new(), scratch: vec![0; 16 << 16], out: Vec::new() }) as _
    })
}

impl End for Far {
    fn send(&mut self, bytes: &[u8]) {
        if self.courier.is_marked() { self.courier.push(bytes) } else { self.tls.writer().write_all(bytes).unwrap() }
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
            self.plain.extend(plain);
            while !self.plain.is_empty() {
                if self.courier.hears_mark() {
                    let before = self.incoming.len();
                    self.courier.take_streamed(&std::mem::take(&mut self.plain), now, &mut self.incoming).unwrap();
                    if !self.courier.hears_mark() { self.plain = self.incoming.split_off(before).to_vec() }
                    continue;
                }
                let sevens = self.plain.iter().position(|it| *it != 7).unwrap_or(self.plain.len());
                self.incoming.extend(self.plain.drain(..sevens));
                if !self.plain.starts_with(&MARK) { break }
                self.plain.drain(..4);
                self.courier.take_mark(now).unwrap();
            }
        }
        self.got += self.incoming.len();
        self.incoming.clear();
        self.courier.expire(now);
        if now > self.looked_at + Duration::from_millis(40) || self.courier.next_wake().is_some_and(|it| it <= now) {
            self.looked_at = now;
            if self.insists { self.courier.insist(now) } else { self.courier.look(figures(&self.tcp), now) }
        }
        if let Some(mark) = self.courier.mark(now) { self.tls.writer().write_all(&mark).unwrap() }
        while let Some(size) = self.courier.next_datagrams(now, &mut self.out) {
            for contents in self.out.chunks(44 * size) {
                _ = self.state.try_send((&self.udp).into(), &quinn_udp::Transmit { destination: self.to, ecn: None, contents, segment_size: Some(size), src_ip: None });
            }
        }
        loop {
            let mut bytes = BytesMut::new();
            if !self.tls.wants_write() { self.courier.for_stream(&mut bytes) }
            self.tls.writer().write_all(&bytes).unwrap();
            if !self.tls.wants_write() || self.tls.write_tls(&mut self.tcp).is_err() { break }
        }
        self.got
    }

    fn wakes(&mut self) -> (Vec<(BorrowedFd<'_>, bool)>, Option<Instant>) {
        (vec![(self.udp.as_fd(), false), (self.tcp.as_fd(), self.tls.wants_write())], self.courier.next_wake())
    }
}
