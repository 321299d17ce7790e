//! A core and the toy brokers on a made-up clock.

use super::{Brokers, Ledger, Manner, START, order};
use harbourline_client::{Config, Core, Event, Options, Outcome, Output, Trader};
use harbourline_types::{io::Now, *};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::{Duration, Instant};

pub const MS: Micros = 1000;

pub struct World {
    pub core: Core,
    pub brokers: Brokers,
    pub trader: Trader,
    pub clock: Micros,
    /// How far the client's wall clock is ahead.
    pub skew: i64,
    /// From a commit to the client.
    pub latency: Micros,
    pub outcomes: HashMap<ActionId, Outcome>,
    pub others: Vec<Event>,
    pub waits: Vec<Micros>,
    /// Real time spent in the core.
    pub busy: Duration,
    pub connected: BTreeSet<PeerId>,
    sent_at: HashMap<ActionId, Micros>,
    in_flight: BTreeMap<Micros, Vec<(PeerId, Vec<u8>)>>,
    /// The core has had input since it was polled.
    pub is_stirred: bool,
}

impl World {
    /// Four groups, and a client that is connected to `brokers`. It knows that none has made a commit.
    pub fn new(brokers: &[u16], latency: Micros) -> World {
        let mut world = World::cold(brokers, latency);
        (0..4).for_each(|group| {
            world.core.assume_citation(world.now(), GroupId(group), Default::default())
        });
        world
    }

    /// The same with a client that knows nothing of the groups.
    pub fn cold(brokers: &[u16], latency: Micros) -> World {
        World::seeded(brokers, latency, 7)
    }

    /// A cold one, whose client draws its secrets from `seed`.
    pub fn seeded(brokers: &[u16], latency: Micros, seed: u8) -> World {
        let genesis = fixture::small_network(4, 2, 1).0;
        let config = Config {
            brokers: brokers.iter().copied().map(PeerId).collect(),
            roam: true,
            ..Config::default()
        };
        let (outcomes, others, waits, busy, connected, sent_at, in_flight) = Default::default();
        let mut world = World {
            core: Core::new(genesis.clone(), config, [seed; 32]),
            brokers: Brokers::new(Ledger::new(genesis, START)),
            trader: Trader::new(fixture::trader_key(0)),
            clock: 0,
            skew: 0,
            latency,
            is_stirred: true,
            outcomes,
            others,
            waits,
            busy,
            connected,
            sent_at,
            in_flight,
        };
        world.run(latency / MS + 20);
        world
    }

    pub fn now(&self) -> Now {
        Now {
            monotonic: self.clock,
            wall: (START + self.clock / MS).saturating_add_signed(self.skew),
        }
    }

    pub fn set(&mut self, peer: u16, manner: Manner) {
        self.brokers.manners.insert(PeerId(peer), manner);
    }

    pub fn set_all(&mut self, manner: Manner) {
        (0..16).for_each(|peer| self.set(peer, manner));
    }

    pub fn send(&mut self, trader: &Trader, action: Action, options: Options) -> ActionId {
        let started = Instant::now();
        let id = self.core.submit(self.now(), trader, action, options).unwrap();
        self.busy += started.elapsed();
        self.sent_at.insert(id, self.clock);
        self.is_stirred = true;
        id
    }

    pub fn place(&mut self, tif: TimeInForce) -> ActionId {
        self.send(&self.trader.clone(), order(tif), Options::default())
    }

    /// Sends `per_second` orders a second from many traders, one in five a taker, spread over `via`.
    pub fn load(&mut self, per_second: u64, ms: u64, via: &[u16]) {
        let traders: Vec<_> = (0..64).map(|n| Trader::new(fixture::trader_key(n + 2))).collect();
        for step in 0..ms {
            for n in step * per_second / 1000..(step + 1) * per_second / 1000 {
                let tif = if n % 5 == 0 { TimeInForce::Ioc } else { TimeInForce::Gtc };
                let broker = via.get(n as usize % via.len().max(1)).copied().map(PeerId);
                self.send(
                    &traders[n as usize % 64],
                    order(tif),
                    Options { broker, ..Options::default() },
                );
            }
            self.run(1);
        }
    }

    /// The wait in milliseconds that this share of the answers kept within.
    pub fn wait_ms(&mut self, share: f64) -> u64 {
        self.waits.sort_unstable();
        self.waits[((self.waits.len() - 1) as f64 * share) as usize] / MS
    }

    pub fn run(&mut self, ms: u64) {
        for _ in 0..ms {
            self.clock += MS;
            self.brokers.ledger.time += 1;
            if self.clock.is_multiple_of(5 * MS) {
                for (peer, message) in self.brokers.round() {
                    let held =
                        if let Manner::Delay(held) = self.brokers.manner(peer) { held } else { 0 };
                    let due = self.in_flight.entry(self.clock + self.latency + held).or_default();
                    due.push((peer, codec::encode(&vec![message])));
                }
            }
            self.turn();
        }
    }

    /// Polls only when the core has input or asked to be woken, as a real driver does.
    fn turn(&mut self) {
        let (now, started, mut out) = (self.now(), Instant::now(), Vec::new());
        for (peer, frame) in self.in_flight.remove(&self.clock).unwrap_or_default() {
            if self.connected.contains(&peer) {
                self.core.handle_frame(now, peer, &frame);
                self.is_stirred = true;
            }
        }
        for peer in self.connected.extract_if(.., |peer| self.brokers.manner(*peer) == Manner::Dead)
        {
            self.core.handle_closed(now, peer);
            self.is_stirred = true;
        }
        if std::mem::take(&mut self.is_stirred)
            || self.core.next_wake().is_some_and(|at| at <= self.clock)
        {
            self.core.poll(now, &mut out);
            assert!(self.core.next_wake().is_none_or(|at| at > self.clock), "the core would spin");
        }
        self.busy += started.elapsed();
        for output in out {
            match output {
                Output::Connect { peer, .. } => {
                    assert!(self.connected.insert(peer), "dialled twice");
                    self.brokers.welcome(peer);
                }
                Output::Send { peer, frame } => self.brokers.hear(peer, &frame),
                Output::Close(peer) => drop(self.connected.remove(&peer)),
                Output::Event(Event::Outcome { id, outcome, .. }) => {
                    self.waits
                        .push(self.clock - self.sent_at.remove(&id).expect("one outcome each"));
                    self.outcomes.insert(id, outcome);
                }
                Output::Event(other) => self.others.push(other),
            }
        }
    }
}
