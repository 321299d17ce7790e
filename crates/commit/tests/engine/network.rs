//! Ledgers joined by a network, and the checks that every run must pass.

use crate::ledger::Ledger;
use harbourline_commit::samples;
use harbourline_types::{
    CertifiedCommit, Digest, Envelope, Extract, FillCertificate, Filled, Genesis, GroupId, Height,
    Message, Millis, PanelStep, Record, Seat, Verifier,
    fixture::{self, Succession},
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

/// The time between a group's commits.
pub const TICK: Millis = 25;

/// Rewrites what an over-faulted group sends to one destination.
pub type Tamper = fn(&mut ChaCha8Rng, &Genesis, &mut Vec<Record>);

pub struct Network {
    pub genesis: Arc<Genesis>,
    pub ledgers: Vec<Ledger>,
    pub now: Millis,
    pub random: ChaCha8Rng,
    pub loss: f64,
    pub delay: Millis,
    pub jitter: Millis,
    /// A further delay, which goes by the message.
    pub lag: fn(&Message) -> Millis,
    /// The directions in which nothing passes.
    pub cuts: BTreeSet<(u16, u16)>,
    pub over_faulted: Option<(GroupId, Tamper)>,
    pub history: BTreeMap<(GroupId, Height), CertifiedCommit>,
    /// Who signs for each group.
    pub members: Vec<Succession>,
    flying: Vec<(Millis, GroupId, Extract)>,
}

impl Network {
    pub fn new(groups: u16, seed: u64) -> Network {
        let genesis = fixture::small_network(groups, 1, 1).0;
        Network {
            ledgers: genesis.groups().map(|id| Ledger::new(&genesis, id)).collect(),
            members: genesis.groups().map(|id| Succession::new(&genesis, id)).collect(),
            genesis,
            now: 0,
            random: ChaCha8Rng::seed_from_u64(seed),
            loss: 0.0,
            delay: 1,
            jitter: 0,
            lag: |_| 0,
            cuts: BTreeSet::new(),
            over_faulted: None,
            history: BTreeMap::new(),
            flying: Vec::new(),
        }
    }

    pub fn order(&mut self, payer: u16, maker: u16) {
        self.ledgers[usize::from(payer)].to_open.push(samples::order(
            &self.genesis,
            payer,
            maker,
            5,
        ));
    }

    pub fn sweep(&mut self, legs: &[(u16, u16)]) {
        self.ledgers[usize::from(legs[0].0)].to_open.push(samples::sweep(&self.genesis, legs, 5));
    }

    /// Replaces so many of `group`'s members, one seat after the other. No ledger pins that yet.
    pub fn hand_over(&mut self, group: u16, count: u16) {
        let members = &mut self.members[usize::from(group)];
        for _ in 0..count {
            let epoch = members.lineage().len() as u16;
            members.replace(Seat((epoch % 4) as u8), epoch + 1);
        }
    }

    /// Has every ledger pin every handover.
    pub fn pin_all(&mut self) {
        for ledger in &mut self.ledgers {
            self.members.iter().for_each(|members| ledger.engine.pin(members.lineage()));
        }
    }

    /// Cuts the groups that `is_away` picks off from the others, but not from each other.
    pub fn split(&mut self, is_away: impl Fn(u16) -> bool) {
        let all = 0..self.ledgers.len() as u16;
        let pairs = all.clone().flat_map(|from| all.clone().map(move |to| (from, to)));
        self.cuts.extend(pairs.filter(|(from, to)| is_away(*from) != is_away(*to)));
    }

    pub fn cut_off(&mut self, group: u16) {
        self.cuts
            .extend(self.genesis.groups().flat_map(|other| [(group, other.0), (other.0, group)]));
    }

    pub fn run(&mut self, duration: Millis) {
        (0..duration / TICK).for_each(|_| self.tick());
    }

    /// Lets each group commit what reached it before this tick.
    pub fn tick(&mut self) {
        self.now += TICK;
        let now = self.now;
        for id in self.genesis.groups() {
            let arrived = self.flying.extract_if(.., |(at, to, _)| *at <= now && *to == id);
            let inputs: Vec<Extract> = arrived.map(|(_, _, extract)| extract).collect();
            let ledger = &mut self.ledgers[id.index()];
            if !inputs.is_empty() || ledger.is_due(now) {
                let height = ledger.height;
                let records = ledger.commit(now, &inputs);
                self.publish(id, height, &records);
            }
        }
    }

    fn publish(&mut self, from: GroupId, height: Height, records: &[Record]) {
        if records.is_empty() {
            return;
        }
        let genesis = self.genesis.clone();
        let (members, time) =
            (&self.members[from.index()], self.now + self.ledgers[from.index()].skew);
        let certify = |records: &[Record]| members.certify((height, time), Digest::ZERO, records);
        let commit = certify(records);
        for to in genesis.groups().filter(|to| *to != from) {
            let addressed = |record: &Record| matches!(record, Record::Sent(sent) if sent.to == to);
            let indices: Vec<u32> =
                (0..).zip(records).filter(|(_, r)| addressed(r)).map(|(i, _)| i).collect();
            if indices.is_empty() || self.cuts.contains(&(from.0, to.0)) {
                continue;
            }
            let extract = match self.over_faulted {
                Some((liar, tamper)) if liar == from => {
                    let mut records = records.to_vec();
                    tamper(&mut self.random, &genesis, &mut records);
                    certify(&records).extract(&indices)
                }
                _ => commit.extract(&indices),
            };
            let lag = |record: &Record| match record {
                Record::Sent(sent) if sent.to == to => (self.lag)(&sent.message),
                _ => 0,
            };
            let delay = self.delay + records.iter().map(lag).max().unwrap_or(0);
            for _ in 0..1 + u8::from(self.random.random_bool(self.loss)) {
                if !self.random.random_bool(self.loss) {
                    let at = self.now + delay + self.random.random_range(0..=self.jitter);
                    self.flying.push((at, to, extract.clone()));
                }
            }
        }
        self.history.insert((from, height), commit);
    }

    /// Delivers a record in the next tick, which the over-faulted group `from` has made up.
    pub fn inject(&mut self, from: GroupId, envelope: Envelope) {
        self.inject_at((from, 0), envelope);
    }

    /// The same under a header of that `time`.
    pub fn inject_at(&mut self, (from, time): (GroupId, Millis), envelope: Envelope) {
        let (to, records) = (envelope.to, [Record::Sent(envelope)]);
        let commit = fixture::certify(&self.genesis, (from, 1, time), Digest::ZERO, &records);
        self.flying.push((self.now, to, commit.extract(&[0])));
    }

    /// Runs until `group` has made a mark that could decide.
    pub fn run_until_it_proposes(&mut self, group: u16) {
        let proposes =
            |it: &Message| matches!(it.panel_step(), Some(PanelStep::Mark(it)) if it.number > 1);
        let deadline = self.now + 10_000;
        while !self.said(group).iter().any(proposes) {
            assert!(self.now < deadline);
            self.tick();
        }
    }

    /// Every message that `group` has signed, repeats included.
    pub fn said(&self, group: u16) -> Vec<Message> {
        self.envelopes(group).into_iter().map(|envelope| envelope.message).collect()
    }

    pub fn envelopes(&self, group: u16) -> Vec<Envelope> {
        let commits = self.history.range((GroupId(group), 0)..(GroupId(group + 1), 0));
        let records = commits.flat_map(|(_, commit)| &commit.stored.records);
        let envelope =
            |bytes: &harbourline_types::Bytes| match harbourline_types::codec::decode(bytes) {
                Ok(Record::Sent(envelope)) => envelope,
                other => panic!("the engine recorded {other:?}"),
            };
        records.map(envelope).collect()
    }

    /// The certificate that a client would put together.
    pub fn certificate(&self, filled: &Filled) -> FillCertificate {
        let fetch = |at: &harbourline_types::RecordRef| {
            self.history[&(at.group, at.height)].extract(&[at.index])
        };
        FillCertificate {
            terms: filled.terms.clone(),
            evidence: filled.proof.iter().map(fetch).collect(),
        }
    }

    fn is_sound(&self, group: GroupId) -> bool {
        self.over_faulted.is_none_or(|(liar, _)| liar != group)
    }

    pub fn sound(&self) -> impl Iterator<Item = &Ledger> {
        self.ledgers.iter().filter(|ledger| self.is_sound(ledger.id))
    }

    /// Heals the network, and checks that within 10 s every fill has ended as it must.
    pub fn heal_and_check(&mut self) {
        self.heal_and_check_after(10_000);
    }

    pub fn heal_and_check_after(&mut self, time: Millis) {
        self.cuts.clear();
        self.loss = 0.0;
        self.run(time);
        let mut verifier = Verifier::new(self.genesis.clone());
        for ledger in self.sound() {
            assert_eq!(ledger.engine.open_fills(), 0, "group {} has open fills", ledger.id);
            for (fill, story) in &ledger.stories {
                assert!(story.ended.is_some(), "{fill} never ended in group {}", ledger.id);
                for (other, outcome) in story.outcomes.iter().filter(|(g, _)| self.is_sound(**g)) {
                    let theirs = self.ledgers[other.index()].stories.get(fill);
                    let theirs = theirs.and_then(|story| story.outcomes.get(&ledger.id)?.as_ref());
                    assert_eq!(outcome.as_ref(), theirs, "{fill} split {} and {other}", ledger.id);
                }
                let Some(open) = &story.open else { continue };
                assert!(story.outcomes.values().flatten().all(|trades| open.covers(trades)));
                let markets = open.legs.iter().map(|leg| leg.limit.market);
                let parties = harbourline_types::participants(&self.genesis, markets).unwrap();
                if parties.iter().all(|group| self.is_sound(*group)) {
                    let certified = story.certified.is_some();
                    assert!(
                        story.outcomes.values().all(|o| o.is_some() == certified),
                        "{fill} settled in part"
                    );
                    if let Some(filled) = &story.certified {
                        assert_eq!(
                            self.certificate(filled).verify(&mut verifier),
                            Ok(()),
                            "{fill}"
                        );
                    }
                }
            }
        }
        if self.over_faulted.is_none() {
            for ledger in &self.ledgers {
                assert_eq!((ledger.engine.kept_appeals(), ledger.engine.next_timer()), (0, None));
            }
        }
    }

    /// How many of the fills that `home` opened have settled there, and how many have aborted.
    pub fn tally(&self, home: u16) -> (usize, usize) {
        let stories = self.ledgers[usize::from(home)].stories.iter();
        let ends =
            stories.filter(|(fill, _)| fill.home.0 == home).filter_map(|(_, story)| story.ended);
        let (settled, aborted): (Vec<_>, Vec<_>) = ends.partition(|(_, aborted)| aborted.is_none());
        (settled.len(), aborted.len())
    }
}
