# What fed the jam after a surge

**Problem.** [A market stayed contended](bugs/market-stays-contended-after-a-surge.md), and [560](560-refusing-what-feeds-a-jam.md) only refused what deepened the cross. A trace of each commit's line, cross and matches in `jams.rs` showed three limits at work.

- A group remembered only 1,024 rests that a gtc might have missed (M9). Past that the two groups disagreed on who rests, so lines waited for crosses that were not there. The burst after each wait then did it again. Rests are now kept in batches, with the greatest weight for each price, so the work for a gtc is bounded as before.
- A stream kept 8 MiB that came out of order. A busy one lost more, and took 5 s to repair.
- A cross cleared at 1,024 trades a round trip. Now seven matches go at a time, each with three quarters of the offers that the last full one used. The serving group refuses those behind one that overflows, so none passes what that gives back.

On links of 350 ms, of 13,353 takers from 10 s after the surge. Each is one seed.

| | Failed |
|---|---|
| Before | 2,732 |
| Orders ask past 4,096 open claims too (a wrong guess, and undone) | 2,732 |
| Seven matches at a time | 5,669, in a second jam |
| And all rests remembered | 380 |
| And a full repair after the first probe | 0 |
| **Or 32 MiB out of order** | 0 |

The buffer was chosen since it sends no more copies to a group that is overloaded.

**Cost.** Up to 24 MiB more for a stream with a gap. In a cross of over 1,024 trades, the order of escrow counts only within each smaller match.
