//! Reads opening balances from CSV as spreadsheets save it.

use anyhow::{Context, Result, anyhow, bail, ensure};
use csv::{Reader, ReaderBuilder, StringRecord};
use harbourline_types::decimal::Scale;
use harbourline_types::{Account, Asset, Atoms, Fund, Genesis, GroupId, Opening};
use std::collections::BTreeMap;

const COLUMNS: [&str; 3] = ["account", "asset", "amount"];
const SEPARATORS: [u8; 4] = *b",;\t|";
/// A cell with this many hex digits in a row is taken for an account, though perhaps a mistyped one.
const ACCOUNT_DIGITS: usize = 48;

/// What parts an amount's whole units from its fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DecimalMark {
    /// 1,250.50
    Point,
    /// 1.250,50
    Comma,
}

/// The balances in one order whatever the rows' order, so that all who assemble get one hash.
pub fn read(text: &str, genesis: &Genesis, mark: Option<DecimalMark>) -> Result<Opening> {
    let mut table = SEPARATORS
        .into_iter()
        .find_map(|separator| Table::find(text, separator))
        .context("no header row names the columns account, asset and amount, each once")?;
    if let Some(start) = table.stray {
        bail!("line {} has an account, but is above the header row", line(text, start));
    }
    let scales: Vec<_> = genesis.assets.iter().map(Asset::scale).collect();
    let mut balances = BTreeMap::<(Account, GroupId), (Atoms, usize)>::new();
    let mut row = StringRecord::new();
    while table.reader.read_record(&mut row)? {
        if row.iter().all(str::is_empty) {
            continue;
        }
        let start = start_of(&row);
        let at = || format!("line {}", line(text, start));
        let (key, amount) = table.balance(&row, genesis, &scales, mark).with_context(at)?;
        if let Some((_, first)) = balances.insert(key, (amount, start)) {
            bail!("{}: line {} already has this account and asset", at(), line(text, first));
        }
    }
    let mut opening = Opening::default();
    for ((account, asset), (amount, _)) in balances.into_iter().filter(|(_, row)| row.0 > 0) {
        if opening.accounts.last() != Some(&account) {
            opening.accounts.push(account);
        }
        let index = u32::try_from(opening.accounts.len() - 1)?;
        opening.funds.push(Fund { asset, from: index, to: index, amount });
    }
    Ok(opening)
}

fn start_of(row: &StringRecord) -> usize {
    row.position().map_or(0, |position| position.byte() as usize)
}

fn is_like_an_account(cell: &str) -> bool {
    cell.split(|it: char| !it.is_ascii_hexdigit()).any(|digits| digits.len() >= ACCOUNT_DIGITS)
}

/// The line of the row at byte `start`, which may point at the line ends before it.
fn line(text: &str, start: usize) -> usize {
    let rest = text[start..].trim_start_matches(['\r', '\n']);
    let before = text[..text.len() - rest.len()].replace("\r\n", "\n");
    before.matches(['\r', '\n']).count() + 1
}

/// A reader that stands after the header row.
struct Table<'a> {
    reader: Reader<&'a [u8]>,
    separator: u8,
    header: StringRecord,
    /// Where each of [`COLUMNS`] is.
    columns: [usize; 3],
    /// Where the first row above the header starts that is no title, as after sorting the whole file.
    stray: Option<usize>,
}

