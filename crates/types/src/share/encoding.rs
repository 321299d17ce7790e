//! A share of a [`Filled`] is encoded as a fourth stage. So a whole record keeps its bytes, and a
//! program that knows of no shares cannot take one for the whole.

use super::Share;
use crate::{FillStage, Filled, RecordRef, Terms};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de::Error};
use std::borrow::Cow;

#[derive(Serialize, Deserialize)]
enum Stage<'a> {
    Settled,
    Certified,
    PairSettled,
    Share(FillStage, Share, Cow<'a, [u32]>),
}

#[derive(Serialize, Deserialize)]
struct Encoded<'a> {
    terms: Cow<'a, Terms>,
    proof: Cow<'a, [RecordRef]>,
    stage: Stage<'a>,
    held_ms: u64,
}

impl Serialize for Filled {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let stage = match (&self.share, self.stage) {
            (Some(share), stage) => Stage::Share(stage, **share, self.terms.positions[..].into()),
            (None, FillStage::Settled) => Stage::Settled,
            (None, FillStage::Certified) => Stage::Certified,
            (None, FillStage::PairSettled) => Stage::PairSettled,
        };
        let (terms, proof) = (Cow::Borrowed(&self.terms), self.proof[..].into());
        Encoded { terms, proof, stage, held_ms: self.held_ms }.serialize(to)
    }
}

impl<'de> Deserialize<'de> for Filled {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Filled, D::Error> {
        let Encoded { terms, proof, stage, held_ms } = Encoded::deserialize(from)?;
        let mut terms = terms.into_owned();
        let (stage, share) = match stage {
            Stage::Settled => (FillStage::Settled, None),
            Stage::Certified => (FillStage::Certified, None),
            Stage::PairSettled => (FillStage::PairSettled, None),
            Stage::Share(stage, share, positions) => {
                if positions.len() != terms.trades.len()
                    || positions.is_empty()
                    || !proof.is_empty()
                {
                    return Err(D::Error::custom(
                        "a share has a position for each trade, and no proof",
                    ));
                }
                terms.positions = positions.into_owned();
                (stage, Some(share.into()))
            }
        };
        Ok(Filled { terms, proof: proof.into_owned(), stage, held_ms, share })
    }
}
