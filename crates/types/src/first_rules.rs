//! The first format that can decode what a client sends (V7).
//!
//! An older peer drops the whole frame, so nothing newer than its rules may be sent to it or through
//! it. The matches here are exhaustive, so that each new variant must name its format.

use crate::{Action, Extra, Extract, Form, Query, Request, Rules};

/// Stands for every format up to this one, since no program still talks to an earlier one.
const SIXTH: Rules = Rules(6);

/// A fetch with this token or a higher one is from a program of format 7. No earlier one counts so far.
pub const FIRST_NEW_TOKEN: u64 = 1 << 52;

/// Whether the asker with `token` would pass over a request in `extracts`. It is then told that the
/// peer is busy, or it might say that history has no such request.
pub fn is_too_new_for(token: u64, extracts: &[Extract]) -> bool {
    let mut records = extracts.iter().flat_map(Extract::decoded);
    token < FIRST_NEW_TOKEN
        && records.any(|(_, it)| it.request().is_some_and(|it| it.request.first_rules() > SIXTH))
}

impl Action {
    pub fn first_rules(&self) -> Rules {
        match self {
            Action::Place { .. }
            | Action::Cancel { .. }
            | Action::Take { .. }
            | Action::Sweep { .. }
            | Action::Transfer { .. }
            | Action::CancelAll { .. }
            | Action::CancelAllAfter { .. }
            | Action::GrantKey { .. }
            | Action::RevokeKey { .. }
            | Action::GrantViewingKey { .. }
            | Action::GrantRights { .. }
            | Action::Reduce { .. }
            | Action::CancelSessionAt { .. } => SIXTH,
            Action::CancelNamed { .. } | Action::ReduceNamed { .. } => Rules(7),
        }
    }
}

impl Extra {
    pub fn first_rules(&self) -> Rules {
        match self {
            Extra::ClientId(_)
            | Extra::FullSize
            | Extra::FirstTried(_)
            | Extra::Memo(_)
            | Extra::KeptSize => SIXTH,
            Extra::Quote
            | Extra::Inherits(_)
            | Extra::AllAssets
            | Extra::SameAs(_)
            | Extra::TryUnder(_) => Rules(7),
        }
    }
}

impl Query {
    pub fn first_rules(&self) -> Rules {
        match self {
            Query::Health
            | Query::Balances(_)
            | Query::Fate(_)
            | Query::OpenOrders { .. }
            | Query::Book { .. }
            | Query::Holdings(_)
            | Query::Orders { .. }
            | Query::Handovers(_)
            | Query::Header(_)
            | Query::Keys(_)
            | Query::Locks
            | Query::ViewingKeys(_)
            | Query::Watermark(_)
            | Query::Grants(_)
            | Query::Listings
            | Query::Newcomer(_)
            | Query::Candles(_)
            | Query::Ticker(_) => SIXTH,
        }
    }
}

impl Request {
    pub fn first_rules(&self) -> Rules {
        let form = match self.form {
            Form::Fifth | Form::Older => SIXTH,
        };
        let actions = self.actions.iter().map(|(_, action)| action.first_rules());
        actions
            .chain(self.extras.iter().map(|(_, extra)| extra.first_rules()))
            .fold(form, Rules::max)
    }

    /// Whether it is too new for the format before even without its optional marks.
    pub fn needs_newest_format(&self) -> bool {
        let needed = self.extras.iter().filter(|(_, extra)| !extra.is_optional());
        let actions = self.actions.iter().map(|(_, action)| action.first_rules());
        actions
            .chain(needed.map(|(_, extra)| extra.first_rules()))
            .any(|rules| rules >= Rules::NEWEST)
    }

    /// What can be signed in its place for the format before, with each action's id as it was.
    ///
    /// If an action is too new, only those that take something back are left. Any other may rest on it,
    /// as an order does on its switch.
    pub fn for_previous_format(&self) -> Request {
        let needed = |at| self.extras_of(at).iter().filter(|extra| !extra.is_optional());
        let is_known = |(at, (_, action)): &(usize, &(u64, Action))| {
            needed(*at).map(Extra::first_rules).fold(action.first_rules(), Rules::max)
                < Rules::NEWEST
        };
        let is_whole = self.actions.iter().enumerate().all(|it| is_known(&it));
        let (actions, extras) = (Vec::new(), Default::default());
        let mut older = Request { actions, extras, cover: None, ..self.clone() };
        for (at, (number, action)) in self.actions.iter().enumerate().filter(is_known) {
            if is_whole || action.is_protective() {
                older.push(*number, action.clone(), needed(at).cloned());
            }
        }
        older
    }
}
