//! The event loop: read all that is ready, poll the core once, and write what it has said.

use crate::admin::{Counters, Fault, Status};
use crate::clock::{Alarm, Clock};
use crate::delay::DelayLine;
use crate::handle::{Handle, Message};
use crate::kept_time::KeptTime;
use crate::load::Load;
use crate::memory::HugePages;
use crate::net::{self, Network};
use crate::statuses::{Asker, Statuses};
use crate::syncs::Syncs;
use crate::{Config, descriptors, disk, process, roster, survey};
use anyhow::{Context, Result, bail, ensure};
use harbourline_peer::sampling::Sighting;
use harbourline_peer::{Peer, Setup, Timer};
use harbourline_store::{Background, Store};
use harbourline_types::io::{DiskOp, DiskReply, Effect, Event, Job, Lie};
use harbourline_types::{Committee, NetworkId, codec};
use mio::{Events, Interest, Poll, Token, Waker};
use rustix::process::Signal;
use signal_hook_mio::v1_0::Signals;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant, SystemTime};

const WAKER: Token = Token(0);
const ALARM: Token = Token(1);
const SIGNALS: Token = Token(2);
/// A turn may write for this long, or for as long as its other work took.
const LEAST_FOR_WRITING: Duration = Duration::from_millis(2);

/// How a peer is told to lie. A program that never makes one holds no liar.
pub type SetLie = fn(&mut Peer, Option<Lie>) -> Result<()>;

pub struct Driver {
    peer: Peer,
    network_id: NetworkId,
    allow_faults: bool,
    set_lie: SetLie,
    clock: Clock,
    kept_time: KeptTime,
    poll: Poll,
    alarm: Alarm,
    signals: Signals,
    handle: Handle,
    inbox: Receiver<Message>,
    net: Network,
    delayed: DelayLine,
    store: Store,
    /// To the thread that keeps the roster file.
    committees: Sender<Arc<Committee>>,
    jobs: Sender<Job>,
    executor: Sender<Job>,
    syncs: Syncs,
    statuses: Statuses,
    load: Load,
    huge_pages: HugePages,
    turns: Timer,
    /// How late it has woken for its alarms.
    lateness: Timer,
    stopping: bool,
    /// The group's signed export, once the next program is to take over.
    export: Option<Vec<u8>>,
}

/// Where a peer stood when its store closed.
pub struct Stopped {
    /// The group's signed export, if that is why it has stopped.
    pub export: Option<Vec<u8>>,
    pub height: harbourline_types::Height,
}

