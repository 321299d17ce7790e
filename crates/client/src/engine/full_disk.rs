//! A full disk refuses a sealed cancel like an order, so that must then go plain and show its key (J8).

use super::Core;
use super::jobs::{Body, Excuse, Job, Work};
use super::retry::AGREE_ON_REJECTION;
use harbourline_types::Reason;

const FULL: Excuse = Excuse::Rejected(Reason::DiskFull);

impl Core {
    fn is_disk_called_full(&self, job: &Job) -> bool {
        job.refusals(Reason::DiskFull) >= AGREE_ON_REJECTION.min(self.pool.most_brokers()).max(1)
    }

    /// Whether an honest broker has said so, or all that can be reached.
    pub(super) fn is_disk_surely_full(&self, job: &Job) -> bool {
        self.is_disk_called_full(job) && self.further_witness(job, FULL).is_none()
    }

    /// Sends a sealed cancel on at once, if only brokers that may all be liars have refused it.
    pub(super) fn tries_seal_elsewhere(&mut self, number: u64) -> bool {
        let job = &self.jobs.table[&number];
        let is_sealed_cancel = matches!(&job.work,
            Work::Request { body: Body::ToSeal(it), .. } if it.request.is_protective());
        let is_due = is_sealed_cancel && self.is_disk_called_full(job);
        let Some(peer) = is_due.then(|| self.further_witness(job, FULL)).flatten() else {
            return false;
        };
        self.jobs.table.entry(number).and_modify(|job| job.insists_on = Some(peer));
        self.resend(number);
        true
    }
}
