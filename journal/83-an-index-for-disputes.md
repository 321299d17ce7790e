# An index for disputes

## The problem

A trader in a dispute has an order's id and nothing else. The release could find an ended offer's claims only by reading commits back from the
present, which took 33 s after 5 million more offers. The aim was a second, on 100 million records.

## Options

| Option | Verdict |
|---|---|
| Search by time. An id holds its admit-by time, so its receipt is within two minutes of that. | It finds the start, but claims chain backward from the end, which may be days later. |
| Walk the owner's history. | The id does not name the owner, and a market maker's history is most of its group's. |
| A Bloom filter for each block of history. | A read for each block: about 40,000 of them, by estimate. |
| Sorted runs of fingerprint and height, never merged. | Built. |

Only the last was built, so the others' faults are reasoned.

The index is a cache with one rule: cover whatever history is held and not yet covered. Feeding it at each append would save decompressing, but
old history, repaired gaps and a restart would each need a path of their own.

## Figures

`cargo run --profile quick -p harbourline-store --example index DIR 100`, on a busy 32-core machine, with 100 million made-up records:

| | |
|---|---|
| Indexing it all, on one thread | 26 s |
| Runs | 189 |
| A search, in the median and at most, of 100 | 36 ms; 83 ms |
| Size | 381 MB, beside 1.1 GB of history |

The made-up records compress far better than real ones. In a replay of 51,000 actions, one member's 95,000 records gave 283 KB of entries beside 4.4 MB of
history, and finding their mentions took 34 ms. A whole `prove limit` on a small live network took 26 ms. The two were not timed together on a large history.

## Trusting nobody's index

A member can leave records out, and no index can prove that it has not. So the proof is complete by itself: its trades must add up to the
size that the order's end states, and each claim names the one before. One function both picks the records and checks the file, and the client asks
each member in turn until that function succeeds. A test drops each record of eight proofs in turn. It found one that still verified with other facts:
a refused order without its receipt, whose start moved. The refusal now always stands for the start.

What cannot be noticed is the loss of claims that were refused after an ended offer's last fill. A loser who cares names its own order, and the
proof then holds the maker group's answer to that claim.

## Conservation

A small file could only be the group's word that its balances add up. Anything better needs the history, so this is `audit --asset`, which reads one
group and prints its totals. It is not quick on a long history, and writes no file.
