//! One non-blocking TLS connection that carries frames, by itself or through a courier.

use super::lossy::Lossy;
use super::socket::Socket;
use crate::admin::Counters;
use bytes::{Buf, BytesMut};
use harbourline_courier::MARK;
use harbourline_link::{frame, rustls};
use mio::net::TcpStream;
use std::io::{self, BufRead, ErrorKind, Write};
use std::time::{Duration, Instant};

/// Bytes encrypted ahead of the socket. A write takes this much at once.
const WRITE: usize = 512 << 10;
/// A buffer that has grown past this is given back once it is empty: a peer's, and anyone else's.
const PEER_KEEPS: usize = 256 << 10;
const STRANGER_KEEPS: usize = 4 << 10;

pub struct Stream {
    pub socket: Socket,
    pub tls: rustls::Connection,
    pub lossy: Option<Box<Lossy>>,
    /// Whether the TCP socket may hold something.
    pub is_readable: bool,
    /// Decrypted bytes that are not yet whole frames.
    pub incoming: BytesMut,
    outgoing: BytesMut,
    /// Whether the socket is full, so that writing must wait for an event.
    pub blocked: bool,
    finishing: bool,
    keeps: usize,
    /// The size of the allocation behind `outgoing`, whose capacity leaves out what has been sent.
    allocated: usize,
    /// The size of the last piece that was encrypted.
    encrypted: usize,
}

impl Stream {
    pub fn new(socket: TcpStream, mut tls: rustls::Connection) -> io::Result<Stream> {
        socket.set_nodelay(true)?;
        tls.set_buffer_limit(None);
        let (incoming, outgoing, blocked, finishing, allocated, encrypted) = Default::default();
        let keeps = STRANGER_KEEPS;
        Ok(Stream {
            socket: Socket::new(socket),
            tls,
            lossy: None,
            is_readable: false,
            incoming,
            outgoing,
            blocked,
            finishing,
            keeps,
            allocated,
            encrypted,
        })
    }

    /// Peers are few and always busy, so their buffers are worth keeping.
    pub fn keep_buffers(&mut self) {
        self.keeps = PEER_KEEPS;
    }

    /// The memory of its buffers, used or not.
    pub fn held(&self) -> usize {
        let encrypted = if self.tls.wants_write() { self.encrypted } else { 0 };
        self.incoming.capacity() + self.allocated + encrypted
    }

    /// Gives back the room of the frames that have been taken.
    pub fn shrink_incoming(&mut self) {
        self.incoming = BytesMut::from(&self.incoming[..]);
    }

    /// Has the kernel end the connection once sent data has gone unacknowledged for this long.
    pub fn give_up_after(&self, patience: Duration) -> io::Result<()> {
        socket2::SockRef::from(&self.socket.tcp).set_tcp_user_timeout(Some(patience))
    }

    /// Bytes that wait to be sent.
    pub fn backlog(&self) -> usize {
        self.outgoing.len() + self.lossy.as_ref().map_or(0, |lossy| lossy.courier.backlog())
    }

    /// Queues a frame.
    pub fn push(&mut self, body: &[u8]) {
        self.push_raw(&frame::prefix(body));
        self.push_raw(body);
    }

    /// Queues bytes that are already framed.
    pub fn push_raw(&mut self, bytes: &[u8]) {
        if let Some(lossy) = self.lossy.as_mut().filter(|lossy| lossy.courier.is_marked()) {
            return lossy.courier.push(bytes);
        }
        self.push_plain(bytes);
    }

    /// Queues bytes that no courier is to see.
    pub fn push_plain(&mut self, bytes: &[u8]) {
        self.outgoing.extend_from_slice(bytes);
        self.allocated = self.allocated.max(self.outgoing.capacity());
    }

    /// Tells the other side to close, after the queued frames. Closing outright with input unread would send a
    /// reset, which can overtake them.
    pub fn finish(&mut self) {
        self.finishing = true;
    }

