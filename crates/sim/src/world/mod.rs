//! The made-up world: one queue of timed events, and everything that they act on.

mod ambush;
mod clients;
mod echoes;
mod faults;
mod follow_ups;
mod links;
mod motions;
mod processes;
mod processors;
mod seats;
mod succession;

pub use clients::{Client, Sent};
pub use processes::Process;

use crate::{
    MILLISECOND, Rng,
    check::Signatures,
    costs::Meter,
    plan::{CLIENTS, Call, EPOCH, Plan},
};
use anyhow::{Result, ensure};
use harbourline_console::println;
use harbourline_types::{
    Bytes, Micros, PeerId, fixture,
    io::{DiskOp, Event, Job, Now},
};
use links::{Links, Node};
use rand::SeedableRng;
use std::{collections::BTreeMap, hash::BuildHasher};

/// A run that takes this many events in one simulated second is spinning.
const MAX_EVENTS_A_SECOND: u64 = 1_000_000;

enum Task {
    /// The dial that made this link is answered.
    Connected(Node, Node, u64),
    /// The first node hears that it has no link to the second.
    Disconnected(Node, Node),
    Redial(Node, Node),
    /// The link times out, if a partition has swallowed any of its frames.
    TimeOut(Node, Node, u64),
    Frame {
        from: Node,
        to: Node,
        link: u64,
        frame: Bytes,
    },
    /// A frame that an ambush has held back.
    Late {
        from: PeerId,
        to: PeerId,
        frame: Bytes,
    },
    /// A copy of requests, in a session of its own.
    Echo {
        process: usize,
        frame: Bytes,
    },
    Poll(Node),
    Disk {
        process: usize,
        run: u64,
        op: DiskOp,
    },
    Job {
        process: usize,
        run: u64,
        job: Job,
    },
    Call(Box<Call>),
    CopyDisk(usize),
    Approve(PeerId),
    MakeMotions,
    Begin(usize),
    End(usize),
}

pub struct World<'a> {
    pub plan: &'a Plan,
    pub now: Micros,
    pub fingerprint: u64,
    /// One for each peer, by number, and then the twins.
    pub processes: Vec<Process>,
    pub clients: Vec<Client>,
    /// Every action that a client took on.
    pub sent: Vec<Sent>,
    /// The measures that have yet to be carried.
    pub agenda: Vec<crate::plan::Agendum>,
    /// Each group's sequence numbers when its last one was.
    motions_counted: BTreeMap<harbourline_types::GroupId, [u64; harbourline_types::SEATS]>,
    pub follow_ups: follow_ups::FollowUps,
    /// `None` in a run too long to remember them.
    pub signatures: Option<Signatures>,
    /// `None` unless costs are being counted.
    pub meter: Option<Meter>,
    /// How many actions have been dropped from the front of `sent`.
    forgotten: usize,
    rng: Rng,
    tasks: BTreeMap<(Micros, u64), Task>,
    /// Tells tasks, links and runs apart.
    counter: u64,
    links: Links,
    held: ambush::Held,
    faults: faults::Active,
    retired: Option<succession::Retired>,
    processors: Option<processors::Processors>,
    verbose: bool,
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, verbose: bool) -> Result<World<'a>> {
        let mut rng = Rng::seed_from_u64(!plan.seed);
        let genesis = &plan.network.genesis;
        let mut world = World {
            plan,
            now: 0,
            fingerprint: 0,
            processes: genesis.peers().map(|id| Process::new(id, fixture::peer_key(id))).collect(),
            clients: (0..CLIENTS).map(|_| Client::new(genesis, &mut rng)).collect(),
            sent: Vec::new(),
            agenda: plan.agenda.clone(),
            motions_counted: BTreeMap::new(),
            follow_ups: Default::default(),
            signatures: Some(Signatures::default()),
            meter: None,
            forgotten: 0,
            rng,
            tasks: BTreeMap::new(),
            counter: 0,
            links: Links::default(),
            held: BTreeMap::new(),
            faults: faults::Active::default(),
            retired: None,
            processors: None,
            verbose,
        };
        world.schedule_faults();
        world.make_motions();
        plan.calls.iter().for_each(|(at, call)| world.call_at(*at, call.clone()));
        (0..CLIENTS).for_each(|client| world.wake(Node::Client(client), 0));
        (0..world.processes.len()).try_for_each(|process| world.start(process))?;
        Ok(world)
    }

    pub fn call_at(&mut self, at: Micros, call: Call) {
        self.schedule(at, Task::Call(Box::new(call)));
    }

    pub fn run_until(&mut self, end: Micros) -> Result<()> {
        let (mut second, mut events) = (0, 0);
        while let Some(next) = self.tasks.first_entry().filter(|next| next.key().0 <= end) {
            let ((at, _), task) = next.remove_entry();
            self.now = at;
            events = if at / crate::SECOND == second { events + 1 } else { 0 };
            second = at / crate::SECOND;
            ensure!(events < MAX_EVENTS_A_SECOND, "the network spins at {at} µs");
            if self.has_time_for(&task) {
                self.perform(task)?;
            }
        }
        self.now = end;
        Ok(())
    }

    fn perform(&mut self, task: Task) -> Result<()> {
        match task {
            Task::Connected(from, to, link) => self.connected(from, to, link),
            Task::Disconnected(node, other) => self.disconnected(node, other),
            Task::Redial(from, to) => self.redial(from, to),
            Task::TimeOut(from, to, link) => self.time_out(from, to, link),
            Task::Frame { from, to, link, frame } => self.arrive(from, to, link, frame),
            Task::Late { from, to, frame } => self.tell(to.index(), Event::Frame { from, frame }),
            Task::Echo { process, frame } => self.hear_echo(process, frame),
            Task::Poll(Node::Process(process)) => return self.poll_process(process),
            Task::Poll(Node::Client(client)) => self.poll_client(client),
            Task::Disk { process, run, op } => self.finish_disk(process, run, op),
            Task::Job { process, run, job } => self.finish_job(process, run, job),
            Task::Call(call) => return self.call(*call),
            Task::Approve(peer) => self.approve(peer),
            Task::MakeMotions => self.make_motions(),
            Task::CopyDisk(fault) => self.copy_disk(fault),
            Task::Begin(fault) => return self.begin(fault),
            Task::End(fault) => return self.end(fault),
        }
        Ok(())
    }

    fn fresh(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    fn schedule(&mut self, at: Micros, task: Task) {
        let order = self.fresh();
        self.tasks.insert((at.max(self.now), order), task);
    }

    /// Has `node` polled at `at`, unless it will be sooner.
    fn wake(&mut self, node: Node, at: Micros) {
        let at = at.max(self.now + 1);
        let due = match node {
            Node::Process(process) => &mut self.processes[process].poll_at,
            Node::Client(client) => &mut self.clients[client].poll_at,
        };
        if *due <= self.now || at < *due {
            *due = at;
            self.schedule(at, Task::Poll(node));
        }
    }

    /// The time for a node that started at `born`, and whose wall clock is off by `error`.
    fn clock(&self, born: Micros, error: i64) -> Now {
        let wall = (EPOCH + self.now / MILLISECOND).saturating_add_signed(error);
        Now { monotonic: self.now - born, wall }
    }

    fn note(&mut self, frame: &[u8]) {
        let hasher = foldhash::quality::FixedState::with_seed(self.fingerprint);
        self.fingerprint = hasher.hash_one((self.now, frame));
    }

    fn log(&self, line: std::fmt::Arguments) {
        if self.verbose {
            println!("{:>10.3} ms  {line}", self.now as f64 / MILLISECOND as f64);
        }
    }
}
