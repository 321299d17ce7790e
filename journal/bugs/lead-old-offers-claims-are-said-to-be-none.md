# HTTP listed no claims on an offer from before format 3

**Found by** an independent test that followed other tests' leads (`lead-old-offers-claims-are-said-to-be-none`).

**How it showed.** On a private network, `/v1/offers/ID/claims` gave an empty list for an offer that was filled under format 2.

**Cause.** The call found an ended offer's last claim by making a proof, and took a proof that could not be made for "no claims". Such an offer has no public record of its trades. One whose receipt was pruned fared the same.

**Fix.** It asks the members for the claims themselves, which are public.

**Cost.** None.

**Test.** `client` `liars::an_offers_last_claim_is_found_with_no_other_record_of_it`.
