# The first touch of memory

## The problem

On quick machines the takers' p99 at peak was about twice the median, and single seconds were worse again: 65 ms in
one, 140 in the next. The hot member's machine was 40% idle, and even its worst 80 ms were only three quarters busy. A
profile averaged over seconds showed nothing above 3%.

Runs are on 40 two-core machines at peak load, 20 s each, with 200,000 resting offers. Figures are the taker's
p50 / p99 in ms. Runs of one build differ by a fifth.

## How we found it

A throwaway patch logged each step of each hot member with its time. Set side by side, the logs showed one commit of
830 inputs taking 3.1 ms on one member and 15.2 ms on another. On the slow one, a check of 32 signatures took 9.5 ms
where its neighbours took 0.3. Such stalls came only in bursts, and each was about 10 ms long.

That is one huge page. The guest clears 2 MiB, and the host takes a fault of its own for each 4 KiB that it has not
yet given. The heap reaches a new high exactly when a burst arrives, and three members must all keep pace, so any one's
stall is everybody's. Our first guesses, checkpoints and the scheduler, explain only a few seconds in a run.

The kernel's samples showed two more users of fresh pages: the log's next file, written in advance through the page
cache (22 ms in one window of 80), and `khugepaged` (39 ms).

## Options

| Option | Result |
|---|---|
| Small pages only | Not run. The host's faults are the same in number, and [entry 43](43-memory.md) found the guest's own to be a tenth of all CPU. |
| Touch a fixed amount at start | Not built. Nobody knows then how busy a peer will be, and 240 peers would each pay for it. |
| **A reserve, renewed in the background** (`65c583d`) | 41 / 85 against 42 / 111 without, on one seed. Clients' second copies fell from 2,033 to 332. |
| **Direct writes for the log** (`99c594d`) | Kept for the pages that it no longer touches. Its gain in the wait is within the noise. |
| Ledger pages of 8 entries in place of 32, so that a checkpoint copies less | 42 / 101 against 42 / 102, with a checkpoint every few seconds and 2 million offers. Not kept. |

The reserve needs no unsafe code and nothing from the allocator but its habits. Four times a second, a background
thread of a busy peer allocates some megabytes, writes a byte in each page, and frees them. mimalloc hands out the lowest
free space first, so those pages are the next to be used. It keeps small, medium and large blocks in separate regions,
which its source told us, so the reserve has all three. Another allocator would make it useless but not wrong.

Huge pages used to be turned on once a peer had read 4 MiB in all, which every peer does in the end. They now go with the
reserve, to peers that read 1 MiB a second.

## The price, and what is left

A busy peer holds 12 to 48 MB that it does not use. When the load jumps from nothing to 200,000 actions a second, the heap
grows faster than the reserve for about 2 s, and clearing pages takes a quarter of a core.
