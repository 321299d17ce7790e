# Each claim searched all ties, kept places and arriving replacements

**Found by** the test of every pair of piles ([520](../520-piles.md)).

**How it showed.** In the ledger alone, one commit took 11 million steps for 2,048 sweeps and as many iocs, and 10 million for iocs behind kept places. 4,000 claims that got nothing, beside as many replacements that were taking, took 16 million. It was not shown on real peers.

**Cause.** A market's best tie, an order's place in a line, and the offers that a claim must not pass (M7) were each found by a scan, for every claim.

**Fix.** Ties are indexed by offer, and places by order. Looks at arriving replacements are charged to the commit (B2). An index by price would not bound those, since a claim passes its owner's at any price.

**Cost.** In a market with over 16 such replacements, claims may wait in line for later commits.

**Test.** In `market`: `piles::claims_do_not_each_visit_a_pile_of_ties_places_or_arriving_replacements`.
