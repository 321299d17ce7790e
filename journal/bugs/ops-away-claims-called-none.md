# An order that began in history which is away had "no claims"

**Found by** an independent test of the operator's tools (`ops-away-claims-called-none`).

**How it showed.** One member alone kept old history, and was down. An offer had been placed and claimed in that part, and cancelled later. Its claims were an empty list, its request and proof `not_found`, and Python raised `NotKept`.

**Cause.** A search for an order's records is called *away* only if it finds nothing. This one found the cancel.

**Fix.** When the client finds records of an order but not what it wants, it asks whether any older history is away, by a search that must find nothing. That covers requests, last claims and proofs. HTTP and Python go through the same code.

**Cost.** One more fetch before such a denial. While a keeper is down, a denial that needed none of its history can now be `history_away` too.

**Not chosen.** Having members call every search from the start away. All searches start there, so no recent order could be looked up while the keeper was down.

**Test.** `client` `an_order_that_began_in_history_which_is_away_is_not_said_to_lack_a_request_or_claims`.
