# An edit of an unanswered edit ignored earlier fills

**Found by** an independent test of the ledger.

**How it showed.** 6 of a bid of 10 had filled. Its owner moved it, and edited that replacement to 5 before its answer. The bid closed and nothing was placed. That edit is now refused, and 4 stay.

**Cause.** An unplaced replacement was taken to have no fills, and all its escrow.

**Fix.** Each chain of replacements knows the offer whose fills it counts, and that moves on as links are placed. A count stored with the first edit would miss later fills, and walking the chain would grow with it.

**Cost.** A table's entry for each chain.

**Test.** In `market`: `edits::an_edit_of_an_unanswered_edit_counts_what_has_filled`.
