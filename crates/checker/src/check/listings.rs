//! A market trades only between its opening and its end, and never through a halt of its name (L2).

use super::view::View;
use super::{Tally, require};
use crate::log::Change::{Delist, Halt, Open, Resume};
use crate::log::Decision;
use crate::wire::{Action, Cause, Reason, Record, Tif};

/// Those on the markets of one name.
struct Decisions(Vec<Decision>);

impl Decisions {
    fn of(view: &View, market: u64) -> Self {
        let name = |market| {
            let terms = view.genesis.market(market);
            (terms.base, terms.quote)
        };
        Self(view.decisions.iter().copied().filter(|it| name(it.market) == name(market)).collect())
    }

    /// Whether `group` was sure to refuse `market` all the time between these two.
    fn is_shut(&self, group: u16, market: u64, (from_us, to_us): (u64, u64)) -> bool {
        let own = |change| self.0.iter().filter(move |it| (it.group, it.change) == (group, change));
        let holds = |halt: &Decision| {
            halt.to_us < from_us && !own(Resume).any(|it| (halt.to_us..to_us).contains(&it.from_us))
        };
        !own(Open).any(|it| it.market == market && it.from_us < to_us)
            || own(Delist).any(|it| it.market == market && it.to_us < from_us)
            || own(Halt).any(holds)
    }
}

/// Whether operators had begun, by then, to do what gives this reason. Later markets of a name have higher ids.
pub fn may_refuse(view: &View, market: u64, reason: Reason, by_us: u64) -> bool {
    let gives = |it: &Decision| match reason {
        Reason::MarketHalted => it.change == Halt,
        Reason::MarketDelisted => it.market > market || (it.market, it.change) == (market, Delist),
        _ => false,
    };
    is_listed(view, market)
        && Decisions::of(view, market).0.iter().any(|it| gives(it) && it.from_us < by_us)
}

fn is_listed(view: &View, market: u64) -> bool {
    market >= view.genesis.markets.len() as u64
}

pub fn obeyed(view: &View, tally: &mut Tally) {
    for (id, act) in &view.acts {
        let (Action::Place(order), Some((call, answer))) = (act.action, act.answers(*id).next())
        else {
            continue;
        };
        let (market, span) = (order.limit.market, (act.sent_us(), call.back_us));
        let all = Decisions::of(view, market);
        if act.find(|it| matches!(it, Record::Closed { cause: Cause::Delisted, .. })).is_some() {
            let may_have_ended = may_refuse(view, market, Reason::MarketDelisted, u64::MAX);
            require!(tally, may_have_ended, "{id:?} was closed, but nobody delisted it");
        }
        let is_due = match answer.record {
            Record::Refused {
                reason: reason @ (Reason::MarketDelisted | Reason::MarketHalted),
                ..
            } => may_refuse(view, market, reason, span.1),
            _ if !is_listed(view, market) => continue,
            Record::Refused { .. } => true,
            _ if order.tif == Tif::Ioc && act.filled() > 0 => {
                let terms = view.genesis.market(market);
                [terms.base, terms.quote].iter().all(|it| !all.is_shut(*it, market, span))
            }
            _ => !all.is_shut(id.group, market, span),
        };
        require!(tally, is_due, "{id:?} in market {market} got {:?}", answer.record);
    }
}
