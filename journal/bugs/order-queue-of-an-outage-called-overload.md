# The queue that an outage left was called an overload

**Found by** a drill of the simulator, once a change to appeals had shifted its timing.

**How it showed.** A group had no quorum for 10 s. About 50 ms after the cut healed, a member refused orders as `overloaded`.

**Cause.** It heard its mates again, and its queue was still 10 s old.

**Fix.** The reason stays `group_unreachable` for `overload_after_ms` more.

**Cost.** None.

**Test.** `a_group_without_a_quorum_is_not_called_overloaded` in `crates/sim/src/drill.rs`, unchanged.

**Tried.** Keeping it until the old inputs were ordered. In a real surge a member seems alone for moments, so thousands of refusals got the wrong reason, and the surge outlasted its test's limit.
