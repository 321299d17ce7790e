# Where a round goes

**Problem.** On 40 two-core machines at three sites, a commit took 150 ms at half the peak, where its hops take 80. The suspects were waits for a core, TCP's windows and the beat. Nothing that a run reported could tell them apart.

**What was added.** [The stages](../docs/protocol/ordering.md#where-a-round-goes) of each round, each thread's time from the kernel, and `replay`'s table of both, for the trace's own seconds. Histograms got four buckets for each doubling: with one, every p99 between sites was "about 130". A taker's path now follows words, and leaves out edits, which have five commits and were all of its slowest 1%.

Signatures and small commits have no timer of their own, since the core has no clock within a turn. They are in `turn` and in `round_disk`, which counts from the start of the turn that makes the block.

## The first table

`29b6421a`, 240 peers on 40 two-core machines, three sites 80 ms apart, the standard load. One run each. The limit is 340 ms: seven hops, and half a round's wait for each of three blocks, on idle machines ([281](281-words.md)).

| A taker, ms | 20,000 a second: typical; slowest 1% | 40,000 | Limit |
|---|---|---|---|
| Client and routes | 48; 221 | 98; 715 | 0 |
| Waits for blocks | 71; 151 | 124; 320 | 60 |
| Three commits, with execution | 372; 769 | 650; 1,024 | 240 |
| Certificates | 46; 92 | 162; 129 | 40 |
| **p50 / p99** | **534 / 1,133** | **1,036 / 1,765** | **340** |

The slowest 1% of those runs still had edits among them.

| At 40,000, of two cores | Half of the machines | 90% | The most |
|---|---|---|---|
| Programs | 0.45 | 0.75 | 0.91 |
| The kernel, mostly for packets | 0.43 | 0.55 | 0.62 |
| Taken by the host | 0.05 | 0.15 | 0.64 |
| Idle for the disk | 0.03 | 0.04 | 0.04 |
| Idle | 1.01 | 1.16 | 1.28 |

| At 40,000, mean / p99 in ms | The hub's three members | The median member |
|---|---|---|
| A round | 81 / 224 to 251 | 45 / 85 |
| Its turn and sync | 16 to 24 | 2.6 |
| Waiting for mates | 55 to 63 | 42 |
| For the ledger; for the beat | Under 1; 0 | 0; 0 |
| A message's transit, beyond the least | 10 to 12 / 78 to 90 | 2 / 15 |
| Execution | 72 to 83 / 213 to 262 | On the loop |
| The loop ran; waited for a core | 0.36; 0.33 | 0.065; 0.078 |

Those means include quiet rounds. Under load the hub made about nine blocks a second.

**Why the last were last.** They waited for the hub, whose machines were 90% full. Nearly all of its loop's work lay between a mate's block and its own. That work grows with the round, so a round is a hop over one less the busy share: 40 ms became 110. [1061](1061-vote-first.md) moves it.

## Wrong guesses

- **The beat** held no block between sites, at any load.
- **TCP's windows** held 0.1% of the writes between working members, in a test with no loss.
- **"A twentieth of the load takes over half the processor time."** Over half of `cpu_seconds` was the start of 240 peers. During the load they took 0.25 of a core on each host at 2,000 a second, 0.50 at 20,000 and 0.57 at 40,000.

## What is left of the fixed cost

A quiet member at 2,500 actions a second over 10 groups, by `perf` with call stacks: sockets, TLS and waking 34%, signatures about 17%, the ledger 14%. It sent 14 frames a round: 5.3 for ordering, 4.0 for streams, 2.5 for requests, 1.4 for answers and 0.9 for upkeep. The next two entries take 3 of those.

| Idea | Why not |
|---|---|
| Fewer rounds in quiet groups | At the peak every group has inputs for nearly every round. Without rolling, an input waits up to a hop more. |
| No words | 0.95 of the processor time, and a taker's median 545 ms for 479. One run. |
| Lazy messages rest for half a round trip, and one route for certificates | Together 4% fewer writes, and no gain in time that one run could show. A broker has too few requests for each member to share frames. |
| Words only for commits that a taker waits for | At the peak a small partner has about three fills a round (reasoned). |
