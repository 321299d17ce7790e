//! An offer lasts until it is filled, cancelled or expired, and no longer.

use super::sessions::session_of;
use super::view::{Act, View};
use super::{Tally, require};
use crate::wire::{Action, Cause, Fate, Id, Key, Order, Reason, Record, Ref, Tif};
use std::collections::{BTreeMap, HashMap};

/// Each receipt, transfer and close that a client got is in the final history, and every lot of an offer is accounted for.
pub fn no_receipt_lost(view: &View, tally: &mut Tally) {
    let enders = Enders::new(view);
    for (id, act) in &view.acts {
        for (_, answer) in act.answers(*id) {
            let kept = match &answer.record {
                Record::Completed { receipt, .. } => {
                    act.receipt().is_some_and(|it| it.at == *receipt)
                }
                Record::Escrowed { .. }
                | Record::Transferred { .. }
                | Record::Trickled { .. }
                | Record::Reduced { .. }
                | Record::Closed { .. } => view.last.get(&answer.at) == Some(&answer),
                _ => continue,
            };
            require!(
                tally,
                kept,
                "the answer {:?} to {id:?} is not in the final history",
                answer.at
            );
        }
        let (Some(order), Some(_)) = (act.resting(), act.receipt()) else { continue };
        if act.find(|it| matches!(it, Record::Reduced { .. })).is_some() {
            let kept = reductions_were_asked(view, act) && act.filled() <= order.limit.lots;
            require!(tally, kept, "{id:?} was not reduced as its owner asked");
        }
        match act.close().map(|it| (it.time, &it.record)) {
            Some((time, &Record::Closed { cause, filled, released, .. })) => {
                let whole = filled.checked_add(released) == Some(order.limit.lots);
                let caused = enders.explain(*id, act, &order, cause, time);
                require!(
                    tally,
                    whole && caused,
                    "{id:?} was closed by {cause:?}, with {filled} filled and {released} released"
                );
            }
            _ => require!(
                tally,
                act.filled() >= order.limit.lots,
                "{id:?} is gone, neither filled nor closed"
            ),
        }
    }
}

/// Each took the offer down to the size that its owner signed, and no further (O17).
fn reductions_were_asked(view: &View, offer: &Act) -> bool {
    let mut lots = offer.size().unwrap_or_default();
    offer.story.iter().all(|found| {
        let Record::Reduced { id, order, counted, released, .. } = found.record else {
            return true;
        };
        // One with no admit-by time frees what no fill holds, while its reduction waits for those (D18).
        let is_interim = id.admit_by == 0;
        let by = match is_interim {
            true => view.acts.iter().find(|(its, _)| its.tag == id.tag).map(|(_, act)| act),
            false => view.acts.get(&id),
        };
        let by_owner = by.filter(|it| it.request.owner == offer.request.owner);
        let Some(&Action::Reduce { order: named, lots: size, .. }) = by_owner.map(|it| it.action)
        else {
            return false;
        };
        let cut = lots.saturating_sub(size.saturating_sub(counted));
        lots = lots.saturating_sub(released);
        named == order && (released == cut || is_interim && released < cut)
    })
}

/// It only keeps an order from arriving (O17).
fn is_bar(action: &Action) -> bool {
    matches!(action, Action::Reduce { market: u64::MAX, lots: u64::MAX, .. })
}

/// The actions that may end offers.
struct Enders<'a> {
    by_name: HashMap<Id, Vec<(Id, &'a Act<'a>)>>,
    all: HashMap<(Key, u16), u64>,
    settings: HashMap<(Key, u16), Vec<(Id, &'a Act<'a>)>>,
    view: &'a View<'a>,
}

impl<'a> Enders<'a> {
    fn new(view: &'a View) -> Self {
        let (mut by_name, mut all) = (HashMap::<_, Vec<_>>::new(), HashMap::new());
        let mut settings = HashMap::<_, Vec<_>>::new();
        for (id, act) in &view.acts {
            match act.action {
                action if is_bar(action) => {}
                Action::Cancel { order }
                | Action::Reduce { order, .. }
                | Action::Place(Order { replaces: Some(order), .. }) => {
                    by_name.entry(*order).or_default().push((*id, act));
                }
                Action::CancelAll { .. } => {
                    _ = all.entry((act.request.owner, id.group)).or_insert(act.sent_us())
                }
                Action::CancelAllAfter { .. } | Action::CancelSessionAt { .. } => {
                    settings.entry((act.request.owner, id.group)).or_default().push((*id, act))
                }
                _ => {}
            }
        }
        Self { by_name, all, settings, view }
    }

    fn naming(&self, order: Id) -> impl Iterator<Item = &(Id, &'a Act<'a>)> {
        self.by_name.get(&order).into_iter().flatten()
    }

