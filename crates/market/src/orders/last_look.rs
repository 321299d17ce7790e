//! A request that takes an offer back runs after the next commit's claims (J9). A member that sees
//! a claim can still get a cancel into the round under way, but not ahead of the other route's copy.
//!
//! Whole requests wait, before they are admitted, so an action costs nothing more. They run ahead of
//! all newer requests, so none of those can use up their ids and void them.

use crate::exchange::Exchange;
use crate::tables::Lookup;
use crate::waits::{ForClaims, HeldCommit};
use harbourline_types::{Action, Input, Millis, Order, Request, SEATS, Seat};

/// The longest that a member can make them wait by saying that it has more to order.
const LONGEST_HOLD_MS: Millis = 50;

fn takes_back(request: &Request) -> bool {
    request.actions.iter().any(|(_, action)| {
        matches!(
            action,
            Action::Cancel { .. }
                | Action::Place(Order { replaces: Some(_), .. })
                | Action::CancelAll { .. }
                | Action::CancelAllAfter { after_ms: Some(..LONGEST_HOLD_MS) }
                | Action::RevokeKey { .. }
        )
    })
}

/// The seats whose blocks in this commit left inputs in their queues.
pub(crate) fn lagging(inputs: &[(Seat, &Input)]) -> [bool; SEATS] {
    let mut seats = [false; SEATS];
    for (seat, _) in inputs.iter().filter(|(_, input)| input.is_promise_of_more()) {
        seats[seat.index() % SEATS] = true;
    }
    seats
}

impl Exchange {
    /// The held requests for which every member has since had a commit to order its claims in.
    pub(crate) fn release_held(&mut self, lagging: [bool; SEATS]) -> Vec<(Seat, Input)> {
        let (waits, now) = (&mut self.cx.waits, self.cx.now);
        for ticket in waits.tickets(ForClaims) {
            let awaited =
                waits.get_mut(ForClaims, ticket).into_iter().flat_map(|it| &mut it.awaited);
            awaited.zip(lagging).for_each(|(is_awaited, lags)| *is_awaited &= lags);
        }
        let is_due = |held: &HeldCommit| {
            !held.awaited.contains(&true) || now >= held.since + LONGEST_HOLD_MS
        };
        std::iter::from_fn(|| waits.pop_if(ForClaims, is_due)).flat_map(|it| it.requests).collect()
    }

    /// Takes out of `inputs` the requests that must wait. An owner's later ones, and reads of its
    /// account, keep their turn behind them. But one that was sealed can now be read, so it runs at once.
    pub(crate) fn hold_back(&mut self, inputs: &mut Vec<(Seat, &Input)>) {
        let (mut owners, mut requests) = (Lookup::default(), Vec::new());
        for (_, input) in self.cx.waits.waiters(ForClaims).flat_map(|held| &held.requests) {
            if let Input::Request { request, .. } = input {
                owners.insert(request.request.owner, ());
            }
        }
        inputs.retain(|&(seat, input)| {
            let is_held = |owner| owners.get(owner).is_some();
            let waits = match input {
                Input::Request { request: signed, .. } if takes_back(&signed.request) => {
                    owners.insert(signed.request.owner, ());
                    true
                }
                Input::Request { request: signed, .. } => {
                    is_held(&signed.request.owner) && !self.sealing.has_opened(signed)
                }
                Input::Read(read) => read.query.accounts().iter().any(is_held),
                _ => false,
            };
            if waits {
                requests.push((seat, input.clone()));
            }
            !waits
        });
        if !requests.is_empty() {
            let held = HeldCommit { since: self.cx.now, awaited: [true; SEATS], requests };
            self.cx.waits.push(ForClaims, held);
        }
    }
}
