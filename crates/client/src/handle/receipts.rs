//! An order's escrow receipt, which its own group writes in one commit, whenever its answer comes (D9).

use super::trade::POLL_GAP;
use super::{Client, Error, Sent};
use crate::rt::{Instant, sleep};
use crate::{Certified, Proven, Trader};
use harbourline_types::{ActionId, Escrowed, Fate, Record};
use std::{pin::pin, sync::Arc};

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
        self.receipt_unless(order, |answer| matches!(answer, Record::Duplicate(_))).await
    }

    /// `None` also if its answer `needs_none`.
    async fn receipt_unless(
        &self,
        order: ActionId,
        needs_none: fn(&Record) -> bool,
    ) -> Result<Option<Certified<Escrowed>>, Error> {
        let is_it = |record: &Record| matches!(record, Record::Escrowed(it) if it.id == order);
        // A search that finds nothing takes every broker's word, which a certified read spares it.
        let mut search = pin!(self.first_mentions(order, is_it));
        let mut has_none = pin!(self.has_no_receipt(order, needs_none));
        let page = tokio::select! {
            biased;
            page = &mut search => match page {
                Err(Error::Unserved(why)) if why.ends_history() && has_none.await => Vec::new(),
                page => page?,
            },
            has_none = &mut has_none => if has_none { Vec::new() } else { search.await? },
        };
        Ok(page.iter().find_map(|proof| receipt_in(proof, order)))
    }

    /// Whether its group shows that `order` has not run, or has an answer that `needs_none`.
    async fn has_no_receipt(&self, order: ActionId, needs_none: fn(&Record) -> bool) -> bool {
        match self.fate_alone(order).await.map(|it| it.value) {
            Ok(Fate::NotYet | Fate::Never) => true,
            Ok(Fate::Answered { answer, .. }) => {
                (self.record(answer).await).is_ok_and(|it| needs_none(&it.value))
            }
            _ => false,
        }
    }
}

impl Sent {
    /// Waits only until the order is saved, which needs no other group. It may not be in its book yet,
    /// and may still be refused: [`Sent::answer`] tells. `None` if it has been refused, or has ended with
    /// no receipt of its own, as a retry does. `reader` signs the reads.
    pub async fn receipt(&self, reader: &Trader) -> Result<Option<Certified<Escrowed>>, Error> {
        let (client, mut gap) = (self.client.reading_as(reader), POLL_GAP / 4);
        let needs_none = |it: &Record| matches!(it, Record::Refused { .. } | Record::Duplicate(_));
        loop {
            let has_ended = !self.outcome.is_empty();
            let receipt = client.receipt_unless(self.id, needs_none).await?;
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
