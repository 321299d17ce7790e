//! FIX messages, and their framing.

use crate::tags::MSG_TYPE;
use harbourline_types::Millis;
use jiff::{Timestamp, civil::DateTime, tz::TimeZone};
use serde::{Deserialize, Serialize};
use std::fmt::{Display, Write};
use std::io::{self, ErrorKind};
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncReadExt};

const SOH: char = '\x01';
const BEGIN: &str = "8=FIX.4.4\x019=";
const MOST_BODY_BYTES: usize = 64 << 10;
/// Each gives the length of the next field, whose bytes may include the delimiter.
const LENGTH_TAGS: [u32; 7] = [90, 93, 95, 212, 348, 350, 354];

/// A message's type, and its other fields in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub kind: String,
    pub fields: Vec<(u32, String)>,
}

/// A required field that is absent, or that does not parse.
#[derive(Clone, Copy, Debug)]
pub struct BadField(pub u32);

impl Message {
    pub fn new(kind: &str) -> Message {
        Message { kind: kind.into(), fields: Vec::new() }
    }

    pub fn with(mut self, tag: u32, value: impl Display) -> Message {
        self.fields.push((tag, value.to_string().replace(SOH, " ")));
        self
    }

    pub fn with_any(self, tag: u32, value: Option<impl Display>) -> Message {
        value.into_iter().fold(self, |message, value| message.with(tag, value))
    }

    pub fn all(&self, tag: u32) -> impl Iterator<Item = &str> {
        self.fields.iter().filter(move |field| field.0 == tag).map(|field| &*field.1)
    }

    pub fn get(&self, tag: u32) -> Option<&str> {
        self.all(tag).next().filter(|value| !value.is_empty())
    }

    pub fn need(&self, tag: u32) -> Result<&str, BadField> {
        self.get(tag).ok_or(BadField(tag))
    }

    pub fn number(&self, tag: u32) -> Result<u64, BadField> {
        self.need(tag)?.parse::<u32>().map(u64::from).map_err(|_| BadField(tag))
    }

    pub fn is_set(&self, flag: u32) -> bool {
        self.get(flag) == Some("Y")
    }

    /// The whole frame, with the fields of `header` first.
    pub fn frame(&self, header: &Message) -> String {
        let mut body = format!("{MSG_TYPE}={}{SOH}", self.kind);
        for (tag, value) in header.fields.iter().chain(&self.fields) {
            write!(body, "{tag}={value}{SOH}").expect("a string takes any text");
        }
        let frame = format!("{BEGIN}{}{SOH}{body}", body.len());
        let trailer = trailer(frame.as_bytes());
        frame + &trailer
    }

    /// Reads one frame. A stream that is garbled cannot be read further.
    pub async fn read(stream: &mut (impl AsyncBufRead + Unpin)) -> io::Result<Message> {
        let garbled = || io::Error::new(ErrorKind::InvalidData, "not a FIX 4.4 message");
        let mut frame = vec![0; BEGIN.len()];
        stream.read_exact(&mut frame).await?;
        if frame != BEGIN.as_bytes() {
            return Err(garbled());
        }
        (&mut *stream).take(16).read_until(SOH as u8, &mut frame).await?;
        let length = frame[BEGIN.len()..].strip_suffix(&[SOH as u8]).and_then(digits);
        let length = length.filter(|length| *length <= MOST_BODY_BYTES).ok_or_else(garbled)?;
        let (start, end) = (frame.len(), frame.len() + length);
        frame.resize(end + "10=000|".len(), 0);
        stream.read_exact(&mut frame[start..]).await?;
        let is_whole = frame[end..] == *trailer(&frame[..end]).as_bytes();
        parse(&frame[start..end]).filter(|_| is_whole).ok_or_else(garbled)
    }
}

fn trailer(frame: &[u8]) -> String {
    format!("10={:03}{SOH}", frame.iter().fold(0u8, |sum, byte| sum.wrapping_add(*byte)))
}

fn digits(text: &[u8]) -> Option<usize> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn parse(mut body: &[u8]) -> Option<Message> {
    let (mut fields, mut data_length) = (Vec::new(), None);
    while !body.is_empty() {
        let (tag, rest) = body.split_at(body.iter().position(|byte| *byte == b'=')?);
        let (tag, rest) = (u32::try_from(digits(tag)?).ok()?, &rest[1..]);
        let length = data_length.or_else(|| rest.iter().position(|byte| *byte == SOH as u8))?;
        let (value, rest) = rest.split_at_checked(length)?;
        body = rest.strip_prefix(&[SOH as u8])?;
        data_length = digits(value).filter(|_| LENGTH_TAGS.contains(&tag));
        fields.push((tag, String::from_utf8_lossy(value).into_owned()));
    }
    let kind = fields.first().filter(|(tag, _)| *tag == MSG_TYPE)?.1.clone();
    Some(Message { kind, fields })
}

/// A UTCTimestamp.
pub fn time_text(time: Millis) -> String {
    let at = Timestamp::from_millisecond(time as i64).unwrap_or(Timestamp::MAX);
    at.strftime("%Y%m%d-%H:%M:%S%.3f").to_string()
}

pub fn parse_time(text: &str) -> Option<Millis> {
    let at = DateTime::strptime("%Y%m%d-%H:%M:%S%.f", text).ok()?;
    TimeZone::UTC.to_timestamp(at).ok()?.as_millisecond().try_into().ok()
}

pub fn wall_clock() -> Millis {
    Timestamp::now().as_millisecond() as Millis
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn read(frame: &[u8]) -> io::Result<Message> {
        Message::read(&mut &*frame).await
    }

    #[tokio::test]
    async fn a_frame_that_is_cut_or_damaged_is_refused() {
        let mut sent = Message::new("A").with(95, 3);
        sent.fields.push((96, "a\x01b".into()));
        let frame = sent.frame(&Message::new("").with(34, 1)).into_bytes();
        assert_eq!(read(&frame).await.unwrap().get(96), Some("a\x01b"));
        for at in 0..frame.len() {
            let mut damaged = frame.clone();
            damaged[at] ^= 1;
            assert!(read(&damaged).await.is_err() && read(&frame[..at]).await.is_err());
        }
    }

    #[test]
    fn times_have_milliseconds_or_none() {
        assert_eq!(time_text(86_400_005), "19700102-00:00:00.005");
        let times = ["19700102-00:00:00.005", "19700102-00:00:00", "1970"].map(parse_time);
        assert_eq!(times, [Some(86_400_005), Some(86_400_000), None]);
    }
}
