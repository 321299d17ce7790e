//! Listens, checks each logon, and joins its connection to its session.

use crate::config::{Config, SessionConfig};
use crate::journal::Journal;
use crate::message::Message;
use crate::session::{Event, Session};
use crate::state::State;
use crate::tags::*;
use crate::trading::Trading;
use anyhow::{Context, Result, ensure};
use harbourline_link::{keyfile, roster_file};
use harbourline_types::Genesis;
use std::collections::HashMap;
use std::fs::{self, File};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::timeout;

const LOGON_WITHIN: Duration = Duration::from_secs(5);
/// Past this, a session's sources wait.
const UNREAD_EVENTS: usize = 8192;
/// A client that takes longer over a write, or falls this many writes behind, is disconnected.
const WRITE_WITHIN: Duration = Duration::from_secs(30);
const UNSENT_WRITES: usize = 4096;

/// A gateway that has its port and its journals, and has yet to serve.
pub struct Gateway {
    listener: std::net::TcpListener,
    sessions: Vec<(Session, mpsc::Receiver<Event>)>,
    doors: Doors,
    _lock: File,
}

struct Doors {
    comp_id: String,
    /// By SenderCompID, with the hash of its password.
    sessions: HashMap<String, (Option<blake3::Hash>, mpsc::Sender<Event>)>,
}

impl Gateway {
    pub fn open(config: Config) -> Result<Gateway> {
        config.check()?;
        let read = || anyhow::Ok(Genesis::from_json(&fs::read_to_string(&config.genesis)?)?);
        let genesis =
            Arc::new(read().with_context(|| format!("reading {}", config.genesis.display()))?);
        fs::create_dir_all(&config.data_dir)?;
        let lock = File::open(&config.data_dir)?;
        ensure!(lock.try_lock().is_ok(), "another gateway uses {}", config.data_dir.display());
        let mut doors = Doors { comp_id: config.comp_id.clone(), sessions: HashMap::new() };
        let mut sessions = Vec::new();
        for (name, settings) in &config.sessions {
            let (sender, events) = mpsc::channel(UNREAD_EVENTS);
            let session = open_session(&config, &genesis, (name, settings), sender.clone());
            sessions.push((session.with_context(|| format!("the session {name}"))?, events));
            let password = settings.password.as_ref().map(|text| blake3::hash(text.as_bytes()));
            doors.sessions.insert(name.clone(), (password, sender));
        }
        let listener = std::net::TcpListener::bind(config.listen);
        let listener = listener.with_context(|| format!("listening on {}", config.listen))?;
        Ok(Gateway { listener, sessions, doors, _lock: lock })
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.listener.local_addr()?)
    }

    /// Returns only if a session cannot go on.
    pub fn serve(self) -> Result<()> {
        let Gateway { listener, sessions, doors, _lock } = self;
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(4).enable_all().build()?;
        runtime.block_on(async {
            listener.set_nonblocking(true)?;
            let mut tasks = JoinSet::new();
            tasks.spawn(accept(TcpListener::from_std(listener)?, Arc::new(doors)));
            sessions.into_iter().for_each(|(session, events)| _ = tasks.spawn(session.run(events)));
            tasks.join_next().await.context("there is nothing to serve")??
        })
    }
}

fn open_session(
    config: &Config,
    genesis: &Arc<Genesis>,
    (name, settings): (&str, &SessionConfig),
    events: mpsc::Sender<Event>,
) -> Result<Session> {
    let key = settings.key.as_deref().map(keyfile::load).transpose()?;
    let account = settings.account.or(key.as_ref().map(|key| key.public()));
    let account = account.context("it needs a key, or an account to copy")?;
    let path = config.data_dir.join(format!("{name}.journal"));
    let state = Journal::read(&path).with_context(|| format!("reading {}", path.display()))?;
    let state = state.unwrap_or_else(|| State::new(*genesis.id(), account));
    let is_ours = (state.network, state.account) == (*genesis.id(), account);
    ensure!(is_ours, "{} is of another network or account", path.display());
    let journal = Journal::create(&path, &state)?;
    let roster_file = Some(roster_file::beside(&config.genesis));
    let client = harbourline_client::Config { roster_file, ..Default::default() };
    let trading = Trading::new((genesis.clone(), client), (key, account), events);
    Ok(Session::new((&config.comp_id, name), settings.clone(), (state, journal), trading))
}

async fn accept(listener: TcpListener, doors: Arc<Doors>) -> Result<()> {
    for number in 0.. {
        match listener.accept().await {
            Ok((socket, from)) => {
                let doors = doors.clone();
                tokio::spawn(async move {
                    if let Err(error) = converse(socket, number, &doors).await {
                        eprintln!("{from}: {error:#}");
                    }
                });
            }
            // As when there are too many open files.
            Err(_) => tokio::time::sleep(Duration::from_millis(100)).await,
        }
    }
    Ok(())
}

impl Doors {
    fn open(&self, logon: &Message) -> Result<&mpsc::Sender<Event>> {
        ensure!(logon.kind == LOGON, "the first message is no Logon");
        ensure!(logon.get(TARGET_COMP_ID) == Some(&self.comp_id), "the TargetCompID is not ours");
        let name = logon.get(SENDER_COMP_ID).unwrap_or_default();
        let (password, events) = self.sessions.get(name).context("the SenderCompID is unknown")?;
        let given = blake3::hash(logon.get(PASSWORD).unwrap_or_default().as_bytes());
        ensure!(password.is_none_or(|password| password == given), "the password is wrong");
        Ok(events)
    }
}

/// Ends when the client goes, or the session lets go of the connection.
async fn converse(socket: TcpStream, number: u64, doors: &Doors) -> Result<()> {
    socket.set_nodelay(true)?;
    let (reader, mut writer) = socket.into_split();
    let mut reader = BufReader::new(reader);
    let logon =
        timeout(LOGON_WITHIN, Message::read(&mut reader)).await.context("no Logon came")??;
    let (events, (sender, mut unsent)) =
        (doors.open(&logon)?, mpsc::channel::<String>(UNSENT_WRITES));
    let post = async |event| events.send(event).await.ok().context("the session has ended");
    post(Event::Connected(number, logon, sender)).await?;
    let reading = async {
        while !reader.fill_buf().await?.is_empty() {
            post(Event::Received(number, Message::read(&mut reader).await?)).await?;
        }
        Ok(())
    };
    let writing = async {
        while let Some(frames) = unsent.recv().await {
            timeout(WRITE_WITHIN, writer.write_all(frames.as_bytes())).await??;
        }
        Ok(())
    };
    let result = tokio::select! { result = reading => result, result = writing => result };
    post(Event::Closed(number)).await?;
    result
}
