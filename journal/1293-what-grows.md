# What grows in a long run

**The aim** was ten minutes at the peak with 2 million offers, no slower at the end, and no peer over 1 GB. **Memory misses it.** This is a run of `84e64642` on four shared cores, so its waits mean nothing.

    gen:assets=2,traders=1200000,resting=1600000,rate=9000,seconds=420,seed=3,warmup-rate=15000

Each group then holds 800,000 offers, as the hub does at the peak, and gets about a third of the hub's rate. The base's group also keeps the book of all 1.6 million, which no group does among 60.

| A member of the quote's group | MB |
|---|---|
| At the start | 88 |
| With the offers placed | about 560 |
| 20 s into the load | 704 |
| After 200 s | 795 |
| After 420 s | 990 |
| The base's members, at the end | 1,288 to 1,388 |

| By the tables' sizes | MB | At the hub after ten minutes of the peak, reasoned |
|---|---|---|
| Offers, at 112 bytes, with their indexes | 135 | 135 |
| Their client ids, at 136, with theirs | 135 | 135 |
| Ended orders' ids: a million for a day, and then a minute's and the hashes | 100 | 190 |
| Sealers, at 142 | 100 | 170 |
| Accounts | 40 | 70 |
| The start | 88 | 88 |
| The rest: recent commits, pages that a checkpoint holds twice, packing, and free blocks | 390 | 450 or more |

Nothing there grows without a bound, and we saw no sign of a leak, but the last row was not taken apart. Sampling page faults blamed history's buffers, which is [the old false lead](359-a-hot-members-memory.md).
So the hub should end near 1.25 GB. Boxing the rare fields of a client id would save 30 MB. The larger steps are [one table for ended ids](358-client-ids-at-the-peak.md), and fewer known sealers at 9 µs for each return.

## Checkpoints

In a profile from the 40 machines, the hub's two checkpoints fell at about seconds 2 and 12 of 15. In six other runs the takers' waits rose after second 2, and in four of them again after second 12. The first also meets a cold network, so that proves no cause.

With 800,000 offers one took about 0.6 s of processor time, and at the peak one would be due every 18 s. We had expected the copying of shared pages to cost as much again. The ledger's samples did not show it.

The encoder copied each row, with its text, and waited for each page. It now reads rows where they lie, and half a page ahead. The bytes are the same.

| The encoding thread's samples over those of its hashing, side by side | Before | After |
|---|---|---|
| The quote's group | 13.7 | 11.5 |
| The base's | 10.6 | 9.0 |

That is one pair of runs. Most of what is left writes random words as varints.
