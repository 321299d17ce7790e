//! A refusal changes nothing, an answer tells all that its action did, and no money goes to nobody (O3, O10, O12).

use super::view::{Act, View};
use super::{Tally, reasons, require, stops, vetoes};
use crate::signing::is_usable;
use crate::wire::{Action, Cause, Id, Order, Reason, Record, Tif};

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
        // An order that could have rested gives its escrow back by closing.
        let closed = act.close().map(|it| &it.record);
        let is_whole = matches!(closed, Some(&Record::Closed { filled: 0, released, .. }) if Some(released) == act.size());
        let kept: i128 = (act.story.iter().chain(&act.releases))
            .map(|found| match found.record {
                Record::Escrowed { .. } if is_whole => 0,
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

/// An answer tells what its order did to the one that it replaces, and it ends no other (D8).
pub fn tell_all(view: &View, tally: &mut Tally) {
    for (id, act) in view.acts.iter().filter(|(_, act)| act.request.stamp.is_some()) {
        let ended = act.effects().map_or(&[][..], |(_, own_offers)| own_offers);
        require!(tally, ended.is_empty(), "{id:?} says that it has ended {ended:?}");
        tell_of_replaced(view, (*id, act), tally);
    }
}

/// A replacement's answer says what the old order had filled, and its size counts just what that, and those
/// before it, traded. If that is in doubt, it does not stay.
fn tell_of_replaced(view: &View, (id, act): (Id, &Act), tally: &mut Tally) {
    let Action::Place(order @ Order { replaces: Some(old), limit, .. }) = act.action else {
        return;
    };
    let has_replaced = closed_by(view, *old) == Some(Cause::Replaced);
    require!(
        tally,
        has_replaced || !act.is_unplaced(),
        "{id:?} escrowed nothing, and left {old:?}"
    );
    let Some((call, answer)) = act.answers(id).next().filter(|_| has_replaced) else { return };
    let (before, filled) = (view.acts[old].counted(), view.acts[old].filled());
    let told = act.effects().and_then(|(replaced, _)| replaced).filter(|it| it.order == *old);
    let (least, reserved, counted) =
        told.map_or((0, 0, 0), |it| (it.filled, it.reserved, it.counted));
    require!(
        tally,
        (least..=least + reserved).contains(&filled),
        "{id:?} was told {told:?}, and the old order filled {filled}"
    );
    let to_count = if act.request.counts_fills() { before + least } else { 0 };
    require!(tally, counted == to_count, "{id:?} counts {counted}, and not {to_count}");
    // Its book may have ended it for another cause, while its end as contended was on its way.
    let is_cut_short = act.is_contended()
        || matches!(answer.record, Record::Completed { resting: 0, reason: Some(Some(_)), .. });
    let is_known =
        reserved == 0 || !act.request.counts_fills() || act.is_unplaced() || is_cut_short;
    require!(tally, is_known, "{id:?} stayed, though it was told {told:?}");
    // It was sized by what had been picked. If less than that traded, it must not stay.
    let is_sized =
        act.is_unplaced() || act.counted() == counted || act.counted() > counted && is_cut_short;
    require!(
        tally,
        is_sized,
        "{id:?} was placed less {} lots, and counts {counted}",
        act.counted()
    );
    if !act.is_unplaced() {
        require!(tally, counted < limit.lots, "{id:?} was placed, though it was told {told:?}");
        return;
    }
    let mut earlier = view.acts.iter().filter(|(name, it)| {
        (it.request.owner, name.group) == (act.request.owner, id.group)
            && it.sent_us() < call.back_us
    });
    let stops_it = |(name, it): (&Id, &Act)| {
        matches!(*it.action, Action::CancelAll { market } if market.is_none_or(|it| it == limit.market))
            && !stops::spares((*name, it), act)
    };
    let has_cause = match answer.record {
        Record::Completed { filled: 0, resting: 0, reason: Some(Some(reason)), .. } => match reason
        {
            Reason::WouldTake => {
                order.tif == Tif::PostOnly && reasons::has_rival(view, act, answer)
            }
            // Only in a fault, which `calm` sees to (D18).
            Reason::GroupUnreachable => true,
            // Only beside a fault or a sweep, or with its turn lost, which `book::line` sees to.
            Reason::Contended => true,
            Reason::InDoubt => reserved > 0,
            // Fills held all that was left of the old offer.
            Reason::NothingToReplace => {
                view.acts[old].resting().is_some_and(|it| it.limit.lots == least + reserved)
            }
            Reason::AlreadyFilled => counted >= limit.lots,
            Reason::Expired => view.has_expired(id, order, answer.time),
            Reason::CancelledFirst => earlier.any(|(_, it)| reasons::takes_back(it, id)),
            Reason::Stopped if earlier.any(stops_it) => true,
            // Its funds were promised, but the old offer's fills may have used some of them.
            Reason::InsufficientFunds => filled > 0,
            _ => vetoes::has_cause(view, (id, act), reason, (id.group, answer.time)),
        },
        _ => false,
    };
    require!(tally, has_cause, "{id:?} was not placed, and has no cause: {:?}", answer.record);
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
