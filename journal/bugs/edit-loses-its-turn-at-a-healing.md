# An edit that still waited as an outage ended lost its turn

**Fixed.** It came with [the line](../1510-one-line-for-each-book.md). A test of format 7's book showed it, and the judge of races found its second form.

**How it showed.** An edit waited for its fence while the book was down. A later gtc came to rest across the bid that the edit wanted, and took that when the book came up. An edit that did rest in the outage had its early date in a cross, but a late rank at its price.

**Cause.** Crosses were cleared before the line was scanned, and knew nothing of it.

**Fix.** [The book stays down until such an edit rests](../1720-turns-through-an-outage.md#an-edit-in-an-outage), and the edit has the rank of its arrival.

**Cost.** If the book is crossed and such an edit waits, it comes up one fence or delay later.

**Tests.** `an_edit_that_waits_as_an_outage_ends_has_its_turn_among_the_orders_that_cross` in `book`, and race 335 of `cuts_and_pauses_cost_no_order_its_price_or_turn` in `market`.
