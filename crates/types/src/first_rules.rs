//! The first format that can decode what a client sends (V7).
//!
//! An older program passes over a request in history that it cannot decode, so it is not served one.
//! The matches here are exhaustive, so that each new variant must name its format.

use crate::{Action, Extra, Extract, Form, Request, Rules};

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
}
