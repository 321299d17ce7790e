//! Checks a sweep's picks (D15).
//!
//! Several legs can share the same offers in many ways, so the keeper states its picks. Each leg must be whole, and
//! pass no offer that it could have used, even if another sweep has picked that.

use super::line::{Line, Waiter};
use super::matching::Matching;
use super::offers::Offer;
use crate::violation::{Check, fault, require};
use harbourline_types::book::{Pick, Placing, Sweeping, SweepingLeg};
use harbourline_types::{ActionId, Limit, Serial, TimeInForce};

/// One leg, as an order that takes `named` or any offer.
fn as_order(sweep: &Sweeping, leg: &SweepingLeg, named: Option<ActionId>) -> Offer {
    let &Sweeping { market, side, party, signer, .. } = sweep;
    let (limit, tif) = (Limit { market, side, price: leg.price, lots: leg.lots }, TimeInForce::Fok);
    let serial = Serial::default();
    Offer::new(
        Placing { party, signer, serial, limit, tif, named, counted: 0, expires_at: None, date: 0 },
        0,
        0,
    )
}

/// One for each offer that the leg names, or else one for any.
fn as_orders(sweep: &Sweeping, leg: &SweepingLeg) -> impl Iterator<Item = Offer> {
    let named = leg.named.iter().copied().map(Some).chain(leg.named.is_empty().then_some(None));
    named.map(|named| as_order(sweep, leg, named))
}

pub fn pick(
    (waiter, sweep): (&Waiter, &Sweeping),
    picks: &[(u16, Pick)],
    line: &Line,
    book: &mut Matching,
) -> Check {
    let is_for_a_leg = |(at, _): &(u16, _)| sweep.legs.iter().any(|leg| leg.position == *at);
    require!(picks.iter().all(is_for_a_leg), Priority, "{} picks for no leg", sweep.fill);
    let tied =
        Vec::from_iter(sweep.legs.iter().map(|leg| {
            as_orders(sweep, leg).filter_map(|order| book.offers.best_tied(&order)).min()
        }));
    let take = |leg| take_leg((waiter, sweep, leg), picks, line, book);
    let worst = sweep.legs.iter().map(take).collect::<Check<Vec<_>>>()?;
    for ((leg, worst), tied) in sweep.legs.iter().zip(worst).zip(tied) {
        let (fill, id) = (sweep.fill, worst.id());
        let passes_tie = tied.is_some_and(|tied| tied < worst.place());
        require!(!passes_tie, Priority, "{fill} picks {id} past an offer that is tied");
        for order in as_orders(sweep, leg) {
            let first = book.offers.within(&order).next().filter(|it| it.place() < worst.place());
            if let Some(passed) = first {
                return Err(fault!(Priority, "{fill} picks {id} ahead of {}", passed.id()));
            }
        }
    }
    Ok(())
}

/// Makes the picks of one leg, and gives its worst offer.
fn take_leg(
    (waiter, sweep, leg): (&Waiter, &Sweeping, &SweepingLeg),
    picks: &[(u16, Pick)],
    line: &Line,
    book: &mut Matching,
) -> Check<Offer> {
    let (order, fill) = (as_order(sweep, leg, None), sweep.fill);
    let (mut left, mut worst) = (leg.lots, None::<Offer>);
    for (_, Pick { maker, price, lots }) in picks.iter().filter(|(at, _)| *at == leg.position) {
        let may_take = |offer: &&Offer| {
            (1..=left.min(offer.free())).contains(lots)
                && offer.price() == *price
                && order.crosses(offer)
                && !order.is_owners(offer)
                && (leg.named.is_empty() || leg.named.contains(maker))
        };
        let offer = book.offers.get(maker).filter(may_take).copied();
        let offer =
            offer.ok_or_else(|| fault!(Priority, "{fill} may not pick {lots} of {maker}"))?;
        line.check_takes(waiter, (&offer, *lots), book)?;
        worst = worst.into_iter().chain([offer]).max_by_key(Offer::place);
        left -= lots;
        book.offers.change(maker, |offer| {
            offer.pick(*lots);
            offer.tied += lots;
        });
    }
    worst.filter(|_| left == 0).ok_or_else(|| fault!(AllOrNone, "{fill} picks a leg in part"))
}
