# Two appeals could overtake each other for over 10 s

**Found by** reading the manual's limits. Random delays never took over 7.7 s, so it was first called no bug. [A second reader](../725-a-second-reading-of-proofs-and-changed-checks.md) disagreed.

**How it showed.** Two partners are cut apart, and want different outcomes. If even marks are up to 50 ms slower than odd ones, each is overtaken by the rival's mark just below it. Nothing decided until the turns began, at marks 16 to 20.

**Cause.** A participant whose mark was passed, but not accepted, sent its next at once. That spoilt its rival's.

**Fix.** At mark 6 or 8 it first waits 1 s (P4). The rival's deciding mark follows the one that did the overtaking by a round trip. So on hops of up to 500 ms it comes first, however the delays are chosen.

| A hop takes up to | 100 ms | 300 ms | 500 ms |
|---|---|---|---|
| The longest lock before | 4.5 s | 9.1 s | 11.7 s |
| After | 4.6 s | 6.6 s | 8.6 s |

Waiting at mark 4 would end a duel sooner. But a pair starts there, and its rival may be gone.

**Cost.** An appeal whose rival fails in mid-duel, or lies, can take 1 or 2 s more.

**Test.** `commit`'s `two_that_overtake_each_other_at_every_chance_end_within_ten_seconds`.

## A limit that breaks no promise

In an overload a refusal takes over a second. The promise is 2 s, and the simulated surges take 1.95 s at the p99. An order waits that long so that [a failover refuses nobody](../372-a-window-that-answers-earn.md). The second reader agreed.
