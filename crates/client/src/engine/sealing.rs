//! Seals a trader's requests here, so that its broker cannot read them either (J8).

use super::Core;
use super::broker::Broker;
use super::jobs::{Body, Purpose, Wait, Work};
use crate::signer::Key;
use harbourline_seal::Sealer;
use harbourline_types::{
    Action, ClientMessage, GroupId, Locks, Micros, PeerId, PublicKey, Query, Reading, Request,
    SignedLocks, TimeInForce,
};
use hashbrown::HashMap;
use std::cell::OnceCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// One may be faulty.
pub const BROKERS_ASKED: usize = 2;
/// How long a seal goes unanswered before its locks are read again, and the least gap between such reads.
const DOUBT_AFTER: Micros = 1_000_000;
/// How long a cancel waits for a lease and locks, before it goes plain.
const CANCEL_WAITS: Micros = 2_000_000;

#[derive(Default)]
pub struct Sealers {
    known: BTreeMap<GroupId, Sealer>,
    /// The first key that has signed an order that can take, and the seed of its sealers. They are the same
    /// in every run, so members know them. Each other key would cost both sides a sealer more.
    first_key: Option<(PublicKey, [u8; 32])>,
    lasting: BTreeMap<GroupId, OnceCell<Option<Sealer>>>,
    /// Those that serve one signing key alone.
    own: HashMap<(PublicKey, GroupId), Box<Sealer>>,
    /// The locks of each known one, and when they were last learnt.
    learnt: BTreeMap<GroupId, (Locks, Micros)>,
    /// Groups that have been asked for their locks.
    asked: BTreeSet<GroupId>,
    /// What a broker has given, unchecked until a group's are first needed.
    offered: BTreeMap<GroupId, SignedLocks>,
    /// The brokers that have been asked for all that they have, since some were last found missing.
    brokers: Vec<PeerId>,
    is_answered: bool,
}

/// Whether `action` can take, other than as a gtc order that is marked as a `quote`.
pub fn may_take(action: &Action, quote: bool) -> bool {
    match action {
        Action::Place(order) if order.tif == TimeInForce::Gtc => !quote,
        Action::Place(order) => order.tif != TimeInForce::PostOnly,
        other => matches!(other, Action::Take { .. } | Action::Sweep { .. }),
    }
}

impl Core {
    /// The sealer for `group`, unless a handover has ended its locks.
    fn sealer(&self, group: GroupId) -> Option<&Sealer> {
        self.sealers.known.get(&group).filter(|sealer| self.is_current(group, sealer.epoch()))
    }

    /// Has `sealer` seal the requests that `key` signs for its group, so that one client can stand in
    /// for many. It is used only while its locks are those that this client has verified.
    pub fn give_sealer(&mut self, key: PublicKey, sealer: Box<Sealer>) {
        self.sealers.own.insert((key, sealer.locks().group), sealer);
    }

    /// Notes a `key` that signs an order that can take. One that lies elsewhere can give no seed.
    pub(super) fn seal_for(&mut self, key: &Key) {
        if let Key::Here(key) = key {
            self.sealers.first_key.get_or_insert_with(|| (key.public(), Sealer::lasting_seed(key)));
        }
    }

    /// The sealer of the request's key, or else this run's. One that lasts would give the key away, so it
    /// serves only where the seal `may_show` that.
    pub(super) fn sealer_for(&self, request: &Request, may_show: bool) -> Option<&Sealer> {
        let (shared, key) = (self.sealer(request.group)?, request.signing_key());
        let own = self.sealers.own.get(&(key, request.group));
        let lasting = || {
            let (_, seed) =
                self.sealers.first_key.filter(|(first, _)| may_show && *first == key)?;
            let make = || Sealer::new(*self.genesis.id(), shared.locks().clone(), &seed);
            self.sealers.lasting.get(&request.group)?.get_or_init(make).as_ref()
        };
        let own = own.map(Box::as_ref).filter(|own| own.locks() == shared.locks());
        Some(own.or_else(lasting).unwrap_or(shared))
    }

    /// Retired members could read a seal for their locks, so none is made until the members are confirmed (T3).
    pub(super) fn can_seal(&self, group: GroupId) -> bool {
        self.sealer(group).is_some() && !self.is_surveying()
    }

