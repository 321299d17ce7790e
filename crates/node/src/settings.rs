//! Refuses settings with which a peer cannot work.

use crate::Config;
use anyhow::{Result, ensure};
use harbourline_types::limits::MAX_ACTIONS;
use std::ops::RangeInclusive;

const ANY: u64 = u64::MAX;
/// No wait may be longer, since a fill has several of them to pass in its few seconds.
const SECOND: u64 = 1_000_000;
/// A fill passes these waits ten times or more, even on an idle network.
const TENTH: u64 = SECOND / 10;
/// A rate is also the most that one message may cost. These pass a large seal, and a full request
/// behind a client's opening call for the locks, which costs 3,000.
const LEAST_PEER_RATE: u64 = 10_000;
const LEAST_SESSION_RATE: u64 = 3_000 + 2 * MAX_ACTIONS as u64;

type Bounded = (String, u64, RangeInclusive<u64>);

/// Lists the fields of one table of `node.toml`, each with what it may be.
macro_rules! bounded {
    ($name:literal, $table:expr, $($($field:ident)|+ in $range:expr),+ $(,)?) => {
        [$({
            let range: RangeInclusive<u64> = $range;
            vec![$((format!("{} under [{}]", stringify!($field), $name), $table.$field as u64, range.clone())),+]
        }),+].concat()
    };
}

fn numbers(Config { limits, http_limits, tuning, .. }: &Config) -> Vec<Bounded> {
    [
        bounded!("limits", limits,
            sessions | sessions_per_address in 1..=ANY,
            session_buffers_mb in 2..=ANY,
        ),
        bounded!("http_limits", http_limits,
            connections | connections_per_address | calls_per_second | history_calls_in_flight in 1..=ANY,
            subscriptions | subscriptions_per_address | unsent_mib in 1..=ANY,
        ),
        bounded!("tuning.limits", tuning.limits,
            trader_rate in 1..=ANY,
            session_rate in LEAST_SESSION_RATE..=ANY,
            peer_rate in LEAST_PEER_RATE..=ANY,
            overload_after_ms in 10..=60_000,
        ),
        bounded!("tuning.disk", tuning.disk, fetched_commit_mib in 16..=4_096),
        bounded!("tuning.links", tuning.links,
            idle_wait_us | tick_us in 0..=SECOND,
            least_patience_us in 1_000..=SECOND,
        ),
        bounded!("tuning.tempo", tuning.batching,
            least_beat_us | busy_beat_us | most_beat_us in 0..=SECOND,
            gain | congestion_gain | hub_wave_percent | lazy_input_percent | lazy_gap_percent in 0..=1_000,
        ),
        bounded!("tuning.ordering", tuning.ordering,
            max_queue_bytes in 4 << 10..=ANY,
            block_bytes in 4 << 10..=4 << 20,
            checkpoint_bytes in 1 << 10..=1 << 40,
        ),
        bounded!("tuning.ordering.pacing", tuning.ordering.pacing,
            round_gap in 0..=TENTH,
            rest_flush in 0..=SECOND,
            tolerated_lateness | tolerated_slowness | max_round_trip in 0..=10 * SECOND,
            slot_wait in 1_000..=SECOND,
            wave_rounds in 1..=1_000,
        ),
    ]
    .concat()
}

/// The error names every such setting.
pub fn check(config: &Config) -> Result<()> {
    let out_of_range = |(name, value, range): Bounded| match range.into_inner() {
        (least, _) if value < least => {
            Some(format!("{name} is {value}, and must be at least {least}"))
        }
        (_, most) if value > most => Some(format!("{name} is {value}, and must be at most {most}")),
        _ => None,
    };
    let mut faults: Vec<_> = numbers(config).into_iter().filter_map(out_of_range).collect();
    let addresses = config.addresses.iter().flat_map(|(published, dialled)| [published, dialled]);
    let errors = addresses.filter_map(|address| crate::listen_address_for(address).err());
    faults.extend(errors.map(|error| format!("under [addresses], {error}")));
    ensure!(faults.is_empty(), "{}", faults.join("; "));
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_defaults_pass_and_each_fault_is_named() {
        let mut config = Config::new("", "", "");
        check(&config).unwrap();
        (config.tuning.limits.peer_rate, config.tuning.batching.least_beat_us) = (0, 6_000_000);
        config.addresses.insert("a.example:1".into(), "10.0.0.5".into());
        assert_eq!(
            check(&config).unwrap_err().to_string(),
            "peer_rate under [tuning.limits] is 0, and must be at least 10000; \
             least_beat_us under [tuning.tempo] is 6000000, and must be at most 1000000; \
             under [addresses], the address \"10.0.0.5\" has no port"
        );
    }

    #[test]
    fn a_gap_between_rounds_that_no_fill_could_wait_for_is_refused() {
        let mut config = Config::new("", "", "");
        config.tuning.ordering.pacing.round_gap = SECOND;
        assert!(check(&config).unwrap_err().to_string().starts_with("round_gap"));
    }

    #[test]
    fn a_session_rate_that_no_client_could_connect_with_is_refused() {
        let mut config = Config::new("", "", "");
        config.tuning.limits.session_rate = 2_000;
        assert!(check(&config).unwrap_err().to_string().starts_with("session_rate"));
    }

    #[test]
    fn each_setting_is_named_as_the_file_has_it() {
        let config = Config::new("", "", "");
        let file = toml::Value::try_from(&config).unwrap();
        for (name, value, _) in numbers(&config) {
            let (field, table) = name.trim_end_matches(']').split_once(" under [").unwrap();
            let found = table.split('.').chain([field]).fold(&file, |table, key| &table[key]);
            assert_eq!(found.as_integer(), Some(value as i64), "{name}");
        }
    }
}
