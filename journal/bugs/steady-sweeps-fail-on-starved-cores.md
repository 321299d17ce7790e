# The test of steady sweeps fails now and then

**Found by** `a_few_firms_sweep_steadily_and_none_pays_for_being_stale`, on a busy machine. That run's report was lost.

**Cause.** It demanded exact counts of 32 real peers, which they give only while they meet their deadlines. Its replay gave these:

| Cores | Runs | Lone sweeps filled, of 67 | Stale ones filled |
|---|---|---|---|
| Two, a debug build | 6 | 67 | 0 |
| One, a release build | 1 | 67 | 0 |
| Four, with the client stopped for 0.7 and 1.2 s | 2 | 67 | 0 |
| Half of one, a release build | 2 | 21 and 16 | 1 and 0 |

The rest were refused as `overloaded`, `group_unreachable` or `fill_aborted`, as they should be. A stale sweep can fill if its cancel is late. No other failure was seen, but nothing shows that the lost one was of this kind.

**Fix.** The same scene now runs in the simulator, which no machine can starve, and always demands the exact counts. On real peers they are demanded unless a plain quote has waited 500 ms, the least time between a cancel and its stale sweep. Every run must still pass the audit, give no basket to two rivals, and refuse no sound sweep for its firm's stale ones.
