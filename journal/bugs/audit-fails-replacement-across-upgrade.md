# A replacement that spanned the upgrade from format 1 failed the audit for good

**Found by** independent tests of the operator's tools (`ops-upgrade-refuses-replacement`) and of the ledger (`panel-audit-fails-replacement-across-upgrade`).

**How it showed.** Under format 1 an ioc or fok replaced an offer, and its fill was open when the peers stopped. After the upgrade it was refused, and `audit` said "is refused, but has closed the order that it replaces".

**Cause.** Under rules 1 such an order could be refused, and the ledger kept no note of the replacement. The audit judged it by the rules at its refusal.

**Fix.** The audit judges it by the rules under which it was escrowed.

**Cost.** The order is still answered as refused with its old offer gone, as format 1 would have answered it. Only orders that are in flight at that one upgrade are affected.

**Test.** `market` `audited::an_order_that_replaced_another_under_the_first_rules_fails_after_the_upgrade`. `known_issue_a_replacement_from_the_first_rules_is_refused_with_its_old_offer_gone` is expected to fail.

**Not chosen.** Completing such an order instead. A checkpoint of format 1 does not say which takers replaced something, and members that replay from different checkpoints must agree. Completing every converted taker would report each aborted ioc as unfilled, which is KB3.
