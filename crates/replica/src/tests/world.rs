//! Processes, links and disks on a made-up clock.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use harbourline_seal::Sealer;
use harbourline_store::MemoryDisk;
use harbourline_types::io::{DiskOp, DiskReply, Job, Lie, Now};
use harbourline_types::*;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::checker::Checker;
use super::toy::{self, Toy};
use super::{MS, SECOND};
use crate::checkpoint::Offer;
use crate::message::Body;
use crate::{Event, Message, Replica, Settings, Setup, Urgency};

pub const START: Millis = 1_800_000_000_000;
/// A read returns few entries, so that catching up takes many.
const READ_ENTRIES: usize = 60;

#[derive(Clone, Copy, Debug)]
pub struct Conditions {
    /// One-way delay, and the most that is added at random.
    pub delay: Micros,
    pub jitter: Micros,
    pub sync: Micros,
    pub settings: Settings,
    /// Whether the members deal locks and open seals.
    pub has_seals: bool,
}

impl Default for Conditions {
    fn default() -> Self {
        Self {
            delay: MS,
            jitter: MS / 2,
            sync: MS / 2,
            settings: Settings::default(),
            has_seals: false,
        }
    }
}

impl Conditions {
    /// The defaults, but with no member resting.
    pub fn all_working() -> Conditions {
        let mut conditions = Conditions::default();
        conditions.settings.pacing.rest_flush = 0;
        conditions
    }
}

pub struct Process {
    pub seat: Seat,
    pub key: SecretKey,
    pub replica: Option<Replica<Toy>>,
    pub disk: MemoryDisk,
    pub lie: Option<Lie>,
    pub bug: toy::Bug,
    /// Whether its past may be another group's, so that what it certifies is not checked.
    pub is_on_a_fork: bool,
    pub reads_in_full: bool,
    pub may_halt: bool,
    pub withholds_checkpoint_votes: bool,
    /// Why it has halted, which otherwise only one with a bug may do.
    pub halted: Option<String>,
    /// Added to its wall clock, in milliseconds, and to the delay of all that it sends.
    pub skew: i64,
    pub slowness: Micros,
    pub paused_until: Micros,
    /// Added to each read of its log, and to each job.
    pub read_time: Micros,
    pub job_time: Micros,
    /// The bytes a second that can reach it, if there is a limit, and when that link is free.
    pub line: Option<(u64, Micros)>,
    /// The same for all that it sends.
    pub uplink: Option<(u64, Micros)>,
    /// The members that it links with.
    linked: Option<Arc<Committee>>,
    run: u64,
    disk_free_at: Micros,
    background_free_at: Micros,
    /// Log operations that have been asked for but have not taken effect.
    log_queue: VecDeque<DiskOp>,
    /// Background work keeps its order, even if a pause is cut short and its deliveries do not.
    background: VecDeque<Background>,
}

impl Process {
    /// Runs the log's queue up to the first operation that has a reply.
    fn run_log_queue(&mut self) -> Option<DiskReply> {
        let mut ops = std::iter::from_fn(|| self.log_queue.pop_front());
        let mut reply = ops.find_map(|op| self.disk.apply(op))?;
        if let DiskReply::Log { entries, .. } = &mut reply {
            entries.truncate(if self.reads_in_full { usize::MAX } else { READ_ENTRIES });
        }
        Some(reply)
    }
}

/// Something that will happen to a process, unless it restarts first.
enum Delivery {
    Message { from: usize, connection: u64, bytes: Vec<u8> },
    LinkUp(Seat),
    Log,
    Background,
}

enum Background {
    Checkpoint(DiskOp),
    Job(Job),
}

#[derive(Clone, Copy, Default)]
struct Link {
    cut: bool,
    connection: u64,
    free_at: Micros,
}

pub type Probe = fn(&mut Replica<Toy>) -> bool;

