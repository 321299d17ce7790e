//! Holds what a keeper tells its sender against what the audit's book has ruled (D3).

use crate::Map;
use crate::violation::{Check, fault, require};
use harbourline_types::book::{Ending, Ruling};
use harbourline_types::{ActionId, CloseCause, Reason};
use smallvec::SmallVec;

/// The rulings on each bid that have yet to be told, in order. A long order or a wave of expiries may
/// take the keeper several commits.
#[derive(Default)]
pub struct Untold(Map<ActionId, SmallVec<[Ruling; 1]>>);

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
    due == told || overtakes || reason(due).is_some() && reason(due) == reason(told)
}

impl Untold {
    pub fn push(&mut self, order: ActionId, ruling: Ruling) {
        self.0.entry(order).or_default().push(ruling);
    }

    pub fn tell(&mut self, order: ActionId, told: Ruling) -> Check {
        let due = self.0.get_mut(&order);
        let due = due.ok_or_else(|| fault!(Priority, "no book rules {told:?} on {order}"))?;
        let first = due.remove(0);
        if due.is_empty() {
            self.0.remove(&order);
        }
        require!(agree(first, told), Priority, "{order} is ruled {told:?}, and not {first:?}");
        Ok(())
    }

    /// An order whose entry is done has had the rulings of its arrival.
    pub fn check_told(&self, order: ActionId) -> Check {
        let is_awaited =
            |due: &&Ruling| !matches!(due, Ruling::Ended(Ending::Closed(_) | Ending::Entry(_)));
        match self.0.get(&order).and_then(|due| due.iter().find(is_awaited)) {
            Some(due) => Err(fault!(Priority, "{order} is not told its ruling, {due:?}")),
            None => Ok(()),
        }
    }
}
