# An edit holds behind an order that waits, and no instant exchange explains the race

**Fixed.** It came with [the wait for a holder](../1400-waiting-for-a-holder.md), and shows in 3 of 100,000 fresh races. All three seeds pass without that wait. It needs no fault.

**Cause,** by reading those races. A plain order waits for an edit, and holds. A second edit then holds the lots behind those. The plain order's holds give way to earlier orders, but an edit's do not. So some order passes lots that the second edit would not have held in any order of the judge's.

| Seed | What a trader sees |
|---|---|
| 10044570, 10058247 | An order does not end an own offer in its way, since the second edit holds all of that. |
| 10060967 | A gtc that has waited rests at 9,998, past a bid at 9,999 that came after it and that the second edit holds. A later order gets that bid. |

No limit was broken.

**Not tried.** An edit's holds could give way to an earlier plain order too. That would mend the first and third seeds at most. The judge was not changed to match.

**Test.** `an_edit_holds_behind_an_order_that_waits_for_a_holder` in `market` is expected to fail.

## In format 8

Fixed by [the line](../1510-one-line-for-each-book.md), which has no holds. The three seeds are in `the_hardest_races_so_far_are_explained`, which replaces the test above, and the judge has lost both of its exceptions.
