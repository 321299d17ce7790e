//! An order's life, from the records of its own group, with none of its fills or claims left out.

use super::Picks;
use super::ProofError::{self, Incomplete};
use crate::{Evidence, OwnTrade, Signed, Told};
use harbourline_types::{
    Account, ActionId, Claimed, CloseCause, Fate, FillId, Genesis, Limit, Lots, Millis, Open,
    OpenOrder, Query, Reading, Record, RecordRef, Side, Step, TapeEntry,
};
use std::collections::BTreeMap;

/// Something that a group recorded, with its place and the group's time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Dated<T> {
    pub at: RecordRef,
    pub time: Millis,
    pub value: T,
}

impl<T> Dated<T> {
    pub(super) fn with<U>(&self, value: U) -> Dated<U> {
        Dated { at: self.at, time: self.time, value }
    }

    /// The same with a trade's own time, if that has one.
    pub(super) fn dated(self, time: Option<Millis>) -> Dated<T> {
        Dated { time: time.unwrap_or(self.time), ..self }
    }
}

/// What shows that an order has had no other fills.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum End {
    /// It was still open.
    Open(OpenOrder),
    Closed(CloseCause),
    /// All of it filled, or it was never to rest.
    Done,
    Refused,
}

/// The records of the order's group, in their order and each once.
pub(super) type Records<'a> = Vec<Dated<&'a Record>>;

pub(super) fn records_of(evidence: &Evidence, group: harbourline_types::GroupId) -> Records<'_> {
    let extracts = evidence.extracts().iter().filter(|proven| proven.header().group == group);
    let mut records: Records = (extracts.flat_map(|proven| {
        let time = proven.header().time;
        proven.records().iter().map(move |(at, value)| Dated { at: *at, time, value })
    }))
    .collect();
    records.sort_by_key(|record| record.at);
    records.dedup_by_key(|record| record.at);
    records
}

/// The records of `order`'s group, up to any read that shows it still open.
pub(super) fn records_until_read(evidence: &Evidence, order: ActionId) -> Records<'_> {
    let mut records = records_of(evidence, order.group);
    let still_open = records.iter().position(|record| open_in(record.value, order).is_some());
    records.truncate(still_open.map_or(usize::MAX, |at| at + 1));
    records
}

/// The fill that `record` opens, if it has `order` as a claimant.
pub(super) fn opened_for(record: &Record, order: ActionId) -> Option<(FillId, &Open)> {
    let (fill, Step::Open(open)) = record.step()? else { return None };
    open.legs.iter().any(|leg| leg.claimant.order == order).then_some((fill, open))
}

pub(super) struct Life<'a> {
    pub(super) order: ActionId,
    /// Up to the end, if that is a read.
    pub records: Records<'a>,
    /// Its refusal, or else its receipt.
    pub first: Dated<&'a Record>,
    /// `None` if it is known from public records, which give `tape` in place of `trades`.
    pub owner: Option<Account>,
    /// If it took a place in the book.
    pub offer: Option<Limit>,
    /// The record of the smaller size that its trades have used up (O17).
    pub reduction: Option<RecordRef>,
    pub trades: Vec<Dated<OwnTrade>>,
    pub tape: Vec<Dated<TapeEntry>>,
    pub end: Dated<End>,
}

