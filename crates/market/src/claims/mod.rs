//! What this group holds for each fill, and the claims on its offers (C, M).

mod allowance;
pub mod coming;
mod fitting;
mod harm;
pub mod hold;
mod leftovers;
pub mod line;
mod matching;
mod notes;
mod own_offers;
pub mod places;
mod plan;
mod queue;
mod reserving;
mod rival_sweeps;
mod rivals;
pub mod serving;
mod sharing;
pub mod shelter;
mod sizes;
mod yielding;

use crate::accounts::Accounts;
use crate::actions::Actions;
use crate::book::offer::{Offer, Slot};
use crate::book::offers::Offers;
use crate::claims::allowance::ClaimWork;
use crate::claims::coming::Coming;
use crate::claims::hold::Hold;
use crate::claims::line::Lines;
use crate::claims::rivals::Rivals;
use crate::claims::shelter::Shelter;
use crate::claims::yielding::OwnClaim;
use crate::context::Context;
use crate::feeds::Feeds;
use crate::feeds::tops::Tops;
use crate::purges::Purges;
use crate::tables::Key;
use crate::takers::Takers;
use harbourline_types::{FillId, Filled, GroupId, MarketId, Note, Open, Party, limits};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Claims {
    holds: BTreeMap<FillId, Box<Hold>>,
    pub lines: Lines,
    /// This group's own claims but for sweeps, by market and in the order in which they were sent.
    own: BTreeMap<(MarketId, FillId), OwnClaim>,
    /// The replacements that wait to be placed, by market and the rank of their price.
    coming: BTreeMap<(MarketId, u64, Key), Coming>,
    shelters: BTreeMap<MarketId, Shelter>,
    rivals: Rivals,
    places: places::OwnPlaces,
    #[serde(skip)]
    work: ClaimWork,
    /// Queued claims that may now have an answer.
    #[serde(skip)]
    woken: VecDeque<FillId>,
}

/// The claims at work. They may reserve offers, but can move no funds and end no action.
pub struct Desk<'a> {
    pub cx: &'a mut Context,
    pub claims: &'a mut Claims,
    pub offers: &'a mut Offers,
    pub tops: &'a mut Tops,
    pub feeds: &'a mut Feeds,
    pub accounts: &'a Accounts,
    pub actions: &'a Actions,
    pub takers: &'a Takers,
    pub purges: &'a Purges,
}

impl Claims {
    pub fn holds(&self) -> &BTreeMap<FillId, Box<Hold>> {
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
    pub fn hold_funds(&mut self, fill: FillId, open: Arc<Open>) {
        self.hold(fill, open).locked = true;
        self.note_own(fill, false);
    }

    fn note_own(&mut self, fill: FillId, is_of_offers: bool) {
        let own = OwnClaim::of(&self.holds[&fill], is_of_offers);
        self.own.extend(own.map(|own| ((own.limit.market, fill), own)));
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
        self.own.remove(&(hold.first_leg().limit.market, fill));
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
