//! Counts connections, and what each address uses: connections, subscriptions and its rate of calls.

use crate::Limits;
use crate::error::{Code, Result};
use axum::http::{HeaderMap, Version, header, uri::Authority};
use harbourline_link::address::subscriber;
use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

/// An address may run this far ahead of its rate.
const BURST: Duration = Duration::from_secs(2);
/// The slots of blocks that an address may take for each call of its rate, beyond one a request.
const SLOTS_PER_CALL: u32 = 2;
/// Callers whom a proxy does not name share this address's limits.
const UNNAMED: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);

struct Usage {
    connections: u32,
    subscriptions: u32,
    /// When its calls so far would be paid for, at the allowed rate.
    paid_until: Instant,
    /// The same for the slots of blocks that its requests take.
    slots_paid_until: Instant,
}

#[derive(Default)]
struct Table {
    connections: u32,
    by_address: HashMap<IpAddr, Usage>,
    sweep_at_size: usize,
}

pub struct Addresses {
    limits: Limits,
    proxies: Vec<IpAddr>,
    table: Mutex<Table>,
}

/// One admitted connection, or one call that a proxy has passed on. It is counted until it is
/// dropped.
pub struct Visitor {
    addresses: Arc<Addresses>,
    address: IpAddr,
    /// This machine and proxies have no limits of their own, and may name whom they call for.
    is_trusted: bool,
    /// A listed proxy only ever calls for others.
    is_proxy: bool,
    /// The proxy's connection, if the call came through one.
    carrier: Option<Arc<Visitor>>,
}

/// One subscription, which counts against its address until it is dropped.
pub struct Subscribed(Arc<Visitor>);

impl Addresses {
    pub fn new(limits: Limits, proxies: &[IpAddr]) -> Arc<Addresses> {
        let proxies = proxies.iter().map(IpAddr::to_canonical).collect();
        Arc::new(Addresses { limits, proxies, table: Mutex::default() })
    }

    fn table(&self) -> MutexGuard<'_, Table> {
        self.table.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn trusts(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        address.is_loopback() || self.proxies.contains(&address)
    }

    pub fn admit(self: &Arc<Self>, address: IpAddr, now: Instant) -> Result<Visitor> {
        self.count(address, None, now)
    }

    fn count(
        self: &Arc<Self>,
        address: IpAddr,
        carrier: Option<Arc<Visitor>>,
        now: Instant,
    ) -> Result<Visitor> {
        let is_proxy = self.proxies.contains(&address.to_canonical());
        let (is_trusted, address) = (self.trusts(address), subscriber(address));
        let mut table = self.table();
        if carrier.is_none() && table.connections >= self.limits.connections {
            return Err(Code::Overloaded.because("this broker has too many connections"));
        }
        if table.by_address.len() >= table.sweep_at_size {
            table.by_address.retain(|_, usage| {
                usage.connections > 0 || usage.paid_until.max(usage.slots_paid_until) > now
            });
            table.sweep_at_size = 2 * table.by_address.len() + 64;
        }
        let fresh =
            Usage { connections: 0, subscriptions: 0, paid_until: now, slots_paid_until: now };
        let usage = table.by_address.entry(address).or_insert(fresh);
        if usage.connections >= self.limits.connections_per_address && !is_trusted {
            return Err(Code::Overloaded.because("your address has too many connections"));
        }
        usage.connections += u32::from(!is_trusted);
        table.connections += u32::from(carrier.is_none());
        Ok(Visitor { addresses: self.clone(), address, is_trusted, is_proxy, carrier })
    }

    /// The nearest address in `X-Forwarded-For` that is no proxy's. Each proxy adds its own caller
    /// at the end, so all before that is the caller's own word.
    fn forwarded_for(&self, headers: &HeaderMap) -> Option<IpAddr> {
        let lines = headers.get_all("x-forwarded-for").iter().rev();
        let hops = lines.flat_map(|line| line.as_bytes().rsplit(|byte| *byte == b','));
        let parse = |hop: &[u8]| {
            let hop = str::from_utf8(hop).ok()?.trim();
            hop.parse().or_else(|_| hop.parse().map(|at: SocketAddr| at.ip())).ok()
        };
        let mut hops = hops.map(|hop| parse(hop).unwrap_or(UNNAMED));
        hops.find(|hop| !self.trusts(*hop))
    }
}

