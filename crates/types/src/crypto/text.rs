//! Keys as text. An account is hex whose capitals are a checksum, and is always written so.
//!
//! Hex in one case has no checksum. It can still be read, but not paid (O12).

use super::{Digest, PublicKey, SecretKey};
use serde::{Deserialize, Deserializer, de::Error};
use std::fmt::{self, Display};
use std::str::FromStr;

/// A letter is in upper case wherever the hash's digit there is 8 or more. A changed digit passes
/// about once in 2^24 times.
impl Display for PublicKey {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut text, hash) = ([0; 64], Digest::of(&self.0).0);
        hex::encode_to_slice(self.0, &mut text).expect("two digits for each byte");
        for (at, digit) in text.iter_mut().enumerate() {
            if hash[at / 2] << (at % 2 * 4) >= 0x80 {
                digit.make_ascii_uppercase();
            }
        }
        f.write_str(str::from_utf8(&text).expect("hex is ASCII"))
    }
}

impl FromStr for PublicKey {
    type Err = String;

    fn from_str(text: &str) -> Result<PublicKey, String> {
        let key = PublicKey(text.parse::<Digest>()?.0);
        match is_mixed(text) && text != key.to_string() {
            true => Err("its checksum does not match, so it was mistyped; copy it again".into()),
            false => Ok(key),
        }
    }
}

fn is_mixed(text: &str) -> bool {
    text.contains(char::is_uppercase) && text.contains(char::is_lowercase)
}

impl PublicKey {
    /// Hex with no checksum, for the names of files.
    pub fn to_plain_hex(&self) -> String {
        hex::encode(self.0)
    }

    /// Reads an account that is to be paid. Every interface takes such an account by this rule.
    pub fn payee(text: &str) -> Result<PublicKey, String> {
        let account: PublicKey = text.parse()?;
        if !account.is_usable() {
            Err("nobody can sign for this account, so it was mistyped; copy it again".into())
        } else if text != account.to_string() {
            Err("an account that is to be paid needs the capital letters that are its checksum; \
                 copy it as its owner's program shows it"
                .into())
        } else {
            Ok(account)
        }
    }
}

/// An account in a request or a file, as [`PublicKey::payee`] reads it.
#[derive(Clone, Copy, Debug)]
pub struct Payee(pub PublicKey);

impl FromStr for Payee {
    type Err = String;

    fn from_str(text: &str) -> Result<Payee, String> {
        PublicKey::payee(text).map(Payee)
    }
}

impl<'de> Deserialize<'de> for Payee {
    fn deserialize<D: Deserializer<'de>>(text: D) -> Result<Payee, D::Error> {
        String::deserialize(text)?.parse().map_err(D::Error::custom)
    }
}

/// Why a text is no secret key. It never quotes the text.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum NotASecret {
    #[error("a secret key is 64 hex digits")]
    Malformed,
    /// Whoever knows the account could spend what the key made from it holds.
    #[error(
        "that is an account, and not a secret key, which has no mix of capital and small letters"
    )]
    Account,
}

impl FromStr for SecretKey {
    type Err = NotASecret;

    /// Reads the text of a key file.
    fn from_str(text: &str) -> Result<SecretKey, NotASecret> {
        let digits = text.trim_start_matches('\u{feff}').trim();
        let seed: Digest = digits.parse().map_err(|_| NotASecret::Malformed)?;
        if is_mixed(digits) { Err(NotASecret::Account) } else { Ok(SecretKey::from_seed(seed.0)) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::trader_key;

    fn typos(text: &str) -> impl Iterator<Item = String> {
        let digits = |at| "0123456789abcdefABCDEF".chars().map(move |digit| (at, digit));
        let all = (0..64).flat_map(digits);
        let all = all.map(|(at, digit)| format!("{}{digit}{}", &text[..at], &text[at + 1..]));
        all.filter(move |typo| typo != text)
    }

    #[test]
    fn every_mistyped_digit_is_caught_and_plain_hex_can_still_be_read() {
        for key in (0..20).map(|trader| trader_key(trader).public()) {
            let text = key.to_string();
            assert_eq!(serde_json::to_value(key).unwrap(), text);
            for spelling in [text.clone(), key.to_plain_hex(), text.to_uppercase()] {
                assert_eq!(spelling.parse(), Ok(key));
            }
            typos(&text).for_each(|typo| assert!(typo.parse::<PublicKey>().is_err(), "{typo}"));
        }
    }

    #[test]
    fn no_mistyped_account_is_a_payee_in_any_case() {
        let key = trader_key(0).public();
        assert_eq!(PublicKey::payee(&key.to_string()), Ok(key));
        for text in [key.to_string(), key.to_plain_hex(), key.to_plain_hex().to_uppercase()] {
            typos(&text).for_each(|typo| assert!(PublicKey::payee(&typo).is_err(), "{typo}"));
        }
    }

    #[test]
    fn an_account_is_no_secret_key() {
        let key = trader_key(0);
        let read = |text: String| text.parse::<SecretKey>().map(|it| it.public());
        let seed = hex::encode(key.seed());
        assert_eq!(read(format!("\u{feff}{seed}\r\n")), Ok(key.public()));
        assert_eq!(read(seed.to_uppercase()), Ok(key.public()));
        assert_eq!(read(key.public().to_string()), Err(NotASecret::Account));
        assert_eq!(read(seed[1..].into()), Err(NotASecret::Malformed));
    }
}
