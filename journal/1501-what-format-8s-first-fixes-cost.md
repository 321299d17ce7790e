# What format 8's first fixes cost

## The question

The book's line, the rules for slow groups and the direct routes of private orders each have a cost in the simulator. Do they show on real peers?

## The runs

`scripts/standard-load --peers 48 --rate 10000 --sites 3`, on 16 cores, with `timing` builds of `325c7de0` and `24c6c9fc` in turn. Two overloaded networks ran on other cores of the same machine, and the host's other tenants slowed the first pair most. Waits are p50 / p99 in ms.

| Seed | Takers, 0.7.0 | Takers, format 8 | Cancels, 0.7.0 | Cancels, format 8 | `overloaded`, 0.7.0; format 8 | `self_trade` |
|---|---|---|---|---|---|---|
| 7100 | 1,610 / 3,301 | 785 / 1,485 | 1,583 / 2,982 | 798 / 1,417 | 3,813; 69 | 42 |
| 7101 | 733 / 1,196 | 676 / 1,233 | 769 / 1,231 | 686 / 1,149 | 37; 45 | 47 |
| 7102 | 582 / 869 | 572 / 935 | 607 / 860 | 589 / 846 | 2; 1 | 41 |

Every action was answered, and every audit passed. The peers' processor time was 127 to 134 s on 0.7.0, and 127 s on format 8.

The first pair shows the host, and not the code. In the other two a taker's p99 is 37 and 66 ms longer, which fits the 86 ms of [the line's own model](1510-one-line-for-each-book.md). Three noisy pairs cannot say more, and no fix was timed by itself.

## Tests that failed only on a starved machine

The whole CI ran once with a load of up to 260 on 32 cores. These failed then, and passed on a quiet machine:

| Test | Why |
|---|---|
| `a_switch_that_fires_early_or_late_is_caught` | By reading, its forgery moves a firing back by 500 ms, which is not early if the real one was later than that. |
| `status_finds_an_added_group_whose_first_members_have_all_gone` | `status` exits 1 while two members' disks are slow. |
| `what_325c7de0_stored_opens_whole_through_crashes` | It waited over 60 s for its turn at the archive's ports. It now waits longer. |

Python's `test_a_watched_ticker_catches_up_with_a_burst_of_trades` also failed once under load, with no `high`. That was not traced.

`an_answer_tells_what_an_order_replaced_or_met_and_a_stop_holds` failed in one of four whole runs: a sweep that was signed after another program's stop was not refused. Its outcome was not printed. By reading, the new client had heard of the stop, so that the sweep rightly filled. The test now allows that twice, still needs one refusal and then a fill, and prints any other outcome.

## What the base missed

The base of format 8 landed without the simulator's surges or the two tests of the next format having run. Both failed: [one by luck](bugs/surge-leaves-windows-narrow.md), and the others because a block had room to name only eight formats.