pub struct World {
    pub now: Micros,
    pub rng: ChaCha8Rng,
    pub conditions: Conditions,
    pub genesis: Arc<Genesis>,
    pub processes: Vec<Process>,
    pub checker: Checker,
    /// When each input was first submitted, and to which process last.
    pub submitted: Vec<(Micros, usize)>,
    pub messages: u64,
    /// Whether a link needs each end to have the key that the other expects, as real ones do.
    pub checks_keys: bool,
    /// Whether a checkpoint may lack its third signature, as after damage to the log.
    pub saves_with_two_votes: bool,
    /// Whether each tick begins with inputs that wait for their check, as a peer's may.
    pub holds_inputs: bool,
    /// Jobs that have gone to an executing thread.
    pub executions: u64,
    /// Runs before each tick of process 0, and when it has said yes.
    pub probe: (Probe, Vec<Micros>),
    verifier: Verifier,
    links: BTreeMap<(usize, usize), Link>,
    agenda: BTreeMap<(Micros, u64), (usize, u64, Delivery)>,
    sequence: u64,
}

impl World {
    /// Four processes, none of them started.
    pub fn new(seed: u64, conditions: Conditions) -> World {
        let (genesis, _) = fixture::small_network(1, 1, 1);
        let mut world = World {
            now: SECOND,
            rng: ChaCha8Rng::seed_from_u64(seed),
            conditions,
            verifier: Verifier::new(genesis.clone()),
            genesis,
            processes: Vec::new(),
            checker: Checker::default(),
            submitted: Vec::new(),
            messages: 0,
            checks_keys: false,
            saves_with_two_votes: false,
            holds_inputs: false,
            executions: 0,
            probe: (|_| false, Vec::new()),
            links: BTreeMap::new(),
            agenda: BTreeMap::new(),
            sequence: 0,
        };
        for seat in Seat::ALL {
            world.add_process(seat, fixture::peer_key(PeerId::new(GroupId(0), seat)));
        }
        world
    }

    /// The same in a network with a second group, which is down.
    pub fn beside_another_group(conditions: Conditions) -> World {
        let (genesis, _) = fixture::small_network(2, 1, 1);
        World { verifier: Verifier::new(genesis.clone()), genesis, ..World::new(1, conditions) }
    }

    /// Four members that have found each other.
    pub fn running(seed: u64, conditions: Conditions) -> World {
        let mut world = World::new(seed, conditions);
        (0..SEATS).for_each(|p| world.start(p));
        world.run_for(SECOND + 20 * conditions.delay);
        world
    }

    pub fn add_process(&mut self, seat: Seat, key: SecretKey) -> usize {
        let (replica, disk, lie) = (None, MemoryDisk::default(), None);
        let (skew, slowness, paused_until, run, disk_free_at, background_free_at) =
            Default::default();
        let process = Process {
            seat,
            key,
            replica,
            disk,
            lie,
            bug: None,
            is_on_a_fork: false,
            read_time: 0,
            job_time: 0,
            line: None,
            uplink: None,
            reads_in_full: false,
            may_halt: false,
            withholds_checkpoint_votes: false,
            halted: None,
            linked: None,
            skew,
            slowness,
            paused_until,
            run,
            disk_free_at,
            background_free_at,
            log_queue: VecDeque::new(),
            background: VecDeque::new(),
        };
        self.processes.push(process);
        self.processes.len() - 1
    }

    pub fn replica(&self, p: usize) -> &Replica<Toy> {
        self.processes[p].replica.as_ref().expect("the process is running")
    }

    /// The checkpoint that `p` would start from.
    pub fn saved(&mut self, p: usize) -> Option<Offer> {
        let saved = self.processes[p].disk.recover().checkpoint;
        saved.map(|saved| codec::decode(&saved.manifest).unwrap())
    }

    pub fn live(&self) -> Vec<usize> {
        (0..self.processes.len()).filter(|&p| self.processes[p].replica.is_some()).collect()
    }

    fn clock(&self, p: usize) -> Now {
        Now {
            monotonic: self.now,
            wall: (START + self.now / MS).saturating_add_signed(self.processes[p].skew),
        }
    }

    pub fn start(&mut self, p: usize) {
        let (now, process) = (self.clock(p), &mut self.processes[p]);
        process.linked = self.genesis.committee(GroupId(0)).map(Arc::new);
        let (genesis, peer, key) =
            (self.genesis.clone(), PeerId::new(GroupId(0), process.seat), process.key.clone());
        let setup =
            Setup { genesis, peer, key, origin: process.bug, settings: self.conditions.settings };
        let replica =
            process.replica.insert(Replica::open(setup, process.disk.recover(), now).unwrap());
        replica.set_lie(process.lie);
        if self.conditions.has_seals {
            replica.unseal_with(|toy| &toy.sealing);
        }
        self.live().into_iter().for_each(|other| self.reconnect(p, other));
    }

