//! Makes and opens [`Pack`]s (K12).
//!
//! New commits are packed quickly, with zstd. Older ones are packed tightly: `split` takes records
//! apart into numbers and strings, `guess` predicts each number, `bits` writes what was not
//! predicted, and `join` makes the records again. **Stored history rests on every detail of the last
//! three, and of `digests`.** To change one, add a [`Method`].

mod bits;
mod digests;
mod guess;
mod join;
mod split;
mod survey;
mod tight;

use bytes::Bytes;
use harbourline_types::io::{Method, Pack};
use harbourline_types::{NetworkId, codec};
use zstd::zstd_safe::CParameter;

/// History repeats whole keys and ids, and the rest is nearly random. So a search that takes long
/// strides with a large table does as well as level 1, in two thirds of the instructions.
const LEVEL: i32 = -3;
const SEARCH: [CParameter; 2] = [CParameter::MinMatch(5), CParameter::HashLog(15)];

/// The entries may be any bytes.
pub fn quickly(commits: &[Bytes]) -> Pack {
    let plain = codec::encode_exactly(commits);
    let body = zstd::bulk::Compressor::new(LEVEL).and_then(|mut compressor| {
        SEARCH.into_iter().try_for_each(|setting| compressor.set_parameter(setting))?;
        compressor.compress(&plain)
    });
    labelled(Method::Quick, commits, body.expect("any bytes compress"))
}

/// It packs them quickly instead, unless it has seen the tight pack give back these very bytes.
pub fn tightly(commits: &[Bytes], network: &NetworkId) -> Pack {
    let pack = tight::pack(commits, network).map(|body| labelled(Method::Tight, commits, body));
    let is_sound = |pack: &Pack| pack.is_lean() && unpack(pack).is_some_and(|it| it == commits);
    pack.filter(is_sound).unwrap_or_else(|| quickly(commits))
}

/// `None` if it is malformed. Time and memory are in proportion to its `plain_length` and `count`.
pub fn unpack(pack: &Pack) -> Option<Vec<Bytes>> {
    let length = pack.plain_length as usize;
    let plain = Bytes::from(match pack.method {
        Method::Quick => zstd::bulk::decompress(&pack.body, length).ok()?,
        Method::Tight => tight::unpack(&pack.body, pack.count, length)?,
    });
    (plain.len() == length && postcard::from_bytes(&plain) == Ok(pack.count)).then_some(())?;
    let (commits, rest) = postcard::take_from_bytes::<Vec<&[u8]>>(&plain).ok()?;
    rest.is_empty().then(|| commits.into_iter().map(|it| plain.slice_ref(it)).collect())
}

fn labelled(method: Method, commits: &[Bytes], body: Vec<u8>) -> Pack {
    let (count, plain_length) = (commits.len() as u32, codec::size(commits) as u32);
    Pack { method, count, plain_length, body: body.into() }
}
