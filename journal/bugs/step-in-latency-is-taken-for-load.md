# A step in a group's own latency is taken for load

**Open.** Found by a tester on real peers, in three runs of three, on the valve just before it was merged.

**How it shows.** At 60 actions a second, a group's members get 100 ms further apart. Of about 135 orders in the next 6 s, 25, 97 and 64 were refused as `overloaded`, and then none. The program before the valve refused none, in one run.

**Cause,** by reading. The new round trip counts as queueing until its least value has been learnt again. The valve takes a wait for calm only once it has shed half of the load.

**Test.** None.
