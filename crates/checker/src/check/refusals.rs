//! A refusal changes nothing, an answer tells all that its action did, and no money goes to nobody (O3, O10, O12).

use super::view::View;
use super::{Tally, require};
use crate::signing::is_usable;
use crate::wire::{Action, Cause, Id, Order, Record};

fn closed_by(view: &View, order: Id) -> Option<Cause> {
    match view.acts.get(&order)?.close()?.record {
        Record::Closed { cause, .. } => Some(cause),
        _ => None,
    }
}

/// A refused action has paid nothing, has all its escrow back, and has left the order that it was to replace.
pub fn change_nothing(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        let Some((_, answer)) = act.answers(*id).next() else { continue };
        let Record::Refused { reason, .. } = answer.record else { continue };
        let kept: i128 = (act.story.iter().chain(&act.releases))
            .map(|found| match found.record {
                Record::Escrowed { amount, .. }
                | Record::Transferred { amount, .. }
                | Record::Trickled { amount, .. } => amount.into(),
                Record::Released { amount, .. } => -i128::from(amount),
                _ => 0,
            })
            .sum();
        require!(tally, kept == 0, "{id:?} was refused as {reason:?}, and is out by {kept}");
        // The clients replace an order once at most.
        if let Action::Place(Order { replaces: Some(old), .. }) = act.action {
            let ended = closed_by(view, *old) == Some(Cause::Replaced);
            require!(tally, !ended, "{id:?} was refused as {reason:?}, and replaced {old:?}");
        }
    }
}

/// A replacement's answer says what the old order had filled, and its size counts that. The own offers that an answer lists have ended.
pub fn tell_all(view: &View, tally: &mut Tally) {
    for (id, act) in view.acts.iter().filter(|(_, act)| act.request.stamp.is_some()) {
        let effects = act.effects();
        for offer in effects.into_iter().flat_map(|(_, own_offers)| own_offers) {
            // Others may take all of it before it closes (O6).
            let is_filled = view.acts.get(offer).is_some_and(|it| it.size() == Some(it.filled()));
            let has_ended = closed_by(view, *offer).is_some() || is_filled;
            require!(tally, has_ended, "{id:?} lists {offer:?} as cancelled, and it never ended");
        }
        let Action::Place(Order { replaces: Some(old), limit, .. }) = act.action else { continue };
        let is_answered = act.answers(*id).next().is_some();
        if !is_answered || closed_by(view, *old) != Some(Cause::Replaced) {
            continue;
        }
        let filled = view.acts[old].filled();
        let told = effects.and_then(|(replaced, _)| replaced).filter(|it| it.order == *old);
        let (least, most) = told.map_or((0, 0), |it| (it.filled, it.filled + it.reserved));
        require!(
            tally,
            (least..=most).contains(&filled),
            "{id:?} was told {told:?}, and the old order filled {filled}"
        );
        if act.request.counts_fills() {
            let (size, left) = (act.size().unwrap_or_default(), limit.lots.saturating_sub(filled));
            require!(tally, size <= left, "{id:?} may fill {size}, and its old order left {left}");
            let counted = told.map_or(0, |it| it.counted);
            require!(tally, counted <= filled, "{id:?} counts {counted}, and {filled} traded");
        }
    }
}

/// No transfer or fee is paid to an account for which no secret key can exist.
pub fn pay_somebody(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        let payee = match act.action {
            Action::Transfer { to, .. } => Some(*to),
            _ => act.fee().map(|fee| fee.to),
        };
        if payee.is_some_and(|key| !view.accounts.contains(&key) && !is_usable(key)) {
            require!(tally, act.story.is_empty(), "{id:?} ran, and pays {payee:?}");
        }
    }
}
