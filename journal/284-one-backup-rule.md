# One rule for a stream's backup senders

**Problem.** A member could carry a stream for five reasons, each with its own timer. It was the first open route; a detour had yet to prove itself; a detour outlasted its cause; it echoed acknowledgements; or its turn had come.

**Choice.** The usual route carries the stream, or both others while that is closed. Any other member takes over when its turn passes with no acknowledgement. The other three rules are deleted.

The failover drill has a faulty member in every group and 40 ms hops. These are a taker's p99 and longest wait, in simulated ms.

| Fault | Five rules | One |
|---|---|---|
| None | 746, 758 | 747, 759 |
| Pause | 1329, 1575 | 1332, 1448 |
| Censor | 1401, 1586 | 1403, 1531 |
| Delay | 1292, 1546 | 1250, 1529 |

**Costs.** While a route is closed, its streams are sent twice. On an earlier commit the censor's p99 from 2 s after the fault rose from 746 to 1,175. It did not on this one (755 and 750), and I did not find why.

**Kept.** A backup still tells its counterpart, and still stays until an earlier route is seen to work. Without the second, a censor would stall the stream again each time that the duty ran out.
