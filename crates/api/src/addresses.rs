//! Counts connections, and each address's rate of calls.

use crate::Limits;
use crate::error::{Code, Result};
use harbourline_link::address::subscriber;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// An address may run this far ahead of its rate.
const BURST: Duration = Duration::from_secs(2);

struct Usage {
    connections: u32,
    /// When its calls so far would be paid for, at the allowed rate.
    paid_until: Instant,
}

#[derive(Default)]
struct Table {
    connections: u32,
    by_address: HashMap<IpAddr, Usage>,
    sweep_at_size: usize,
}

pub struct Addresses {
    limits: Limits,
    table: Mutex<Table>,
}

/// One admitted connection. It is counted until it is dropped.
pub struct Visitor {
    addresses: Arc<Addresses>,
    address: IpAddr,
}

impl Addresses {
    pub fn new(limits: Limits) -> Arc<Addresses> {
        Arc::new(Addresses { limits, table: Mutex::default() })
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn admit(self: &Arc<Self>, address: IpAddr, now: Instant) -> Result<Visitor> {
        let (address, mut table) = (subscriber(address), self.table());
        if table.connections >= self.limits.connections {
            return Err(Code::Overloaded.because("this broker has too many connections"));
        }
        if table.by_address.len() >= table.sweep_at_size {
            table.by_address.retain(|_, usage| usage.connections > 0 || usage.paid_until > now);
            table.sweep_at_size = 2 * table.by_address.len() + 64;
        }
        let fresh = Usage { connections: 0, paid_until: now };
        let usage = table.by_address.entry(address).or_insert(fresh);
        if usage.connections >= self.limits.connections_per_address && !address.is_loopback() {
            return Err(Code::Overloaded.because("your address has too many connections"));
        }
        usage.connections += 1;
        table.connections += 1;
        Ok(Visitor { addresses: self.clone(), address })
    }
}

impl Visitor {
    /// Counts one call against the address's rate.
    pub fn charge(&self, now: Instant) -> Result<()> {
        let rate = self.addresses.limits.calls_per_second;
        let mut table = self.addresses.table();
        let usage = table.by_address.get_mut(&self.address).filter(|_| !self.address.is_loopback());
        let Some(usage) = usage else { return Ok(()) };
        let cost = Duration::from_secs(1).checked_div(rate).unwrap_or(2 * BURST);
        let paid_until = usage.paid_until.max(now) + cost;
        if paid_until > now + BURST {
            return Err(Code::RateLimited.because(format!("the limit is {rate} calls a second")));
        }
        usage.paid_until = paid_until;
        Ok(())
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        let mut table = self.addresses.table();
        table.connections -= 1;
        table.by_address.entry(self.address).and_modify(|usage| usage.connections -= 1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses() -> Arc<Addresses> {
        let (connections, connections_per_address, calls_per_second) = (4, 2, 10);
        let limits = Limits::default();
        Addresses::new(Limits { connections, connections_per_address, calls_per_second, ..limits })
    }

    fn ip(text: &str) -> IpAddr {
        text.parse().unwrap()
    }

    #[test]
    fn connections_are_limited_by_subscriber_and_in_all() {
        let (addresses, now) = (addresses(), Instant::now());
        let admit = |text| addresses.admit(ip(text), now);
        let mut held = vec![admit("2001:db8::1").unwrap(), admit("2001:db8::2").unwrap()];
        assert!(admit("2001:db8::3").is_err());
        held.extend([admit("2001:db8:0:1::1").unwrap(), admit("127.0.0.1").unwrap()]);
        assert!(admit("127.0.0.1").is_err());
        held.remove(0);
        assert!(admit("2001:db8::3").is_ok());
    }

    #[test]
    fn the_rate_outlives_a_connection_and_spares_loopback() {
        let (addresses, now) = (addresses(), Instant::now());
        let calls = |text, at| {
            let visitor = addresses.admit(ip(text), at).unwrap();
            (0..100).filter(|_| visitor.charge(at).is_ok()).count()
        };
        assert_eq!(calls("192.0.2.1", now), 20);
        assert_eq!(calls("::ffff:192.0.2.1", now), 0);
        assert_eq!(calls("192.0.2.1", now + Duration::from_secs(1)), 10);
        assert_eq!(calls("::1", now), 100);
    }

    #[test]
    fn past_visitors_are_forgotten() {
        let (addresses, now) = (addresses(), Instant::now());
        for number in 0..10_000 {
            addresses.admit(std::net::Ipv4Addr::from_bits(number).into(), now).unwrap();
        }
        assert!(addresses.table().by_address.len() < 100);
    }
}
