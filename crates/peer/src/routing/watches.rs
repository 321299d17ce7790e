//! Who waits for the answer to which action. A member, a gateway and a broker each keep this
//! table, so an answer goes back the way that its request came.

use crate::Map;
use crate::outbox::Asker;
use harbourline_types::{ActionId, Micros, Millis};
use smallvec::SmallVec;

/// A watch lasts between one and two of these. That outlasts a fill that goes to its panel, and a
/// client that waits longer asks again.
const GENERATION: Micros = 6_000_000;
/// Askers remembered for one action. The first half stay, so a stranger who learns its id from
/// the receipt cannot push its owner out. Of the rest, the earliest makes way.
const MAX_ASKERS: usize = 8;
/// A generation ends early at this size.
const MAX_WATCHES: usize = 400_000;

pub type Askers = SmallVec<[Asker; 1]>;

/// Watches are split by admit-by time, in spans of this many milliseconds. Most are answered soon
/// after they are added, so those in use meet in a few small tables that stay in cache.
const SPAN: Millis = 128;
const SHARDS: usize = 64;

type Generation = [Map<ActionId, Askers>; SHARDS];

/// Two generations, the newer first, so that forgetting costs nothing for each watch.
pub struct Watches {
    generations: [Box<Generation>; 2],
    /// When the newer began, and the watches in it.
    started: Micros,
    held: usize,
}

fn shard(id: &ActionId) -> usize {
    (id.admit_by / SPAN) as usize % SHARDS
}

impl Default for Watches {
    fn default() -> Watches {
        let generation = |_| Box::new(std::array::from_fn(|_| Map::default()));
        Watches { generations: std::array::from_fn(generation), started: 0, held: 0 }
    }
}

impl Watches {
    pub fn add(&mut self, now: Micros, id: ActionId, asker: Asker) {
        if now >= self.started + GENERATION || self.held >= MAX_WATCHES {
            self.generations.swap(0, 1);
            self.generations[0].fill_with(Map::default);
            (self.started, self.held) = (now, 0);
        }
        let [newer, older] = self.generations.each_mut().map(|shards| &mut shards[shard(&id)]);
        let askers = newer.entry(id).or_insert_with(|| {
            self.held += 1;
            older.remove(&id).unwrap_or_default()
        });
        if !askers.contains(&asker) {
            if askers.len() == MAX_ASKERS {
                askers.remove(MAX_ASKERS / 2);
            }
            askers.push(asker);
        }
    }

    pub fn askers(&self, id: &ActionId) -> Option<&Askers> {
        self.generations.iter().find_map(|generation| generation[shard(id)].get(id))
    }

    pub fn remove(&mut self, id: &ActionId) -> Option<Askers> {
        let [newer, older] = self.generations.each_mut().map(|shards| &mut shards[shard(id)]);
        newer.remove(id).inspect(|_| self.held -= 1).or_else(|| older.remove(id))
    }
}