impl<'a> Table<'a> {
    fn find(text: &'a str, separator: u8) -> Option<Table<'a>> {
        let mut builder = ReaderBuilder::new();
        builder.delimiter(separator).has_headers(false).flexible(true).trim(csv::Trim::All);
        let mut reader = builder.from_reader(text.as_bytes());
        let mut stray = None;
        let (header, columns) = reader.records().flatten().find_map(|row| {
            if stray.is_none() && row.iter().any(is_like_an_account) {
                stray = Some(start_of(&row));
            }
            let [account, asset, amount] = COLUMNS.map(|name| {
                let mut found = (0..row.len()).filter(|&i| row[i].eq_ignore_ascii_case(name));
                found.next().filter(|_| found.next().is_none())
            });
            Some((row, [account?, asset?, amount?]))
        })?;
        Some(Table { reader, separator, header, columns, stray })
    }

    fn balance(
        &self,
        row: &StringRecord,
        genesis: &Genesis,
        scales: &[Scale],
        mark: Option<DecimalMark>,
    ) -> Result<((Account, GroupId), Atoms)> {
        let swallows = |cell: &str| cell.lines().skip(1).any(is_like_an_account);
        ensure!(
            !row.iter().any(|cell| swallows(&cell.replace('\r', "\n"))),
            "a cell opens with a quote mark, and runs on over other accounts' rows"
        );
        // An unquoted 1,250 would otherwise read as 1.
        let headed = |column| self.header.get(column).is_some_and(|name| !name.is_empty());
        let spills = (self.columns[2] + 1..row.len()).any(|i| !headed(i) && !row[i].is_empty());
        let goes_on = |cell: &str| cell.starts_with(|first: char| first.is_ascii_digit());
        let is_long = row.len() > self.header.len();
        let spills = spills || is_long && row.get(self.columns[2] + 1).is_some_and(goes_on);
        ensure!(!spills, "a cell has no column; an amount with a comma in it must be quoted");
        let [account, asset, amount] = self.columns.map(|column| row.get(column).unwrap_or(""));
        if let Some(rest) = self.rest_of_amount(row) {
            bail!(
                "{amount},{rest} could be one amount, or an amount and another column's cell; \
                 put the amount in quotes if it has a comma, and else make its column the last"
            );
        }
        let key = Account::payee(account);
        let key = key.map_err(|why| anyhow!("the account {account:?}: {why}"))?;
        let group = genesis.find_asset(asset)?.0;
        let amount = plain_decimal(amount, mark)?;
        Ok(((key, group), scales[group.index()].parse(&amount)?))
    }

    /// The cell after the amount, if the comma between them could be the amount's own. An amount that
    /// has kept a comma was quoted, and so is whole.
    fn rest_of_amount<'r>(&self, row: &'r StringRecord) -> Option<&'r str> {
        let (amount, next) = (self.columns[2], self.columns[2] + 1);
        let may_be_cut = self.separator == b','
            && !self.columns.contains(&next)
            && !row.get(amount)?.contains(',');
        row.get(next).filter(|cell| may_be_cut && starts_with_a_number(cell))
    }
}

/// True of `000`, `250.50` and `000 EUR`, but not of a date or a reference such as `7-A1`.
fn starts_with_a_number(cell: &str) -> bool {
    let is_digit = |it: char| it.is_ascii_digit();
    let word = cell.split_whitespace().next().unwrap_or("");
    let rest = word.trim_start_matches(is_digit);
    let unit = rest.strip_prefix('.').unwrap_or(rest).trim_start_matches(is_digit);
    word.starts_with(is_digit) && !unit.contains(is_digit)
}

/// Rewrites an amount with a point and no grouping. It never guesses what a mark means.
fn plain_decimal(text: &str, mark: Option<DecimalMark>) -> Result<String> {
    let number = text.trim_matches(|it: char| !it.is_ascii_digit() && it != '.');
    let (point, other) = match mark {
        Some(DecimalMark::Comma) => (',', '.'),
        Some(DecimalMark::Point) => ('.', ','),
        None if text.contains(',') || text.contains('.') && grouped(number, &['.']) => bail!(
            "a mark in the amount {text:?} could part thousands or start a fraction; say which \
             mark starts one, with --decimal-mark point or comma"
        ),
        None => ('.', ' '),
    };
    let grouping = [other, ' ', '\'', '\u{2019}', '\u{a0}', '\u{202f}'];
    let (whole, fraction) = text.split_once(point).unwrap_or((text, ""));
    ensure!(
        !text.contains('/')
            && !fraction.contains(grouping)
            && (!whole.contains(grouping) || grouped(whole, &grouping)),
        "the amount {text:?} is not a decimal with {point:?} before its fraction"
    );
    Ok(text.replace(grouping, "").replace(point, "."))
}

