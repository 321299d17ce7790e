# Python gives a sweep's leg in another market

**Found by** an independent tester of format 4.

**How it shows.** With the clocks of a sweep's home three minutes ahead, `fetch_order(id, "GOLD/EUR")` gave the BTC/EUR leg, with no error. Writing the test showed that it did so
with right clocks too, for any sweep that had failed.

**Cause.** It searched another group's history only back to a time of the home's, and fell back on the first leg when it found nothing.

**Fix.** No time bounds that search. If the home says that the sweep filled, the leg's payer has it, so the search goes on until it is found. If it did not fill, the leg is
made from the signed request, with no search. There is no fallback.

**Tests.** Two in `clients/python/tests/test_finding.py`.
