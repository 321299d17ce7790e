# Strangers flush a retention by reads, waits and switches

**Fixed,** while the disk has room. What strangers leave may take half of its spare space, and counts beyond that.

**Found by** a tester, with `ledger9-strangers-reads-flush-a-retention`, `ledger9-unfunded-orders-that-wait-flush-a-retention` and `ledger9-strangers-switch-flushes-a-retention`.

**How it showed.** Each pushed a trade out of a retention of 4 MB within minutes, with no fault. The switch also barred others' grants for about ten hours.

**Cause.** The retention counted all that was not about to be dropped, and the allowance only a list of settings.

- A read makes a commit, of which about 400 bytes last.
- While a fill may pay anyone, an order with no funds waits. A request that is not answered in its own commit lasts.
- A switch's firing sends a word to each newcomer, so its request lasts, with all the orders that ride in it. A renewal was never refused.

**Fix.** A retention counts no unpaid bytes, and every lasting request with no funds is charged. Once half of the allowance is spent, such an owner waits only for a fill that names it. Once all is, a switch that newcomers may be told of can be renewed or cleared, with no orders beside it, and not armed afresh. The debt ends an hour after a flood at most. [1820](../1820-what-a-flood-may-cost.md) has the reasons and the costs.

**Test.** `commits_of_reads_push_nothing_out_of_a_retention_while_the_disk_can_spare_them`, `orders_with_no_funds_that_wait_use_half_the_allowance_and_none_of_a_retention` and `a_switch_with_no_funds_that_newcomers_are_told_of_keeps_to_the_allowance_of_history`.
