# A later order can go before a claim that waits

**Open.** It needs no fault. No limit is broken, but the claim that waits gets a worse price or less. [242](../242-limits-of-priority.md) has what was considered.

| What goes first | Cause | Test in `market` `overtaking` |
|---|---|---|
| An order that came to rest across the book unawares | A match never waits, since the claim may be waiting for it. | `known_issue_a_match_goes_before_a_claim_that_waits` |
| A sweep that several groups grant, in a sheltered market | It holds offers elsewhere, so it may not wait. If it died, rival sweeps would starve. | `known_issue_a_sweep_of_several_groups_goes_before_a_claim_that_waits_for_ties` |
| A claim in another market of a sweep that waits | A sweep stands in one line, so that lines never wait in a ring. | `known_issue_a_claim_goes_before_a_sweep_that_waits_in_another_line` |

**Fixed.** A sweep that had waited in one line passed older orders in its other markets' lines. It now moves to each in turn (`a_sweep_that_has_waited_in_one_line_passes_no_older_order_in_another`).
