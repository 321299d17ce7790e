//! Verifies extracts: a quorum's signatures on the header, and the Merkle proof.

use crate::signing::{Domain, encode, hash, message};
use crate::wire::{Digest, Extract, Genesis, Record, Ref};
use anyhow::{Context, Result, ensure};
use ed25519_zebra::{Signature, VerificationKey};
use serde::{Deserialize, Serialize};
use std::{collections::HashSet, sync::Mutex};

/// A record that a quorum of its group signed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Certified {
    pub at: Ref,
    /// The group's time, in milliseconds.
    pub time: u64,
    pub header: Digest,
    pub record: Record,
}

/// Holds extracts against one genesis file.
pub struct Verifier {
    pub genesis: Genesis,
    pub network: Digest,
    /// The hashes of the headers already checked, each with its signatures.
    signed: Mutex<HashSet<Digest>>,
}

impl Verifier {
    pub fn new(genesis: Genesis) -> Self {
        Self { network: hash(&encode(&genesis)), genesis, signed: Mutex::default() }
    }

    /// The records of an encoded extract, if it is valid.
    pub fn open(&self, bytes: &[u8]) -> Result<Vec<Certified>> {
        let extract: Extract = postcard::from_bytes(bytes)?;
        ensure!(encode(&extract) == bytes, "the extract is padded, or bytes follow it");
        let digest = self.check_signatures(&extract)?;
        ensure!(
            root(&extract)? == extract.header.root.0,
            "the proof does not give the header's root"
        );
        let header = &extract.header;
        let decode = |(index, bytes): &(u32, Vec<u8>)| {
            let at = Ref { group: header.group, height: header.height, index: *index };
            let record: Option<Record> = postcard::from_bytes(bytes).ok();
            let record = record
                .filter(|record| bytes.starts_with(&encode(record)))
                .with_context(|| format!("record {at:?} is not as documented"))?;
            Ok(Certified { at, time: header.time, header: digest, record })
        };
        extract.records.iter().map(decode).collect()
    }

    fn check_signatures(&self, extract: &Extract) -> Result<Digest> {
        ensure!(
            extract.lineage.is_empty() && extract.header.epoch == 0,
            "the checker does not follow handovers"
        );
        let signed = message(Domain::Header, self.network, &extract.header);
        let digest = hash(&signed);
        let seen = hash(&encode(&(digest, &extract.signatures)));
        if self.signed.lock().unwrap().contains(&seen) {
            return Ok(digest);
        }
        let asset =
            self.genesis.assets.get(usize::from(extract.header.group)).context("no such group")?;
        ensure!(extract.signatures.is_sorted_by(|a, b| a.0 < b.0), "the seats do not ascend");
        for (seat, signature) in &extract.signatures {
            let member = asset.members.get(usize::from(*seat)).context("no such seat")?;
            VerificationKey::try_from(member.key.0)
                .and_then(|key| key.verify(&Signature::from_bytes(&signature.0), &signed))
                .ok()
                .context("a signature is false")?;
        }
        self.signed.lock().unwrap().insert(seen);
        Ok(digest)
    }
}

fn root(extract: &Extract) -> Result<[u8; 32]> {
    let leaf =
        |bytes: &[u8]| *blake3::keyed_hash(b"harbourline/1 merkle leaf.......", bytes).as_bytes();
    let node = |pair: [[u8; 32]; 2]| {
        *blake3::keyed_hash(b"harbourline/1 merkle node.......", &pair.concat()).as_bytes()
    };
    let mut level: Vec<_> =
        extract.records.iter().map(|(index, bytes)| (*index, leaf(bytes))).collect();
    let mut width = extract.header.records;
    ensure!(
        level.is_sorted_by(|a, b| a.0 < b.0) && level.last().is_some_and(|last| last.0 < width),
        "bad indices"
    );
    let mut proof = extract.proof.iter().map(|digest| digest.0);
    while width > 1 {
        let mut above = Vec::new();
        for known in level.chunk_by(|a, b| a.0 / 2 == b.0 / 2) {
            let (index, own) = known[0];
            let mut sibling = || proof.next().context("the proof is short");
            let parent = match known.get(1) {
                Some(right) => node([own, right.1]),
                None if index % 2 == 1 => node([sibling()?, own]),
                None if index + 1 == width => own,
                None => node([own, sibling()?]),
            };
            above.push((index / 2, parent));
        }
        (level, width) = (above, width.div_ceil(2));
    }
    ensure!(proof.next().is_none(), "the proof is long");
    Ok(level[0].1)
}
