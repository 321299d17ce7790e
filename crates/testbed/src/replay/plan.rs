//! One host's share of a trace, checked and held in memory before any peer starts.

use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::ensure;
use foldhash::{HashMap, HashSet};
use harbourline_trace::{
    Fault, IdSet, Offer, Op, Setup, Source, Timed, WARMUP, big_traders, placement,
};
use harbourline_types::{PeerId, limits::MAX_GROUPS};

use super::balances::Holders;

/// Every host derives every trader's key, and every peer reads them all.
const MAX_TRADERS: u32 = 20_000_000;

/// An offer, and when it is sent. That is enough to work out its id on the network.
#[derive(Clone, Copy)]
pub struct NamedOffer {
    pub at_us: u64,
    pub offer: Offer,
}

pub struct Plan {
    pub setup: Setup,
    /// The host of each peer.
    pub machine_of: Vec<usize>,
    /// The first brokers of this host's traders.
    pub brokers: Vec<PeerId>,
    /// The actions of this host's traders, in order of time.
    pub actions: Vec<Timed>,
    /// Every host's faults, with their times.
    pub faults: Vec<(u64, Fault)>,
    /// When the last action of any host is sent, or the last fault ends.
    pub end_us: u64,
    /// When the last action of the warm-up is sent.
    pub warm_us: u64,
    /// Equal on hosts that were given the same trace, and place its peers alike.
    pub fingerprint: u64,
    pub instant_fills: Option<u64>,
    /// If asked for: for each asset, the traders who could end up holding some.
    pub holders: Option<Vec<IdSet>>,
    /// The traders who send as often as a market maker, and so mark their gtc orders as quotes.
    pub makers: IdSet,
    /// The positions in `actions` of this host's offers.
    own_offers: HashMap<u64, u32>,
    /// Other hosts' offers that `actions` claim, and those that they replaced.
    foreign_offers: HashMap<u64, NamedOffer>,
}

/// Actions a second that make a key a market maker's.
const MAKER_RATE: u64 = 20;

/// The network of a trace, if a replay can run it.
pub fn setup(source: &Source) -> anyhow::Result<Setup> {
    let setup = source.open()?.setup().clone();
    ensure!(setup.assets.len() <= MAX_GROUPS, "a network has at most {MAX_GROUPS} assets");
    ensure!(setup.traders <= MAX_TRADERS, "a replay has at most {MAX_TRADERS} traders");
    Ok(setup)
}

impl Plan {
    /// Reads the trace for host `index`. `senders` says who sends for the traders whose first broker
    /// each host runs. It reads it again only if they claim other hosts' offers by name.
    pub fn read(
        source: &Source,
        index: usize,
        senders: &[usize],
        sites: usize,
        list_holders: bool,
    ) -> anyhow::Result<Plan> {
        let (mut lines, count) = (source.open()?, senders.len());
        let setup = lines.setup().clone();
        let (first_lines, big_traders) =
            if count > 1 { big_traders(&mut lines)? } else { Default::default() };
        let machine_of = placement(&setup, &big_traders, count, sites);
        let sends_through = |broker: &usize| senders[machine_of[*broker]] == index;
        let is_ours = |trader| sends_through(&setup.broker_of(trader));
        let mut plan = Plan::empty(setup.clone(), machine_of.clone());
        plan.brokers.extend((0..setup.peers()).filter(sends_through).map(|it| PeerId(it as u16)));
        let (mut offers, mut cancels_ahead) = (IdSet::default(), false);
        let mut foreign_edits = HashMap::default();
        let mut hasher = DefaultHasher::new();
        (&setup, &machine_of).hash(&mut hasher);
        let mut holders = list_holders.then(|| Holders::new(&setup));
        for line in first_lines.into_iter().map(Ok).chain(&mut lines) {
            let line = line?;
            line.hash(&mut hasher);
            plan.end_us = plan.end_us.max(line.at_us);
            if line.tag.as_deref() == Some(WARMUP) {
                plan.warm_us = line.at_us;
            }
            if let Some(holders) = &mut holders {
                holders.note(&line.op);
            }
            let keep = match line.op {
                Op::Fault(ref fault) => {
                    plan.end_us = plan.end_us.max(line.at_us + fault.for_ms * 1000);
                    plan.faults.push((line.at_us, fault.clone()));
                    false
                }
                Op::Cancel { id } if offers.contains(id) => plan.own_offers.contains_key(&id),
                Op::Cancel { .. } => {
                    cancels_ahead = true;
                    true
                }
                ref op => op.trader().is_some_and(is_ours),
            };
            if let Op::Offer(offer) = &line.op {
                offers.insert(offer.id);
                plan.own_offers.extend(keep.then_some((offer.id, plan.actions.len() as u32)));
                foreign_edits.extend(offer.replaces.filter(|_| !keep).map(|old| (offer.id, old)));
            }
            plan.actions.extend(keep.then_some(line));
        }
        (plan.fingerprint, plan.instant_fills) = (hasher.finish(), lines.instant_fills());
        drop(lines);
        if cancels_ahead {
            plan.drop_foreign_cancels();
        }
        plan.find_foreign_offers(source, &foreign_edits)?;
        plan.makers = plan.find_makers();
        plan.holders = holders.map(Holders::finish);
        Ok(plan)
    }

