//! What this group holds for each fill, and the claims on its offers (C, M).

mod allowance;
mod border;
pub mod coming;
mod harm;
pub mod hold;
mod kept;
mod leftovers;
pub mod line;
mod matching;
mod notes;
mod own_offers;
mod pairing;
pub mod places;
mod plan;
mod queue;
mod reserving;
mod rings;
mod rival_sweeps;
mod seniority;
pub mod serving;
mod sharing;
pub mod shelter;
mod signers;
mod sizes;
mod ties;
pub mod yielding;

use crate::accounts::Accounts;
use crate::actions::Actions;
use crate::book::offer::{Offer, Slot};
use crate::book::offers::Offers;
use crate::claims::allowance::ClaimWork;
use crate::claims::coming::Coming;
use crate::claims::hold::Hold;
use crate::claims::line::Lines;
use crate::claims::shelter::Shelter;
use crate::claims::yielding::{Bearing, OwnClaim};
use crate::context::Context;
use crate::feeds::Feeds;
use crate::feeds::tops::Tops;
use crate::purges::Purges;
use crate::steps::step;
use crate::sweeps::rivals::Rivals;
use crate::tables::{Key, Mark};
use harbourline_types::{
    FillId, FillKind, Filled, GroupId, Limit, Lots, MarketId, Note, Open, Output, Party, limits,
};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    holds: BTreeMap<FillId, Box<Hold>>,
    pub lines: Lines,
    /// The claims that this group pays for, by market and in the order in which they were sent.
    own: BTreeMap<(MarketId, FillId), OwnClaim>,
    /// Those of them that later claims may have to wait for (M7).
    barriers: BTreeSet<(MarketId, FillId)>,
    wanted: BTreeMap<MarketId, Wanted>,
    borders: BTreeMap<MarketId, border::Border>,
    /// The other groups' claims for which their homes have said that they wait (M7).
    awaited: BTreeSet<(MarketId, FillId)>,
    /// This group's claims of which the other has said that they wait for ties (C7).
    behind_ties: BTreeSet<(MarketId, FillId)>,
    /// The replacements that wait to be placed, by market and the rank of their price.
    coming: BTreeMap<(MarketId, u64, Key), Coming>,
    shelters: BTreeMap<MarketId, Shelter>,
    places: places::OwnPlaces,
    #[serde(skip)]
    work: ClaimWork,
    /// Queued claims that may now have an answer.
    #[serde(skip)]
    woken: VecDeque<FillId>,
}

/// This group's open claims in one market, and their lots.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
struct Wanted {
    claims: u32,
    matches: u32,
    all: u128,
    /// Those of gtcs that claim again, since they have missed another (M9).
    again: u128,
}

/// The claims at work. They may reserve offers, but can move no funds and end no action.
pub struct Desk<'a> {
    pub cx: &'a mut Context,
    pub claims: &'a mut Claims,
    pub rivals: &'a mut Rivals,
    pub offers: &'a mut Offers,
    pub tops: &'a mut Tops,
    pub feeds: &'a mut Feeds,
    pub accounts: &'a Accounts,
    pub actions: &'a Actions,
    pub purges: &'a Purges,
}

impl Claims {
    pub fn holds(&self) -> &BTreeMap<FillId, Box<Hold>> {
        step();
        &self.holds
    }

    pub fn begin_commit(&mut self) {
        self.work = ClaimWork::default();
    }

    pub fn wake(&mut self, fill: Option<&FillId>) {
        self.woken.extend(fill);
    }

    pub fn next_woken(&mut self) -> Option<FillId> {
        self.woken.pop_front()
    }

    /// Notes that this group has locked funds for `fill`.
    pub fn hold_funds(&mut self, cx: &Context, fill: FillId, open: Arc<Open>, out: &Output) {
        self.hold(fill, open).locked = true;
        self.note_own(cx, fill, Bearing::default(), out);
    }

