//! An order's escrow receipt, which its own group writes in one commit, whenever its answer comes (D9).

use super::trade::POLL_GAP;
use super::{Client, Error, Sent};
use crate::rt::{Instant, sleep};
use crate::{Certified, Proven, Trader};
use harbourline_types::{ActionId, Escrowed, Record};
use std::sync::Arc;

fn receipt_in(proof: &Arc<Proven>, order: ActionId) -> Option<Certified<Escrowed>> {
    proof.records().iter().find_map(|(at, record)| match record {
        Record::Escrowed(receipt) if receipt.id == order && at.group == order.group => {
            Some(Certified { value: receipt.clone(), proof: proof.clone() })
        }
        _ => None,
    })
}

impl Client {
    /// The receipt of an order, take or sweep, if history shows one to this reader by now.
    pub async fn receipt(&self, order: ActionId) -> Result<Option<Certified<Escrowed>>, Error> {
        let is_it = |record: &Record| matches!(record, Record::Escrowed(it) if it.id == order);
        let page = self.first_mentions(order, is_it).await?;
        Ok(page.iter().find_map(|proof| receipt_in(proof, order)))
    }
}

impl Sent {
    /// Waits only until the order is saved, which needs no other group. It may not be in its book yet,
    /// and may still be refused: [`Sent::answer`] tells. `None` if it has ended with no receipt of its
    /// own, as a retry does. `reader` signs the reads.
    pub async fn receipt(&self, reader: &Trader) -> Result<Option<Certified<Escrowed>>, Error> {
        let (client, mut gap) = (self.client.reading_as(reader), POLL_GAP / 4);
        loop {
            let has_ended = !self.outcome.is_empty();
            let receipt = client.receipt(self.id).await?;
            if receipt.is_some() || has_ended {
                return Ok(receipt);
            } else if Instant::now() >= self.explain_at {
                return Err(Error::Timeout);
            }
            sleep(gap).await;
            gap = (2 * gap).min(4 * POLL_GAP);
        }
    }
}
