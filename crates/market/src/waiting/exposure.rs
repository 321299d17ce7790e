//! Finds the undecided fills that may change a balance, an order or a book (S1).

use crate::context::Context;
use crate::exchange::Exchange;
use crate::money;
use crate::offers::{Offer, Slot};
use crate::sweeps::Sweep;
use crate::tables::Lookup;
use harbourline_commit::Undecided;
use harbourline_types::book::Age;
use harbourline_types::{
    Account, ActionId, Atoms, Fee, FillId, Height, Limit, MarketId, Millis, Open, Party, Side,
};
use std::collections::BTreeSet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Subject {
    Balance(Account),
    /// A fill will pay whoever holds the offers that it gets, and this group has yet to hear who.
    AnyBalance,
    /// The escrow of an account's sweeps and takes, which it may have been told is free.
    Stakes(Account),
    Orders(Account),
    Order(ActionId),
    Book(MarketId),
    AnyTrade,
}

/// The undecided fills that may change some subjects.
#[derive(Clone, Copy, Debug, Default)]
pub struct Exposure {
    /// Of those that are not yet in doubt, the one that this group pledged for first.
    pub oldest: Option<(Height, FillId)>,
    pub is_in_doubt: bool,
    /// No less than they could add to a free balance.
    pub most: Atoms,
    /// The commit that escrowed the oldest of the [`Subject::Stakes`].
    pub staked_at: Option<Height>,
    /// The height in `oldest`, of only those fills in which this group has pledged all.
    pub pledged_at: Option<Height>,
    /// The oldest of those stakes that is a sweep of this home, and needs other groups' funds too.
    pub eldest: Option<Age>,
}

impl Exposure {
    fn to(fill: &Undecided, now: Millis) -> Exposure {
        match fill.doubt_at <= now {
            true => Exposure { is_in_doubt: true, ..Exposure::default() },
            false => Exposure {
                oldest: Some((fill.pledged_at, fill.fill)),
                pledged_at: Some(fill.pledged_at),
                ..Exposure::default()
            },
        }
    }

    pub fn add(&mut self, other: &Exposure) {
        self.oldest = self.oldest.into_iter().chain(other.oldest).min();
        self.most = self.most.saturating_add(other.most);
        self.is_in_doubt |= other.is_in_doubt;
        self.staked_at = self.staked_at.into_iter().chain(other.staked_at).min();
        self.pledged_at = self.pledged_at.into_iter().chain(other.pledged_at).min();
        self.eldest = self.eldest.into_iter().chain(other.eldest).min();
    }

    /// A fill that may have had its certificate before the commit at `height`, and may soon end.
    pub fn awaited_by(&self, height: Height) -> Option<FillId> {
        self.oldest.filter(|(pledged_at, _)| *pledged_at < height).map(|(_, fill)| fill)
    }
}

pub type Exposures = Lookup<Subject, Exposure>;

/// The undecided fills that may change each subject, each with the commit in which it was pledged,
/// or 0 if it is in doubt.
pub type Undecideds = Lookup<Subject, Vec<(Height, FillId)>>;

/// A broker may refuse a sweep before this group does (M5), and so may a sweep's home.
pub fn note_stake(cx: &Context, all: &mut Exposures, sweep: &Sweep) {
    if !sweep.answered {
        let (most, staked_at) = (sweep.escrow(cx), Some(sweep.receipt.height()));
        let (legs, order) = (&sweep.open.legs, sweep.party().order);
        let is_shared = legs.iter().any(|leg| cx.payer_of(&leg.limit) != cx.group);
        let eldest = (order.group == cx.group && is_shared).then_some((legs[0].escrowed_at, order));
        let stake = Exposure { most, staked_at, eldest, ..Exposure::default() };
        all.enter(Subject::Stakes(sweep.party().owner)).add(&stake);
    }
}

