# A valve

**A later form is now in the program,** and its patch is gone. This entry is of the first forms. The valve ended the collapse on 40 machines, but its first form refused orders at a peak that the program carries, and its last form has not run there.

## The problem

Brokers' windows guess at load from how long answers take. So that a failover refuses nobody, they allow 2.35 s between sites. That is longer than a fill's deadline, and longer than a member waits before it refuses signed orders: one run that tipped turned away 34,054 actions, and only 8,488 of them unsigned. Nor do windows hold takers that come through many quiet groups, or tell takers from quotes.

## The design

- **Lanes.** A block takes streams first, then cancels, then seals, then plain orders. What fits keeps its order of arrival, and seals keep theirs always.
- **The valve** is in each member. It watches how much later than calm its blocks are ordered, and its partners reply. Each kind passes at its recent rate, times a factor that falls with that lateness. Quotes give way first, and only in a group whose members also queue for a processor, which a slow disk does not cause. Cancels ignore partners. If the load halves and the lateness stays, that is the new calm. It replaces the halving of blocks.
- **Marks.** The valve holds nothing for over 0.6 s, or 1.2 s for a seal. Once its queue is 300 ms long, it still takes each input, but tells the broker `Held`. One route's word only sends inputs another way. A second's narrows the window, so the rest wait unsigned.
- **The window** is what was answered in 1.6 s, with a burst while answers are prompt. The calm and allowed waits, the slow spell, the allowances for chance, fences and distance, and the line's share are gone.
- **Takers have their own window,** and ask for it with `WantRoomToTake`.

## On 40 machines

This was the first form with marks. Each cell is one run, with a taker's p50 / p99 in ms. The hosts' noise rose from run to run.

| | `84e64642` | With the valve |
|---|---|---|
| 40,000 a second | 724 / 1,206, none refused | 820 / 2,056, with 364 takers and 12,300 actions refused |
| The same, with two busy loops on a hub's host for 12 s | 1,206 / 6,332, and 11,600 takers refused or failed | 739 / 2,126, with 868 refused and none failed |
| 60,000 a second | Not run | 1,009 / 4,227, with 20% of takers refused and the hub's hosts partly idle |

At the calm peak a reply takes 455 ms, and 776 at the p99. That form gave way at 714, in every group, and for takers as for quotes. The simulator had not shown it, since its calm replies vary by a tenth. A mark also closed a window within a round trip, and by our reckoning a maker's took 7 s to grow back.
Those runs also [barred orders that have a client id](bugs/named-order-waits-out-its-refusal.md). That had been tried and undone before, which we found only later. The patch leaves it out, so such an order still waits 15 s if it is refused once signed.

## In the simulator

[The hub](1250-room-for-streams.md#its-gain) has three times its load for 5 s, with about 4,700 takers, and blocks of the usual size. One run each. The last two rows are of the patch's own test, whose load is drawn apart.

| | Filled | Let in, and failed | Their p99, s | 3 to 6 s after |
|---|---|---|---|---|
| As it is | 2,476 | 1,685 | 7.9 | 204 refused, p99 2.4 s |
| Lanes and tighter windows, with no valve | 2,427 | 2,031 | 4.9 | 625 refused or failed |
| A valve, with the old windows | 2,848 | 1,091 | 7.6 | 85 refused |
| A valve that hands inputs back, and a rate at brokers | 3,830 | 0 | 4.0 | None, 0.5 s |
| Marks, with the valve holding nothing | 3,376 | 819 | 3.7 | None, 0.7 s |
| Marks, about as on the 40 machines | 3,879 | 0 | 3.9 | None, 0.7 s |
| Takers give way only at replies of 1.1 s, and a mark halves a window | 3,185 | 799 | 3.8 | None, 0.8 s |
| **The patch:** at 1.0 s, and marks come at once from then on | 3,864 | 0 | 4.4 | None, 0.7 s |

Three neighbouring settings failed 55 to 93, so that 0 is partly luck. Between a real calm peak's replies and a fill's deadline there is little room for a threshold.
Cancels' p99 in the surge was about 3 s, against 5.8, which misses the aim of 1.5.

In one room, `surge`'s 3,000 a second gave cancels a p99 of 1.0 to 1.5 s, against 2.8 to 2.9. But at 1,000 a second the network did 2,376 actions, against 2,808.

## What failed

- **Handing inputs back** needs no new message, and was as good between sites. [Its brokers](trials/valve-that-hands-back.patch) had a rate and no window. In one room, a surge from 100 to 3,000 a second was signed before any refusal came. A bar costs as much as a quote, so the bars were a second overload: 1,121 to 1,962 actions done, against 3,200. A window in place of the rate gave 1,800 to 2,600.
- **Widening a window by the time since the last mark.** A closed window sends nothing, so it gets no marks, and it opened into the backlog. Only answers to later inputs may count.
- **Calling an empty window prompt.** After a slow answer it let in a burst of half as much again.
- **Giving the whole window back** after 1.5 s with no mark. Waits were still long 2 s after a surge.
- **Holding quotes at the member.** Their cancels pass them, and the hub pays for both. One that is held unsigned costs nothing, and neither does its cancel.

## What stands in the way

- The calm peak on real machines, with the patch's thresholds.
- Three tests failed with it, and were not traced: `at_uneven_distances…` (258 ms against 240, also with the valve open, and not run on its base alone), `a_session_that_signs_without_asking…` (34,500 of 39,900), and `a_member_says_that_it_is_overloaded…`. The tests of `surge` are at their limits, and were not run with the last constants.
- It reorders `a_hitch_or_a_slow_spell…`, since quotes may now wait after a hitch, and replaces the tests of halved blocks.
- `close_to_capacity_*` still fail. They lost 244 to 293 takers to a pause, restart or stall, against 386 to 624, and as many as before to a cut. Those processors are full with no fault: the median wait grows by about 100 ms each second. So no valve can make up for a stall there without refusing.
- A refusal takes 0.5 to 1.9 s, and 3 s or more for an order that was signed as a surge began.
- A partner that is slow on purpose, and most of a group's traffic, could keep that group's valve closed. That was not tried.
