//! An [`Export`] as CSV: one row for each balance, and then the certificates, laid out as a statement's.

use super::cells;
use super::rows::{CERTIFICATE, VOUCHER, pieces};
use super::verify::{self, Line, StatementError, certificates, split_at_vouchers};
use crate::{Export, Proven, saved::to_text, time_text};
use harbourline_types::{Genesis, Millis};
use std::io::Write;
use std::sync::Arc;

const COLUMNS: [&str; 5] = ["as_of", "asset", "account", "balance", "certificate"];

pub fn has_header(csv: &[u8]) -> bool {
    verify::table(csv, &COLUMNS).is_ok_and(|table| verify::place(&table.names, "as_of").is_some())
}

fn read(csv: &[u8]) -> Result<Vec<Line>, StatementError> {
    let table = verify::table(csv, &COLUMNS)?;
    let places = COLUMNS.map(|name| verify::place(&table.names, name));
    match places.iter().position(Option::is_none) {
        Some(column) => Err(StatementError::MissingColumn(COLUMNS[column])),
        None => verify::lines(table, &places),
    }
}

fn rows<'a>(
    genesis: &Genesis,
    export: &'a Export,
    vouchers: &'a [Arc<Proven>],
) -> impl Iterator<Item = [String; COLUMNS.len()]> {
    let (asset, time) = (&genesis[export.asset], time_text(export.time));
    let (symbol, scale) = (cells::text(&asset.symbol), asset.scale());
    let row =
        move |account, balance, proof| [time.clone(), symbol.clone(), account, balance, proof];
    let balances = export.balances.iter().map(move |(account, atoms)| {
        let sign = if *atoms < 0 { "-" } else { "" };
        let balance = format!("{sign}{}", scale.format_wide(atoms.unsigned_abs()));
        (account.to_string(), cells::number(balance), String::new())
    });
    let own = export.evidence.iter().map(|it| (CERTIFICATE, it));
    let extracts = own.chain(vouchers.iter().map(|it| (VOUCHER, it)));
    let cells =
        extracts.flat_map(|(kind, it)| Vec::from_iter(pieces(kind, &to_text(it.extract()))));
    let all = balances.chain(cells.map(|cell| (String::new(), String::new(), cell)));
    all.map(move |(account, balance, proof)| row(account, balance, proof))
}

pub fn write(
    genesis: &Genesis,
    (export, vouchers): (&Export, &[Arc<Proven>]),
    out: impl Write,
) -> std::io::Result<()> {
    let mut writer = csv::Writer::from_writer(out);
    writer.write_record(COLUMNS)?;
    for row in rows(genesis, export, vouchers) {
        writer.write_record(row.map(|cell| cells::printable(&cell)))?;
    }
    writer.flush()
}

pub fn extracts(csv: &[u8]) -> Vec<harbourline_types::Extract> {
    crate::saved::extracts(&verify::encoded(&read(csv).unwrap_or_default()).1).collect()
}

pub fn voucher_texts(csv: &[u8]) -> Vec<String> {
    verify::encoded(split_at_vouchers(&read(csv).unwrap_or_default()).1).1
}

fn time_in(line: &Line) -> Option<Millis> {
    cells::time(&line.cells[0])?.as_millisecond().try_into().ok()
}

/// What the file proves, with the vouchers that it carries.
pub fn verify(
    genesis: &Arc<Genesis>,
    csv: &[u8],
) -> Result<(Export, Vec<Arc<Proven>>), StatementError> {
    let lines = read(csv)?;
    let proven =
        |lines| Ok(Vec::from_iter(certificates(genesis, lines)?.into_iter().map(|it| it.1)));
    let [evidence, vouchers]: [Result<_, StatementError>; 2] =
        <[_; 2]>::from(split_at_vouchers(&lines)).map(proven);
    let (evidence, vouchers) = (evidence?, vouchers?);
    let export = lines.first().and_then(time_in).and_then(|it| Export::of(genesis, it, evidence));
    let export = export.filter(|it| it.is_whole(genesis)).ok_or(StatementError::NotAllBalances)?;
    if !export.dates_trades {
        return Err(StatementError::NoWatermark);
    }
    let mut lines = lines.iter();
    for row in rows(genesis, &export, &vouchers) {
        let line = lines.next().ok_or(StatementError::NotAllBalances)?;
        line.compare(&COLUMNS, &row.each_ref().map(String::as_str))?;
    }
    lines.next().map_or(Ok((export, vouchers)), |it| Err(StatementError::Uncertified(it.number)))
}
