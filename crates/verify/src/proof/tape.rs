//! An order's life as anyone may know it: from public records, which name no account (A6).

use super::ProofError::{self, Incomplete};
use super::life::{Life, open_in, records_until_read};
use super::{Dated, End};
use crate::Evidence;
use harbourline_types::{ActionId, Lots, Record, TapeEntry};

impl<'a> Life<'a> {
    pub fn public(order: ActionId, evidence: &'a Evidence) -> Result<Life<'a>, ProofError> {
        let records = records_until_read(evidence, order);
        let mut entries = Vec::new();
        for record in &records {
            let Record::Tape(tape) = record.value else { continue };
            let own = tape.iter().filter(|it| it.order == order);
            entries.extend(own.map(|it| record.with(*it).dated(it.time)));
        }
        let open = records.last().and_then(|last| Some(last.with(open_in(last.value, order)?)));
        let (start, offer) = match (entries.first(), &open) {
            (Some(first), _) => (first.at, first.value.rests.then_some(first.value.limit)),
            (None, Some(open)) => (open.at, Some(open.value.limit)),
            (None, None) => return Err(ProofError::NotPublic),
        };
        let follow = |filled: Lots, entry: &Dated<TapeEntry>| {
            let lots = entry.value.trade.map_or(0, |trade| trade.lots);
            filled.checked_add(lots).filter(|_| entry.value.filled == filled)
        };
        let filled = entries.iter().try_fold(0, follow).ok_or(Incomplete("a fill"))?;
        let is_last =
            |it: &&Dated<TapeEntry>| it.value.trade.is_none() || filled >= it.value.limit.lots;
        let end = match open {
            Some(open) if open.value.filled == filled => {
                Some(open.with(End::Open(open.value.clone())))
            }
            Some(_) => None,
            None => entries.last().filter(is_last).map(|last| last.with(End::Done)),
        };
        let end = end.ok_or(Incomplete("a fill, or the order's end"))?;
        let first = *records.iter().find(|it| it.at == start).ok_or(ProofError::NotPublic)?;
        entries.retain(|entry| entry.value.trade.is_some());
        Ok(Life {
            order,
            records,
            first,
            owner: None,
            offer,
            reduction: None,
            trades: Vec::new(),
            tape: entries,
            end,
        })
    }

    /// Whether each trade on the tape is at its limit's price or better, and within its size.
    pub fn kept_to_its_tape(&self) -> bool {
        self.tape.iter().all(|Dated { value: TapeEntry { limit, filled, trade, .. }, .. }| {
            trade.is_none_or(|trade| {
                limit.side.accepts(limit.price, trade.price) && filled + trade.lots <= limit.lots
            })
        })
    }
}
