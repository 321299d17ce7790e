# Two keys made a small cross take a round trip for each order

**How it showed.** A cross of 12 bids and 12 asks took 12 matches, and claims on both sides waited for all of them.

**Cause.** A match stopped at a leg that met its owner's offer, if an earlier leg had traded with that offer.

**Fix.** The rest of that offer gives way in the same match (O6). A match still stops if such an offer is post-only and proves to be the newer, since that has to be reserved to close.

**Test.** `market` `overtaking::a_match_goes_on_past_an_own_offer_that_an_earlier_leg_has_traded_with`.
