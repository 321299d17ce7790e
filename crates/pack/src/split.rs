//! Takes commits apart into the numbers and strings that `join` asks for, in its order.

use crate::join::{END, ID, LENGTHS, OPAQUE, shape};
use foldhash::HashMap;
use harbourline_types::{Record, SignedHeader};
use serde::de::DeserializeOwned;
use std::ops::Range;

#[derive(Default)]
pub struct Parts<'a> {
    pub numbers: Vec<u64>,
    pub bytes: Vec<u8>,
    /// Each string's number, and how many there are of each length.
    ids: HashMap<[u8; 16], u64>,
    others: HashMap<&'a [u8], u64>,
    counts: [u64; END],
    /// Of the record in hand: its strings; its numbers; and how many of those precede each string.
    strings: Vec<Range<usize>>,
    own: Vec<u64>,
    ends: Vec<usize>,
}

impl<'a> Parts<'a> {
    /// `None` unless `plain` is an encoded list of commits.
    pub fn of(plain: &'a [u8]) -> Option<Parts<'a>> {
        let mut parts = Parts { numbers: Vec::with_capacity(plain.len() / 4), ..Parts::default() };
        for commit in postcard::from_bytes::<Vec<&[u8]>>(plain).ok()? {
            let (_, rest) = postcard::take_from_bytes::<SignedHeader>(commit).ok()?;
            let records: Vec<&[u8]> = postcard::from_bytes(rest).ok()?;
            parts.add::<SignedHeader>(&commit[..commit.len() - rest.len()]);
            parts.numbers.push(records.len() as u64);
            for record in records {
                let Some(Record::Admitted(signed)) = parts.add(record) else { continue };
                for id in signed.ids() {
                    parts.ids.insert(id.tag.0, parts.counts[ID]);
                    parts.counts[ID] += 1;
                }
            }
        }
        Some(parts)
    }

    /// Gives the value that `record` encodes, unless it had to be kept as it is.
    fn add<T: DeserializeOwned>(&mut self, record: &'a [u8]) -> Option<T> {
        let Some(value) = self.read(record) else {
            self.numbers.extend([OPAQUE, record.len() as u64]);
            self.bytes.extend_from_slice(record);
            return None;
        };
        self.numbers.push(record[0].into());
        let mut start = 0;
        for phrase in 0..self.ends.len() {
            let string = self.strings.get(phrase).map_or(&[][..], |at| &record[at.clone()]);
            let ending = LENGTHS.iter().position(|it| *it == string.len()).unwrap_or(END);
            self.numbers.push(shape(self.ends[phrase] - start, ending));
            if ending != END {
                self.add_string(string, ending);
            }
            self.numbers.extend(&self.own[start..self.ends[phrase]]);
            start = self.ends[phrase];
        }
        Some(value)
    }

    fn add_string(&mut self, string: &'a [u8], ending: usize) {
        let fresh = self.counts[ending];
        let number = match string.try_into() {
            Ok(id) => *self.ids.entry(id).or_insert(fresh),
            Err(_) => *self.others.entry(string).or_insert(fresh),
        };
        self.numbers.push(number);
        if number == fresh {
            self.counts[ending] += 1;
            self.bytes.extend_from_slice(string);
        }
    }

    /// Finds the strings and numbers of the record in hand.
    fn read<T: DeserializeOwned>(&mut self, record: &[u8]) -> Option<T> {
        self.strings.clear();
        self.own.clear();
        self.ends.clear();
        let finder = Finder { record, at: 0, strings: &mut self.strings };
        let mut decoder = postcard::Deserializer::from_flavor(finder);
        let value = T::deserialize(&mut decoder).ok()?;
        (decoder.finalize() == Ok(record.len())).then_some(())?;
        let (mut at, end) = (1, record.len() + 1);
        for string in self.strings.iter().chain([&(end..end)]) {
            let mut rest = record.get(at..string.start.checked_sub(1)?)?;
            while !rest.is_empty() {
                let (number, after) = postcard::take_from_bytes(rest).ok()?;
                // Text can look like a number with more bytes than it needs.
                (!matches!(rest[..rest.len() - after.len()], [_, .., 0])).then_some(())?;
                self.own.push(number);
                rest = after;
            }
            self.ends.push(self.own.len());
            at = string.end;
        }
        Some(value)
    }
}

/// Notes where postcard takes a string whole.
struct Finder<'a> {
    record: &'a [u8],
    at: usize,
    strings: &'a mut Vec<Range<usize>>,
}

impl<'a> postcard::de_flavors::Flavor<'a> for Finder<'a> {
    /// The bytes that were read.
    type Remainder = usize;
    type Source = ();

    #[inline]
    fn pop(&mut self) -> postcard::Result<u8> {
        Ok(self.try_take_n(1)?[0])
    }

    #[inline]
    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        let taken = self.record[self.at..].get(..count);
        let taken = taken.ok_or(postcard::Error::DeserializeUnexpectedEnd)?;
        self.at += count;
        if LENGTHS.contains(&count) {
            self.strings.push(self.at - count..self.at);
        }
        Ok(taken)
    }

    fn finalize(self) -> postcard::Result<usize> {
        Ok(self.at)
    }
}
