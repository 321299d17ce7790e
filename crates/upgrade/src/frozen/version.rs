//! Decodes the checkpoints of rules 1 into the types of rules 2.

use super::LAST_RULES;
use harbourline_types::Rules;
use serde::{Deserialize, Deserializer};
use std::cell::Cell;

thread_local! {
    static DECODING: Cell<Rules> = const { Cell::new(LAST_RULES) };
}

/// Runs `decode` on state that was saved by a build whose newest rules were `saved_by`. Serde
/// gives a derived field no context, so the version is kept beside the thread.
pub fn decoding<T>(saved_by: Rules, decode: impl FnOnce() -> T) -> T {
    let outer = DECODING.replace(saved_by);
    let decoded = decode();
    DECODING.set(outer);
    decoded
}

/// For `#[serde(deserialize_with)]` on a field of checkpointed state that version 1 lacks. In a
/// checkpoint of that version it reads nothing, and gives the default.
pub fn added_in_2<'de, D, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de> + Default,
{
    if DECODING.get() < Rules(2) { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// The same for a field that had the type `Old` in version 1.
pub fn changed_in_2<'de, D, Old, T>(deserializer: D) -> Result<T, D::Error>
where
    D: Deserializer<'de>,
    Old: Deserialize<'de> + Into<T>,
    T: Deserialize<'de>,
{
    if DECODING.get() < Rules(2) {
        Old::deserialize(deserializer).map(Into::into)
    } else {
        T::deserialize(deserializer)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::codec;
    use serde::Serialize;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct State(u8, #[serde(deserialize_with = "added_in_2")] u64, u8);

    #[test]
    fn an_added_field_is_absent_from_old_state_only() {
        let old = decoding(Rules::FIRST, || codec::decode::<State>(&[7, 9]));
        assert_eq!(old.unwrap(), State(7, 0, 9));
        assert_eq!(codec::decode::<State>(&[7, 8, 9]).unwrap(), State(7, 8, 9));
    }
}
