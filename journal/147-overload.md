# Overload: a limit on the wait is not enough

## Problem

At three times its capacity a network should finish 80% of its best, refuse the rest within a second, and hold no lock past 10 s.
Twelve peers on two cores did none of that. Takers' fills fell to almost nothing, and locks lasted up to 18 s.

A member refused orders once its queue was 450 ms old. But a block takes the whole queue, so the age starts again from nothing, and 450 ms of arrivals is over a second of work.
A pass through a group took over a second, so streams went unacknowledged for 2 s, and fills were refused as `group_unreachable`. Clients also sent each refused request to a second broker.

## Trials

Three assets, 15 s, the peers on two cores. **The machine was shared, at a load of 80 to 130 on 32 cores**, so what those cores could hold moved between about 4,000 and 30,000
actions a second from one run to the next. "Done" leaves out refusals for overload, unreachable groups and aborts.

| Offered | Variant | Done a second | Takers filled a second | Longest lock, s | Resent |
|---|---|---|---|---|---|
| 30,000 | Before, two runs | 20,481; 8,518 | 1,449; 118 | 7.2; 17.7 | 140,092; 401,105 |
| 30,000 | A rate that aims at a wait of 100 ms | 13,709 | 929 | 4.6 | 182,491 |
| 90,000 | Before; that rate | 17,094; 11,176 | 127; 109 | 18.5; 15.1 | 1,016,868; 1,203,542 |
| 36,000 | Before, two runs | 16,340; 11,587 | 389; 502 | 12.9; 12.7 | 351,610; 433,227 |
| 36,000 | Aiming at 200 ms | 10,481 | 346 | 12.3 | 328,463 |
| 36,000 | And one broker believed after two have agreed | 11,666 | 780 | 5.5 | 34,274 |
| 36,000 | And no second cut until the first can show (kept), beside a build | 3,980 | 17 | 19.0 | 307,997 |
| 12,000 | The same | 9,934 | 1,048 | 5.0 | 9,956 |

Those runs cannot be compared, and raising their priority did not steady them. So the old and the kept form then ran at the same time, and again with their cores swapped:

| At 36,000 | Done a second | Takers filled a second | Longest lock, s | Resent |
|---|---|---|---|---|
| Before | 24,459; 16,973 | 1,871; 673 | 8.0; 8.1 | 159,260; 270,363 |
| Kept | 24,129; 18,714 | 2,689; 1,559 | 4.5; 4.6 | 31,594; 33,435 |

A third pair is left out, since by mistake another run of the kept form shared the old one's cores. Both of those collapsed, with locks of 27 and 20 s.

The losing variants were not committed.

Later the machine's load fell to about 25, and the kept form ran once at each rate:

| Offered | Done a second | Takers filled a second | Taker's p99, s | Longest lock, s |
|---|---|---|---|---|
| 16,000 | 15,958 | 2,196 | 0.6 | 0.5 |
| 22,000 | 21,958 | 2,970 | 1.1 | 0.8 |
| 66,000 | 14,565 | 574 | 5.3 | 7.0 |

## What is left

- It is better, but misses the target. At three times the load it does 66% of the actions and 19% of the fills. Two starved runs still held locks for 19 and 20 s, and the replay does not time refusals.
- The first second or two of a sudden overload is still admitted, and fills are few until that has drained.
- Cancels are a third of the load and come first. At three times capacity they alone can fill the rate, and leave little for orders.
- Brokering and refusing cost the same cores, and nothing sheds that.
