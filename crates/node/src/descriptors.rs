//! Shares out the files that the process may have open, so that no caller can leave the disk or
//! other peers without one.

use crate::Config;
use anyhow::{Result, ensure};

const HANDSHAKES: usize = 512;
/// For the disk, the admin socket, name lookups, and the operator's and the HTTP API's own sessions.
const OWN: usize = 128;
/// A WebSocket session takes its socket, and the one with which the API dials the peer for it.
const PER_HTTP_CONNECTION: u128 = 2;
/// With fewer than this for callers, a peer does not start.
const LEAST_SHARED: usize = 64;

/// The most that the network may have open of each.
#[derive(Clone, Copy, Debug)]
pub struct Shares {
    /// Connections that are in their handshake or on their way out.
    pub handshakes: usize,
    /// A link works without one.
    pub udp_sockets: usize,
}

/// Lowers the config's limits on connections in proportion, if they do not fit `max_files`. However
/// large one is, the other keeps a quarter of the room, if it wants that much.
pub fn share_out(config: &mut Config, peers: usize, max_files: usize) -> Result<Shares> {
    // The HTTP API may hold a session with each peer, to see which answer.
    let reserved = OWN + (2 + usize::from(config.http.is_some())) * peers;
    ensure!(
        max_files >= reserved + LEAST_SHARED,
        "a peer of this network needs at least {} open files, and the limit is {max_files}",
        reserved + LEAST_SHARED
    );
    let udp_sockets = peers.min((max_files - reserved - LEAST_SHARED) / 2);
    let reserved = reserved + udp_sockets;
    let handshakes = HANDSHAKES.min((max_files - reserved) / 4);
    let left = (max_files - reserved - handshakes) as u128;
    let (sessions, http) = (&mut config.limits.sessions, &mut config.http_limits.connections);
    let wanted =
        *sessions as u128 + config.http.map_or(0, |_| PER_HTTP_CONNECTION * u128::from(*http));
    if wanted > left {
        let least = |asked: u128| asked.min(left / 4);
        let (for_sessions, for_http) = (*sessions as u128, wanted - *sessions as u128);
        let share =
            (for_sessions * left / wanted).clamp(least(for_sessions), left - least(for_http));
        *sessions = share as usize;
        *http = u128::from(*http).min((left - share) / PER_HTTP_CONNECTION) as u32;
        tracing::warn!(
            max_files,
            sessions,
            http_connections = http,
            "the limit on open files allows fewer connections than configured"
        );
    }
    Ok(Shares { handshakes, udp_sockets })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_limit_does_not_starve_the_other() {
        for (sessions, connections) in [(4096, 1_000_000_000), (1_000_000_000, 2048)] {
            let mut config = Config::new("", "", "");
            config.http = "127.0.0.1:1".parse().ok();
            (config.limits.sessions, config.http_limits.connections) = (sessions, connections);
            share_out(&mut config, 8, 65_536).unwrap();
            assert!(config.limits.sessions >= 4096 && config.http_limits.connections >= 2048);
        }
    }

    #[test]
    fn all_limits_together_fit_the_files_and_none_is_starved() {
        for (peers, max_files) in [(8, 256), (8, 1024), (240, 1024), (240, 65_536)] {
            let mut config = Config::new("", "", "");
            config.http = "127.0.0.1:1".parse().ok();
            let Shares { handshakes, udp_sockets } =
                share_out(&mut config, peers, max_files).unwrap();
            let limits = [handshakes, config.limits.sessions, config.http_limits.connections as _];
            let reserved = udp_sockets + 3 * peers + OWN;
            assert!(limits.iter().sum::<usize>() + limits[2] + reserved <= max_files, "{limits:?}");
            assert!(limits.iter().all(|limit| *limit >= 16), "{limits:?}");
            assert!(max_files < 65_536 || limits == [512, 4096, 2048] && udp_sockets == peers);
        }
        let refusal = share_out(&mut Config::new("", "", ""), 240, 512).unwrap_err();
        assert!(refusal.to_string().contains("needs at least 672 open files"), "{refusal}");
    }
}
