# A repeated `edit` said that its answer was pruned

**Fixed.**

**Found by** a tester, with `clients9-repeated-edit-is-called-pruned`.

**How it showed.** If the market had moved, or its other group was stalled, the repeat threw away its first answer.

**Cause.** A failed price check was taken to mean that the old order's terms were not known.

**Fix.** The command doubts the answer only if those are not known.

**Cost.** None.

**Test.** `a_repeated_edit_gets_its_first_answer_though_the_market_has_moved`.
