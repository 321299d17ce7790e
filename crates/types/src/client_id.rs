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

    /// What it has in common with every id that looks like it. One that only passes for ASCII is kept
    /// apart from that, so that it is refused, and never taken for a retry.
    pub fn look(&self) -> Cow<'_, str> {
        let spelling = self.spelling();
        if spelling.is_ascii() {
            return spelling;
        }
        Some(twins(&spelling)).filter(|look| !look.is_ascii()).map_or(spelling, Cow::Owned)
    }

    /// Whether a reader would take the two for one. Formats 5 and 6 let both run.
    pub fn resembles(&self, other: &ClientId) -> bool {
        use hidden::{controls, has_no_width};
        let seen = |id: &ClientId| {
            let shown = id.spelling().replace(|it| controls(it) || has_no_width(it), "");
            Vec::from_iter(twins(&shown).split_whitespace().map(str::to_owned))
        };
        seen(self) == seen(other)
    }

    /// Whether a new action may take it. Any other hides something, as an id does that was read with its
    /// file's line ending, or passes for ASCII, or has a character that every font shows as a box.
    pub fn is_plain(&self) -> bool {
        use hidden::{controls, has_no_width, is_space};
        let spelling = self.spelling();
        let is_box = |it: char| !it.is_ascii() && (!is_public_assigned(it) || it == '\u{fffd}');
        !self.0.contains(|it| controls(it) || has_no_width(it) || is_box(it))
            && self.0.trim_matches(is_space) == self.as_str()
            && (spelling.is_ascii() || !twins(&spelling).is_ascii())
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

/// The text as it is displayed, by Unicode's skeletons (UTS 39). Each ASCII character stands for itself,
/// since counters have both `0` and `O`.
fn twins(text: &str) -> String {
    let line = ParagraphBidiInfo::new(text, Some(Level::ltr()));
    let twins = String::from_iter(line.reorder_line(0..text.len()).nfd().map(twin));
    let mut characters = Vec::from_iter(twins.nfd());
    characters.dedup_by(|next, last| next == last && is_combining_mark(*next));
    String::from_iter(characters)
}

/// What `character` passes for. Where ASCII characters share a skeleton, it is the nearest of them.
fn twin(character: char) -> String {
    let text = character.to_string();
    if character.is_ascii() {
        return text;
    }
    // Some characters have a twin only before they are decomposed, and others only after.
    let shape = |text: &str| String::from_iter(skeleton(&String::from_iter(skeleton(text).nfkd())));
    let (own, plain) = (shape(&text), String::from_iter(text.nfkd()));
    if plain.is_ascii() && shape(&plain) == own {
        return plain;
    }
    let own = own.replace("rn", "m").replace("''", "\"").replace(&shape("%"), "%");
    match character {
        _ if character.is_numeric() => own.replace('l', "1").replace('O', "0"),
        _ if character.is_uppercase() => own.replace('l', "I"),
        _ if own == "l" && !character.is_alphabetic() => "|".into(),
        _ => own,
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
            ("Müller-I", "Müller-\u{406}"),
            ("Müller-O", "Müller-\u{41e}"),
            ("Müller-0", "Müller-\u{1d7ce}"),
            ("Müller-1", "Müller-\u{661}"),
            ("Müller-II", "Müller-\u{2161}"),
            ("Müller-m", "Müller-\u{ff4d}"),
            ("Müller|", "Müller\u{2223}"),
            ("Müller\"", "Müller\u{201d}"),
            ("Müller%", "Müller\u{66a}"),
            ("Ï", "\u{407}"),
            ("A%", "\u{410}%"),
            ("счёт", "cчëт"),
            ("한", "\u{1112}\u{1161}\u{11ab}"),
            ("ガ", "\u{ff76}\u{ff9e}"),
            ("\u{5d0}1", "1\u{5d0}"),
            ("é\u{e000}", "é\u{e001}"),
        ] {
            let (one, other) = (id(one), id(other));
            assert!(one.look() == other.look() || !other.is_plain(), "{one} and {other}");
            assert!(one.resembles(&other) || one.0.contains('\u{e000}'), "{one} and {other}");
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

    #[test]
    fn ascii_stays_distinct_beside_any_other_letter() {
        let ends =
            Vec::from_iter(('!'..='~').map(String::from).chain(["rn", "''"].map(Into::into)));
        for (before, after) in [("Zürich-", ""), ("счёт ", ""), ("\u{5d0}", ""), ("", "\u{301}")]
        {
            let looks =
                ends.iter().map(|end| id(&[before, end, after].concat()).look().to_string());
            assert_eq!(std::collections::BTreeSet::from_iter(looks).len(), ends.len(), "{before}");
        }
    }

    #[test]
    fn an_id_that_passes_for_ascii_is_not_taken_for_it() {
        for (ascii, odd) in [("A-7", "\u{410}-7"), ("A-10", "A\u{2013}10")] {
            assert!(id(ascii).look() != id(odd).look() && !id(odd).is_plain(), "{odd}");
        }
    }

    /// If this fails, a library's tables have changed, and members would disagree.
    #[test]
    fn every_character_has_the_look_that_ledgers_have_kept() {
        let mut hash = blake3::Hasher::new();
        for character in ('\0'..'\u{20000}').chain('\u{2f800}'..'\u{2fb00}') {
            let id = id(&format!("{character}1"));
            hash.update(id.look().as_bytes()).update(&[id.is_plain().into()]);
        }
        assert_eq!(&hash.finalize().to_hex()[..16], "b601857c1632395d");
    }
}
