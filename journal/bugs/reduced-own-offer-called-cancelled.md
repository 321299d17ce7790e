# A reduced offer that others took whole was called cancelled

**Found by** the outside checker, in CI and then in 2 of 8 more runs.

**How it showed.** An offer gave way to its owner's order, and others took all of it before it closed. The order's answer listed it under `own_offers_cancelled`.

**Cause.** The Rust client, and so HTTP and the command line, took any offer that had traded less than its receipt's size for closed. A reduction makes that false. The checker made the same mistake, and said that the offer had never ended.

**Fix.** Such an offer counts as cancelled only on its `Closed` record, and as taken on a `Reduced` record for just what it traded. With neither, it stays under `own_offers_ending`.

**Test.** `test_own_offers.py`, with a first offer that was reduced.
