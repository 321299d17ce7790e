//! Checks a statement against the genesis file alone.

use super::rows::{self, ADDED, CERTIFICATE, COLUMNS, CONTINUED, IN_DOUBT, Layout, NOTE, VOUCHER};
use super::{AssetStatement, Statement, cells, requests};
use crate::{AccountCommit, Certified, Proven, request_in, saved::from_text};
use harbourline_types::{Account, Balance, Extract, Genesis, Query, Reading, Record, Verifier};
use std::sync::Arc;

/// Why a statement does not verify. Rows are numbered as a text editor numbers lines.
#[derive(Debug, thiserror::Error)]
pub enum StatementError {
    #[error("it is not UTF-8 CSV; save it as \"CSV UTF-8\": {0}")]
    Unreadable(#[from] csv::Error),
    #[error(
        "it is not JSON, and no row near the top has a statement's column names, separated by commas, semicolons or tabs"
    )]
    NoHeader,
    #[error("the column {0:?} is missing")]
    MissingColumn(&'static str),
    #[error("row {0}: the certificate is damaged or forged, or is of another network")]
    BadCertificate(u64),
    #[error("row {0}: rows before this one are missing, out of order or of another account")]
    Gap(u64),
    #[error("row {0}: the certificate leaves out a signed request")]
    Unsigned(u64),
    #[error("its first rows, or the earlier requests behind them, are not those it was made with")]
    OtherStart,
    #[error("it ends before its closing balance")]
    Unfinished,
    #[error("row {row}, column {column:?}: the certificates say {certified:?}, not {found:?}")]
    Altered { row: u64, column: &'static str, certified: String, found: String },
    #[error("row {0} has no certificate behind it")]
    Uncertified(u64),
    #[error("row {0} has text outside the statement's columns, which nothing certifies")]
    ExtraColumn(u64),
    #[error("its certificates do not show every balance of one asset at that time")]
    NotAllBalances,
    #[error(
        "cannot tell whether a trade is left out: the file has no watermark. Either that was taken out, or release 0.6 or before made the file; export that time again"
    )]
    NoWatermark,
    #[error(
        "cannot tell: it leaves out some of what its certificates show. Either that was taken out, or release 0.5 made the file; make the statement again"
    )]
    OlderLayout,
}

/// Nothing certifies the rows above the header, so they have room for a title, and for no entry.
const MOST_TITLE_ROWS: usize = 8;
const MOST_TITLE_CELLS: usize = 2;

pub(super) struct Line {
    pub number: u64,
    /// The certificate's is the last.
    pub cells: Vec<String>,
    /// A spreadsheet saves with semicolons where its numbers have a decimal comma.
    has_decimal_comma: bool,
}

/// A file's row of column names, and the rows below it.
pub(super) struct Table<'a> {
    pub names: csv::StringRecord,
    records: csv::StringRecordsIntoIter<&'a [u8]>,
    separator: u8,
    /// The number of a row above the names that is more than a title.
    stray: Option<u64>,
}

impl Line {
    fn certificate(&self) -> &str {
        self.cells.last().map_or("", |cell| cell)
    }

    /// Fails unless its cells under `columns` say what is `certified`.
    pub(super) fn compare(
        &self,
        columns: &[&'static str],
        certified: &[&str],
    ) -> Result<(), StatementError> {
        for ((column, certified), found) in columns.iter().zip(certified).zip(&self.cells) {
            // Formats 2 and 3 wrote control characters as they are.
            let says = |written: &str| {
                cells::same(column, written, found)
                    || self.has_decimal_comma && cells::same_with_comma(column, written, found)
            };
            if !says(certified) && !says(&cells::printable(certified)) {
                let [certified, found] =
                    [*certified, found].map(|cell| cell.chars().take(80).collect());
                return Err(StatementError::Altered { row: self.number, column, certified, found });
            }
        }
        Ok(())
    }
}

/// The account and balance of a certified read of one account.
pub(super) fn balance_in(record: &Record) -> Option<(Account, Balance)> {
    let answer = record.reading()?;
    let (Query::Balances(asked), Reading::Balances(found)) = (answer.query, answer.reading) else {
        return None;
    };
    asked.first().copied().zip(found.first().copied())
}

pub(super) fn place(header: &csv::StringRecord, name: &str) -> Option<usize> {
    header.iter().position(|cell| cell.eq_ignore_ascii_case(name))
}

/// The table that has most of `columns`, with whichever separator it was saved.
pub(super) fn table<'a>(bytes: &'a [u8], columns: &[&str]) -> Result<Table<'a>, StatementError> {
    for separator in *b",;\t" {
        let mut records = csv::ReaderBuilder::new()
            .delimiter(separator)
            .has_headers(false)
            .flexible(true)
            .trim(csv::Trim::All)
            .from_reader(bytes)
            .into_records();
        let mut stray = None;
        for _ in 0..=MOST_TITLE_ROWS {
            let Some(names) = records.next().transpose()? else { break };
            let found = columns.iter().filter(|name| place(&names, name).is_some()).count();
            if found > columns.len() / 2 {
                return Ok(Table { names, records, separator, stray });
            } else if names.iter().skip(MOST_TITLE_CELLS).any(|cell| !cell.is_empty()) {
                stray.get_or_insert(names.position().map_or(0, csv::Position::line));
            }
        }
    }
    Err(StatementError::NoHeader)
}

