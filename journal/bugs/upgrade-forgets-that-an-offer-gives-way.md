# An import forgot that an offer gave way to its owner's order

**Found by** checking the import against all that format 5 had added. No release met it.

**How it would show.** A fill crossed the upgrade, and had met its taker's own offer. That offer came back into the depth, and closed without the market's delay when the fill settled (J7).

**Cause.** Format 4 reserved such an offer, which rows state. Format 5 marks it, which they do not.

**Fix.** The import marks each own offer of a hold that the hold has not reserved.

**Test.** `an_offer_still_gives_way_to_its_owners_order_that_crosses_the_upgrade`.