impl<'a> Life<'a> {
    pub fn of(
        genesis: &Genesis,
        order: ActionId,
        evidence: &'a Evidence,
    ) -> Result<Life<'a>, ProofError> {
        let first =
            records_of(evidence, order.group).iter().rev().find_map(|record| match *record.value {
                Record::Escrowed(ref receipt) if receipt.id == order => {
                    Some((*record, receipt.owner, receipt.offer))
                }
                Record::Refused { id, owner, .. } if id == order => Some((*record, owner, None)),
                _ => None,
            });
        let (first, owner, offer) = first.ok_or(ProofError::NoOrder)?;
        let records = records_until_read(evidence, order);
        let trades = trades(genesis, (order, owner), &records);
        let traded: u128 = trades.iter().map(|trade| u128::from(trade.value.lots)).sum();
        let stated =
            records.iter().find_map(|record| Some(record.with(end_in(record.value, order)?)));
        // An offer never fills more than any size that it has had.
        let reduced = records.iter().rev().find_map(|record| match record.value {
            Record::Reduced(it) if it.order == order => {
                Some((record.at, it.size.checked_sub(it.counted)?))
            }
            _ => None,
        });
        let (reduction, size) = reduced.filter(|_| stated.is_none()).unzip();
        let size = size.or(offer.map(|limit| limit.lots));
        let used_up = trades.last().zip(size).map(|(last, size)| last.with((size, End::Done)));
        let end = stated.or(used_up).filter(|end| u128::from(end.value.0) == traded);
        let end = end.ok_or(Incomplete("a fill, or the order's end"))?;
        let (owner, end) = (Some(owner), end.with(end.value.1.clone()));
        Ok(Life { order, records, first, owner, offer, reduction, trades, tape: Vec::new(), end })
    }

    /// The places of the records that make this life.
    pub fn places(&self) -> impl Iterator<Item = RecordRef> {
        self.trades
            .iter()
            .map(|trade| trade.at)
            .chain(self.tape.iter().map(|it| it.at))
            .chain(self.reduction)
            .chain([self.first.at, self.end.at])
    }

    /// What the owner signed. Its signature is for the caller to check.
    pub fn signed(&self) -> Result<Dated<Signed>, ProofError> {
        let Dated { at, time, value: record } = self.first;
        let told = Told { at, record, time, fills: Vec::new(), effects: None };
        let admitted = |r: &Dated<&Record>| Some(r.with(Signed::admitted(r.at, r.value, &told)?));
        let signed = self.records.iter().find_map(admitted);
        signed
            .filter(|signed| Some(signed.value.owner) == self.owner)
            .ok_or(Incomplete("the signed request"))
    }

    fn listed_claims(&self) -> Vec<Dated<&'a Claimed>> {
        let claims = self.records.iter().filter_map(|record| match record.value {
            Record::Claimed(claimed) if claimed.offer == self.order => Some(record.with(claimed)),
            _ => None,
        });
        claims.collect()
    }

    /// The results of claims on it, from the first on and with no gap (C1).
    pub fn claims(&self) -> Result<Vec<Dated<&'a Claimed>>, ProofError> {
        let (claims, mut last) = (self.listed_claims(), None);
        let is_chain = claims.iter().all(|claim| last.replace(claim.at) == claim.value.previous);
        let is_current = !matches!(&self.end.value, End::Open(open) if open.last_claim != last);
        (is_chain && is_current).then_some(claims).ok_or(Incomplete("a claim"))
    }

    /// How many claims the offer had in all, and where its end says so. `None` if it is still open, or
    /// may have ended before format 5.
    pub fn claim_count(&self) -> Result<Option<Dated<u32>>, ProofError> {
        let stated = self.records.iter().find_map(|record| {
            let count = match record.value {
                Record::Closed(closed) if closed.order == self.order => closed.claims,
                Record::Tape(tape) => tape.iter().rfind(|it| it.order == self.order)?.claims,
                _ => None,
            };
            Some(record.with(count?))
        });
        let is_of_format_5 = |record: &Dated<&Record>| match record.value {
            Record::Completed(done) => done.id == self.order && done.reason.is_some(),
            Record::Tape(tape) => tape.iter().any(|it| it.order == self.order && it.time.is_some()),
            _ => false,
        };
        let is_owed = self.trades.iter().any(|it| it.value.time.is_some())
            || self.records.iter().any(is_of_format_5);
        match (stated, &self.end.value) {
            (_, End::Open(_)) => Ok(None),
            (None, _) if is_owed => Err(Incomplete("the number of the offer's claims")),
            (stated, _) => Ok(stated),
        }
    }

    /// Whether `grant` is the order's own claim, from later than the opening of the fill at `filled`.
    pub fn is_said_again(&self, grant: &Dated<()>, filled: RecordRef) -> bool {
        let record = |at| self.records.iter().find(|record| record.at == at);
        let opened = record(filled).and_then(|record| match record.value {
            Record::Filled(fill) => Some(record.time.saturating_sub(fill.held_ms)),
            _ => None,
        });
        record(grant.at).is_some_and(|record| opened_for(record.value, self.order).is_some())
            && opened.is_some_and(|opened| opened < grant.time)
    }

    /// Where size was set aside for each fill: by one of `claims` on this order, or by its own.
    fn set_aside(&self, claims: &[Dated<&Claimed>]) -> BTreeMap<FillId, Dated<()>> {
        let opens = self
            .records
            .iter()
            .filter_map(|r| Some((opened_for(r.value, self.order)?.0, r.with(()))));
        let is_grant = |claim: &&Dated<&Claimed>| {
            matches!(claim.value.result, harbourline_types::ClaimResult::Reserved(_))
        };
        let grants = claims.iter().filter(is_grant).map(|claim| (claim.value.fill, claim.with(())));
        // A message may be said again, so the earliest counts.
        opens.chain(grants).rev().collect()
    }

    /// The same for the fills that are dated at `time` or later. A trade's date may be by the other
    /// group's clock, a hop after its pick (F2). But a buyer's claim comes before any pick, and the book dates
    /// what it then takes (D6).
    pub fn picks_of_trades_from(&self, time: Millis) -> Picks {
        let by_fill = self.set_aside(&self.listed_claims());
        let late = self.trades.iter().filter(|trade| trade.value.time >= Some(time));
        let pick = |trade: &Dated<OwnTrade>| {
            let is_first =
                |pick: &Dated<()>| pick.time < time || !self.is_said_again(pick, trade.at);
            let pick = match trade.value.side {
                Side::Buy if trade.value.is_taker => Some(trade.with(())),
                _ => by_fill.get(&trade.value.id.fill).copied().filter(is_first),
            };
            (trade.value.id.fill, pick)
        };
        late.map(pick).collect()
    }

    /// The same for each trade.
    pub fn grants(&self, claims: &[Dated<&Claimed>]) -> Result<Vec<Dated<()>>, ProofError> {
        let by_fill = self.set_aside(claims);
        // The record of its own claim is not public.
        let claimed = self.tape.iter().filter_map(|it| it.value.trade).filter(|it| !it.is_claimant);
        let fills = self.trades.iter().map(|trade| trade.value.id.fill);
        let found = fills.chain(claimed.map(|it| it.fill)).map(|fill| by_fill.get(&fill).copied());
        found.collect::<Option<_>>().ok_or(Incomplete("the claim behind a fill"))
    }
}

