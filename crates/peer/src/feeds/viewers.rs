//! Who may follow which private account (A3). A permitted read of the account's balance opens its
//! stream for a while, so the stream needs no check of its own. Followers make that read anyway,
//! every few seconds, to see that nothing is withheld.

use super::expiries::Expiries;
use crate::Map;
use crate::outbox::Asker;
use crate::wire::Expiry;
use harbourline_flow::Generations;
use harbourline_types::{
    Account, Action, GroupId, Header, Height, Micros, Millis, PublicKey, Record,
};
use smallvec::SmallVec;

/// How long one read keeps a stream open: over twice the WebSocket's gap between heartbeats.
const OPEN_FOR: Micros = 12_000_000;
/// A revocation is remembered for between one and two of these, which outlasts any read under way.
pub const REVOKED_FOR: Micros = 60_000_000;

struct View {
    asker: Asker,
    until: Micros,
    /// The last commit that it shows.
    through: Height,
    /// The granted key that opened it, if any. It shows no commit from that key's expiry on.
    key: Option<PublicKey>,
    ends: Millis,
}

#[derive(Default)]
pub struct Viewers {
    views: Map<(GroupId, Account), SmallVec<[View; 1]>>,
    swept_at: Micros,
    /// The height at which each account last revoked a key, if that was lately.
    revoked: Generations<Map<(GroupId, Account), Height>>,
    pub expiries: Expiries,
}

impl Viewers {
    /// Opens a stream that a read has been permitted for. One asker may follow it by several keys.
    pub fn open(
        &mut self,
        now: Micros,
        account: (GroupId, Account),
        asker: Asker,
        expiry: Option<Expiry>,
    ) {
        let (key, ends) = expiry.map_or((None, Millis::MAX), |it| (Some(it.key), it.ends));
        let views = self.views.entry(account).or_default();
        views.retain(|view| (view.asker, view.key) != (asker, key));
        // In order, so that `of` can give each asker once.
        let place = views.partition_point(|view| view.asker <= asker);
        views.insert(place, View { asker, until: now + OPEN_FOR, through: Height::MAX, key, ends });
    }

    /// If `record` revokes a key, each follower must read again to see any later commit. If it sets
    /// a key's expiry, that key's streams end no later.
    pub fn note(&mut self, now: Micros, header: &Header, record: &Record) {
        let Record::Noted { owner, action, .. } = record else { return };
        let &Header { group, height, .. } = header;
        if let Some((key, rights)) = action.granted_rights()
            && let Some(ends) = rights.expires_at
        {
            self.expiries.granted(now, header, (*owner, key), ends);
            let views = self.views.get_mut(&(group, *owner)).into_iter().flatten();
            views.filter(|view| view.key == Some(key)).for_each(|it| it.ends = it.ends.min(ends));
        }
        if matches!(**action, Action::RevokeKey { .. }) {
            let (account, latest) =
                ((group, *owner), self.revoked_at(&(group, *owner)).max(Some(height)));
            self.revoked.at(now, REVOKED_FOR, |_| false).extend(latest.map(|at| (account, at)));
            for view in self.views.get_mut(&account).into_iter().flatten() {
                view.through = view.through.min(height);
            }
        }
    }

    /// Each follower of an account in `group` must read again to see a commit after `last`.
    pub fn end_all(&mut self, group: GroupId, last: Height) {
        let views = self.views.iter_mut().filter(|(of, _)| of.0 == group).flat_map(|it| it.1);
        views.for_each(|view| view.through = view.through.min(last));
    }

    /// Those who follow the account by `key`, each with the time at which that ends.
    pub fn by_key(
        &self,
        account: &(GroupId, Account),
        key: PublicKey,
    ) -> impl Iterator<Item = (Asker, Millis)> {
        let views = self.views.get(account).into_iter().flatten();
        views.filter(move |view| view.key == Some(key)).map(|view| (view.asker, view.ends))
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

    /// Those who may see the account's records of this commit.
    pub fn of(
        &self,
        now: Micros,
        account: Account,
        &Header { group, height, time, .. }: &Header,
    ) -> impl Iterator<Item = Asker> {
        let views = self.views.get(&(group, account)).into_iter().flatten();
        let open = views.filter(move |it| now < it.until && height <= it.through && time < it.ends);
        let mut last = None;
        open.map(|view| view.asker).filter(move |asker| last.replace(*asker) != Some(*asker))
    }
}
