//! Who may follow which private account (A3). A permitted read of the account's balance opens its
//! stream for a while, so the stream needs no check of its own. Followers make that read anyway,
//! every few seconds, to see that nothing is withheld.

use crate::Map;
use crate::outbox::Asker;
use harbourline_flow::Generations;
use harbourline_types::{Account, Action, GroupId, Header, Height, Micros, Record};
use smallvec::SmallVec;

/// How long one read keeps a stream open: over twice the WebSocket's gap between heartbeats.
const OPEN_FOR: Micros = 12_000_000;
/// A revocation is remembered for between one and two of these, which outlasts any read under way.
const REVOKED_FOR: Micros = 60_000_000;

struct View {
    asker: Asker,
    until: Micros,
    /// The last commit that it shows.
    through: Height,
}

#[derive(Default)]
pub struct Viewers {
    views: Map<(GroupId, Account), SmallVec<[View; 1]>>,
    swept_at: Micros,
    /// The height at which each account last revoked a key, if that was lately.
    revoked: Generations<Map<(GroupId, Account), Height>>,
}

impl Viewers {
    pub fn open(&mut self, now: Micros, account: (GroupId, Account), asker: Asker) {
        let views = self.views.entry(account).or_default();
        views.retain(|view| view.asker != asker);
        views.push(View { asker, until: now + OPEN_FOR, through: Height::MAX });
    }

    /// If `record` revokes a key, each follower must read again to see any later commit.
    pub fn note(&mut self, now: Micros, &Header { group, height, .. }: &Header, record: &Record) {
        let Record::Noted { owner, action, .. } = record else { return };
        if matches!(**action, Action::RevokeKey { .. }) {
            let (account, latest) =
                ((group, *owner), self.revoked_at(&(group, *owner)).max(Some(height)));
            self.revoked.at(now, REVOKED_FOR, |_| false).extend(latest.map(|at| (account, at)));
            for view in self.views.get_mut(&account).into_iter().flatten() {
                view.through = view.through.min(height);
            }
        }
    }

    pub fn revoked_at(&self, account: &(GroupId, Account)) -> Option<Height> {
        self.revoked.iter().find_map(|revoked| revoked.get(account)).copied()
    }

    /// Whether anyone follows an account, without which records need not be searched for them.
    pub fn are_any(&mut self, now: Micros) -> bool {
        if !self.views.is_empty() && now >= self.swept_at + OPEN_FOR {
            self.swept_at = now;
            self.views.retain(|_, views| {
                views.retain(|view| now < view.until);
                !views.is_empty()
            });
        }
        !self.views.is_empty()
    }

    /// Those who may see the account's records of the commit at `height`.
    pub fn of(
        &self,
        now: Micros,
        account: &(GroupId, Account),
        height: Height,
    ) -> impl Iterator<Item = Asker> {
        let views = self.views.get(account).into_iter().flatten();
        views.filter(move |view| now < view.until && height <= view.through).map(|view| view.asker)
    }
}
