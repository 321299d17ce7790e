# Format 8 on forty machines

**Format 8 is no faster than release 0.7.0 at the peak, and in one room it is slower.** It survives wide sweeps, which 0.7.0 did not. Three changes for speed were built and measured, and none is in the program, since each fails tests of overload.

The questions were what the machines wait for, whether couriers are to blame, and whether the new rule for appeals gains at full size.

## Method

The command is [the manual's](../docs/performance.md#method), with builds of the profile `timing`. Waits are a taker's p50 / p99 in ms, with the share of takers that failed. Each is one run. The audit passed in all, but for two that were audited by a program of other rules and are left out.

There were two sets of two-core machines with AVX-512. The first lost up to 0.77 of a core to its hosts, and both programs failed 24 to 52% of takers there. All else is of the second. **From its 48 machines we picked the quickest for the three busiest groups,** by a loop that only computes, and picked again as hosts changed. It grew slower over two hours: 0.7.0's median went from about 750 to 1,200. So compare only runs of one table.

## The peak

Early, with runs of each program in turn:

| Build | Runs |
|---|---|
| 0.7.0 | 797 / 1,833; 628 / 1,102; 737 / 1,812; 848 / 1,417; 768 / 1,487; and 1,534 / 3,957 (3.4%) |
| `453f13a7` | 1,356 / 3,576 (2.2%); 1,085 / 2,736 (0.2%); 820 / 1,796 |
| With [1641](1641-certificates-on-demand.md), [1642](1642-a-busy-groups-spare.md) and [the new valve](1780-a-valve-driven-by-load.md) | 732 / 2,478; 673 / 1,622; and 1,013 / 8,520 (20%) with two slow hosts in the second busiest group |

Late, within 22 minutes on one choice of hosts, but not in strict turn:

| Build | Runs | Bytes for an action |
|---|---|---|
| 0.7.0 | 881 / 2,286; 979 / 6,078 (19%); 1,178 / 3,105 (1.5%); 1,229 / 3,772 (3.4%); 1,446 / 7,766 (20%) | 3,900 to 4,500 |
| **`576ca60c`** | 1,300 / 4,133 (3.7%); 1,321 / 6,259 (11%); 1,339 / 3,858 (2.0%) | 3,800 to 3,900 |
| With 1641 and 1642 | 1,495 / 2,753 (0.4%); 1,110 / 3,576 (0.9%); 1,210 / 2,818 (0.5%); 1,640 / 7,668 (7.9%); 931 / 2,810 (0.3%) | 3,700 to 3,900 |
| The same, with `block_bytes` at 48 KiB | 1,145 / 2,535 (0.4%); 847 / 1,686 | 3,700 to 3,800 |

## Where the time goes

The limit is about 0.2 s, as earlier entries count it for sites 80 ms apart. This is the third run of `576ca60c`, in ms.

| Stage | The median taker | The slowest 1% |
|---|---|---|
| To the broker, and on to its group | 66 | 711 |
| The order: queue, commit, certificate | 85, 209, 31 | 1,505, 39, 12 |
| The claim's way | 187 | 527 |
| The claim: queue, commit, certificate | 74, 193, 26 | 5, 83, 56 |
| The grant's way | 139 | 122 |
| The grant: queue, commit, certificate | 51, 255, 59 | 177, 78, 15 |
| The answer's way to the client | 71 | 901 |

| Of a machine's two cores | Half of the machines | 90% | The most |
|---|---|---|---|
| Programs | 0.53 | 0.78 | 1.02 |
| The kernel | 0.42 | 0.55 | 0.64 |
| Stolen by the host | 0.01 | 0.08 | 0.14 |
| Idle for the disk | 0.02 | 0.03 | 0.03 |

**The hub's members wait for a core, and not for messages.** A member's loop ran for 0.28 to 0.31 of the time, and was ready but waiting for 0.35 to 0.43. So it is at work for about two thirds of the time by the clock, and its rounds take 85 ms where other groups' take 45. Its machine still idles, since work comes in bursts with each round and six peers want the cores at once. In a profile from the first set the member had 38% of its machine, five spares of other groups 17%, the cluster's tunnel 16% and the load's clients 7%. No function stood out.

**The last takers were last** because they queued at the busiest two groups, most often while a member was on a slow host. On format 8 the claim's way is also twice as long for them, which includes [the book's line](../docs/protocol/book.md). Couriers go with bad runs, but are not needed for one. Of six runs that we looked at, four ended with couriers in the two busiest groups, and failed 2 to 20% of takers. The other two failed 0.5 and 7.9%.

