# fix-cancel-waits-for-another-assets-outage: a cancel waited behind an order of another market

**Who found it.** An independent test of the FIX gateway.

**How it showed.** With USD paused, a cancel of a BTC/EUR offer waited behind a BTC/USD order, and the offer was filled 8 s after it.

**Cause.** Once one step had to wait, its group was closed to all later steps, cancels too.

**Fix.** A cancel passes all orders but those that it cancels. It waits for those for the second after which it is reported as pending (`haste.rs`).
Then an unsigned one ends in the gateway, and the cancel goes ahead of a signed one, which the ledger bars. If a replacement is on its way, both
orders are cancelled.

**Cost.** None.

**Test.** `a_mass_cancel_waits_a_second_for_earlier_orders_and_then_ends_them` and `a_cancel_waits_no_more_than_a_second_for_a_replacement`.

**Tried or considered.** With no wait at all, an IOC and a mass cancel in one write would lose the IOC, against the promise that requests take effect
in turn.
