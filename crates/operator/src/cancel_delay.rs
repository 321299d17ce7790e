//! A market's delay for cancels as an operator writes it: milliseconds, or `fence` (J7).

use harbourline_types::{FENCED, MAX_CANCEL_DELAY_MS, Millis};
use serde::Deserialize;
use std::{fmt, str::FromStr};

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "toml::Value")]
pub struct CancelDelay(pub Millis);

impl FromStr for CancelDelay {
    type Err = String;

    fn from_str(text: &str) -> Result<CancelDelay, String> {
        match text.parse() {
            _ if text == "fence" => Ok(CancelDelay(FENCED)),
            Ok(ms @ 0..=MAX_CANCEL_DELAY_MS) => Ok(CancelDelay(ms)),
            _ => Err(format!("a cancel delay must be 0 to {MAX_CANCEL_DELAY_MS} ms, or \"fence\"")),
        }
    }
}

impl TryFrom<toml::Value> for CancelDelay {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<CancelDelay, String> {
        value.as_str().map_or_else(|| value.to_string().parse(), str::parse)
    }
}

impl fmt::Display for CancelDelay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.0 {
            FENCED => f.write_str("cancels fenced"),
            ms => write!(f, "cancel delay {ms} ms"),
        }
    }
}

#[test]
fn a_delay_is_a_number_in_range_or_a_fence() {
    let read = |value: toml::Value| CancelDelay::try_from(value).ok().map(|it| it.0);
    assert_eq!([0.into(), 1_000.into(), "fence".into()].map(read), [0, 1_000, FENCED].map(Some));
    assert_eq!([1_001.into(), (-1).into(), "soon".into(), 0.5.into()].map(read), [None; 4]);
}
