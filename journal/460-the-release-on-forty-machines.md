# The release on forty machines

**Questions.** The targets are stated for 240 peers on 40 two-core machines, and one machine holds a third of their load.

1. The hub's threads wait for a core for longer than they run. Does placing them, or their priority, shorten a taker's wait?
2. Do ten minutes at the peak stay level, now that packing waits for calm?
3. Do the promises hold at the peak through real power cuts and partitions, and the brief's three failures?
4. What are the final code's waits, over format 4's and format 1's?

Waits are a taker's p50 / p99 in ms, with the takers refused for overload in brackets. Compare only within a set of machines. An earlier set compared [socket options](354-tcp-between-sites.md).

## First set: `46f624e`, thin LTO

Scheduling showed no gain ([427](427-what-a-hubs-host-waits-for.md)). Ten minutes did not stay level, though checkpoints were not the cause (425). Nothing was pruned in that run.

A real power cut also killed that machine's traders, and with them the replay. So `replay --fragile` has other machines send for them, and `--rejoin` starts the peers again.
In 70 s with a power cut and a partition, each of one machine of the hub, takers waited 195 / 2,105 (1,176). Most refusals came [while the member returned](bugs/hub-refuses-while-a-member-returns.md). On the last set, a like run refused one taker.

## Second set: `21b526b`, without AVX-512

| One room, 83,000 takers | Format 5 | Format 4 | Format 1 |
|---|---|---|---|
| Seed 9301 | 410 / 1,645 (24) | 984 / 4,112 (16,042) | 1,110 / 3,097 (8,632) |
| 9302 | 628 / 1,909 (799) | 670 / 3,346 (20,735) | 754 / 1,976 (2,500) |
| 9303 | 542 / 6,300 (8,989) | 669 / 2,994 (20,783) | 772 / 2,605 (4,350) |

Every format was overloaded, so these say little about waits. This build had also lost [its guidance](426-a-guided-build.md): cargo does not rebuild when the wrapper's text changes. Build a release in a fresh folder.

A third set had no AVX-512 either, and was given back unused.

## Last set: `037ee7c`

[Performance](../docs/performance.md) has every run. In the first two, one member of the hub used 15 and 16 s of processor time, and its mates 9 to 11. After three pairs we gave that machine a quiet place, for all formats.
The next three pairs had p99s of 0.84, 0.31 and 2.07 of format 4's. The last was not traced.

Between sites the ratios were 0.47, 0.53 and 0.42 at the median, and 0.39, 0.64 and 0.36 at p99. The two pairs after them were overloaded in both formats, the paused pair even before its fault. So the set may have slowed, and they do not show what a pause or a fence costs by itself.

The bottleneck that is left is the processor time of the hub's slowest working member. Next we would let a loaded group trade that member for its spare, and remove the two scans that 427 names.

Not run at this size: liars, a split group, and eight cores for the hub. On one machine, two groups held 80,000 actions a second at 208 / 350, and refused 14,457 actions at 120,000.

## Other checks of the same code

Of seeds 7200000 to 7219999, three failed. Two gave the message of [a known bug](bugs/sim-sound-group-looks-crowded.md). In 7209697 a racer waited 1,077 ms. None was traced.

Two small faults were seen on real peers, and left. When four groups resumed in turn from a pause longer than their lease, some iocs were refused as `group_unreachable`, in three runs of three; `85f8891` does the same.
And once in three runs, `market open` of a halted market's successor said that it waited for a group that had already opened it.
