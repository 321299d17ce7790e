//! Cuts a parcel into pieces of one size, with as much Reed-Solomon parity as the link's losses call for.

use crate::wire::{Broken, Layout, MAX_PARCEL, ensure};

/// A report has a bit for each piece.
const MAX_PIECES: usize = u128::BITS as usize;
const MAX_PARITY: u8 = 24;
/// The least room for a piece at which the largest parcel fits.
pub const LEAST_ROOM: usize = 540;
const _: () = assert!(MAX_PARCEL.div_ceil(LEAST_ROOM) + MAX_PARITY as usize <= MAX_PIECES);
/// The share of parcels that may have to wait for a piece to be sent again.
const RISK: f64 = 0.001;

impl Layout {
    /// For pieces of up to `room` bytes, of which the share `loss` is lost.
    pub fn new(length: usize, room: usize, loss: f64) -> Layout {
        let originals = length.div_ceil(room & !1) as u8;
        let is_enough = |parity: &u8| risk(originals + parity, *parity, loss) <= RISK;
        let parity = (0..MAX_PARITY).find(is_enough).unwrap_or(MAX_PARITY);
        Layout { length: length as u16, originals, parity }
    }

    pub fn pieces(self) -> u8 {
        self.originals + self.parity
    }

    /// The size of each piece. Zeros fill the last original.
    pub fn size(self) -> usize {
        usize::from(self.length).div_ceil(self.originals.into()).next_multiple_of(2)
    }

    pub fn check(self, index: u8, size: usize) -> Result<(), Broken> {
        let pieces = usize::from(self.originals) + usize::from(self.parity);
        let is_sound = (1..=MAX_PARCEL).contains(&self.length.into())
            && (1..MAX_PIECES).contains(&self.originals.into())
            && (self.originals == 1 || self.size() >= LEAST_ROOM / 2)
            && self.parity <= MAX_PARITY
            && pieces <= MAX_PIECES;
        ensure(is_sound && usize::from(index) < pieces && size == self.size(), "a piece's size")
    }

    /// The pieces of `parcel`, end to end: the originals, and the parity if it is wanted.
    pub fn cut(self, parcel: &[u8], with_parity: bool) -> Vec<u8> {
        let (size, originals) = (self.size(), usize::from(self.originals));
        let mut pieces = Vec::with_capacity(size * usize::from(self.pieces()));
        pieces.extend_from_slice(parcel);
        pieces.resize(size * originals, 0);
        match if with_parity { usize::from(self.parity) } else { 0 } {
            0 => {}
            copies if originals == 1 => (0..copies).for_each(|_| pieces.extend_from_within(..size)),
            parity => {
                let parity = reed_solomon_simd::encode(originals, parity, pieces.chunks(size));
                pieces.extend(parity.expect("the pieces fit the layout").concat());
            }
        }
        pieces
    }

    /// The parcel, from as many different pieces as it has originals. Each has passed [`Layout::check`].
    pub fn join(self, pieces: &[(u8, Vec<u8>)]) -> Vec<u8> {
        let (size, originals) = (self.size(), usize::from(self.originals));
        let numbered = pieces.iter().map(|(index, piece)| (usize::from(*index), piece));
        let (known, parity): (Vec<_>, Vec<_>) =
            numbered.partition(|(index, _)| *index < originals || originals == 1);
        let mut parcel = vec![0; size * originals];
        let mut put = |index: usize, piece: &[u8]| {
            parcel[index % originals * size..][..size].copy_from_slice(piece)
        };
        known.iter().for_each(|(index, piece)| put(*index, piece));
        if !parity.is_empty() {
            let parity = parity.into_iter().map(|(index, piece)| (index - originals, piece));
            let restored = reed_solomon_simd::decode(originals, self.parity.into(), known, parity);
            let restored = restored.expect("the pieces fit the layout");
            restored.iter().for_each(|(index, piece)| put(*index, piece));
        }
        parcel.truncate(self.length.into());
        parcel
    }
}

/// The chance that more than `parity` of `pieces` are lost, if each is lost by itself.
fn risk(pieces: u8, parity: u8, loss: f64) -> f64 {
    let mut exactly = (1.0 - loss).powi(pieces.into());
    let mut risk = 1.0 - exactly;
    for lost in 0..parity {
        exactly *= f64::from(pieces - lost) / f64::from(lost + 1) * loss / (1.0 - loss);
        risk -= exactly;
    }
    risk
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;
    use rand::{RngCore, SeedableRng, seq::SliceRandom};

    #[test]
    fn parity_follows_loss_and_costs_nothing_without_it() {
        let parity =
            |length| [0.0, 0.001, 0.01, 0.05].map(|it| Layout::new(length, 1384, it).parity);
        assert_eq!(parity(100)[2..], [1, 2]);
        assert_eq!(parity(MAX_PARCEL), [0, 1, 3, 8]);
    }

    proptest! {
        #[test]
        fn any_pieces_as_many_as_the_originals_give_the_parcel(
            length in prop_oneof![1..3000usize, 1..=MAX_PARCEL],
            room in LEAST_ROOM..9000,
            loss in 0.0..0.2,
            seed: u64,
        ) {
            let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
            let (mut parcel, layout) = (vec![0; length], Layout::new(length, room, loss));
            random.fill_bytes(&mut parcel);
            let cut = layout.cut(&parcel, true);
            let mut pieces = Vec::from_iter((0..).zip(cut.chunks(layout.size()).map(Vec::from)));
            prop_assert!(layout.size() <= room && pieces.len() == layout.pieces().into());
            prop_assert!(pieces.iter().all(|(index, it)| layout.check(*index, it.len()).is_ok()));
            pieces.shuffle(&mut random);
            prop_assert!(layout.join(&pieces[..layout.originals.into()]) == parcel);
        }
    }
}
