//! No fill commits that may have gone past the lots of one that has failed (F9).
//!
//! A fill's home has the last word on it, and hears of the market's earlier fills first. So when one of those fails,
//! it gives up all of its own in that market on which it has no stance. With no failure that costs nothing.

use super::Protocol;
use crate::{Event, fill::Fill, pledges::Pledges, world::World};
use harbourline_types::{FillId, MarketId};

/// The market of a fill that has just failed, if others may have gone past its lots. What a sender opens after its
/// GiveUp finds them back in the book, but a keeper may have picked until the end. No order passes a sweep's lots.
pub fn note_failure(world: &mut impl World, fill: &Fill, had_given_up: bool) -> Option<MarketId> {
    let (me, Pledges { fill: id, open, .. }) = (world.me(), &fill.pledges);
    let gives_up = id.home == me && !had_given_up && fill.has_given_up();
    if !gives_up && !fill.has_failed(me) || open.kind.sweep().is_some() {
        return None;
    }
    gives_up.then(|| world.emit(Event::GaveUp(*id)));
    let market = open.legs[0].limit.market;
    (gives_up || world.genesis().market(market)?.base == me).then_some(market)
}

impl Protocol {
    pub fn note_no_picks(&mut self, id: FillId) {
        self.fills.get_mut(&id).into_iter().for_each(|entry| entry.has_no_picks = true);
    }

    pub fn give_up_later(&mut self, world: &mut impl World, market: MarketId) {
        let (home, last) = (world.me(), self.last_opened(world.me()));
        let through = self.given_up_through.insert(market, last).unwrap_or(0);
        let since = self.fills.range(FillId { home, sequence: through + 1 }..);
        let own = since.take_while(|(id, _)| id.home == home);
        let later = own.filter(|(_, entry)| {
            let legs = &entry.fill.pledges.open.legs;
            entry.fill.without_stance_since().is_some()
                && legs.iter().any(|leg| leg.limit.market == market)
        });
        for id in Vec::from_iter(later.map(|(id, _)| *id)) {
            self.update(world, id, |fill, _| fill.pass_deadline());
        }
    }
}
