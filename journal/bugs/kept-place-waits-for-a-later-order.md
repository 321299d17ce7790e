# A line was refused because a claim in a kept place waited for a later order

**Found by** the ledger's search for an instant exchange that explains a race, in 3 of 30,000 races with a short cut.

**How it showed.** Three claims stood for 2.5 s after the cut had healed, and were refused as `contended`.

**Cause.** A bid came to rest across the book after a replacement had kept its place, but before that claimed. The claim took the bid for an older order, and waited for its match (M6). The match left the bid out, for the sake of a claim that stood behind the place (M2).

**Fix.** When a match leaves an offer out, a claim is told its older orders as of its place.

**Test.** `market` `instant::no_line_is_refused_because_a_claim_in_a_kept_place_waits_for_a_later_order`.
