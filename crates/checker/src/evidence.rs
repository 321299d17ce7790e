//! Verifies extracts: the handovers, a quorum's signatures on the header, and the Merkle proof.

use crate::signing::{Domain, encode, hash, message};
use crate::wire::{Digest, Extract, Genesis, Key, Quorum, Record, Ref};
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
    /// The hashes of the messages already checked, each with its signatures and their keys.
    signed: Mutex<HashSet<Digest>>,
}

/// The hash of a genesis, in which the fields that later formats added count only if they are set.
pub fn network_id(genesis: &Genesis) -> Digest {
    let Genesis { version, name, test_network, assets, markets, opening, cancel_delays, .. } =
        genesis;
    let mut timings = genesis.timings.clone();
    let gap = timings.handover_gap_ms.take();
    let mut encoded = encode(&(version, name, test_network, assets, markets, timings));
    // The last byte says that there is no gap.
    encoded.pop();
    encoded.extend(encode(opening));
    encoded.extend(Some(cancel_delays).filter(|it| !it.is_empty()).into_iter().flat_map(encode));
    encoded.extend(gap.into_iter().flat_map(|gap| encode(&(0u8, gap))));
    hash(&encoded)
}

impl Verifier {
    pub fn new(genesis: Genesis) -> Self {
        Self { network: network_id(&genesis), genesis, signed: Mutex::default() }
    }

    /// An encoded extract and its header's digest, if it is valid.
    pub fn verify(&self, bytes: &[u8]) -> Result<(Extract, Digest)> {
        let extract: Extract = postcard::from_bytes(bytes)?;
        ensure!(encode(&extract) == bytes, "the extract is padded, or bytes follow it");
        let signed = message(Domain::Header, self.network, &extract.header);
        self.check_quorum(&signed, &extract.signatures, &self.members(&extract)?)?;
        ensure!(
            root(&extract)? == extract.header.root.0,
            "the proof does not give the header's root"
        );
        Ok((extract, hash(&signed)))
    }

    /// The records of an encoded extract, if it is valid.
    pub fn open(&self, bytes: &[u8]) -> Result<Vec<Certified>> {
        let (extract, digest) = self.verify(bytes)?;
        records_of(&extract, digest).collect()
    }

    /// The keys of the header's epoch, by the extract's handovers.
    fn members(&self, extract: &Extract) -> Result<[Key; 4]> {
        let (group, epoch) = (extract.header.group, extract.header.epoch);
        let asset = self.genesis.asset(group).context("no such group")?;
        let mut keys = asset.members.each_ref().map(|member| member.key);
        ensure!(extract.lineage.len() == epoch as usize, "the handovers do not lead to the epoch");
        for (next, handover) in (1..).zip(&extract.lineage) {
            let change = &handover.replacement;
            ensure!((change.group, change.epoch) == (group, next), "a handover is out of place");
            let signed = message(Domain::Replacement, self.network, change);
            self.check_quorum(&signed, &handover.approvals, &keys)?;
            *keys.get_mut(usize::from(change.seat)).context("no such seat")? = change.member.key;
            let seats = keys.iter().filter(|key| **key == change.member.key).count();
            ensure!(seats == 1, "a key has two seats");
        }
        Ok(keys)
    }

    fn check_quorum(&self, signed: &[u8], quorum: &Quorum, keys: &[Key; 4]) -> Result<()> {
        let seen = hash(&encode(&(signed, quorum, keys)));
        if self.signed.lock().unwrap().contains(&seen) {
            return Ok(());
        }
        ensure!(quorum.is_sorted_by(|a, b| a.0 < b.0), "the seats do not ascend");
        for (seat, signature) in quorum {
            let key = keys.get(usize::from(*seat)).context("no such seat")?;
            VerificationKey::try_from(key.0)
                .and_then(|key| key.verify(&Signature::from_bytes(&signature.0), signed))
                .ok()
                .context("a signature is false")?;
        }
        self.signed.lock().unwrap().insert(seen);
        Ok(())
    }
}

/// Those of an extract that has verified, and whose header has this `digest`.
pub fn records_of(extract: &Extract, digest: Digest) -> impl Iterator<Item = Result<Certified>> {
    let header = &extract.header;
    extract.records.iter().map(move |(index, bytes)| {
        let at = Ref { group: header.group, height: header.height, index: *index };
        // A last field that is left out then reads as none.
        let bytes = [bytes, &[0][..]].concat();
        let record: Option<Record> = postcard::from_bytes(&bytes).ok();
        let record = record
            .filter(|record| bytes.starts_with(&encode(record)))
            .with_context(|| format!("record {at:?} is not as documented"))?;
        Ok(Certified { at, time: header.time, header: digest, record })
    })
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
