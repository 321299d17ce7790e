//! Has an account's changes name its signed requests, so that a statement can leave none out (O1).

use crate::accounts::{AccountNo, Accounts};
use crate::actions::Actions;
use harbourline_types::{Output, Record, Request, SignedRequest};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::sync::Arc;

/// The requests that wait, and whose owners have no account here yet. Waiting must not open one (O13).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unlisted(Vec<Arc<SignedRequest>>);

/// Marks the index of a request among those of an account's records, and sorts it after them.
pub(super) const REQUEST: u32 = 1 << 31;

fn is_under_way(actions: &Actions, signed: &SignedRequest) -> bool {
    !actions.under_way().is_empty()
        && signed.ids().iter().any(|id| actions.stage(&id.into()).is_some())
}

impl Accounts {
    /// The requests that this commit's changes must name, each with its owner. An account changes if
    /// `has_records`, or else for a request of its own that will have its effect in a later commit.
    pub(super) fn requests_to_list(
        &self,
        has_records: impl Fn(AccountNo) -> bool,
        (actions, unlisted): (&Actions, &mut Unlisted),
        out: &mut Output,
    ) -> Vec<(AccountNo, u32)> {
        let opened =
            unlisted.0.extract_if(.., |it| self.find(&it.request.owner).is_some_and(&has_records));
        opened.for_each(|signed| _ = out.push(Record::Restated(signed)));
        unlisted.0.retain(|it| is_under_way(actions, it));
        let (mut listed, mut idle, mut waiting) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (position, record) in out.records().iter().enumerate() {
            let index = out.index_of(position);
            let Some(signed) = record.request().filter(|_| !out.is_passing(index)) else {
                continue;
            };
            let (request, owner) = (&signed.request, &signed.request.owner);
            let goes_on = || is_under_way(actions, signed) && self.has_signed(request);
            match self.find_recent(owner) {
                Some(number) if has_records(number) => listed.push((number, index)),
                Some(number) => {
                    idle.push((number, index));
                    waiting.extend(goes_on().then_some(number));
                }
                None => unlisted.0.extend(goes_on().then(|| signed.clone())),
            }
        }
        listed.extend(idle.into_iter().filter(|(number, _)| waiting.contains(number)));
        listed
    }

    /// Whether the key is the owner's or one that it has granted. No stranger's request changes an account.
    pub(super) fn has_signed(&self, request: &Request) -> bool {
        let key = request.signing_key();
        key == request.owner
            || self.settings_of(&request.owner).is_some_and(|it| it.has_granted(&key))
    }
}
