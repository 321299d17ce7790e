# An ioc fell between an offer and its replacement

**How it showed.** A maker moved its ask down to its own bid. An ioc that came meanwhile paid 150, though the maker offered at 100 before and at 99 after.

**Cause.** The other half's ladder counted the maker's own bid, so the replacement was taken to be filled.

**Fix.** A claim waits for a replacement whatever the ladder says (M7).

**Test.** `market` `overtaking::no_order_passes_a_replacement_that_meets_its_owners_other_quote`.

**Two more forms.** A claim also passed if replacements on both sides each stood behind the claim that waited for the other, or if the replacement's claim stood behind a kept place (J9).
A replacement that is older than all ahead of it is now served out of turn in those rings (`no_ioc_passes_a_replacement_whose_claim_stands_behind_a_kept_place`).

**What is left has no fix.** If an older order stands ahead of it, one claim still passes. [290](../290-who-may-go-before-a-claim-that-waits.md) has the proof.
The expected failure is `overtaking::known_issue_an_ioc_passes_one_of_two_replacements_that_wait_for_each_other`.