    /// Brokers keep every group's locks. They are asked as they are dialled, so that the locks come
    /// with their welcome and a first order does not wait.
    pub(super) fn ask_broker_for_locks(&mut self) {
        let Sealers { brokers, is_answered: false, .. } = &mut self.sealers else { return };
        brokers.retain(|peer| self.pool.get(*peer).is_some_and(Broker::is_connected));
        while brokers.len() < BROKERS_ASKED {
            let is_new = |(peer, it): &(_, &Broker)| it.is_connected() && !brokers.contains(peer);
            let Some((peer, _)) = self.pool.iter().find(is_new) else { return };
            brokers.push(peer);
            self.formats.note_asked(peer);
            self.pool.send(peer, ClientMessage::Locks);
        }
    }

    pub(super) fn ask_brokers_anew(&mut self) {
        (self.sealers.brokers, self.sealers.is_answered) = (Vec::new(), false);
        self.ask_broker_for_locks();
    }

    pub(super) fn offer_locks(&mut self, broker: PeerId, mut all: Vec<SignedLocks>) {
        all.retain(|it| self.genesis.asset(it.locks.group).is_some());
        self.formats.take_offer(broker, &all);
        self.sealers.offered.extend(all.into_iter().map(|signed| (signed.locks.group, signed)));
        self.sealers.is_answered = true;
        self.resend_those_without_locks();
    }

    /// Makes the sealer for `group` from the locks on offer, if two of its members vouch for them.
    pub(super) fn use_offered_locks(&mut self, group: GroupId) {
        if self.sealer(group).is_none()
            && !self.is_surveying()
            && let Some(signed) = self.sealers.offered.remove(&group)
            && let Some(committee) = self.verifier.committee(group, self.roster.lineage(group))
            && signed.verify(self.genesis.id(), &committee)
        {
            self.learn_locks(group, signed.locks);
        }
    }

    fn learn_locks(&mut self, group: GroupId, locks: Locks) {
        let before = self.sealers.learnt.insert(group, (locks.clone(), self.now.monotonic));
        if before.is_some_and(|(before, _)| before == locks) {
            return;
        }
        let seed = blake3::hash([self.random.bytes(), self.random.bytes()].as_flattened());
        let sealer = Sealer::new(*self.genesis.id(), locks, seed.as_bytes());
        self.sealers.lasting.insert(group, OnceCell::new());
        self.sealers.known.extend(sealer.map(|sealer| (group, sealer)));
    }

    pub(super) fn is_current(&self, group: GroupId, epoch: u32) -> bool {
        epoch as usize >= self.roster.lineage(group).len()
    }

    /// Whether the job must wait for its group's locks. Only a cancel is ever sent plain instead.
    pub(super) fn awaits_locks(&mut self, number: u64) -> bool {
        let job = &self.jobs.table[&number];
        let (group, sent_at) =
            (job.group, (job.sends > 0 && job.turned_away.is_none()).then_some(job.first_sent));
        if !matches!(job.work, Work::Request { body: Body::ToSeal(_), .. }) {
            return false;
        }
        self.use_offered_locks(group);
        if self.can_seal(group) {
            // An upgrade brings new locks with no handover, and its group drops what it cannot open (V3).
            let since = sent_at.map(|sent_at| sent_at.max(self.sealers.learnt[&group].1));
            let is_doubted = since.is_some_and(|since| since + DOUBT_AFTER <= self.now.monotonic);
            if is_doubted && self.sealers.asked.insert(group) {
                self.ask(group, Query::Locks, Purpose::Locks, None);
            }
            return false;
        }
        if !self.is_surveying() && self.sealers.asked.insert(group) {
            self.ask(group, Query::Locks, Purpose::Locks, None);
        }
        let Some(job) = self.jobs.table.get_mut(&number) else { return true };
        if !matches!(&job.work, Work::Request { body: Body::ToSeal(it), .. } if it.request.is_protective())
        {
            job.wait = Wait::Locks;
            return true;
        }
        let due = *job.plain_from.get_or_insert(self.now.monotonic + CANCEL_WAITS);
        let waits = self.now.monotonic < due;
        if waits {
            job.wait = Wait::Until(due);
            self.jobs.timers.push(Reverse((due, number)));
        }
        waits
    }

    /// If the group has yet to deal its locks, the jobs that wait ask again.
    pub(super) fn take_locks(&mut self, group: GroupId, reading: Reading) {
        self.sealers.asked.remove(&group);
        if let Reading::Locks(Some(locks)) = reading {
            self.learn_locks(group, *locks);
            self.ask_brokers_anew();
        }
        self.resend_those_without_locks();
    }

    pub(super) fn resend_those_without_locks(&mut self) {
        let waiting = self
            .jobs
            .table
            .iter()
            .filter(|(_, job)| job.wait == job.plain_from.map_or(Wait::Locks, Wait::Until));
        for number in waiting.map(|(number, _)| *number).collect::<Vec<_>>() {
            self.resend(number);
        }
    }
}
