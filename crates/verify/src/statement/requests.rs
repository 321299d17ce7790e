//! The signed requests that a statement needs, to show which key did each thing.

use super::AssetStatement;
use crate::{AccountCommit, Proven, Signed};
use harbourline_types::{
    Action, ActionId, CloseCause, Closed, Completed, Digest, Genesis, Millis, Reason, Record, Tag,
    Verifier, codec,
};
use std::collections::HashSet;
use std::sync::Arc;

/// These start the tag of the read that closes a statement with `request` rows. The group certifies the
/// tag, so nobody can delete a request and pass the file off as one that never had it.
///
/// The first says that the statement's own commits hold every request behind its rows.
const SELF_CONTAINED: &[u8] = b"rows-4";
/// The rest of this one's tag is a hash of where the statement starts, and of its earlier requests.
const PINNED: &[u8] = b"rows-5";

fn marked(mark: &[u8], mut tag: Tag) -> Tag {
    tag.0[..mark.len()].copy_from_slice(mark);
    tag
}

/// The tag for a statement's first closing read.
pub fn closing_tag(random: Tag) -> Tag {
    marked(SELF_CONTAINED, random)
}

/// The tag with which `part` must be closed anew, unless its commits hold all its requests.
pub fn pinning_tag(part: &AssetStatement) -> Option<Tag> {
    (!part.earlier.is_empty() || part.unsigned() > 0).then(|| pin(part))
}

fn pin(part: &AssetStatement) -> Tag {
    let places = Vec::from_iter(part.earlier.iter().flat_map(|it| it.records()).map(|it| it.0));
    let digest = Digest::of(&codec::encode(&(part.omitted(), places)));
    marked(PINNED, Tag(*digest.0.first_chunk().expect("a digest is longer")))
}

/// Whether `part` has the requests that it had when the read `closing` was made.
pub(super) fn are_as_closed(part: &AssetStatement, closing: ActionId) -> bool {
    match closing.tag.0.starts_with(SELF_CONTAINED) {
        true => pinning_tag(part).is_none(),
        false => !are_listed(closing) || closing.tag == pin(part),
    }
}

pub(super) fn are_listed(closing: ActionId) -> bool {
    [SELF_CONTAINED, PINNED].iter().any(|mark| closing.tag.0.starts_with(mark))
}

pub(super) fn actions_in(proven: &Proven) -> impl Iterator<Item = Signed> {
    proven.records().iter().flat_map(|(_, record)| Signed::all_in(record))
}

/// The action whose signer the row of `record` names.
pub(super) fn action_of(record: &Record) -> Option<ActionId> {
    if let Record::Noted { id, .. } = record { Some(*id) } else { record.subject() }
}

/// Whether `action` can end an order, and leave no record in the account's history that names it.
pub(super) fn ends_orders(action: &Action) -> bool {
    match action {
        Action::Place(order) => order.replaces.is_some(),
        Action::CancelAll { .. } | Action::Cancel { .. } => true,
        _ => action.takes_back() && !action.is_bar(),
    }
}

/// Whether a cancel-all closes an order in `part` before that holds the request of any.
pub(super) fn lack_a_stop(part: &AssetStatement) -> bool {
    let has_stop = |proven: &Proven| {
        actions_in(proven).any(|it| matches!(it.action, Action::CancelAll { .. }))
    };
    let before = part.commits.iter().take_while(|it| !has_stop(&it.proven));
    !part.earlier.iter().any(|it| has_stop(it))
        && before.flat_map(AccountCommit::records).any(|(_, record)| {
            matches!(record, Record::Closed(Closed { cause: CloseCause::CancelAll, .. }))
        })
}

/// Whether `record` ends an order on a request that it does not name.
fn is_unnamed_end(record: &Record) -> bool {
    matches!(
        record,
        Record::Closed(Closed { cause: CloseCause::CancelAll | CloseCause::Replaced, .. })
            | Record::Completed(Completed {
                reason: Some(Reason::Stopped | Reason::CancelledFirst),
                ..
            })
    )
}

/// Picks the requests behind a statement's first rows, out of the commits before its start.
pub struct EarlierRequests {
    verifier: Verifier,
    wanted: HashSet<ActionId>,
    /// From this time on, any request that ends orders may be behind a row.
    ends_since: Millis,
    /// Newest first.
    found: Vec<Arc<Proven>>,
}

impl EarlierRequests {
    /// An end waits for its turn, and then for the fills under way.
    const END_TAKES: Millis = 15_000;

    pub fn behind(genesis: &Arc<Genesis>, commits: &[AccountCommit]) -> EarlierRequests {
        let named = crate::named_in(commits);
        let has_end = |it: &&AccountCommit| it.records().any(|it| is_unnamed_end(&it.1));
        let first_end = commits.iter().filter(has_end).map(|it| it.proven.header().time).min();
        let completed = commits.iter().flat_map(|it| it.records()).filter_map(|it| match &it.1 {
            Record::Completed(done) => Some(done.id).filter(|id| !named.contains(id)),
            _ => None,
        });
        let unsigned = commits.iter().flat_map(|it| it.unsigned_actions(&named));
        EarlierRequests {
            verifier: Verifier::new(genesis.clone()),
            wanted: unsigned.chain(completed).collect(),
            ends_since: first_end.map_or(Millis::MAX, |it| it.saturating_sub(Self::END_TAKES)),
            found: Vec::new(),
        }
    }

    /// Whether a commit of this time or an earlier one may have any.
    pub fn may_be_at(&self, time: Millis) -> bool {
        let window = self.verifier.genesis().timings.admit_window_ms;
        time >= self.ends_since
            || self.wanted.iter().any(|id| time >= id.admit_by.saturating_sub(window))
    }

    /// Takes the next older commit, and says whether to go on.
    pub fn take(&mut self, commit: &AccountCommit) -> bool {
        let time = commit.proven.header().time;
        let extract = commit.proven.cut(|at, record| {
            let is_behind = |it: &Signed| {
                self.wanted.remove(&it.id) || time >= self.ends_since && ends_orders(&it.action)
            };
            commit.change.requests.contains(&at.index)
                && Signed::all_in(record).filter(is_behind).count() > 0
        });
        let verified = extract.and_then(|it| self.verifier.verify(it).ok());
        self.found.extend(verified.map(|it| Proven::new(it, self.verifier.genesis().id())));
        self.may_be_at(time)
    }

    pub fn oldest_first(self) -> Vec<Arc<Proven>> {
        self.found.into_iter().rev().collect()
    }
}
