# The account, on slow machines

## The problem

On 40 two-core machines at the peak, a taker's p99 at `b46d470` was 1.7 times that of `bc3b83e`, and about five times that of a skeleton that
sends the same messages. Before changing anything we wanted each stage's time beside its floor.

Runs are 12 s at 40,000 actions and 9,000 fills a second, with 400,000 resting offers. Figures are a taker's p50 / p99 in ms.

## The machines

They were two to three times slower than the 40 on which the skeleton was first timed, and restless. Each has two virtual processors, and
a few at a time lost 10 to 25% of them to their hosts. Which ones changed by the minute.

| | First set of machines | These |
|---|---|---|
| `bc3b83e` | 53 / 146 | 124 / 253 to 222 / 631, in nine runs |
| `b46d470` | 67 / 279 | 146 / 339 to 575 / 1,206, in five |
| The skeleton | 23 / 46 | 62 / 141, beside 124 / 253 for `bc3b83e`. In a restless minute, 94 / 368. |
| A signature checked alone, in µs | 11.6 | 17 to 58 |
| In a batch of 31 to 47; of 1,024 | ; 2.7 | 7 to 16; 5 to 8 |

So here even the skeleton, which keeps no history and handles no fault, takes 0.56 of `bc3b83e`'s p99. Like runs differ by a third, and a gain of
under a fifth in the p99 cannot be seen in three pairs. Counts (processor time, bytes, memory) repeat within 3%.

## A taker's way

Three commits, in ms, for the median taker and the slowest 1% of a calm run that gave 201 / 392.

| Stage | Median | Slowest | Floor | Why they differ |
|---|---|---|---|---|
| To and from the client | 9 | 13 | 1 | The client batches for up to 8 ms, and shares its machine with six peers. |
| Four routes | 35 | 62 | 4 | A link sends a frame every 15 to 40% of the batch interval, and a request passes a gateway. |
| Three queues | 41 | 64 | 0 | Half a batch interval each. The interval settles at 33 to 45 ms, and at half that in a hub. |
| Three commits | 89 | 220 | 8 | Two exchanges and two syncs each, and a third exchange under seal. In a hub each waits for the slowest of three busy loops. |
| Three certificates | 29 | 60 | 3 | The ledger's work on the whole commit, and one more exchange. |

The first three rows are waits that the peers choose, and they choose well: an interval of 20 ms gave 342 / 1,378 and 407 / 950, where the usual gave
233 / 1,714 and 195 / 685. A packet costs about 120 µs of processor time here, in the two kernels and the machines' tunnels, and packets are 46% of a
quiet machine's time. The commits make the tail, and most of that is in the three hubs.

## The hottest machine

Percent of one core, by `perf`, of about 186 that the host left it. This is format 3 before any work on speed.

| | Percent | Floor | Note |
|---|---|---|---|
| The hot member's loop | 41 | 12 | Signatures are 18. Each input is checked twice in the group, which is the least for one liar. |
| Its ledger's thread | 30 | 3 | 17 at `bc3b83e`. Seals are 4. The profile is flat, and page faults are a third of it. |
| Its history and index | 9 | 2 | Compression is 4, and the index read every commit back. |
| Its reserve of memory | 4 | 0 | |
| Five spare members of quiet groups | 21 | 5 | Each executes all of its group's commits, and is a broker. |
| The traders' client | 14 | 14 | Not the product's to save. |
| The tunnel and the kernel's workers | 24 | 8 | By the packet and by the sync. |
| **All** | **165** with the rest | **44** | 101 to 125 at `bc3b83e` |

At 89% busy, every hop into or out of that machine waits for a processor. A hub's commit took 31 ms, against 12 at `bc3b83e`.

## A false lead

About 1,700 peers were "found down" in a run with no fault, and we took them for false alarms. Turning off every verdict of a ping left 1,513 to 1,929.
Peer by peer, the count matched the count of lost links, and rose with the order in which a host read its peers' status. The replayer's hosts were
stopping their peers while others still read theirs. They now meet first (`6ae3f50`). The same report had 0 to 3 for each peer on the hosts that read early.

## Between three sites

One pair gave 639 / 882 against 602 / 845. Each of the three commits took 116 ms and its certificate 48: four long hops, where
[signing with the vote](122-signing-with-the-vote.md) promised two. At the peak nearly every commit holds a seal, and a sealed commit cannot be guessed. So the
shadow ledger helps only a quiet network. Letting only seals wait, and acknowledgements in place of the third commit, are still to be built.

[Entry 193](193-small-gains-each-by-itself.md) has what was tried.

## Where it ended

Release builds in one room, each beside `bc3b83e` on its seed. The middle column has the small gains. The last adds the cheaper ledger and history, cancels that wait for claims, seals by default, and both copies of a claim.

| | `b46d470` | `bcfdb69` | `2459407` |
|---|---|---|---|
| Taker's p99, over `bc3b83e` | 1.87, 2.08, 1.43 | 1.59, 1.13, 1.79 | 2.53, 1.97, 1.29, 1.78, 1.72 |
| Cancel's p99 | 1.62, 1.89, 1.47 | 1.67, 1.07, 1.53 | 2.91, 2.19, 1.76, 1.69, 1.82 |
| Processor time | 1.26 | 1.26 | 1.27 |
| Disk | 1.68 | 0.97 | 1.37 |
| The largest peer's memory | 1.9 | 1.2 | 1.19 |
| Between sites, taker's p99 | | 1.04, in one pair | 1.11, 2.61, 1.92 |

The target was 0.6, so it is missed by three times. What the small gains saved, no jumping spent. By count in the simulator, a cancel's wait added 9% to a quiet network's frames and syncs, and sealing every gtc order 59% to a busy one's bytes logged and 18% to its frames.
On the machines, seals by default took the disk from 1,790 MB to 2,330, partly since the opening book is sealed too. Between sites the two bad runs refused takers; in the one that we looked into, a hub's member had a machine half as quick as its mates'.
