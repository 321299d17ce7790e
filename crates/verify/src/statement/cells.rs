//! Cells that a spreadsheet neither runs nor rounds.

/// Spreadsheets keep this many significant digits of a number.
const KEPT_DIGITS: usize = 15;

/// A name that came from outside. One that could be read as a formula, a number or a date gets an
/// apostrophe before it.
pub fn text(name: &str) -> String {
    if name.starts_with(char::is_alphabetic) { name.to_owned() } else { format!("'{name}") }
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

/// Whether `found` says what `written` said. A spreadsheet may drop the apostrophe, or write
/// `240.00` as `240` and `0.00000001` as `1E-08`.
pub fn same(written: &str, found: &str) -> bool {
    let [written, found] = [written, found].map(|cell| cell.trim().trim_start_matches('\''));
    let time = |cell: &str| cell.parse::<jiff::Timestamp>().ok();
    written.eq_ignore_ascii_case(found)
        || value(written).is_some_and(|written| value(found) == Some(written))
        || time(written).is_some_and(|written| time(found) == Some(written))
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
    fn numbers_and_times_compare_by_value() {
        for (written, found) in [
            ("240.00", "240"),
            ("0.00000001", "1E-08"),
            ("-0.00", "0"),
            ("2027-01-05T00:59:59.170Z", "2027-01-05 01:59:59.17+01:00"),
        ] {
            assert!(same(written, found), "{written} {found}");
        }
        for (written, found) in [("240.00", "24"), ("1", "-1"), ("0", ""), ("123456", "1.2E+05")] {
            assert!(!same(written, found), "{written} {found}");
        }
    }
}
