# ops-status-hides-pruned-history: `first_height` stayed at 1

**Who found it.** An independent test of the operator's tools.

**How it showed.** Members kept history from heights 135 to 174, and `status` said 1 for all four.

**Cause.** The figure came from the last survey for gaps, and trimming told nobody.

**Fix.** The store reports the lowest height whenever the retention moves it.

**Cost.** None.

**Test.** `status_gives_the_first_height_that_the_retention_has_left`, and `a_new_retention_frees_space_at_the_start_and_says_where_history_begins`
for the store's side.