impl Driver {
    /// It lowers the config's limits on connections to what the process can have.
    pub fn open(
        config: &mut Config,
        setup: Setup,
        (allow_faults, faults): (bool, &[Fault]),
        set_lie: SetLie,
        committees: Sender<Arc<Committee>>,
    ) -> Result<Driver> {
        let (peers, max_files) = (setup.genesis.peers().count(), process::raise_file_limit());
        let shares = descriptors::share_out(config, peers, max_files)?;
        let poll = Poll::new()?;
        let waker = Arc::new(Waker::new(poll.registry(), WAKER)?);
        let (handle, inbox) = Handle::new(waker.clone());
        let mut signals = Signals::new([Signal::TERM, Signal::INT].map(Signal::as_raw))?;
        poll.registry().register(&mut signals, SIGNALS, Interest::READABLE)?;

        let network_id = *setup.genesis.id();
        let key = setup.key.public();
        let (store, recovered) = disk::open(config, &setup.genesis, setup.id, key, &handle)?;
        let settings = net::Settings {
            genesis: setup.genesis.clone(),
            id: setup.id,
            key: setup.key.clone(),
            listen: config.listen_address(&setup.genesis, setup.key.public())?,
            addresses: config.addresses.clone(),
            limits: config.limits.clone(),
            max_strangers: shares.handshakes,
            max_udp_sockets: shares.udp_sockets,
            may_be_twin: allow_faults,
            wants_couriers: false,
        };
        let listen = settings.listen;
        let net = Network::new(settings, poll.registry(), waker);
        let mut net = net.with_context(|| format!("listening on {listen}"))?;
        let mut clock = Clock::new();
        // A clock that is wrong from the start makes no step that the peer could see.
        for fault in faults {
            if let Fault::ClockOffset { ms } = fault {
                clock.offset_ms = *ms;
            }
        }
        for lineage in roster::load(config, &setup.genesis)?.lineages() {
            handle.send(Message::Event(Event::Lineage(lineage.to_vec())));
        }
        let (genesis, group) = (setup.genesis.clone(), setup.id.group());
        net.is_held = recovered.is_empty()
            && !config.has_roster_file()
            && survey::needed(&genesis, group) > 0;
        let ending = disk::ending(&store, &recovered);
        let mut peer = Peer::open(setup, recovered, clock.now())?.holding_statuses();
        peer.recall_ending(ending);
        if net.is_held {
            peer.await_members(true);
            survey::spawn(config.clone(), genesis, group, handle.clone())?;
        } else if !config.has_roster_file() {
            roster::begin(config, &genesis, Default::default());
        }
        let kept_time = KeptTime::open(&config.data_dir);
        kept_time.now().into_iter().for_each(|time| peer.recall_time(time, clock.now()));
        Ok(Driver {
            net,
            peer,
            kept_time,
            statuses: Statuses::new(store.inspector(), handle.clone())?,
            alarm: Alarm::new(poll.registry(), ALARM)?,
            jobs: spawn_jobs("jobs", || Background::Soon.enter(), handle.clone())?,
            executor: spawn_jobs("executor", || (), handle.clone())?,
            syncs: Syncs::new(config.tuning.disk),
            load: Load::new(Instant::now(), process::cores()),
            huge_pages: HugePages::new(config.tuning.memory.huge_pages),
            turns: Timer::default(),
            lateness: Timer::default(),
            delayed: DelayLine::default(),
            stopping: false,
            export: None,
            network_id,
            allow_faults,
            set_lie,
            clock,
            poll,
            signals,
            handle,
            inbox,
            committees,
            store,
        })
    }

