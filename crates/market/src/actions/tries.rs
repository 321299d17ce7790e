//! The last refusal under each client id (O9). Its signer has been told that nothing ran, so only a try
//! that cites it may run. It is remembered for as long as a try could cite less.

use crate::actions::Verdict;
use crate::actions::names::{Name, Named};
use crate::context::Context;
use crate::tables::{Expiring, keyed};
use harbourline_types::{Height, Millis, Reason, Request};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Refusal {
    name: Name,
    time: Millis,
    height: Height,
}

keyed!(Refusal, name: Name);

/// Filed by the group's uptime. A lookup tries each of the few buckets.
#[derive(Clone, Debug, Default)]
pub struct Tries(pub Expiring<Refusal, 65_536>);

impl Tries {
    /// Refuses a try that does not cite the last refusal. Its stamp chooses only the reason, which
    /// tells a signer that trusts its own time whether it came later.
    pub fn check(&self, name: &Name, request: &Request) -> Verdict {
        match self.0.search(name).filter(|last| request.seen.of(request.group) < last.height) {
            None => Ok(()),
            Some(last) if request.stamp.is_some_and(|stamp| last.time < stamp.time) => {
                Err(Reason::StaleCitation)
            }
            Some(_) => Err(Reason::RefusedMeanwhile),
        }
    }

    /// A try that was refused for missing another counts too, since its signer is told the same.
    pub fn note_refusal(&mut self, cx: &Context, named: &Named, height: Height) {
        named.names().for_each(|name| self.note_refusal_under(cx, name, height));
    }

    pub fn note_refusal_under(&mut self, cx: &Context, name: Name, height: Height) {
        self.0.put(cx.citations.uptime(), Refusal { name, time: cx.now, height });
    }

    pub fn forget(&mut self, cx: &Context) {
        self.0.forget_before(cx.citations.covers_before());
    }
}
