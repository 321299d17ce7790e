//! Builds a ledger from the rows that any earlier format has exported.

use super::orders::order_of_taker;
use super::{ActivityRow, EffectsRow, Holder, MAGIC, OfferRow, Row, StopRow, TakerRow};
use crate::accounts::AccountNo;
use crate::accounts::stops::Signing;
use crate::actions::Stage;
use crate::checkpoint::Parts;
use crate::exchange::{Exchange, Origin};
use crate::offers::{Flags, NEVER, Offer};
use crate::stops::Purge;
use crate::sweeps::Sweep;
use crate::tables::{Key, Mark};
use crate::trading::effects::SideEffects;
use crate::waiting::Timer;
use harbourline_commit::carried::StreamEnds;
use harbourline_types::codec::DecodeError;
use harbourline_types::{ActionId, Bytes, KeyMark, Limit, Open, Party, RecordRef};
use std::collections::BTreeMap;

/// The error for rows that decode, and make no sense. Three members vouch for all else in them.
fn senseless() -> DecodeError {
    postcard::Error::DeserializeBadEncoding.into()
}

pub(crate) fn are_rows(chunks: &[Bytes]) -> bool {
    chunks.first().is_some_and(|chunk| chunk.starts_with(MAGIC))
}

pub(crate) fn import(origin: &Origin, chunks: &[Bytes]) -> Result<Exchange, DecodeError> {
    let bytes = chunks.concat();
    let mut unread = bytes.strip_prefix(MAGIC).ok_or_else(senseless)?;
    let (mut parts, mut rest, mut accounts) = (Parts::new(origin), Vec::new(), 0);
    let mut arriving = BTreeMap::new();
    // The large tables are filled before they are indexed.
    while !unread.is_empty() {
        let row: Row;
        (row, unread) = postcard::take_from_bytes(unread)?;
        accounts += u32::from(matches!(row, Row::Account { .. }));
        let row = match row {
            Row::Taker(row) if row.open.kind.sweep().is_none() => order_of_taker(*row),
            row => Some(row),
        };
        let mut offer = |row| offer(row, &mut arriving);
        match row.filter(|row| is_in_range(row, accounts)).ok_or_else(senseless)? {
            Row::Offer(row) => parts.offers.push(offer(row)),
            Row::OfferAhead(row, ahead_ms) => parts.offers.push(Offer { ahead_ms, ..offer(*row) }),
            Row::Taking(tif, row) => {
                parts.offers.push(Offer { flags: Flags::arriving(tif), ..offer(*row) })
            }
            Row::Admissions(admissions) => parts.set_admissions(admissions),
            // These are in a checkpoint's head, which has yet to be put in place.
            row @ (Row::Horizon(_) | Row::Swept(..) | Row::IdLimits { .. }) => rest.push(row),
            row => rest.extend(parts.accounts.import(row).and_then(|it| parts.actions.import(it))),
        }
    }
    drop(bytes);
    let mut ledger = parts.checked(origin)?.assemble(origin);
    ledger.import_orders(arriving);
    for row in rest {
        ledger.import(row).ok_or_else(senseless)?;
    }
    ledger.finish_import();
    ledger.accounts.look_for_heir(&ledger.cx);
    Ok(ledger)
}

/// Whether the tables can hold its numbers, after rows of so many `accounts`.
fn is_in_range(row: &Row, accounts: Holder) -> bool {
    let is_offer = |it: &OfferRow| {
        let later = it.activity.iter().flat_map(|it| [it.last_claim, it.completed]).flatten();
        it.owner < accounts && later.chain([it.receipt]).all(Mark::can_hold)
    };
    match row {
        Row::Offer(it) => is_offer(it),
        Row::OfferAhead(it, _) | Row::Taking(_, it) => is_offer(it),
        Row::Taker(it) => it.owner < accounts && Mark::can_hold(it.receipt),
        Row::Stop(it) | Row::ListedStop(it) => it.owner < accounts && Mark::can_hold(it.began),
        Row::Answer { answer, .. } | Row::EndedId { answer, .. } => Mark::can_hold(answer.record),
        Row::Feed { last, .. } => last.is_none_or(Mark::can_hold),
        Row::Time(number) | Row::Stream(StreamEnds { acknowledged: number, .. }) => {
            *number < 1 << 63
        }
        _ => true,
    }
}

