# Checkpoints that do not show in the tail

## The problem

On 40 two-core machines at the reference load, the takers' p99 jumped to 0.7-1.3 s about every 30 s. The busiest
group made a checkpoint each time its log had grown by the size of its state. All its members then encoded, hashed
and wrote over 100 MB at once, and kept it in memory until a second member had signed. Meanwhile the ledger copied
every page that it wrote to. Those machines pay dearly for [memory that they touch for the first time](43-memory.md).

## What changed (`76ac895`)

- **Rarer.** The log must grow by six times the last checkpoint's size.
- **In steps.** A job encodes about one chunk, and the replica pauses 20 ms for each MB before the next. History
  searches share that thread, and now wait for one chunk at most. A sleep inside one long job would have been
  less code, but would hold them up, and would put a clock into code that the simulator runs.
- **Streamed.** Each chunk goes to disk as it is made. The file starts with a table that holds the signatures, which
  come last, so the chunks start 32 KiB in and the table is written into the gap. If it does not fit, they are copied.
- **Released as read.** The frozen state lets go of the pages that it has encoded, so the ledger stops copying them.
  This is why the pace is not slower: the longer a page stays frozen, the likelier it is to be copied.
- **The log leaves the page cache.** A longer log would otherwise be fresh memory too. A filled file is dropped just
  before the next is prepared. Writes end on a 4 KiB boundary, so that a reused file's pages need not be read first.

Old files were already deleted off the log's thread. We thought of shrinking a large one in steps before deleting
it, and did not: that would destroy an operator's hard-linked copy. Up to 64 pruned log files are now reused.

## Figures

One run each, side by side on a 32-core machine that was overloaded by other work, so waits are left out. Each made
a checkpoint or two; the new ones were 44 MB.

    harbourline replay gen:assets=2,traders=1200000,rate=16000,fills=3600,resting=1400000,seconds=25,warmup-rate=70000

| | Checkpoints | Largest peer, MB |
|---|---|---|
| Before | 2 | 512 |
| After, `checkpoint_ratio` 1 | 1 | 405 |
| After, `checkpoint_ratio` 6 | 1 | 409 |

The later build also executes on a second thread and checks fewer signatures, so not all of the difference need be
the checkpoints'. The run was too short to tell the two ratios apart.

## The price

A member of that run restarted in 3.7 s of CPU, from the 44 MB checkpoint and about 36 MB of log after it. If
restoring took a third of that, as [the ledger's own figures](39-the-ledgers-tables.md) suggest, replay runs at about
14 MB a second. So a member with 100 MB of state may replay for some 45 s, where it took 7. That is an estimate;
we did not run so long a replay. It also reads up to 1.2 GB of log into memory first, and a member with an empty
disk has as much more log to fetch after the checkpoint. Its group has no fault to spare for that time.
[28](28-restart-time.md) measures this.
