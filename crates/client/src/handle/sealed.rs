//! Requests that were sealed elsewhere, as a broker's HTTP door gets them.

use super::{Client, Error, Sent};
use crate::Options;
use harbourline_types::SignedSeal;
use std::sync::Arc;

impl Client {
    /// Sends a seal, and gives one [`Sent`] for each of its ids. To seal an action of this
    /// client's own, set [`Options::seal`].
    pub async fn send_sealed(
        &self,
        signed: Arc<SignedSeal>,
        options: Options,
    ) -> Result<Vec<Sent>, Error> {
        let client = self.clone();
        let sent = self.call(move |hub| {
            let now = hub.driver.now();
            let ticket = hub.driver.core().submit_sealed(now, signed.clone(), options)?;
            Ok(hub.await_seal(ticket, &signed.seal.ids, &client))
        });
        sent.await?
    }
}
