//! The last few seconds of certified `Gone` records, and which groups' are worth following (M5).

use crate::Map;
use crate::shelf::Source;
use harbourline_types::{
    ActionId, Bytes, Extract, GoneOffer, GroupId, Micros, Millis, Record, Request, Verifier, codec,
    limits::MAX_GONE,
};
use std::collections::BTreeMap;
use std::sync::Arc;

const SECOND: Micros = 1_000_000;
/// A record is kept for between one and two of these.
const GENERATION: Micros = 4 * SECOND;
/// A generation ends early at this many offers, or this many bytes.
const MAX_OFFERS: usize = 100_000;
const MAX_BYTES: usize = 8 << 20;

/// Following is paid for by the claims that it could spare, in credit of one for each offer heard
/// of. A claim that goes to the ledgers costs about as much CPU as hearing of this many.
const CLAIM_EARNS: i64 = 2_000;
/// What a second costs, for the renewals and frames.
const SECOND_COSTS: i64 = 500;
/// Following starts at this credit, so a claim now and then starts nothing.
const TO_START: i64 = 2 * CLAIM_EARNS + 1;
const MOST_CREDIT: i64 = 20 * SECOND_COSTS;

/// Verified records, each by its source and index.
pub type Proofs = Vec<(Arc<Source>, u32)>;

/// The `Gone` records of one commit.
struct Grave {
    extract: Extract,
    source: Arc<Source>,
    /// Unknown until it is first needed, since most never are.
    is_valid: Option<bool>,
}

#[derive(Default)]
struct Generation {
    graves: Vec<Grave>,
    offers: usize,
    bytes: usize,
    /// Each offer with its grave and record. It covers the first `indexed` graves, and catches up
    /// only when a claim is looked up.
    index: Map<ActionId, (GoneOffer, u32, u32)>,
    indexed: usize,
}

#[derive(Default)]
struct Interest {
    credit: i64,
    charged_at: Micros,
    is_following: bool,
}

#[derive(Default)]
pub struct Graveyard {
    /// The newer first.
    generations: [Generation; 2],
    started: Micros,
    interests: BTreeMap<GroupId, Interest>,
}

impl Interest {
    fn spend(&mut self, now: Micros, offers: usize) {
        let time = (now - self.charged_at).min(60 * SECOND) as i64 * SECOND_COSTS / SECOND as i64;
        if time > 0 {
            self.charged_at = now;
        }
        // A debt is run up by what arrives, and time pays it off.
        self.credit -= self.credit.clamp(-time, time) + offers as i64;
        self.is_following &= self.credit > 0;
    }
}

impl Graveyard {
    /// Counts a claim that names offers in `group`; true if the group should now be followed.
    pub fn saw_claim(&mut self, now: Micros, group: GroupId) -> bool {
        let interest = self.interests.entry(group).or_default();
        interest.spend(now, 0);
        interest.credit = (interest.credit + CLAIM_EARNS).min(MOST_CREDIT);
        let starts = !interest.is_following && interest.credit >= TO_START;
        interest.is_following |= starts;
        starts
    }

    /// The groups that are still worth following.
    pub fn followed(&mut self, now: Micros) -> Vec<GroupId> {
        self.interests.values_mut().for_each(|interest| interest.spend(now, 0));
        let followed = self.interests.iter().filter(|(_, interest)| interest.is_following);
        followed.map(|(group, _)| *group).collect()
    }

    pub fn follows(&self, group: GroupId) -> bool {
        self.interests.get(&group).is_some_and(|interest| interest.is_following)
    }

    /// Keeps the `Gone` records among `records`, which are all in `source`. They need not have
    /// been verified.
    pub fn keep<'a>(
        &mut self,
        now: Micros,
        source: &Source,
        records: impl Iterator<Item = (u32, &'a Record)>,
    ) {
        let mut offers = 0;
        let listed = records.filter_map(|(index, record)| match record {
            Record::Gone(gone) if gone.len() <= MAX_GONE => {
                offers += gone.len();
                Some(index)
            }
            _ => None,
        });
        let indices: Vec<_> = listed.collect();
        let Some(mut extract) = (offers > 0).then(|| source.cut(&indices)).flatten() else {
            return;
        };
        // A slice would keep its whole commit or frame in memory.
        extract.records.iter_mut().for_each(|(_, bytes)| *bytes = Bytes::copy_from_slice(bytes));
        let newer = &self.generations[0];
        if now >= self.started + GENERATION
            || newer.offers >= MAX_OFFERS
            || newer.bytes >= MAX_BYTES
        {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
            self.started = now;
        }
        if let Some(interest) = self.interests.get_mut(&extract.header.header.group)
            && interest.is_following
        {
            interest.spend(now, offers);
        }
        let newer = &mut self.generations[0];
        newer.offers += offers;
        newer.bytes += codec::encode(&extract).len();
        newer.graves.push(Grave { source: Source::part(extract.clone()), extract, is_valid: None });
    }

    /// All that is kept of `group`, oldest first, for a new subscriber.
    pub fn of(&self, group: GroupId) -> impl Iterator<Item = (&Arc<Source>, u32)> {
        let graves = self.generations.iter().rev().flat_map(|generation| &generation.graves);
        graves.filter(move |grave| grave.source.header().group == group).flat_map(|grave| {
            grave.extract.records.iter().map(move |(index, _)| (&grave.source, *index))
        })
    }

    /// The proof that no action of `request` has filled or can, if this is its admit-by time.
    pub fn doom(
        &mut self,
        request: &Request,
        admit_by: Millis,
        verifier: &mut Verifier,
    ) -> Option<Proofs> {
        let mut prove = |offer: &ActionId| self.prove(offer, admit_by, verifier);
        let each = request.actions.iter().map(|(_, action)| action.doomed_by(&mut prove));
        Some(each.collect::<Option<Vec<_>>>()?.concat())
    }

    fn prove(
        &mut self,
        offer: &ActionId,
        admit_by: Millis,
        verifier: &mut Verifier,
    ) -> Option<(Arc<Source>, u32)> {
        self.generations.iter_mut().find_map(|generation| {
            generation.catch_up();
            let &(gone, grave, record) = generation.index.get(offer)?;
            let Grave { extract, source, is_valid } = &mut generation.graves[grave as usize];
            let holds = gone.excludes(admit_by)
                && *is_valid.get_or_insert_with(|| verifier.all_valid([&*extract]));
            holds.then(|| (source.clone(), record))
        })
    }
}

impl Generation {
    fn catch_up(&mut self) {
        for (number, grave) in (self.indexed as u32..).zip(&self.graves[self.indexed..]) {
            for (at, record) in grave.extract.decoded() {
                let entry = |gone: &GoneOffer| (gone.offer, (*gone, number, at.index));
                self.index.extend(record.gone_offers(at.group).map(entry));
            }
        }
        self.indexed = self.graves.len();
    }
}
