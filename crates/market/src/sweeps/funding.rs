//! Escrows a sweep, at its home and in the other groups that pay for its legs (F1). Its home keeps that
//! through all its attempts, and any other group through one.

use crate::accounts::AccountNo;
use crate::accounts::stops::{Serial, Signing};
use crate::actions::{Stage, Verdict};
use crate::clocks::MOST_SKEW_MS;
use crate::exchange::Exchange;
use crate::money;
use crate::sweeps::Sweep;
use crate::waiting::exposure::note_stake;
use harbourline_types::{
    Action, ActionId, Escrowed, Fee, FillId, FillKind, Lots, Millis, Open, Output, Party, Reason,
    Record, SignedRequest, SweepLeg, TimeInForce, participants,
};
use std::sync::Arc;

impl Exchange {
    pub(crate) fn sweep(
        &mut self,
        party: Party,
        legs: &[SweepLeg],
        fee: &Option<Fee>,
        signed: &Arc<SignedRequest>,
        out: &mut Output,
    ) -> Verdict {
        let legs: Vec<_> =
            legs.iter().map(|l| self.cx.leg(party, l.limit, l.offers.clone())).collect();
        let open = Open::new(FillKind::Star(signed.clone()), legs);
        let owner = self.afford(&open, fee)?;
        let mut own = open.legs.iter().filter(|leg| self.cx.payer_of(&leg.limit) == self.cx.group);
        own.try_for_each(|leg| self.check_keepers_space(&leg.limit, TimeInForce::Fok))?;
        let groups = participants(&self.cx.genesis, open.legs.iter().map(|leg| leg.limit.market));
        let others = Vec::from_iter(groups.into_iter().flatten().filter(|it| *it != self.cx.group));
        others.iter().try_for_each(|group| self.cx.engine.admits(*group, self.cx.now))?;
        self.cx.check_pace(&others)?;
        // Only a sweep that one group can fail while another has granted costs others anything.
        if self.cx.is_spanning(&open)
            && self.sweeps.rivals.is_in_debt(&self.cx, self.cx.group, party.owner)
            && self.sweeps.rivals.has_rival(&open)
        {
            return Err(Reason::AbortBudget);
        }
        self.stake(owner, open.into(), *fee, Serial::of(signed.request.stamp), out);
        self.attempt(party.order, out);
        Ok(())
    }

    /// Checks every leg, and that the owner can pay for this group's share of them.
    fn afford(&mut self, open: &Open, fee: &Option<Fee>) -> Result<AccountNo, Reason> {
        let legs = &open.legs[..];
        let first = legs.first().ok_or(Reason::Malformed)?;
        let mut lots: Lots = 0;
        for leg in legs {
            money::check(&self.cx.genesis, &leg.limit, fee.as_ref())?;
            lots = lots.checked_add(leg.limit.lots).ok_or(Reason::Overflow)?;
        }
        if legs.iter().all(|leg| self.cx.payer_of(&leg.limit) != first.claimant.order.group) {
            return Err(Reason::WrongGroup);
        }
        self.cx.check_all_open(open)?;
        self.check_fee_payee(fee.as_ref())?;
        let amount = self.cx.stake_of(legs, &self.cx.share(legs), fee).ok_or(Reason::Overflow)?;
        self.funded(&first.claimant.owner, amount)
    }

    /// Funds this group's legs of another group's sweep, whose signature has been checked.
    pub(crate) fn fund(&mut self, fill: FillId, open: Arc<Open>, out: &mut Output) -> Verdict {
        let signed = open.kind.sweep().ok_or(Reason::Malformed)?;
        let [(_, action @ Action::Sweep { fee, .. })] = signed.request.actions.as_slice() else {
            return Err(Reason::Malformed);
        };
        let party = open.legs[0].claimant;
        let signing = Signing::of(&signed.request, self.cx.group, out.height());
        self.accounts.authorise(&self.cx, &signed.request, action)?;
        if party.order.group != fill.home {
            return Err(Reason::WrongGroup);
        } else if !self.may_fund(party) {
            return Err(Reason::TooLate);
        } else if self.sweeps.staked.get(&party.order).is_some() {
            return Err(Reason::Contended);
        }
        self.check_stops(&party.owner, action, signing)?;
        if signed.request.seen.of(self.cx.group) > 0 {
            self.cx.citations.check_made(&signed.request.seen, self.cx.group)?;
        }
        self.cx.citations.check_recent(signing.seen)?;
        let owner = self.afford(&open, fee)?;
        out.push(Record::Admitted(signed.clone()));
        self.stake(owner, open.clone(), *fee, signing.serial, out).fill = Some(fill);
        self.send_entries_ahead_of(&open, out);
        self.pay_for_attempt(fill, &open);
        self.cx.engine.fund(fill, out);
        Ok(())
    }

    /// Whether another home's sweep is in time, by this group's clock or by its home's, and has yet to fill.
    fn may_fund(&self, sweep: Party) -> bool {
        let (until, now) = (self.cx.fundable_until(&sweep.order), self.cx.now);
        let has_filled = |until| self.actions.is_barred(until, &sweep);
        (now <= until || self.cx.clocks.is_behind(sweep.order.group, until, now))
            && !has_filled(until)
            && !has_filled(self.barred_until(&sweep))
    }

    fn barred_until(&self, sweep: &Party) -> Millis {
        self.cx.fundable_until(&sweep.order).saturating_add(MOST_SKEW_MS)
    }

    /// Ends this group's part in an attempt at another group's sweep.
    pub(crate) fn after_funding(&mut self, party: Party, out: &mut Output) {
        if !self.unstake(&party.order, out).fills.is_empty() {
            self.actions.bar(self.barred_until(&party), party);
        }
    }

    /// Escrows this group's share of an order whose funds have been checked.
    fn stake(
        &mut self,
        owner: AccountNo,
        open: Arc<Open>,
        fee: Option<Fee>,
        serial: Serial,
        out: &mut Output,
    ) -> &mut Sweep {
        let (staked, party) = (self.cx.share(&open.legs), open.legs[0].claimant);
        let amount = self.cx.stake_of(&open.legs, &staked, &fee).expect("the funds were checked");
        self.accounts.lock(owner, amount);
        let receipt =
            Escrowed { id: party.order, owner: party.owner, amount, offer: None, claiming: true };
        if party.order.group == self.cx.group {
            self.actions.go_on(&party.order, Stage::Claiming);
        }
        let sweep = self.sweeps.staked.insert(
            &self.cx,
            Sweep {
                owner,
                open,
                staked,
                fee,
                receipt: out.push(Record::Escrowed(receipt)).into(),
                fill: None,
                attempts: 0,
                fills: Vec::new(),
                filled: 0,
                own_offers: Vec::new(),
                answered: false,
                serial,
            },
        );
        self.exposures.iter_mut().for_each(|all| note_stake(&self.cx, all, sweep));
        sweep
    }

    /// Removes a sweep and frees its escrow.
    pub(super) fn unstake(&mut self, order: &ActionId, out: &mut Output) -> Box<Sweep> {
        let (sweep, amount) = self.sweeps.staked.remove(&self.cx, order);
        self.purges.note_end_of(&sweep);
        self.accounts.unlock(sweep.owner, amount);
        if amount > 0 {
            out.push(Record::Released { order: *order, owner: sweep.party().owner, amount });
        }
        sweep
    }
}
