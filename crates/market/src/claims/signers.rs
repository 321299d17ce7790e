//! An order ends an offer of its owner's only if the key that signed it could cancel that offer (O6).
//!
//! A grant is for one group. So a claim's home says who signed, and the offer's group judges.

use crate::book::offer::Offer;
use crate::claims::Desk;
use crate::claims::hold::Hold;
use harbourline_types::{ClaimNews, FillId, FillKind, KeyMark, Leg, LegSigner, Open};
use std::collections::BTreeSet;

impl Desk<'_> {
    /// Has the `keys` that signed the legs go ahead of this group's next fill, if any of those has to do
    /// with a granted key. Says whether it did.
    pub fn announce_signers(&mut self, open: &Open, keys: &[KeyMark]) -> bool {
        let mut told = BTreeSet::new();
        let signers = (0..).zip(&open.legs).zip(keys).filter_map(|((position, leg), &key)| {
            let owner = &leg.claimant.owner;
            let may_cancel = match open.kind == FillKind::Match && told.insert(owner) {
                true => self.accounts.cancelling_keys(owner).collect(),
                false => Vec::new(),
            };
            let is_news = key != KeyMark::OWNER || !may_cancel.is_empty();
            is_news.then_some(LegSigner { leg: position, key, may_cancel })
        });
        let signers = Vec::from_iter(signers);
        (!signers.is_empty()).then(|| self.tell_signers(open, signers)).is_some()
    }

    /// The fill did not open, so another will have its number.
    pub fn retract_signers(&mut self, open: &Open) {
        self.tell_signers(open, Vec::new());
    }

    fn tell_signers(&mut self, open: &Open, signers: Vec<LegSigner>) {
        let number = self.cx.engine.last_opened() + 1;
        self.tops.add_news(open.legs[0].limit.market, number, ClaimNews::Signers(signers));
    }

    /// What was announced of a claim that has just come.
    pub(super) fn take_signers(&mut self, fill: FillId, open: &Open) -> Option<Vec<LegSigner>> {
        let market = open.kind.sweep().is_none().then_some(open.legs[0].limit.market)?;
        let (number, signers) = self.tops.cross_mut(market).signers.take()?;
        (number == fill.sequence).then_some(signers)
    }

    /// Whether the order of `leg` may end its owner's offers here.
    pub(super) fn may_end_offers(&self, hold: &Hold, leg: &Leg) -> bool {
        let owner = &leg.claimant.owner;
        let key = match hold.open.kind.sweep() {
            Some(signed) => KeyMark::of_signer(owner, signed.request.signer),
            None => signers(hold)
                .find(|(of, _)| of.claimant == leg.claimant)
                .map_or(KeyMark::OWNER, |(_, it)| it.key),
        };
        key == KeyMark::OWNER || self.accounts.cancelling_keys(owner).any(|it| it == key)
    }

    /// Whether `offer` may end the order of its owner's that is `leg` of a match.
    pub(super) fn may_end_leg(&self, offer: &Offer, hold: &Hold, leg: &Leg) -> bool {
        offer.signer == KeyMark::OWNER
            || signers(hold)
                .find(|(of, _)| of.claimant.owner == leg.claimant.owner)
                .is_some_and(|(_, it)| it.may_cancel.contains(&offer.signer))
    }
}

fn signers(hold: &Hold) -> impl Iterator<Item = (&Leg, &LegSigner)> {
    hold.signers.iter().filter_map(|it| Some((hold.open.legs.get(usize::from(it.leg))?, it)))
}
