# A broker with no seat does not serve the opening balances

**Open.**

**Found by** a reading of the manual, which says that it serves the whole API.

**How it shows.** With only the genesis file, it answers `/v1/opening` with `unavailable`. A custodian that has only its own asset's part likewise refuses another's.

**Cause.** That call reads `opening.bin` beside the genesis file.

**Status.** Open, and no fix was built. Peers have no message that fetches this file, and a broker knows no custodian's HTTP address. A new message must also keep to who may read the file (A5).
Nothing false is said. Put the file beside the broker's genesis file, or ask a custodian.

**Test.** `test_known_issue_it_serves_the_opening_balances`, which is expected to fail.
