//! No fill commits that may have gone past the lots of one that has failed (F9).
//!
//! A fill's home has the last word on it, and hears of the market's earlier fills first. So when one of those fails,
//! it gives up all of its own in that market on which it has no stance. With no failure that costs nothing.
//!
//! A keeper is not the home of a claim, or of most sweeps. So where those may have passed an open fill, they *follow*
//! it: the keeper holds back its Ready until that has settled.

use super::Protocol;
use crate::{Event, fill::Fill, pledges::Pledges, world::World};
use harbourline_types::{FillId, GroupId, MarketId};

const FIRST: FillId = FillId { home: GroupId(0), sequence: 0 };

/// The market of a fill that has just failed, if others may have gone past its lots. What a sender opens after its
/// GiveUp finds them back in the book, but a keeper may have picked until the end. No order passes a sweep's lots.
pub fn note_failure(world: &mut impl World, fill: &Fill, gives_up: bool) -> Option<MarketId> {
    let (me, Pledges { fill: id, open, .. }) = (world.me(), &fill.pledges);
    let market = open.legs[0].limit.market;
    if open.kind.sweep().is_some() {
        return None;
    } else if gives_up {
        world.emit(Event::GaveUp(*id));
        return Some(market);
    }
    let has_failed = if id.home == me { fill.is_short() } else { fill.has_failed(me) };
    (has_failed && world.genesis().market(market)?.base == me).then_some(market)
}

impl Protocol {
    pub fn note_no_picks(&mut self, id: FillId) {
        self.fills.get_mut(&id).into_iter().for_each(|entry| entry.has_no_picks = true);
    }

    /// Has `later` follow `earlier`, if that is still open. Both have picks in `market`.
    pub fn follow(&mut self, market: MarketId, earlier: FillId, later: FillId) {
        if self.fills.contains_key(&earlier)
            && let Some(entry) = self.fills.get_mut(&later)
            && self.followers.entry(market).or_default().insert((earlier, later))
        {
            entry.follows += 1;
        }
    }

    /// A fill in `market` is over, and any that had to fail with it have done so.
    pub fn lead_on(&mut self, world: &mut impl World, market: MarketId, earlier: FillId) {
        while let Some(all) = self.followers.get_mut(&market)
            && let Some(&pair) = all.range((earlier, FIRST)..).next().filter(|it| it.0 == earlier)
        {
            all.remove(&pair);
            self.fills.entry(pair.1).and_modify(|entry| entry.follows -= 1);
            self.update(world, pair.1, |_, _| ());
        }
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
        let followers = self.followers.remove(&market).into_iter().flatten().map(|(_, id)| id);
        for id in Vec::from_iter(later.map(|(id, _)| *id).chain(followers)) {
            self.update(world, id, |fill, _| fill.pass_deadline());
        }
    }
}
