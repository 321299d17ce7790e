//! An account is served to its owner and to the keys that it has granted, and to nobody else (A1, A2).

use super::view::View;
use super::{Tally, require};
use crate::log::{Asker, Call, Event, Reply};
use crate::wire::{Id, Record, Trade};

fn is_refusal(error: &str) -> bool {
    error.contains("\"private\"") || error.contains("\"bad_pass\"")
}

/// A post shows no pass. Once its action is forgotten (O1), nothing else may prove that it is the owner's.
fn is_stale_repeat(view: &View, id: Id, call: &Call) -> bool {
    call.back_us / 1000 > id.admit_by + view.genesis.timings.fate_retention_ms
        && matches!(&call.reply, Reply::Unknown(error) if error.contains("\"private\""))
}

/// No outsider is shown an account, no history has a trade of strangers (A8), and nobody with a right to an answer is refused it.
pub fn kept(view: &View, tally: &mut Tally) {
    if view.genesis.test_network {
        return;
    }
    for ((account, _), history) in &view.histories {
        for found in *history {
            let Record::Filled { terms, .. } = &found.record else { continue };
            let is_own =
                |trade: &Trade| [trade.claimant.owner, trade.offer.owner].contains(account);
            require!(
                tally,
                terms.trades.iter().all(is_own),
                "{:?} shows {account:?} the trades of others",
                found.at
            );
        }
    }
    for event in view.events {
        match event {
            Event::Pried { asker, path, sent_us, shown, error } => {
                let leaks = *asker != Asker::Viewer && !shown.is_empty();
                require!(
                    tally,
                    !leaks,
                    "{asker:?} asked for {path} at {sent_us}, and saw {shown:?}"
                );
                if let (Asker::Viewer | Asker::Public, Some(error)) = (asker, error) {
                    let refused = is_refusal(error);
                    require!(tally, !refused, "{asker:?} asked for {path} at {sent_us}: {error}");
                }
            }
            Event::Posted { id, call, .. } if is_stale_repeat(view, *id, call) => {}
            Event::Posted { call, .. } | Event::Read { call, .. } => {
                if let Reply::Unknown(error) = &call.reply {
                    require!(tally, !is_refusal(error), "an owner was refused: {call:?}");
                }
            }
            _ => {}
        }
    }
}
