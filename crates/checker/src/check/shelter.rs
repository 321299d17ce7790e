//! Sweeps that keep failing do not keep an offer from other takers (C7).

use super::view::View;
use super::{Tally, require};
use crate::evidence::Certified;
use crate::log::Event;
use crate::wire::{Claim, Record};

const OWED_FOR_EACH_MS: u64 = 10;
const MOST_OWED_MS: u64 = 12_000;
const SHELTERED_ABOVE_MS: u64 = 2_000;
/// A longer tie may be the network's failure, which is not charged.
const LONGEST_TIE_MS: u64 = 500;

/// The least that a market owes at `now`, by the claims on a one-lot offer that only failing sweeps have had.
///
/// The chain does not show when a tie ends. It lasted at least until the last claim that found it in the way.
fn least_owed(claims: &[Certified], now: u64) -> u64 {
    let (mut owed, mut owed_at, mut tie, mut queued) = (0u64, 0, None, Vec::new());
    for found in claims.iter().take_while(|found| found.time <= now) {
        let Record::Claimed { place, result, .. } = found.record else { continue };
        let served = matches!(result, Claim::Reserved(_));
        if let Some((_, to)) = &mut tie
            && (!served || queued.contains(&place))
        {
            *to = found.time;
        }
        if result == Claim::Queued {
            queued.push(place);
        }
        if served
            && let Some((from, to)) = tie.replace((found.time, found.time))
            && to - from <= LONGEST_TIE_MS
        {
            owed = owed.saturating_sub(to - owed_at) + OWED_FOR_EACH_MS * (to - from);
            (owed, owed_at) = (owed.min(MOST_OWED_MS), to);
        }
    }
    owed.saturating_sub(now - owed_at)
}

/// In a sheltered market, an ioc gets the besieged offer unless it has waited its full time.
pub fn sheltered(view: &View, tally: &mut Tally) {
    let longest_wait = view.genesis.timings.claim_wait_ms * 3 / 2;
    for event in view.events {
        let Event::Siege { offer, ioc } = event else { continue };
        let (Some(claims), Some(act)) = (view.claims.get(offer), view.acts.get(ioc)) else {
            continue;
        };
        let Some((call, answer)) = act.answers(*ioc).next() else { continue };
        let Record::Completed { filled, .. } = answer.record else { continue };
        let sent = act.sent_us() / 1000;
        let waited = call.back_us / 1000 - sent;
        if waited < longest_wait && least_owed(claims, sent) > SHELTERED_ABOVE_MS + waited {
            require!(tally, filled > 0, "failing sweeps kept {offer:?} from {ioc:?}");
        }
    }
}
