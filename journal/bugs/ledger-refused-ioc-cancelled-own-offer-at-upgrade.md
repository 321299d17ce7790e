# An ioc in flight at the upgrade is refused, though it cancelled an own offer

**It is open.**

**Found by** an independent test of the fixes to the ledger (`ledger-refused-ioc-cancelled-own-offer-at-upgrade`).

**How it shows.** Under format 3 an ioc passes its owner's ask, which closes at once. The peers are stopped before the home has the grant, and the fill aborts after the upgrade. The ioc is refused as `fill_aborted`, and only history shows the ask's end.

**Cause.** Under rules 4 such an offer is [only set aside](record-kb3-aborted-ioc-unfilled.md), and the home reads the maker group's note by its own rules.

**Why it stays.** The note is the same under both rules, and an Open from before the upgrade may be granted after it. To believe such notes would name offers as cancelled that are still open. Only orders in flight at this one upgrade are affected. A fix is possible, and was not tried: rules 4 could mark their notes, and the home keep that mark with the fill.

**Test.** `market` `audited::known_issue_an_ioc_from_rules_3_is_refused_with_its_owners_offer_gone`, which is expected to fail.
