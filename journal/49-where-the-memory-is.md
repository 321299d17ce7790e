# Where the memory is

## The problem

At the reference load the busiest peer peaked at about 625 MB, and at 770-790 MB in runs that pause a member of its
group for 30 s. The goal is 500 MB. None of the changes here alters a record, a snapshot or a message.

## How we looked

A throwaway allocator wrapped mimalloc, took a backtrace every 128 KiB, and wrote out the live samples and the resident
size every 2 s. Runs had 24 peers on seven cores of a shared Xeon, built without LTO. Six assets give the hot group about
the state that sixty do, but fewer links and streams: the old build peaks at 597 MB here. We did not repeat the reference run.

    harbourline replay gen:seed=1,assets=6,traders=1200000,resting=2000000,rate=40000,fills=9000,seconds=600

| One hot member at the end, MB | Before | After |
|---|---|---|
| Accounts | 83 | 40 |
| Their indexes | 32 | 16 |
| The opening list (64 allocated) | 37 | 37 |
| Offers (the samples' error is about 3) | 59 | 61 |
| Their indexes | 52 | 41 |
| Remembered answers | 30 | 31 |
| Other groups' extracts, kept for 10 s | 38 | 22 |
| Own commits, kept for 2 s | 21 | 21 |
| The log's index | 22 | 22 |
| Other live blocks | 22 | 19 |
| The program | 16 | 16 |
| Rounding, part-used pages, freed pages and the reserve | 158 | 121 |
| **Resident** | **570** | **447** |
| Each member's peak | 577, 576, 576, 597 | 453, 449, 447, **517** |

The fourth member misses the goal. It holds about 15 MB more than the others, and more free pages. Its resident size
twice rose by 30 MB in a step while its live blocks stayed level.

## Wrong guesses

- **Queues to the paused member.** They never showed. The peak in such a run is the paused member's own, after it wakes.
  It fetched no checkpoint. It held fetched blocks (30 MB), the log's write buffers (20-30 MB), and seconds of commits on a
  shelf that aged by its own clock.
- **A cost only in the tables.** The largest row is memory that holds nothing.

## What changed

| Change | Why |
|---|---|
| An account names its key's place in the opening list, and its settings are in a sparse table | 40 bytes in place of 88, and less to copy during a checkpoint. Only an account that opened with nothing in this asset has its key stored again. |
| One index for opening balances and accounts | An account's entry is replaced when it first acts. A newcomer misses the cache once less, and an old account once more, which the read-ahead covers. |
| Pages of 31 entries | With its reference counts, a page of 32 offers was 2,576 bytes, which mimalloc rounds to 3,072. This is in the row for rounding. |
| The offers' index shrinks | Each of its 512 periods kept the room of its busiest moment. |
| A restore sorts one market at a time | It sorted 48 bytes for every offer at once. With the rest, a restore takes 240 MB in place of 282. |
| Cutting an extract does not copy it, and the shelf drops its inner hashes after 2 s | They are larger than its records, and are worked out again if needed. |
| The shelf ages by group time | A member with a backlog then keeps what its fellows kept at the same commit. |

With `seconds=60,fault=pause,victims=two-percent`, one run each, the paused member peaked at 565 MB before and 514 MB
after all but the last change. With that one, and smaller batches in the log, which came in together, it peaked at 480 MB.
The 600 s run was made before those two.

## Speed

Old and new builds ran side by side. The ledger's rows are for seeds 1 to 3 of [entry 19](19-the-ledgers-cache-misses.md)'s
command. The taker's are four 40 s replays, with the cores swapped each time; other work on the machine sets their level.

| | Before | After |
|---|---|---|
| An action, µs | 2.60, 2.71, 2.70 | 2.77, 2.51, 2.62 |
| A commit, p99 in ms | 17.8, 17.5, 16.8 | 21.9, 17.3, 17.2 |
| Restoring 103 MB, s | 1.25, 1.30, 1.31 | 1.24, 1.29, 1.30 |
| Encoding it, s | 0.30, 0.22, 0.24 | 0.36, 0.30, 0.36 |
| The taker's p99, ms | 268, 261, 157, 443 | 267, 236, 166, 390 |

Encoding is a third slower, probably because each account's key is now a miss. It runs in steps on a background thread.

## What failed

mimalloc gives regions of 32 MiB to small, medium or other blocks. A larger block may use a smaller one's region, but not
the reverse. Its maps showed regions that were mostly free and touched, pinned by a few medium pages. We think that
[the reserve](17-first-touch-of-memory.md) opens them, and that this explains the steps. The hot members of one run each
got a different setting. Faults are those of the event loop and the ledger's thread, once the opening book is placed.

| Option | Result |
|---|---|
| A reserve of small blocks only | Over five members each, a mean peak of 392 MB against 403, and 53 faults against 20. A fault can cost 10 ms on the small machines, so not kept. |
| Give back all else that is free every 5 s, while holding the small reserve | 8 MB off the peak in one comparison, and about 2,200 faults a minute. Not kept. |
| `page_reclaim_on_free=1`; or `page_full_retain=0` with more frequent collection | 454 and 472 MB against 440, in one overloaded run. Not kept. |

## Not built

- **Offers of 64 bytes** in place of 80 would save 13 MB, but need a second form for times that do not fit.
- **The log's index** spends 32 of its 80 bytes an entry on a digest.
- **A member that restores a checkpoint** holds its old ledger, the chunks and the new ledger at once, which cannot fit in
  500 MB. It would have to give up the old one first.
