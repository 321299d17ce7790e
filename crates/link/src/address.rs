//! Telling callers apart.

use std::net::{IpAddr, Ipv6Addr};

/// What limits on one address count by. One IPv6 subscriber usually has a whole /64.
pub fn subscriber(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(ip) if !ip.is_loopback() => Ipv6Addr::from_bits(ip.to_bits() >> 64 << 64).into(),
        ip => ip,
    }
}
