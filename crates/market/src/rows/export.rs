//! Writes the rows of a ledger that has ended.

use super::orders::order_row;
use super::{ActivityRow, EffectsRow, MAGIC, OfferRow, Row, StopRow, TakerRow};
use crate::accounts::AccountNo;
use crate::checkpoint::CHUNK_BYTES;
use crate::exchange::Exchange;
use crate::offers::{Activity, NEVER, Offer};
use crate::stops::Purge;
use crate::sweeps::Sweep;
use crate::tables::Key;
use crate::trading::effects::SideEffects;
use harbourline_types::{ActionId, Bytes, Finished, GroupId, KeyMark, RecordRef, codec};

impl Exchange {
    /// Freezes the state as [`harbourline_types::Machine::snapshot`] does. A row may span chunks.
    pub fn export(&self) -> Box<dyn Iterator<Item = Bytes> + Send> {
        let (mut rows, mut rest) = (self.rows_to_export(), MAGIC.to_vec());
        Box::new(std::iter::from_fn(move || {
            rest.reserve(CHUNK_BYTES + 1024);
            while rest.len() < CHUNK_BYTES
                && let Some(row) = rows.next()
            {
                rest = codec::encode_onto(&row, std::mem::take(&mut rest));
            }
            let over = rest.split_off(rest.len().min(CHUNK_BYTES));
            Some(Bytes::from(std::mem::replace(&mut rest, over))).filter(|it| !it.is_empty())
        }))
    }

    /// Accounts come before all that names one, and offers before the holds on them.
    pub fn rows_to_export(&self) -> impl Iterator<Item = Row> + Send + use<> {
        let (group, mut arrivals) = (self.cx.group, self.fills_of_arrivals());
        let offers = self.offers.frozen().flat_map(move |offer| {
            let signer = signer_row(offer.key.id(group), offer.signer);
            let fills = arrivals.remove(&offer.key);
            let ppm = offer.activity().waived_ppm;
            let waived = (ppm > 0).then(|| Row::Waived(offer.key.id(group), ppm));
            std::iter::once(order_row(group, offer, fills)).chain(signer).chain(waived)
        });
        let mut rest = vec![Row::Time(self.cx.now)];
        rest.extend(self.salts.0.map(Row::Salt));
        rest.extend(self.cx.clocks.rows());
        rest.extend(self.members.rows());
        rest.push(Row::Locks(self.sealing.dealt().into()));
        rest.extend(self.cx.listings.rows());
        rest.extend(self.feeds.rows(group));
        rest.extend(self.rows_of_fills());
        self.accounts.rows(group).chain(offers).chain(self.actions.rows(group)).chain(rest)
    }

    fn rows_of_fills(&self) -> Vec<Row> {
        let (group, engine) = (self.cx.group, &self.cx.engine);
        let mut rows = vec![Row::LastFill(engine.last_opened())];
        for (ends, unacknowledged) in engine.streams_to_carry() {
            rows.push(Row::Stream(ends));
            let row = |message| Row::Unacknowledged(ends.with, Box::new(message));
            rows.extend(unacknowledged.into_iter().map(row));
        }
        rows.extend(engine.fills_to_carry().into_iter().map(|fill| Row::Fill(fill.into())));
        rows.extend(engine.rows_to_carry().into_iter().map(|row| Row::Protocol(row.into())));
        rows.extend(self.sweeps.staked.iter().map(|(_, taker)| taker_row(group, taker)));
        rows.extend(
            self.sweeps.staked.iter().map(|(order, taker)| effects_row(*order, &taker.effects())),
        );
        rows.extend(self.rows_of_trading());
        for (&order, cancels) in &self.cx.waits.cancels {
            rows.extend(cancels.iter().map(|&cancel| Row::Cancel { order, cancel }));
        }
        for (order, waiting) in &self.trading.edits.undecided {
            let row =
                |&(reduction, size)| Row::Reduction { order: order.id(group), reduction, size };
            rows.extend(waiting.iter().map(row));
        }
        for owner in self.purges.owners() {
            let own =
                self.purges.of(owner).iter().map(|it| self.purges.with_trades(owner, it.clone()));
            rows.extend(own.map(|purge| stop_row(group, owner, &purge)));
        }
        rows
    }
}

fn signer_row(order: ActionId, key: KeyMark) -> Option<Row> {
    (key != KeyMark::OWNER).then_some(Row::Signer(order, key))
}

pub(super) fn offer_row(
    group: GroupId,
    mut offer: Offer,
    arriving: Option<Vec<RecordRef>>,
) -> OfferRow {
    if arriving.is_some() {
        offer.activity_mut();
    }
    let activity = |activity: Box<Activity>| {
        Box::new(ActivityRow {
            fee: activity.fee,
            bond: activity.bond,
            filled: activity.filled,
            released: activity.released,
            counted: activity.counted,
            places: activity.places,
            last_claim: activity.last_claim.map(|mark| mark.record(group)),
            completed: activity.completed.map(|mark| mark.record(group)),
            closing: activity.closing,
            arriving,
        })
    };
    OfferRow {
        id: offer.key.id(group),
        owner: offer.owner.0,
        limit: offer.limit(offer.lots),
        post_only: offer.flags.is_post_only(),
        receipt: offer.receipt.record(group),
        escrowed_at: offer.escrowed_at,
        expires_at: Some(offer.expires_at).filter(|time| *time != NEVER),
        session: offer.serial.into(),
        activity: offer.activity.map(activity),
    }
}

fn taker_row(group: GroupId, taker: &Sweep) -> Row {
    Row::Taker(Box::new(TakerRow {
        owner: taker.owner.0,
        open: taker.open.clone(),
        staked: taker.staked.clone(),
        fee: taker.fee,
        receipt: taker.receipt.record(group),
        fill: taker.fill.expect("a ledger ends only once each taker is in a fill"),
        attempts: taker.attempts,
        fills: taker.fills.clone(),
        filled: taker.filled,
        answered: taker.answered,
        session: taker.serial.into(),
    }))
}

pub(super) fn effects_row(order: ActionId, effects: &SideEffects) -> Row {
    let SideEffects { replaced, own_offers, fills, totals, is_short: _ } = effects.clone();
    Row::Effects(Box::new(EffectsRow { order, replaced, own_offers, fills, totals }))
}

fn stop_row(group: GroupId, owner: AccountNo, purge: &Purge) -> Row {
    let ids = |keys: &[Key]| keys.iter().map(|key| key.id(group)).collect();
    let finished = |(&(fill, order), &lots)| Finished { fill, order, lots };
    let row = if purge.has_listed { Row::ListedStop } else { Row::Stop };
    row(Box::new(StopRow {
        owner: owner.0,
        id: purge.id,
        market: purge.market,
        began: purge.began.record(group),
        closed: purge.closed,
        closing: ids(&purge.closing),
        takers: purge.sweeps,
        session: purge.signed.serial.into(),
        seen: purge.signed.seen,
        earlier: ids(&purge.earlier),
        finished: purge.finished.iter().map(finished).collect(),
    }))
}
