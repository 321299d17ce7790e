//! Holds what a keeper tells its sender against what the audit's book has ruled (D3).

use crate::violation::{Check, fault, require};
use crate::{Map, Set};
use harbourline_types::book::{Ending, Ruling};
use harbourline_types::{ActionId, CloseCause, Reason};
use smallvec::SmallVec;

#[derive(Default)]
pub struct Untold {
    /// The rulings on each bid that have yet to be told, in order. A long order or a wave of expiries may
    /// take the keeper several commits.
    due: Map<ActionId, SmallVec<[Ruling; 1]>>,
    /// The new order of each entry that is not done, and those that have yet to rest or end.
    placed: Map<u64, ActionId>,
    arriving: Set<ActionId>,
}

/// A take's refusal may say more of its offer than the audit's book keeps.
fn reason(ending: Ending) -> Option<Reason> {
    match ending {
        Ending::Closed(cause) => Some(cause.reason()),
        Ending::Refused(Reason::OfferGone | Reason::WrongOffer) | Ending::Ran => {
            Some(Reason::NotEnoughOffered)
        }
        Ending::Refused(reason) => Some(reason),
        Ending::Entry(_) => None,
    }
}

fn agree(due: Ruling, told: Ruling) -> bool {
    let (Ruling::Ended(due), Ruling::Ended(told)) = (due, told) else { return due == told };
    // An end may reach an expired offer before its close does.
    let overtakes = due == Ending::Closed(CloseCause::Expired) && matches!(told, Ending::Entry(_));
    let is_held = due == Ending::Refused(Reason::NotEnoughOffered)
        && matches!(told, Ending::Refused(Reason::Contended | Reason::InDoubt));
    due == told || overtakes || is_held || reason(due).is_some() && reason(due) == reason(told)
}

impl Untold {
    pub fn push(&mut self, order: ActionId, ruling: Ruling) {
        self.due.entry(order).or_default().push(ruling);
    }

    pub fn tell(&mut self, order: ActionId, told: Ruling) -> Check {
        let due = self.due.get_mut(&order);
        let due = due.ok_or_else(|| fault!(Priority, "no book rules {told:?} on {order}"))?;
        let first = due.remove(0);
        if due.is_empty() {
            self.due.remove(&order);
        }
        require!(agree(first, told), Priority, "{order} is ruled {told:?}, and not {first:?}");
        if matches!(told, Ruling::Rests | Ruling::Ended(_)) {
            self.arriving.remove(&order);
        }
        Ok(())
    }

    pub fn enter(&mut self, number: u64, order: ActionId) {
        self.placed.insert(number, order);
        self.arriving.insert(order);
    }

    /// An order whose entry is done has been told whether it rests.
    pub fn finish(&mut self, number: u64) -> Check {
        match self.placed.remove(&number).filter(|order| self.arriving.contains(order)) {
            Some(order) => Err(fault!(Priority, "{order} is not told its ruling")),
            None => Ok(()),
        }
    }
}
