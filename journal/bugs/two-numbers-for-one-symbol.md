# Founders that split between two numbers barred the symbol

**Fixed.**

**Found by** a reading of the fix for [a split under one number](../591-giving-up-a-group-number.md).

**How it showed.** Two founders of four approved TIN as group 4, and two as group 5. Neither joined, and nobody could approve the other file.

**Cause.** A founder that has approved a symbol can never approve it under another number. It still counted there as one that might, so neither number looked split.

**Fix.** A newcomer is hopeless once more founders than a quorum can spare back its symbol or key under a lower number. The higher number is then given up, and its backers can approve the lower. Rows hold the proposals.
Having each founder abstain at once would let one over-faulted founder use up all the numbers.

**Three numbers or more.** At first only the backers of one lower number were counted, and such a split may have too few. Those of all lower numbers now count, each founder once. The test is `founders_that_split_between_three_numbers_for_one_symbol_give_the_highest_up`, which was an expected failure.

**Test.** `founders_that_split_between_two_numbers_for_one_symbol_give_the_higher_up` and `one_founder_that_proposes_a_pending_symbol_again_uses_up_no_number`.

**A split from format 5.** An independent test made it there, and upgraded the groups to format 6 one by one. It stayed. A founder said its approval again only once, at its own upgrade, and one that was still on format 5 kept only the digest and passed over a giving up.
Now each says both again at every founder's notice (V4). `such_a_split_from_format_5_ends_though_the_founders_upgrade_in_turn` failed before that.
On real peers the same order passed even without the fix, when they went on to format 7. So `founders_that_split_between_two_numbers_in_format_5_agree_once_they_have_upgraded_in_turn` only guards the way.
