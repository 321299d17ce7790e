# One trader's edits of one offer stalled its group

**Found by** an independent test of the ledger.

**How it showed.** 16,384 reductions and as many replacements of one offer left all four members with no answer for 61 s. The longest gap is now 0.1 s.

**Cause.** Each reduction searched all the owner's unplaced replacements, and worked out the funds of each one of that offer again.

**Fix.** Replacements are indexed by their old order, which may have 16, since only one can be placed. An order may have 256 reductions under way, and as many cancels.

**Cost.** A 17th replacement of one order gets `overloaded` at once, where it got `nothing_to_replace` after the delay.

**Test.** In `market`: `piles::reductions_do_not_each_visit_a_pile_of_replacements`.
