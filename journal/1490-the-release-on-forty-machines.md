# Format 7 on forty machines

**Questions.** One machine cannot hold 60 groups at the peak, nor lose power in part, so these need the forty.

1. Do fewer and larger frames or hub commits give the hub slack? [Entry 1352](1352-forty-machines-under-strain.md) had a gain that the hosts' noise could explain.
2. Do the valve and prompt refusals help past capacity, and cost nothing below it?
3. What does the release give against the baseline: between sites, in one room, at twice the peak, over ten minutes, and in a pause, a surge and packet loss?
4. Does the outside checker pass beside the peak, with power cuts and partitions?

The method is [1100's](1100-forty-machines-on-the-standard-load.md#method). Each figure is one run: a taker's p50 / p99 in ms, and the share of takers refused as `overloaded` or `group_unreachable`. We took five sets of machines, and all are here. A few runs that we stopped half way, to try something else, have no figure. Every audit passed.

| Set | Machines | Used for |
|---|---|---|
| N | Busy hosts: a tenth lost 0.4 to 0.9 of a core or more | Beats |
| P | Mostly quiet hosts, but no AVX-512 on the hub's first machine, and perhaps none on any | The valve, beats, a helping thread |
| Q | Busy hosts | The beats' last form, the checker, and the release between sites |
| R; S | Busy hosts | One room; ten minutes |

**The answer to the third is in [the manual](../docs/performance.md).** The others follow.

## Longer beats

These settings [lengthen the waits between frames and commits](1411-longer-beats-under-strain.md). *G* doubles the rest between lazy frames. *H* is G with a hub's waves at the whole beat. *B* raises the busy and the longest beat to 70 and 120 ms. *K* rounds waits to 5 ms. *Flat* is H and B.

| Set N, `eb72b81e`, the peak | Runs |
|---|---|
| As it was | 1,905 / 28,180 (60%); 1,593 / 15,598 (36%); 1,667 / 15,499 (24%); 1,616 / 15,942 (28%) |
| With a warm-up at half the peak, and not twice | 1,231 / 15,466 (28%) |
| G | 1,489 / 31,523 (37%) |
| H | 1,614 / 17,302 (18%); 1,380 / 15,417 (16%); 1,452 / 5,259 (3%) |
| G, with a hub's waves at two beats | 1,745 / 15,696 (37%); 1,905 / 15,532 (37%) |
| H and K | 1,317 / 15,532 (27%); 1,473 / 15,401 (15%) |
| B and K | 1,622 / 15,499 (37%); 1,536 / 15,466 (17%) |
| Flat | 1,542 / 15,434 (10%); 1,513 / 15,532 (9%) |
| Flat and K | 1,208 / 3,981 (0.4%); 923 / 1,632 (none) |
| Flat, rounding to 12 ms | 1,184 / 7,332 (8%) |
| H and K, with beats of 110 and 160 ms | 1,440 / 15,565 (26%) |

We first took K for the cause, since its two runs were the best. Set P showed no gain from it, so they were probably lucky.

| Set P, with the valve, 28,000 a second | Runs |
|---|---|
| As it was | 1,081 / 3,830 (13%); 1,133 / 7,643 (34%) |
| G and B | 1,405 / 3,248 (1.4%); 1,094 / 3,195 (5%) |
| Flat | 1,159 / 3,088 (1.6%); 1,188 / 3,387 (7%) |
| Flat and K | 1,315 / 3,207 (1.7%); 1,130 / 7,168 (30%) |
| Still longer waits | 1,325 / 3,174 (1.8%); 1,315 / 2,785 (1.1%) |
| At 4,000 a second: as it was; flat and K | 472 / 725; 484 / 664 |

Flat failed eight of the simulator's tests, so other forms were tried.

| Set Q, with the valve, the peak | Runs |
|---|---|
| The old beats | 1,337 / 6,226 (23%); 1,145 / 3,301 (3%) |
| Flat | 1,186 / 5,546 (8%); 1,083 / 2,122 (0.2%); 1,030 / 5,169 (7%) |
| Flat, with a helping thread | 1,094 / 3,006 (0.2%); 1,141 / 2,626 (0.4%); 952 / 3,011 (0.3%); 1,027 / 3,031 (1.5%) |
| All four growing with a group's own queueing | 1,688 / 8,536 (39%); 1,104 / 5,710 (17%); 1,370 / 8,012 (39%) |
| That, starting from G | 1,229 / 5,538 (4%) |
| That, starting from flat | 1,452 / 3,846 (10%); 1,446 / 4,067 (7%) |
| **Chosen:** two flat and two growing, with the thread | 1,124 / 4,620 (10%); 868 / 1,577 (none) |
| That, with brokers' bursts of 12 and not 64 | 1,546 / 6,644 (22%); 1,227 / 4,108 (11%) |

Most groups hardly queue, yet it is their frames that fill the hub, so waits that grow with a group's own queueing gain nothing. We also blamed the larger burst, wrongly. **Flat with the thread was the steadiest, and is not what was chosen:** it raises a calm median in the simulator from 438 to 582 ms, and fails two drills. A beat that the hub asks of its partners would have both gains, and was not built.

## The valve

| Set P, both with prompt refusals | Without | With |
|---|---|---|
| The peak | 1,767 / 10,732 (37%); 2,087 / 20,775 (59%) | 1,110 / 9,535 (46%); 1,116 / 6,832 (36%) |
| The peak, flat and K | 1,757 / 8,405 (27%) | 1,286 / 4,932 (21%) |
| Half the peak | 804 / 2,970 (none) | 742 / 1,358 (none) |

Prompt refusals were not paired with a build that lacks them. Runs that tip no longer have their p99 at 15 s, though one had 21 s.

## A helping thread on two cores

[Entry 1290](1290-a-hubs-machine.md) says that on two cores more threads only share the same cores. But in set P's overloads the hub's loop ran or waited to run for 0.83 of the time, while its machine idled for half a core. Curve arithmetic was about 27% of that machine's samples.

| Takers refused | Without | With one |
|---|---|---|
| Set P, 28,000 a second | 6%; 33%; 6% | 0.6%; 20%; 8% |
| Set Q, the peak | 8%; 0.2%; 7% | 0.2%; 0.4%; 0.3% |

It won four pairs of six and lost two by little, so a peer on two cores now has it. The release build, with its renewed counts, was not alternated with a `timing` build. Its peers ran on 18.8 cores at the peak, and those of `timing` on 21 to 22.

## A late fix, on a slow host

[A fix to brokers](bugs/repeated-read-jams-a-brokers-questions.md) came after the release build was timed. So `timing` builds from before and after it ran on set Q, at the peak. By then the host of one of the hub's machines was taking much of its time, which is in brackets, in cores.

| Before | After |
|---|---|
| | 1,503 / 3,482, 5% (0.65) |
| 1,288 / 7,397, 27% (0.47) | 1,196 / 10,879, 55% (0.98) |
| 985 / 9,372, 57% (0.95) | 1,116 / 5,472, 23% (0.90) |

That shows neither a gain nor a loss from the fix. It does show that **one slow machine in the hub still tips the peak,** though the spare is meant to stand in. The release's three good runs had at most 0.05 taken from the hub's machines. One start of the surge's run failed, when a machine could not reach two others, and was repeated.

## Where the time goes

The release's first run at the peak. Five hops are 200 ms.

| Phase, ms | Least | Typical | Slowest 1% |
|---|---|---|---|
| To the broker and its group, and into a block | 0 | 56 | 239 |
| The order's commit | 80 | 150 | 335 |
| To the other group's block | 0 | 45 | 371 |
| That commit | 40 | 157 | 237 |
| Back to the home's block | 0 | 41 | 69 |
| That commit, and its signatures | 80 | 208 | 308 |
| To the client | 0 | 29 | 111 |

Three quarters of the typical wait is the three commits, each at about twice its hops. The hub's three machines idled for 0.5 to 0.7 of a core.

## The checker beside the load

**It failed both times,** on promises of time alone. The replay ran for 90 s with public accounts, on a `timing` build from just before `2d8877ee`. The recorder had a machine of its own. One of the hub's machines lost power for 6 s. About 21 s after it had started again, another was cut off for 6 s, and then a machine with no member of the hub lost power.

| | The peak | Half the peak |
|---|---|---|
| The recorder's actions; fills | 8,141; 1,384 | 8,776; 1,622 |
| Checks that passed, with all of money and answers | 36 | 37 |
| One rival wins; groups are in reach | 64; 470 breaches | 13; 122 |
| Pending at most 10 s | 42, and the replay's longest was 19 s | 8, to about 11 s |
| Crossed books clear | 14 | None |
| The hub was silent for | 40 s | 14 s |
| The load's p99 by second: calm; after the power cut; in the partition | 0.8 to 2.2 s; 4 to 6 s; 39 s | 0.9 to 2.3 s; 1 to 2.6 s; 19 s |
| The load's takers refused; actions with no answer | 25%; 865 | 11%; none |

[The cause is not traced](bugs/cut-after-a-restart-stops-the-hub.md). A rehearsal also found [a fault of the checker](bugs/checker-blames-books-beside-a-replay.md).

## What stands in the way

1. **The hub has little slack on two cores.** It carries the peak for 15 s, and not with a slow machine, a pause, a surge or ten minutes with 2 million offers. [One relay for each site](1290-a-hubs-machine.md), or a split of its asset, are the ideas with a factor in them.
2. **Fills past capacity fall,** to 0.8 of the peak's at twice the load. Refused orders are barred, and late fills abort.
3. **One room is now worse than three sites,** since only spread groups have the longer beats. They were not tried in one room.
