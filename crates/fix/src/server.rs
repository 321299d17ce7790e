//! Listens, checks each logon, and joins its connection to its session.

use crate::config::{Config, SessionConfig};
use crate::desk::{Desk, Event};
use crate::drop_copy::Names;
use crate::framing::{Frame, Unreadable, take_frame};
use crate::journal::Journal;
use crate::leftovers;
use crate::lobby::Lobby;
use crate::message::{Message, wall_clock};
use crate::outlet;
use crate::session::{Session, is_timely};
use crate::state::State;
use crate::switch::Switch;
use crate::tags::*;
use crate::trading::{Role, Trading};
use crate::wire::Wire;
use anyhow::{Context, Result, anyhow, bail, ensure};
use harbourline_console::remark;
use harbourline_link::{keyfile, roster_file};
use harbourline_types::{Genesis, SecretKey};
use socket2::{SockRef, TcpKeepalive};
use std::collections::{HashMap, VecDeque};
use std::fs::{self, File};
use std::net::SocketAddr;
use std::os::unix::fs::DirBuilderExt;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::AsyncReadExt;
use tokio::net::{TcpListener, TcpStream, tcp::OwnedReadHalf, tcp::OwnedWriteHalf};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::{Semaphore, mpsc, watch};
use tokio::task::JoinSet;
use tokio::time::timeout;

const LOGON_WITHIN: Duration = Duration::from_secs(5);
/// Closing a socket that has unread bytes can lose the last that were written, such as a Logout.
const LINGER: Duration = Duration::from_secs(2);
const READ_BYTES: usize = 64 << 10;
/// Past this, a session's sources wait.
const UNREAD_EVENTS: usize = 8192;
/// And past this weight of its messages, a connection is not read.
const UNREAD_BYTES: usize = 8 << 20;
/// What the kernel may hold unsent. A write then goes on as soon as the client has read a little.
const UNSENT_IN_KERNEL: u32 = 128 << 10;
/// A client with no heartbeats whose machine has gone is given up after about two of these.
const PROBE_AFTER: Duration = Duration::from_secs(30);
const PROBES: u32 = 3;

/// A gateway that has its port and its journals, and has yet to serve.
pub struct Gateway {
    listener: std::net::TcpListener,
    sessions: Vec<(Desk, mpsc::Receiver<Event>)>,
    doors: Doors,
    config: Config,
    _lock: File,
}

struct Doors {
    comp_id: String,
    /// By SenderCompID, with the hash of its password.
    sessions: HashMap<String, (Option<blake3::Hash>, mpsc::Sender<Event>)>,
    /// Each connection that has passed a door holds a receiver.
    callers: watch::Sender<()>,
}

