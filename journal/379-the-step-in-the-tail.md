# The step in the tail

## The problem

On 40 machines at the peak, with 2 million offers, `e491091`'s takers' p99 went from 350 to 650 ms at about second 113, and stayed there. That was one run, and it has not been repeated on those machines.

## What was looked at

All runs had four cores of a machine with a load average of 50 to 60. So waits say little, and we went by counts and by each thread's processor time.

| Guess | What was seen | Verdict |
|---|---|---|
| A timer of two minutes | Every counter of 64 peers of `e491091`, each 10 s for 170 s, at 2,500 actions a second. None has a step. | No |
| The allocator, which first gives memory back after 120 s | It does, on all peers at once: 20 to 73 MB of a hot member, which faults it all in again within 30 s. Peers start 6 s before the trace. | The time fits exactly. It ends, so it can only be the push. |
| The scrubber, whose passes start at times that grow about fourfold | On those 64 peers it came to read as much as they wrote. It is under 0.01 of a hot member's core. | Not ruled out on a disk that is slow to read |
| Pruning the log, or reusing its files | No change in the log's thread when the log levels off | No |
| A checkpoint | It costs 0.3 s of encoding, and the executor a third more for some seconds. At the peak one comes every 30 to 40 s. | It ends, so it cannot be the whole cause |
| A backlog that feeds itself | Below | The likeliest |

## Two states at one load

`92e3f88` ran two assets with 2 million offers at a steady 12,000 actions a second, with its data in memory. Rows are ten seconds, and shares of a core are one member's.

| Second | Takers' p99, ms | Executor | Event loop | |
|---|---|---|---|---|
| 120 | 256 | 0.06 | 0.14 | |
| 130 | 279 | 0.07 | 0.14 | |
| 140 | 591 | 0.10 | 0.11 | A checkpoint |
| 150 | 1,112 | 0.12 | 0.12 | |
| 160 | 2,290 | 0.16 | 0.10 | |
| 190 | 1,083 | 0.12 | 0.12 | |
| 210 | 169 | 0.04 | 0.15 | |
| 220 | 198 | 0.06 | 0.14 | A checkpoint |

The same actions cost the executor three or four times as much while the group was late. The profile then has `steps_ahead` and the look-ups under it, which walk every waiting claim in each commit.
So a group that is near its limit is tipped over by any push, and stays so. Here the pushes were a checkpoint and the machine's other work. `e491091` showed the same at 24,000 a second:
0.14 of a core before its third checkpoint, and 0.17 to 0.20 from then on.

## Afterwards

The ledger's scans were removed, and nothing in the store was changed for this. One run of 245 s at the same load then kept the executor at 0.03 to 0.07 of a core, through four checkpoints, pruning and packing.
The median second's p99 in each minute was 194, 247, 195 and 137 ms. The machine's other work was not the same as before, so that proves little, and ten minutes at the peak were not run.

That run's worst ten seconds, at 761 ms, came just after the allocator gave back 73 MB. The tail came down again, and the next time, with 34 MB, it did not rise. Giving memory back only while a peer is idle was not tried.