impl Exchange {
    /// `None` if the row names something that is not there.
    fn import(&mut self, row: Row) -> Option<()> {
        let engine = &mut self.cx.engine;
        match row {
            Row::Time(now) => self.cx.now = now,
            Row::Salt(salt) => self.salts.0 = Some(salt),
            Row::Clock { group, time } => self.cx.clocks.import(group, time),
            Row::ClocksSince(_) => {}
            Row::Locks(dealt) => self.sealing.go_on_from(*dealt),
            Row::Horizon(_) | Row::Swept(..) | Row::IdLimits { .. } => _ = self.actions.import(row),
            Row::Feed { .. } | Row::Lead { .. } | Row::NamedUntil { .. } | Row::Charts(..) => {
                self.feeds.import(row, self.cx.now)
            }
            Row::Lineage(_) | Row::Election(_) | Row::Disclosure(..) => {
                self.members.import(self.cx.group, row)?
            }
            Row::Listing(_) | Row::Motions(_) | Row::Proposed(_) => self.cx.import_listing(row)?,
            Row::LastFill(number) => engine.carry_last_fill(number),
            Row::Stream(ends) => engine.carry_stream(ends),
            Row::Unacknowledged(to, message) => {
                self.trading.owed_ends.extend(message.passed_offers());
                engine.carry_message(to, *message, self.cx.now)
            }
            Row::Passed(offer) => self.trading.owed_ends.push(offer),
            Row::Fill(fill) => engine.carry_fill(*fill),
            Row::Protocol(row) => engine.carry_row(*row)?,
            Row::Taker(row) => self.import_taker(*row)?,
            Row::Effects(row) => {
                let EffectsRow { order, replaced, own_offers, fills, totals } = *row;
                let slot = self.offers.slot_of(&order);
                let counted = slot.map_or(0, |slot| self.offers[slot].activity().counted);
                let is_short = replaced.is_some_and(|old| old.counted < counted);
                let effects = SideEffects { replaced, is_short, own_offers, fills, totals };
                match slot.and_then(|slot| self.trading.arrivals.get_mut(slot)) {
                    Some(arrival) => arrival.effects = effects,
                    None if self.sweeps.staked.get(&order).is_none() => {}
                    None => self.sweeps.staked.get_mut(&order).own_offers = effects.own_offers,
                }
            }
            Row::Shortfall(order, reason) => self.note_failure(&order, reason),
            Row::Made(order, lots) => {
                self.trading.arrivals.get_mut(self.offers.slot_of(&order)?)?.made = lots
            }
            Row::TakesIn(fill, order) => self.import_arrival_in(fill, &order)?,
            Row::Hold(row) => self.import_held(*row)?,
            Row::Signer(order, key) => {
                self.offers.update(self.offers.slot_of(&order)?, |offer| offer.signer = key)
            }
            Row::Waived(order, ppm) => {
                let slot = self
                    .offers
                    .slot_of(&order)
                    .filter(|_| ppm <= harbourline_types::limits::MAX_FEE_PPM)?;
                self.offers.update(slot, |offer| offer.activity_mut().waived_ppm = ppm)
            }
            Row::Cancel { order, cancel } => {
                self.cx.waits.cancels.entry(order).or_default().push(cancel);
                self.put_under_way(&cancel.order, Stage::Cancelling(order));
            }
            Row::Reduction { order, reduction, size } => {
                let undecided = self.trading.edits.undecided.entry((&order).into());
                undecided.or_default().push((reduction, size))
            }
            Row::Stop(row) => self.import_stop(*row, false),
            Row::ListedStop(row) => self.import_stop(*row, true),
            _ => return None,
        }
        Some(())
    }

    pub(super) fn put_under_way(&mut self, id: &ActionId, stage: Stage) {
        self.actions.admit(id);
        self.actions.go_on(id, stage);
    }

