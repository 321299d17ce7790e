//! Checks passes, each once (A2).

use super::Admission;
use super::quota::Traffic;
use crate::context::Context;
use crate::history::bytes_of;
use crate::outbox::Asker;
use harbourline_flow::Generations;
use harbourline_types::{Asked, Bearer, Credentials, Extract, Pass, PeerId, Reason};

/// What checking a signature alone costs against a rate, in actions.
const CHECK_COST: u64 = 50;
/// Passes remembered in each of two generations.
const REMEMBERED: usize = 32_768;

/// The passes whose signatures hold.
pub type Passes = Generations<hashbrown::HashSet<Pass, harbourline_types::TableSeed>>;

/// What checking a fetch's request and records costs against a rate, in actions.
pub fn cost_of_checks(Credentials { request, records, .. }: &Credentials) -> u64 {
    let actions = request.as_ref().map(|signed| signed.request.actions.len());
    let of_extract = |it: &Extract| 3 * CHECK_COST + it.records.len() as u64;
    actions.map_or(0, |actions| CHECK_COST + actions as u64)
        + records.iter().map(of_extract).sum::<u64>()
        + bytes_of(records) as u64 / 256
}

impl Admission {
    /// Whether `pass` lets `broker` ask that. `from` has shown it.
    pub fn check_pass(
        &mut self,
        cx: &mut Context,
        (from, broker): (Asker, PeerId),
        pass: &Pass,
        asked: Asked,
    ) -> Result<(), Reason> {
        let fits = pass.leave.scope.fits(cx.genesis.most_groups());
        let is_relayed = matches!(pass.bearer, Bearer::Relay(..));
        if is_relayed && !self.charge(cx, from, Traffic::Fetches, CHECK_COST) {
            return Err(Reason::RateLimited);
        }
        if !fits || !pass.leave.covers(asked) || !pass.is_for(cx.genesis.id(), broker, asked) {
            return Err(Reason::BadPass);
        }
        let pass = Pass { bearer: Bearer::Named, ..pass.clone() };
        if !self.passes.iter().any(|known| known.contains(&pass)) {
            if !self.charge(cx, from, Traffic::Fetches, CHECK_COST) {
                return Err(Reason::RateLimited);
            }
            if !pass.is_signed(cx.genesis.id()) {
                return Err(Reason::BadPass);
            }
            self.passes.with_room(|newer| newer.len() >= REMEMBERED).insert(pass);
        }
        Ok(())
    }

    /// Charges `broker` for checking a fetch's request and records.
    pub fn pay_for_checks(
        &mut self,
        cx: &mut Context,
        broker: PeerId,
        credentials: &Credentials,
    ) -> Result<(), Reason> {
        let cost = cost_of_checks(credentials);
        let is_paid = self.charge(cx, Asker::Peer(broker), Traffic::Fetches, cost);
        is_paid.then_some(()).ok_or(Reason::RateLimited)
    }

    /// A broker's check of a client's pass. It takes off the secret.
    pub fn take_pass(
        &mut self,
        cx: &mut Context,
        client: Asker,
        pass: &mut Pass,
        asked: Asked,
    ) -> Result<(), Reason> {
        pass.unlock().then_some(()).ok_or(Reason::BadPass)?;
        self.check_pass(cx, (client, cx.id), pass, asked)
    }
}
