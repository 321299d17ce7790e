//! The last firing of each session's switch (O18). It is remembered for as long as an order that was
//! signed before it could still be admitted.

use crate::accounts::stops::{Serial, Signing};
use crate::context::Context;
use crate::tables::{Expiring, keyed};
use harbourline_types::{Account, Height};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Firing {
    session: (Account, u32),
    through: Serial,
    height: Height,
}

keyed!(Firing, session: (Account, u32));

/// Filed by the group's uptime. A lookup tries each of the few buckets.
#[derive(Clone, Debug, Default)]
pub struct Lapsed(pub Expiring<Firing, 65_536>);

impl Lapsed {
    pub fn note(&mut self, cx: &Context, owner: Account, through: Serial, height: Height) {
        let session = (owner, through.session());
        let through = self.0.search(&session).map_or(through, |it| through.or_later(it.through));
        self.0.put(cx.citations.uptime(), Firing { session, through, height });
    }

    /// The last setting of a switch that has fired since what was `signed`, by that session.
    pub fn since(&self, owner: &Account, signed: Signing) -> Option<Serial> {
        let last = self.0.search(&(*owner, signed.serial.session()))?;
        (signed.seen < last.height).then_some(last.through)
    }
}
