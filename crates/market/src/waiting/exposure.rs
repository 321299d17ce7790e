//! Finds the undecided fills that may change a balance, an order or a book (S1).

use crate::money;
use crate::state::{Exchange, Exposure, Exposures, Hold, Subject, Undecideds};
use harbourline_commit::Undecided;
use harbourline_types::{Account, Atoms, Fee, Limit, Party, Side};

impl Exchange {
    /// The undecided fills that may change any of `subjects`.
    pub(super) fn exposure(&mut self, subjects: impl IntoIterator<Item = Subject>) -> Exposure {
        let all = self.scratch.exposures.take().unwrap_or_else(|| self.exposures());
        let mut sum = Exposure::default();
        subjects.into_iter().filter_map(|subject| all.get(&subject)).for_each(|one| sum.add(one));
        self.scratch.exposures = Some(all);
        sum
    }

    pub(super) fn exposure_of_balance(&mut self, account: &Account) -> Exposure {
        self.exposure([Subject::Balance(*account), Subject::AnyBalance])
    }

    fn exposures(&self) -> Exposures {
        let mut all = Exposures::default();
        for fill in self.engine.undecided() {
            let Some(hold) = self.core.holds.get(&fill.fill) else { continue };
            let mut one = match fill.doubt_at <= self.core.now {
                true => Exposure { is_in_doubt: true, ..Exposure::default() },
                false => {
                    Exposure { oldest: Some((fill.pledged_at, fill.fill)), ..Exposure::default() }
                }
            };
            let mut note = |subject, most| {
                one.most = most;
                all.entry(subject).or_default().add(&one);
            };
            self.note_escrow(&fill, hold, &mut note);
            self.note_payees(&fill, hold, &mut note);
        }
        all
    }

    /// Every undecided fill by subject, for answers that must name those that they leave out.
    pub(super) fn undecideds(&self) -> Undecideds {
        let mut all = Undecideds::default();
        for fill in self.engine.undecided() {
            let Some(hold) = self.core.holds.get(&fill.fill) else { continue };
            let entry =
                (if fill.doubt_at <= self.core.now { 0 } else { fill.pledged_at }, fill.fill);
            let mut note = |subject, _| {
                let fills: &mut Vec<_> = all.entry(subject).or_default();
                fills.extend((fills.last() != Some(&entry)).then_some(entry));
            };
            self.note_escrow(&fill, hold, &mut note);
            self.note_payees(&fill, hold, &mut note);
        }
        all
    }

    /// The orders that the fill holds. Their escrow may come back, or go in part as a fee.
    fn note_escrow(&self, fill: &Undecided, hold: &Hold, note: &mut impl FnMut(Subject, Atoms)) {
        let mut note_funds = |owner: Account, fee: Option<Fee>, escrow| {
            note(Subject::Balance(owner), escrow);
            fee.into_iter().for_each(|fee| note(Subject::Balance(fee.to), escrow));
        };
        for (slot, _) in &hold.reserved {
            let offer = &self.offers[*slot];
            let (limit, fee) = (offer.limit(offer.remaining()), offer.activity().fee);
            let escrow = money::escrow(&self.genesis, &limit, fee.as_ref());
            note_funds(*self.accounts.key(offer.owner), fee, escrow + offer.activity().bond);
        }
        let claimant = hold.first_leg().claimant;
        if let Some(taker) = self.taker_in(fill.fill).map(|order| &self.core.takers[&order]) {
            let escrow = self.stake_of(&taker.open.legs, &taker.staked, &taker.fee);
            note_funds(claimant.owner, taker.fee, escrow.unwrap_or(Atoms::MAX));
            if !taker.answered {
                note(Subject::Order(claimant.order), 0);
            }
        }
        for (slot, _) in &hold.reserved {
            let Party { order, owner } = self.party(*slot);
            let market = self.offers[*slot].market;
            for subject in [Subject::Order(order), Subject::Orders(owner), Subject::Book(market)] {
                note(subject, 0);
            }
        }
    }

    /// Whom the fill may pay here: the claimants of our offers, and the makers of those we claim.
    fn note_payees(&self, fill: &Undecided, hold: &Hold, note: &mut impl FnMut(Subject, Atoms)) {
        let cost = |Limit { market, price, lots, .. }| {
            self.market(market).cost(self.half(market).0, price, lots).unwrap_or(Atoms::MAX)
        };
        for (position, leg) in (0..).zip(&hold.open.legs) {
            let (pays, maker) = (self.payer_of(&leg.limit) == self.group, self.maker_of(leg));
            if !pays && maker != self.group {
                continue;
            }
            let granted = fill.granted_by(maker);
            if granted.is_none() && !fill.may_commit_unheard(self.core.now) {
                continue;
            }
            // A book's reading also leads to the market's trades, which its base group lists.
            if self.half(leg.limit.market).0 == Side::Sell {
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
