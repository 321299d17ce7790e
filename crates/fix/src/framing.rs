//! Messages to bytes, and a stream of bytes to messages.

use crate::dictionary::DICTIONARY;
use crate::message::{Defect, Flaw, Message, SOH};
use crate::tags::MSG_TYPE;
use std::fmt::Write;

const START: &[u8] = b"8=FIX";
const VERSION: &str = "8=FIX.4.4";
const TRAILER_START: &[u8] = b"\x0110=";
const TRAILER_BYTES: usize = "10=000|".len();
/// Room for BeginString and BodyLength.
const MOST_PREFIX_BYTES: usize = 32;
const MOST_BODY_BYTES: usize = 64 << 10;

/// A message whose length and checksum are right.
#[derive(Debug)]
pub struct Frame {
    pub message: Message,
    /// The first rule of the dictionary that it breaks.
    pub flaw: Option<Flaw>,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Unreadable {
    /// It is ignored, and the gap that it leaves has it sent again.
    Garbled,
    /// Sending it again would not help.
    Fatal(&'static str),
}

/// The whole frame, with the fields of `header` first.
pub fn frame(message: &Message, header: &Message) -> String {
    let mut body = format!("{MSG_TYPE}={}\x01", message.kind);
    for (tag, value) in header.fields.iter().chain(&message.fields) {
        write!(body, "{tag}={value}\x01").expect("a string takes any text");
    }
    let frame = format!("{VERSION}\x019={}\x01{body}", body.len());
    let trailer = trailer(frame.as_bytes());
    frame + &trailer
}

fn trailer(frame: &[u8]) -> String {
    format!("10={:03}\x01", frame.iter().fold(0u8, |sum, byte| sum.wrapping_add(*byte)))
}

/// Takes the next frame off `bytes`, with any noise before it. `None` until it has all come.
pub fn take_frame(bytes: &mut &[u8]) -> Option<Result<Frame, Unreadable>> {
    let start = find(bytes, START);
    *bytes = &bytes[start.unwrap_or(bytes.len().saturating_sub(START.len() - 1))..];
    let (length, frame) = start.and_then(|_| measure(bytes))?;
    *bytes = &bytes[length..];
    Some(frame)
}

/// The frame at the start of `bytes`, and how many it takes up.
fn measure(bytes: &[u8]) -> Option<(usize, Result<Frame, Unreadable>)> {
    let no_frame = || (START.len(), Err(Unreadable::Garbled));
    let mut prefix = bytes[..bytes.len().min(MOST_PREFIX_BYTES)].splitn(3, |byte| *byte == SOH);
    let (Some(version), Some(stated), Some(_)) = (prefix.next(), prefix.next(), prefix.next())
    else {
        return (bytes.len() >= MOST_PREFIX_BYTES).then(no_frame);
    };
    let Some(length) = stated.strip_prefix(b"9=").and_then(number::<usize>) else {
        return Some(no_frame());
    };
    if length > MOST_BODY_BYTES {
        return Some((START.len(), Err(Unreadable::Fatal("A message has at most 64 KiB"))));
    }
    let start = version.len() + stated.len() + 2;
    let end = start + length;
    // If the length is wrong, the frame runs on to the next trailer.
    let Some(overrun) = find(bytes.get(end - 1..)?, TRAILER_START) else {
        return (bytes.len() > end + MOST_BODY_BYTES).then(no_frame);
    };
    let last = bytes.get(end + overrun..end + overrun + TRAILER_BYTES)?;
    if overrun > 0 || last != trailer(&bytes[..end]).as_bytes() {
        return Some((end + overrun, Err(Unreadable::Garbled)));
    }
    let frame = match version == VERSION.as_bytes() {
        true => parse(&bytes[start..end]).ok_or(Unreadable::Garbled),
        false => Err(Unreadable::Fatal("Incorrect BeginString")),
    };
    Some((end + TRAILER_BYTES, frame))
}

fn find(bytes: &[u8], part: &[u8]) -> Option<usize> {
    bytes.windows(part.len()).position(|window| window == part)
}

fn number<T: std::str::FromStr>(text: &[u8]) -> Option<T> {
    str::from_utf8(text).ok()?.parse().ok()
}

fn parse(mut body: &[u8]) -> Option<Frame> {
    let (mut fields, mut flaw, mut previous) = (Vec::new(), None, &[][..]);
    while !body.is_empty() {
        let (tag, rest) = body.split_at(body.iter().position(|byte| *byte == b'=')?);
        let (stated, rest) = (number::<i64>(tag)?, &rest[1..]);
        let tag = u32::try_from(stated).ok();
        // Data may hold the delimiter, so the field before it gives its length.
        let is_data = tag.is_some_and(|tag| DICTIONARY.is_data(tag));
        let length = number(previous).filter(|_| is_data);
        let length = length.or_else(|| rest.iter().position(|byte| *byte == SOH))?;
        let (value, rest) = rest.split_at_checked(length)?;
        (body, previous) = (rest.strip_prefix(&[SOH])?, value);
        match (tag, str::from_utf8(value)) {
            (None, _) => flaw = flaw.or(Some(Defect::UnknownTag.at(stated))),
            (Some(tag), Ok(text)) => fields.push((tag, text.to_owned())),
            // No data field is ever read.
            (Some(tag), Err(_)) if is_data => fields.push((tag, "?".into())),
            (Some(tag), Err(_)) => flaw = flaw.or(Some(Defect::WrongFormat.at(tag))),
        }
    }
    let kind = fields.first().filter(|(tag, _)| *tag == MSG_TYPE)?.1.clone();
    let message = Message { kind, fields };
    Some(Frame { flaw: flaw.or_else(|| DICTIONARY.check(&message).err()), message })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn logon() -> Vec<u8> {
        let mut sent = Message::new("A").with(95, 3);
        sent.fields.push((96, "a\x01b".into()));
        frame(&sent, &Message::new("").with(34, 1)).into_bytes()
    }

    /// The frames in `stream`, when it comes in pieces of `step` bytes.
    fn frames(stream: &[u8], step: usize) -> Vec<Frame> {
        let (mut found, mut unread) = (Vec::new(), Vec::new());
        for piece in stream.chunks(step) {
            unread.extend(piece);
            let mut rest = &unread[..];
            found.extend(std::iter::from_fn(|| take_frame(&mut rest)).flatten());
            unread = rest.to_vec();
        }
        found
    }

    #[test]
    fn a_frame_that_is_cut_or_damaged_is_refused() {
        let frame = logon();
        assert_eq!(frames(&frame, 1)[0].message.get(96), Some("a\x01b"));
        for at in 0..frame.len() {
            let mut damaged = frame.clone();
            damaged[at] ^= 1;
            assert!(frames(&damaged, 1).is_empty() && frames(&frame[..at], 1).is_empty());
        }
    }

    #[test]
    fn the_stream_goes_on_after_any_damage() {
        let frame = logon();
        for (at, bit) in (0..frame.len()).flat_map(|at| (0..8).map(move |bit| (at, bit))) {
            let mut stream = frame.repeat(6);
            stream[at] ^= 1 << bit;
            for step in [1, 1000] {
                let count = frames(&stream, step).len();
                assert!((3..=5).contains(&count), "{count} after byte {at}, bit {bit}");
            }
        }
    }

    #[test]
    fn text_that_is_not_utf8_is_named() {
        let frame = parse(b"35=D\x0111=\xff\x01").unwrap();
        assert_eq!(frame.flaw, Some(Defect::WrongFormat.at(11)));
    }
}
