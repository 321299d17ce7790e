# A sweep for 5 was refused while the book showed 10

**Fixed.** A tester found it on real peers, with `record7-sweep-is-told-too-little-is-offered`. It needs no fault.

**How it showed.** An edit held all of the only offer, and placed nothing. The sweep was told `not_enough_offered`.

**Cause.** A sweep did not look at offers that were wholly held.

**Fix.** [The line](../1510-one-line-for-each-book.md), which also has the cost. A sweep counts marked lots as ones that it may wait for.

**Test.** `no_sweep_or_order_with_seconds_to_live_passes_an_offer_that_an_edit_wants` in `market`.
