//! Makes commits from numbers and strings. It knows no record's fields but a request's.
//!
//! A record is its first byte, and then *phrases*: some numbers, and a string or the record's end. A
//! string is numbered among those of its length, and only spelt out the first time. The ids of a
//! request's actions are never spelt out, since they follow from it.

use crate::guess::{Field, Known};
use foldhash::HashMap;
use harbourline_types::{Action, Limit, Record, Side, SignedRequest, codec::Frame};

/// The lengths of ids, of keys and hashes, and of signatures. Other strings count as numbers.
pub const LENGTHS: [usize; 3] = [16, 32, 64];
pub const ID: usize = 0;
const KEY: usize = 1;
/// Stands for a string in a record's last phrase.
pub const END: usize = LENGTHS.len();
/// A record that is no more than its bytes has this in place of its first byte.
pub const OPAQUE: u64 = 256;
/// The first byte of [`Record::Admitted`].
const ADMITTED: u64 = 0;
/// Past this many numbers a phrase is a list. Its numbers' fields go by the sizes of the four before.
const LONGEST: usize = 20;
const IN_LIST: u8 = u8::MAX - 1;
const MAX_FIELDS: usize = 1 << 16;
const FOLLOWERS: usize = 1 << 13;

/// Where the numbers and the new strings come from.
pub trait Supply {
    /// `place` tells the field from all others.
    fn number(&mut self, place: usize, field: &mut Field, known: &Known) -> u64;
    fn bytes(&mut self, length: usize) -> Option<&[u8]>;
}

/// The first number of a phrase: how many others it has, and which of [`LENGTHS`] ends it.
pub fn shape(count: usize, ending: usize) -> u64 {
    (4 * count + ending) as u64
}

/// The strings of one length, and for each where it last stood among the numbers as a name.
#[derive(Default)]
struct Strings {
    bytes: Vec<u8>,
    places: Vec<u32>,
}

pub struct Joiner<S> {
    pub supply: S,
    /// The bytes that may yet be made.
    room: usize,
    strings: [Strings; END],
    numbers: Vec<u64>,
    /// Where the last name before the next number last stood, and the first one after it. A name is an
    /// id, or the key with which a record begins.
    names: [usize; 2],
    followers: Box<[u64; FOLLOWERS]>,
    /// Each kind of phrase has one for what comes next, one for its string, and then its numbers'.
    fields: Vec<Field>,
    phrases: HashMap<u32, usize>,
    /// The first field of the last phrase.
    next: usize,
}

impl<S: Supply> Joiner<S> {
    pub fn new(supply: S, room: usize) -> Joiner<S> {
        let (strings, names, phrases) = Default::default();
        let (numbers, followers) = (Vec::with_capacity(room / 4), Box::new([0; FOLLOWERS]));
        let fields = vec![Field::NEW; 3];
        Joiner { supply, room, strings, numbers, names, followers, fields, phrases, next: 2 }
    }

    /// The encoded list of `count` encoded commits.
    pub fn commits(&mut self, count: u32) -> Option<Vec<u8>> {
        let (mut all, mut commit, mut record) = (Vec::with_capacity(self.room), vec![], vec![]);
        put_number(&mut all, count.into());
        for _ in 0..count {
            self.record(&mut commit)?;
            let records = self.number(0, self.numbers.len(), [0; 3]);
            put_number(&mut commit, records);
            for _ in 0..records {
                self.record(&mut record)?;
                put_string(&mut commit, &record);
            }
            put_string(&mut all, &commit);
        }
        Some(all)
    }

    fn record(&mut self, out: &mut Vec<u8>) -> Option<()> {
        out.clear();
        match self.number(self.next, self.numbers.len(), [0; 3]) {
            kind @ ..OPAQUE => self.phrases(kind as u8, out)?,
            _ => {
                let length = self.number(1, self.numbers.len(), [0; 3]);
                out.extend_from_slice(self.supply.bytes(length.try_into().ok()?)?);
            }
        }
        self.room = self.room.checked_sub(out.len() + 1)?;
        Some(())
    }

