# The first question after damage to three chronicles got "cannot tell"

**Found by** a test on real peers, in 3 runs of 3. No release had it.

**How it showed.** Bytes were flipped in the chronicles of three running members. A stranger's `verify` of an old file said that it could not tell. The next one worked.

**Cause.** The question itself brought the damage to light, and each member said at once that it lacked the header. Two must agree (T4), and the repair came a moment later.
The test had passed before, when a look-up was served from the block that an earlier one had left in memory. Since [fetching by stripes](../382-fetching-by-stripes.md) it reads the disk first.
With no earlier look-up, the programs from before and after that change both failed 3 times of 3. With the fix, none of 3 failed.

**Fix.** A member whose chronicle is damaged or being repaired denies no header, and looks again each second. At first it held back only once, so a repair of over a second still gave that answer.

**Cost.** While two members are repairing, a true "cannot tell" waits for them, or the read times out.

**Test.** In `peer`, `members_that_are_mending_their_chronicles_vouch_at_the_first_asking` and `members_vouch_however_long_their_chronicles_take_to_mend`.
