//! Admin calls. They go over a Unix socket in the data directory, so only the peer's own user on
//! its own machine can make them. A call is one line of JSON each way.

use crate::handle::{Handle, Message};
pub use crate::net::greeting::operator_greeting;
pub use crate::threads::Thread;
use anyhow::{Context, Result, anyhow};
use harbourline_peer::Stage;
use harbourline_peer::sampling::Sighting;
use harbourline_types::{Member, NetworkId, PeerId, io::Lie};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use std::collections::BTreeMap;
use std::fs::{self, File, Permissions};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// The socket's name in the data directory.
pub const SOCKET: &str = "admin.sock";
const MAX_LINE: u64 = 8 << 20;
const PATIENCE: Duration = Duration::from_secs(6);

/// What a running peer says of itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub network: NetworkId,
    pub uptime_ms: u64,
    pub peer: harbourline_peer::Status,
    /// The peers that it has a connection to.
    pub links: Vec<PeerId>,
    /// How the link to each of them stands.
    #[serde(default)]
    pub paths: BTreeMap<PeerId, LinkStatus>,
    pub sessions: usize,
    pub counters: Counters,
    /// How long the loop's turns took, and how late it woke for its alarms.
    #[serde(default)]
    pub stages: BTreeMap<String, Stage>,
    #[serde(default)]
    pub threads: BTreeMap<String, Thread>,
}

/// This end of a link. The counts are those of its present transport, since it connected.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct LinkStatus {
    pub transport: Transport,
    pub round_trip_us: u64,
    /// The most that may be on its way, and what the peer holds for the other end.
    pub window_bytes: u64,
    pub backlog_bytes: u64,
    pub packets_sent: u64,
    pub packets_lost: u64,
    /// Those that parity made up for are not sent again.
    pub packets_resent: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Transport {
    Tcp,
    Udp,
}

/// Totals since the process started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Counters {
    /// Passes of the event loop, the time spent in them, and the longest.
    pub turns: u64,
    pub busy_us: u64,
    pub longest_turn_us: u64,
    /// The parts of that time in which it read and decoded, and in which it wrote.
    pub reading_us: u64,
    pub writing_us: u64,
    /// Calls that read from or wrote to a socket, and their bytes.
    pub reads: u64,
    pub bytes_read: u64,
    pub writes: u64,
    pub bytes_written: u64,
    /// Log syncs, the time from asking to hearing of them, and the longest.
    pub syncs: u64,
    pub sync_us: u64,
    pub longest_sync_us: u64,
    /// Those of them that the event loop ran itself.
    pub inline_syncs: u64,
    /// Links to peers that broke.
    pub links_lost: u64,
    /// Connections dropped or refused for passing a limit.
    pub over_limit: u64,
    /// Lines that standard error did not take.
    pub log_lines_dropped: u64,
}

/// A fault to inject. Only a peer of a test network that runs with `--allow-faults` accepts one.
/// Each replaces the last of its kind, and none survives a restart.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    Lie(Option<Lie>),
    /// Shifts the wall clock.
    ClockOffset {
        ms: i64,
    },
    /// Each sync of the log takes this much longer.
    SlowSyncs {
        ms: u32,
    },
    Filter(Filter),
    Delay(Delay),
}

impl std::str::FromStr for Fault {
    type Err = serde_json::Error;
    fn from_str(text: &str) -> Result<Fault, serde_json::Error> {
        serde_json::from_str(text)
    }
}

/// Holds back the frames for some peers, as distance does. The default holds none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Delay {
    pub to: Vec<PeerId>,
    pub ms: u16,
    /// Peers at other distances, each with its own.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub others: Vec<(PeerId, u16)>,
}

/// Loses traffic with no sign to either side, as a partition does. The default loses none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Filter {
    /// Frames from these peers are lost.
    pub deaf_to: Vec<PeerId>,
    /// Frames to these peers are lost.
    pub mute_to: Vec<PeerId>,
    /// Frames from and to clients are lost.
    pub clients: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Call {
    Status,
    Sightings,
    Inject(Fault),
    Seek(PeerId, Member),
}

