# ops-retention-frees-no-space: a new retention freed nothing

**Who found it.** An independent test of the operator's tools.

**How it showed.** Two members that were short of space set a retention and restarted. Their history stayed, and the group went on refusing orders.

**Cause.** History was trimmed only when a file filled, which a group that refuses orders hardly does.

**Fix.** It is trimmed at the start too.

**Cost.** None.

**Test.** `a_new_retention_frees_space_at_the_start_and_says_where_history_begins`.
