//! What a certificate says holds for whatever the client does next, through any broker (S1, S2).

use super::calm::Troubles;
use super::view::View;
use super::{Tally, require};
use crate::log::Event;
use crate::wire::{FillId, Key, Query, Reason, Record};
use std::collections::HashMap;

/// Proceeds can be spent, and a read shows them.
pub fn holds_at_once(view: &View, tally: &mut Tally) {
    can_be_spent(view, tally);
    can_be_read(view, tally);
}

/// Only a fault can leave a fill in doubt.
fn can_be_spent(view: &View, tally: &mut Tally) {
    let troubles = Troubles::of(view);
    for event in view.events {
        let Event::Covered(id) = event else { continue };
        let Some(act) = view.acts.get(id) else { continue };
        let Some((call, answer)) = act.answers(*id).next() else { continue };
        let short = match answer.record {
            Record::Refused { reason: Reason::InsufficientFunds, .. } => true,
            Record::Refused { reason: Reason::InDoubt, .. } => {
                troubles.is_calm(act.sent_us() / 1000, call.back_us / 1000)
            }
            _ => false,
        };
        require!(
            tally,
            !short,
            "{id:?} spent what a certificate gave, and got {:?}",
            answer.record
        );
    }
}

/// When a client first had each fill's certificate.
fn certified_us(view: &View) -> HashMap<FillId, u64> {
    let mut first = HashMap::new();
    for call in view.calls() {
        for found in call.records() {
            if let Record::Filled { terms, .. } = &found.record {
                let known = first.entry(terms.fill).or_insert(call.back_us);
                *known = call.back_us.min(*known);
            }
        }
    }
    first
}

/// No fill is settled after a reading that was asked for after its certificate, unless the reading names it as in doubt.
fn can_be_read(view: &View, tally: &mut Tally) {
    let certified = certified_us(view);
    let later_fills = |account: Key, group: u16, height: u64| {
        let history = view.histories.get(&(account, group)).copied().unwrap_or_default();
        let later = &history[history.partition_point(|found| found.at.height <= height)..];
        later.iter().filter_map(|found| Some(found.record.settlement()?.0))
    };
    for event in view.events {
        let Event::Read { group, query: Query::Balances(keys), call, .. } = event else { continue };
        for found in call.records() {
            let in_doubt = match &found.record {
                Record::Reading { .. } => &[][..],
                Record::Provisional { in_doubt, .. } => in_doubt,
                _ => continue,
            };
            let missed = later_fills(keys[0], *group, found.at.height).find(|fill| {
                certified.get(fill).is_some_and(|us| *us < call.sent_us) && !in_doubt.contains(fill)
            });
            require!(
                tally,
                missed.is_none(),
                "{:?} leaves out the certified fill {missed:?}",
                found.at
            );
        }
    }
}

/// Balances that are called whole show each fill in all of the account's assets or in none (S4).
pub fn no_halves(view: &View, tally: &mut Tally) {
    for event in view.events {
        let Event::Whole { account, call } = event else { continue };
        // The evidence may also have the broker's earlier rounds.
        let mut heights = HashMap::new();
        for found in call.records() {
            let height = heights.entry(found.at.group).or_default();
            *height = found.at.height.max(*height);
        }
        let mut shown = HashMap::new();
        let mut steps = heights.iter().flat_map(|(group, height)| {
            let history = view.histories.get(&(*account, *group)).copied().unwrap_or_default();
            history
                .iter()
                .filter_map(|it| Some((it.record.settlement()?.0, it.at.height <= *height)))
        });
        let half =
            steps.find(|(unit, is_shown)| shown.entry(*unit).or_insert(*is_shown) != is_shown);
        require!(tally, half.is_none(), "{account:?} at {heights:?} shows half of {half:?}");
    }
}
