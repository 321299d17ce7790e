# Failures on a busy machine

**Partly fixed.** The third and the fourth are [traced and fixed](../1960-the-checks-that-were-put-back.md#tests-that-fail-now-and-then), and the second is not traced. Each came while other builds and tests shared the cores.

| What | Since |
|---|---|
| Two members were short of space, and a new retention freed enough. Their group still refused orders 30 s later. | It showed in 2 runs of 14, and in none of 4 on format 5. It has no test. |
| Python's `test_a_watch_tells_the_ends_of_old_orders_that_its_first_read_missed` timed out. | It passed 19 times, most of them on starved cores. |
| In `a_pass_goes_by_the_networks_time_or_says_that_it_does_not`, the command printed nothing. | 1,200 more such commands worked. The test now shows the exit status and the error. |
| The store's test that a file is packed to under half failed once. | The packer runs at idle priority, and may have outlasted a stop's 5 s. |
| In `every_way_of_taking_back_reaches_its_group_with_no_lease`, commands succeeded that must fail while two of BTC's members are stopped. | It passed when run alone. It now [waits until they have stopped](../1842-tests-that-failed-under-load.md). |

The first has since been [explained](ops-retention-frees-no-space.md): a checkpoint had raised the reserve.

**The outside checker** has also failed on starved cores. The example in [its manual](../../docs/checker.md) broke five promises of time in two runs of two, on two saturated cores. Groups were silent for 28 to 63 s, and once a wiped peer was not ready after 60 s. No promise of money or answers broke. Other runs that failed so passed with fewer at once. Starvation is the likely cause, and was not proved.
