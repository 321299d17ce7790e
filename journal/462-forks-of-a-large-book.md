# Forks of a large book

## The problem

[Three million offers that expire together](bugs/stress-kb21-mass-expiry.md) aborted takers again. Our first guess, that withdrawing an offer had become dearer, was wrong. A member's profile showed the copy that [undoes a wrong guess](350-signing-with-the-vote-again.md).

- Every 2 s it cloned the trees of offers by expiry and by owner. That took 110 ms of the event loop, and dropping them about 80 more, whether or not anything expired.
- While a copy lived, a commit that withdrew 2 million offers copied all their pages.
- A slow commit makes members late, and so guesses wrong. The correction replays up to 2 s of commits. One member made a correction in the midst of the expiry.

## What we did

1. Both indexes are now `Sorted` maps, whose runs of 16 to 63 entries are shared until one is written to. A fork allocated 114 bytes for each offer, and now 40 at most.
2. While dead offers wait to be withdrawn, nobody guesses, and the copy is dropped. No record changes.

The script's runs, on eight cores of a shared machine, with the `timing` profile:

| Build | The machine's load | Takers that failed, of 230 | Longest wait, ms |
|---|---|---|---|
| Format 4 | Busy | 0 | 1,872 |
| Before | Busy | 0, 20 | 2,540, 3,465 |
| Both changes | Busy | 0 | 1,673 |
| Before | Light | 0, 0 | 1,239, 1,714 |
| The first alone | Light | 0, 0, 0 | 1,137, 1,391, 1,520 |
| Both changes | Light | 0 | 1,251 |

The runs are few, and the load varied. **They show no gain from the second change by itself.** It is kept because it rules out the replay, which only some runs meet. It costs those few commits their early signatures.

In the `load` example an action took 7.2 and 7.6 us before, and 5.6 and 7.2 after. In `storms`, expiring an offer took 453 and 530 ns before, and 472 and 712 after.
That example's cancel-all did not finish in 50 s, before or after, because it gave every request the same number, and a stop spares those. With that mended, a million offers closed in 978 commits of at most 57 ms, in a debug build.

On an idle machine the mass expiry failed 5 of 230 takers before the change, with a longest wait of 3,162 ms. After it none failed, and the longest was 1,432. Each ran once.

## Not done

- A fork still copies the flat indexes: two links and a hash cell for each offer. Sharing those would add a pointer to follow for every order.
- A large ledger could refuse to guess at all. That would cost the busiest groups' takers a hop on every commit.