/// The status of the peer that runs on `data_dir`.
pub fn status(data_dir: &Path) -> Result<Status> {
    call(data_dir, &Call::Status)
}

/// The same as it comes, from a peer of any format.
pub fn status_as_json(data_dir: &Path) -> Result<serde_json::Value> {
    call(data_dir, &Call::Status)
}

/// When sampled orders passed that peer, in microseconds since 1970. Only a test network has any.
pub fn sightings(data_dir: &Path) -> Result<Vec<Sighting>> {
    call(data_dir, &Call::Sightings)
}

/// Injects a fault into the peer that runs on `data_dir`.
pub fn inject(data_dir: &Path, fault: Fault) -> Result<()> {
    call(data_dir, &Call::Inject(fault))
}

/// Has the peer that runs on `data_dir` also dial `seat` where it is `moving`, until it restarts.
pub fn seek(data_dir: &Path, seat: PeerId, moving: Member) -> Result<()> {
    call(data_dir, &Call::Seek(seat, moving))
}

fn call<T: DeserializeOwned>(data_dir: &Path, call: &Call) -> Result<T> {
    let exchange = || {
        let stream = with_socket(data_dir, |path| UnixStream::connect(path))?;
        write_line(&stream, call)?;
        read_line::<Result<T, String>>(&stream)
    };
    let answer = exchange().with_context(|| format!("no peer answers in {}", data_dir.display()));
    answer?.map_err(|refusal| anyhow!(refusal))
}

/// Starts the thread that answers calls. The caller must hold the directory's lock.
pub(crate) fn serve(data_dir: &Path, handle: Handle) -> Result<()> {
    let bind = |path: &Path| {
        drop(fs::remove_file(path));
        let listener = UnixListener::bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(0o600)).map(|()| listener)
    };
    let listener = with_socket(data_dir, bind).context("opening the admin socket")?;
    std::thread::Builder::new().name("admin".into()).spawn(move || {
        for stream in listener.incoming() {
            if let Err(error) = stream.and_then(|stream| answer(&stream, &handle)) {
                tracing::debug!(%error, "an admin call failed");
                std::thread::sleep(Duration::from_millis(10));
            }
        }
    })?;
    Ok(())
}

fn answer(stream: &UnixStream, handle: &Handle) -> io::Result<()> {
    let text = |error: anyhow::Error| format!("{error:#}");
    match read_line(stream) {
        Ok(Call::Status) => {
            let status = handle.status().map(|it| Status { threads: crate::threads::all(), ..it });
            write_line(stream, &status.map_err(text))
        }
        Ok(Call::Sightings) => write_line(stream, &handle.sightings().map_err(text)),
        Ok(Call::Inject(fault)) => write_line(stream, &handle.inject(fault).map_err(text)),
        Ok(Call::Seek(seat, moving)) => {
            handle.send(Message::Seek(seat, moving));
            write_line(stream, &Ok::<(), String>(()))
        }
        Err(error) => write_line(stream, &Err::<(), _>(error.to_string())),
    }
}

/// A socket's path may have only 107 bytes, so it is named by way of the open directory.
fn with_socket<T>(data_dir: &Path, act: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
    let directory = File::open(data_dir)?;
    act(&PathBuf::from(format!("/proc/self/fd/{}/{SOCKET}", directory.as_raw_fd())))
}

fn write_line(mut stream: &UnixStream, value: &impl Serialize) -> io::Result<()> {
    stream.set_write_timeout(Some(PATIENCE))?;
    stream.write_all((serde_json::to_string(value)? + "\n").as_bytes())
}

fn read_line<T: DeserializeOwned>(stream: &UnixStream) -> io::Result<T> {
    stream.set_read_timeout(Some(PATIENCE))?;
    let mut line = String::new();
    BufReader::new(stream.take(MAX_LINE)).read_line(&mut line)?;
    Ok(serde_json::from_str(&line)?)
}
