# An order for an edit's old offer keeps that edit from taking

**Open.** It came with [the line](../1510-one-line-for-each-book.md), whose trial found it. It needs no fault.

**How it showed.** An edit that would take waits for its fence. A later order wants one lot of its old offer, and has to wait in the line. The edit then ends its old offer, places nothing, and is answered `contended`. Of two edits that each want the other's old offer, the later wins. In format 7 the first to arrive did, with the same effect on the other.

**Cause.** As an order the edit must be ahead of what came later, and as an end it must be behind what its fence let in. The keeper cannot tell which of two was sent first. If the edit could still take from the back of the line, two such edits would change places for ever.

**Tried.** The orders for the old offer can go ahead of the edit, which then keeps its turn against all later takers ([the patch](../trials/edits-make-way.patch)). That is right, and passes the judge. But an order waits behind the edit only for something else in the line, and that is nearly always another edit, which this one needs in turn. So it adds 55 lines and a second wait for later takers, and mends few cases. It is not built.

| Edits that are `contended` | As built | With the patch |
|---|---|---|
| Of 6,000 plain races | 9 | 9 |
| Of 3,000 with failing sweeps | 5 | 2 |
| Of 696 that take, beside 141 sweeps a second | 12 | 8 |

**No fix exists for a ring.** Let each of two edits want the other's old offer. Each was let in by the other's fence, so neither may lose that offer to the other's end, and whichever runs first ends one. The loser could go on to take worse offers, but then a member could withdraw an ask on seeing an edit, and sell to it at a higher price. So it is refused.

**Not built.** An edit that is two entries would take at one moment and end its old offer at another, so that both could trade in full.

**Test.** `of_two_replacements_that_each_want_the_others_old_offer_the_later_gets_it` in `market` shows it.
