//! An order's escrow receipt, which its own group writes in one commit, whenever its answer comes (D9).

use super::past::if_served;
use super::trade::POLL_GAP;
use super::{Client, Error, Sent};
use crate::rt::{Instant, sleep};
use crate::{Certified, Outcome, Proven, Trader};
use harbourline_types::{ActionId, Escrowed, Fate, Record};
use std::sync::Arc;
use tokio::sync::oneshot;

fn receipt_in(proof: &Arc<Proven>, order: ActionId) -> Option<Certified<Escrowed>> {
    proof.records().iter().find_map(|(at, record)| match record {
        Record::Escrowed(receipt) if receipt.id == order && at.group == order.group => {
            Some(Certified { value: receipt.clone(), proof: proof.clone() })
        }
        _ => None,
    })
}

impl Client {
    /// The receipt of an order, take or sweep, if history shows one to this reader. It waits for an order that
    /// may yet arrive.
    pub async fn receipt(&self, order: ActionId) -> Result<Option<Certified<Escrowed>>, Error> {
        let deadline = Instant::now() + self.read_timeout;
        while self.fate_alone(order).await?.value == Fate::NotYet {
            if Instant::now() >= deadline {
                return Err(Error::Unresolved(order));
            }
            sleep(POLL_GAP).await;
        }
        self.receipt_unless(order, |answer| matches!(answer, Record::Duplicate(_))).await
    }

    /// `None` also if its answer `needs_none`.
    async fn receipt_unless(
        &self,
        order: ActionId,
        needs_none: fn(&Record) -> bool,
    ) -> Result<Option<Certified<Escrowed>>, Error> {
        let is_it = |record: &Record| matches!(record, Record::Escrowed(it) if it.id == order);
        let search = async || {
            let page = self.first_mentions(order, is_it).await?;
            Ok(page.iter().find_map(|proof| receipt_in(proof, order)))
        };
        // A search that finds nothing takes every broker's word, and may have come before the order.
        // So only one that starts after a certified read counts for that.
        tokio::select! {
            biased;
            Ok(found @ Some(_)) = search() => Ok(found),
            has_none = self.has_no_receipt(order, needs_none) => if has_none { Ok(None) } else { search().await },
        }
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
    pub async fn receipt(&mut self, reader: &Trader) -> Result<Option<Certified<Escrowed>>, Error> {
        let (client, id, deadline) = (self.client.reading_as(reader), self.id, self.explain_at);
        let needs_none = |it: &Record| matches!(it, Record::Refused { .. } | Record::Duplicate(_));
        let search = async {
            let mut gap = POLL_GAP / 4;
            while Instant::now() < deadline {
                if let found @ Some(_) =
                    if_served(client.receipt_unless(id, needs_none).await)?.flatten()
                {
                    return Ok(found);
                }
                sleep(gap).await;
                gap = (2 * gap).min(4 * POLL_GAP);
            }
            Err(Error::Timeout)
        };
        // A search may wait for a member that is down, and the answer says where the receipt is.
        let ended = tokio::select! {
            biased;
            ended = &mut self.outcome => ended.unwrap_or(Err(Error::Unresolved(id))),
            found = search => return found,
        };
        let cited = match &ended {
            Ok(Outcome::Answered(it)) => {
                it.receipt().map(|at| (at, it.evidence.holder(at).cloned()))
            }
            _ => None,
        };
        let (sender, outcome) = oneshot::channel();
        (_, self.outcome) = (sender.send(ended), outcome);
        Ok(match cited {
            Some((_, Some(proof))) => receipt_in(&proof, id),
            Some((at, None)) => receipt_in(&client.record(at).await?.proof, id),
            None => None,
        })
    }
}
