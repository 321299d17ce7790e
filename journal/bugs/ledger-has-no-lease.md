# A group that had missed two handovers took streams from retired keys

**Found by** reasoning about the clients' lease (entry 251).

**How it showed.** Group X is cut off from most groups while G gives two seats new keys. G's two retired keys and a liar reach X, and sign stream messages.
X's ledger applied them, so its traders' offers could be filled against nothing. On real peers a buyer paid EUR 60,000 for an offer that the true group had cancelled. Now it pays nothing.

**Cause.** A ledger judged headers by its pins, however old they were.

**Fix and cost.** T8, and entry 253.

**Test.** `market` `a_group_that_may_have_missed_two_handovers_takes_no_stream_until_half_of_the_others_agree` and `a_group_that_knows_of_more_handovers_confirms_nothing_until_they_are_pinned`,
and `peer` `on_the_small_side_fills_stop_opening_before_a_ledgers_lease_ends_and_go_on_after_the_healing`.

**After an upgrade** the ledger began a lease unasked, since rows do not say how old its pins are. It now starts with none, as after a long stop, and asks at its first commit. Groups of format 5 answer too.
That costs a round trip, and a group that upgrades on the small side of a partition trades only once that heals. The test is `a_ledger_that_is_made_from_rows_takes_no_stream_until_half_of_the_others_agree`.

**A new group's first lease** was unasked too, so forged messages could take its streams' numbers. It now starts with none as well.
In a network of four groups or more, a new group therefore opens no fill until over half of the groups run. Its clients needed those already.
The test is `a_new_group_takes_no_stream_until_half_of_the_others_agree`.
