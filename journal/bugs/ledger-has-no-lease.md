# A group that had missed two handovers took streams from retired keys

**Found by** reasoning about the clients' lease (entry 251).

**How it showed.** Group X is cut off from most groups while G gives two seats new keys. G's two retired keys and a liar reach X, and sign stream messages.
X's ledger applied them, so its traders' offers could be filled against nothing. On real peers a buyer paid EUR 60,000 for an offer that the true group had cancelled. Now it pays nothing.

**Cause.** A ledger judged headers by its pins, however old they were.

**Fix and cost.** T8, and entry 253.

**Test.** `market` `a_group_that_may_have_missed_two_handovers_takes_no_stream_until_half_of_the_others_agree` and `a_group_that_knows_of_more_handovers_confirms_nothing_until_they_are_pinned`,
and `peer` `on_the_small_side_fills_stop_opening_before_a_ledgers_lease_ends_and_go_on_after_the_healing`.
