//! Checks a sweep's picks (D15).
//!
//! Several legs can share the same offers in many ways, so the keeper states its picks. Each leg must be whole, and
//! pass no better price. It may pass an older offer at its own price only if another entry or sweep has need of that.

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

pub fn pick(
    (waiter, sweep): (&Waiter, &Sweeping),
    picks: &[(u16, Pick)],
    line: &Line,
    book: &mut Matching,
) -> Check {
    let is_for_a_leg = |(at, _): &(u16, _)| sweep.legs.iter().any(|leg| leg.position == *at);
    require!(picks.iter().all(is_for_a_leg), Priority, "{} picks for no leg", sweep.fill);
    let best_tied = |leg| book.offers.best_tied(&as_order(sweep, leg, None));
    let tied = Vec::from_iter(sweep.legs.iter().map(best_tied));
    let take = |leg| take_leg((waiter, sweep, leg), picks, line, book);
    let worst = sweep.legs.iter().map(take).collect::<Check<Vec<_>>>()?;
    for ((leg, worst), tied) in sweep.legs.iter().zip(worst).zip(tied) {
        let (fill, id, (level, _)) = (sweep.fill, worst.id(), worst.place());
        let passes_tie = leg.named.is_empty() && tied.is_some_and(|(tied, _)| tied < level);
        require!(!passes_tie, Priority, "{fill} picks {id} past a better price that is tied");
        let named = leg.named.iter().copied().map(Some).chain(leg.named.is_empty().then_some(None));
        for order in named.map(|named| as_order(sweep, leg, named)) {
            let first = book.offers.within(&order).next().filter(|it| it.place() < worst.place());
            let may_pass = |offer: &&Offer| {
                !line.is_empty() && (order.order.named.is_some() || offer.price() == worst.price())
            };
            if let Some(passed) = first.filter(|offer| !may_pass(offer)) {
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