    pub fn crash(&mut self, p: usize) {
        let process = &mut self.processes[p];
        (process.replica, process.paused_until) = (None, 0);
        process.run += 1;
        process.background.clear();
        process.log_queue.truncate(self.rng.random_range(0..=process.log_queue.len()));
        while process.run_log_queue().is_some() {}
        process.disk.crash(&mut self.rng);
    }

    /// Puts all that `p` has appended so far on its disk, unless it awaits a reply from there.
    pub fn flush(&mut self, p: usize) {
        let Process { log_queue, disk, .. } = &mut self.processes[p];
        let is_silent = |op: &mut DiskOp| {
            !matches!(op, DiskOp::Sync(_) | DiskOp::SyncHistory(_) | DiskOp::ReadLog { .. })
        };
        std::iter::from_fn(|| log_queue.pop_front_if(is_silent)).for_each(|op| _ = disk.apply(op));
        disk.apply(DiskOp::Sync(0));
    }

    /// Runs until `p` has signed its next block, and crashes it with that on disk but unsent.
    pub fn crash_before_sending(&mut self, p: usize) {
        while !self.processes[p].log_queue.iter().any(|op| matches!(op, DiskOp::Sync(_))) {
            self.run_for(self.conditions.sync / 4);
        }
        while self.processes[p].run_log_queue().is_some() {}
        self.crash(p);
    }

    pub fn set_lie(&mut self, p: usize, lie: Option<Lie>) {
        self.processes[p].lie = lie;
        self.processes[p].replica.iter_mut().for_each(|replica| replica.set_lie(lie));
    }

    /// Loses all that `from` sends to `to`, until they reconnect after [`Self::heal`].
    pub fn cut(&mut self, from: usize, to: usize) {
        self.links.entry((from, to)).or_default().cut = true;
    }

    pub fn heal(&mut self) {
        let cut: Vec<_> =
            self.links.iter().filter(|(_, link)| link.cut).map(|(pair, _)| *pair).collect();
        self.links.values_mut().for_each(|link| link.cut = false);
        cut.into_iter().for_each(|(a, b)| self.reconnect(a, b));
    }

    /// Loses what is in flight between two processes, and tells both of a new connection.
    pub fn reconnect(&mut self, a: usize, b: usize) {
        for (from, to) in [(a, b), (b, a)] {
            self.links.entry((from, to)).or_default().connection += 1;
            self.schedule(
                to,
                self.now + self.conditions.delay,
                Delivery::LinkUp(self.processes[from].seat),
            );
        }
    }

    /// Gives a new input to a process.
    pub fn submit(&mut self, p: usize, urgency: Urgency) -> u64 {
        self.submitted.push((self.now, p));
        let number = self.submitted.len() as u64 - 1;
        self.give(p, toy::input(number), urgency);
        number
    }

    /// The request that stands for an input once it is opened.
    pub fn request(&self, number: u64) -> SignedRequest {
        let (key, action) = (fixture::trader_key(0), Action::CancelAll { market: None });
        let request = Request::new(key.public(), GroupId(0), 1, vec![(number, action)]);
        request.sign(self.genesis.id(), &key)
    }

    /// A new input in a seal, if `p` knows the locks.
    pub fn seal_next(&mut self, p: usize) -> Option<SignedSeal> {
        let (replica, number) = (self.processes[p].replica.as_ref()?, self.submitted.len() as u64);
        let locks = replica.machine().sealing.locks(replica.committee())?.locks;
        let seed = Digest::of(&number.to_le_bytes()).0;
        let seal = Sealer::new(*self.genesis.id(), locks, &seed)?.seal(&self.request(number))?;
        self.submitted.push((self.now, p));
        Some(seal)
    }

    /// Gives that to the process.
    pub fn submit_sealed(&mut self, p: usize) -> Option<SignedSeal> {
        let seal = self.seal_next(p)?;
        self.give(
            p,
            Input::Sealed { seal: seal.clone().into(), broker: PeerId(0) },
            Urgency::Urgent,
        );
        Some(seal)
    }

    pub fn give(&mut self, p: usize, input: Input, urgency: Urgency) {
        let (now, input) = (self.clock(p), self.verifier.verify(input).unwrap());
        if let Some(replica) = &mut self.processes[p].replica {
            replica.submit(input, urgency, now).unwrap();
        }
    }

