# A later FIX request changed what an earlier one did

**Found by** an independent test of the clients (`fix-later-request-changes-an-earlier-one`).

**How it showed.** A replacement that the account could not pay for traded, on the proceeds of a sale that was sent after it. And a bid that was moved onto the session's own ask did not cancel that, since the ask's later replacement came first.

**Cause.** Orders that pay with different assets go side by side. The gateway asked only whether an earlier one could change a later one, and not the reverse.

**Fix.** An order that can take waits while an earlier one seems short of the asset that it would bring in. A replacement waits for an earlier order that crosses its old price.

**Cost.** Each waits for that order's receipt or answer. A maker that moves its bid onto its own ask must move the ask first, as it would have to one request at a time.

**Test.** `fix` `an_order_does_not_bring_the_funds_that_an_earlier_one_lacks` and `a_replacement_waits_for_an_earlier_order_that_crosses_its_old_price`.
