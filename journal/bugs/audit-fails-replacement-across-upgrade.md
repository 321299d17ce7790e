# A replacement that spanned the upgrade from format 1 failed the audit for good

**Partly fixed.**

**Found by** independent tests of the operator's tools (`ops-upgrade-refuses-replacement`) and of the ledger (`panel-audit-fails-replacement-across-upgrade`).

**How it showed.** Under format 1 an ioc or fok replaced an offer, and its fill was open when the peers stopped. After the upgrade it was refused, and `audit` said "is refused, but has closed the order that it replaces".

**Cause.** Under rules 1 such an order could be refused, and the ledger kept no note of the replacement. The audit judged it by the rules at its refusal.

**Fix.** The audit judges it by the rules under which it was escrowed. Under `Rule::OwnOffersAside` an ioc from rules 1 is not refused at all, since a refusal says that nothing changed and the ledger does not know that. It completes with what it filled.

**Cost.** Such an ioc does not say that its fill was aborted, even if it replaced nothing. Only orders that are in flight at that one upgrade are affected.

**Test.** `market` `audited::an_order_that_replaced_another_under_the_first_rules_fails_after_the_upgrade` and `an_ioc_from_the_first_rules_is_not_refused_with_its_old_offer_gone`.

**Still open, and nothing has been tried.** A fok is still refused with its old offer gone, as format 1 would have answered it. It did not fill, and every client rejects a fok that completes with less than its size, so a refusal is its only answer.
The old offer cannot come back either: its `Closed` record is certified, and nothing fills after one. `known_issue_a_fok_from_the_first_rules_is_refused_with_its_old_offer_gone` is expected to fail.
That test is in `e491091`, since only `harbourline-format-4`, which is built from that commit, still has the code. `scripts/check-previous` runs it.
