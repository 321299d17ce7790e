//! Finds ports to listen on, and keeps other test networks on this machine off them.

use std::net::{IpAddr, Ipv4Addr, TcpListener, UdpSocket};
use std::ops::Range;

use anyhow::ensure;

use super::Listeners;

/// Below the ports that any common system hands to outgoing connections.
const RANGE: Range<u16> = 10_000..16_384;
/// Browsers refuse to connect to this one.
const BLOCKED: u16 = 10_080;

/// A free TCP port. The UDP port of the same number serves as a lock: it holds while a killed
/// peer is not listening, and goes with this process however that ends.
pub struct Port {
    pub number: u16,
    _lock: UdpSocket,
}

/// Reserves the lowest `runs` runs of `length` consecutive ports that are free on `address`.
pub fn reserve(address: IpAddr, runs: usize, length: u16) -> anyhow::Result<Vec<Port>> {
    let claim = |number| {
        let lock = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        // The peer's links may then bind it too, since they ask to share it. Another lock does not ask.
        rustix::net::sockopt::set_socket_reuseaddr(&lock, true).ok()?;
        TcpListener::bind((address, number)).ok()?;
        (number != BLOCKED).then_some(Port { number, _lock: lock })
    };
    let claim_run = |first| (first..first + length).map(claim).collect::<Option<Vec<_>>>();
    let firsts = RANGE.step_by(length.into());
    let ports: Vec<Port> = firsts.filter_map(claim_run).take(runs).flatten().collect();
    let (found, count) = (ports.len(), runs * usize::from(length));
    ensure!(found == count, "{count} ports in {RANGE:?} are needed on {address}; {found} are free");
    Ok(ports)
}

/// Reserves where each of `peers` peers listens. A peer's HTTP port is just below its own.
pub fn listeners(
    address: IpAddr,
    peers: usize,
    http: bool,
) -> anyhow::Result<(Vec<Listeners>, Vec<Port>)> {
    let ports = reserve(address, peers, 1 + u16::from(http))?;
    let of_peer = |run: &[Port]| Listeners {
        link: (address, run[usize::from(http)].number).into(),
        http: http.then(|| (address, run[0].number).into()),
    };
    Ok((ports.chunks(1 + usize::from(http)).map(of_peer).collect(), ports))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_port_is_one_that_browsers_refuse() {
        let ports = reserve(Ipv4Addr::LOCALHOST.into(), 81, 1).unwrap();
        assert!(ports.iter().all(|port| port.number != 10_080));
    }

    #[test]
    fn a_peers_link_can_bind_a_reserved_port_for_udp() {
        use rustix::net::{AddressFamily, SocketType, bind, socket, sockopt};
        let ports = reserve(Ipv4Addr::LOCALHOST.into(), 1, 1).unwrap();
        let link = socket(AddressFamily::INET, SocketType::DGRAM, None).unwrap();
        sockopt::set_socket_reuseaddr(&link, true).unwrap();
        bind(&link, &std::net::SocketAddrV4::new(Ipv4Addr::LOCALHOST, ports[0].number)).unwrap();
    }

    #[test]
    fn two_reservations_share_no_port_though_nothing_listens() {
        let reserve = || reserve(Ipv4Addr::LOCALHOST.into(), 5, 2).unwrap();
        let (first, second) = (reserve(), reserve());
        assert!(first.iter().all(|port| second.iter().all(|other| other.number != port.number)));
    }
}