/// The same for a take of `owner` in the table of offers.
pub fn note_take(cx: &Context, all: &mut Exposures, (owner, take): (&Account, &Offer)) {
    let (most, staked_at) = (take.escrow(&cx.genesis), Some(take.receipt.height()));
    all.enter(Subject::Stakes(*owner)).add(&Exposure { most, staked_at, ..Exposure::default() });
}

impl Exchange {
    /// The undecided fills that may change any of `subjects`.
    pub(crate) fn exposure(&mut self, subjects: impl IntoIterator<Item = Subject>) -> Exposure {
        let mut sum = Exposure::default();
        for subject in subjects {
            if let Subject::Order(order) = subject
                && let Some(found) = self.exposure_of_order(&order)
            {
                sum.add(&found);
                continue;
            }
            let all = self.exposures.take().unwrap_or_else(|| self.exposures());
            all.get(&subject).into_iter().for_each(|found| sum.add(found));
            self.exposures = Some(all);
        }
        sum
    }

    /// Clients ask for fates when a group is late, so that must not cost a look at every open fill.
    /// `None` if many hold this order.
    fn exposure_of_order(&self, order: &ActionId) -> Option<Exposure> {
        const FEW: usize = 8;
        let activity = self.offers.slot_of(order).map(|slot| self.offers[slot].activity());
        let holders = activity.into_iter().flat_map(|it| &it.holders);
        let sweep = self.sweeps.staked.get(order).filter(|sweep| !sweep.answered);
        let mut fills = holders.copied().chain(sweep.and_then(|sweep| sweep.fill));
        let mut sum = Exposure::default();
        for fill in fills.by_ref().take(FEW).filter_map(|it| self.cx.engine.undecided_fill(it)) {
            sum.add(&Exposure::to(&fill, self.cx.now));
        }
        fills.next().is_none().then_some(sum)
    }

    pub(crate) fn exposure_of_balance(&mut self, account: &Account) -> Exposure {
        self.exposure([Subject::Balance(*account), Subject::Stakes(*account), Subject::AnyBalance])
    }

    fn exposures(&self) -> Exposures {
        let (mut all, mut in_doubt) = (Exposures::default(), BTreeSet::new());
        for fill in self.cx.engine.undecided() {
            in_doubt.extend((fill.doubt_at <= self.cx.now).then_some(fill.fill));
            let mut one = Exposure::to(&fill, self.cx.now);
            self.note_subjects(&fill, &mut |subject, most| {
                one.most = most;
                all.enter(subject).add(&one);
            });
        }
        for take in self.trading.arrivals.takes().map(|slot| &self.offers[slot]) {
            if !take.activity().holders.iter().any(|fill| in_doubt.contains(fill)) {
                note_take(&self.cx, &mut all, (self.accounts.key(take.owner), take));
            }
        }
        for (_, sweep) in self.sweeps.staked.iter() {
            if sweep.fill.is_none_or(|fill| !in_doubt.contains(&fill)) {
                note_stake(&self.cx, &mut all, sweep);
            }
        }
        for (owner, entry) in self.unpledged_sweeps() {
            all.enter(Subject::Balance(owner))
                .add(&Exposure { oldest: Some(entry), ..Exposure::default() });
        }
        all
    }

    /// The sweeps that hold funds here for a first attempt in which this group has yet to pledge all.
    /// None has a certificate, but its owner may have had its refusal.
    fn unpledged_sweeps(&self) -> impl Iterator<Item = (Account, (Height, FillId))> {
        self.sweeps.staked.iter().filter_map(|(_, it)| {
            let fill =
                it.fill.filter(|fill| it.attempts <= 1 && !self.cx.engine.has_pledged(*fill))?;
            Some((it.party().owner, (it.receipt.height(), fill)))
        })
    }

