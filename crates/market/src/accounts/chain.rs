//! Ends a commit with one link in the chain of each account that its records concern. A link names
//! the account's signed requests, so that a statement can leave none out (O1).

use crate::accounts::directory::words;
use crate::accounts::{AccountNo, Accounts};
use crate::actions::Actions;
use crate::tables::{Lookup, WINDOW};
use harbourline_types::{Account, AccountChange, Output, Record, Request, Shares, SignedRequest};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

/// The requests that wait, and whose owners have no account here yet. Waiting must not open one (O13).
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Unlisted(Vec<Arc<SignedRequest>>);

/// What a commit has of one account.
struct Tally {
    account: Account,
    records: u32,
    /// The position of the last of them, since a record may name an account twice.
    last: Option<u32>,
    /// The positions of its requests.
    requests: Vec<u32>,
}

/// In the order in which the records first name their accounts.
struct Tallies {
    all: Vec<Tally>,
    places: Lookup<(u128, u128), Option<u32>>,
}

impl Tallies {
    fn of_records(out: &Output) -> Tallies {
        let (records, shares) = (out.records(), out.shares());
        let room = records.len() / 2;
        let mut tallies =
            Tallies { all: Vec::with_capacity(room), places: Lookup::with_capacity(room) };
        (0..).zip(records).for_each(|it| tallies.count(it, &shares, out));
        tallies
    }

    fn count(&mut self, (position, record): (u32, &Record), shares: &Shares, out: &Output) {
        let index = out.index_of(position as usize);
        shares.for_each_account(index, record, |account| {
            let tally = self.enter(account);
            tally.records += u32::from(tally.last.replace(position) != Some(position));
        });
        if let Some(signed) = record.request().filter(|_| !out.is_passing(index)) {
            self.enter(&signed.request.owner).requests.push(position);
        }
    }

    fn enter(&mut self, account: &Account) -> &mut Tally {
        let place = self.places.enter(words(account)).get_or_insert_with(|| {
            self.all.push(Tally {
                account: *account,
                records: 0,
                last: None,
                requests: Vec::new(),
            });
            self.all.len() as u32 - 1
        });
        &mut self.all[*place as usize]
    }

    /// States again the waiting requests of the accounts that now have a change to name them.
    fn restate(&mut self, unlisted: &mut Unlisted, out: &mut Output) {
        unlisted.0.retain(|signed| {
            let place = self.places.get(&words(&signed.request.owner)).copied().flatten();
            let tally = place.map(|it| &mut self.all[it as usize]).filter(|it| it.records > 0);
            let Some(tally) = tally else { return true };
            tally.requests.push(out.records().len() as u32);
            out.push(Record::Restated(signed.clone()));
            false
        });
    }
}

fn is_under_way(actions: &Actions, signed: &SignedRequest) -> bool {
    !actions.under_way().is_empty()
        && signed.ids().iter().any(|id| actions.stage(&id.into()).is_some())
}

impl Accounts {
    pub fn chain(&mut self, (actions, unlisted): (&Actions, &mut Unlisted), out: &mut Output) {
        let mut tallies = Tallies::of_records(out);
        tallies.restate(unlisted, out);
        unlisted.0.retain(|it| is_under_way(actions, it));
        let mut changed = Vec::with_capacity(tallies.all.len());
        for window in tallies.all.chunks_mut(WINDOW) {
            self.warm(window.iter().map(|tally| &tally.account), |_| ());
            changed.extend(window.iter_mut().filter_map(|tally| {
                Some((self.changed_by(tally, (actions, unlisted), out)?, tally))
            }));
        }
        changed.sort_unstable_by_key(|(number, _)| *number);
        changed.into_iter().for_each(|(number, tally)| self.link(number, tally, out));
    }

    /// An account changes if records concern it, or else for a request of its own that will have its
    /// effect in a later commit.
    fn changed_by(
        &mut self,
        tally: &Tally,
        (actions, unlisted): (&Actions, &mut Unlisted),
        out: &Output,
    ) -> Option<AccountNo> {
        if tally.records > 0 {
            return Some(self.enter(&tally.account));
        }
        let requests = tally.requests.iter().filter_map(|at| out.records()[*at as usize].request());
        let mut going_on =
            requests.filter(|it| is_under_way(actions, it) && self.has_signed(&it.request));
        let Some(number) = self.find(&tally.account) else {
            unlisted.0.extend(going_on.cloned());
            return None;
        };
        going_on.next().map(|_| number)
    }

    fn link(&mut self, number: AccountNo, tally: &mut Tally, out: &mut Output) {
        tally.requests.iter_mut().for_each(|it| *it = out.index_of(*it as usize));
        let balance = &mut self.get_mut(number).balance;
        balance.sequence += 1;
        out.push(Record::Account(AccountChange {
            account: tally.account,
            sequence: balance.sequence,
            previous: std::mem::replace(&mut balance.height, out.height()),
            records: tally.records,
            free: balance.free,
            escrowed: balance.escrowed,
            requests: std::mem::take(&mut tally.requests),
        }));
    }

    /// Whether the key is the owner's or one of its trading keys. Any other's request is a stranger's,
    /// whomever it names, and changes no account.
    pub(super) fn has_signed(&self, request: &Request) -> bool {
        let key = request.signing_key();
        key == request.owner
            || self.settings_of(&request.owner).is_some_and(|it| it.trading_key(&key).is_some())
    }

    /// Whether it is from somebody with funds here, and so more than anyone can send for nothing (K9).
    pub fn is_paid_for(&self, request: &Request) -> bool {
        self.has_signed(request) && self.has_funds(&request.owner)
    }
}
