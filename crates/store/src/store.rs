//! Runs the log, history, reads of each, checkpoints and scrubbing on a thread each, so that none waits
//! for another.

use crate::checkpoint::Checkpoints;
use crate::directory::Claim;
use crate::error::Result;
use crate::history::{Archive, Inspector, IsGenuine, IsOwn, Lookup, Scrubber, by_first_commit};
use crate::log::{self, Log, Reading, SharedLog};
use crate::priority::Background;
use crate::upgrade::Upgrade;
use crate::worker::{Notify, QUEUE, Worker};
use crate::{
    History, Index, StoreError, chronicle, directory, doubt, evidence, files, lock, unread,
};
use harbourline_types::io::{DiskOp, DiskReply, Recovered};
use harbourline_types::{Height, NetworkId, PeerId, PublicKey, Rules};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, RecvTimeoutError};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

/// A commit takes one place in the queue for each this many bytes, which bounds its memory.
const PLACE: usize = 32 << 10;
/// How long commits gather before the history thread wakes for them.
const NAP: Duration = Duration::from_millis(100);
/// How long a commit may wait in memory for its block to fill.
const LINGER: Duration = Duration::from_secs(1);
const SCRUBBER_STOPS_WITHIN: Duration = Duration::from_secs(5);
/// Unsynced log entries go to the log's thread early past this many.
const MAX_HELD: usize = 1024;

/// Which data directory to open, and for whom.
pub struct Options {
    pub directory: PathBuf,
    pub network: NetworkId,
    pub peer: PeerId,
    /// Tells the holders of one seat apart, where they share an archive.
    pub key: Option<PublicKey>,
    /// Bytes of history to keep; `None` keeps all.
    pub history_retention: Option<u64>,
    pub history_archive: Option<Archive>,
    /// The operator's reserve of disk space, in place of the default.
    pub reserve: Option<u64>,
    /// Tells this group's history from a file that has strayed here.
    pub is_genuine: IsGenuine,
    /// What holds until the first [`Store::set_busy`].
    pub is_busy: bool,
}

impl Options {
    /// Keeps all history in the data directory, and takes any commit to be genuine.
    pub fn new(directory: PathBuf, network: NetworkId, peer: PeerId) -> Options {
        let (key, history_retention, history_archive) = (None, None, None);
        let is_genuine = Arc::new(|_, _: &[u8]| true);
        Options {
            directory,
            network,
            peer,
            key,
            history_retention,
            history_archive,
            reserve: None,
            is_genuine,
            is_busy: false,
        }
    }
}

/// An open data directory.
pub struct Store {
    held: Vec<DiskOp>,
    log: Worker<Vec<DiskOp>>,
    shared_log: Arc<Mutex<SharedLog>>,
    /// Lists of operations given to the log.
    sent: u64,
    /// `None` only holds a place.
    history: Worker<Option<DiskOp>>,
    busy_switch: Box<dyn Fn(bool) + Send + Sync>,
    inspector: Inspector,
    directory: PathBuf,
    notify: Notify,
}

