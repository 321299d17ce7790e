//! Agrees on the version of the wire, by ALPN.
//!
//! Each side names every version that it speaks, and the newest that both name holds. So that a
//! refusal can say why, each also names two things that it does not speak. One is the first
//! version, which knows nothing of this. The other is the *notice*: a server that shares no version
//! or network with its caller picks that, sends one [`Notice`] and closes.

use harbourline_types::{NetworkId, codec, version::WIRE};
use rustls::CommonState;
use serde::{Deserialize, Serialize};

const FIRST: u16 = 1;
const NOTICE: &[u8] = b"harbourline/notice";

/// What a finished handshake has led to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Agreement {
    /// A version that both sides speak.
    Wire(u16),
    /// The other side speaks only the first version.
    Outdated,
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
    #[error("it runs an older Harbourline (wire {0}, and this one needs {need}); its operator must upgrade it", need = WIRE.end())]
    Older(u16),
    #[error("it runs a newer Harbourline (wire {0}, and this one has {have}); upgrade this program", have = WIRE.end())]
    Newer(u16),
    #[error("it belongs to another network, {0}")]
    OtherNetwork(NetworkId),
    #[error("it does not speak Harbourline's protocol")]
    Alien,
}

fn name(version: u16, network: &NetworkId) -> Vec<u8> {
    format!("harbourline/{version}/{network}").into_bytes()
}

/// The ALPN names of both sides, best first.
pub(crate) fn names(network: &NetworkId) -> Vec<Vec<u8>> {
    let spoken = WIRE.rev().map(|version| name(version, network));
    spoken.chain([NOTICE.to_vec(), name(FIRST, network)]).collect()
}

impl Agreement {
    pub fn of(connection: &CommonState, network: &NetworkId) -> Agreement {
        let Some(agreed) = connection.alpn_protocol() else { return Agreement::None };
        match WIRE.into_iter().find(|version| name(*version, network) == agreed) {
            Some(version) => Agreement::Wire(version),
            None if agreed == NOTICE => Agreement::Notice,
            None => Agreement::Outdated,
        }
    }

    /// Why the peer at the other end is of no use, if the handshake alone shows that.
    pub fn mismatch(self) -> Option<Mismatch> {
        match self {
            Agreement::Wire(version) if version < *WIRE.end() => Some(Mismatch::Older(version)),
            Agreement::Wire(_) | Agreement::Notice => None,
            Agreement::Outdated => Some(Mismatch::Older(FIRST)),
            Agreement::None => Some(Mismatch::Alien),
        }
    }
}

impl Notice {
    /// This build's notice, encoded.
    pub fn own(network: &NetworkId) -> Vec<u8> {
        codec::encode(&Notice { network: *network, oldest: *WIRE.start(), newest: *WIRE.end() })
    }

    /// What the server's `frame` means to a dialler in `network`.
    pub fn read(frame: &[u8], network: &NetworkId) -> Mismatch {
        match codec::decode::<Notice>(frame) {
            Ok(notice) if notice.network != *network => Mismatch::OtherNetwork(notice.network),
            Ok(Notice { oldest, .. }) if oldest > *WIRE.end() => Mismatch::Newer(oldest),
            Ok(Notice { newest, .. }) if newest < *WIRE.start() => Mismatch::Older(newest),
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