    /// When anything that could end this order was first sent.
    fn first_us(&self, id: Id, act: &Act) -> u64 {
        let all = self.all.get(&(act.request.owner, id.group)).copied();
        self.naming(id).map(|(_, ender)| ender.sent_us()).chain(all).min().unwrap_or(u64::MAX)
    }

    /// Whether `setting` ran, guarded `offer`, and was due by `time` (O8, O18).
    fn was_due(&self, &(id, setting): &(Id, &'a Act), offer: &Act, time: u64) -> bool {
        let Some((set, receipt)) = self.view.setting(id, setting).zip(offer.receipt()) else {
            return false;
        };
        match *setting.action {
            Action::CancelSessionAt { at } => {
                at <= time
                    && offer.signed < setting.signed
                    && session_of(id, offer) == session_of(id, setting)
            }
            Action::CancelAllAfter { after_ms: Some(ms) } => {
                set.time + ms <= time
                    && receipt.at.height <= self.view.timeline.height_after(id.group, set.time + ms)
            }
            _ => false,
        }
    }

    fn explain(&self, id: Id, act: &Act, order: &Order, cause: Cause, time: u64) -> bool {
        match cause {
            Cause::Cancel(by) => self.naming(id).any(|(ender, _)| *ender == by),
            Cause::Replaced => self.naming(id).any(|(_, ender)| ender.receipt().is_some()),
            Cause::CancelAll => self.all.contains_key(&(act.request.owner, id.group)),
            Cause::Expired => self.view.has_expired(id, order, time),
            Cause::WouldTake => order.tif == Tif::PostOnly,
            // `reasons` and `book::line` judge these.
            Cause::SelfTrade | Cause::Delisted | Cause::Contended => true,
            Cause::DeadMansSwitch => {
                let settings = self.settings.get(&(act.request.owner, id.group));
                settings.into_iter().flatten().any(|it| self.was_due(it, act, time))
            }
        }
    }
}

/// A take is not told that an offer is gone, when its owner later gets some of it back by cancelling.
pub fn stay_fillable(view: &View, tally: &mut Tally) {
    let enders = Enders::new(view);
    for (id, act) in &view.acts {
        let Action::Take { offer: name, .. } = act.action else { continue };
        let (Some(offer), Some((call, answer))) = (view.acts.get(name), act.answers(*id).next())
        else {
            continue;
        };
        let cancelled = offer.find(|record| {
            matches!(
                record,
                Record::Closed {
                    cause: Cause::Cancel(_) | Cause::CancelAll | Cause::Replaced,
                    released: 1..,
                    ..
                }
            )
        });
        if cancelled.is_some() && call.back_us < enders.first_us(*name, offer) {
            let gone = matches!(
                answer.record,
                Record::Refused { reason: Reason::OfferGone, .. }
                    | Record::Completed { filled: 0, .. }
            );
            require!(tally, !gone, "{id:?} could not take {name:?}, which was open");
        }
    }
}

/// Whether an order had arrived by `at`, and had not closed. A bar leaves just those as they are (O17).
fn was_live(view: &View, order: Id, at: Ref) -> bool {
    view.acts.get(&order).is_some_and(|act| {
        let arrived = act.admission.map(|it| it.at).or(act.receipt().map(|it| it.at));
        arrived.is_some_and(|it| it < at) && act.close().is_none_or(|it| at < it.at)
    })
}

/// What a close says was filled is all that ever fills. A cancel that overtakes its order bars it (O4, O5).
pub fn nothing_after_cancel(view: &View, tally: &mut Tally) {
    let answers = view.acts.iter().flat_map(|(id, act)| act.answers(*id).map(|(_, answer)| answer));
    let ends: BTreeMap<_, _> =
        answers.chain(view.last.values().copied()).map(|it| (it.at, it)).collect();
    for (at, end) in ends {
        let (order, said) = match end.record {
            Record::Closed { order, filled, .. } => (order, Some(filled)),
            Record::NothingToCancel {
                id,
                order,
                fate: Fate::Pending { .. } | Fate::Answered { open: Some(_), .. },
                ..
            } if view.acts.get(&id).is_some_and(|it| is_bar(it.action))
                && was_live(view, order, at) =>
            {
                continue;
            }
            Record::NothingToCancel { order, .. } => (order, None),
            _ => continue,
        };
        let Some(act) = view.acts.get(&order) else { continue };
        let later = act
            .trades
            .iter()
            .map(|paid| paid.at)
            .chain(act.receipt().map(|it| it.at))
            .find(|it| *it > at);
        let filled = act.filled();
        let kept = later.is_none() && said.is_none_or(|said| said == filled);
        require!(
            tally,
            kept,
            "{order:?} ended at {at:?} with {said:?} filled, but has {filled} filled; later: {later:?}"
        );
    }
}