/// Whether a call from this machine bears a proxy's marks. Unless told otherwise, a proxy passes on its
/// caller's `Host`, or speaks HTTP/1.0.
fn is_passed_on(version: Version, headers: &HeaderMap) -> bool {
    let is_local = |host: Authority| {
        let name = host.host().trim_matches(['[', ']']);
        let address = name.parse().map(|it: IpAddr| it.to_canonical());
        name.eq_ignore_ascii_case("localhost")
            || address.is_ok_and(|it| it.is_loopback() || it.is_unspecified())
    };
    let host = headers.get(header::HOST).map(|it| Authority::try_from(it.as_bytes()));
    let marks = ["forwarded", "via", "x-real-ip", "x-forwarded-host", "x-forwarded-proto"];
    // One that names a caller on this machine is believed.
    !headers.contains_key("x-forwarded-for")
        && (version == Version::HTTP_10
            || host.is_some_and(|it| !it.is_ok_and(is_local))
            || marks.iter().any(|it| headers.contains_key(*it)))
}

impl Visitor {
    /// Who makes the call with these `headers` on this connection.
    pub fn caller(
        self: Arc<Self>,
        (version, headers): (Version, &HeaderMap),
        now: Instant,
    ) -> Result<Arc<Visitor>> {
        let named = self.is_trusted.then(|| self.addresses.forwarded_for(headers)).flatten();
        let is_for_another = self.is_proxy || self.is_trusted && is_passed_on(version, headers);
        match named.or(is_for_another.then_some(UNNAMED)) {
            Some(address) => self.addresses.count(address, Some(self.clone()), now).map(Arc::new),
            None => Ok(self),
        }
    }

    /// Lets `change` refuse or count a use, unless the address has no limits.
    fn using(&self, change: impl FnOnce(&mut Usage, &Limits) -> Result<()>) -> Result<()> {
        let mut table = self.addresses.table();
        let usage = table.by_address.get_mut(&self.address).filter(|_| !self.is_trusted);
        usage.map_or(Ok(()), |usage| change(usage, &self.addresses.limits))
    }

    /// Counts one call against the address's rate.
    pub fn charge(&self, now: Instant) -> Result<()> {
        self.using(|usage, &Limits { calls_per_second: rate, .. }| {
            let cost = Duration::from_secs(1).checked_div(rate).unwrap_or(2 * BURST);
            let paid_until = usage.paid_until.max(now) + cost;
            if paid_until > now + BURST {
                return Err(
                    Code::RateLimited.because(format!("the limit is {rate} calls a second"))
                );
            }
            usage.paid_until = paid_until;
            Ok(())
        })
    }

    /// Counts a request that takes `slots` of a block (J4). All callers share one session, so the
    /// peer cannot tell whose they are.
    pub fn charge_slots(&self, slots: u8, now: Instant) -> Result<()> {
        self.using(|usage, limits| {
            let rate = limits.calls_per_second.saturating_mul(SLOTS_PER_CALL).max(1);
            if slots > 1 && usage.slots_paid_until > now + BURST {
                let message = format!("the limit is {rate} slots a second for large takers");
                return Err(Code::RateLimited.because(message));
            }
            let cost = Duration::from_secs(slots.saturating_sub(1).into()) / rate;
            usage.slots_paid_until = usage.slots_paid_until.max(now) + cost;
            Ok(())
        })
    }

    pub fn address(&self) -> IpAddr {
        self.address
    }

    pub fn subscribe(self: &Arc<Self>) -> Result<Subscribed> {
        self.using(|usage, limits| {
            if usage.subscriptions >= limits.subscriptions_per_address {
                return Err(Code::TooManySubscriptions.because("your address has too many"));
            }
            usage.subscriptions += 1;
            Ok(())
        })?;
        Ok(Subscribed(self.clone()))
    }

