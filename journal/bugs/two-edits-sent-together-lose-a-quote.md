# A maker that moved both quotes at once lost its bid

**Fixed.** It came with [the new rule for self-trades](../1511-a-self-trade-ends-the-newer-order.md). A tester found it with `clients9-two-edits-sent-together-lose-a-quote`. It needs no fault.

**How it showed.** Quotes at 99 and 101 were moved to 109 and 111 in one call. The bid ended as `self_trade` in 13 moves of 20, and in all 20 with a delay.

**Cause.** The two edits go through different groups. The one that crossed waited only for ends that had come before it. The only test sent both at the same moment, on links with no jitter, so the ask's edit was always one hop ahead.

**Fix.** An edit that meets its owner's offer also waits for ends that arrive within 250 ms of it. It goes on as soon as it crosses nothing, so a move takes no longer than its later edit. It also waits for an end whose own wait is over, and that has yet to run.

**Not chosen.** A mark that ties the two edits would need each client to know that they belong together. To keep the old offer, as for a post-only edit, would leave the quote where it was.

**Cost.** An edit that does end as `self_trade` takes 250 ms longer, and takers of its old offer wait for it.

**Test.** `so_it_does_whichever_edit_is_the_later`, in `market`.
