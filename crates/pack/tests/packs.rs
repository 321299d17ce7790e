//! The files beside this one are tight packs of real history. **Never make them again**: if one stops
//! giving its commits, so has all history that members have stored.

use bytes::Bytes;
use harbourline_pack::{quickly, tightly, unpack};
use harbourline_types::io::{Method, Pack};
use harbourline_types::{Digest, NetworkId, StoredCommit, codec};

/// Each with the hash of its commits.
const STORED: [(&[u8], &str); 2] = [
    (
        include_bytes!("format-1.pack"),
        "ecde8393e0544708609acd9af1e9d55e4a0bf183edc8c8d6e3071cd7ccb82de6",
    ),
    (
        include_bytes!("format-5.pack"),
        "14c14367be0ebd7b7bc0e33ec6c64256f770f44eac0ba2c35af13d7d08c30d0c",
    ),
];

fn sample() -> (Pack, Vec<Bytes>, NetworkId) {
    let pack: Pack = codec::decode(STORED[1].0).unwrap();
    let (commits, network) = (unpack(&pack).unwrap(), postcard::from_bytes(&pack.body).unwrap());
    (pack, commits, network)
}

#[test]
fn stored_packs_still_give_their_commits() {
    for (stored, hash) in STORED {
        let commits = unpack(&codec::decode(stored).unwrap()).unwrap();
        assert_eq!(Digest::of(&codec::encode(&commits)).to_string(), hash);
    }
}

#[test]
fn even_a_small_tight_pack_is_a_quarter_smaller_and_leaves_out_the_hashes_of_terms() {
    let (_, commits, network) = sample();
    let packs = [tightly(&commits, &network), tightly(&commits, &Digest::ZERO), quickly(&commits)];
    assert!(packs.iter().all(|pack| unpack(pack).unwrap() == commits));
    let [tight, with_hashes, quick] = packs.map(|pack| pack.body.len());
    assert!(4 * tight < 3 * quick && tight + 500 < with_hashes, "{tight} {with_hashes} {quick}");
}

#[test]
fn records_of_any_bytes_are_kept_exactly() {
    let (_, commits, network) = sample();
    let spoil = |(number, record): (usize, &Bytes)| {
        let (mut bytes, [how, at, byte, ..]) = (record.to_vec(), Digest::of(record).0);
        let at = usize::from(at) % bytes.len();
        match how % 4 {
            0 => bytes.truncate(at),
            1 => bytes[at] = byte,
            2 => drop(bytes.splice(at..=at, [bytes[at] | 0x80, 0])),
            _ => drop(bytes.splice(at..=at, codec::encode(&(u64::MAX >> (number % 64))))),
        }
        Bytes::from(bytes)
    };
    let spoilt = Vec::from_iter(commits.iter().map(|commit| {
        let StoredCommit { header, records } = codec::decode(commit).unwrap();
        let records = records.iter().enumerate().map(spoil).collect();
        codec::encode_exactly(&StoredCommit { header, records })
    }));
    let pack = tightly(&spoilt, &network);
    assert!(pack.method == Method::Tight && unpack(&pack) == Some(spoilt));
}

#[test]
fn what_a_tight_pack_would_change_is_packed_quickly() {
    let (_, commits, network) = sample();
    for odd in [b"no commit".to_vec(), [&commits[0][..], &[7]].concat()] {
        let entries = vec![commits[0].clone(), odd.into()];
        let pack = tightly(&entries, &network);
        assert!(pack.method == Method::Quick && unpack(&pack) == Some(entries));
    }
}

#[test]
fn a_damaged_pack_gives_no_more_than_it_says() {
    let (pack, ..) = sample();
    for at in (0..pack.body.len()).step_by(23) {
        let mut body = pack.body.to_vec();
        body[at] ^= 1 << (at % 8);
        let commits = unpack(&Pack { body: body.into(), ..pack });
        assert!(commits.is_none_or(|it| codec::size(&it) == pack.plain_length as usize));
    }
    for (count, plain_length) in [(u32::MAX, 1 << 20), (1, pack.plain_length), (pack.count, 99)] {
        assert!(unpack(&Pack { count, plain_length, ..pack.clone() }).is_none());
    }
}
