//! Tells a library that verifies, and cannot read today's records, to upgrade.

use crate::error::{Code, Result};
use axum::http::{HeaderMap, Uri, header};
use harbourline_types::version::WIRE;

/// The version of the formats that the caller reads. A plain JSON program need not say.
const VERSION_HEADER: &str = "harbourline-wire";

pub fn check(headers: &HeaderMap, uri: &Uri) -> Result<()> {
    let text = |name: &str| headers.get(name).and_then(|value| value.to_str().ok());
    // The first Python package states no version, so it is known by how it makes its reads.
    let is_first_package = || {
        text(header::USER_AGENT.as_str()).is_some_and(|agent| agent.contains(" aiohttp/"))
            && text(header::ACCEPT_ENCODING.as_str()) == Some("identity")
            && uri.query().is_some_and(|query| query.contains("nonce="))
    };
    let stated = text(VERSION_HEADER).and_then(|version| version.parse::<u16>().ok());
    if stated.map_or_else(is_first_package, |version| version < *WIRE.start()) {
        return Err(Code::Upgrade.because("upgrade the harbourline package: it is too old"));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_old_libraries_are_told_to_upgrade() {
        let is_served = |headers: &[(&'static str, &str)]| {
            let headers = headers.iter().map(|(n, v)| (n.parse().unwrap(), v.parse().unwrap()));
            check(&headers.collect(), &Uri::from_static("/v1/balances?nonce=00")).is_ok()
        };
        let (agent, plain) =
            (("user-agent", "Python/3.11 aiohttp/3.14"), ("accept-encoding", "identity"));
        assert!(is_served(&[]) && is_served(&[agent]) && is_served(&[plain]));
        assert!(is_served(&[agent, plain, (VERSION_HEADER, "2")]));
        assert!(!is_served(&[agent, plain]) && !is_served(&[(VERSION_HEADER, "1")]));
    }
}