impl Store {
    /// Opens or makes the directory. `notify` gets each reply, on one of the store's threads.
    /// After it gets an error, the peer must stop.
    pub fn open(
        options: &Options,
        notify: impl Fn(std::result::Result<DiskReply, StoreError>) + Send + Sync + 'static,
    ) -> std::result::Result<(Store, Recovered), StoreError> {
        let data = &options.directory;
        let mut claim = directory::claim(data, &options.network, options.peer)?;
        let (checkpoints, log, history, mut recovered) = recover(options, &mut claim)?;
        let mut lookup = history.lookup();
        let last = lookup.end_below(Height::MAX).saturating_sub(1);
        recovered.last_commit = lookup.read(last, 1, 0).pop();

        // Each thread holds `notify`, and so the lock, for as long as it may write.
        let notify: Notify = Arc::new(move |reply| {
            let _held = &claim;
            notify(reply)
        });
        let shared_log = Arc::new(Mutex::new(SharedLog::new(log)));
        let shared = shared_log.clone();
        let reader =
            Worker::spawn("log-reader", &notify, |readings: Receiver<Reading>, notify| {
                readings.into_iter().try_for_each(|read| read.run().map(|reply| notify(Ok(reply))))
            })?;
        let log = Worker::spawn("log", &notify, move |ops, notify| {
            run_log(&shared, ops, &reader, notify).map(|()| reader.finish())
        })?;
        let directory = data.clone();
        let checkpoints = Worker::spawn("checkpoints", &notify, move |ops, notify| {
            run_checkpoints(checkpoints, &directory, ops, notify)
        })?;
        let busy_switch = Box::new(history.busy_switch());
        busy_switch(options.is_busy);
        let chronicle = chronicle::open(data)?;
        let inspector = Inspector::new([&history, &chronicle]);
        let history = spawn_history([history, chronicle], options, checkpoints, &notify)?;
        let store = Store {
            held: Vec::new(),
            log,
            shared_log,
            sent: 0,
            history,
            busy_switch,
            inspector,
            directory: data.clone(),
            notify,
        };
        Ok((store, recovered))
    }

    /// Starts an operation. Appends wake no thread. The rare [`DiskOp::Doubt`] runs on this one.
    pub fn submit(&mut self, op: DiskOp) {
        match op {
            DiskOp::Append(_) if self.held.len() < MAX_HELD => self.held.push(op),
            _ if op.is_for_log() => {
                self.held.push(op);
                self.sent += 1;
                self.log.send(std::mem::take(&mut self.held));
            }
            DiskOp::Doubt(doubt) => {
                if doubt {
                    tracing::warn!(
                        "the disk lacks something that this peer signed, so it is out of date"
                    );
                }
                if let Err(error) = doubt::set(&self.directory, doubt) {
                    lock(&self.shared_log).fail();
                    (self.notify)(Err(error));
                }
            }
            DiskOp::AppendHistory { ref commit, .. } => {
                let extra = commit.len() / PLACE;
                self.history.send(Some(op));
                (0..extra).for_each(|_| self.history.send(None));
            }
            DiskOp::IndexHistory { .. } => self.history.send(Some(op)),
            _ => {
                self.history.send(Some(op));
                self.history.wake();
            }
        }
    }

    /// Runs a [`DiskOp::Sync`] on this thread and returns its reply, which spares two wake-ups. If
    /// syncs have lately taken `limit` or more, or the log's thread has work, it is only submitted.
    pub fn sync_here(
        &mut self,
        token: u64,
        limit: Duration,
    ) -> std::result::Result<Option<DiskReply>, StoreError> {
        let free = self.shared_log.try_lock().ok();
        let Some(mut shared_log) =
            free.filter(|shared_log| shared_log.done == self.sent && shared_log.sync_time < limit)
        else {
            self.submit(DiskOp::Sync(token));
            return Ok(None);
        };
        self.held.push(DiskOp::Sync(token));
        self.sent += 1;
        let mut reply = None;
        shared_log
            .run([std::mem::take(&mut self.held)], |synced| reply = Some(synced))
            .map(|_| reply)
    }

    /// While the peer `is_busy`, no file of history begins to be packed (K12).
    pub fn set_busy(&self, is_busy: bool) {
        (self.busy_switch)(is_busy);
    }

    pub fn inspector(&self) -> Inspector {
        self.inspector.clone()
    }

    /// Makes each sync of the log take `extra` longer, as on a sick disk. It is for tests.
    pub fn slow_syncs(&mut self, extra: Duration) {
        lock(&self.shared_log).extra = extra;
    }

    /// Finishes every operation and syncs. A failure goes to `notify`, as at any other time.
    pub fn close(self) {
        self.log.send(self.held);
        self.log.finish();
        self.history.finish();
    }
}

