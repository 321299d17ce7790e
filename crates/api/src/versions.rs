//! Tells a library that verifies, and cannot read today's records, to upgrade.

use crate::error::{Code, Result};
use axum::http::HeaderMap;
use harbourline_types::version::WIRE;

/// The version of the formats that the caller reads. A plain JSON program need not say.
const VERSION_HEADER: &str = "harbourline-wire";

pub fn check(headers: &HeaderMap) -> Result<()> {
    let stated = headers.get(VERSION_HEADER).and_then(|value| value.to_str().ok()?.parse().ok());
    if stated.is_some_and(|version: u16| version < WIRE) {
        return Err(Code::Upgrade.because("upgrade the harbourline package: it is too old"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_caller_that_states_an_old_version_is_told_to_upgrade() {
        let is_served = |headers: &[(&'static str, &str)]| {
            let headers = headers.iter().map(|(n, v)| (n.parse().unwrap(), v.parse().unwrap()));
            check(&headers.collect()).is_ok()
        };
        let aiohttp = [("user-agent", "Python/3.11 aiohttp/3.14"), ("accept-encoding", "identity")];
        assert!(is_served(&[]) && is_served(&aiohttp));
        assert!(is_served(&[(VERSION_HEADER, &WIRE.to_string())]));
        assert!(!is_served(&[(VERSION_HEADER, "3")]));
    }
}
