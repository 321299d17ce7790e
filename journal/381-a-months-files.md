# A month's files

## The problem

At the peak the busiest group makes about 5,000 files of history a day and 10,000 of the index. A search opened every file of the index, and listed every file of history. A start asked each its size.
We also worked out that fingerprints of 32 bits would give each search 18 false commits to read in a month.

## Options for the index

| Option | Verdict |
|---|---|
| Look only near the time in the order's id | An offer can end months later, so late mentions need a merged index anyway. |
| A filter in memory for each file | 90 GB for a month |
| Merge neighbours | Built. Sixteen runs become one once they have eight times the largest's entries. |

An entry is written about five times in a month, or 1 MB a second at the peak. A run covers at most a quarter of history, so that a retention can still delete it. Entries stay 8 bytes, with 38 bits of fingerprint:
one false commit in four searches after a month, and three in each after a year.

The price is that one damaged page now costs a large run, which takes days to make again. Its member says that it is busy meanwhile, and the others answer. So a run is no longer deleted because the process was short of descriptors.

## Figures

`--example month`, with tiny files in memory, on a busy machine. It counts the cost of the number of files. The seeks of a real month's 600 GB of index were not timed: about ten small reads in each run.

| History | Files of history | Of the index | The store's start | A search | 200 commits of a statement |
|---|---|---|---|---|---|
| An hour | 208 | 26 | 1.4 ms | 0.18 ms | 17 ms |
| A day, unmerged | 4,992 | 9,984 | 35 ms | 36 ms | 8 ms |
| A day | 4,992 | 9 | 13 ms | 0.10 ms | 8 ms |
| A month | 149,760 | 30 | 297 ms | 0.34 ms | 10 ms |

A start still lists the directory, since the names are the only record of what is held (106). That adds 0.3 s a month to a busy member's 5 to 7 s.

The scrubber would have needed 15 days for a month. Its pace now follows the number of files, for a pass in a week, up to 32 MB a second.