/// A wide sweep's trades are listed when they are certified, and again when they settle.
fn trades(
    genesis: &Genesis,
    (order, owner): (ActionId, Account),
    records: &Records,
) -> Vec<Dated<OwnTrade>> {
    let (mut trades, mut seen) = (Vec::new(), std::collections::BTreeSet::new());
    for record in records {
        let Record::Filled(filled) = record.value else { continue };
        // A counterparty's share repeats some of them.
        if record.value.share().is_some_and(|share| share.owner != owner) {
            continue;
        }
        let own = OwnTrade::all_of(genesis, &filled.terms, owner);
        let new = own.filter(|trade| trade.order == order && seen.insert(trade.id));
        trades.extend(new.map(|trade| record.with(trade).dated(trade.time)));
    }
    trades
}

pub(super) fn open_in(record: &Record, order: ActionId) -> Option<&OpenOrder> {
    let read = record.reading().filter(|read| *read.query == Query::Fate(order))?;
    let Reading::Fate(Fate::Answered { open, .. }) = read.reading else { return None };
    open.as_deref()
}

/// The end that `record` states, with the size that had filled by then.
fn end_in(record: &Record, order: ActionId) -> Option<(Lots, End)> {
    match record {
        Record::Closed(closed) if closed.order == order => {
            Some((closed.filled, End::Closed(closed.cause)))
        }
        Record::Completed(done) if done.id == order && done.resting == 0 => {
            Some((done.filled, End::Done))
        }
        Record::Refused { id, .. } if *id == order => Some((0, End::Refused)),
        other => open_in(other, order).map(|open| (open.filled, End::Open(open.clone()))),
    }
}
