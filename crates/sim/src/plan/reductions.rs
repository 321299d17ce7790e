//! Makers reduce their orders while those are taken, replaced and cancelled (O17).

use super::{Act, Call, Plan, pick};
use crate::{MILLISECOND, Rng};
use harbourline_types::{Action, TimeInForce};
use rand::{Rng as _, seq::IndexedRandom};

/// Each comes at about the time of some later call.
pub(super) fn draw(plan: &mut Plan, rng: &mut Rng) {
    let times = Vec::from_iter(plan.calls.iter().map(|(at, _)| *at));
    for (position, (_, call)) in plan.calls.clone().into_iter().enumerate() {
        let Call::Act(Act { id, owner, client, broker, action: Action::Place(order), .. }) = call
        else {
            continue;
        };
        let may_rest = matches!(order.tif, TimeInForce::Gtc | TimeInForce::PostOnly);
        for _ in 0..pick(rng, &[0, 1, 2]) * u8::from(may_rest) {
            let near = times[position..].choose(rng).expect("its own time is among them");
            let at = near + pick(rng, &[0, 2, 10, 60]) * MILLISECOND;
            let lots = rng.random_range(0..=order.limit.lots);
            let reduce = Action::Reduce { order: id, market: order.limit.market, lots };
            let act = Act::new(plan, at, (owner, None), reduce, id.group);
            plan.calls.push((at, Call::Act(Act { client, broker, ..act })));
        }
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}
