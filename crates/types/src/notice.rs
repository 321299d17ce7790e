//! How a server says which network and wire it serves.

use crate::{NetworkId, Rules, codec, version::WIRE};
use serde::{Deserialize, Serialize};

/// What a server tells a caller that it cannot serve, and every caller on a WebSocket.
/// Its encoding never changes.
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

impl Notice {
    /// This build's notice, encoded.
    pub fn own(network: &NetworkId) -> Vec<u8> {
        codec::encode(&Notice { network: *network, oldest: WIRE, newest: WIRE })
    }

    /// Whether this build can talk to the server that sent `frame`.
    pub fn check(frame: &[u8], network: &NetworkId) -> Result<(), Mismatch> {
        let fits = |it: Notice| it.network == *network && (it.oldest..=it.newest).contains(&WIRE);
        if codec::decode(frame).is_ok_and(fits) {
            Ok(())
        } else {
            Err(Notice::read(frame, network))
        }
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
    use crate::Digest;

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