## Three times the load

It lasts 5 s. The shares are of takers that failed in it, just after it, and later.

| Build | Takers failed, % | Cancels' p99 in it, s | Longest lock, s |
|---|---|---|---|
| 0.7.0 | 51, 22, 2; 62, 68, 15 | 5.6; 8.2 | 4.7; 5.4 |
| `453f13a7` | 42, 33, 5 | 8.1 | 6.0 |
| **`576ca60c`** | 46, 24, 1 | 8.2 | 6.3 |
| With 1641 and 1642 | 43, 43, 13 | 6.7 | 6.2 |
| The same, and words go on to a late group | 51, 61, 11 | 10.5 | 6.9 |
| That, and a certificate waits longer (`XC`) | 51, 18, 0 | 5.6 | 6.4 |
| **Those three with `block_bytes` at 48 KiB** | 44, 8, 0; 44, 15, 1; 43, 10, 0 | 3.9; 4.2; 4.0 | 5.3; 5.6; 4.3 |
| The new valve | 64, 56, 18 | 7.2 | 8.3 |
| It, with smaller blocks after a late round (`XR=1 XS=3`) | 58, 63, 39 | 5.8 | 6.8 |
| It, and brokers repeat nothing to a loaded group (`XN`) | 73, 83, 69 | 34 | 12.8 |
| It, with both | 64, 80, 70 | 6.8 | 8.2 |
| It, with `XC` | 77, 89, 86 | 25 | 25 |
| **It, with 48 KiB; and with `XC` too** | 45, 13, 12; 47, 8, 1 | 4.0; 3.0 | 4.8; 3.2 |

The runs of 12.8 and 25 s had thousands of actions unanswered when the replay gave up after 20 s.

In a collapse, blocks grow to 2 MB and more, and their bursts lose packets. A member is then judged slow and loses its route, words fail, and the hub orders hundreds of certificates a second beside them. Brokers and clients send copies on top.

**Smaller blocks are the best lead: all five such runs failed fewer takers just after the surge than any other.** That setting also bounds a turn of the loop, and we did not tell the two apart. As the default, on `576ca60c`, it failed four of the simulator's tests, among them the one that no overload puts a book down. Those were not traced.

## Other loads and faults

All are at the peak and at three sites, unless the row says otherwise.

| Run | 0.7.0 | `576ca60c` |
|---|---|---|
| One room | 442 / 1,511 (0.1%) | 613 / 3,502 (8.6%), on a host that lost 0.13 of a core |
| 480 wide sweeps a second, no edits. 0.7.0's run was an hour earlier. | 1,915 / 34,603 (65%), locks of 33 s | 1,247 / 3,658 (4.4%), locks of 4.5 s |
| Lone sweeps that failed there | 86% | 61% |
| 2% of peers pause for 7 s, one of them in the hub: meanwhile, and just after | 4% and none; 35% and 7% | 18% and 25% |
| A hub member's host runs at half speed: the same | Not run | 20% and 9% |
| The whole hub stalls for 5 s: meanwhile, just after, and later | 72%, 77%, 55%; locks of 7.9 s | 76%, 90%, 86%; **locks of 13.3 s** |
| Half the peak, and one machine's six peers are killed for 5 s | Nobody failed; 531 / 1,438 meanwhile | Nobody failed; 647 / 1,954 |

We did not check that the killed machine had a spare at work, which the bad run of 0.7.0 had. No power was cut, and we got no machines without AVX-512.

## What stands in the way

A p99 of 0.8 s needs the hub's rounds near 45 ms, and so about half of its loop's work or a core that it does not share. [Its bytes](1641-certificates-on-demand.md) are spread over five kinds, of which the largest is a third. All three changes together took its loop from 0.33 to 0.27 of a core, and an action's bytes from 3,900 to 3,150.

## Ten minutes

With 2 million offers, `576ca60c` gave 1,499 / 6,324, and 9.7% of takers failed. The largest peer had 1,561 MB. With no fault, one lock lasted 10.4 s and 8 cancels were refused. The replay [missed 114,173 late fills](bugs/replay-misses-late-fills.md).
