//! The body of a tight pack: the network's id, coded bits, plain bits, and strings. Packing runs `join` just as
//! unpacking does, so the two cannot differ in what they predict.

use crate::bits::{Reader, Writer};
use crate::digests;
use crate::guess::{Field, Known, Plan};
use crate::join::{Joiner, Supply};
use crate::split::Parts;
use crate::survey::Survey;
use bytes::Bytes;
use harbourline_types::{NetworkId, codec};

/// Unpacking can take ten times this in memory. A larger commit stays in a quick pack.
const MAX_PLAIN: usize = 8 << 20;

pub fn pack(commits: &[Bytes], network: &NetworkId) -> Option<Vec<u8>> {
    let length = Some(codec::size(commits)).filter(|length| *length <= MAX_PLAIN)?;
    let mut plain = codec::encode_onto(commits, Vec::with_capacity(length));
    digests::flip(&mut plain, network)?;
    let parts = Parts::of(&plain)?;
    let (numbers, bytes) = (parts.numbers.iter(), &parts.bytes[..]);
    let packing = Packing { numbers, bytes, writer: Writer::new(), surveys: Vec::new() };
    let mut joiner = Joiner::new(packing, length);
    joiner.commits(commits.len() as u32)?;
    let [coded, plain] = joiner.supply.writer.finish();
    Some(codec::encode(&(network, [coded, plain, parts.bytes].map(Bytes::from))))
}

pub fn unpack(body: &[u8], count: u32, length: usize) -> Option<Vec<u8>> {
    let (network, [coded, plain, bytes]) =
        postcard::from_bytes(body).ok().filter(|_| length <= MAX_PLAIN)?;
    let unpacking = Unpacking { reader: Reader::new(coded, plain), bytes };
    let mut plain = Joiner::new(unpacking, length).commits(count)?;
    digests::flip(&mut plain, &network).map(|()| plain)
}

struct Packing<'a> {
    numbers: std::slice::Iter<'a, u64>,
    bytes: &'a [u8],
    writer: Writer,
    /// By field.
    surveys: Vec<Survey>,
}

impl Packing<'_> {
    #[inline(never)]
    fn survey(&mut self, place: usize, field: &mut Field, known: &Known, value: u64) {
        self.surveys.resize_with(self.surveys.len().max(place + 1), Survey::default);
        self.surveys[place].add(known, value);
        if Field::PLANNED_AT.contains(&field.uses) {
            field.replan(&mut self.writer, self.surveys[place].plan());
        }
    }
}

impl Supply for Packing<'_> {
    #[inline(always)]
    fn number(&mut self, place: usize, field: &mut Field, known: &Known) -> u64 {
        let value = self.numbers.next().copied().unwrap_or(0);
        if Field::PLANNED_AT.iter().any(|at| (at * 5 / 8..=*at).contains(&field.uses)) {
            self.survey(place, field, known, value);
        }
        field.code(&mut self.writer, known, value)
    }

    fn bytes(&mut self, length: usize) -> Option<&[u8]> {
        self.bytes.split_off(..length)
    }
}

struct Unpacking<'a> {
    reader: Reader<'a>,
    bytes: &'a [u8],
}

impl Supply for Unpacking<'_> {
    #[inline(always)]
    fn number(&mut self, _: usize, field: &mut Field, known: &Known) -> u64 {
        if Field::PLANNED_AT.contains(&field.uses) {
            field.replan(&mut self.reader, Plan { guesses: [0; 2], base: 0 });
        }
        field.code(&mut self.reader, known, 0)
    }

    fn bytes(&mut self, length: usize) -> Option<&[u8]> {
        self.bytes.split_off(..length)
    }
}