/// Opens the checkpoints, the log and history, and says what the first two hold.
fn recover(options: &Options, claim: &mut Claim) -> Result<(Checkpoints, Log, History, Recovered)> {
    let data = &options.directory;
    let ((checkpoints, checkpoint, is_damaged), log) = unread::read_or_copy(data, || {
        let saved = Checkpoints::open(data, claim.owner)?;
        // The rows of an upgrade, which have no manifest, come before any log.
        let from = saved.1.as_ref().filter(|it| !it.manifest.is_empty()).map(|it| it.log_from);
        Ok((saved, log::Stored::read(data, claim, from)?))
    })?;
    claim.label()?;
    let causes = [
        (is_damaged, "the newest checkpoint is damaged"),
        (log.is_damaged, "the log is damaged, or lacks its end"),
        (
            log.is_restored(),
            "the data directory has been copied or restored, so it may be out of date",
        ),
    ];
    // Damage becomes the mark, so that it is not found again once the peer has made up for it.
    for (_, cause) in causes.into_iter().filter(|(holds, _)| *holds) {
        tracing::warn!("{cause}");
        doubt::set(data, true)?;
        checkpoints.remove_others()?;
    }
    let owner = format!("{}-{}", options.network, options.peer);
    let archive = options.history_archive.as_ref();
    let link = || Archive::link(archive, data, &owner, options.key);
    match link() {
        // Even a link can take a block.
        Err(StoreError::Io(path, error)) if path.starts_with(data) && files::is_full(&error) => {
            Index::discard(data).and_then(|()| link())?
        }
        linked => linked?,
    }
    let is_own = by_first_commit(options.is_genuine.clone());
    if options.history_retention.is_some()
        && let Err(error) = crate::history::set_foreign_aside(data, &is_own)
    {
        tracing::warn!(%error, "could not set another group's history aside");
    }
    // On a full disk, the retention and the archive make room for the log's new files.
    let mut history = History::open(data, options.history_retention)?;
    history.keep_free(crate::Room::at(data).map_or(0, |[bytes, _]| bytes.reserve(options.reserve)));
    let history = Scrubber::make_room(history, is_own, archive);
    let (log, segments) = log.open(claim)?;
    claim.settle(data)?;
    let (damaged, evidence) = (doubt::is_set(data)?, evidence::load(data));
    let (export, last_commit) = (crate::upgrade::began_with(data)?, None);
    let recovered = Recovered { checkpoint, log: segments, damaged, evidence, last_commit, export };
    Ok((checkpoints, log, history, recovered))
}

fn run_log(
    shared_log: &Mutex<SharedLog>,
    inbox: Receiver<Vec<DiskOp>>,
    reader: &Worker<Reading>,
    notify: &Notify,
) -> Result<()> {
    while let Ok(first) = inbox.recv() {
        let lists = [first].into_iter().chain(inbox.try_iter().take(QUEUE));
        let readings = lock(shared_log).run(lists, |reply| notify(Ok(reply)))?;
        readings.into_iter().for_each(|reading| reader.send(reading));
    }
    lock(shared_log).close()
}

