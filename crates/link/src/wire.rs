//! Agrees on the version of the wire, by ALPN.
//!
//! Each side names the one version that it speaks. So that a refusal can say why, each also names
//! the *notice*: a server that shares no version or network with its caller picks that, sends one
//! [`Notice`] and closes.

use harbourline_types::{NetworkId, Rules, codec, version::WIRE};
use rustls::CommonState;
use serde::{Deserialize, Serialize};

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

/// What a server tells a caller that it cannot serve. Its encoding never changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notice {
    pub network: NetworkId,
    pub oldest: u16,
    pub newest: u16,
}

/// Why the peer at an address cannot be talked to.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    #[error(
        "it runs an older Harbourline (wire {0}, and this one needs {WIRE}); its operator must upgrade it"
    )]
    Older(u16),
    #[error(
        "it runs a newer Harbourline (wire {0}, and this one has {WIRE}); upgrade this program"
    )]
    Newer(u16),
    #[error("it runs format {0} and this one {own}, and a group's members must run the same", own = Rules::NEWEST)]
    Format(Rules),
    #[error("it belongs to another network, {0}")]
    OtherNetwork(NetworkId),
    #[error("it does not speak Harbourline's protocol")]
    Alien,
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

impl Notice {
    /// This build's notice, encoded.
    pub fn own(network: &NetworkId) -> Vec<u8> {
        codec::encode(&Notice { network: *network, oldest: WIRE, newest: WIRE })
    }

    /// What the server's `frame` means to a dialler in `network`.
    pub fn read(frame: &[u8], network: &NetworkId) -> Mismatch {
        match codec::decode::<Notice>(frame) {
            Ok(notice) if notice.network != *network => Mismatch::OtherNetwork(notice.network),
            Ok(Notice { oldest, .. }) if oldest > WIRE => Mismatch::Newer(oldest),
            Ok(Notice { newest, .. }) if newest < WIRE => Mismatch::Older(newest),
            _ => Mismatch::Alien,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use harbourline_types::Digest;

    #[test]
    fn a_notice_says_which_side_must_upgrade() {
        let (ours, other) = (Digest([1; 32]), Digest([2; 32]));
        let read = |network, oldest, newest| {
            Notice::read(&codec::encode(&Notice { network, oldest, newest }), &ours).to_string()
        };
        assert!(read(ours, 90, 91).contains("upgrade this program"));
        assert!(read(ours, 1, 1).contains("its operator must upgrade it"));
        assert!(read(other, 90, 91).contains("another network"));
    }
}
