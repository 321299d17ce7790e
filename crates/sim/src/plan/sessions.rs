//! Clients set switches for their sessions amid their orders (O18).

use super::{Act, Call, EPOCH, Plan, pick};
use crate::{MILLISECOND, Rng};
use harbourline_types::Action;
use rand::{Rng as _, SeedableRng};

/// Each setting follows one of its client's orders, and some are held up on their way.
pub fn draw(plan: &mut Plan) {
    let rng = &mut Rng::seed_from_u64(!plan.seed ^ 32);
    // A race's result is exact only if its offers stay.
    plan.races.clear();
    for (placed_at, call) in plan.calls.clone() {
        let Call::Act(Act { id, owner, client, broker, action: Action::Place(_), .. }) = call
        else {
            continue;
        };
        if rng.random_ratio(1, 3) {
            let now = placed_at + pick(rng, &[1, 10, 200]) * MILLISECOND;
            let at = EPOCH + now / MILLISECOND + pick(rng, &[30, 300, 1_500, 6_000]);
            let act = Act::new(plan, now, (owner, None), Action::CancelSessionAt { at }, id.group);
            let held_for = pick(rng, &[0, 0, 0, 700]) * MILLISECOND;
            plan.healed_at = plan.healed_at.max(now + held_for + 1);
            plan.calls.push((now, Call::Act(Act { client, broker, held_for, ..act })));
        }
    }
    plan.calls.sort_by_key(|(at, _)| *at);
}
