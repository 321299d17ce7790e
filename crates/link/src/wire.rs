//! Agrees on the version of the wire, by ALPN.
//!
//! Each side names the one version that it speaks. So that a refusal can say why, each also names
//! the *notice*: a server that shares no version or network with its caller picks that, sends one
//! [`Notice`] and closes.

pub use harbourline_types::notice::{Mismatch, Notice};
use harbourline_types::{NetworkId, version::WIRE};
use rustls::CommonState;

const NOTICE: &[u8] = b"harbourline/notice";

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
pub(crate) fn names(network: &NetworkId) -> Vec<Vec<u8>> {
    vec![format!("harbourline/{WIRE}/{network}").into_bytes(), NOTICE.to_vec()]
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