/// Whether `bytes` start as a statement does.
pub(crate) fn has_header(bytes: &[u8]) -> bool {
    table(bytes, &COLUMNS).is_ok()
}

/// The rows below the header, less blank ones.
fn read(bytes: &[u8]) -> Result<(Vec<Line>, Layout), StatementError> {
    let table = table(bytes, &COLUMNS)?;
    let places = COLUMNS.map(|name| place(&table.names, name));
    let is_first = places[ADDED].iter().all(Option::is_none);
    let is_needed = |column: &usize| !is_first || !ADDED.contains(column);
    if let Some(column) = (0..COLUMNS.len()).filter(is_needed).find(|n| places[*n].is_none()) {
        return Err(StatementError::MissingColumn(COLUMNS[column]));
    }
    let lines = lines(table, &places)?;
    let layout = match lines.iter().any(|line| line.cells[NOTE].starts_with(IN_DOUBT)) {
        _ if is_first => Layout::First,
        true => Layout::Third,
        false => Layout::Second,
    };
    Ok((lines, layout))
}

/// The cells at `places` of each row that is not blank.
pub(super) fn lines(
    Table { records, separator, stray, .. }: Table,
    places: &[Option<usize>],
) -> Result<Vec<Line>, StatementError> {
    if let Some(row) = stray {
        return Err(StatementError::Uncertified(row));
    }
    let mut lines = Vec::new();
    for record in records {
        let record = record?;
        let cell = |at: &Option<usize>| at.and_then(|at| record.get(at)).unwrap_or("").to_owned();
        let cells = places.iter().map(cell).collect();
        let number = record.position().map_or(0, csv::Position::line);
        let line = Line { number, cells, has_decimal_comma: separator == b';' };
        if record.iter().enumerate().any(|(n, cell)| !cell.is_empty() && !places.contains(&Some(n)))
        {
            return Err(StatementError::ExtraColumn(line.number));
        }
        if line.cells.iter().any(|cell| !cell.is_empty()) {
            lines.push(line);
        }
    }
    Ok(lines)
}

/// The rows' numbers and the texts of the certificates and vouchers.
pub(super) fn encoded(lines: &[Line]) -> (Vec<u64>, Vec<String>) {
    let (mut numbers, mut texts) = (Vec::new(), Vec::<String>::new());
    for (number, cell) in lines.iter().map(|line| (&line.number, line.certificate())) {
        if let Some(first) = cell.strip_prefix(CERTIFICATE).or(cell.strip_prefix(VOUCHER)) {
            numbers.push(*number);
            texts.push(first.to_owned());
        } else if let Some((more, text)) = cell.strip_prefix(CONTINUED).zip(texts.last_mut()) {
            text.push_str(more);
        }
    }
    (numbers, texts)
}

/// Each certificate or voucher, verified, with its row's number.
pub(super) fn certificates(
    genesis: &Arc<Genesis>,
    lines: &[Line],
) -> Result<Vec<(u64, Arc<Proven>)>, StatementError> {
    let (numbers, texts) = encoded(lines);
    let decode = |(row, text): (&u64, &String)| {
        from_text::<Extract>(text).map_err(|_| StatementError::BadCertificate(*row))
    };
    let extracts = numbers.iter().zip(&texts).map(decode).collect::<Result<_, _>>()?;
    let mut verifier = Verifier::new(genesis.clone());
    let verdicts = numbers.into_iter().zip(verifier.verify_each(extracts));
    let check = |(row, verdict): (u64, Result<_, _>)| {
        let proven = verdict.ok().map(|extract| Proven::new(extract, genesis.id()));
        let signed = |proven: &Arc<Proven>| {
            verifier.all_valid(proven.records().iter().filter_map(|(_, record)| request_in(record)))
        };
        Ok((row, proven.filter(signed).ok_or(StatementError::BadCertificate(row))?))
    };
    verdicts.map(check).collect()
}

