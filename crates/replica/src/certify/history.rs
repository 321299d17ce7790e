//! A member signs no header at a height of its own history, until it has made that history again (K10).

use harbourline_types::Height;

use super::Certifier;
use crate::context::Context;

/// More commits than a crash takes the certificates of.
const LOST_IN_A_CRASH: Height = 16;

impl Certifier {
    /// The last height in history, while the ledger has not come that far.
    pub fn history_ahead(&self) -> Option<Height> {
        self.last_kept.map(|header| header.height).filter(|height| *height > self.certified)
    }

    /// If so, the member executes on, since the open commits may need its signature.
    pub(super) fn is_near_end_of_history(&self) -> bool {
        self.history_ahead().is_some_and(|last| last <= self.certified + LOST_IN_A_CRASH)
    }

    /// Headers chain, so if the last one is as in history, all before it are.
    pub fn check_history(&mut self, cx: &mut Context) {
        let Some(height) = self.history_ahead() else { return };
        let Some(index) = self.index(height) else { return };
        if Some(self.open[index].commit.header) == self.last_kept {
            self.last_kept = None;
        } else {
            cx.halt(format!(
                "this peer's history holds another commit at height {height} than its log leads to; \
                 put back the newest copy of each member's data directory"
            ));
        }
    }
}
