# The outside checker failed now and then, with no broken promise

**Found by** the whole CI on a busy machine.

**How it showed.** "The record has no start."

**Cause.** The new probe of stalls runs from before the start is written, and the checker took the first event for the start.

**Fix.** It passes over stalls.

**Test.** `a_record_may_begin_with_stalls_but_needs_its_start`, in the checker's `runs`.
