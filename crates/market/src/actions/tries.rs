//! The latest try under each client id that has been refused, or may yet be (O9). Its signer is then
//! told that nothing ran, so a try that it has given up on must not run later.

use crate::accounts::stops::Signing;
use crate::actions::names::Name;
use crate::context::Context;
use crate::tables::{Expiring, Keyed};
use harbourline_types::{Height, Millis, Request};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Try {
    name: Name,
    signed_at: Millis,
    /// The commit that admitted it.
    height: Height,
}

impl Keyed for Try {
    type Key = Name;

    fn key(&self) -> &Name {
        &self.name
    }
}

/// Clients allow different times for admission, so admit-by times do not order tries.
fn signed_at(request: &Request) -> Option<Millis> {
    request.stamp.map(|stamp| stamp.time.min(request.admit_by))
}

/// Filed by the later of signing and admission. A lookup tries each of the few buckets.
#[derive(Debug, Default)]
pub struct Tries(pub Expiring<Try, 65_536>);

impl Tries {
    /// Whether `request`, in the commit at `height`, is older than a try that is noted here. One that
    /// cites that try's commit is not, whatever the clocks say.
    pub fn supersede(&self, name: &Name, request: &Request, height: Height) -> bool {
        self.0.search(name).is_some_and(|latest| {
            signed_at(request).is_some_and(|time| time < latest.signed_at)
                && Signing::of(request, request.group, height).seen < latest.height
        })
    }

    /// One that was itself superseded counts too, since its signer is also told that nothing ran.
    pub fn note(&mut self, name: Name, request: &Request, (now, height): (Millis, Height)) {
        if let Some(time) = signed_at(request) {
            let signed_at = self.0.search(&name).map_or(time, |known| time.max(known.signed_at));
            self.0.put(now.max(signed_at), Try { name, signed_at, height });
        }
    }

    /// Forgets some that no older request can follow any more.
    pub fn forget(&mut self, cx: &Context) {
        self.0.forget_before(cx.now.saturating_sub(cx.longest_validity()));
    }
}
