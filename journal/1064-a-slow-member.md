# A slow member

**Not in the product.** [1063](1063-previews.md) has the patch, and says why. [1270](1270-the-spare-stands-in.md) has the rule that is.

**Problem.** On 40 machines at the peak, waits doubled for seconds at a time. In each such run one of the hub's members took 81 to 132 ms for a commit and its mates 49 to 96, while the spare took 33 to 50. The mates waited for it, since the allowance for a late block grows with commits. A member that does lose its slot stays on its routes, and inputs then wait there for seconds.

**Choice.** Two rules (G9), from an earlier trial.

- *Standing aside.* A member with no slot whose inputs wait too long says that it is not ready, as one with a slow disk already did. The trial asked only whether it missed rounds. One behind a bad link misses none, so four late blocks in a row count too. Mates also allow no lateness to the one member that reports a sluggish disk.
- *The last signer.* Three members keep in step however slow one is, so a slow ledger shows only in who signs last. The trial took a slot after four such commits, and this after six.

If all three ledgers are at their limit, one of them can lose its slot by chance. A first draft of the test showed that, with commits of 44 ms and rounds of 41.

A liar can give up only its own slot this way, and one complaint takes none.

## Figures

15 hosts of two cores on one machine, with 88 peers at three sites. Two busy loops share the host of one of the hub's members. One build ran the arms in turn. A taker's p50 / p99 in ms, with the actions refused for overload:

| | Slow host, 26,000 a second | No slow host, 34,000 |
|---|---|---|
| Neither | 1,165 / 15,319 (14,852); 890 / 5,947 (9,910); 1,229 / 3,686 (8,315) | 1,108 / 1,905; 1,012 / 1,663; 898 / 1,913 |
| Standing aside | 987 / 2,785 (1,168); 1,023 / 2,847 (803); 1,037 / 3,178 (3,177) | |
| Both | 907 / 2,396 (1,103); 902 / 2,376 (818); 846 / 2,212 (377) | 823 / 1,436; 1,007 / 2,038; 1,053 / 2,179 |

On the 40 machines at the peak, with a hub host that lost up to 0.9 of a core, the network tipped into overload with both rules as it did without, in one run each.

Six of these and [1063](1063-previews.md)'s 18 runs failed their audit on the book's priority, in four with no switch on. Those are the book's own open bugs.

In the simulator, between sites and from 2 s into the fault, a taker's p99 is 427 ms with no fault:

| One hot member | Before | Standing aside |
|---|---|---|
| Paused | 506 | 506 |
| Syncs of 15, 30, 60 and 200 ms | 456, 518, 506, 502 | The same |
| Frames up to 30, 100 and 250 ms late | 678, 776, 1,140 | 678, 776, 671 |

That load is light, so the ordinary complaints already found the slow disk. The rule for a sluggish disk was not timed by itself, and has no test.

## What is left

The aim was no refusal, and a p99 within 1.25 times the calm one. It is missed. The spare takes the slot but no route, so the slow member's site sends to the other two, which then have half as much again to do. A member that is late by less than 200 ms stays on its routes, since a detour costs 80. Making the spare a route is the next step.