/// Whether `marks` part `whole` into thousands.
fn grouped(whole: &str, marks: &[char]) -> bool {
    let mut groups = whole.split(marks);
    let leads = |first: &str| (1..=3).contains(&first.len()) && !first.starts_with('0');
    groups.next().is_some_and(leads) && groups.all(|group| group.len() == 3)
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::fixture;

    /// Reads `text` with `@a` and `@b` standing for two accounts, into assets of 2 decimals.
    fn balances(text: &str, mark: Option<DecimalMark>) -> Result<Opening, String> {
        let [a, b] = [0, 1].map(|trader| fixture::trader_key(trader).public().to_string());
        let text = text.replace("@a", &a).replace("@b", &b).replace("@c", &b.to_lowercase());
        read(&text, &fixture::small_network(2, 1, 1).0, mark).map_err(|error| format!("{error:#}"))
    }

    #[test]
    fn every_way_of_saving_gives_one_result() {
        let clean = balances("account,asset,amount\n@a,A0,1250.50\n@b,A1,3\n", None).unwrap();
        assert_eq!([0, 1].map(|asset| clean.supply(GroupId(asset))), [Some(125_050), Some(300)]);
        for (text, mark) in [
            (
                "Opening, 2027\r\n\r\nAmount, ASSET ,Note,Account\r\n3,a1,x,@b\r\n,,,\r\n1250.5,A0,,@a",
                None,
            ),
            (
                "sep=;\naccount;asset;amount;\n@a;A0;1.250,50;\n@b;A1;3;\n@b;A0;0;",
                Some(DecimalMark::Comma),
            ),
            ("account,asset,amount\r@a,A0,\"1,250.50\"\r@b,A1,3.00\r", Some(DecimalMark::Point)),
            ("account\tasset\tamount\n@a\tA0\t1 250.50\n@b\tA1\t3\n", None),
            ("account,asset,amount,on\n@a,A0,1250.500,2027-01-08\n@b,A1,3,8.1.2027", None),
            ("account,asset,amount\n@a,A0,1250.5\n@b,A1,3.000", Some(DecimalMark::Point)),
            ("account;asset;amount;desk\n@a;A0;1250.5;250\n@b;A1;3;7", None),
            ("asset,amount,account\nA0,1250.5,@a\nA1,3,@b", None),
            (
                "account,asset,amount,desk\n@a,A0,\"1.250,5\",250\n@b,A1,\"3,0\",7",
                Some(DecimalMark::Comma),
            ),
        ] {
            assert_eq!(balances(text, mark).as_ref(), Ok(&clean), "{text}");
        }
    }

    #[test]
    fn an_account_with_no_checksum_gets_no_balance() {
        let refusal = balances("account,asset,amount\n@c,A0,1", None).unwrap_err();
        assert!(refusal.contains("line 2") && refusal.contains("checksum"), "{refusal}");
    }

    #[test]
    fn a_balance_above_the_header_is_refused_however_many_there_are() {
        for rows in [1, 200] {
            let text =
                format!("Opening\n{}account,asset,amount\n@b,A1,3", "@a,A0,1\n".repeat(rows));
            assert!(balances(&text, None).unwrap_err().contains("line 2 has an account"));
        }
    }

    #[test]
    fn an_account_that_is_no_point_of_the_curve_is_refused() {
        let text = format!("account,asset,amount\n02{},A0,1", "00".repeat(31));
        assert!(balances(&text, None).unwrap_err().contains("nobody can sign"));
    }

    #[test]
    fn what_could_be_misread_is_refused_with_its_line() {
        for (rows, mark, cause) in [
            (",asset,amount\r\n\r\n@a,A0,1,250", None, "line 3: a cell has no column"),
            (
                ",asset,amount,name\n@a,A0,1,\"Al\n@b,A0,1,Bo",
                None,
                "line 2: a cell opens with a quote",
            ),
            (",asset,amount,note\n@a,A0,1,250,", None, "line 2: a cell has no column"),
            (",asset,amount\n@a,A0,\"1,250\"", None, "--decimal-mark"),
            (";asset;amount\n@a;A0;1.250", None, "--decimal-mark"),
            (",asset,amount\n@a,A0,250.000", None, "line 2: a mark in the amount \"250.000\""),
            (",asset,amount\n@a,A0,+250.000", None, "--decimal-mark"),
            (",asset,amount,note\n@a,A0,250,000", None, "line 2: 250,000 could be one amount"),
            (",asset,amount,note\n@a,A0,1,250.50", Some(DecimalMark::Point), "could be one"),
            (",asset,amount,note\n@a,A0,1.250,5", Some(DecimalMark::Comma), "could be one"),
            (",asset,amount,note\n@a,A0,250, 000 EUR", None, "could be one"),
            (",asset,amount,note,desk\n@a,A0,2,500,000", None, "could be one"),
            (",asset,before,amount,note\n@a,A0,1,250,300", None, "could be one"),
            (";asset;amount\n@a;A0;1.25", Some(DecimalMark::Comma), "not a decimal with ','"),
            (",asset,amount\n@a,A0,1.2E+11", None, "not a plain decimal"),
            (",asset,amount\n@a,A0,1/2", None, "not a decimal"),
            (",asset,amount\n@a,A0,0.001", None, "not a multiple of 0.01"),
            (",asset,amount\n@a,A0,", None, "not a plain decimal"),
            (",asset,amount\n@a,A9,1", None, "no asset \"A9\""),
            (",asset,amount\nTotal,,1", None, "line 2: the account \"Total\""),
            (",asset,amount\n@a,A0,1\n@a,a0,1", None, "line 3: line 2 already has"),
            (",asset,amount,amount\n", None, "no header row"),
        ] {
            let error = balances(&format!("account{rows}"), mark).unwrap_err();
            assert!(error.contains(cause), "{rows}: {error}");
        }
    }
}