/// Starts the threads that write, read, index and scrub history. The first ends the others when it ends.
fn spawn_history(
    [history, chronicle]: [History; 2],
    options: &Options,
    checkpoints: Worker<DiskOp>,
    notify: &Notify,
) -> Result<Worker<Option<DiskOp>>> {
    let mut index = Index::open(&options.directory, history.lookup());
    index.is_genuine = options.is_genuine.clone();
    let index = Worker::spawn("history-index", notify, move |ops, notify| {
        Background::Later.enter();
        index.serve(ops, |reply| notify(Ok(reply)));
        Ok(())
    })?;
    let (mut lookup, history) = (history.lookup(), Arc::new(Mutex::new(history)));
    let (mut headers, chronicle) = (chronicle.lookup(), Arc::new(Mutex::new(chronicle)));
    let are_own_headers = chronicle::is_own(options.network, options.peer.group());
    headers.is_own = Some(are_own_headers.clone());
    let reader = Worker::spawn("history-reader", notify, move |ops, notify| {
        Background::Soon.enter();
        for op in ops {
            notify(Ok(match op {
                DiskOp::Chronicle(op) => {
                    chronicle::read_down((&mut headers, &mut lookup), |it| look_up(it, *op.clone()))
                }
                op => look_up(&mut lookup, op),
            }));
        }
        Ok(())
    })?;
    let is_own = by_first_commit(options.is_genuine.clone());
    let archive = options.history_archive.as_ref();
    let of_headers = |reply: DiskReply| DiskReply::Chronicle(reply.into());
    let scrubbers = [
        spawn_scrubber(&history, (is_own, archive, Some(options.network)), |reply| reply, notify)?,
        spawn_scrubber(&chronicle, (are_own_headers, None, None), of_headers, notify)?,
    ];
    Worker::spawn("history", notify, move |ops, notify| {
        Background::Soon.enter();
        let kept = [&*history, &*chronicle];
        let ended = run_history(kept, ops, [&reader, &index, &checkpoints], notify);
        scrubbers.into_iter().for_each(|stop| stop());
        [reader, index, checkpoints].into_iter().for_each(Worker::finish);
        ended.and_then(|()| kept.into_iter().try_for_each(|it| lock(it).close()))
    })
}

/// Gives what stops it.
fn spawn_scrubber(
    history: &Arc<Mutex<History>>,
    (is_own, archive, network): (IsOwn, Option<&Archive>, Option<NetworkId>),
    wrap: fn(DiskReply) -> DiskReply,
    notify: &Notify,
) -> Result<impl FnOnce() + Send + use<>> {
    let tell = notify.clone();
    let tell = Box::new(move |reply| tell(Ok(wrap(reply))));
    let (mut scrubber, stop) = Scrubber::new(history.clone(), is_own, archive, tell);
    scrubber.network = network;
    let scrubbing = Worker::<()>::spawn("scrubber", notify, |_, _| {
        Background::Later.enter();
        scrubber.run()
    })?;
    Ok(move || {
        stop();
        scrubbing.finish_within(SCRUBBER_STOPS_WITHIN);
    })
}

/// Reads pass through here, so that they see all that came before. So do checkpoint operations, so
/// that history is durable before its checkpoint.
fn run_history(
    [history, chronicle]: [&Mutex<History>; 2],
    inbox: Receiver<Option<DiskOp>>,
    [reader, index, checkpoints]: [&Worker<DiskOp>; 3],
    notify: &Notify,
) -> Result<()> {
    let (mut flushed, mut told) = (Instant::now(), None);
    loop {
        let kept_from = lock(history).kept_from();
        if let Some(first) =
            kept_from.filter(|_| std::mem::replace(&mut told, kept_from) != kept_from)
        {
            notify(Ok(DiskReply::HistoryTrimmed { first }));
        }
        let patience = if lock(history).has_unwritten() { LINGER } else { Duration::MAX };
        let first = match inbox.recv_timeout(patience) {
            Err(RecvTimeoutError::Disconnected) => return Ok(()),
            first => first.ok().flatten(),
        };
        if matches!(first, Some(DiskOp::AppendHistory { .. } | DiskOp::IndexHistory { .. })) {
            thread::park_timeout(NAP);
        }
        let mut history = lock(history);
        for op in first.into_iter().chain(inbox.try_iter().flatten()) {
            match op {
                DiskOp::AppendHistory { height, commit } => {
                    if let Some(entry) = chronicle::entry_of(&commit) {
                        lock(chronicle).append(height, entry)?;
                    }
                    history.append(height, commit)?
                }
                DiskOp::Chronicle(op) if matches!(*op, DiskOp::ReadHistoryDown { .. }) => {
                    reader.send(DiskOp::Chronicle(op))
                }
                DiskOp::Chronicle(op) => {
                    notify(Ok(DiskReply::Chronicle(mend(&mut lock(chronicle), *op)?.into())))
                }
                DiskOp::MendHistory { .. } | DiskOp::FindGaps { .. } => {
                    notify(Ok(mend(&mut history, op)?))
                }
                DiskOp::WriteOff(first) => history.write_off(first),
                DiskOp::ReadHistory { .. } | DiskOp::ReadHistoryDown { .. } => reader.send(op),
                DiskOp::IndexHistory { .. } => _ = index.offer(op),
                DiskOp::ReadMentions { token, .. } => {
                    if !index.offer(op) {
                        notify(Ok(DiskReply::HistoryBusy { token }));
                    }
                    index.wake();
                }
                DiskOp::SyncHistory(_)
                | DiskOp::SaveCheckpoint(_)
                | DiskOp::SaveStaged { .. }
                | DiskOp::SaveExport(_) => {
                    lock(chronicle).sync().and_then(|()| history.sync())?;
                    match op {
                        DiskOp::SyncHistory(id) => notify(Ok(DiskReply::HistorySynced(id))),
                        _ => checkpoints.send(op),
                    }
                }
                _ => checkpoints.send(op),
            }
        }
        if flushed.elapsed() >= LINGER {
            history.flush()?;
            flushed = Instant::now();
        }
    }
}