    fn note_own(&mut self, cx: &Context, fill: FillId, bearing: Bearing, out: &Output) {
        let open = self.holds[&fill].open.clone();
        let limits = open.legs.iter().map(|leg| leg.limit);
        for limit in limits.filter(|limit| cx.payer_of(limit) == cx.group) {
            let (none, since, leg) = (Limit { lots: 0, ..limit }, Mark::next(out), &open.legs[0]);
            let is_new = fill.home == cx.group && leg.escrowed_at == cx.now;
            let place = self.place_of(limit.market, leg.claimant.order).map(|place| place.since);
            let admitted = place.unwrap_or(if is_new { since } else { Mark::FIRST });
            let new = OwnClaim { limit: none, since, admitted, bearing };
            let own = self.own.entry((limit.market, fill)).or_insert(new);
            let lots = limit.lots.min(Lots::MAX - own.limit.lots);
            let wanted = self.wanted.entry(limit.market).or_default();
            wanted.claims += u32::from(own.limit.lots == 0);
            wanted.matches += u32::from(own.limit.lots == 0 && open.kind == FillKind::Match);
            own.limit.lots += lots;
            wanted.all += u128::from(lots);
            wanted.again += u128::from(if bearing.misses > 0 { lots } else { 0 });
            self.barriers.extend(bearing.wait.map(|_| (limit.market, fill)));
        }
    }

    fn wanted(&self, market: MarketId) -> Wanted {
        self.wanted.get(&market).copied().unwrap_or_default()
    }

    /// Whether a claim of either half may stand in a line of `market`.
    fn has_any_waiting(&self, market: MarketId) -> bool {
        self.lines.get(market).is_some() || self.wanted(market).claims > 0
    }

    /// The claim of `fill` in `market`, if this group pays for it.
    pub fn own(&self, market: MarketId, fill: FillId) -> Option<OwnClaim> {
        self.own.get(&(market, fill)).copied()
    }

    fn own_in(&self, market: MarketId) -> impl Iterator<Item = (FillId, &OwnClaim)> {
        let all = self.own.range((market, FillId::FIRST)..);
        all.take_while(move |((it, _), _)| *it == market).map(|((_, fill), own)| (*fill, own))
    }

    /// Holds a fill from an earlier format, in which this group has pledged all that it owes (V4).
    pub fn carry(&mut self, fill: FillId, open: Arc<Open>, own: Vec<Key>, noted: Note) {
        let hold = self.hold(fill, open);
        (hold.locked, hold.own, hold.noted) = (true, own, noted);
    }

    /// Lets go of a fill that is over.
    pub fn end(&mut self, fill: FillId) -> Option<Box<Hold>> {
        let hold = self.holds.remove(&fill)?;
        assert!(hold.reserved.is_empty(), "each pair is settled or released before the end");
        for at in hold.open.legs.iter().map(|leg| (leg.limit.market, fill)) {
            if let Some((own, wanted)) = self.own.remove(&at).zip(self.wanted.get_mut(&at.0)) {
                wanted.claims -= 1;
                wanted.matches -= u32::from(hold.open.kind == FillKind::Match);
                wanted.all -= u128::from(own.limit.lots);
                wanted.again -= u128::from(if own.bearing.misses > 0 { own.limit.lots } else { 0 });
                self.barriers.remove(&at);
            }
            self.awaited.remove(&at);
            self.behind_ties.remove(&at);
        }
        Some(hold)
    }
}

impl Desk<'_> {
    fn party(&self, slot: Slot) -> Party {
        self.offers.party(slot, self.accounts)
    }

    fn is_live(&self, offer: &Offer) -> bool {
        self.purges.is_live(self.cx, self.accounts, offer)
    }

    /// Frees what a fill held for the legs shared `with` one group, which are about to settle.
    pub fn settle(&mut self, with: GroupId, filled: &Filled) {
        let fill = filled.terms.fill;
        self.unreserve(fill, with);
        self.untie(fill, with, false);
        self.use_up_sizes(filled);
        let hold = self.claims.hold_mut(fill);
        hold.brimming = filled.terms.trades.len() >= limits::MAX_TRADES || hold.noted.more;
    }
}
