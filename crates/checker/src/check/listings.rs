//! A market trades only between its opening and its end, and never through a halt of its name (L2).

use super::view::View;
use super::{Tally, require};
use crate::log::Change::{Delist, Halt, Open, Resume};
use crate::log::{Decision, Event};
use crate::wire::{Action, Cause, Reason, Record, Tif};

/// Those on the markets of one name.
struct Decisions(Vec<Decision>);

impl Decisions {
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

    /// Later markets of the name have higher ids.
    fn may_have_ended(&self, market: u64, by_us: u64) -> bool {
        let ends = |it: &Decision| it.market > market || (it.market, it.change) == (market, Delist);
        self.0.iter().any(|it| ends(it) && it.from_us < by_us)
    }
}

pub fn obeyed(view: &View, tally: &mut Tally) {
    let decided = |event: &Event| if let Event::Decided(it) = event { Some(*it) } else { None };
    let decisions = Vec::from_iter(view.events.iter().filter_map(decided));
    let name = |market| {
        let terms = view.genesis.market(market);
        (terms.base, terms.quote)
    };
    for (id, act) in &view.acts {
        let (Action::Place(order), Some((call, answer))) = (act.action, act.answers(*id).next())
        else {
            continue;
        };
        let (market, span) = (order.limit.market, (act.sent_us(), call.back_us));
        let all = Decisions(
            decisions.iter().copied().filter(|it| name(it.market) == name(market)).collect(),
        );
        let is_listed = market >= view.genesis.markets.len() as u64;
        let may_have_ended = |by_us| is_listed && all.may_have_ended(market, by_us);
        if act.find(|it| matches!(it, Record::Closed { cause: Cause::Delisted, .. })).is_some() {
            require!(tally, may_have_ended(u64::MAX), "{id:?} was closed, but nobody delisted it");
        }
        let is_due = match answer.record {
            Record::Refused { reason: Reason::MarketDelisted, .. } => may_have_ended(span.1),
            Record::Refused { reason: Reason::MarketHalted, .. } => {
                is_listed && all.0.iter().any(|it| it.change == Halt && it.from_us < span.1)
            }
            _ if !is_listed => continue,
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