    /// Whether its sockets may hold something that will bring no new event.
    pub fn has_more(&self) -> bool {
        self.is_readable || self.lossy.as_ref().is_some_and(|lossy| lossy.is_readable())
    }

    /// Drops the mark that `incoming` begins with. What follows it is for the courier.
    pub fn pass_mark(&mut self) -> io::Result<()> {
        let (rest, Some(lossy)) = (self.incoming.split(), &mut self.lossy) else { return Ok(()) };
        let (courier, now) = (&mut lossy.courier, Instant::now());
        courier.take_mark(now).map_err(io::Error::other)?;
        courier
            .take_streamed(&rest[MARK.len()..], now, &mut self.incoming)
            .map_err(io::Error::other)
    }

    /// Reads each socket once, through `scratch`, and returns how much it read. The end is an error.
    pub fn read(
        &mut self,
        scratch: &mut [u8],
        is_ending: bool,
        counters: &mut Counters,
    ) -> io::Result<usize> {
        release(&mut self.incoming, self.keeps);
        let mut length = 0;
        if self.is_readable {
            length = self.read_tls(scratch, counters)?;
            // A short read has emptied the socket, so new data will bring a new event.
            self.is_readable = length == scratch.len() || length > 0 && is_ending;
        }
        if let Some(lossy) = &mut self.lossy {
            length += lossy.read(scratch, &mut self.incoming, counters)?;
        }
        Ok(length)
    }

    fn read_tls(&mut self, scratch: &mut [u8], counters: &mut Counters) -> io::Result<usize> {
        let length = match self.socket.read(scratch) {
            Ok(0) => return Err(ErrorKind::UnexpectedEof.into()),
            Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(0),
            length => length?,
        };
        counters.reads += 1;
        counters.bytes_read += length as u64;
        let mut rest = &scratch[..length];
        // After the other side's close, rustls takes no more.
        while !rest.is_empty() && self.tls.read_tls(&mut rest)? > 0 {
            self.tls.process_new_packets().map_err(io::Error::other)?;
            let mut reader = self.tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                let taken = plain.len();
                match self.lossy.as_mut().filter(|lossy| lossy.courier.hears_mark()) {
                    Some(lossy) => lossy
                        .courier
                        .take_streamed(plain, Instant::now(), &mut self.incoming)
                        .map_err(io::Error::other)?,
                    None => self.incoming.extend_from_slice(plain),
                }
                reader.consume(taken);
            }
        }
        Ok(length)
    }

    /// Writes until all is sent or the socket is full.
    pub fn flush(&mut self, counters: &mut Counters) -> io::Result<()> {
        if let Some(lossy) = &mut self.lossy {
            lossy.flush(counters);
        }
        while !self.blocked {
            if !self.tls.wants_write() {
                if let Some(lossy) = self.lossy.as_mut().filter(|_| self.outgoing.is_empty()) {
                    lossy.courier.for_stream(&mut self.outgoing);
                }
                if self.outgoing.is_empty() {
                    release(&mut self.outgoing, self.keeps);
                    self.allocated = self.outgoing.capacity();
                    if !std::mem::take(&mut self.finishing) {
                        break;
                    }
                    self.tls.send_close_notify();
                    continue;
                }
                let length = self.outgoing.len().min(WRITE);
                self.tls.writer().write_all(&self.outgoing[..length])?;
                self.outgoing.advance(length);
                self.encrypted = length;
            }
            match self.tls.write_tls(&mut self.socket.tcp) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => self.blocked = true,
                length => {
                    counters.bytes_written += length? as u64;
                    counters.writes += 1;
                    self.socket.tidy()?;
                }
            }
        }
        Ok(())
    }
}

fn release(buffer: &mut BytesMut, keeps: usize) {
    if buffer.is_empty() && buffer.try_reclaim(keeps) {
        *buffer = BytesMut::new();
    }
}
