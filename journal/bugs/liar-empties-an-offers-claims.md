# One broker made an offer that had traded show no claims

**Fixed.**

**Found by** a tester, with `clients7-liar-empties-fetch-claims`.

**How it showed.** A broker left the claims out of each search. `fetch_claims` gave an empty list, through that broker alone, or through four such before an honest one.

**Cause.** If the records made no proof, `latest_claim` fell back on a search that nothing shows complete. That asked the first four URLs.

**Fix.** Every search asks every URL. Records that show a gap are an error, `cannot_tell`, unless the first claims are no longer kept.

**Cost.** A search that finds nothing takes a fetch for each URL past the fourth.

**Test.** Python's `test_no_liar_hides_the_claims_on_an_offer_that_has_ended`.
