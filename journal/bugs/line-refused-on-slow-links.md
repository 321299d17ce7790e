# A busy market on slow links sometimes refuses its line

**How it showed.** With round trips of 800 ms at the peak, one run in twelve refused 2.5% of its takers as `contended`, with no fault. No answer was wrong.

**Cause.** Claims near the front each waited for a match of their own, a round trip each, and those behind reached C10's deadline.
Two commoner causes are fixed: [orders that expire in line](line-held-by-orders-that-expire.md), and chains of arriving orders (`overtaking::a_chain_of_arriving_orders_gets_no_other_claim_refused`).
[242](../242-limits-of-priority.md) has the figures, and a design with no such waits.

**Fix.** A busy market lets no cross form ([345](../345-the-border.md)).

**Test.** `market` `overtaking::a_busy_market_on_slow_links_refuses_no_line`.
