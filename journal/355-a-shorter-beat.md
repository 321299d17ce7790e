# 355. A shorter beat for quiet groups

In one room a quiet group's beat is at least its partner's commit time, and grows by eight times its queueing,
even while processors are idle. `trials/shorter-beat.patch` follows only a slower partner, and lowers the
eight to four outside hubs.

A taker's median and p99 in ms, on a busy machine:

| Runs | Before | Slower partners only | Both |
|---|---|---|---|
| In turn | 62/103, 56/96, 40/88 | 59/104, 57/104, 34/70 | 39/70, 38/65, 16/37 |
| Side by side | 92/147, 91/137, 84/151 | | 60/141, 63/110, 54/130 |

The gain comes from the factor, and costs 8 to 32% more processor time. On 40 machines the factor of four was
within the noise. So neither change is in.
