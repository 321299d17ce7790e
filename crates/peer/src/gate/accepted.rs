//! The passes by which a member has let reads in, so that it can judge them again by their answers.

use crate::Map;
use crate::broker::private::{KEPT_FOR, MAX_KEPT};
use crate::routing::watches::of_private_read;
use harbourline_flow::Generations;
use harbourline_types::{ActionId, Micros, Pass, PeerId, Query, Read};

/// Readers at several brokers may have given one question the same id.
type Passes = Vec<(PeerId, Option<Pass>)>;

#[derive(Default)]
pub struct Accepted(Generations<Map<ActionId, Passes>>);

impl Accepted {
    pub fn keep(&mut self, now: Micros, read: &Read, broker: PeerId, pass: Option<Pass>) {
        let name = of_private_read(&read.id, &read.query);
        let mut passes = self.0.iter_mut().find_map(|kept| kept.remove(&name)).unwrap_or_default();
        passes.retain(|(other, _)| *other != broker);
        passes.push((broker, pass));
        self.0.at(now, KEPT_FOR, |newer| newer.len() >= MAX_KEPT).insert(name, passes);
    }

    /// Each pass that the answer would go to. One that has been forgotten counts as none.
    pub fn of(&self, id: &ActionId, query: &Query) -> impl Iterator<Item = Option<&Pass>> {
        let name = of_private_read(id, query);
        let passes = self.0.iter().find_map(|kept| kept.get(&name));
        let known = passes.into_iter().flatten().map(|(_, pass)| pass.as_ref());
        known.chain(passes.is_none().then_some(None))
    }
}
