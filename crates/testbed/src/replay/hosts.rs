//! How the machines of one replay keep in step. Each holds one connection to the first, which
//! carries only addresses, barriers, evidence and results.

use std::io::{self, Read, Write};
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr, TcpListener, TcpStream, ToSocketAddrs};
use std::thread::sleep;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, bail, ensure};
use harbourline_types::{Digest, Millis, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// How long the hosts wait for each other to turn up, and for any later step.
const MEETING_TIMEOUT: Duration = Duration::from_secs(600);
const STEP_TIMEOUT: Duration = Duration::from_secs(3600);
const GREETING_TIMEOUT: Duration = Duration::from_secs(5);
const GREETING_BYTES: u64 = 64;
const MAX_MESSAGE_BYTES: u64 = 2 << 30;

/// The moment at which the trace's time is zero.
#[derive(Clone, Copy)]
pub struct Start {
    pub instant: Instant,
    /// By the first host's clock, so that every host derives the same order ids.
    pub wall: Millis,
}

/// The machines of a replay, as one of them sees them.
pub struct Hosts {
    pub names: Vec<String>,
    pub index: usize,
    /// Where this host's listeners bind: on loopback, unless some host is elsewhere.
    pub bind: IpAddr,
    first: IpAddr,
    /// On the first host, a link to each of the others in order. On those, one link to the first.
    links: Vec<Link>,
}

impl Hosts {
    /// Resolves the names. No names means this machine alone.
    pub fn new(names: &[String], index: usize) -> anyhow::Result<Hosts> {
        let alone = [Ipv4Addr::LOCALHOST.to_string()];
        let names = if names.is_empty() { &alone } else { names };
        ensure!(index < names.len(), "--host-index {index} is past the end of --hosts");
        let resolve = |name: &String| {
            let found = (name.as_str(), 0).to_socket_addrs().map(|found| found.min());
            let found = found.with_context(|| format!("cannot resolve the host {name:?}"))?;
            Ok(found.with_context(|| format!("the host {name:?} has no address"))?.ip())
        };
        let addresses = names.iter().map(resolve).collect::<anyhow::Result<Vec<IpAddr>>>()?;
        let bind = match addresses.iter().find(|address| !address.is_loopback()) {
            None => addresses[index],
            Some(IpAddr::V4(_)) => Ipv4Addr::UNSPECIFIED.into(),
            Some(IpAddr::V6(_)) => Ipv6Addr::UNSPECIFIED.into(),
        };
        Ok(Hosts { names: names.to_vec(), index, bind, first: addresses[0], links: Vec::new() })
    }

    pub fn count(&self) -> usize {
        self.names.len()
    }

    pub fn is_first(&self) -> bool {
        self.index == 0
    }

    /// How the others reach `port` on this host.
    pub fn address(&self, port: u16) -> String {
        let name = &self.names[self.index];
        if name.contains(':') { format!("[{name}]:{port}") } else { format!("{name}:{port}") }
    }

    /// Waits until every host has connected to `port` on the first.
    pub fn meet(&mut self, port: u16) -> anyhow::Result<()> {
        self.meet_anew(port, &Vec::from_iter(1..self.count()), Duration::ZERO)
    }

    /// Gives each of `newcomers` a new link to the first host, which may come up to `later` than they.
    pub fn meet_anew(
        &mut self,
        port: u16,
        newcomers: &[usize],
        later: Duration,
    ) -> anyhow::Result<()> {
        let deadline = Instant::now() + later + MEETING_TIMEOUT;
        let party = Digest::of(&codec::encode(&self.names));
        if newcomers.contains(&self.index) {
            let mut link = Link::dial((self.first, port).into(), deadline)?;
            link.send(&(party, self.index))?;
            self.links = vec![link];
        } else if self.is_first() && !newcomers.is_empty() {
            let listener = TcpListener::bind((self.bind, port))
                .with_context(|| format!("cannot listen on port {port}; see --meeting-port"))?;
            self.links.retain(|link| !newcomers.contains(&link.host));
            self.links = self.welcome(&listener, party, deadline)?;
        }
        Ok(())
    }

    fn welcome(
        &mut self,
        listener: &TcpListener,
        party: Digest,
        deadline: Instant,
    ) -> anyhow::Result<Vec<Link>> {
        listener.set_nonblocking(true)?;
        let mut kept = std::mem::take(&mut self.links).into_iter().peekable();
        let mut links =
            Vec::from_iter((1..self.count()).map(|host| kept.next_if(|link| link.host == host)));
        while let Some(missing) = links.iter().position(Option::is_none) {
            let name = &self.names[missing + 1];
            ensure!(Instant::now() < deadline, "host {name} did not join with the same --hosts");
            let Ok((stream, _)) = listener.accept() else {
                sleep(Duration::from_millis(10));
                continue;
            };
            stream.set_read_timeout(Some(GREETING_TIMEOUT))?;
            let mut link = Link { stream, host: 0 };
            if let Ok((theirs, host @ 1..)) = link.receive_within::<(Digest, usize)>(GREETING_BYTES)
                && theirs == party
                && let Some(place) = links.get_mut(host - 1)
            {
                ensure!(place.is_none(), "two hosts have --host-index {host}");
                *place = Some(Link::new(link.stream, host)?);
            }
        }
        Ok(links.into_iter().flatten().collect())
    }

    /// Gives the first host every host's value, in order. The others get none.
    pub fn gather<T: Serialize + DeserializeOwned>(&mut self, mine: T) -> anyhow::Result<Vec<T>> {
        if !self.is_first() {
            return self.links[0].send(&mine).map(|()| Vec::new());
        }
        [Ok(mine)].into_iter().chain(self.links.iter_mut().map(Link::receive)).collect()
    }

    /// Gives every host the first host's value.
    pub fn announce<T: Serialize + DeserializeOwned>(&mut self, mine: T) -> anyhow::Result<T> {
        if !self.is_first() {
            return self.links[0].receive();
        }
        self.links.iter_mut().try_for_each(|link| link.send(&mine))?;
        Ok(mine)
    }

    /// Gives every host every host's value, in order. No host goes on until all have come here.
    pub fn share<T: Serialize + DeserializeOwned>(&mut self, mine: T) -> anyhow::Result<Vec<T>> {
        let all = self.gather(mine)?;
        self.announce(all)
    }

    /// Takes a value for each host, and returns the value that each host had for this one.
    pub fn deal<T: Serialize + DeserializeOwned>(
        &mut self,
        mine: Vec<T>,
    ) -> anyhow::Result<Vec<T>> {
        let hands = self.gather(mine)?;
        if !self.is_first() {
            return self.links[0].receive();
        }
        let mut hands: Vec<_> = hands.into_iter().map(Vec::into_iter).collect();
        let mut next = || hands.iter_mut().filter_map(Iterator::next).collect::<Vec<T>>();
        let own = next();
        self.links.iter_mut().try_for_each(|link| link.send(&next()))?;
        Ok(own)
    }

    /// Fixes the start `lead` from now. The first host measures the delay to each of the others
    /// and allows for it, so their clocks need not agree.
    pub fn agree_on_start(&mut self, lead: Duration) -> anyhow::Result<Start> {
        self.share(())?;
        if !self.is_first() {
            let link = &mut self.links[0];
            link.receive::<()>()?;
            link.send(&())?;
            let (left, wall): (Duration, Millis) = link.receive()?;
            return Ok(Start { instant: Instant::now() + left, wall });
        }
        let one_way = |link: &mut Link| {
            let sent = Instant::now();
            link.send(&())?;
            link.receive().map(|()| sent.elapsed() / 2)
        };
        let delays = self.links.iter_mut().map(one_way).collect::<anyhow::Result<Vec<_>>>()?;
        let lead = lead + delays.iter().max().copied().unwrap_or_default();
        let wall = (SystemTime::UNIX_EPOCH.elapsed()? + lead).as_millis() as Millis;
        let instant = Instant::now() + lead;
        for (link, delay) in self.links.iter_mut().zip(delays) {
            link.send(&(instant.saturating_duration_since(Instant::now() + delay), wall))?;
        }
        Ok(Start { instant, wall })
    }
}

/// A connection to another host. Each message is its length and then its encoding.
struct Link {
    stream: TcpStream,
    host: usize,
}

impl Link {
    fn new(stream: TcpStream, host: usize) -> io::Result<Link> {
        stream.set_nodelay(true)?;
        stream.set_read_timeout(Some(STEP_TIMEOUT))?;
        stream.set_write_timeout(Some(STEP_TIMEOUT))?;
        Ok(Link { stream, host })
    }

    fn dial(address: SocketAddr, deadline: Instant) -> anyhow::Result<Link> {
        loop {
            match TcpStream::connect_timeout(&address, GREETING_TIMEOUT) {
                Ok(stream) => return Ok(Link::new(stream, 0)?),
                Err(error) if Instant::now() > deadline => {
                    bail!("the first host does not answer at {address}: {error}")
                }
                Err(_) => sleep(Duration::from_millis(100)),
            }
        }
    }

    fn send<T: Serialize>(&mut self, value: &T) -> anyhow::Result<()> {
        let mut message = codec::encode_onto(value, vec![0; 8]);
        let length = message.len() as u64 - 8;
        message[..8].copy_from_slice(&length.to_le_bytes());
        self.stream.write_all(&message).with_context(|| self.lost())
    }

    fn receive<T: DeserializeOwned>(&mut self) -> anyhow::Result<T> {
        self.receive_within(MAX_MESSAGE_BYTES).with_context(|| self.lost())
    }

    fn receive_within<T: DeserializeOwned>(&mut self, limit: u64) -> anyhow::Result<T> {
        let mut length = [0; 8];
        self.stream.read_exact(&mut length)?;
        let length = u64::from_le_bytes(length);
        ensure!(length <= limit, "its message has {length} bytes, and the limit is {limit}");
        let mut message = Vec::new();
        (&self.stream).take(length).read_to_end(&mut message)?;
        Ok(codec::decode(&message)?)
    }

    fn lost(&self) -> String {
        format!("host {} left the replay; its own output says why", self.host)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::network::ports;

    #[test]
    fn three_hosts_share_deal_and_start_together() {
        let names = ["127.0.0.1", "127.0.0.2", "127.0.0.3"].map(String::from);
        let port = ports::reserve(Ipv4Addr::LOCALHOST.into(), 1, 1).unwrap().remove(0);
        let host = |index: usize| {
            let mut hosts = Hosts::new(&names, index).unwrap();
            hosts.meet(port.number).unwrap();
            assert_eq!(hosts.share(index * 2).unwrap(), [0, 2, 4]);
            let dealt = hosts.deal((0..3).map(|to| (index, to)).collect()).unwrap();
            assert_eq!(dealt, [(0, index), (1, index), (2, index)]);
            hosts.agree_on_start(Duration::ZERO).unwrap().wall
        };
        let starts = std::thread::scope(|scope| {
            [2, 1, 0].map(|index| scope.spawn(move || host(index))).map(|host| host.join().unwrap())
        });
        assert_eq!(starts, [starts[0]; 3]);
    }
}
