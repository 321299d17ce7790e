# A sale that meets a stalled group's lapsed bid comes out short

**Partly fixed.** It is [a limit of the design](../1700-a-switch-is-ahead-of-later-orders.md#bids).

**How it shows.** A bid's group stalls over the time of its owner's switch. A later sale picks that bid. It does not trade with it, but comes out short, or is refused, and is told `contended`.

**Cause.** The book had no warning, or the sale has waited 2 s for the word in vain.

**Fix.** The warning goes 3.5 s ahead, and not 1 s. A sale now gets the next bid after a stall that began up to that long before the time.

**What is left.** A stall that began earlier. Any lead has a stall that is longer, short of telling each book of every renewal. And the sale could still only wait for the sender, or be refused: the switch may have been renewed just before the stall. So the fault costs a refusal either way.

**Tests.** `a_sale_gets_the_next_bid_though_the_first_ones_group_has_stalled_over_its_switch`, and `known_issue_so_it_does_if_the_stall_began_before_any_warning`, in `market`.
