//! Whether an honest member stands behind a checkpoint that is offered (T7).

use harbourline_types::{Height, Kinship, Micros, SEATS, kinship};

use super::Offer;
use crate::mates::Mates;
use crate::order::Position;

/// How long a member that lacks only certificates stays with each of a seat's two holders.
const TURN: Micros = 5_000_000;

/// What each member last offered, with the epoch in which it was known to hold its seat.
#[derive(Default)]
pub struct Offers([Option<(u32, Offer)>; SEATS]);

impl Offers {
    /// Notes an offer whose signatures are good.
    pub fn hear(&mut self, mates: &Mates, from: usize, offer: &Offer) {
        self.0[from] = Some((mates.linked().epoch(), offer.clone()));
    }

    /// Whether its lineage is no rival, and two present members have each signed or offered it.
    /// Its signatures are checked elsewhere.
    pub fn is_trusted(&self, mates: &Mates, offer: &Offer) -> bool {
        let signers = offer.present_signers(mates);
        let has_offered = |seat: usize| {
            self.0[seat].as_ref().is_some_and(|(epoch, other)| {
                other.manifest == offer.manifest && !mates.changed_since(*epoch).contains(seat)
            })
        };
        let backers = (0..SEATS).filter(|seat| signers.contains(*seat) || has_offered(*seat));
        kinship(mates.present().lineage(), &offer.manifest.position.lineage) != Kinship::Rival
            && backers.count() >= 2
    }

    /// Whether the member at `own` should link with the newcomer, since it is offered a checkpoint
    /// that the outgoing key signed, and the newcomer may be the only second backer.
    ///
    /// If it has that state already, the outgoing member may as well be the only one with the
    /// certificates that it lacks. So the two get turns, and a liar's offer shuts out neither.
    /// They also do once a certificate has been `awaited` for a turn, since either may have it.
    pub fn needs_newcomer(
        &self,
        mates: &Mates,
        (own, certified, awaited): (&Position, Height, Option<Micros>),
        now: Micros,
    ) -> bool {
        let is_its_turn = (now / TURN).is_multiple_of(2);
        if is_its_turn && awaited.is_some_and(|since| since + TURN <= now) {
            return true;
        }
        self.0.iter().flatten().any(|(_, offer)| {
            let position = &offer.manifest.position;
            position.epoch() + 1 == mates.present().epoch()
                && offer.present_signers(mates).count() < 2
                && (position.is_beyond(own) || (position.height > certified && is_its_turn))
        })
    }
}
