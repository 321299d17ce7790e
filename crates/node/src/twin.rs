//! Keeps a peer from starting while another runs with its key, as when it is being moved. Both would
//! sign, which is proof of lying (K7).

use crate::Config;
use harbourline_link::blocking::Session;
use harbourline_types::{Genesis, PeerId, PublicKey};
use std::net::TcpListener;
use std::time::Duration;

const ANSWER_WITHIN: Duration = Duration::from_secs(2);
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Returns once no such peer answers. It cannot see one that is paused or out of reach.
pub fn wait_until_alone(config: &Config, genesis: &Genesis, id: PeerId, key: PublicKey) {
    // One that has this very port makes the start fail, and that says more.
    if !config.listen_address(genesis, key).is_ok_and(|it| TcpListener::bind(it).is_ok()) {
        return;
    }
    // Old addresses may each take the whole wait, so only a new disk tries those.
    let most = if config.data_dir.join("identity").exists() { 1 } else { usize::MAX };
    for address in addresses(config, genesis, id, key).iter().take(most) {
        let dialled = config.addresses.get(address).unwrap_or(address);
        let answers = || {
            Session::open(dialled, genesis.id(), ANSWER_WITHIN)
                .is_ok_and(|it| it.key() == Some(key))
        };
        if answers() {
            tracing::warn!(
                address,
                "a peer with this key runs there; this one starts once it stops"
            );
            while answers() {
                std::thread::sleep(LOOK_EVERY);
            }
        }
    }
}

/// Where `key` has held the seat, newest first.
fn addresses(config: &Config, genesis: &Genesis, id: PeerId, key: PublicKey) -> Vec<String> {
    let roster = crate::roster::load(config, genesis).unwrap_or_default();
    let later = roster.lineages().flatten().map(|handover| &handover.replacement);
    let later = later.filter(|it| PeerId::new(it.group, it.seat) == id).map(|it| &it.member);
    let holders = Vec::from_iter(genesis.member(id).into_iter().chain(later));
    holders.iter().rev().filter(|it| it.key == key).map(|it| it.address.clone()).collect()
}
