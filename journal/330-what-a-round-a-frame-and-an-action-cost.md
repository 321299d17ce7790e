# What a round, a frame and an action cost

## The problem

In one room a taker's wait follows processor time. The aim was 0.6 of `e491091`'s time for an action, with `bc3b83e`'s disk and memory. **The work in this entry and the next three did not get there.** It took off a few percent.

## Method

The machine was shared, with a load of 40 to 130 on its 32 cores. So two builds ran *at the same time* on the same four cores, on one seed, with the beat fixed at 30 ms.
Both then meet the same noise, and the ratio of their processor time mostly repeats within 2%. Waits from such runs say little. Data was in memory, and each sync slept 450 µs.

*Quiet* is 4 assets at 1,000 actions a second, and *hub* is 2 assets at 5,000. Profiles are of 9 assets at 2,500, and of 2 at 40,000. Builds are of the `timing` profile. Nothing here ran on 40 machines.

## Counts and floors

`scripts/count-costs` at `c49279cb`. The floors are reasoned. Instructions leave out signature checks, TLS and the store.

| | Instructions | Floor | Allocations | Floor | System calls | Floor |
|---|---|---|---|---|---|---|
| A round: one member's share of one commit | 976,000 | 3 signatures, and 30,000 | 189 | about 10 | 2.6 for the log | 2 |
| A frame that is routed | 73,000 | 3,000 | 21 | 2 | 3.1 for sockets, 1.9 for waiting | 3 |
| An action, in all peers, at the margin | 342,000 | 20,000 | 70 | about 10 | 0 | 0 |

A floor allows one pass over the bytes to decode, hash and encode, and one allocation for each thing that is kept. Valgrind has no AVX-512, so signing and hashing count for more there than they cost.

Counts understate the gap. A quiet member's turn takes about 200 µs, and begins with cold caches, since others have had the core. A quiet member's time, before these changes:

| Part | Percent |
|---|---|
| The kernel: sends, wake-ups, syncs | 20 |
| Signatures: checked singly; in batches; made | 12; 5; 2 |
| The ledger, with its hashing and encoding | 13 |
| Looking over every role in each turn | about 12 |
| The allocator, spread over all rows | 8 |
| TLS and framing | 6 |

No function of ours is over 3%. So most of the time follows the number of turns and packets, and only the pattern of messages moves that by much.

## Kept

| Change | By itself, in a hot member's profile |
|---|---|
| The seals' cipher comes from `aws-lc` | Opening seals in the ledger: 8.4% to 4.0% |
| A member takes a seal's request from the ledger's record, and does not open it again | 3.5% to 1.3% |
| A request's ids and a seal's name are hashed once | Fingerprints 1.3% to under 0.6%; giving parts 2.2% to 1.0% |
| The ledger's next timer is asked once a commit | It was 0.8% of a quiet member |
| A client sends the seal that it made at signing | Making it again was 11% of a busy replayer |
| [Acknowledgements ride on frames](333-acknowledgements-on-frames.md) | 11% fewer packets |
| [Spare cores](332-spare-cores.md) | A tenth of the work leaves the two main threads |

These are shares of two profiles, between which others' changes also came in. The first three rows overlap, and the build still kept a seal's envelope (below). Side by side under *hub*, the peers took 0.98 and the replayer 0.92. That pair includes the end of the links' rests, which cost 2%, and a stricter line for claims.

With masks too (`c49279cb`), and a free beat, the peers took 0.98 and 1.01 of `e491091`'s release build when quiet, and 1.05 and 1.02 under *hub*. Disk was 0.87 and 0.94, and the largest peer's memory 1.13 and 1.10.
In one heavier run of each load, `bc3b83e` had 0.73 and 0.82 of `e491091`'s disk, and 0.63 and 0.94 of its memory.

## No gain

| Trial | Processor time | Note |
|---|---|---|
| No overflow checks in libraries | 1.00, 0.99, 1.00, 1.00 | We had guessed that they slowed the curve's arithmetic. |
| Huge pages | 1.03, 0.99 | A third more memory |
| jemalloc | 1.02 to 1.05, in six pairs | 5% less memory |
| glibc's allocator | 1.00 to 1.06, and once 1.18 | 13 to 20% less memory. Time comes first, so mimalloc stays. |
| The scheduler's batch class | 1.00, 0.98, 0.98 | Too little for a policy that delays each wake-up |
| A checkpoint after 1 MiB of log, not 16 | 1.02, in one pair of 20 s | 0.83 of the disk |

Keeping a seal's envelope, like its name, was built and taken out. A signature's verdict rests on that hash, and a seal's fields can be changed after it is taken.

The log is four fifths of the disk. A sixth of that is written ahead. Deflate shrinks the rest only to 0.76, in pieces of 8 KiB, so compressing each sync was not built.

[Entry 331](331-our-own-arithmetic-and-allocator.md) has two trials that gained 3% each.

## As founded

With `--as-founded --client-ids`, processor time was 0.96 to 1.03 when quiet, and 1.05 to 1.11 under *hub*, in four pairs each. A taker's p99 was 1.02 and 0.93 times as long when quiet, but 1.28 and 1.51 under *hub*, where the cores were nearly full. Each of those is over two pairs.
At 4,000 a second, three pairs gave 1.25, 1.22 and 1.15. No one stage stood out. So the aim of 1.2 is met when quiet, and not in a busy hub.

## Not built

A maker's batch as one unit of the ledger, markets in parallel, requests that keep their bytes, and a turn that visits only the roles with work. By the profile the last two are worth about 4% and 8%.
