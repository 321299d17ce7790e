//! A link's UDP socket. It has the addresses and ports of the link's TCP connection, and is connected.
//!
//! So no UDP port listens to strangers, each link has a buffer of its own, and a firewall or NAT that
//! keeps state sees both ends send first.

use crate::admin::Counters;
use mio::net::{TcpStream, UdpSocket};
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use socket2::{Domain, Socket, Type};
use std::io::{self, ErrorKind, IoSliceMut};
use std::net::SocketAddr;
use std::time::{Instant, SystemTime};

/// The kernel gives no more than `net.core.rmem_max` and `wmem_max`, and uses it only for what waits.
const BUFFER: usize = 4 << 20;
/// The most that one call sends, and the room for one message that the kernel has put together.
const MOST_SENT: usize = 65_000;
const MOST_RECEIVED: usize = 1 << 16;
const MESSAGES: usize = 16;
/// The calls in one read.
const CALLS: usize = 32;
/// What a datagram counts for at least, towards the size of a read.
const LEAST_COST: usize = 256;

pub struct Udp {
    pub socket: UdpSocket,
    state: UdpSocketState,
    to: SocketAddr,
    /// Whether it may hold datagrams, and whether sending must wait for an event.
    pub is_readable: bool,
    pub is_blocked: bool,
}

impl Udp {
    pub fn beside(tcp: &TcpStream) -> io::Result<Udp> {
        let [from, to] = [tcp.local_addr()?, tcp.peer_addr()?].map(|mut address| {
            address.set_ip(address.ip().to_canonical());
            address
        });
        let socket = Socket::new(Domain::for_address(to), Type::DGRAM.nonblocking(), None)?;
        // Every link that was accepted has the listening port.
        socket.set_reuse_address(true)?;
        socket.set_recv_buffer_size(BUFFER)?;
        socket.set_send_buffer_size(BUFFER)?;
        let state = UdpSocketState::new((&socket).into())?;
        socket.bind(&from.into())?;
        socket.connect(&to.into())?;
        let socket = UdpSocket::from_std(socket.into());
        Ok(Udp { socket, state, to, is_readable: true, is_blocked: false })
    }

    /// Sends datagrams of one `size` until the socket is full, and gives the bytes that are done with.
    /// Any other failure is as a loss on the way, which the courier deals with.
    pub fn send(&mut self, datagrams: &[u8], size: usize, counters: &mut Counters) -> usize {
        let mut done = 0;
        while done < datagrams.len() && !self.is_blocked {
            let most = self.state.max_gso_segments().min(MOST_SENT / size) * size;
            let contents = &datagrams[done..datagrams.len().min(done + most)];
            let (destination, segment_size) = (self.to, Some(size));
            let transmit =
                Transmit { destination, contents, segment_size, ecn: None, src_ip: None };
            match self.state.try_send((&self.socket).into(), &transmit) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.is_blocked = true,
                // That is the news of an earlier datagram, and this one has not been tried.
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {
                    drop(self.state.try_send((&self.socket).into(), &transmit));
                    done += contents.len();
                }
                _ => done += contents.len(),
            }
        }
        counters.writes += u64::from(done > 0);
        counters.bytes_written += done as u64;
        done
    }

    /// Hands over about as many bytes as `scratch` holds, each datagram with the time when the kernel got it.
    pub fn receive(
        &mut self,
        scratch: &mut [u8],
        counters: &mut Counters,
        mut take: impl FnMut(&mut [u8], Instant) -> io::Result<()>,
    ) -> io::Result<usize> {
        let (mut length, most) = (0, scratch.len());
        let mut rooms = scratch.chunks_exact_mut(MOST_RECEIVED).map(IoSliceMut::new);
        let mut rooms: [_; MESSAGES] =
            std::array::from_fn(|_| rooms.next().expect("a peer's read is large"));
        let mut metas = [RecvMeta::default(); MESSAGES];
        for _ in 0..CALLS {
            if !self.is_readable || length >= most {
                break;
            }
            let count = match self.state.recv((&self.socket).into(), &mut rooms, &mut metas) {
                Ok(count) => count,
                Err(error) if error.kind() == ErrorKind::WouldBlock => 0,
                // An earlier datagram was refused, or was too large.
                Err(_) => continue,
            };
            self.is_readable = count == MESSAGES;
            counters.reads += 1;
            let (now, wall) =
                (Instant::now(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
            for (meta, room) in metas[..count].iter().zip(&mut rooms) {
                let age = meta.timestamp.and_then(|stamp| wall.checked_sub(stamp));
                let arrived = age.and_then(|age| now.checked_sub(age)).unwrap_or(now);
                room[..meta.len]
                    .chunks_mut(meta.stride.max(1))
                    .try_for_each(|it| take(it, arrived))?;
                counters.bytes_read += meta.len as u64;
                length += meta.len.max(meta.len / meta.stride.max(1) * LEAST_COST);
            }
        }
        Ok(length)
    }
}