impl Gateway {
    pub fn open(config: Config) -> Result<Gateway> {
        let genesis = config.read_genesis()?;
        config.check(genesis.test_network)?;
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&config.data_dir)?;
        File::open(config.data_dir.join(".."))?.sync_all()?;
        let (lock, callers) = (config.lock()?, watch::Sender::new(()));
        let mut doors =
            Doors { comp_id: config.comp_id.clone(), sessions: HashMap::new(), callers };
        let load = |(name, settings): (&String, _)| {
            load(&config, &genesis, name, settings).with_context(|| format!("the session {name}"))
        };
        let loaded = config.sessions.iter().map(load).collect::<Result<Vec<_>>>()?;
        let names: Vec<_> = loaded.iter().map(|(_, state, _)| Names::of(state)).collect();
        let roster_path = roster_file::beside(&config.genesis);
        if let (_, Some(error)) = roster_file::load_or_set_aside(&roster_path, &genesis)? {
            remark!("{error}; it is set aside, and will be learnt again");
        }
        let mut sessions = Vec::new();
        for ((name, settings), (key, state, journal)) in config.sessions.iter().zip(loaded) {
            let (sender, events) = mpsc::channel(UNREAD_EVENTS);
            let role =
                if settings.key.is_some() { Role::Trader } else { Role::DropCopy(names.clone()) };
            let network = (genesis.clone(), config.client(&genesis)?);
            let mut trading = Trading::new(network, (role, state.account, key), sender.clone());
            trading.switch = settings.cancel_on_disconnect.then(Switch::default);
            trading.quotes = settings.quotes;
            let session =
                Session::new(Wire::new(state, (&config.comp_id, name)), genesis.test_network);
            let desk = Desk::new((session, journal), trading);
            sessions.push((desk, events));
            let password = settings.password.as_ref().map(|text| blake3::hash(text.as_bytes()));
            doors.sessions.insert(name.clone(), (password, sender));
        }
        let listener = std::net::TcpListener::bind(config.listen);
        let listener = listener.with_context(|| format!("listening on {}", config.listen))?;
        Ok(Gateway { listener, sessions, doors, config, _lock: lock })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Serves until SIGTERM or SIGINT, or until a session cannot go on. It then logs the clients out,
    /// and cancels what must not outlast them.
    pub fn serve(self) -> Result<()> {
        let Gateway { listener, sessions, doors, config, _lock } = self;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        runtime.block_on(async {
            let (stop, doors) = (stop_signal()?, Arc::new(doors));
            listener.set_nonblocking(true)?;
            let accepting = accept(TcpListener::from_std(listener)?, doors.clone());
            let mut desks = JoinSet::new();
            sessions.into_iter().for_each(|(desk, events)| _ = desks.spawn(desk.run(events)));
            let mut ends = tokio::select! {
                () = accepting => Vec::new(),
                () = stop => Vec::new(),
                failed = desks.join_next() => Vec::from_iter(failed.transpose()?),
            };
            for (_, events) in doors.sessions.values() {
                _ = events.send(Event::Stop).await;
            }
            ends.extend(desks.join_all().await);
            let cancels = leftovers::cancel(&config, leftovers::find(&config));
            let (cancelled, _) = tokio::join!(cancels, timeout(LINGER, doors.callers.closed()));
            let failures = ends.into_iter().chain([cancelled]).filter_map(Result::err);
            failures.reduce(|first, next| anyhow!("{first:#}; {next:#}")).map_or(Ok(()), Err)
        })
    }
}

/// Ends at SIGTERM or SIGINT, which no longer end the process once this has returned.
fn stop_signal() -> Result<impl Future<Output = ()>> {
    let mut terminate = signal(SignalKind::terminate())?;
    let mut interrupt = signal(SignalKind::interrupt())?;
    Ok(async move {
        tokio::select! { _ = interrupt.recv() => {}, _ = terminate.recv() => {} }
    })
}

fn load(
    config: &Config,
    genesis: &Genesis,
    name: &str,
    settings: &SessionConfig,
) -> Result<(Option<SecretKey>, State, Journal)> {
    let key = settings
        .key
        .as_deref()
        .or(settings.viewing_key.as_deref())
        .map(keyfile::load)
        .transpose()?;
    let account = settings.account.or(key.as_ref().map(|key| key.public()));
    let account = account.context("it needs a key, or an account to copy")?;
    let path = config.journal(name);
    let state = Journal::read(&path).with_context(|| format!("reading {}", path.display()))?;
    let mut state = state.unwrap_or_else(|| State::new(*genesis.id(), account));
    let is_ours = (state.network, state.account) == (*genesis.id(), account);
    ensure!(is_ours, "{} is of another network or account", path.display());
    if settings.key.is_none() {
        state.copies_since.get_or_insert_with(wall_clock);
    }
    let journal = Journal::create(&path, &state)?;
    Ok((key, state, journal))
}

