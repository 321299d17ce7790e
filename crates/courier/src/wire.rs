//! What the two ends say to each other. `docs/protocol/links.md` has the same for readers.

use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;

/// Stands in place of a frame's length. No frame is this long.
pub const MARK: [u8; 4] = [0xff, 0xff, 0xff, 0xfe];
/// The most bytes in a parcel. With its headers and usual parity, one system call sends it.
pub const MAX_PARCEL: usize = 56_000;
/// The most bytes in a piece. With larger ones, parity would be whole copies.
pub const MAX_PIECE: usize = MAX_PARCEL / 7;
/// The most that a sender has out, from the first parcel that is not reported whole.
pub const MAX_BYTES_AHEAD: usize = 8 << 20;
pub const MAX_PARCELS_AHEAD: u64 = 8192;
/// Datagrams are numbered below this, so no sum of numbers overflows.
pub const NUMBERS: u64 = 1 << 48;
/// The room for a [`Header`] of a piece, and for each [`Lack`].
pub const HEADER: usize = 40;
pub const LACK: usize = 33;

/// Begins a datagram. A piece's bytes, or padding, follow it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Header {
    pub report: Report,
    /// Asks for a report at once.
    pub urges: bool,
    pub body: Body,
}

/// What has come from the other end.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Report {
    /// The first parcel that is not whole.
    pub next: u64,
    /// The highest number of a datagram, the count of them, and the microseconds since that one came.
    pub newest: u64,
    pub count: u64,
    pub held_us: u32,
}

impl Report {
    pub fn held(&self) -> Duration {
        Duration::from_micros(self.held_us.into())
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Body {
    Piece { parcel: u64, layout: Layout, index: u8 },
    Lacks(Vec<Lack>),
}

/// How a parcel is cut. Any `originals` of its pieces give it back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    pub length: u16,
    pub originals: u8,
    pub parity: u8,
}

/// Parcels that are not whole, and the pieces that have come of each, as bits.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Lack {
    pub parcels: Range<u64>,
    pub held: u128,
}

/// A message on the stream. A parcel's bytes follow it.
#[derive(Debug, Serialize, Deserialize)]
pub enum Streamed {
    Parcel {
        parcel: u64,
        length: u16,
    },
    Next(u64),
    /// Whether the sender needs the other end to be marked too.
    Wary(bool),
    /// Plain frames follow.
    End,
}

/// The other end has said what no honest one says, so the link must close.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("it broke the rules of datagrams: {0}")]
pub struct Broken(pub(crate) &'static str);

pub fn ensure(holds: bool, otherwise: &'static str) -> Result<(), Broken> {
    holds.then_some(()).ok_or(Broken(otherwise))
}

pub fn put(value: &impl Serialize, out: &mut Vec<u8>) {
    *out = postcard::to_extend(value, std::mem::take(out)).expect("a vector takes anything");
}