    /// Gives `rate` urgent inputs a second, at random times, to processes drawn from `to`. They are
    /// sealed if they can be.
    pub fn load(&mut self, to: &[usize], rate: u64, duration: Micros) {
        let end = self.now + duration;
        while self.now < end {
            let p = *to.choose(&mut self.rng).unwrap();
            if !self.conditions.has_seals || self.submit_sealed(p).is_none() {
                self.submit(p, Urgency::Urgent);
            }
            let gap = self.rng.random_range(1..2 * SECOND / rate);
            self.run_for(gap);
        }
    }

    /// Hands a process a message at once, as if from `from`.
    pub fn inject(&mut self, p: usize, from: Seat, message: Message) {
        let now = self.clock(p);
        self.processes[p].replica.as_mut().unwrap().handle_message(from, message, now);
    }

    fn schedule(&mut self, p: usize, at: Micros, delivery: Delivery) {
        self.sequence += 1;
        self.agenda.insert((at, self.sequence), (p, self.processes[p].run, delivery));
    }

    pub fn run_for(&mut self, duration: Micros) {
        let (end, mut steps_at_one_time) = (self.now + duration, 0);
        loop {
            let wake = |(p, process): (usize, &Process)| {
                Some((process.replica.as_ref()?.next_wake()?.max(process.paused_until), Some(p)))
            };
            let delivery = self.agenda.first_key_value().map(|((at, _), _)| (*at, None));
            let next = self.processes.iter().enumerate().filter_map(wake).chain(delivery).min();
            let Some((at, woken)) = next.filter(|(at, _)| *at <= end) else { break };
            steps_at_one_time = if at > self.now { 0 } else { steps_at_one_time + 1 };
            assert!(steps_at_one_time < 1_000_000, "a replica spins");
            self.now = self.now.max(at);
            match woken {
                Some(p) => self.tick(p),
                None => self.deliver(),
            }
        }
        self.now = end;
    }

    fn deliver(&mut self) {
        let Some(((_, sequence), (p, run, delivery))) = self.agenda.pop_first() else { return };
        let now = self.clock(p);
        let sender = if let Delivery::Message { from, .. } = &delivery {
            self.processes[*from].seat
        } else {
            Seat(0)
        };
        let process = &mut self.processes[p];
        let Some(replica) = process.replica.as_mut().filter(|_| process.run == run) else { return };
        match delivery {
            _ if process.paused_until > self.now => {
                self.agenda.insert((process.paused_until, sequence), (p, run, delivery));
            }
            Delivery::Message { from, connection, bytes }
                if self.links[&(from, p)].connection == connection =>
            {
                replica.handle_message(sender, codec::decode(&bytes).unwrap(), now);
            }
            Delivery::Message { .. } => {}
            Delivery::LinkUp(seat) => replica.handle_link_up(seat, now),
            Delivery::Log => {
                let reply = process.run_log_queue().unwrap();
                process.replica.as_mut().unwrap().handle_disk(reply, now)
            }
            Delivery::Background => match process.background.pop_front().unwrap() {
                Background::Checkpoint(op) => process
                    .disk
                    .apply(op)
                    .into_iter()
                    .for_each(|reply| replica.handle_disk(reply, now)),
                Background::Job(job) => replica.handle_job(job(), now),
            },
        }
    }

    /// R5: with a liar's and a retired key's, one sound member's signature would make a certificate. Gives
    /// the number of signatures that it has checked.
    pub fn check_endorsements(&self, faulty: usize) -> usize {
        let sound = self.checker.endorsements.iter().filter(|(seat, ..)| seat.index() != faulty);
        let distinct =
            std::collections::BTreeSet::from_iter(sound.map(|(by, at, it)| (*by, *at, it.0)));
        for (seat, height, signature) in &distinct {
            let Some(header) = self.checker.headers.get(height) else { continue };
            let (decided, signature) =
                (header.message(self.genesis.id()), harbourline_types::Signature(*signature));
            let is_decided = self.processes[seat.index()].key.public().verify(&decided, &signature);
            assert!(is_decided, "{seat} has signed another header than was decided at {height}");
        }
        distinct.len()
    }

