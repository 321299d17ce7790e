# An ioc fell between an offer and its replacement

**How it showed.** A maker moved its ask down to its own bid. An ioc that came meanwhile paid 150, though the maker offered at 100 before and at 99 after.

**Cause.** The other half's ladder counted the maker's own bid, so the replacement was taken to be filled.

**Fix.** A claim waits for a replacement whatever the ladder says (M7).

**Test.** `market` `overtaking::no_order_passes_a_replacement_that_meets_its_owners_other_quote`.

**Open.** If replacements on both sides each stand behind the claim that waits for the other, one of those claims still passes. So does one if the replacement's claim stands behind a kept place (J9).
[242](../242-limits-of-priority.md) says why. The expected failure is `overtaking::known_issue_an_ioc_passes_one_of_two_replacements_that_wait_for_each_other`.