    /// Every undecided fill by subject, for answers that must name those that they leave out.
    pub(crate) fn undecideds(&self) -> Undecideds {
        let mut all = Undecideds::default();
        for fill in self.cx.engine.undecided() {
            let entry = (if fill.doubt_at <= self.cx.now { 0 } else { fill.pledged_at }, fill.fill);
            self.note_subjects(&fill, &mut |subject, _| {
                let fills: &mut Vec<_> = all.enter(subject);
                fills.extend((fills.last() != Some(&entry)).then_some(entry));
            });
        }
        for (owner, entry) in self.unpledged_sweeps() {
            all.enter(Subject::Balance(owner)).push(entry);
        }
        all
    }

    /// Calls `note` with all that the fill may change, and with the most that it could add to a balance.
    fn note_subjects(&self, fill: &Undecided, note: &mut impl FnMut(Subject, Atoms)) {
        if let Some(hold) = self.trading.holds.get(fill.fill) {
            let offers = hold.reserved.iter().map(|reserved| reserved.slot);
            self.note_escrow(fill, (&hold.open, offers), note);
            self.note_payees(fill, &hold.open, note);
        }
    }

    /// The orders that the fill holds or will end. Their escrow may come back, or go in part as a fee.
    fn note_escrow(
        &self,
        fill: &Undecided,
        (open, offers): (&Open, impl Iterator<Item = Slot> + Clone),
        note: &mut impl FnMut(Subject, Atoms),
    ) {
        note(Subject::AnyTrade, 0);
        let mut note_funds = |owner: Account, fee: Option<Fee>, escrow| {
            note(Subject::Balance(owner), escrow);
            fee.into_iter().for_each(|fee| note(Subject::Balance(fee.to), escrow));
        };
        for slot in offers.clone() {
            let offer = &self.offers[slot];
            let (limit, fee) = (offer.limit(offer.remaining()), offer.activity().fee);
            let escrow = money::escrow(&self.cx.genesis, &limit, fee.as_ref());
            note_funds(*self.accounts.key(offer.owner), fee, escrow + offer.activity().bond);
        }
        let claimant = open.legs[0].claimant;
        let sweep = self.sweeps.staked.get(&claimant.order);
        if let Some(sweep) = sweep.filter(|sweep| sweep.fill == Some(fill.fill)) {
            let escrow = self.cx.stake_of(&sweep.open.legs, &sweep.staked, &sweep.fee);
            note_funds(claimant.owner, sweep.fee, escrow.unwrap_or(Atoms::MAX));
            if !sweep.answered {
                note(Subject::Order(claimant.order), 0);
            }
        }
        for slot in offers {
            let Party { order, owner } = self.party(slot);
            note(Subject::Order(order), 0);
            if !self.offers[slot].flags.never_rests() {
                note(Subject::Orders(owner), 0);
                note(Subject::Book(self.offers[slot].market), 0);
            }
        }
    }

    /// Whom the fill may pay here: the claimants of our offers, and the makers of those we claim.
    fn note_payees(&self, fill: &Undecided, open: &Open, note: &mut impl FnMut(Subject, Atoms)) {
        let cost = |Limit { market, price, lots, .. }| {
            self.cx.market(market).cost(self.cx.half(market).0, price, lots).unwrap_or(Atoms::MAX)
        };
        for (position, leg) in (0..).zip(&open.legs) {
            let (pays, maker) =
                (self.cx.payer_of(&leg.limit) == self.cx.group, self.cx.maker_of(leg));
            if !pays && maker != self.cx.group {
                continue;
            }
            let granted = fill.granted_by(maker);
            // A book's reading also leads to the market's trades, which its base group lists.
            if self.cx.half(leg.limit.market).0 == Side::Sell {
                note(Subject::Book(leg.limit.market), 0);
            }
            let Some(granted) = granted else {
                note(Subject::AnyBalance, cost(leg.limit));
                continue;
            };
            for trade in granted.iter().filter(|trade| trade.leg == position) {
                let payee = if pays { trade.offer } else { trade.claimant };
                let traded = Limit { price: trade.price, lots: trade.lots, ..leg.limit };
                note(Subject::Balance(payee.owner), cost(traded));
            }
        }
    }
}
