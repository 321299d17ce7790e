# A member that was known to be dead was waited for

**Found by** the simulator's seed 32004605, in which an input waited 288 ms for a block.

**Cause.** The member crashed, and its links broke at once. The others complained of it and woke the spare. But a member that has kept pace is waited for until it loses its slot, and this one had.
So they sat out a whole slot wait, which its earlier large blocks had raised to 230 ms.

**Fix.** A member that is down, and has sent nothing since, counts as late.

**Test.** `sim` `nor_does_one_while_a_group_joins`.
