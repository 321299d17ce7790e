# A short switch ends its offers as late as a cancel would

**Open.** It is [a limit of the design](../1700-a-switch-is-ahead-of-later-orders.md).

**How it shows.** A switch's time is moved to less than a round trip and the market's delay ahead. Its offers can then trade after that time, until a cancel would have run. A renewal that arrives so late that less than that is left of its time does the same.

**Why no fix exists.** Two promises meet. No order that is escrowed after the time may trade with the offers. And no maker may get out of an order's way by anything that it does within the fence and the delay before that order arrives (D10). A switch of no time is set at one moment, and due at the same. An order that is escrowed just after is owed its trade by the second promise, and barred by the first. The second protects others from the maker, so it wins.

**Tried.** Letting every stop carry its time fails `a_switch_of_no_time_is_no_quicker_than_a_cancel`. To refuse such settings, or to lengthen them, only renames the wait, and to refuse a late renewal would end quotes that were renewed in time.

**Test.** `known_issue_a_short_switch_is_ahead_of_all_that_is_escrowed_after_its_time`, in `market`.
