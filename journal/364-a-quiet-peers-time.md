# All of a quiet peer's time

## The problem

Quiet peers use nine tenths of a network's processor time. The aim was 0.6 of `e491091`'s, from 0.94, by removing whole kinds of work. **It was missed.** This entry and the next four took off about 4%.

## The account

`perf` with call stacks, on the 36 quiet peers of 12 groups at 2,500 actions a second, with the beat fixed at 30 ms. The machine was shared, and a signature check took twice its warm time.
A working member spent about 1.8 ms for each commit, in ten turns and nine frames.

| Cause | Percent | For each commit |
|---|---|---|
| Frames: the kernel's send 10, waking and timers 7, TLS 6, reading 4, decoding 3 | 32 | 5.5 for ordering, 3 for requests and answers, 0.5 for streams and upkeep |
| Mates' signatures: on blocks 6, on headers 3, its own 2 | 11 | 4 and 2 checked, 3 made |
| Inputs' signatures: as author 3, as second checker 2, spot checks 1 | 6 | |
| The ledger, with its records and tree | 11 | |
| The rest of ordering | 9 | |
| Looking over every role | 8 | |
| Passing on requests and answers | 8 | |
| The log, history and other threads | 5 | 1 sync |
| Not attributed | 10 | |

The allocator is 9%, spread over all rows. Hand-offs between threads are under 1%, since a quiet peer syncs and executes on its loop. On 40 machines 9% of commits were for upkeep alone.

## Kinds that could not go

| Idea | Why not |
|---|---|
| Trust the link for a mate's block | A liar signs badly for one member. That one builds on the block, and nobody else can accept its blocks again. |
| Trust it for a signature on a header | One bad signature spoils history, and gets its honest sender banned as a forger. |
| Skip a check once another member has linked the block | A digest leaves out the signature, and it saves 2% at most. |
| Lazier acknowledgements | With a beat of 40 ms one may take 470 ms already, and the ledger repeats itself at 500. |
| Pass a wave round a ring | Half the frames, for seven hops and three syncs in series. It gained nothing [before](trials/README.md). |

These are reasoned, and none was built.

## The compiler, the allocator and the scheduler

Arms ran at the same time on the same four cores, as in [330](330-what-a-round-a-frame-and-an-action-cost.md). Each figure is one run's processor time over its control's.

| Trial | Ratio | |
|---|---|---|
| `opt-level = "s"` | 1.35, 1.32 | We had guessed that cold code wants to be small. |
| An inlining threshold of 700 | 0.99, 1.01, 0.98 | |
| Direct calls to the allocator and the C library | 0.99, 0.98 | Too little for flags that `RUSTFLAGS` silently replaces |
| Hot functions linked side by side | 1.00, 0.99, 0.99 | They are 4 MB, and mostly cold inside. |
| mimalloc with pages of 16 KiB | 1.04, 1.01, 1.04 | |
| rpmalloc | 1.08, 1.05, 1.04 | |
| No address randomisation | 0.92, 0.91 | Not kept. It gives up a defence, and probably helps only peers that share a core's predictors. |
| A profile-guided build | | rustc 1.95 crashed in LLVM with thin LTO. |
| A time slice of 0.3 ms for the loop | 0.92 to 1.08 | On two cores each. A taker's median was longer in all four pairs. |
| The scheduler's batch class | 0.89 to 0.97 | The same cores, which were full. It gave [0.97 to 1.00](367-a-hubs-turn.md) on a quiet machine, and would need another library. |

The first and the seventh row suggest that the processor mostly waits for instructions and mispredicts. So a profile-guided build is the trial to repeat with a later compiler.

## Small things that were kept

| Change | By itself |
|---|---|
| A turn that only relays leaves out the replica and the chores | 0.99, 1.02, 0.98, 0.99, 0.99. We had expected 0.97. It stays because [366](366-one-batch-of-checks-for-a-wave.md) needs it. |
| The commit rule allocates nothing, and the DAG is searched by slot | Deciding fell from 2.9% to 1.7%, in profiles of two different loads. |
| A spot check takes one answer of a frame | 0.98, 1.01, 1.01 with 5 groups, so nothing. With 20 groups those checks were 2.9% of a short run; that was not timed again. |

What is left is the number of frames, at about 60 µs each before any tunnel.
