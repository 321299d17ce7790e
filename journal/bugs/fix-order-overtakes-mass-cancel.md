# fix-order-overtakes-mass-cancel: an order was rejected for funds that a mass cancel was freeing

**Who found it.** An independent test of the FIX gateway.

**How it showed.** After a mass cancel of 6,000 offers, an order that needed their funds was rejected.

**Cause.** A mass cancel closes 1,024 orders a commit, but counted as run once it was admitted.

**Fix.** An order that is short waits for the answer to an earlier mass cancel of its asset.

**Cost.** Only an order that looks short waits.

**Test.** `an_order_that_is_short_waits_for_what_an_ioc_or_a_mass_cancel_gives_back`.