    fn release(&self, counter: fn(&mut Usage) -> &mut u32) {
        let mut table = self.addresses.table();
        let usage = table.by_address.get_mut(&self.address).filter(|_| !self.is_trusted);
        usage.into_iter().for_each(|usage| *counter(usage) -= 1);
    }
}

impl Drop for Visitor {
    fn drop(&mut self) {
        self.release(|usage| &mut usage.connections);
        self.addresses.table().connections -= u32::from(self.carrier.is_none());
    }
}

impl Drop for Subscribed {
    fn drop(&mut self) {
        self.0.release(|usage| &mut usage.subscriptions);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn addresses() -> Arc<Addresses> {
        let (connections, connections_per_address, calls_per_second) = (4, 2, 10);
        let limits = Limits::default();
        let limits = Limits { connections, connections_per_address, calls_per_second, ..limits };
        Addresses::new(limits, &[ip("10.0.0.1")])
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
    fn an_address_pays_for_the_slots_that_its_seals_claim() {
        let (addresses, now) = (addresses(), Instant::now());
        let taken = |text, slots| {
            let visitor = addresses.admit(ip(text), now).unwrap();
            (0..100).filter(|_| visitor.charge_slots(slots, now).is_ok()).count()
        };
        assert_eq!([taken("192.0.2.1", 255), taken("192.0.2.1", 255)], [1, 0]);
        assert_eq!([taken("192.0.2.1", 1), taken("192.0.2.2", 2)], [100, 41]);
    }

    #[test]
    fn only_proxies_name_a_caller_and_only_the_nearest_name_counts() {
        let (addresses, now) = (addresses(), Instant::now());
        let caller = |from, lines: &[&str]| {
            let named =
                lines.iter().map(|l| ("x-forwarded-for".parse().unwrap(), l.parse().unwrap()));
            let connection = Arc::new(addresses.admit(ip(from), now).unwrap());
            connection
                .caller((Version::HTTP_11, &named.collect()), now)
                .unwrap()
                .address
                .to_string()
        };
        assert_eq!(caller("192.0.2.1", &["192.0.2.9"]), "192.0.2.1");
        assert_eq!(caller("10.0.0.1", &["127.0.0.1, 192.0.2.8", "192.0.2.9"]), "192.0.2.9");
        assert_eq!(caller("::1", &["192.0.2.8, 192.0.2.9:4711, 10.0.0.1"]), "192.0.2.9");
        assert_eq!(caller("127.0.0.1", &["192.0.2.8, unknown"]), "0.0.0.0");
        assert_eq!(caller("127.0.0.1", &[]), "127.0.0.1");
        assert_eq!(caller("10.0.0.1", &[]), "0.0.0.0");
        assert_eq!(caller("10.0.0.1", &["127.0.0.1"]), "0.0.0.0");
    }

    fn is_limited(version: Version, headers: &[(&str, &str)]) -> bool {
        let (addresses, now) = (addresses(), Instant::now());
        let headers = headers.iter().map(|it| (it.0.parse().unwrap(), it.1.parse().unwrap()));
        let proxy = Arc::new(addresses.admit(ip("127.0.0.1"), now).unwrap());
        let caller = proxy.caller((version, &headers.collect()), now).unwrap();
        (0..10_000).any(|_| caller.charge(now).is_err())
    }

    #[test]
    fn a_proxy_on_this_machine_that_is_not_listed_and_names_nobody_is_limited() {
        let hosts =
            ["localhost:80", "127.0.0.2:80", "[::1]:80", "0.0.0.0", "btc.example", "192.0.2.1"];
        let limited = hosts.map(|host| is_limited(Version::HTTP_11, &[("host", host)]));
        assert_eq!(limited, [false, false, false, false, true, true]);
        assert!(is_limited(Version::HTTP_10, &[("host", "127.0.0.1:80")]));
        assert!(is_limited(Version::HTTP_11, &[("x-real-ip", "192.0.2.1")]));
    }

    #[test]
    #[should_panic(expected = "its callers have no limit")]
    fn known_issue_a_proxy_that_sends_just_what_a_local_program_would_is_not_limited() {
        assert!(is_limited(Version::HTTP_11, &[]), "its callers have no limit");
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
