# Founders that split between two assets bar both

**Fixed.**

**Found by** a reading of the manual, and then shown on real peers.

**How it showed.** TIN and ZNC were proposed at once, and got one number. Each founder approved another. TIN then never joined, under any number.

**Cause.** An approval bound its founder for good.

**Fix.** The founders [give the number up](../591-giving-up-a-group-number.md), which frees both symbols. A split from format 5 is given up at the upgrade. At first that waited for a motion, which an independent test showed that `asset approve` would not make. A split between two numbers for one symbol is still open.

**Test.** `an_asset_over_whose_number_the_founders_split_joins_under_another` and `a_split_frees_no_symbol_while_a_founder_might_have_admitted_it`. `known_issue_founders_that_split_between_two_numbers_for_one_symbol_bar_it` is expected to fail.
