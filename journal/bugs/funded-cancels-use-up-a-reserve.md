# A key with funds uses up a short group's reserve

**Fixed,** for requests that are sent to that group. Reads and other groups' messages [still write to it](../1961-what-no-rule-can-keep.md#a-reserve).

**Found by** reading, while [a stranger's cancels](strangers-cancels-fill-the-disks.md) were being fixed. `ledger9-funded-cancels-stop-a-group` shows it on real peers.

**How it showed.** One key with funds sent cancels of orders that did not exist. After 1,517 requests three members had filled their disks and stopped, and nobody could cancel.

**Cause.** In a grave shortage a member admitted every protective request of an owner with funds. One atom is funds.

**Fix.** Once three quarters of a reserve are gone, a member admits only what has something to take back, and each such thing pays for four actions (K6). In the same scene no member stopped, 1,611 of 2,874 requests were refused, and the cancel of an ask was served.

**What it costs.** In that last quarter a switch cannot be renewed, so it fires. A cancel of an order that has already ended is told `disk_full`, after the first few. So is a large batch of cancels of which few find anything; each of those is served if it is sent alone.

**Test.** `the_last_quarter_of_a_reserve_is_spent_only_on_what_finds_something_to_take_back`, which replaces the expected failure.
