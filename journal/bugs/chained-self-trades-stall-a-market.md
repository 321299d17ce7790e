# Edits that meet their owner's offers stall a market

**Open.** It came with [the line](../1510-one-line-for-each-book.md), and needs no fault. A tester found it with `book8-chained-self-trades-stall-a-market`.

**How it showed.** One key edited its bids up to its own asks and its asks down to its own bids, by turns, and traded nothing. With a delay of 1 s, takers and a stranger's cancel waited for 12 s.

**Cause.** In `yields`, each such edit waits once for the last end on the other side. It counts that from when it first meets its own offer, which it does not while the edit before it hinders it. So the waits come one after another. No fix was tried.

**Test.** None.
