# A bid that had been answered as saved closed as contended

**Partly fixed.** It came with [the line](../1510-one-line-for-each-book.md). A tester found it with `record9-saved-bid-is-closed-as-contended`.

**How it showed.** A gtc bid waited behind a sweep's picks, and its keeper was paused for 6 s. The sender answered it as resting. The keeper came back with its book up, and refused the bid since those picks were too old.

**Cause.** Only a bid that arrived late showed an outage, and this one had come before.

**Fix.** The sender says in its stream that it has saved a bid. A keeper that is 500 ms late for its line or its streams, and has had no entry for 2 s, does not wait for that word. The bid then rests. Its book stays down while it crosses the sweep's picks, or clearing the cross would go past those.

**A second way.** A keeper that is cut off runs on, and refuses the bid in good faith. A tester showed that with `record10-bid-saved-in-a-cut-is-closed-as-contended`. Any ruling can be held up by a cut, so no rule of the keeper's is enough. A sender now enters such a bid again, as an unsent one. The audit allows that of a bid that is open and has its answer.

**Left.** The bid is then behind those that were sent meanwhile. If a reduction or an edit of it is on its way, it still closes as `contended`.

**Tests.** In `market`: `a_saved_bid_that_waits_for_a_sweep_as_its_keeper_stalls_gets_those_lots` and `a_saved_bid_that_its_book_has_refused_as_contended_in_the_cut_gets_those_lots`.
