# An order that cites a future height outlives a stop

**Open.**

**Found by** reading [entry 230](../230-citations-in-place-of-clocks.md).

**How it shows.** A signer cites a height that its group has yet to reach. The request is held until then, and runs though its owner has cancelled all meanwhile. The libraries cite only certified heights.

**Why the present request has no fix.** Every field of it can be known in advance. So that request has the same bytes as one that was signed after the stop, which must run (O8).

**Not built.** A citation could carry the header's hash. That helps only if requests with none are refused, since a signer that invents a height would leave it out. That would shut out every released client, and the group would have to keep four minutes of hashes.

**Test.** Expected to fail: `known_issue_an_order_that_cites_a_future_height_outlives_a_stop`.