/// Chains the certificates into each asset's run of commits and its closing balance.
fn assemble(certificates: Vec<(u64, Arc<Proven>)>) -> Result<Statement, StatementError> {
    let closing = |proven: &Proven| proven.records().iter().find_map(|(_, r)| balance_in(r));
    let (account, _) =
        certificates.last().and_then(|last| closing(&last.1)).ok_or(StatementError::Unfinished)?;
    let (mut assets, mut commits) = (Vec::<AssetStatement>::new(), Vec::<AccountCommit>::new());
    let mut earlier = Vec::<Arc<Proven>>::new();
    for (row, proven) in certificates {
        let (asset, height) = (proven.header().group, proven.header().height);
        let last_earlier = earlier.last().map(|it| it.header());
        if last_earlier.is_some_and(|it| it.group != asset || it.height >= height) {
            return Err(StatementError::Gap(row));
        }
        let is_request = |it: &Record| request_in(it).is_some_and(|it| it.request.owner == account);
        let follows = |sequence: u64| {
            commits.last().is_none_or(|last| {
                (last.proven.header().group, last.change.sequence) == (asset, sequence)
            })
        };
        if let Some((owner, balance)) = closing(&proven) {
            let is_new = assets.iter().all(|part| part.asset != asset);
            if owner != account || !is_new || !follows(balance.sequence) {
                return Err(StatementError::Gap(row));
            }
            let closing = Certified { value: balance, proof: proven };
            let commits = std::mem::take(&mut commits);
            assets.push(AssetStatement {
                asset,
                earlier: std::mem::take(&mut earlier),
                commits,
                closing,
                is_pruned: false,
                is_away: false,
            });
        } else if commits.is_empty() && proven.records().iter().all(|it| is_request(&it.1)) {
            earlier.push(proven);
        } else {
            let is_next =
                |commit: &AccountCommit| commit.change.sequence.checked_sub(1).is_some_and(follows);
            let commit = AccountCommit::new(proven, &account).filter(is_next);
            let commit =
                Some(commit.ok_or(StatementError::Gap(row))?).filter(AccountCommit::has_requests);
            commits.push(commit.ok_or(StatementError::Unsigned(row))?);
        }
    }
    let statement = Statement { account, assets };
    let is_as_closed = |part| {
        let closing = statement.closing_read(part).and_then(|(_, read)| read.subject());
        closing.is_some_and(|id| requests::are_as_closed(part, id))
    };
    let is_whole = statement.assets.iter().all(is_as_closed);
    is_whole.then_some(statement).ok_or(StatementError::OtherStart)
}

/// Verifies a statement's file, and returns what it proves.
pub fn verify(genesis: &Arc<Genesis>, csv: &[u8]) -> Result<Statement, StatementError> {
    Ok(verify_vouched(genesis, csv)?.0)
}

pub(crate) fn extracts(csv: &[u8]) -> Vec<Extract> {
    let lines = read(csv).map(|(lines, _)| lines).unwrap_or_default();
    crate::saved::extracts(&encoded(&lines).1).collect()
}

pub(crate) fn voucher_texts(csv: &[u8]) -> Vec<String> {
    let lines = read(csv).map(|(lines, _)| lines).unwrap_or_default();
    encoded(split_at_vouchers(&lines).1).1
}

pub(super) fn split_at_vouchers(lines: &[Line]) -> (&[Line], &[Line]) {
    let is_voucher = |line: &Line| line.certificate().starts_with(VOUCHER);
    lines.split_at(lines.iter().position(is_voucher).unwrap_or(lines.len()))
}

/// As [`verify`], with the vouchers that the file carries.
pub(crate) fn verify_vouched(
    genesis: &Arc<Genesis>,
    csv: &[u8],
) -> Result<(Statement, Vec<Arc<Proven>>), StatementError> {
    let (lines, layout) = read(csv)?;
    let (own, vouchers) = split_at_vouchers(&lines);
    let statement = assemble(certificates(genesis, own)?)?;
    let vouchers: Vec<_> = certificates(genesis, vouchers)?.into_iter().map(|it| it.1).collect();
    let compare = |layout| {
        let mut lines = lines.iter();
        for row in rows::of(genesis, &statement, layout).chain(rows::of_vouchers(&vouchers)) {
            lines.next().ok_or(StatementError::Unfinished)?.compare(&COLUMNS, &row.cells())?;
        }
        lines.next().map_or(Ok(()), |extra| Err(StatementError::Uncertified(extra.number)))
    };
    if compare(Layout::Current).is_err() {
        compare(layout)?;
        // A file's own word for its age counts for nothing. From format 5 changes name their requests.
        let mut commits = statement.assets.iter().flat_map(|part| &part.commits);
        let has_doubts = statement.assets.iter().any(|part| !statement.in_doubt(part).is_empty());
        if commits.any(|it| !it.change.requests.is_empty()) || has_doubts && layout != Layout::Third
        {
            return Err(StatementError::OlderLayout);
        }
    }
    Ok((statement, vouchers))
}
