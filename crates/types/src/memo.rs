//! The text that a payer gives a transfer, such as a bank's reference (O16).

use crate::hidden;
use crate::limits::MAX_MEMO;
use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};

/// A stranger writes it and the payee's programs show it. So it has nothing that commands a terminal,
/// turns a line around, or starts a cell in a spreadsheet that expects semicolons.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "ArrayString<MAX_MEMO>")]
pub struct Memo(ArrayString<MAX_MEMO>);

/// Text that cannot be a [`Memo`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a memo has 1 to {MAX_MEMO} bytes, with no semicolon or control character")]
pub struct BadMemo;

fn is_barred(character: char) -> bool {
    character == ';' || hidden::controls(character)
}

impl Memo {
    /// Whether a new transfer may have it. History before format 6 has others.
    pub fn is_plain(&self) -> bool {
        !self.0.contains(hidden::marks_direction)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl TryFrom<ArrayString<MAX_MEMO>> for Memo {
    type Error = BadMemo;

    fn try_from(text: ArrayString<MAX_MEMO>) -> Result<Memo, BadMemo> {
        if text.is_empty() || text.contains(is_barred) { Err(BadMemo) } else { Ok(Memo(text)) }
    }
}

impl std::str::FromStr for Memo {
    type Err = BadMemo;

    fn from_str(text: &str) -> Result<Memo, BadMemo> {
        ArrayString::from(text).map_err(|_| BadMemo)?.try_into()
    }
}

impl std::fmt::Display for Memo {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

#[test]
fn only_short_plain_text_decodes() {
    let decodes = |text: &str| crate::codec::decode::<Memo>(&crate::codec::encode(&text)).is_ok();
    assert!(["RF18 5390", "=1+1", "<b>'\"é", &"x".repeat(64)].into_iter().all(decodes));
    assert!(!["", "a\nb", "\x1b[2J", "a;=1", "\u{202e}", &"é".repeat(33)].into_iter().any(decodes));
}
