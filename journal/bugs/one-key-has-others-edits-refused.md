# One key could have others' crossing edits refused

**Found by** an independent test of the fix for [jams](crossing-replacements-jam-a-market.md), which caused it.

**How it showed.** Between sites, a key replaced one-lot offers on both sides with iocs that found nothing, 20 times a second. Another trader's crossing edits were refused as `contended`.

**Cause.** A place did not say what its order accepts, so each held up the ends behind the other side's. Any old place then had all new ones refused.

**Fix.** Places have prices, and a backlog first refuses those who hold places. [602](../602-places-have-prices.md) has the cost.

**Tests.** In `market`: `jams::one_keys_replacements_have_no_others_refused`.

**Left.** Two or more keys whose replacements do trade, or one such key while another trader has a place. Expected to fail: `known_issue_several_keys_whose_replacements_trade_have_anothers_refused`.

**Tried.** [762](../762-waits-that-were-tried.md) has a place for every owner.

**In format 7** ([1000](../1000-one-matching.md)) it is fixed, since there are no places to run out of. Test in `market`: `jams::nor_have_those_of_several_keys_that_trade`.
