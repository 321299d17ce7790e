# Founders that split between two numbers barred the symbol

**Found by** a reading of the fix for [a split under one number](../591-giving-up-a-group-number.md).

**How it showed.** Two founders of four approved TIN as group 4, and two as group 5. Neither joined, and nobody could approve the other file.

**Cause.** A founder that has approved a symbol can never approve it under another number. It still counted there as one that might, so neither number looked split.

**Fix.** A newcomer is hopeless once more founders than a quorum can spare back its symbol or key under a lower number. The higher number is then given up, and its backers can approve the lower. Founders say their approvals again after an upgrade, since rows hold only digests.
Having each founder abstain at once would let one over-faulted founder use up all the numbers.

**Left.** A split among three numbers or more may have no such majority. The operators then approve any other asset under the numbers to drop.

**Test.** `founders_that_split_between_two_numbers_for_one_symbol_give_the_higher_up` and `one_founder_that_proposes_a_pending_symbol_again_uses_up_no_number`.

**Also open.** An independent test made the split in format 5, and upgraded the groups one by one. It then stays. By reading, a founder says its approval again only once, and one that is still on format 5 keeps only the digest. That has no test, and no fix has been tried.
