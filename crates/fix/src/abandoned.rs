//! The orders that a `cancel_on_disconnect` session's client has left are cancelled until they have
//! ended. Their switch cannot stand in for a refused cancel, since the next client renews it.

use crate::message::wall_clock;
use crate::orders::{Cancel, Order};
use crate::state::{Change, Task};
use crate::trading::{Trading, add_step};
use crate::wire::Wire;
use harbourline_types::Millis;

const SHORTEST_GAP_MS: Millis = 250;
/// A key may stay revoked for good, and then never reads that its switch has fired.
const LONGEST_GAP_MS: Millis = 10_000;

/// The journal need not keep it, since a start abandons every order again.
#[derive(Default)]
pub struct Abandoned {
    /// They are the orders with lower numbers.
    below: u64,
    since: Millis,
    retry_at: Option<Millis>,
}

impl Abandoned {
    pub fn is_cancelled_by(&self, task: &Task) -> bool {
        matches!(task, Task::Cancel { order } if *order < self.below)
    }

    pub fn note_refusal(&mut self, now: Millis) {
        let gap = (now.saturating_sub(self.since) / 16).clamp(SHORTEST_GAP_MS, LONGEST_GAP_MS);
        self.retry_at.get_or_insert(now + gap);
    }
}

impl Trading {
    /// Cancels the session's own orders. Their client has gone, so none that is still here is placed first.
    pub fn cancel_open_orders(&mut self, wire: &mut Wire) {
        self.abandoned =
            Abandoned { below: wire.state.serial, since: wall_clock(), retry_at: None };
        self.cancel_abandoned(wire);
        self.hasten_all(wire);
        self.withhold_calls(&wire.state);
    }

    pub fn retry_abandoned(&mut self, wire: &mut Wire, now: Millis) {
        if self.abandoned.retry_at.take_if(|at| *at <= now).is_some() {
            self.cancel_abandoned(wire);
        }
    }

    /// In the order in which they came.
    fn cancel_abandoned(&self, wire: &mut Wire) {
        let is_left = |order: &&Order| {
            order.number < self.abandoned.below && order.end.is_none() && order.cancel.is_none()
        };
        let mut open: Vec<_> = wire.state.orders.values().filter(is_left).cloned().collect();
        open.sort_by_key(|order| order.number);
        for mut order in open {
            order.cancel = Some(Cancel { name: None, is_announced: false });
            add_step(wire, self.payer(&order.terms.limit), Task::Cancel { order: order.number });
            wire.change(Change::Order(order.into()));
        }
    }
}
