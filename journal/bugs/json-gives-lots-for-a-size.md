# A size in JSON could be "200 lots"

**Fixed.**

**Found by** an independent test of the clients.

**How it showed.** `cancel --json` of an order whose receipt was pruned gave `"filled": "200 lots"` for 0.2 BTC.

**Cause.** The text for a size in an unknown market went into the JSON too.

**Fix.** The field is null, and `filled_lots` or its like has the number. A reduction takes the market from what it signed.

**Test.** `a_key_that_may_no_longer_read_is_told_neither_a_refusal_nor_lots_for_a_size`.
