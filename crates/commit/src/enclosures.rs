//! What the witnesses that a message encloses are worth (P7).

use harbourline_types::{Extract, Roster, Verifier, Warrant};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Worth {
    Genuine,
    /// It is forged, or its signers have retired and could have forged it.
    Nothing,
    /// This group may have yet to hear of its signers.
    Unknown,
}

/// Judges `witness` by the handovers that this group has pinned.
pub(crate) fn judge(verifier: &mut Verifier, pins: &Roster, witness: &Extract) -> Worth {
    // Without its last handover, it could not be passed on to a group that has missed just that.
    if witness.header.lineage.len() != usize::from(witness.header.header.epoch > 0) {
        return Worth::Nothing;
    }
    let Some(whole) = witness.unabridged(pins.lineage(witness.header.header.group)) else {
        return Worth::Unknown;
    };
    if !verifier.all_valid([&*whole]) {
        return Worth::Nothing;
    }
    match pins.warrant(verifier.genesis(), &whole.header) {
        Warrant::Present | Warrant::Outgoing => Worth::Genuine,
        Warrant::Retired | Warrant::Rival => Worth::Nothing,
    }
}
