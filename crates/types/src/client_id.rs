//! A trader's own name for an action, and when two names are one (O9).
//!
//! Ledgers keep ids by what these functions give, so no release may change that within a format.

use crate::{Digest, hidden, limits::MAX_CLIENT_ID};
use arrayvec::ArrayString;
use serde::{Deserialize, Serialize};
use std::borrow::Cow;
use unicode_bidi::{Level, ParagraphBidiInfo};
use unicode_normalization::UnicodeNormalization;
use unicode_normalization::char::{is_combining_mark, is_public_assigned};
use unicode_security::skeleton;

/// So many of an id's spaces or hyphens are each tried alone in disguise.
const FIRST_PLACES: usize = 4;

/// A trader's own name for an action.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "ArrayString<MAX_CLIENT_ID>")]
pub struct ClientId(ArrayString<MAX_CLIENT_ID>);

/// Text that cannot be a [`ClientId`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a client id has 1 to {MAX_CLIENT_ID} bytes")]
pub struct BadClientId;

impl ClientId {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// The text with its accents composed, and one plain space for each run of any kind. Two ids with
    /// one spelling are the same id.
    pub fn spelling(&self) -> Cow<'_, str> {
        if self.0.is_ascii() && !self.0.contains("  ") {
            return self.as_str().into();
        }
        let spaced = |character| if hidden::is_space(character) { ' ' } else { character };
        let mut characters = Vec::from_iter(self.0.chars().map(spaced).nfc());
        characters.dedup_by(|next, last| (*last, *next) == (' ', ' '));
        String::from_iter(characters).into()
    }

    /// What it has in common with every id that looks like it: Unicode's skeleton (UTS 39) of the text
    /// as it is displayed. ASCII stands for itself, since counters have both `0` and `O`.
    pub fn look(&self) -> Cow<'_, str> {
        let spelling = self.spelling();
        if spelling.is_ascii() {
            return spelling;
        }
        let line = ParagraphBidiInfo::new(&spelling, Some(Level::ltr()));
        let displayed = line.reorder_line(0..spelling.len());
        // Some characters have a twin only before they are decomposed, and others only after.
        let twins = String::from_iter(skeleton(&displayed).nfkd());
        let mut characters = Vec::from_iter(skeleton(&twins));
        characters.dedup_by(|next, last| next == last && is_combining_mark(*next));
        String::from_iter(characters).into()
    }

    /// Whether a new action may take it. Any other hides something, as an id does that was read with its
    /// file's line ending, or passes for ASCII, or has a character that every font shows as a box.
    pub fn is_plain(&self) -> bool {
        use hidden::{controls, has_no_width, is_space};
        let is_box = |it: char| !it.is_ascii() && (!is_public_assigned(it) || it == '\u{fffd}');
        !self.0.contains(|it| controls(it) || has_no_width(it) || is_box(it))
            && self.0.trim_matches(is_space) == self.as_str()
            && (self.spelling().is_ascii() || !self.look().is_ascii())
    }

    /// The usual other ways in which files and editors write it. Formats 5 and 6 kept only a hash of
    /// an id's very bytes, so these must be looked up one by one.
    pub fn disguises(&self) -> Vec<String> {
        let plain = self.spelling();
        let mut all = vec![plain.to_string(), plain.nfd().collect(), plain.nfkc().collect()];
        for (usual, odd) in [(" ", "\u{a0}"), (" ", "\u{202f}"), (" ", "  ")]
            .into_iter()
            .chain(["\u{2010}", "\u{2011}", "\u{2013}"].map(|dash| ("-", dash)))
            .chain([("'", "\u{2019}")])
        {
            let at_one = |(at, _)| [&plain[..at], odd, &plain[at + 1..]].concat();
            all.extend(plain.match_indices(usual).take(FIRST_PLACES).map(at_one));
            all.push(plain.replace(usual, odd));
        }
        for end in ["\r", "\n", "\r\n", "\t", " ", "\u{a0}", "\u{200b}"] {
            all.push([&plain, end].concat());
        }
        all.extend(["\u{feff}", " ", "\u{200b}"].map(|start| [start, &plain].concat()));
        all.sort_unstable();
        all.dedup();
        all
    }

    /// An action's number that follows from this id: a decimal number stands for itself.
    pub fn number(&self) -> u64 {
        let hashed = || {
            let hash = Digest::of(self.0.as_bytes()).0;
            u64::from_le_bytes(*hash.first_chunk().expect("a hash is longer than a number"))
        };
        self.0.parse().ok().filter(|n| *self == ClientId::from(*n)).unwrap_or_else(hashed)
    }
}

impl TryFrom<ArrayString<MAX_CLIENT_ID>> for ClientId {
    type Error = BadClientId;

    fn try_from(text: ArrayString<MAX_CLIENT_ID>) -> Result<ClientId, BadClientId> {
        if text.is_empty() { Err(BadClientId) } else { Ok(ClientId(text)) }
    }
}

impl std::str::FromStr for ClientId {
    type Err = BadClientId;

    fn from_str(text: &str) -> Result<ClientId, BadClientId> {
        ArrayString::from(text).map_err(|_| BadClientId)?.try_into()
    }
}

impl From<u64> for ClientId {
    fn from(number: u64) -> ClientId {
        number.to_string().parse().expect("a number has 1 to 20 digits")
    }
}

impl std::fmt::Display for ClientId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(&self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn id(text: &str) -> ClientId {
        text.parse().unwrap()
    }

    #[test]
    fn no_two_ids_that_look_alike_are_both_free() {
        for (one, other) in [
            ("sepa 4711", "sepa\u{a0}4711"),
            ("sepa 4711", "sepa  4711"),
            ("sepa 4711", "sepa\u{2800}4711"),
            ("sepa 4711", "sep\u{430} 4711"),
            ("INV-10", "\u{406}NV-10"),
            ("INV-10", "INV\u{2013}10"),
            ("INV-10", "INV-\u{ff11}\u{ff10}"),
            ("office", "o\u{fb03}ce"),
            ("Müller", "Mu\u{308}ller"),
            ("Müller", "Mu\u{308}\u{308}ller"),
            ("Müller", "\u{41c}üller"),
            ("Müller-1", "Müller\u{2212}\u{ff11}"),
            ("счёт", "cчëт"),
            ("한", "\u{1112}\u{1161}\u{11ab}"),
            ("ガ", "\u{ff76}\u{ff9e}"),
            ("\u{5d0}1", "1\u{5d0}"),
            ("é\u{e000}", "é\u{e001}"),
        ] {
            let (one, other) = (id(one), id(other));
            assert!(one.look() == other.look() || !other.is_plain(), "{one} and {other}");
        }
    }

    #[test]
    fn ids_that_look_different_are_both_free() {
        let all =
            ["0", "O", "1", "l", "I", "m", "rn", "Muller", "Müller", "счёт 1", "счёт 2", "注文"];
        assert!(all.iter().all(|text| id(text).is_plain()));
        let looks = all.iter().map(|text| id(text).look().into_owned());
        assert_eq!(std::collections::BTreeSet::from_iter(looks).len(), all.len());
    }

    /// If this fails, a library's tables have changed, and members would disagree.
    #[test]
    fn every_character_has_the_look_that_ledgers_have_kept() {
        let mut hash = blake3::Hasher::new();
        for character in ('\0'..'\u{20000}').chain('\u{2f800}'..'\u{2fb00}') {
            let id = id(&format!("{character}1"));
            hash.update(id.look().as_bytes()).update(&[id.is_plain().into()]);
        }
        assert_eq!(&hash.finalize().to_hex()[..16], "5360198d039dd132");
    }
}
