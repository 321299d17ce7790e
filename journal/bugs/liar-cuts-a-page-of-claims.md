# One liar could cut a page of claims short

**Fixed.**

**Found by** reading the code, after [a related fix](api-one-liar-hides-trades.md).

**How it showed.** It was not seen on real peers. A page of `/v1/offers/ID/claims` that started at a cursor could lack the last claims of that commit.

**Cause.** Claims are chained backwards, but a cursor is only a height. The broker took the last claim there from one member's answer.

**Fix.** That claim is now only where the search starts. Each member is asked for later ones, as for an offer that has ended.

**Cost.** Four more fetches for each page after the first.

**Test.** `an_offers_last_claim_is_found_with_no_other_record_of_it` in `client` has the search, beside brokers that leave claims out. No real peer can be made to tell this lie, so the HTTP test pages only among honest ones.