    pub fn export_for(&mut self, format: harbourline_types::Rules) {
        self.peer.export_for(format);
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    pub fn listening(&self) -> io::Result<SocketAddr> {
        self.net.listening()
    }

    pub fn inject(&mut self, fault: Fault) -> Result<()> {
        ensure!(self.allow_faults, "faults need a test network and --allow-faults");
        tracing::warn!(?fault, "injecting a fault");
        match fault {
            Fault::Lie(lie) => (self.set_lie)(&mut self.peer, lie)?,
            Fault::ClockOffset { ms } => self.clock.offset_ms = ms,
            Fault::Filter(filter) => self.net.set_filter(filter),
            Fault::SlowSyncs { ms } => self.store.slow_syncs(Duration::from_millis(ms.into())),
            Fault::Delay(delay) => self.delayed.set(delay),
        }
        Ok(())
    }

    pub fn run(mut self) -> Result<Stopped> {
        let served = self.serve();
        drop(self.net);
        self.store.close();
        served?;
        self.inbox.try_iter().try_for_each(|message| match message {
            Message::DiskFailed(error) => Err(error).context("the disk failed"),
            _ => Ok(()),
        })?;
        let height = self.peer.height();
        // The next program is about to take this process's memory, and freeing a ledger takes long.
        let export = self.export.filter(|_| !self.stopping);
        Ok(Stopped { export: export.inspect(|_| std::mem::forget(self.peer)), height })
    }

    fn serve(&mut self) -> Result<()> {
        let (mut ready, mut effects) = (Events::with_capacity(1024), Vec::new());
        while !self.stopping && self.export.is_none() {
            let started = Instant::now();
            self.take_input(&ready)?;
            self.statuses.waiting.extend(self.peer.take_status_askers().map(Asker::Session));
            let impatient = self.statuses.poll(started);
            self.tell_status(impatient, false);
            let reading = started.elapsed();
            self.poll_core(&mut effects)?;
            // Between sites the next round waits for this block, and no other frame for as much.
            if self.peer.is_spread() && self.sync_here()? {
                self.poll_core(&mut effects)?;
            }
            // The core has now said whom to link with.
            if self.net.is_held && !self.peer.awaits_members() {
                self.net.release();
            }
            while let Some((to, frame)) = self.delayed.release(started) {
                self.net.send(to, &frame);
            }
            let worked = started.elapsed();
            self.net.flush(worked.max(LEAST_FOR_WRITING));
            if let Some(signed) = self.peer.signed_export() {
                self.export = Some(codec::encode(&signed));
            }

            let (counters, ended) = (&mut self.net.counters, Instant::now());
            let took = (ended - started).as_micros() as u64;
            counters.turns += 1;
            counters.busy_us += took;
            counters.reading_us += reading.as_micros() as u64;
            counters.writing_us += took - worked.as_micros() as u64;
            self.turns.took(took, self.clock.reading(ended));
            counters.longest_turn_us = counters.longest_turn_us.max(took);
            if self.load.measure(ended, counters.busy_us) {
                self.syncs.note_load(self.load.percent);
                self.store.set_busy(self.load.is_busy());
            }
            self.kept_time.note(|| self.peer.confirmed_time(self.clock.now()), ended);
            let has_synced = self.sync_here()?;
            self.wait(&mut ready, !has_synced)?;
        }
        self.net.finish();
        Ok(())
    }

    fn poll_core(&mut self, effects: &mut Vec<Effect>) -> Result<()> {
        self.peer.poll(self.clock.now(), effects);
        effects.drain(..).try_for_each(|effect| self.apply(effect))
    }

    /// Starts any sync that this turn has asked for, and says whether it has run on this thread.
    fn sync_here(&mut self) -> Result<bool> {
        let reply = self.syncs.end_turn(&mut self.store).context("the disk failed")?;
        self.net.counters.inline_syncs += u64::from(reply.is_some());
        Ok(reply.map(|reply| self.tell(Event::Disk(reply))).is_some())
    }

    fn wait(&mut self, ready: &mut Events, may_sleep: bool) -> io::Result<()> {
        let core = self.peer.next_wake().and_then(|reading| self.clock.instant(reading));
        let wakes =
            core.into_iter().chain(self.delayed.next_wake()).chain(self.statuses.next_wake());
        let deadline = wakes.fold(self.net.next_wake(), Instant::min);
        let sleep =
            may_sleep && !self.stopping && self.export.is_none() && self.alarm.set(deadline)?;
        match self.poll.poll(ready, (!sleep).then_some(Duration::ZERO)) {
            Err(error) if error.kind() == ErrorKind::Interrupted => {}
            result => result?,
        }
        if sleep && ready.iter().any(|event| event.token() == ALARM) {
            self.lateness.record(self.clock.reading(deadline), self.clock.reading(Instant::now()));
        }
        Ok(())
    }

    fn take_input(&mut self, ready: &Events) -> Result<()> {
        if ready.iter().any(|event| event.token() == SIGNALS) {
            self.stopping |= self.signals.pending().count() > 0;
        }
        let is_woken = ready.iter().any(|event| event.token() == WAKER);
        while is_woken && let Ok(message) = self.inbox.try_recv() {
            match message {
                Message::Event(event) => self.tell(event),
                Message::DiskFailed(error) => return Err(error).context("the disk failed"),
                Message::Status(answer) => self.statuses.waiting.push(Asker::Thread(answer)),
                Message::Counted(has_files) => {
                    let askers = self.statuses.counted();
                    self.tell_status(askers, has_files);
                }
                Message::Sightings(answer) => drop(answer.send(self.sightings())),
                Message::Inject(fault, answer) => drop(answer.send(self.inject(fault))),
                Message::Seek(seat, moving) => self.net.seek(seat, moving),
                Message::Stage(time) => self.peer.stage_upgrade(time),
                Message::LeftBehind(_) if self.peer.is_exporting() => {}
                Message::LeftBehind(export) => self.export = Some(export),
                Message::Members(rosters) => {
                    for lineage in rosters.iter().flat_map(|it| it.lineages()) {
                        self.tell(Event::Lineage(lineage.to_vec()));
                    }
                    self.peer.await_members(false);
                }
                Message::Stop => self.stopping = true,
            }
        }
        let (events, now) = (self.net.receive(ready), self.clock.now());
        events.for_each(|event| self.peer.handle(now, event));
        ensure!(
            !self.net.has_twin(),
            "its group works with another peer that has this key; disable one of the two services"
        );
        Ok(())
    }

    fn apply(&mut self, effect: Effect) -> Result<()> {
        match effect {
            Effect::Send { to, frame } => {
                if let Some(frame) = self.delayed.pass(Instant::now(), to, frame) {
                    self.net.send(to, &frame);
                }
            }
            Effect::Reply { session, frame } => self.net.reply(session, &frame),
            Effect::Close(session) => self.net.end_session(session),
            Effect::Rest { peer, micros } => self.net.rest(peer, Duration::from_micros(micros)),
            Effect::Reseat(committee) => {
                drop(self.committees.send(committee.clone()));
                self.net.reseat(committee);
            }
            Effect::Disk(DiskOp::Sync(token)) => {
                self.syncs.ask(token, self.peer.is_spread(), &mut self.store)
            }
            Effect::Disk(op) => self.store.submit(op),
            Effect::Job(job) => ensure!(self.jobs.send(job).is_ok(), "a background job failed"),
            Effect::Execute(job) => {
                ensure!(self.executor.send(job).is_ok(), "the ledger failed");
                // In one room they saved as much processor time, but takers waited longer (journal 1291).
                if self.peer.is_spread() {
                    self.huge_pages.note_large_commit(Instant::now());
                }
            }
            Effect::Halt(reason) => bail!("the peer halted: {reason}"),
        }
        Ok(())
    }

    fn tell(&mut self, event: Event) {
        if let Event::Disk(DiskReply::Synced(_)) = event {
            self.syncs.answered(&mut self.net.counters);
        }
        self.peer.handle(self.clock.now(), event);
    }

    fn sightings(&self) -> Vec<Sighting> {
        let wall = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros() as u64;
        let origin = wall.saturating_sub(self.clock.now().monotonic);
        let mut sightings = self.peer.sightings();
        sightings.iter_mut().for_each(|Sighting(.., at)| *at += origin);
        sightings
    }

    fn tell_status(&mut self, askers: Vec<Asker>, has_files: bool) {
        for asker in askers {
            match asker {
                Asker::Thread(answer) => drop(answer.send(self.status(has_files))),
                Asker::Session(session) => self.peer.tell_status(session, has_files),
            }
        }
    }

    fn status(&self, has_files: bool) -> Status {
        Status {
            network: self.network_id,
            uptime_ms: self.clock.now().monotonic / 1000,
            peer: self.peer.status().given(has_files),
            links: self.net.linked(),
            paths: self.net.paths(),
            sessions: self.net.session_count(),
            counters: Counters {
                log_lines_dropped: harbourline_console::queue::dropped(),
                ..self.net.counters
            },
            stages: [("turn", &self.turns), ("wake", &self.lateness)]
                .map(|(name, timer)| (name.into(), (&timer.all).into()))
                .into(),
            threads: Default::default(),
        }
    }
}

fn spawn_jobs(name: &str, set_up: fn(), handle: Handle) -> io::Result<Sender<Job>> {
    let (jobs, queue) = mpsc::channel::<Job>();
    std::thread::Builder::new().name(name.into()).spawn(move || {
        set_up();
        queue.into_iter().for_each(|job| handle.send(Message::Event(Event::Job(job()))));
    })?;
    Ok(jobs)
}
