# fix-order-runs-before-ioc-ends: an order was rejected for funds that an IOC still held

**Who found it.** An independent test of the FIX gateway.

**How it showed.** An IOC for all 20 BTC found no bid, and the next message, which offered them, was rejected for funds in 10 of 10 rounds.

**Cause.** An order that was short waited for what earlier orders might bring in, but not for what they would give back.

**Fix.** It also waits for earlier immediate orders of its own asset, and for earlier buys, which give back what a better price saves.

**Cost.** Only an order that looks short waits.

**Test.** `an_order_that_is_short_waits_for_what_an_ioc_or_a_mass_cancel_gives_back`.

**Tried or considered.** Waiting for every earlier order would run a maker's replacements one at a time, since each counts as short when all its funds
are in the book.
