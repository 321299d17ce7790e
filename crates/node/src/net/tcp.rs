//! Sets TCP up for members, who send each other a burst in every round and wait for its last byte (journal 354).

use harbourline_courier::{Figures, Tcp};
use rustix::io::Errno;
use socket2::{Domain, Socket, Type};
use std::io;
use std::net::SocketAddr;
use std::os::fd::AsRawFd;
use std::time::Duration;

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

/// Those of IPv6 and UDP.
const HEADERS: usize = 48;

/// What the kernel knows of a connection.
#[derive(Default)]
pub struct Info {
    pub figures: Figures,
    pub tcp: Tcp,
    pub least_trip: Duration,
    /// The most bytes in a packet, after its headers.
    pub segment: usize,
}

/// No crate that we use wraps `TCP_INFO`.
#[allow(unsafe_code)]
pub fn info(socket: &mio::net::TcpStream) -> io::Result<Info> {
    let mut size = size_of::<libc::tcp_info>() as libc::socklen_t;
    // SAFETY: the struct holds only integers, and the kernel writes at most `size` bytes of it.
    let info = unsafe {
        let (mut info, fd) = (std::mem::zeroed::<libc::tcp_info>(), socket.as_raw_fd());
        match libc::getsockopt(fd, libc::SOL_TCP, libc::TCP_INFO, (&raw mut info).cast(), &mut size)
        {
            0 => info,
            _ => return Err(io::Error::last_os_error()),
        }
    };
    let (segment, micros) =
        (info.tcpi_snd_mss as usize, |it: u32| Duration::from_micros(it.into()));
    let figures = Figures {
        round_trip: micros(info.tcpi_rtt),
        window: info.tcpi_snd_cwnd as usize * segment,
        sent: info.tcpi_segs_out.into(),
        lost: info.tcpi_total_retrans.saturating_sub(info.tcpi_dsack_dups).into(),
        resent: info.tcpi_total_retrans.into(),
    };
    // Linux keeps a segment to half of the other end's window, which only a huge one reaches.
    let segment = if segment < 16 << 10 {
        segment
    } else {
        segment.max((info.tcpi_pmtu as usize).saturating_sub(HEADERS))
    };
    let Figures { round_trip, lost, .. } = figures;
    // A dialler's first packet is acknowledged as a byte.
    let sent = info.tcpi_bytes_sent.saturating_sub(info.tcpi_bytes_retrans) + 1;
    let tcp = Tcp { round_trip, sent, carried: info.tcpi_bytes_acked, lost };
    Ok(Info { figures, tcp, least_trip: micros(info.tcpi_min_rtt.min(info.tcpi_rtt)), segment })
}

#[cfg(test)]
mod tests {
    use super::*;
    use mio::{Events, Interest, Poll, Token};
    use socket2::SockRef;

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
