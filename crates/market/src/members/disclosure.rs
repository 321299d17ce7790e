//! To whom the group shows all of its accounts and commits: those whom three members name (A4).

use harbourline_types::{Disclosure, MAX_AUDITORS, QUORUM, SEATS, Seat};
use serde::{Deserialize, Serialize};

/// Each member's last word.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Disclosures([Disclosure; SEATS]);

impl Disclosures {
    pub fn of(&self, seat: Seat) -> &Disclosure {
        &self.0[seat.index()]
    }

    /// Returns whether that is news.
    pub(super) fn set(&mut self, seat: Seat, word: &Disclosure) -> bool {
        word.auditors.len() <= MAX_AUDITORS
            && std::mem::replace(&mut self.0[seat.index()], word.clone()) != *word
    }

    pub fn is_public(&self) -> bool {
        self.0.iter().filter(|word| word.is_public).count() >= QUORUM
    }

    /// A member that would show everyone counts for each auditor too.
    pub fn agreed(&self) -> Disclosure {
        let is_agreed = |says: &dyn Fn(&Disclosure) -> bool| {
            self.0.iter().filter(|word| word.is_public || says(word)).count() >= QUORUM
        };
        let mut auditors: Vec<_> = self.0.iter().flat_map(|word| word.auditors.clone()).collect();
        auditors.sort_unstable();
        auditors.dedup();
        auditors.retain(|key| is_agreed(&|word| word.auditors.contains(key)));
        Disclosure { is_public: self.is_public(), auditors }
    }
}
