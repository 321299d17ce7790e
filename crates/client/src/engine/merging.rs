//! Asks once for what many actions of one request need of one commit.
//!
//! A repeat's answers are old, so each of their records is fetched, and a member reads the whole commit
//! for each fetch. Each action keeps its own fetch, which goes if the merged one is not served in time.

use super::Core;
use super::jobs::{Job, Purpose, Wait, Work};
use super::retry::LONGEST_GAP;
use harbourline_types::{ActionId, Fetch, GroupId, Height, Select};
use std::collections::{BTreeMap, BTreeSet};

/// Fewer fetches than this go by themselves, so that no small request waits for a second try.
const FEWEST: usize = 8;

/// What fetches must share to be merged.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Kind {
    /// Its first action stands for the request, which is the credential for them all.
    request: ActionId,
    group: GroupId,
    height: Height,
    is_among: bool,
}

impl Core {
    fn mergeable<'a>(&self, job: &'a Job) -> Option<(Kind, &'a [u32])> {
        let Work::Fetch(Fetch { group, height, select }, purpose @ Purpose::Answer(_)) = &job.work
        else {
            return None;
        };
        let (Select::Records(indices) | Select::Among(indices)) = select else { return None };
        if job.access.as_ref().is_some_and(|access| !access.records.is_empty()) {
            return None;
        }
        let (request, _) = self.access_for(*purpose).request?.request.identified().next()?;
        let is_among = matches!(select, Select::Among(_));
        Some((Kind { request, group: *group, height: *height, is_among }, indices))
    }

    /// Merges the fetches among the jobs from `first` on, none of which has been sent.
    pub(super) fn merge_fetches(&mut self, first: u64) {
        let mut kinds = BTreeMap::<Kind, (Vec<u64>, BTreeSet<u32>)>::new();
        for (number, job) in self.jobs.table.range(first..) {
            if let Some((kind, indices)) = self.mergeable(job).filter(|_| job.wait == Wait::Broker)
            {
                let (numbers, all) = kinds.entry(kind).or_default();
                numbers.push(*number);
                all.extend(indices);
            }
        }
        kinds.retain(|_, (numbers, _)| numbers.len() >= FEWEST);
        for (Kind { group, height, is_among, .. }, (numbers, indices)) in kinds {
            let select = if is_among { Select::Among } else { Select::Records };
            let fetch = Fetch { group, height, select: select(indices.into_iter().collect()) };
            let Job { preferred, access, .. } = &self.jobs.table[&numbers[0]];
            let (via, access) = (*preferred, access.clone());
            let merged = self.jobs.add(group, Work::Fetch(fetch, Purpose::Merged), via).0;
            self.jobs.table.entry(merged).and_modify(|job| job.access = access);
            for number in numbers {
                self.jobs.put_after(number, merged, self.now.monotonic + LONGEST_GAP);
            }
        }
    }
}
