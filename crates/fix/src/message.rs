//! FIX messages, and what can be wrong with one.

use crate::tags::POSS_RESEND;
use harbourline_types::Millis;
use jiff::{Timestamp, civil::DateTime};
use serde::{Deserialize, Serialize};
use std::fmt::{self, Display};
use std::time::Duration;

pub const SOH: u8 = 1;
/// The most bytes of a client's field that a report repeats, since reports are kept.
pub const LONGEST_ECHO: usize = 128;
/// Times are counted from it as civil ones, since a `Timestamp` ends a day before FIX's last.
const EPOCH: DateTime = DateTime::constant(1970, 1, 1, 0, 0, 0, 0);

/// A message's type, and its other fields in order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Message {
    pub kind: String,
    pub fields: Vec<(u32, String)>,
}

/// The values of SessionRejectReason.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Defect {
    UnknownTag = 0,
    Missing = 1,
    NotOfThisType = 2,
    Empty = 4,
    OutOfRange = 5,
    WrongFormat = 6,
    CompId = 9,
    SendingTime = 10,
    UnknownType = 11,
    Repeated = 13,
    OutOfOrder = 14,
    WrongCount = 16,
}

/// Why a message gets a session's Reject.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Flaw {
    pub defect: Defect,
    pub tag: Option<i64>,
}

impl Defect {
    pub fn at(self, tag: impl Into<i64>) -> Flaw {
        Flaw { defect: self, tag: Some(tag.into()) }
    }

    pub fn text(self) -> &'static str {
        match self {
            Defect::UnknownTag => "Invalid tag number",
            Defect::Missing => "Required tag missing",
            Defect::NotOfThisType => "Tag not defined for this message type",
            Defect::Empty => "Tag specified without a value",
            Defect::OutOfRange => "Value is incorrect (out of range) for this tag",
            Defect::WrongFormat => "Incorrect data format for value",
            Defect::CompId => "CompID problem",
            Defect::SendingTime => "SendingTime accuracy problem",
            Defect::UnknownType => "Invalid MsgType",
            Defect::Repeated => "Tag appears more than once",
            Defect::OutOfOrder => "Tag specified out of required order",
            Defect::WrongCount => "Incorrect NumInGroup count for repeating group",
        }
    }
}

impl From<Defect> for Flaw {
    fn from(defect: Defect) -> Flaw {
        Flaw { defect, tag: None }
    }
}

impl Display for Flaw {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.defect.text())?;
        self.tag.map_or(Ok(()), |tag| write!(f, ": {tag}"))
    }
}

impl std::error::Error for Flaw {}

impl Message {
    /// A copy with PossResend, which comes first because it belongs to the header.
    pub fn resent(&self) -> Message {
        let mut copy = Message::new(&self.kind).with(POSS_RESEND, 'Y');
        copy.fields.extend(self.fields.iter().filter(|(tag, _)| *tag != POSS_RESEND).cloned());
        copy
    }

    pub fn new(kind: &str) -> Message {
        Message { kind: kind.into(), fields: Vec::new() }
    }

    pub fn with(mut self, tag: u32, value: impl Display) -> Message {
        self.fields.push((tag, value.to_string().replace(char::from(SOH), " ")));
        self
    }

    pub fn with_any(self, tag: u32, value: Option<impl Display>) -> Message {
        value.into_iter().fold(self, |message, value| message.with(tag, value))
    }

    /// With `value` in place of the field's present one.
    pub fn but_with(mut self, tag: u32, value: impl Display) -> Message {
        self.fields.retain(|field| field.0 != tag);
        self.with(tag, value)
    }

    pub fn all(&self, tag: u32) -> impl Iterator<Item = &str> {
        self.fields.iter().filter(move |field| field.0 == tag).map(|field| &*field.1)
    }

    pub fn get(&self, tag: u32) -> Option<&str> {
        self.all(tag).next().filter(|value| !value.is_empty())
    }

    pub fn need(&self, tag: u32) -> Result<&str, Flaw> {
        self.get(tag).ok_or(Defect::Missing.at(tag))
    }

    /// At most `i64::MAX`, so that there is always a next one.
    pub fn number(&self, tag: u32) -> Result<u64, Flaw> {
        let number = self.need(tag)?.parse::<i64>().ok().and_then(|it| it.try_into().ok());
        number.ok_or(Defect::OutOfRange.at(tag))
    }

    pub fn time(&self, tag: u32) -> Option<Millis> {
        self.get(tag).and_then(parse_time)
    }

    /// About the bytes that it takes in memory.
    pub fn weight(&self) -> usize {
        self.fields.iter().map(|field| 2 * size_of_val(field) + field.1.len()).sum()
    }

    pub fn is_set(&self, flag: u32) -> bool {
        self.get(flag) == Some("Y")
    }
}

/// A UTCTimestamp.
pub fn time_text(time: Millis) -> String {
    let at = EPOCH.saturating_add(Duration::from_millis(time));
    at.strftime("%Y%m%d-%H:%M:%S%.3f").to_string()
}

/// A time before 1970 is taken as its start.
pub fn parse_time(text: &str) -> Option<Millis> {
    let is_padded = text.split('.').next()?.len() == "YYYYMMDD-HH:MM:SS".len();
    let at = DateTime::strptime("%Y%m%d-%H:%M:%S%.f", text).ok().filter(|_| is_padded)?;
    Some(at.duration_since(EPOCH).as_millis().try_into().unwrap_or(0))
}

pub fn wall_clock() -> Millis {
    Timestamp::now().as_millisecond() as Millis
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn times_have_milliseconds_or_none() {
        assert_eq!(time_text(86_400_005), "19700102-00:00:00.005");
        let times = ["19700102-00:00:00.005", "19700102-00:00:00", "1970"].map(parse_time);
        assert_eq!(times, [Some(86_400_005), Some(86_400_000), None]);
    }

    #[test]
    fn a_time_may_be_in_any_year_that_fix_allows() {
        let never = "99991231-23:59:59.999";
        assert_eq!(parse_time(never).map(time_text).as_deref(), Some(never));
        assert_eq!(parse_time("19600101-00:00:00"), Some(0));
    }
}
