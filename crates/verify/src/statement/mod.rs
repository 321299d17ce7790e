//! A trader's statement: CSV that carries its own certificates.
//!
//! Every cell follows from the certificates in the last column. To verify a statement is to check
//! those, make the rows again and compare. Each asset's rows run without a gap up to a certified
//! closing balance, so none can be left out.

mod cells;
pub(crate) mod export;
mod requests;
mod rows;
mod verify;

pub use requests::{EarlierRequests, closing_tag, pinning_tag};
pub use verify::{StatementError, verify};
pub(crate) use verify::{extracts, has_header, verify_vouched, voucher_texts};

use crate::{AccountCommit, Certified, Proven};
use harbourline_types::{
    Account, Balance, FillId, Genesis, GroupId, Record, RecordRef, SignedHeader,
};
use rows::Layout;
use std::io::Write;
use std::sync::Arc;

/// One asset's part of a statement.
#[derive(Clone, Debug)]
pub struct AssetStatement {
    pub asset: GroupId,
    /// The requests from before the first commit that took effect only later, oldest first.
    pub earlier: Vec<Arc<Proven>>,
    /// Oldest first and with no gap, up to the closing balance.
    pub commits: Vec<AccountCommit>,
    pub closing: Certified<Balance>,
    /// Whether earlier changes were asked for and are not served. A file does not show this.
    pub is_pruned: bool,
    /// Whether a member that is away may still keep them.
    pub is_away: bool,
}

impl AssetStatement {
    /// How many of the account's actions here are without their signed requests. Each was admitted
    /// in history that is not served, or before format 5, when nothing named an account's requests.
    pub fn unsigned(&self) -> usize {
        let mut named = crate::named_in(&self.commits);
        named.extend(self.earlier.iter().flat_map(|it| requests::actions_in(it)).map(|it| it.id));
        let stop = usize::from(requests::lack_a_stop(self));
        stop + self.commits.iter().map(|commit| commit.unsigned(&named)).sum::<usize>()
    }

    /// How many of the account's changes came before the first one here.
    pub fn omitted(&self) -> u64 {
        self.closing.value.sequence.saturating_sub(self.commits.len() as u64)
    }
}

/// An account's verified history.
#[derive(Clone, Debug)]
pub struct Statement {
    pub account: Account,
    pub assets: Vec<AssetStatement>,
}

impl Statement {
    /// The record of the read that closes `part`.
    fn closing_read<'a>(&self, part: &'a AssetStatement) -> Option<&'a (RecordRef, Record)> {
        let closing = Some((self.account, part.closing.value));
        let reads = part.closing.proof.records().iter();
        // That commit may also answer another caller, or a late copy of this statement's first read.
        let reads = reads.filter(|(_, it)| verify::balance_in(it) == closing);
        let rank = |id| (requests::are_listed(id), requests::are_as_closed(part, id));
        reads.min_by_key(|(_, it)| std::cmp::Reverse(it.subject().map(rank)))
    }

    /// The undecided fills that `part` may leave out, though its closing read has waited for them (S2).
    pub fn in_doubt<'a>(&self, part: &'a AssetStatement) -> &'a [FillId] {
        let read = self.closing_read(part).and_then(|(_, record)| record.reading());
        read.map_or(&[], |read| read.in_doubt)
    }

    /// Every header that it rests on. Their signers may since have been replaced.
    pub fn headers(&self) -> Vec<Arc<SignedHeader>> {
        self.proofs().map(|proven| proven.extract().header.clone()).collect()
    }

    pub(crate) fn proofs(&self) -> impl Iterator<Item = &Arc<Proven>> {
        self.assets.iter().flat_map(|asset| {
            let commits = asset.commits.iter().map(|commit| &commit.proven);
            asset.earlier.iter().chain(commits).chain([&asset.closing.proof])
        })
    }

    /// Its rows, for showing: each cell that is not empty with its column's name, and no certificates.
    pub fn rows<'a>(
        &'a self,
        genesis: &'a Genesis,
    ) -> impl Iterator<Item = impl Iterator<Item = (&'static str, String)>> + 'a {
        let named = |row: rows::Row| {
            // The apostrophe is only for spreadsheets.
            let bare = |cell: &str| cell.strip_prefix('\'').unwrap_or(cell).to_owned();
            let cells = rows::COLUMNS.into_iter().zip(row.cells().map(bare));
            Vec::from_iter(cells.take(rows::COLUMNS.len() - 1).filter(|it| !it.1.is_empty()))
        };
        let rows = rows::of(genesis, self, Layout::Current).map(named);
        rows.filter(|cells| !cells.is_empty()).map(Vec::into_iter)
    }

    pub fn write_csv(&self, genesis: &Genesis, out: impl Write) -> std::io::Result<()> {
        self.write_vouched(genesis, &[], out)
    }

    pub(crate) fn write_vouched(
        &self,
        genesis: &Genesis,
        vouchers: &[Arc<Proven>],
        out: impl Write,
    ) -> std::io::Result<()> {
        let mut writer = csv::Writer::from_writer(out);
        writer.write_record(rows::COLUMNS)?;
        for row in rows::of(genesis, self, Layout::Current).chain(rows::of_vouchers(vouchers)) {
            writer.write_record(row.cells().map(cells::printable))?;
        }
        writer.flush()
    }
}
