//! A client's connection without a runtime, for tools that ask one question.

use crate::wire::{Agreement, Notice};
use crate::{frame, tls};
use bytes::{Bytes, BytesMut};
use harbourline_types::{NetworkId, PublicKey, SecretKey, limits};
use rustls::{ClientConfig, ClientConnection, StreamOwned};
use std::io::{self, BufRead, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

/// About as many round trips as a session takes: to connect, to shake hands, and for one question.
const ROUND_TRIPS: u32 = 4;

/// A session with one broker, all of which must end by one deadline. That allows for the link's length
/// besides the caller's timeout, so a distant peer is not taken for one that is down.
pub struct Session {
    stream: StreamOwned<ClientConnection, TcpStream>,
    buffer: BytesMut,
    deadline: Instant,
}

impl Session {
    /// Connects to whichever peer of `network` is at `address`. See [`Session::key`].
    pub fn open(address: &str, network: &NetworkId, timeout: Duration) -> io::Result<Session> {
        Session::dial(address, network, tls::client_config(network), timeout)
    }

    /// The same, proving `key`. The peer then expects a greeting.
    pub fn open_as(
        address: &str,
        network: &NetworkId,
        key: &SecretKey,
        timeout: Duration,
    ) -> io::Result<Session> {
        Session::dial(address, network, tls::peer_config(network, key), timeout)
    }

    fn dial(
        address: &str,
        network: &NetworkId,
        config: Arc<ClientConfig>,
        timeout: Duration,
    ) -> io::Result<Session> {
        let began = Instant::now();
        let connect = |address| {
            let dialled = Instant::now();
            TcpStream::connect_timeout(&address, timeout).map(|it| (it, dialled.elapsed()))
        };
        let mut connected = Err(io::ErrorKind::AddrNotAvailable.into());
        for address in address.to_socket_addrs()? {
            connected = connected.or_else(|_| connect(address));
        }
        let (socket, round_trip) = connected?;
        let deadline = began + timeout + ROUND_TRIPS * round_trip;
        socket.set_nodelay(true)?;
        let tls = ClientConnection::new(config, tls::server_name());
        let stream = StreamOwned::new(tls.map_err(io::Error::other)?, socket);
        let mut session = Session { stream, buffer: BytesMut::new(), deadline };
        while session.stream.conn.is_handshaking() {
            session.arm()?;
            session.stream.conn.complete_io(&mut session.stream.sock).map_err(name_timeout)?;
        }
        let mismatch = match Agreement::of(&session.stream.conn) {
            Agreement::Notice => Some(Notice::read(&session.receive()?, network)),
            agreement => agreement.mismatch(),
        };
        mismatch.map_or(Ok(session), |mismatch| Err(io::Error::other(mismatch)))
    }

    /// The key that the peer proved.
    pub fn key(&self) -> Option<PublicKey> {
        tls::remote_key(&self.stream.conn)
    }

    /// Sends one frame.
    pub fn send(&mut self, body: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::put(body, &mut bytes);
        self.arm()?;
        self.stream.write_all(&bytes).and_then(|()| self.stream.flush()).map_err(name_timeout)
    }

    /// Waits for the next frame.
    pub fn receive(&mut self) -> io::Result<Bytes> {
        loop {
            let frame = frame::take(&mut self.buffer, limits::MAX_PEER_FRAME);
            if let Some(frame) = frame.map_err(io::Error::other)? {
                return Ok(frame);
            }
            self.arm()?;
            let bytes = self.stream.fill_buf().map_err(name_timeout)?;
            let length = bytes.len();
            if length == 0 {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.buffer.extend_from_slice(bytes);
            self.stream.consume(length);
        }
    }

    fn arm(&self) -> io::Result<()> {
        let left = self.deadline.saturating_duration_since(Instant::now());
        if left.is_zero() {
            return Err(io::ErrorKind::TimedOut.into());
        }
        self.stream.sock.set_read_timeout(Some(left))?;
        self.stream.sock.set_write_timeout(Some(left))
    }
}

/// A socket reports its timeout as "try again".
fn name_timeout(error: io::Error) -> io::Error {
    match error.kind() {
        io::ErrorKind::WouldBlock => io::ErrorKind::TimedOut.into(),
        _ => error,
    }
}
