# A memo could change the direction of writing

**Fixed.**

**Found by** an independent test of the ledger.

**How it showed.** U+200E, U+200F and U+061C reached a statement raw, though O16 bars such characters.

**Cause.** The list had the embeddings and isolates, but not the three marks.

**Fix.** The ledger refuses such a transfer as `hidden_character`. The decoder still takes them, since it also reads history.

**Test.** `market` `memos::one_that_changes_the_direction_of_writing_is_refused`, which fails without the fix.
