# Edits that meet their owner's offers stall a market

**Fixed.** It came with [the line](../1510-one-line-for-each-book.md), and needs no fault. A tester found it with `book8-chained-self-trades-stall-a-market`.

**How it showed.** One key edited its bids up to its own asks and its asks down to its own bids, by turns, and traded nothing. With a delay of 1 s, takers and a stranger's cancel waited for 12 s.

**Cause.** In `yields`, each such edit waits once for the last end on the other side. It counts that from when it first meets its own offer, which it does not while the edit before it hinders it. So the waits come one after another.

**Fix.** An entry notes the last end on the other side as it joins the line, and waits for no later one. So all such waits ahead of an entry are over within one fence and delay of its joining.

To note it when the edit's own wait ends would bound the stall too, but at one delay more than D10 allows a cancel.

**Cost.** An edit that would have taken on arrival, and only later meets its owner's offer, does not wait for an end that came after it. It ends as `self_trade`.

**Test.** `edits_that_meet_their_owners_offers_do_not_wait_one_after_another`, in `market`. Without the fix, 13 of its 16 edits still wait after two delays.
