# An order for an edit's old offer keeps that edit from taking

**Open.** It came with [the line](../1510-one-line-for-each-book.md), whose trial found it. It needs no fault.

**How it showed.** An edit that would take waits for its fence. A later order wants one lot of its old offer, and has to wait in the line. The edit then ends its old offer, places nothing, and is answered `contended`. Of two edits that each want the other's old offer, the later wins. In format 7 the first to arrive did, with the same effect on the other.

**Cause.** As an order the edit must be ahead of what came later, and as an end it must be behind what its fence let in. The keeper cannot tell which of two was sent first. If the edit could still take from the back of the line, two such edits would change places for ever.

**Not built.** An edit that is two entries would take at one moment and end its old offer at another, so that both could trade in full.

**Test.** `of_two_replacements_that_each_want_the_others_old_offer_the_later_gets_it` in `market` shows it.
