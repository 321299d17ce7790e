# What a paused member of the hot group costs

Runs are `gen:seed=12,rate=16000,seconds=20,fault=pause,victims=two-percent` on 9 cores, one each. Figures are the takers' waits in ms.

| | Before (`5e4ca25`) | After |
|---|---|---|
| p50 / p99 without the fault | 26 / 48 | 25 / 52 |
| p50 / p99 in the window | 25 / 58 | 25 / 46 |
| Longest at the moment of failure | 127 | 85 |
| Longest when it wakes | 131 | 65 |

- **The moment of failure** is the waits of [14](14-failing-over-on-a-quick-network.md).
- **Waking.** Its suppliers read their logs on the thread that syncs them, 4 MB for an answer that often held a tenth of that
  ([13](13-floods.md)). And routes went back to it before it knew that it was behind. It must now answer two pings, 0.5 s apart.
- **The steady state** showed nothing here, since the spare takes its place and no core is full. On 40 small machines it was the
  larger part: a p99 of 123 against 89. Every route of the paused seat went to the next seat, which then carried two thirds of the hot
  group's traffic. Half of them now go the other way round (`17ae2de`). The spare still carries none, so each of the two has half as much again.

## The moment of failure at the peak

A throwaway patch logged each block and commit of the hot group on 40 small machines. It slowed the build by half, so the figures give
proportions only. One run each; times are in ms from the fault.

| | Killed | Paused |
|---|---|---|
| The others call the spare | About 15 | About 35 |
| The spare has caught up, and a new block is made | 100 | 135 |
| The member has lost its slot | 200 | 300 |
| Takers are back to their usual wait | 500 | 900 |

We had expected finding the fault to be most of it. It is the least. The spare is up to 150 ms behind, and must execute that first. Then
two members order for three, beside a spare whose machine has ordinary neighbours, and the backlog drains at under half the rate that
it grew. A spare that polled four times as often might save 30 ms of this, for more packets at all times. We did not build it.
