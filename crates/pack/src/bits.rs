//! An arithmetic coder of single bits, and a stream of the bits that it could not shorten.

use std::hint::select_unpredictable;

/// The chance of a one in the upper 13 bits, and in the lower 3 how many bits that rests on.
#[derive(Clone, Copy)]
pub struct Odds(u16);

impl Odds {
    pub const EVEN: Odds = Odds(1 << 15);

    /// The part of `range` that stands for a one. It is never all or nothing.
    #[inline(always)]
    fn share(self, range: u32) -> u32 {
        (range >> 16) * u32::from(self.0 | 7)
    }

    #[inline(always)]
    fn learn(&mut self, bit: bool) {
        const SHIFTS: [u8; 8] = [1, 2, 2, 3, 3, 3, 4, 5];
        let (chance, seen) = (self.0 >> 3, self.0 & 7);
        let shift = SHIFTS[usize::from(seen)];
        let (up, down) = (chance + ((0x1fff - chance) >> shift), chance - (chance >> shift));
        self.0 = select_unpredictable(bit, up, down) << 3 | (seen + 1).min(7);
    }
}

/// Writes a value and returns it, or ignores it and returns what it reads. So one function does both.
pub trait Coder {
    fn bit(&mut self, odds: &mut Odds, bit: bool) -> bool;

    /// The lowest `count` bits, at most 32.
    fn plain(&mut self, count: u32, value: u64) -> u64;

    /// A number's size class by `odds`, and the rest of it plainly.
    #[inline(always)]
    fn number(&mut self, odds: &mut [Odds; 64], value: u64) -> u64 {
        let (class, mut node) = (class_of(value), 1);
        for place in (0..6).rev() {
            node = 2 * node + usize::from(self.bit(&mut odds[node], class >> place & 1 == 1));
        }
        let (least, bits) = match node as u32 - 64 {
            class @ ..16 => return class.into(),
            class @ ..40 => (u64::from(2 + class % 2) << (class / 2 - 5), class / 2 - 5),
            class => (0, 2 * (class - 31)),
        };
        let low = self.plain(bits.min(32), value);
        least | low | self.plain(bits.saturating_sub(32), value >> 32) << 32
    }
}

/// Numbers below 16 have a class each. Then each length has two, and past 16 bits two lengths share one.
#[inline(always)]
fn class_of(value: u64) -> u32 {
    match u64::BITS - value.leading_zeros() {
        ..=4 => value as u32,
        length @ ..=16 => 2 * length + 6 + (value >> (length - 2) & 1) as u32,
        length => length.div_ceil(2) + 31,
    }
}

const LEAST_RANGE: u32 = 1 << 24;

pub struct Writer {
    low: u32,
    range: u32,
    coded: Vec<u8>,
    plain: Vec<u8>,
    /// Plain bits that do not yet fill a byte, and their number.
    held: (u64, u32),
}

impl Writer {
    pub fn new() -> Writer {
        Writer { low: 0, range: u32::MAX, coded: Vec::new(), plain: Vec::new(), held: (0, 0) }
    }

    /// The coded bits and the plain ones.
    pub fn finish(mut self) -> [Vec<u8>; 2] {
        self.coded.extend(self.low.to_be_bytes());
        self.plain.push(self.held.0 as u8);
        [self.coded, self.plain]
    }

    fn carry(&mut self) {
        for byte in self.coded.iter_mut().rev() {
            *byte = byte.wrapping_add(1);
            if *byte != 0 {
                return;
            }
        }
    }
}

impl Coder for Writer {
    #[inline(always)]
    fn bit(&mut self, odds: &mut Odds, bit: bool) -> bool {
        let share = odds.share(self.range);
        let (low, carries) = self.low.overflowing_add(select_unpredictable(bit, 0, share));
        (self.low, self.range) = (low, select_unpredictable(bit, share, self.range - share));
        if carries {
            self.carry();
        }
        while self.range < LEAST_RANGE {
            self.coded.push((self.low >> 24) as u8);
            (self.low, self.range) = (self.low << 8, self.range << 8);
        }
        odds.learn(bit);
        bit
    }

    #[inline(always)]
    fn plain(&mut self, count: u32, value: u64) -> u64 {
        let value = value & ((1 << count) - 1);
        self.held = (self.held.0 | value << self.held.1, self.held.1 + count);
        while self.held.1 >= 8 {
            self.plain.push(self.held.0 as u8);
            self.held = (self.held.0 >> 8, self.held.1 - 8);
        }
        value
    }
}

/// Past their ends, both streams read as zeros.
pub struct Reader<'a> {
    code: u32,
    range: u32,
    coded: &'a [u8],
    plain: &'a [u8],
    held: (u64, u32),
}

#[inline(always)]
fn next_byte(bytes: &mut &[u8]) -> u32 {
    bytes.split_off_first().map_or(0, |byte| u32::from(*byte))
}

impl<'a> Reader<'a> {
    pub fn new(mut coded: &'a [u8], plain: &'a [u8]) -> Reader<'a> {
        let code = (0..4).fold(0, |code, _| code << 8 | next_byte(&mut coded));
        Reader { code, range: u32::MAX, coded, plain, held: (0, 0) }
    }
}

impl Coder for Reader<'_> {
    #[inline(always)]
    fn bit(&mut self, odds: &mut Odds, _: bool) -> bool {
        let share = odds.share(self.range);
        let bit = self.code < share;
        self.code -= select_unpredictable(bit, 0, share);
        self.range = select_unpredictable(bit, share, self.range - share);
        while self.range < LEAST_RANGE {
            (self.code, self.range) =
                (self.code << 8 | next_byte(&mut self.coded), self.range << 8);
        }
        odds.learn(bit);
        bit
    }

    #[inline(always)]
    fn plain(&mut self, count: u32, _: u64) -> u64 {
        while self.held.1 < count {
            let byte = u64::from(next_byte(&mut self.plain));
            self.held = (self.held.0 | byte << self.held.1, self.held.1 + 8);
        }
        let value = self.held.0 & ((1 << count) - 1);
        self.held = (self.held.0 >> count, self.held.1 - count);
        value
    }
}
