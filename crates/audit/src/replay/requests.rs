//! An account's change names just its own requests of that commit (O1).

use crate::Map;
use crate::violation::{Check, require};
use harbourline_types::{Account, Record, Rules};

/// The first rules under which it names any.
pub const SINCE: Rules = Rules(5);

pub(super) fn check(records: &[Record]) -> Check {
    let passing = records.iter().rev().find_map(|record| match record {
        Record::Passing(passing) => Some(passing),
        _ => None,
    });
    let mut own = Map::<Account, Vec<u32>>::default();
    for (index, record) in (0..).zip(records) {
        if let Some(signed) =
            record.request().filter(|_| !passing.is_some_and(|it| it.contains(index)))
        {
            own.entry(signed.request.owner).or_default().push(index);
        } else if let Record::Account(change) = record {
            let (account, due) = (change.account, own.remove(&change.account).unwrap_or_default());
            require!(
                change.requests == due,
                TrueRecords,
                "{account}'s change misnames its requests"
            );
        }
    }
    Ok(())
}
