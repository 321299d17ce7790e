//! The witnesses that a message encloses: how they are kept small, and what they are worth (P7).

use crate::limits::{ENCLOSED_BYTES, weight};
use harbourline_types::{
    Extract, Message, PanelStep, Report, Roster, SignedHeader, Step, Verifier, Warrant,
    limits::MAX_LEGS,
};
use std::sync::Arc;

/// The most witnesses that a fill's pledges have: two for each of its groups, and a Gathered.
const MAX_PLEDGES: usize = 4 * MAX_LEGS + 1;

/// What a witness that came inside a message proves.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Worth {
    Genuine,
    Forged,
    /// Its signers have retired, or we have yet to hear of them. It may be true or made up.
    Unknown,
}

/// Judges `witness` by the handovers that this group has pinned.
pub(crate) fn judge(verifier: &mut Verifier, pins: &Roster, witness: &Extract) -> Worth {
    let Some(whole) = witness.unabridged(pins.lineage(witness.header.header.group)) else {
        return Worth::Unknown;
    };
    if !verifier.all_valid([&*whole]) {
        return Worth::Forged;
    }
    match pins.warrant(verifier.genesis(), &whole.header) {
        Warrant::Present | Warrant::Outgoing => Worth::Genuine,
        Warrant::Retired => Worth::Unknown,
        Warrant::Rival => Worth::Forged,
    }
}

/// Whether `witness` only marks the place of one for which there was no room.
pub(crate) fn is_left_out(witness: &Extract) -> bool {
    witness.records.is_empty()
}

/// The pledges that `message` passes on.
pub(crate) fn pledges_in(message: &Message) -> &[Extract] {
    match (message, message.panel_step()) {
        (Message::Fill(_, Step::Gathered(all)), _) => &all.witnesses,
        (_, Some(PanelStep::Propose(_, Some(commitment)))) => &commitment.pledges,
        _ => &[],
    }
}

/// Brings all that `message` encloses within its bound, whatever the epochs and the network's size.
pub(crate) fn fit(message: &mut Message) {
    match message {
        Message::Fill(_, step) | Message::Pair(_, step) => match step {
            Step::Decided(decision) => fit_all(&mut decision.pledges),
            Step::Gathered(all) if !fits(&all.witnesses) => {
                fit_all(&mut Arc::make_mut(all).witnesses);
            }
            _ => {}
        },
        Message::Panel(appeal) => match &mut appeal.step {
            PanelStep::Promise(_, Some(Report::Signed(witness))) => witness.abridge(),
            PanelStep::Promise(_, Some(Report::Own(_, Some(commitment))))
            | PanelStep::Propose(_, Some(commitment))
                if !fits(&commitment.pledges) =>
            {
                fit_all(&mut Arc::make_mut(commitment).pledges);
            }
            _ => {}
        },
        _ => {}
    }
}

fn fits(witnesses: &[Extract]) -> bool {
    witnesses.iter().all(Extract::is_abridged)
        && witnesses.iter().map(weight).sum::<usize>() <= ENCLOSED_BYTES
}

/// The pledges of sound groups always have room. One that has none keeps its place, so that it is
/// not taken for a pledge that was never made. Acceptances come last, and a client can fetch them.
fn fit_all(witnesses: &mut Vec<Extract>) {
    let (mut room, mut count) = (ENCLOSED_BYTES, 0);
    witnesses.retain_mut(|witness| {
        witness.abridge();
        count += 1;
        if let Some(left) = room.checked_sub(weight(witness)) {
            room = left;
            return true;
        }
        let header = Arc::new(SignedHeader { lineage: Vec::new(), ..*witness.header });
        *witness = Extract { header, records: Vec::new(), proof: Vec::new() };
        count <= MAX_PLEDGES
    });
}
