//! A transfer's client id is the paying account's, whichever key signs (O9).
//!
//! It is filed under the signing key too. That key may lose its rights, and its retry must not then
//! be refused as if nothing had been paid.

use crate::actions::names::Name;
use crate::exchange::Exchange;
use harbourline_types::{Account, Action, ClientId, Reason, Request};

impl Exchange {
    /// A retry finds the day's limit used up by its own first try, so that limit does not count.
    pub(super) fn may_transfer(&self, request: &Request, transfer: &Action) -> bool {
        let verdict = self.accounts.authorise(&self.cx, request, transfer);
        matches!(verdict, Ok(()) | Err(Reason::OverDailyLimit))
    }

    /// A key's `own` name for the client id `text`, or the account's while that key's transfer waits under it.
    pub(super) fn name_for_key(&self, request: &Request, own: Name, text: &ClientId) -> Name {
        let is_waiting = self.cx.waits.requests.held_by(&request.owner) > 0;
        let signed_it = |shared: &Name| {
            self.actions.names.open.called(shared).is_some_and(|it| it.alias == Some(own))
        };
        is_waiting.then(|| Name::new(&request.owner, text)).filter(signed_it).unwrap_or(own)
    }

    /// Whether the signer could find the account's transfers in its history (A2).
    pub(super) fn signer_may_read(&self, request: &Request) -> bool {
        request.signer.is_none_or(|key| self.may_read(&request.owner, &key, self.cx.now))
    }

    /// The name under which `owner` has paid with the client id `text`. Before format 7 it may have been
    /// written in another way. Before format 5 only an owner could pay, but one that named itself as the
    /// signer had a name apart.
    pub(super) fn paid_under(&self, owner: &Account, own: Name, text: &ClientId) -> Option<Name> {
        let as_signer = Name::exact(&Request::namer_of(owner, Some(owner)), text.as_str());
        let usual = [own, Name::exact(owner, text.as_str()), Name::new(owner, text), as_signer];
        // One that hides something is refused anyway, with a reason that says more.
        let disguises = std::iter::once_with(|| text.is_plain().then(|| text.disguises()));
        let disguised = disguises.flatten().flatten().map(|odd| Name::exact(owner, &odd));
        let is_paid = |name: &Name| self.actions.names.transfers.search(name).is_some();
        usual.into_iter().chain(disguised).find(is_paid)
    }
}
