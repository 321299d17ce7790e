//! Sets TCP up for members, who send each other a burst in every round and wait for its last byte (journal 354).

use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::SocketAddr;

/// Controls that send a burst at once, where BBR would pace it out. Linux lets any user choose Reno.
const UNPACED: [&[u8]; 2] = [b"cubic", b"reno"];

/// The control is chosen before a socket connects or listens, so that BBR never starts on it.
/// A kernel that refuses both leaves the host's own, which is only slower.
pub fn open(address: SocketAddr) -> io::Result<Socket> {
    let socket = Socket::new(Domain::for_address(address), Type::STREAM.nonblocking(), None)?;
    if !UNPACED.iter().any(|name| socket.set_tcp_congestion(name).is_ok()) {
        tracing::debug!("the kernel refused to set a socket's congestion control");
    }
    Ok(socket)
}

/// Starts to connect.
pub fn dial(address: SocketAddr) -> io::Result<mio::net::TcpStream> {
    let socket = open(address)?;
    match socket.connect(&address.into()) {
        Err(error) if Errno::from_io_error(&error) != Some(Errno::INPROGRESS) => Err(error),
        _ => Ok(mio::net::TcpStream::from_std(socket.into())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Events, Interest, Poll, Token};
    use socket2::SockRef;
    use std::time::Duration;

    #[test]
    fn both_ends_are_unpaced() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(2));
        let patience = Some(Duration::from_secs(30));
        let mut listener = crate::net::admit::listen(([127, 0, 0, 1], 0).into()).unwrap();
        poll.registry().register(&mut listener, Token(0), Interest::READABLE).unwrap();
        let dialled = dial(listener.local_addr().unwrap()).unwrap();
        poll.poll(&mut events, patience).unwrap();
        let accepted = listener.accept().unwrap().0;
        for end in [&dialled, &accepted] {
            let name = SockRef::from(end).tcp_congestion().unwrap();
            assert!(UNPACED.iter().any(|unpaced| name.starts_with(unpaced)), "{name:?}");
        }
    }
}
