//! A book gets each order as it was signed, and in an order that agrees with what traders saw (D2, D9).

use super::{Happening, follow};
use crate::check::calm::Troubles;
use crate::check::view::{Act, View};
use crate::check::{Tally, require};
use crate::entries::{Entry, Move, Placing, Serial};
use crate::request::Extra;
use crate::wire::{Action, Id, Limit, Record, Ref, Tif};
use std::collections::{HashMap, HashSet};

/// Each order is entered once, but for a replacement that comes again as a plain order (D12), and a saved bid
/// that its book has refused (D18). It is on its own side, and has the terms that its owner signed.
pub fn entered_as_signed(view: &View, tally: &mut Tally) {
    let mut entered = HashMap::<_, usize>::new();
    follow(view, |book, happening| {
        let Happening::Moves(Move::Entered(ticket, entry)) = *happening else { return };
        let is_signed = match entry {
            Entry::Sweep(sweep) => view.acts.get(&sweep.party.order).is_some_and(|act| {
                let signed = act.legs();
                let is_signed = |(leg, want): (&crate::entries::SweepingLeg, super::Want)| {
                    signed.get(usize::from(leg.position)) == Some(&(want.limit, want.named))
                };
                act.request.owner == sweep.party.owner
                    && sweep.legs.iter().zip(book.wants(entry)).all(is_signed)
                    && sweep.is_alone == (sweep.legs.len() == signed.len())
            }),
            _ => {
                let Some(order) = entry.placing() else { return };
                let (id, act) = (order.party.order, view.acts.get(&order.party.order));
                let count = entered.entry((id, entry.target())).or_default();
                let before = std::mem::replace(count, *count + 1);
                let sent = match entry {
                    Entry::Place { .. } => {
                        view.steps.placings.get(&id).and_then(|it| it.get(before)).copied()
                    }
                    _ => view.steps.bids.get(&id).map(|it| it.0),
                };
                let refusals = view.steps.contended.get(&id).into_iter().flatten();
                let is_again = entry.target().is_none()
                    && (1..=refusals.filter(|it| it.height < book.now.at.height).count())
                        .contains(&before)
                    && is_saved(view, order, sent);
                (before == 0 || is_again)
                    && (order.limit.market, order.limit.side) == (book.market, ticket.side)
                    && act.is_some_and(|act| is_as_signed(act, (entry, order), sent, is_again))
            }
        };
        require!(tally, is_signed, "{:?} enters what nobody signed: {entry:?}", book.now.at);
    });
}

/// Whether a bid that can rest had been answered by the commit that `sent` it.
fn is_saved(view: &View, order: &Placing, sent: Option<Ref>) -> bool {
    let answer = view.steps.answers.get(&order.party.order);
    matches!(order.tif, Tif::Gtc | Tif::PostOnly)
        && answer.zip(sent).is_some_and(|(answer, sent)| {
            answer.at.height <= sent.height && says_it_rests(&answer.record)
        })
}

fn is_as_signed(
    act: &Act,
    (entry, order): (&Entry, &Placing),
    sent: Option<Ref>,
    is_again: bool,
) -> bool {
    let serial = act.request.stamp.map(|it| Serial { session: it.session, place: it.sequence + 1 });
    // A bid that has yet to be sent is reduced where it is (D19).
    let cuts = act.story.iter().filter(|it| Some(it.at) < sent).map(|it| match it.record {
        Record::Reduced { released, .. } => released,
        _ => 0,
    });
    let limit = Limit { lots: order.limit.lots + order.counted + cuts.sum::<u64>(), ..order.limit };
    let has_terms = match *act.action {
        Action::Place(signed) => {
            let is_counted = |counts| counts == act.request.counts_fills();
            (signed.limit, signed.tif, signed.expires_at, None)
                == (limit, order.tif, order.expires_at, order.named)
                && match *entry {
                    Entry::Replace { old, counts_picks, .. } => {
                        signed.replaces == Some(old) && is_counted(counts_picks)
                    }
                    _ => {
                        order.counted == 0
                            || signed.replaces.is_some()
                            || is_again && order.counted <= act.filled()
                    }
                }
        }
        Action::Take { limit: signed, offer, .. } => (signed, Some(offer)) == (limit, order.named),
        _ => false,
    };
    has_terms && order.party.owner == act.request.owner && Some(order.serial) == serial
}

/// An order that has its answer is in the book, ahead of all that were sent afterwards. A quote's answer does not
/// promise that. In a fault a bid may be answered as saved, and then nothing that was sent later trades before it is in.
pub fn keeps_real_time(view: &View, tally: &mut Tally) {
    let troubles = Troubles::of(view);
    // For each market, the last to be sent of the orders that have run, and of those that traded as they did.
    let mut latest = HashMap::<u64, [Option<(u64, Id)>; 2]>::new();
    let mut ran = HashSet::new();
    let takers =
        view.steps.fills.iter().rev().filter_map(|(id, it)| Some((it.picks.as_ref()?.0, *id)));
    let first_fills = HashMap::<_, _>::from_iter(takers);
    follow(view, |book, happening| {
        let Happening::Runs(waiter, picks) = *happening else { return };
        let Some(id) = waiter.entry.placing().map(|it| it.party.order) else { return };
        let Some(act) = view.acts.get(&id) else { return };
        let [any, traded] = latest.entry(book.market).or_default();
        if waiter.entry.target().is_some() && view.steps.entered_again.contains(&id) {
            return;
        }
        ran.insert(id);
        if let Some(back_us) = answered_us(id, act) {
            let is_calm =
                troubles.spares(&[book.keeper, book.sender], act.sent_us() / 1000, back_us / 1000);
            let is_bid = id.group == book.sender;
            let rival = if is_calm || !is_bid { *any } else { traded.filter(|_| rests(id, act)) };
            let ahead = rival.filter(|(sent_us, _)| *sent_us > back_us).map(|it| it.1);
            require!(
                tally,
                ahead.is_none(),
                "{id:?} had its answer, and ran behind the later {ahead:?}"
            );
        }
        *any = Some((act.sent_us(), id)).max(*any);
        let fill = first_fills.get(&id).filter(|_| !picks.is_empty());
        if fill.is_some_and(|fill| view.settled.contains_key(&(book.keeper, *fill))) {
            *traded = Some((act.sent_us(), id)).max(*traded);
        }
    });
    // A record that was made beside a replay has no commits to show what reached a book.
    for (id, act) in view.acts.iter().filter(|(id, act)| view.alone && rests(**id, act)) {
        let Some(end) = act.closing().or(act.close()) else { continue };
        let until = view.timeline.moment(id.group, end.time).latest;
        if troubles.spares(&view.groups_of(act), act.sent_us() / 1000, until) {
            require!(
                tally,
                ran.contains(id),
                "{id:?} was said to rest, and never reached its book"
            );
        }
    }
}

fn answered_us(id: Id, act: &Act) -> Option<u64> {
    let is_quote = act.request.extras.contains(&(0, Extra::Quote));
    let ran = act
        .answers(id)
        .filter(|(_, it)| !(is_quote && matches!(it.record, Record::Escrowed { .. })));
    ran.map(|(call, _)| call.back_us).min()
}

fn rests(id: Id, act: &Act) -> bool {
    act.resting().is_some() && act.answers(id).any(|(_, it)| says_it_rests(&it.record))
}

fn says_it_rests(answer: &Record) -> bool {
    matches!(answer, Record::Escrowed { .. } | Record::Completed { resting: 1.., .. })
}
