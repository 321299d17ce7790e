//! Settings whose mechanisms are gone. A config that has them still loads.

use harbourline_peer::Tuning;
use serde::{Deserialize, Deserializer, de::Error};

/// Each table under `[tuning]`, with the keys that it has lost.
const RETIRED: &[(&str, &[&str])] = &[
    ("ordering.pacing", &["signature_hold", "wave_gap", "lazy_wait"]),
    ("tempo", &["fill_wait_percent", "hub_check_percent"]),
    ("tempo", &["pressing_gap_percent", "urgent_gap_percent"]),
];

/// Reads the `[tuning]` table without them.
pub fn tuning<'de, D: Deserializer<'de>>(from: D) -> Result<Tuning, D::Error> {
    let mut tuning = toml::Value::deserialize(from)?;
    for (path, keys) in RETIRED {
        let table = path.split('.').try_fold(&mut tuning, |table, name| table.get_mut(name));
        if let Some(table) = table.and_then(toml::Value::as_table_mut) {
            table.retain(|key, _| !keys.contains(&key));
        }
    }
    tuning.try_into().map_err(D::Error::custom)
}

#[test]
fn a_retired_setting_is_passed_over_and_an_unknown_one_is_not() {
    let read = |text: &str| tuning(toml::Value::Table(text.parse().unwrap()));
    for (path, keys) in RETIRED {
        for key in *keys {
            let tuning = read(&format!("{path}.{key} = 5\ntempo.least_beat_us = 7")).unwrap();
            assert_eq!(tuning.batching.least_beat_us, 7);
            let error = read(&format!("{path}.{key}s = 5")).unwrap_err().to_string();
            assert!(error.contains(&format!("unknown field `{key}s`")), "{error}");
        }
    }
}
