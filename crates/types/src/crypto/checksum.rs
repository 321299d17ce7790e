//! An account as people copy it: hex whose capitals are a checksum. Hex in one case has none.

use super::{Digest, PublicKey};

impl PublicKey {
    /// The key in hex, with a letter in upper case wherever the hash's digit there is 8 or more.
    /// A changed digit passes about once in 2^24 times.
    pub fn checksummed(&self) -> String {
        let hash = Digest::of(&self.0).to_string();
        let case = |(digit, mask): (char, char)| match mask {
            '0'..='7' => digit,
            _ => digit.to_ascii_uppercase(),
        };
        self.to_string().chars().zip(hash.chars()).map(case).collect()
    }

    /// Checks the hex that this key was read from.
    pub(super) fn check_spelling(&self, text: &str) -> Result<(), String> {
        let is_mixed = text.contains(char::is_uppercase) && text.contains(char::is_lowercase);
        match is_mixed && text != self.checksummed() {
            true => Err("its checksum does not match, so it was mistyped; copy it again".into()),
            false => Ok(()),
        }
    }
}

#[cfg(test)]
mod tests {
    use crate::{PublicKey, fixture::trader_key};

    #[test]
    fn every_mistyped_digit_is_caught_and_plain_hex_stays_valid() {
        for key in (0..20).map(|trader| trader_key(trader).public()) {
            let text = key.checksummed();
            for spelling in [text.clone(), text.to_lowercase(), text.to_uppercase()] {
                assert_eq!(spelling.parse(), Ok(key));
            }
            for (at, digit) in
                (0..64).flat_map(|at| "0123456789abcdefABCDEF".chars().map(move |d| (at, d)))
            {
                let typo = format!("{}{digit}{}", &text[..at], &text[at + 1..]);
                assert_eq!(typo.parse::<PublicKey>().is_ok(), typo == text, "{typo}");
            }
        }
    }
}
