# A later edit passed a reduction

**Found by** an independent check of clients' records, on real peers.

**How it showed.** While a match held an offer, its owner reduced it and then edited it. The reduction was refused as `nothing_to_replace`.

**Cause.** Only a reduction waited for the match.

**Fix.** Later cancels and edits of that offer wait with it.

**Test.** `market` `turns::no_edit_passes_a_reduction_that_waits_for_a_match`.
