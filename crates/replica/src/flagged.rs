//! A flag and a version of the rules in one byte. Version 1 stored a bare boolean there, so what it
//! signed decodes and encodes as it did.

use harbourline_types::Rules;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Flagged(u8);

impl Flagged {
    pub fn new(flag: bool, rules: Rules) -> Flagged {
        Flagged((rules.0 - Rules::FIRST.0) << 1 | u8::from(flag))
    }

    pub fn flag(self) -> bool {
        self.0 & 1 == 1
    }

    pub fn rules(self) -> Rules {
        Rules((self.0 >> 1) + Rules::FIRST.0)
    }
}