    pub fn peers_on(&self, host: usize) -> Vec<PeerId> {
        (0..)
            .map(PeerId)
            .zip(&self.machine_of)
            .filter(|(_, at)| **at == host)
            .map(|(peer, _)| peer)
            .collect()
    }

    /// The offer `id`, which one of [`Plan::actions`] names.
    pub fn offer(&self, id: u64) -> NamedOffer {
        match self.own_offers.get(&id).map(|&position| &self.actions[position as usize]) {
            Some(&Timed { at_us, op: Op::Offer(offer), .. }) => NamedOffer { at_us, offer },
            _ => self.foreign_offers[&id],
        }
    }

    /// The trader who signs one of [`Plan::actions`].
    pub fn signer(&self, line: &Timed) -> Option<u32> {
        match line.op {
            Op::Cancel { id } => Some(self.offer(id).offer.trader),
            ref op => op.trader(),
        }
    }

    /// Goes by the rate over the whole trace after its warm-up, and over a second at least.
    fn find_makers(&self) -> IdSet {
        let measured = self.actions.iter().filter(|line| line.at_us > self.warm_us);
        let mut counts = HashMap::<u32, u64>::default();
        measured
            .filter_map(|line| self.signer(line))
            .for_each(|it| *counts.entry(it).or_default() += 1);
        let least = (MAKER_RATE * (self.end_us - self.warm_us)).div_ceil(1_000_000).max(MAKER_RATE);
        let mut makers = IdSet::default();
        for (trader, _) in counts.into_iter().filter(|(_, count)| *count >= least) {
            makers.insert(trader.into());
        }
        makers
    }

    fn empty(setup: Setup, machine_of: Vec<usize>) -> Plan {
        Plan {
            setup,
            machine_of,
            brokers: Vec::new(),
            actions: Vec::new(),
            faults: Vec::new(),
            end_us: 0,
            warm_us: 0,
            fingerprint: 0,
            instant_fills: None,
            holders: None,
            makers: IdSet::default(),
            own_offers: HashMap::default(),
            foreign_offers: HashMap::default(),
        }
    }

    /// A cancel that comes before its offer was kept, as its owner was not known yet.
    fn drop_foreign_cancels(&mut self) {
        let own = &mut self.own_offers;
        self.actions.retain(|line| !matches!(line.op, Op::Cancel { id } if !own.contains_key(&id)));
        for (position, line) in (0..).zip(&self.actions) {
            if let Op::Offer(offer) = &line.op {
                own.insert(offer.id, position);
            }
        }
    }

    /// `edits` gives the offer that each of the other hosts' edits replaces.
    fn find_foreign_offers(
        &mut self,
        source: &Source,
        edits: &HashMap<u64, u64>,
    ) -> anyhow::Result<()> {
        let claimed = self.actions.iter().flat_map(|line| line.op.claimed_offers());
        let mut wanted = HashSet::default();
        for id in claimed.filter(|id| !self.own_offers.contains_key(id)) {
            let mut next = Some(id);
            while let Some(id) = next.filter(|id| wanted.insert(*id)) {
                next = edits.get(&id).copied();
            }
        }
        if wanted.is_empty() {
            return Ok(());
        }
        for line in source.open()? {
            if let Timed { at_us, op: Op::Offer(offer), .. } = line?
                && wanted.remove(&offer.id)
            {
                self.foreign_offers.insert(offer.id, NamedOffer { at_us, offer });
            }
        }
        ensure!(wanted.is_empty(), "the trace changed while it was being read");
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_action_goes_to_one_host_which_knows_the_offers_it_names() {
        let source: Source = "gen:seconds=3,rate=300,races=cancelled,sweeps=ring".parse().unwrap();
        let plans =
            [0, 1, 2, 3].map(|index| Plan::read(&source, index, &[0, 1, 2, 3], 1, false).unwrap());
        let sent: usize = plans.iter().map(|plan| plan.actions.len()).sum();
        assert_eq!(sent, source.open().unwrap().count());
        for plan in &plans {
            assert_eq!(plan.fingerprint, plans[0].fingerprint);
            for id in plan.actions.iter().flat_map(|line| line.op.claimed_offers()) {
                assert_eq!(plan.offer(id).offer.id, id);
            }
        }
    }

    #[test]
    fn hosts_that_disagree_on_anything_have_different_fingerprints() {
        let (trace, dir) =
            (include_str!("../../../../examples/one-fill.jsonl"), tempfile::tempdir().unwrap());
        let path = dir.path().join("trace");
        let fingerprint = |text: &str, sites| {
            std::fs::write(&path, text).unwrap();
            Plan::read(&Source::File(path.clone()), 0, &Vec::from_iter(0..8), sites, false)
                .unwrap()
                .fingerprint
        };
        let usual = fingerprint(trace, 1);
        assert_eq!(fingerprint(&trace.replace('\n', "\r\n"), 1), usual);
        assert_ne!(fingerprint(&trace.replace("6010", "6020"), 1), usual);
        assert_ne!(fingerprint(&trace.replace("\"tick\":1", "\"tick\":2"), 1), usual);
        assert_ne!(fingerprint(trace, 3), usual);
    }
}
