# The first seconds of a lie

## The problem

One lying member of the busiest group should cost takers at most 1.5 times their p99. [Entry 353](353-the-rounds-after-a-fault-again.md) left two lies above that, and one was not traced. **The aim is still missed, and nothing here was kept.**

I ran 15 lies in the same drill, on one seed. Eleven met the aim in both layouts. These are the other four: a taker's p99 in simulated ms, over the lie's first 6 s and four seeds.

| The liar | One room | Three sites | Who waits |
|---|---|---|---|
| None | 78 | 422 | |
| Drops seals | 164 | 1,518 | Takers of every broker that uses its route, for 2 s and more. One waited 4,561 ms. |
| Voids its own blocks | 128 | 869 | Only takers whose broker is the liar itself: all 49 slow ones in three seeds. The group has gone round it. |
| Shows its blocks to one member only | 87 | 655 | Those under way in the first half second |
| The same, and then signs twice | 77 | 694 | The same |

Two more lies cancel the drill's own offers, so it cannot time them.

## Tried

| Against dropped seals | One room | Three sites | Verdict |
|---|---|---|---|
| Leave a route after one late opening, not two (A) | 167 | 1,249 | All is calm after 4 s. But any stall of a hub would send its brokers on a detour for a minute. |
| Forget a late opening only after two timely ones on that route (D) | 164 | 1,486 | No clear gain |
| After one late opening, send seals by a second route too (H) | 188 | 1,515 | Worse. The copy is opened in time, which clears the liar. |
| Both of the last two (DH) | 169 | 1,500 | The same |
| Always send each seal by two routes (C) | 76 | 420 | It meets the aim. But a sound hub would check and order every seal twice, which this drill does not charge for. |

No rule that reacts can meet the aim in this window. Over 1% of its takers are sent before any broker has seen an opening come late, and those wait for their client's second copy.
A broker could send again sooner if it heard of each opening at once. That news now rides on the next frame, and would cost frames of its own.

Against hidden blocks, a member asked for a missing ancestor after a quarter of its usual wait (G). Between sites the last two rows went to 601 and 688.
The cost is more fetches just when a loaded group is late, which the drill cannot show. So it was left out.
