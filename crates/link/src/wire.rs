//! Agrees on the version of the wire, by ALPN.
//!
//! Each side names the one version that it speaks. So that a refusal can say why, each also names
//! the *notice*: a server that shares no version or network with its caller picks that, sends one
//! [`Notice`] and closes.

pub use harbourline_types::notice::{Mismatch, Notice};
use harbourline_types::{NetworkId, version::WIRE};
use rustls::CommonState;

const NOTICE: &[u8] = b"harbourline/notice";
/// Ends the name of the same wire, between peers that can send datagrams. With older formats a link is plain TCP.
const COURIERS: &[u8] = b"+courier2";

/// What a finished handshake has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Agreement {
    /// Both sides speak the same version, in the same network.
    Wire,
    /// The server has a [`Notice`] to give.
    Notice,
    /// The other side named no protocol at all, which TLS allows.
    None,
}

/// The ALPN names of both sides, best first.
pub(crate) fn names(network: &NetworkId, is_peer: bool) -> Vec<Vec<u8>> {
    let wire = format!("harbourline/{WIRE}/{network}").into_bytes();
    let with_couriers = is_peer.then(|| [&wire, COURIERS].concat());
    with_couriers.into_iter().chain([wire, NOTICE.to_vec()]).collect()
}

/// Whether the ends of a finished handshake may hand their link to couriers.
pub fn has_couriers(connection: &CommonState) -> bool {
    connection.alpn_protocol().is_some_and(|name| name.ends_with(COURIERS))
}

impl Agreement {
    /// TLS agrees on no name that this side did not offer.
    pub fn of(connection: &CommonState) -> Agreement {
        match connection.alpn_protocol() {
            Some(NOTICE) => Agreement::Notice,
            Some(_) => Agreement::Wire,
            None => Agreement::None,
        }
    }

    /// Why the peer at the other end is of no use, if the handshake alone shows that.
    pub fn mismatch(self) -> Option<Mismatch> {
        (self == Agreement::None).then_some(Mismatch::Alien)
    }
}
