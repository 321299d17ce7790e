# A cancel-all waited two exchanges for each ioc in line

**How it showed.** With ten large iocs in one line and trips of 5 ms, a cancel-all took 170 ms. Other traders' claims waited as long.

**Cause.** The maker group kept a place for each ioc's next claim, and asked its home before it gave that up (C11).

**Fix.** The home says at once that a stopped or cancelled ioc will claim no more. The claim that is in line still has its turn: [242](../242-limits-of-priority.md) says why.

**Test.** `market` `allowance::long_iocs_fill_in_order_in_few_fills_and_end_with_a_cancel_all` has its bound of 30 ms again. See also `overtaking::an_ioc_that_is_cancelled_in_line_has_its_turn_and_holds_up_nobody_after_that`.
