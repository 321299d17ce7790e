//! The last few seconds of certified `Gone` records, and the proofs that they give (M5).

use crate::Map;
use crate::outbox::bundle::Source;
use harbourline_flow::Generations;
use harbourline_types::{
    ActionId, Bytes, Extract, GoneOffer, Micros, Millis, PeerId, Record, Request, limits::MAX_GONE,
};
use std::ops::RangeInclusive;
use std::sync::Arc;

/// A record is kept for between one and two of these.
const GENERATION: Micros = 4_000_000;
/// A generation ends early at this many offers, or about this many bytes.
const MAX_OFFERS: usize = 100_000;
const MAX_BYTES: usize = 8 << 20;
/// A signed header, and each handover in it.
const HEADER_BYTES: usize = 500;

/// Records, each by its source and index.
pub type Proofs = Vec<(Arc<Source>, u32)>;

/// The `Gone` records of one commit.
struct Tombstone {
    source: Arc<Source>,
    /// The peer that passed them on, if they are another group's.
    from: Option<PeerId>,
    is_forged: bool,
}

#[derive(Default)]
struct Generation {
    tombstones: Vec<Tombstone>,
    offers: usize,
    bytes: usize,
    /// Each offer with its tombstone and record. It covers the first `indexed` tombstones, and
    /// catches up only when a claim is looked up.
    index: Map<ActionId, (GoneOffer, u32, u32)>,
    indexed: usize,
}

#[derive(Default)]
pub struct Tombstones {
    generations: Generations<Generation>,
}

impl Tombstone {
    fn extract(&self) -> &Extract {
        let Source::Part(extract, _) = &*self.source else {
            unreachable!("a tombstone is cut out")
        };
        extract
    }
}

/// The records at `indices` alone.
fn only(source: &Arc<Source>, indices: &[u32]) -> Option<Arc<Source>> {
    if matches!(&**source, Source::Part(extract, _) if extract.records.len() == indices.len()) {
        return Some(source.clone());
    }
    let mut extract = source.cut(indices)?;
    // A slice would keep its whole commit in memory.
    extract.records.iter_mut().for_each(|(_, bytes)| *bytes = Bytes::copy_from_slice(bytes));
    Some(Source::part(extract))
}

impl Tombstones {
    /// Keeps the `Gone` records among `records`, which are all in `source` and need not have been
    /// verified. Gives the number of their offers.
    pub fn keep<'a>(
        &mut self,
        now: Micros,
        from: Option<PeerId>,
        source: &Arc<Source>,
        records: impl Iterator<Item = (u32, &'a Record)>,
    ) -> usize {
        let mut offers = 0;
        let listed = records.filter_map(|(index, record)| match record {
            Record::Gone(gone) if gone.len() <= MAX_GONE => {
                offers += gone.len();
                Some(index)
            }
            _ => None,
        });
        let indices: Vec<_> = listed.collect();
        let Some(source) = (offers > 0).then(|| only(source, &indices)).flatten() else { return 0 };
        let is_full = |newer: &Generation| newer.offers >= MAX_OFFERS || newer.bytes >= MAX_BYTES;
        let newer = self.generations.at(now, GENERATION, is_full);
        newer.offers += offers;
        let tombstone = Tombstone { source, from, is_forged: false };
        let Extract { header, records, proof } = tombstone.extract();
        newer.bytes += HEADER_BYTES * (1 + header.lineage.len()) + size_of_val(&proof[..]);
        newer.bytes += records.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
        newer.tombstones.push(tombstone);
        offers
    }

    /// All that is kept of `groups`, oldest first.
    pub fn of(&self, groups: RangeInclusive<u16>) -> impl Iterator<Item = (&Arc<Source>, u32)> {
        let tombstones =
            self.generations.iter().rev().flat_map(|generation| &generation.tombstones);
        tombstones
            .filter(move |tombstone| groups.contains(&tombstone.source.header().group.0))
            .flat_map(|tombstone| {
                tombstone
                    .extract()
                    .records
                    .iter()
                    .map(move |(index, _)| (&tombstone.source, *index))
            })
    }

    /// The proof that no action of `request` has filled or can, if this is its admit-by time.
    /// `passes` judges each extract that came from another peer.
    pub fn prove_stale(
        &mut self,
        request: &Request,
        admit_by: Millis,
        mut passes: impl FnMut(PeerId, &Extract) -> bool,
    ) -> Option<Proofs> {
        let mut prove = |offer: &ActionId| {
            self.generations.iter_mut().find_map(|generation| {
                generation.catch_up();
                let found = generation.index.get(offer);
                let &(_, tombstone, record) = found.filter(|(gone, ..)| gone.excludes(admit_by))?;
                let tombstone = &mut generation.tombstones[tombstone as usize];
                tombstone.is_forged = tombstone.is_forged
                    || tombstone.from.is_some_and(|from| !passes(from, tombstone.extract()));
                (!tombstone.is_forged).then(|| (tombstone.source.clone(), record))
            })
        };
        let each = request.actions.iter().map(|(_, action)| action.doomed_by(&mut prove));
        Some(request.only_names_offers().then(|| each.collect::<Option<Vec<_>>>())??.concat())
    }
}

impl Generation {
    fn catch_up(&mut self) {
        for (number, tombstone) in (self.indexed as u32..).zip(&self.tombstones[self.indexed..]) {
            for (at, record) in tombstone.extract().decoded() {
                let entry = |gone: &GoneOffer| (gone.offer, (*gone, number, at.index));
                self.index.extend(record.gone_offers(at.group).map(entry));
            }
        }
        self.indexed = self.tombstones.len();
    }
}