fn mend(history: &mut History, op: DiskOp) -> Result<DiskReply> {
    Ok(match op {
        DiskOp::MendHistory { first, packs } => {
            DiskReply::Mended { has_room: history.mend(first, packs)? }
        }
        DiskOp::FindGaps { end } => DiskReply::Gaps(history.holdings(end)?),
        _ => unreachable!("only repairs are sent here"),
    })
}

fn look_up(lookup: &mut Lookup, op: DiskOp) -> DiskReply {
    match op {
        DiskOp::ReadHistory { token, from, commits, bytes } => {
            lookup.take_failure();
            let commits = lookup.read(from, commits, bytes);
            match commits.is_empty() && lookup.take_failure() {
                true => DiskReply::HistoryBusy { token },
                false => DiskReply::History { token, commits },
            }
        }
        DiskOp::ReadHistoryDown { token, heights, bytes } => {
            lookup.take_failure();
            let packs = lookup.read_down(heights.clone(), bytes);
            let next_end = lookup.possible_end_below(heights.end.saturating_sub(1));
            DiskReply::HistoryDown { token, packs, next_end, is_unread: lookup.take_failure() }
        }
        _ => unreachable!("only reads of history are sent here"),
    }
}

fn run_checkpoints(
    mut saved: Checkpoints,
    data: &Path,
    inbox: Receiver<DiskOp>,
    notify: &Notify,
) -> Result<()> {
    for op in inbox {
        notify(Ok(match op {
            DiskOp::SaveCheckpoint(checkpoint) => {
                saved.save(&checkpoint).map(|()| DiskReply::CheckpointSaved(checkpoint.id))?
            }
            DiskOp::SaveExport(chunks) => {
                Upgrade::after(data, Rules::NEWEST).save_rows(saved.owner, chunks)?;
                DiskReply::ExportSaved
            }
            DiskOp::StageChunk { id, chunk } => {
                saved.stage(id, &chunk)?;
                continue;
            }
            DiskOp::SaveStaged { id, manifest, log_from } => {
                if saved.save_staged(id, manifest, log_from)? {
                    Upgrade::to_this(data).tidy(id)?;
                    DiskReply::CheckpointSaved(id)
                } else {
                    DiskReply::CheckpointLeftOut(id)
                }
            }
            DiskOp::ReadChunk { token, checkpoint, index } => {
                DiskReply::Chunk { token, chunk: saved.chunk(checkpoint, index)? }
            }
            DiskOp::KeepEvidence { name, contents } => {
                evidence::keep(data, &name, &contents)?;
                continue;
            }
            _ => unreachable!("only checkpoint operations are sent here"),
        }));
    }
    Ok(())
}