    fn phrases(&mut self, kind: u8, out: &mut Vec<u8>) -> Option<()> {
        out.push(kind);
        let (mut last, mut owner) = (u8::MAX, None);
        self.next = self.fields_of([kind, last, last], 1)?;
        loop {
            let shape = self.number(self.next, self.numbers.len(), [0; 3]);
            let (count, ending) = (usize::try_from(shape / 4).ok()?, (shape % 4) as usize);
            self.room.checked_sub(out.len() + count)?;
            let this = self::shape(count.min(LONGEST), ending) as u8;
            self.next = self.fields_of([kind, last, this], 2 + count.min(LONGEST))?;
            let start = self.numbers.len();
            self.numbers.resize(start + count + 1, 0);
            if ending == END {
                self.numbers_from(start, kind, out)?;
                break;
            }
            let is_name = ending == ID || (last, count) == (u8::MAX, 0);
            let string = self.string(ending, is_name)?;
            self.numbers_from(start, kind, out)?;
            let length = LENGTHS[ending];
            put_string(out, &self.strings[ending].bytes[string * length..][..length]);
            (last, self.names[0]) = (this, self.names[1]);
            owner = owner.or((ending == KEY).then_some(string as u64));
        }
        if u64::from(kind) == ADMITTED
            && let Ok(Record::Admitted(signed)) = Frame::new(out).only()
        {
            self.learn_ids(&signed, owner?);
        }
        Some(())
    }

    /// The first of the `count` fields for this kind of record, shape before, and shape.
    #[inline(always)]
    fn fields_of(&mut self, [kind, last, this]: [u8; 3], count: usize) -> Option<usize> {
        let key = u32::from_le_bytes([kind, last, this, 0]);
        let first = *self.phrases.entry(key).or_insert(self.fields.len());
        if first == self.fields.len() {
            self.fields.resize(first + count, Field::NEW);
        }
        (first < MAX_FIELDS).then_some(first)
    }

    #[inline(always)]
    fn number(&mut self, field: usize, here: usize, [fresh, a, b]: [u64; 3]) -> u64 {
        let (place, field) = (field, &mut self.fields[field]);
        let (lately, anchors) =
            ([0, field.last, fresh, a, b], [here, self.names[0], self.names[1]]);
        self.supply.number(place, field, &Known { lately, numbers: &self.numbers, anchors })
    }

    /// The number of the string that ends the phrase.
    #[inline(always)]
    fn string(&mut self, ending: usize, is_name: bool) -> Option<usize> {
        let (here, fresh) = (self.numbers.len() - 1, self.strings[ending].places.len());
        self.numbers[here] = self.number(self.next + 1, here, [fresh as u64, 0, 0]);
        let (string, strings) = (self.numbers[here].try_into().ok()?, &mut self.strings[ending]);
        if string == fresh {
            strings.bytes.extend_from_slice(self.supply.bytes(LENGTHS[ending])?);
            strings.places.push(0);
        }
        let place: &mut u32 = strings.places.get_mut(string)?;
        if is_name {
            self.names[1] = std::mem::replace(place, here as u32) as usize;
        }
        Some(string)
    }

    #[inline(always)]
    fn numbers_from(&mut self, start: usize, kind: u8, out: &mut Vec<u8>) -> Option<()> {
        let (mut before, mut sizes) = ([0; 2], 0);
        for (index, here) in (start..self.numbers.len() - 1).enumerate() {
            let row = 61 * (64 * usize::from(kind) + 2 * index);
            let [a, b] = [row + before[0], row + 61 + before[1]].map(|at| at % FOLLOWERS);
            let field = match index {
                ..LONGEST => self.next + 2 + index,
                _ => self.fields_of([kind, IN_LIST, sizes], 1)?,
            };
            let value = self.number(field, here, [0, self.followers[a], self.followers[b]]);
            (self.followers[a], self.followers[b], self.numbers[here]) = (value, value, value);
            before = [usize::from(value as u8) * usize::from(value < 256), before[0]];
            sizes = sizes << 2
                | [0, 0x7f, 0x1ffff].map(|most| u8::from(value > most)).iter().sum::<u8>();
            put_number(out, value);
        }
        Some(())
    }

    /// Numbers each action's id, and sets beside it what its receipt is likely to say.
    fn learn_ids(&mut self, signed: &SignedRequest, owner: u64) {
        for (id, (_, action)) in signed.ids().iter().zip(&signed.request.actions) {
            let ids = &mut self.strings[ID];
            self.numbers.extend([id.admit_by, id.group.0.into(), ids.places.len() as u64, owner]);
            ids.bytes.extend(id.tag.0);
            ids.places.push(self.numbers.len() as u32 - 2);
            if let Action::Place(order) = action {
                let Limit { market, side, price, lots } = order.limit;
                let paid = if side == Side::Buy { price.wrapping_mul(lots) } else { lots };
                self.numbers.extend([market.0, side as u64, price, lots, paid]);
            }
        }
    }
}

#[inline(always)]
fn put_number(out: &mut Vec<u8>, mut value: u64) {
    while value >= 0x80 {
        out.push(value as u8 | 0x80);
        value >>= 7;
    }
    out.push(value as u8);
}

#[inline(always)]
fn put_string(out: &mut Vec<u8>, string: &[u8]) {
    put_number(out, string.len() as u64);
    out.extend_from_slice(string);
}
