# The release on forty machines

**Questions.** The targets are stated for 240 peers on 40 two-core machines, and one machine holds a third of their load.

1. The hub's threads wait for a core for longer than they run. Does placing them, or their priority, shorten a taker's wait?
2. Do ten minutes at the peak stay level, now that packing waits for calm?
3. Do the promises hold at the peak through real power cuts and partitions, and the brief's three failures?
4. What are the final code's waits, over format 4's and format 1's?
