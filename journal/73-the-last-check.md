# The last check

## The problem

[The check at 77489be](72-priority-rivals-and-restarts.md#the-final-code) failed once, when group time leapt. After
[that fix](23-group-time.md) and the later ones, a model that had written neither the peers nor the checker made all three runs again
at d2efed9, with fresh seeds. It read only the requirements, the manual, entries 70 to 72 and the checker.

## What it found

**All 34 checks passed**, on 1,050,051 actions; [the results](141-runs-from-outside.md#the-last-release) have the counts. No run was repeated, and no check changed.

**The leap is gone.** With all clocks 3 minutes back for 25 s, group time fell about 12.5 s behind, and made that up within 15 s of the mending.
It did not follow a step of a minute ahead. The outages ended at each mending. Neither step cost a fill, where the first had cost 24 calls before.
Run A's 410 refusals as `GroupUnreachable` all came in a power cut of all machines or the 2-2 split, or within 5 s after.

**The list of promises overstated one.** It left out that group time still leaps if two members restart or lie before a gap is made up. G5 said so.
No run combines a step of all clocks with those faults.

## A slow peak

Run B's takers waited 122 to 144 ms at the median before any fault, against 47 to 62 ms at 77489be on other machines. 298 of 20 million actions
were refused for overload, against none. The peers took 408 to 425 µs of CPU an action, only about a tenth more than in [113](113-figures-of-the-first-release.md), so slow
processors were no clear answer, and I suspected the last fixes.

So `ce6e36a` and d2efed9 ran in turns on two fresh sets of 40 machines: 35 s at peak, with the checker's clients beside it and no fault.
Those clients' records were not checked. The taker's p50 / p99 in milliseconds:

| Set, seed | ce6e36a | d2efed9 |
|---|---|---|
| First, 9731 | 126 / 511 | 103 / 341 |
| First, 9732 | 109 / 750 | 109 / 296 |
| Second, 9731 | 111 / 350 | 105 / 354 |
| Second, 9732 | 102 / 284 | 104 / 353 |

Both are slow, so the changes between them are not the cause. My guess is the machines or their network. The checker's own load was there at
77489be too, but no run without it was made on these machines. Run B's figures stand as measured.
