//! An order that waits in its book is vetoed only for a cause, and a switch's stop carries its true time (D12, D13).

use super::book::{Happening, follow};
use super::sessions::session_of;
use super::view::{Act, View};
use super::{Tally, listings, require};
use crate::entries::{Entry, Move, Scope};
use crate::evidence::Certified;
use crate::wire::{Action, Id, Key, Reason, Side};
use std::collections::{HashMap, HashSet};

/// A setting that stood until it was due.
struct Firing<'a> {
    id: Id,
    setting: &'a Act<'a>,
    set: &'a Certified,
    due: u64,
    /// `None` for the account's switch.
    session: Option<u32>,
}

/// The clients give a setting no date, and never name an earlier time for a session than before (O8, O18).
fn firings<'a>(view: &'a View, owner: Key, group: u16) -> Vec<Firing<'a>> {
    let own = view.acts.iter().filter(|(id, it)| (it.request.owner, id.group) == (owner, group));
    let settings = Vec::from_iter(own.filter_map(|(&id, setting)| {
        let (session, at, after_ms) = match *setting.action {
            Action::CancelSessionAt { at } => (session_of(id, setting).2, Some(at), None),
            Action::CancelAllAfter { after_ms } => (None, None, after_ms),
            _ => return None,
        };
        let set = view.setting(id, setting)?;
        let due = at.or(after_ms.map(|ms| set.time + ms)).unwrap_or(u64::MAX);
        Some(Firing { id, setting, set, due, session })
    }));
    let resets = Vec::from_iter(settings.iter().map(|it| (it.session, it.set, it.due)));
    let stood = |it: &Firing| {
        !resets.iter().any(|&(session, set, due)| {
            session == it.session && set.at > it.set.at && set.time < it.due && due != it.due
        })
    };
    settings.into_iter().filter(stood).collect()
}

/// Whether `order` had that cause to place nothing, when the time of `group` was `time`.
pub fn has_cause(
    view: &View,
    (id, order): (Id, &Act),
    reason: Reason,
    (group, time): (u16, u64),
) -> bool {
    let (request, by_ms) = (order.request, view.timeline.moment(group, time).latest);
    let covers = |it: &Firing| match it.session {
        Some(_) => {
            session_of(it.id, it.setting) == session_of(id, order)
                && order.signed < it.setting.signed
        }
        None => request.seen_of(id.group) < view.timeline.height_after(id.group, it.due),
    };
    let revokes = |(name, it): (&Id, &Act)| {
        matches!(*it.action, Action::RevokeKey { key } if Some(key) == request.signer)
            && (it.request.owner, name.group) == (request.owner, id.group)
            && it.sent_us() / 1000 <= by_ms
    };
    match (reason, order.action) {
        (Reason::Stopped, _) => {
            firings(view, request.owner, id.group).iter().any(|it| it.due <= time && covers(it))
        }
        (Reason::NotAuthorised, _) => view.acts.iter().any(revokes),
        (_, Action::Place(placed)) => {
            listings::may_refuse(view, placed.limit.market, reason, by_ms.saturating_mul(1000))
        }
        _ => false,
    }
}

/// A keeper vetoes its own asks, and any edit in a closed market. For a bid it otherwise needs the sender's word.
pub fn have_causes(view: &View, tally: &mut Tally) {
    // The bids for which a veto has come, and the orders that a switch's stop has found waiting.
    let (mut told, mut passed) = (HashMap::new(), HashSet::new());
    follow(view, |book, happening| {
        let Happening::Moves(made) = *happening else { return };
        match *made {
            Move::Entered(_, Entry::Veto { order, reason, .. }) => {
                told.entry(order).or_insert(reason);
            }
            Move::Entered(
                ticket,
                Entry::Stop { owner, scope: scope @ Scope::Switch { .. }, .. },
            ) => {
                let waiting = book.waiters.values().filter_map(|it| it.entry.placing());
                let own =
                    waiting.filter(|it| (it.limit.side, it.party.owner) == (ticket.side, owner));
                passed.extend(own.filter(|it| scope.covers(it.serial)).map(|it| it.party.order));
            }
            Move::Vetoed(ticket, reason) => {
                let (at, entry) = (book.now.at, book.waiters.get(&ticket).map(|it| it.entry));
                let is_true = entry.and_then(Entry::placing).is_some_and(|order| {
                    let id = order.party.order;
                    let holds = |when| {
                        view.acts.get(&id).is_some_and(|it| has_cause(view, (id, it), reason, when))
                    };
                    let is_of_market =
                        matches!(reason, Reason::MarketHalted | Reason::MarketDelisted);
                    let is_keepers = is_of_market || ticket.side == Side::Sell;
                    reason == Reason::Stopped && passed.contains(&id)
                        || entry.is_some_and(Entry::is_end)
                            && match view.steps.vetoes.get(&id) {
                                _ if is_keepers => holds((book.keeper, book.now.time)),
                                Some(sent) if told.get(&id) == Some(&reason) => {
                                    holds((book.sender, sent.time))
                                }
                                _ => false,
                            }
                });
                require!(tally, is_true, "{at:?} vetoed {entry:?} as {reason:?}, for nothing");
            }
            _ => {}
        }
    });
}

/// A stop that skips its wait is that of a switch which had fired, and which was set at least its market's delay before
/// that. The round trip that a group adds is by its own measure, which no record shows.
pub fn stops_are_due(view: &View, tally: &mut Tally) {
    for ((owner, market), stops) in &view.steps.stops {
        for (sent, scope) in stops {
            let Scope::Switch { through, due } = *scope else { continue };
            let is_its = |it: &Firing| {
                (it.due, it.session) == (due, through.map(|last| last.session))
                    && it.set.time + view.genesis.cancel_delay(*market) <= due
            };
            let is_true =
                due <= sent.time && firings(view, *owner, sent.at.group).iter().any(is_its);
            require!(
                tally,
                is_true,
                "the stop of {:?} is of no switch that was due at {due}",
                sent.at
            );
        }
    }
}
