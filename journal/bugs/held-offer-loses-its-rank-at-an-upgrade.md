# An offer that a fill held at an upgrade lost its rank

**Fixed.** It was [a limit of the design](../957-no-book-outlives-an-upgrade.md) that the manual did not state.

**How it showed.** An offer that an undecided fill still held, when its turn came to enter the new book, entered only once that fill had ended. It was then behind the others at its price, and takers had meanwhile gone past its free lots.

**Cause.** A keeper had one queue of unsent asks for all its markets. To wait for one fill would have kept them all down, so a held offer stepped aside.

**Fix.** There is a queue for each other group, and a held offer waits at its head. The list of those that had stepped aside is gone.

To enter it at its rank with those lots picked was weighed. That needs a new kind of entry in four books, and takers would still go past lots that come back.

**Cost.** The two groups' markets stay down until that fill has ended. It was undecided because they, or a sweep's third group, were cut off, so they are mostly down for that anyway.

**Test.** `an_offer_that_an_undecided_fill_holds_keeps_its_rank` and `a_held_ask_keeps_no_other_pairs_market_down`, in `market`.
