//! What a courier sends and takes on the link's stream.
//!
//! Each end's stream is plain frames, which the courier never sees, until that end sends [`MARK`]. It then
//! carries [`Streamed`] messages until `End`. An end is marked while either one is wary of the line.

use crate::wire::{self, Broken, MARK, Streamed, ensure};
use crate::{Courier, Path, Way};
use bytes::{Buf, BytesMut};
use std::time::Instant;

/// Parcels that come by the stream are reported on it after this many bytes. Each counts for a hundredth at least.
pub const REPORT_EVERY: usize = 128 << 10;

/// What one end has said on its stream.
#[derive(Clone, Copy, Default)]
pub struct Said {
    pub is_marked: bool,
    pub is_wary: bool,
}

impl Courier {
    /// Whether this end's frames go to [`Courier::push`], and not straight to the stream.
    pub fn is_marked(&self) -> bool {
        self.said.is_marked
    }

    /// Whether what comes by the stream goes to [`Courier::take_streamed`].
    pub fn hears_mark(&self) -> bool {
        self.heard.is_marked
    }

    fn should_be_marked(&self) -> bool {
        self.choice.is_wary() || self.heard.is_wary
    }

    /// The mark, if it is to be sent now, after the frames that the stream has been given.
    pub fn mark(&mut self, now: Instant) -> Option<[u8; 4]> {
        (!self.said.is_marked && self.should_be_marked()).then(|| {
            (self.said.is_marked, self.is_called) = (true, self.heard.is_marked);
            self.outbox.pass_mark();
            self.report_at = Some(now);
            MARK
        })
    }

    /// Takes the other end's mark.
    pub fn take_mark(&mut self, now: Instant) -> Result<(), Broken> {
        ensure(!std::mem::replace(&mut self.heard.is_marked, true), "a second mark")?;
        self.inbox.pass_mark();
        (self.report_at, self.is_called) = (Some(now), true);
        Ok(())
    }

    /// Takes what has come by the stream, and appends to `out` the bytes that are now in order.
    pub fn take_streamed(
        &mut self,
        bytes: &[u8],
        now: Instant,
        out: &mut BytesMut,
    ) -> Result<(), Broken> {
        self.streamed.extend_from_slice(bytes);
        while self.heard.is_marked {
            let (message, mut rest) = match postcard::take_from_bytes(&self.streamed) {
                Err(postcard::Error::DeserializeUnexpectedEnd) => break,
                taken => taken.map_err(|_| Broken("a message on the stream"))?,
            };
            match message {
                Streamed::Next(next) => _ = self.outbox.confirm(next)?,
                Streamed::Parcel { parcel, length } => {
                    let Some(bytes) = rest.split_off(..length.into()) else { break };
                    self.inbox.take_whole(parcel, bytes, out)?;
                    self.unreported += bytes.len().max(REPORT_EVERY / 100);
                }
                Streamed::Wary(is_wary) => self.heard.is_wary = is_wary,
                Streamed::End => {
                    ensure(!self.inbox.is_lacking(), "it ends with a parcel missing")?;
                    out.extend_from_slice(std::mem::take(&mut rest));
                    (self.heard, self.unreported) = Default::default();
                }
            }
            self.streamed.advance(self.streamed.len() - rest.len());
        }
        if self.streamed.is_empty() {
            self.streamed = BytesMut::new();
        }
        self.keep_open(now);
        Ok(())
    }

    fn sends_by_stream(&self) -> bool {
        self.choice.way != Way::Datagrams || matches!(self.path, Path::Silent { .. })
    }

    /// Whether [`Courier::for_stream`] has something.
    pub fn has_for_stream(&self) -> bool {
        self.said.is_marked
            && (self.unreported >= REPORT_EVERY
                || self.said.is_wary != self.choice.is_wary()
                || self.sends_by_stream() && self.outbox.has_for_stream()
                || self.may_end())
    }

    fn may_end(&self) -> bool {
        !self.should_be_marked() && self.outbox.is_all_streamed()
    }

    /// Appends what the stream is to carry next, which is one parcel unless it ends. Whatever it is given is beyond
    /// recall, so it should be asked only when little waits in it.
    pub fn for_stream(&mut self, out: &mut BytesMut) {
        if !self.has_for_stream() {
            return;
        }
        let mut words = Vec::new();
        if self.unreported >= REPORT_EVERY {
            self.unreported = 0;
            wire::put(&Streamed::Next(self.inbox.next), &mut words);
        }
        if self.said.is_wary != self.choice.is_wary() {
            self.said.is_wary ^= true;
            wire::put(&Streamed::Wary(self.said.is_wary), &mut words);
        }
        let rest;
        let mut bytes: &[u8] = &[];
        if self.may_end() {
            wire::put(&Streamed::End, &mut words);
            (self.said, rest) = (Said::default(), self.outbox.finish());
            bytes = &rest;
        } else if self.sends_by_stream()
            && let Some(parcel) = self.outbox.next_for_stream()
        {
            bytes = &self.outbox.get(parcel).bytes;
            wire::put(&Streamed::Parcel { parcel, length: bytes.len() as u16 }, &mut words);
        }
        out.extend_from_slice(&words);
        out.extend_from_slice(bytes);
    }
}