    fn import_taker(&mut self, row: TakerRow) -> Option<()> {
        let order = self.first_claimant(&row.open)?.order;
        self.cx
            .stake_of(&row.open.legs, &row.staked, &row.fee)
            .filter(|_| self.sweeps.staked.get(&order).is_none())?;
        let taker = Sweep {
            owner: AccountNo(row.owner),
            open: row.open,
            staked: row.staked,
            fee: row.fee,
            receipt: row.receipt.into(),
            fill: Some(row.fill),
            attempts: row.attempts,
            fills: row.fills,
            filled: row.filled,
            own_offers: Vec::new(),
            answered: row.answered,
            serial: row.session.into(),
        };
        if order.group == self.cx.group && !taker.answered {
            self.put_under_way(&order, Stage::Claiming);
        }
        self.sweeps.staked.insert(&self.cx, taker);
        Some(())
    }

    /// `None` unless it has legs, in markets that exist.
    pub(super) fn first_claimant(&self, open: &Open) -> Option<Party> {
        let exist = open.legs.iter().all(|leg| self.cx.genesis.market(leg.limit.market).is_some());
        open.legs.first().filter(|_| exist).map(|leg| leg.claimant)
    }

    fn import_stop(&mut self, row: StopRow, has_listed: bool) {
        let keys = |ids: &[ActionId]| ids.iter().map(Key::from).collect();
        let purge = Purge {
            id: row.id,
            market: row.market,
            began: row.began.into(),
            closed: row.closed,
            closing: keys(&row.closing),
            has_spared: false,
            unheard: Default::default(),
            markets: Default::default(),
            late: row.closing.iter().map(Key::from).collect(),
            sweeps: row.takers,
            has_listed,
            timing: None,
            signed: Signing { serial: row.session.into(), seen: row.seen },
            signer: Default::default(),
            earlier: keys(&row.earlier),
            finished: row.finished.iter().map(|it| ((it.fill, it.order), it.lots)).collect(),
        };
        row.id.into_iter().for_each(|id| self.put_under_way(&id, Stage::Stopping));
        self.purges.start(AccountNo(row.owner), purge);
    }

    /// Leaves the ledger as it is between two commits.
    fn finish_import(&mut self) {
        self.actions.names.finish_import(self.cx.group, |id| {
            self.offers.slot_of(id).is_some() || self.sweeps.staked.get(id).is_some()
        });
        self.cx.engine.begin_crossing();
        self.sweeps.staked.take_escrow_change();
        self.purges.count_all_sweeps(&self.sweeps.staked);
        self.finish_importing_orders();
        if !self.cx.genesis.is_founder(self.cx.group) {
            for offer in self.offers.frozen().filter(|it| it.signer == KeyMark::OWNER) {
                self.accounts.doubt_signer(offer.owner, offer.receipt.height());
            }
        }
        self.offers.take_touched();
        for market in self.cx.markets_served() {
            self.cx.waits.set_timer(self.cx.now, Timer::Market(market));
        }
    }
}

/// The fills of one that has no answer yet go in `arriving`.
fn offer(row: OfferRow, arriving: &mut BTreeMap<Key, Vec<RecordRef>>) -> Offer {
    let Limit { market, side, price, lots } = row.limit;
    let mut offer = Offer {
        key: (&row.id).into(),
        owner: AccountNo(row.owner),
        market,
        side,
        flags: Flags::new(row.post_only),
        price,
        lots,
        receipt: row.receipt.into(),
        escrowed_at: row.escrowed_at,
        ahead_ms: 0,
        expires_at: row.expires_at.unwrap_or(NEVER),
        activity: None,
        serial: row.session.into(),
        signer: KeyMark::OWNER,
    };
    if let Some(row) = row.activity {
        let ActivityRow { fee, bond, filled, released, counted, places, closing, .. } = *row;
        let it = offer.activity_mut();
        (it.fee, it.bond, it.filled, it.released) = (fee, bond, filled, released);
        (it.counted, it.places, it.closing) = (counted, places, closing);
        (it.last_claim, it.completed) =
            (row.last_claim.map(Into::into), row.completed.map(Into::into));
        if let Some(fills) = row.arriving {
            offer.flags.await_answer();
            arriving.insert(offer.key, fills);
        }
    }
    offer
}
