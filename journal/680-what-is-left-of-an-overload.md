# What is left of an overload

## Problem

On 40 small machines, takers were refused when members paused, restarted or stalled. Nobody knew whether that was a fault or a lack of cores.

## Faults on slow processors

The simulator ran six groups at three sites, with 100 takers a second until 12 s after each fault. A cell has the takers that got no fill, of 1,400 to 2,000. Speeds are in kB a second of input for each peer.

| | No limit | 1,000 | 600 | 400 | 330 | 290 |
|---|---|---|---|---|---|---|
| No fault | 0 | 0 | 0 | 0 | 0 | 0 |
| Its median wait, ms | 299 | 310 | 340 | 562 | 891 | 1,210 |
| One member pauses for 6 s | 0 | 0 | 0 | 0 | 0 | 779 |
| One of each group does | 0 | 0 | 0 | 0 | 90 | 361 |
| One restarts after 6 s | 0 | 0 | 0 | 0 | 0 | 888 |
| The busiest group stalls for 1.5 s | 0 | 0 | 6 | 94 | 593 | 852 |
| Two groups are cut apart for 1.3 s | 0 | 0 | 0 | 0 | 0 | 13 |

The last two columns were run after groups had stopped guessing their commits, and the others before.

So with processors to spare, none of these faults costs a fill. Close to capacity they do, and **the loss goes on for as long as the load does**. That much is a fault. Nine in ten of those takers were let in and then failed in the ledger, so brokers shed too little.
The suspect is the brokers' allowance for a slow spell, which lets answers be 1 s late for 30 s, where a fill has only 2 s. The windows' floors also weigh more here than on real peers, which are far faster.
It is open, and `drill/strain.rs` has an expected failure for each fault. No real peers were run for this, since the machine was shared.

## Tried, and not kept

These are the simulated surges. A cell has cancels' p99 in ms at 860 to 940 actions a second, and the takers filled at 2,960 to 3,040.

| | Cancels | Takers |
|---|---|---|
| Before these trials | 915 to 1,230 | 425 to 496 |
| No allowance for chance once a line is 300 ms long | 905 to 1,198 | 395 to 469 |
| A line stretches its window by 10%, and not 15% | 893 to 1,220 | 432 to 445 |
| The usual rate is learnt only at half of the allowed wait | 856 to 1,202 | 399 to 477 |
| The line's wait comes off the slow spell | 881 to 1,097 | 415 to 529 |
| The same, four times as fast | 867 to 1,176 | 399 to 454 |
| As it is, with [a client that keeps to a moving line](bugs/sim-sound-group-looks-crowded.md) | 913 to 1,127 | 391 to 547 |

No row stands out from the spread. The last but one passes both surge tests at their own rates, but only by chance, and was not kept for that. It could also feed itself in a failover: a line narrows the window, which lengthens the line.

## The limit of 70%

At three times its best rate a network should fill 70% of its best, which is about 640 takers. Five neighbouring rates give 60 to 85%, and 68% in the mean. Fills come in clumps of up to 230, so one clump at the edge of the 4 s decides a run.
The mean is low because cancels are never refused. At that rate they take over two fifths of all that the groups do. The test's own run gives 62%, and is still an expected failure, now with a floor under it.
