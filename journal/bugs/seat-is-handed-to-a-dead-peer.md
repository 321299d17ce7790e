# A seat was handed to a peer that had stopped

**Found by** an independent test of the operator's tools.

**How it showed.** With one member down, the newcomer crashed after two approvals. The third found it dead, but the seat changed hands and the group stopped.

**Cause.** Any operator's sight of it in the last 30 s counted.

**Fix.** Only the latest consent's does.

**Cost.** `--allow-pause` must come from the last to approve.

**Test.** `market` `a_newcomer_that_the_last_operator_found_stopped_does_not_count`.
