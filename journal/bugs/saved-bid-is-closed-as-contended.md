# A bid that had been answered as saved closed as contended

**Fixed.** It came with [the line](../1510-one-line-for-each-book.md). A tester found it with `record9-saved-bid-is-closed-as-contended`.

**How it showed.** A gtc bid waited behind a sweep's picks, and its keeper was paused for 6 s. The sender answered it as resting. The keeper came back with its book up, and refused the bid since those picks were too old.

**Cause.** Only a bid that arrived late showed an outage, and this one had come before.

**Fix.** The sender says in its stream that it has saved a bid. A keeper that is 500 ms late for its line or its streams, and has had no entry for 2 s, does not wait for that word. The bid then rests. Its book stays down while it crosses the sweep's picks, or clearing the cross would go past those.

**Left.** A keeper that owed no message as it stalled, wakes within 500 ms of the end of the bid's wait, and has not had the sender's word by then. That is reasoned.

**Test.** `a_saved_bid_that_waits_for_a_sweep_as_its_keeper_stalls_gets_those_lots`, in `market`.