    fn tick(&mut self, p: usize) {
        let now = self.clock(p);
        let replica = self.processes[p].replica.as_mut().unwrap();
        self.probe.1.extend((p == 0 && self.probe.0(replica)).then_some(self.now));
        replica.waive_checkpoint_votes(self.saves_with_two_votes.into());
        let queued = replica.backlog().inputs;
        self.holds_inputs.then(|| replica.expect_inputs(true));
        replica.tick(now);
        if self.holds_inputs {
            assert!(replica.backlog().inputs >= queued, "held inputs have missed a block");
            if replica.calls_for_inputs() {
                replica.expect_inputs(false);
                replica.tick(now);
            }
        }
        while let Some(event) = self.processes[p].replica.as_mut().unwrap().poll_event() {
            match event {
                Event::Send { to, mut message } => {
                    match (&mut message.0, self.processes[p].withholds_checkpoint_votes) {
                        (Body::CheckpointVote(_), true) => continue,
                        (Body::FetchResponse(answer), true) => answer.checkpoint_vote = None,
                        _ => {}
                    }
                    self.send(p, to, &message);
                }
                Event::Disk(
                    op @ (DiskOp::StageChunk { .. }
                    | DiskOp::SaveStaged { .. }
                    | DiskOp::SaveCheckpoint(_)
                    | DiskOp::ReadChunk { .. }),
                ) => {
                    self.in_background(p, Background::Checkpoint(op));
                }
                Event::Disk(op @ DiskOp::Doubt(_)) => drop(self.processes[p].disk.apply(op)),
                Event::Disk(op) => self.write(p, op),
                Event::Job(job) => self.in_background(p, Background::Job(job)),
                Event::Execute(job) => {
                    self.executions += 1;
                    self.in_background(p, Background::Job(job))
                }
                Event::Unrecorded(_) | Event::Word(..) => {}
                Event::Certified(_) if self.processes[p].is_on_a_fork => {}
                Event::Certified(certified) => {
                    self.checker.certified(&mut self.verifier, &certified);
                    for number in certified.records.iter().filter_map(toy::heard) {
                        let height = certified.commit.stored.header.header.height;
                        self.checker.words.entry(number).or_insert(self.now);
                        self.checker.word_heights.entry(number).or_insert(height);
                    }
                    let own = |number: &u64| self.submitted[*number as usize].1 == p;
                    for number in certified.records.iter().filter_map(toy::answered).filter(own) {
                        self.checker.answered.entry(number).or_insert(self.now);
                    }
                }
                Event::Halt(reason)
                    if self.processes[p].bug.is_some() || self.processes[p].may_halt =>
                {
                    self.processes[p].halted = Some(reason)
                }
                Event::Halt(reason) => panic!("process {p} halted: {reason}"),
                Event::Link(committee) => self.link(p, committee),
                Event::Reseat { .. } | Event::AskTime => {}
            }
        }
    }

    fn link(&mut self, p: usize, committee: Arc<Committee>) {
        let before = Vec::from_iter(self.live().into_iter().map(|q| (q, self.is_linked(p, q))));
        self.processes[p].linked = Some(committee);
        for (other, was_linked) in before {
            if was_linked != self.is_linked(p, other) {
                self.reconnect(p, other);
            }
        }
    }

    fn is_linked(&self, a: usize, b: usize) -> bool {
        let expects = |a: &Process, b: &Process| {
            a.linked.as_ref().is_some_and(|it| it.key(b.seat) == Some(b.key.public()))
        };
        let (a, b) = (&self.processes[a], &self.processes[b]);
        !self.checks_keys || (expects(a, b) && expects(b, a))
    }

    /// Tells a process of the handovers that another has reached, as a greeting would.
    pub fn tell(&mut self, p: usize, by: usize) {
        let committee = self.replica(by).committee().clone();
        self.processes[p].replica.as_mut().unwrap().hear_of(committee);
    }

    fn write(&mut self, p: usize, op: DiskOp) {
        let process = &mut self.processes[p];
        let replies =
            matches!(op, DiskOp::Sync(_) | DiskOp::SyncHistory(_) | DiskOp::ReadLog { .. });
        let extra = if matches!(op, DiskOp::ReadLog { .. }) { process.read_time } else { 0 };
        process.log_queue.push_back(op);
        if replies {
            process.disk_free_at =
                process.disk_free_at.max(self.now) + self.conditions.sync + extra;
            self.schedule(p, self.processes[p].disk_free_at, Delivery::Log);
        }
    }

