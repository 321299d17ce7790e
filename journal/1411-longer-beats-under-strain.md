# Longer beats under strain

**Problem.** On noisy machines at the peak, packets and commits fill the processors, and not actions. Four settings helped there: a busy beat of 70 ms for 42, a longest of 120 for 80, a hub's waves at the whole beat and not half, and twice the rest between lazy frames.

| 40 machines, with the valve, at 28,000 a second | Taker's p50 / p99, ms | Takers refused |
|---|---|---|
| As it was | 1,081 / 3,830 | 7,556 |
| All four | 1,159 / 3,088 | 936 |
| All but the hub's waves | 1,405 / 3,248 | 813 |

Each is one run. Longer beats won each of eight pairs, on two sets of machines. But as plain defaults they lengthen waits at every load and in one room, and eight tests of the simulator failed with them and an early valve.

**Choice.** They apply only in a spread group, and in step with its own queueing: not at all up to 5 ms, and wholly from 12. At the peak a hub's mates reply 60 ms late or more, and a median group's 12 to 20. The partners' time does not count, so a light load runs as before. There is no new setting.

| Whole from | `g9_the_spare_stands_in…`: medians when calm, halved and paused, ms (limit 600) |
|---|---|
| Never | 444, 522, 480 |
| 10 ms | 470, 612, 567 |
| **12 ms** | 438, 588, 554 |
| 15 ms | 442, 523, 524 |

So a strained group's median pays up to about 80 ms. With 15 ms, the worst of three surges filled 64% of the best at format 6's speed, and with 10 or 12 ms 74% or more. 12 is the one that passes both, and the first has a margin of only 2%. Those surges count as spread, since their seed says so of every group.

**The ramp alone lost most of the gain.** At the peak on 40 machines it had 1,688 / 8,536 with 39% of takers refused, and 1,104 / 5,710 with 17%. The fixed settings had 1,186 / 5,546 with 8%, and 1,083 / 2,122 with 0.15%. Most groups have little queueing of their own, and their frames load the hub. The two builds also differed in the broker's burst, which was not separated.

So in a group with a round trip of 20 ms or more, two of the four are always grown:

| Always grown | That drill's medians, ms | `at_uneven_distances…` |
|---|---|---|
| All four | 582, 612, 570 | Fails, by 5 ms |
| All but the hub's waves | 557, 630, 556 | Passes |
| **The longest beat and the lazy gap** | Under 600 | Passes |

[Entry 1490](1490-the-release-on-forty-machines.md#longer-beats) has every form's runs on real machines.
