//! Encrypts datagrams. Each is its number, then its text under AES-128-GCM with that number as the nonce.

use crate::wire::NUMBERS;
use aws_lc_rs::aead::{AES_128_GCM, Aad, LessSafeKey, Nonce};
use aws_lc_rs::hkdf::{HKDF_SHA256, Prk};

const NUMBER: usize = 8;
/// The bytes that a datagram has beyond its text.
pub const OVERHEAD: usize = NUMBER + 16;
/// Datagrams under one key. Even the largest stay within the limit of RFC 8446, section 5.5.
const KEY_LASTS: u64 = 1 << 22;
/// A datagram that this many later ones have passed is dropped, since it may be a copy.
const REMEMBERED: u64 = 1024;

struct Keys {
    secret: Prk,
    era: u64,
    key: LessSafeKey,
}

impl Keys {
    fn new(secret: &[u8; 32]) -> Keys {
        let secret = Prk::new_less_safe(HKDF_SHA256, secret);
        Keys { key: derive(&secret, 0), era: 0, secret }
    }

    fn of(&mut self, number: u64) -> (&LessSafeKey, Nonce) {
        if self.era != number / KEY_LASTS {
            self.era = number / KEY_LASTS;
            self.key = derive(&self.secret, self.era);
        }
        let mut nonce = [0; 12];
        nonce[4..].copy_from_slice(&number.to_be_bytes());
        (&self.key, Nonce::assume_unique_for_key(nonce))
    }
}

fn derive(secret: &Prk, era: u64) -> LessSafeKey {
    let label = [&era.to_be_bytes()[..]];
    LessSafeKey::new(secret.expand(&label, &AES_128_GCM).expect("a key is short").into())
}

/// Numbers its datagrams from 1, so it never uses a nonce twice.
pub struct Encrypter {
    keys: Keys,
    last: u64,
}

impl Encrypter {
    pub fn new(secret: &[u8; 32]) -> Encrypter {
        Encrypter { keys: Keys::new(secret), last: 0 }
    }

    /// The number of the last datagram.
    pub fn last(&self) -> u64 {
        self.last
    }

    /// Appends a datagram, whose text is what `write` appends.
    pub fn put(&mut self, out: &mut Vec<u8>, write: impl FnOnce(&mut Vec<u8>)) {
        self.last += 1;
        out.extend(self.last.to_be_bytes());
        let start = out.len();
        write(out);
        let (key, nonce) = self.keys.of(self.last);
        let tag = key.seal_in_place_separate_tag(nonce, Aad::empty(), &mut out[start..]);
        out.extend_from_slice(tag.expect("a datagram is short").as_ref());
    }
}

/// Gives each datagram's text once.
pub struct Decrypter {
    keys: Keys,
    newest: u64,
    count: u64,
    /// A bit for each number that has lately come, in a ring.
    seen: [u64; REMEMBERED as usize / 64],
}

impl Decrypter {
    pub fn new(secret: &[u8; 32]) -> Decrypter {
        Decrypter { keys: Keys::new(secret), newest: 0, count: 0, seen: Default::default() }
    }

    /// The highest number that has come, and how many have.
    pub fn tally(&self) -> (u64, u64) {
        (self.newest, self.count)
    }

    /// The text of a datagram, unless it is forged or has come before.
    pub fn take<'a>(&mut self, datagram: &'a mut [u8]) -> Option<&'a [u8]> {
        let (number, rest) = datagram.split_first_chunk_mut::<NUMBER>()?;
        let number = Some(u64::from_be_bytes(*number)).filter(|it| (1..NUMBERS).contains(it))?;
        let place = |number: u64| ((number % REMEMBERED / 64) as usize, 1 << (number % 64));
        let (word, bit) = place(number);
        if number + REMEMBERED <= self.newest || number <= self.newest && self.seen[word] & bit != 0
        {
            return None;
        }
        let (key, nonce) = self.keys.of(number);
        let text = key.open_in_place(nonce, Aad::empty(), rest).ok()?;
        for (word, bit) in (self.newest + 1..number).take(REMEMBERED as usize).map(place) {
            self.seen[word] &= !bit;
        }
        self.seen[word] |= bit;
        (self.newest, self.count) = (self.newest.max(number), self.count + 1);
        Some(text)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn datagram(secret: u8, number: u64) -> Vec<u8> {
        let (mut encrypter, mut out) = (Encrypter::new(&[secret; 32]), Vec::new());
        encrypter.last = number - 1;
        encrypter.put(&mut out, |out| out.extend(b"text"));
        out
    }

    #[test]
    fn a_datagram_is_taken_once_in_any_order_and_across_keys() {
        let mut decrypter = Decrypter::new(&[1; 32]);
        let mut takes = |number| decrypter.take(&mut datagram(1, number)) == Some(b"text");
        assert_eq!([3, 1, 3, 2, 1].map(&mut takes), [true, true, false, true, false]);
        assert_eq!([1030, 1027, 1027, 4].map(&mut takes), [true, true, false, false]);
        assert_eq!([KEY_LASTS, KEY_LASTS - 1, NUMBERS].map(&mut takes), [true, true, false]);
        assert_eq!(decrypter.tally(), (KEY_LASTS, 7));
    }

    #[test]
    fn a_forgery_is_not_taken_and_keeps_nothing_out() {
        let (mut decrypter, genuine) = (Decrypter::new(&[1; 32]), datagram(1, 5));
        assert_eq!(decrypter.take(&mut datagram(2, 5)), None);
        for at in 0..genuine.len() {
            let mut changed = genuine.clone();
            changed[at] ^= 1;
            assert_eq!(decrypter.take(&mut changed), None);
            assert_eq!(decrypter.take(&mut genuine.clone()[..at]), None);
        }
        assert_eq!(decrypter.tally(), (0, 0));
        assert!(decrypter.take(&mut genuine.clone()).is_some());
    }
}
