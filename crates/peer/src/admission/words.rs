//! Bounds what one member of another group can put in this member's blocks on its word alone (R7).

use crate::Map;
use harbourline_types::{Header, Height, Micros, PeerId, Seat, Word};

/// A larger word goes without its records.
pub const MAX_WORD_BYTES: usize = 256 << 10;
/// One member's words whose headers have no certificate here: how many, and their size.
const MAX_UNMATCHED: (usize, usize) = (32, 4 * MAX_WORD_BYTES);
/// How long each counts.
const UNMATCHED_FOR: Micros = 5_000_000;

#[derive(Default)]
struct Credit {
    /// The highest of its group's headers that has a certificate here.
    certified: Height,
    /// Each with its word's size, and when that came.
    unmatched: Vec<(Header, usize, Micros)>,
}

#[derive(Default)]
pub struct WordCredit(Map<PeerId, Credit>);

impl WordCredit {
    /// Whether to order a word from `sender`. One that is left out costs a round at most.
    pub fn admits(&mut self, now: Micros, sender: PeerId, word: &Word) -> bool {
        let (credit, size) = (self.0.entry(sender).or_default(), word.bytes());
        credit.unmatched.retain(|(.., came)| now < came + UNMATCHED_FOR);
        let owed: usize = credit.unmatched.iter().map(|(_, size, _)| size).sum();
        let is_taken = (word.header.group, word.by) == (sender.group(), sender.seat())
            && word.header.height > credit.certified
            && credit.unmatched.iter().all(|(it, ..)| it.height != word.header.height)
            && credit.unmatched.len() < MAX_UNMATCHED.0
            && size <= MAX_WORD_BYTES.min(MAX_UNMATCHED.1 - owed);
        credit.unmatched.extend(is_taken.then_some((word.header, size, now)));
        is_taken
    }

    /// Whether a word for `header` has come, and this group has yet to order its certificate.
    pub fn has_had_one(&self, header: &Header) -> bool {
        let credits = Seat::ALL.map(|seat| self.0.get(&PeerId::new(header.group, seat)));
        credits.into_iter().flatten().flat_map(|it| &it.unmatched).any(|(it, ..)| it == header)
    }

    /// Notes that this group has ordered a certificate of `header`.
    pub fn matched(&mut self, header: &Header) {
        for seat in Seat::ALL {
            if let Some(credit) = self.0.get_mut(&PeerId::new(header.group, seat)) {
                credit.certified = credit.certified.max(header.height);
                credit.unmatched.retain(|(it, ..)| it != header);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::{Digest, GroupId, Signature, WordBody};

    const SENDER: PeerId = PeerId(5);

    fn word(height: Height, bytes: usize) -> Word {
        let (group, root, previous) = (GroupId(1), Digest::ZERO, Digest::ZERO);
        let header = Header { group, epoch: 0, height, time: 0, records: 1, root, previous };
        let body = Some(WordBody { records: vec![(0, vec![0; bytes].into())], proof: Vec::new() });
        let (by, signature) = (Seat(1), Signature([0; 64]));
        Word { header, lineage: Vec::new(), by, signature, claim: 0, body }
    }

    #[test]
    fn words_are_taken_for_as_long_as_certificates_bear_them_out() {
        let taken = |bytes, is_true: bool| {
            let mut credit = WordCredit::default();
            let mut admits = |now, height| {
                let word = word(height, bytes);
                let is_taken = credit.admits(now, SENDER, &word);
                credit.matched(&Header { time: u64::from(!is_true), ..word.header });
                is_taken
            };
            ((1..=100).filter(|height| admits(0, *height)).count(), admits(UNMATCHED_FOR, 101))
        };
        assert_eq!([taken(200_000, true), taken(300_000, true)], [(100, true), (0, false)]);
        assert_eq!([taken(10, false), taken(200_000, false)], [(32, true), (5, true)]);
    }

    #[test]
    fn a_word_is_taken_once_and_only_from_its_signer() {
        let (mut credit, word) = (WordCredit::default(), word(7, 10));
        assert!(!credit.admits(0, PeerId(6), &word) && !credit.admits(0, PeerId(9), &word));
        assert!(credit.admits(0, SENDER, &word) && !credit.admits(0, SENDER, &word));
        credit.matched(&word.header);
        assert!(!credit.admits(0, SENDER, &word));
    }
}