async fn accept(listener: TcpListener, doors: Arc<Doors>) {
    let mut lobby = Lobby::default();
    for number in 0.. {
        match listener.accept().await {
            Ok((socket, from)) => {
                let doors = doors.clone();
                let complain = move |error| remark!("{from}: {error:#}");
                let task = tokio::spawn(async move {
                    match greet(socket, &doors).await {
                        Ok(caller) => drop(tokio::spawn(async move {
                            caller.converse(number).await.unwrap_or_else(complain)
                        })),
                        Err(error) => complain(error),
                    }
                });
                lobby.add(from.ip(), task).await;
            }
            // As when there are too many open files.
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
}

impl Doors {
    fn open(&self, logon: &Message) -> Result<&mpsc::Sender<Event>> {
        ensure!(logon.kind == LOGON, "the first message is no Logon");
        ensure!(logon.get(TARGET_COMP_ID) == Some(&self.comp_id), "the TargetCompID is not ours");
        let name = logon.get(SENDER_COMP_ID).unwrap_or_default();
        let (password, events) = self.sessions.get(name).context("the SenderCompID is unknown")?;
        let given = blake3::hash(logon.get(PASSWORD).unwrap_or_default().as_bytes());
        ensure!(password.is_none_or(|password| password == given), "the password is wrong");
        ensure!(is_timely(logon), "the SendingTime is over two minutes from this machine's clock");
        Ok(events)
    }
}

/// The frames that come on a connection.
struct Reader {
    socket: OwnedReadHalf,
    /// The start of a frame.
    unread: Vec<u8>,
    frames: VecDeque<Result<Frame, Unreadable>>,
}

impl Reader {
    /// `None` once the client has closed the connection.
    async fn next(&mut self) -> Result<Option<Result<Frame, Unreadable>>> {
        while self.frames.is_empty() {
            self.unread.reserve(READ_BYTES);
            if self.socket.read_buf(&mut self.unread).await? == 0 {
                break;
            }
            let mut rest = &self.unread[..];
            self.frames.extend(std::iter::from_fn(|| take_frame(&mut rest)));
            self.unread.drain(..self.unread.len() - rest.len());
        }
        Ok(self.frames.pop_front())
    }
}

/// A connection whose Logon opens a session's door.
struct Caller {
    reader: Reader,
    writer: OwnedWriteHalf,
    logon: Frame,
    events: mpsc::Sender<Event>,
    _counted: watch::Receiver<()>,
}

async fn greet(socket: TcpStream, doors: &Doors) -> Result<Caller> {
    socket.set_nodelay(true)?;
    let probes = TcpKeepalive::new().with_time(PROBE_AFTER).with_interval(PROBE_AFTER / PROBES);
    SockRef::from(&socket).set_tcp_keepalive(&probes.with_retries(PROBES))?;
    SockRef::from(&socket).set_tcp_notsent_lowat(UNSENT_IN_KERNEL)?;
    let (socket, writer) = socket.into_split();
    let mut reader = Reader { socket, unread: Vec::new(), frames: VecDeque::new() };
    let Some(Ok(logon)) = timeout(LOGON_WITHIN, reader.next()).await.context("no Logon came")??
    else {
        bail!("no FIX 4.4 message came");
    };
    let events = doors.open(&logon.message)?.clone();
    Ok(Caller { reader, writer, logon, events, _counted: doors.callers.subscribe() })
}

impl Caller {
    /// Ends when the client goes, or the session lets go of the connection.
    async fn converse(self, number: u64) -> Result<()> {
        let Caller { mut reader, mut writer, logon, events, _counted } = self;
        let ((socket, unsent), room) = (outlet::open(), Arc::new(Semaphore::new(UNREAD_BYTES)));
        let post = async |event| events.send(event).await.ok().context("the session has ended");
        post(Event::Connected(number, logon, socket)).await?;
        let reading = async {
            while let Some(frame) = reader.next().await? {
                match frame {
                    Ok(frame) => {
                        let weight = frame.message.weight().min(UNREAD_BYTES) as u32;
                        let share = room.clone().acquire_many_owned(weight).await?;
                        post(Event::Received(number, frame, share)).await?;
                    }
                    Err(Unreadable::Garbled) => {}
                    Err(Unreadable::Fatal(why)) => post(Event::Closed(number, Some(why))).await?,
                }
            }
            Ok(())
        };
        // A session whose events are full is awake anyway.
        let writing = unsent.write_to(&mut writer, || drop(events.try_send(Event::HasRoom)));
        let result = tokio::select! {
            result = reading => result,
            result = writing => result.map_err(Into::into),
        };
        post(Event::Closed(number, None)).await?;
        drop(writer);
        _ = timeout(LINGER, tokio::io::copy(&mut reader.socket, &mut tokio::io::sink())).await;
        result
    }
}
