//! A TCP socket whose reads do not make the kernel send packets of their own.
//!
//! Linux acknowledges small segments as soon as a read empties the socket, and a packet costs a peer
//! more than the frame in it does. So a short read only looks at the bytes, and they are taken out
//! after the next write, which has carried the acknowledgement, or before the next read (journal 333).

use mio::net::TcpStream;
use std::io::{self, Read};

/// The most that is left in the socket. Its buffer must be far larger, or the sender could be held up.
const MOST_LEFT: usize = 4 << 10;
const LEAST_BUFFER: usize = 16 * MOST_LEFT;

pub struct Socket {
    pub tcp: TcpStream,
    delays_acks: bool,
    /// Bytes that have been read, and are still in the socket.
    left: usize,
}

impl Socket {
    pub fn new(tcp: TcpStream) -> Socket {
        Socket { tcp, delays_acks: false, left: 0 }
    }

    pub fn delay_acks(&mut self) {
        let buffer = socket2::SockRef::from(&self.tcp).recv_buffer_size();
        self.delays_acks = buffer.is_ok_and(|size| size >= LEAST_BUFFER);
    }

    pub fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.discard(buffer)?;
        if !self.delays_acks {
            return self.tcp.read(buffer);
        }
        let length = self.tcp.peek(buffer)?;
        self.left = length;
        if length > MOST_LEFT {
            self.discard(buffer)?;
        }
        Ok(length)
    }

    /// Takes out what has been read.
    pub fn tidy(&mut self) -> io::Result<()> {
        if self.left == 0 { Ok(()) } else { self.discard(&mut [0; MOST_LEFT]) }
    }

    /// Linux copies nothing. A kernel that did would give `room` the bytes that were last read.
    fn discard(&mut self, room: &mut [u8]) -> io::Result<()> {
        let left = std::mem::take(&mut self.left);
        let mut room = room.get_mut(..left).ok_or(io::ErrorKind::InvalidInput)?;
        while !room.is_empty() {
            match rustix::net::recv(&self.tcp, &mut *room, rustix::net::RecvFlags::TRUNC)? {
                (0, _) => return Err(io::ErrorKind::UnexpectedEof.into()),
                (taken, _) => room = &mut room[taken..],
            }
        }
        Ok(())
    }
}

/// Closing a socket that holds bytes would reset the connection.
impl Drop for Socket {
    fn drop(&mut self) {
        drop(self.tidy());
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn each_byte_is_read_once_and_closing_resets_nothing() {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let mut other = std::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        other.set_nodelay(true).unwrap();
        let mut socket = Socket::new(TcpStream::from_std(listener.accept().unwrap().0));
        socket.delay_acks();
        let mut buffer = vec![0; 4 * MOST_LEFT];
        for (turn, size) in (0..).zip([1, 9, MOST_LEFT, MOST_LEFT + 1, 3, 5 * MOST_LEFT, 2, 7]) {
            let (sent, mut got) = (Vec::from_iter((0..size).map(|at| at as u8 ^ turn)), Vec::new());
            other.write_all(&sent).unwrap();
            while got.len() < size {
                let length = socket.read(&mut buffer).unwrap();
                got.extend_from_slice(&buffer[..length]);
            }
            assert_eq!(got, sent);
            if turn % 3 == 0 {
                socket.tidy().unwrap();
            }
        }
        assert_eq!(socket.left, 7);
        drop(socket);
        assert_eq!(other.read(&mut buffer).unwrap(), 0);
    }
}
