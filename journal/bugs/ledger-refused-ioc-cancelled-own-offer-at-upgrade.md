# An ioc in flight at the upgrade was refused, though it had cancelled an own offer

**Found by** an independent test of the fixes to the ledger (`ledger-refused-ioc-cancelled-own-offer-at-upgrade`).

**How it showed.** Under format 3 an ioc passed its owner's ask, which closed at once. The peers were stopped before the home had the grant, and the fill aborted after the upgrade. The ioc was refused as `fill_aborted`, and only history showed the ask's end.

**Cause.** Under rules 4 such an offer is [only set aside](record-kb3-aborted-ioc-unfilled.md). The maker group's note was the same under both rules, and the home read it by its own.

**Fix.** Part of `Rule::OwnOffersAside`. A note of offers that are only set aside says that it counts on the fill to settle, by the field that already meant that. The home goes by the note, and no longer guesses from its own rules and the number of offers.

**Cost.** None known.

**Test.** `market` `audited::an_ioc_that_is_aborted_across_the_upgrade_names_its_owners_offer_just_if_that_is_gone`, with either group upgraded first.