    fn in_background(&mut self, p: usize, work: Background) {
        let extra = if matches!(work, Background::Job(_)) { self.processes[p].job_time } else { 0 };
        self.processes[p].background.push_back(work);
        let free_at = &mut self.processes[p].background_free_at;
        *free_at = (*free_at).max(self.now) + self.rng.random_range(1..8 * MS) + extra;
        self.schedule(p, self.processes[p].background_free_at, Delivery::Background);
    }

    fn send(&mut self, from: usize, seat: Seat, message: &Message) {
        self.messages += 1;
        if !self.processes[from].is_on_a_fork {
            self.checker.sent(self.genesis.id(), self.processes[from].seat, message);
        }
        for to in self.live() {
            let is_linked = self.is_linked(from, to);
            let link = self.links.entry((from, to)).or_default();
            if self.processes[to].seat == seat && is_linked && !link.cut {
                let delay =
                    self.conditions.delay + self.rng.random_range(0..=self.conditions.jitter);
                link.free_at = link.free_at.max(self.now + delay + self.processes[from].slowness);
                let bytes = codec::encode(message);
                if let Some((rate, free_at)) = &mut self.processes[from].uplink {
                    *free_at = self.now.max(*free_at) + bytes.len() as u64 * SECOND / *rate;
                    link.free_at = link.free_at.max(*free_at + delay);
                }
                if let Some((rate, free_at)) = &mut self.processes[to].line {
                    link.free_at = link.free_at.max(*free_at) + bytes.len() as u64 * SECOND / *rate;
                    *free_at = link.free_at;
                }
                let (at, connection) = (link.free_at, link.connection);
                self.schedule(to, at, Delivery::Message { from, connection, bytes });
            }
        }
    }

    /// Replaces the holder of `seat` by a new process with an empty disk, and returns that.
    pub fn replace(&mut self, seat: Seat, epoch: u32, through: usize) -> usize {
        self.hand_over(seat, (epoch, SecretKey::from_seed([epoch as u8; 32])), through)
    }

    pub fn hand_over(
        &mut self,
        seat: Seat,
        (epoch, key): (u32, SecretKey),
        through: usize,
    ) -> usize {
        let member = Member { firm: "new".into(), key: key.public(), address: String::new() };
        let replacement = Replacement { group: GroupId(0), epoch, seat, member };
        for by in Seat::ALL.into_iter().filter(|by| *by != seat) {
            let holder = self.processes.iter().rfind(|process| process.seat == by).unwrap();
            let signature = holder.key.sign(&replacement.message(self.genesis.id()));
            let approval = Approval { replacement: replacement.clone(), by, signature };
            self.give(through, Input::Approval(approval), Urgency::Urgent);
        }
        self.add_process(seat, key)
    }

    /// Runs until `members` agree, every input is certified, all timers have fired and the group is
    /// silent. With `resend`, an input that a crash may have lost is given to a member again (G4).
    pub fn settle(&mut self, members: &[usize], resend: bool) {
        for _ in 0..60 {
            let missing =
                (0..self.submitted.len() as u64).filter(|n| !self.checker.ordered.contains_key(n));
            let missing: Vec<_> = missing.collect();
            for &number in missing.iter().filter(|_| resend) {
                let p = *members.choose(&mut self.rng).unwrap();
                self.give(p, toy::input(number), Urgency::Lazy);
            }
            self.run_for(SECOND);
            let done = |&p: &usize| {
                let replica = self.replica(p);
                replica.is_caught_up()
                    && replica.certified_height() == self.checker.headers.len() as u64
                    && replica.machine().seen.len() == self.submitted.len()
                    && replica.machine().timers.is_empty()
            };
            if missing.is_empty() && members.iter().all(done) {
                return;
            }
        }
        for p in self.live() {
            let status = self.replica(p).status();
            eprintln!("process {p}: {:?}", crate::Status { evidence: Vec::new(), ..status });
        }
        panic!(
            "only {} of {} inputs were ordered, or a member is behind",
            self.checker.ordered.len(),
            self.submitted.len()
        );
    }

    /// The sorted waits for inputs from number `first` on.
    pub fn waits(&self, first: usize) -> Vec<Micros> {
        let wait = |(number, at): (&u64, &Micros)| at - self.submitted[*number as usize].0;
        let mut waits: Vec<_> = self.checker.answered.range(first as u64..).map(wait).collect();
        waits.sort_unstable();
        waits
    }
}
