//! Cells that a spreadsheet neither runs nor rounds.

/// Spreadsheets keep this many significant digits of a number.
const KEPT_DIGITS: usize = 15;
/// The columns that hold numbers.
const NUMBERS: [&str; 7] = ["sequence", "amount", "free", "escrowed", "size", "price", "balance"];

/// What spreadsheets read as a month, a day or a truth value, in English, German, French, Spanish,
/// Italian, Portuguese and Dutch. They take a word's beginning too.
const VALUE_WORDS: &str = "january february march april may june july august september october \
    november december monday tuesday wednesday thursday friday saturday sunday true false \
    jänner märz mrz mai juni juli oktober dezember wahr falsch \
    janvier février mars avril juin juillet août septembre octobre novembre décembre vrai faux \
    enero febrero marzo abril mayo junio julio agosto septiembre octubre noviembre diciembre \
    verdadero falso gennaio febbraio aprile maggio giugno luglio settembre ottobre dicembre vero \
    janeiro fevereiro março maio junho julho setembro outubro novembro dezembro verdadeiro \
    januari februari maart mrt mei augustus waar onwaar";

/// A name that came from outside. One that could be read as a formula, a number or a date gets an
/// apostrophe before it.
pub fn text(name: &str) -> String {
    let word = name.split(|it: char| !it.is_alphabetic()).next().unwrap_or("").to_lowercase();
    let is_value = word.len() >= 3 && VALUE_WORDS.split(' ').any(|it| it.starts_with(&word));
    if word.is_empty() || is_value { format!("'{name}") } else { name.to_owned() }
}

/// A cell with its control characters escaped, which a spreadsheet may drop and a terminal obey.
pub fn printable(cell: &str) -> String {
    let mut printable = String::with_capacity(cell.len());
    for character in cell.chars() {
        match character.is_control() {
            true => printable.extend(character.escape_default()),
            false => printable.push(character),
        }
    }
    printable
}

/// A decimal. One that a spreadsheet would change stays text.
pub fn number(decimal: String) -> String {
    match value(&decimal) {
        Some((_, digits, _)) if digits.len() <= KEPT_DIGITS => decimal,
        _ => format!("'{decimal}"),
    }
}

/// A decimal's sign, significant digits and power of ten.
fn value(cell: &str) -> Option<(bool, String, i64)> {
    let (mantissa, exponent) = cell.split_once(['e', 'E']).unwrap_or((cell, "0"));
    let unsigned = mantissa.strip_prefix('-').unwrap_or(mantissa);
    let (whole, fraction) = unsigned.split_once('.').unwrap_or((unsigned, ""));
    let all = [whole, fraction].concat();
    if all.is_empty() || !all.bytes().all(|byte| byte.is_ascii_digit()) {
        return None;
    }
    let exponent = i64::from(exponent.parse::<i32>().ok()?);
    let significant = all.trim_end_matches('0');
    let power = exponent + whole.len() as i64 - significant.len() as i64;
    Some(match significant.trim_start_matches('0') {
        "" => (false, String::new(), 0),
        digits => (unsigned.len() < mantissa.len(), digits.to_owned(), power),
    })
}

/// A time, also as Gnumeric writes it: with slashes, and in UTC without saying so.
pub fn time(cell: &str) -> Option<jiff::Timestamp> {
    let cell = cell.replace('/', "-");
    let in_utc = || jiff::tz::Offset::UTC.to_timestamp(cell.parse().ok()?).ok();
    // A civil time's parser would skip the name of a zone.
    cell.parse().ok().or_else(|| in_utc().filter(|_| !cell.contains('[')))
}

/// Whether `found` says in `column` what `written` said. A spreadsheet may drop the apostrophe, or
/// write the amount `240.00` as `240` and `0.00000001` as `1E-08`. Text counts letter for letter.
pub fn same(column: &str, written: &str, found: &str) -> bool {
    let unmarked = |cell| str::strip_prefix(cell, '\'').unwrap_or(cell);
    let (written, bare) = (unmarked(written), unmarked(found));
    // Cells are read without the spaces around them.
    let is_as_written = written.trim_end() == bare || written.trim() == found;
    is_as_written
        || match column {
            "time" | "as_of" => time(written).is_some_and(|it| time(bare) == Some(it)),
            _ if NUMBERS.contains(&column) => {
                value(written).is_some_and(|it| value(bare) == Some(it))
            }
            "account" | "signed_by" => written.eq_ignore_ascii_case(bare),
            _ => false,
        }
}

/// The same for a number that has a comma in place of its point.
pub fn same_with_comma(column: &str, written: &str, found: &str) -> bool {
    NUMBERS.contains(&column) && same(column, written, &found.replace(',', "."))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nothing_reaches_a_spreadsheet_as_a_formula_or_a_long_number() {
        assert_eq!(text("=SUM(A1)"), "'=SUM(A1)");
        assert_eq!(text("1/2"), "'1/2");
        assert_eq!(text("BTC/EUR"), "BTC/EUR");
        assert_eq!(number("-240.00".into()), "-240.00");
        assert_eq!(number("12345678.12345678".into()), "'12345678.12345678");
        assert_eq!(number("10/3".into()), "'10/3");
    }

    #[test]
    fn a_name_that_reads_as_a_date_or_a_truth_is_marked_as_text() {
        for name in ["jan-9", "DEC27", "Sept 3", "okt.9", "true", "Mon Jan 4"] {
            assert_eq!(text(name), format!("'{name}"));
        }
        for name in ["web-9", "market-1", "a1"] {
            assert_eq!(text(name), name);
        }
    }

    #[test]
    fn numbers_and_times_compare_by_value() {
        let time = "2027-01-05T00:59:59.170Z";
        for (column, written, found, is_same) in [
            ("amount", "240.00", "240", true),
            ("size", "0.00000001", "1E-08", true),
            ("amount", "-0.00", "0", true),
            ("time", time, "2027-01-05 01:59:59.17+01:00", true),
            ("as_of", time, "2027/01/05 00:59:59.17", true),
            ("time", time, "2027/01/05 00:59:59", false),
            ("time", time, "2027/01/05 00:59:59.17-01:00", false),
            ("time", time, "2027-01-05 00:59:59.17[Japan]", false),
            ("amount", "240.00", "24", false),
            ("amount", "1", "-1", false),
            ("free", "0", "", false),
            ("price", "123456", "1.2E+05", false),
        ] {
            assert_eq!(same(column, written, found), is_same, "{written} {found}");
        }
    }

    #[test]
    fn text_compares_letter_for_letter() {
        for (column, written, found, is_same) in [
            ("client_id", "'0004711", "0004711", true),
            ("client_id", "''a", "'a", true),
            ("client_id", "''a", "a", false),
            ("client_id", "a", "''a", false),
            ("client_id", "'0004711", "'4.711e3", false),
            ("client_id", "'0004711", "4711", false),
            ("client_id", "'2027-01-05T01:00Z", "'2027-01-05T02:00+01", false),
            ("note", "memo: to 1QxYzWk", "memo: to 1qXyZwK", false),
        ] {
            assert_eq!(same(column, written, found), is_same, "{written} {found}");
        }
    }
}
