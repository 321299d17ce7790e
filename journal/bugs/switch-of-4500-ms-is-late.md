# A switch of just 4.5 s could be a millisecond late

**Found by** [a second reading](../725-a-second-reading-of-proofs-and-changed-checks.md) of the manual, which promised "4.5 s or more" on one page and "over 4.5 s" on two.

**How it showed.** A claim in the commit at the switch's time was served before the firing.

**Cause.** A setting was held for up to 1,001 ms of fence and 3,500 ms of earlier claims.

**Fix.** It is held for 4,500 ms at most. The audit and the simulator now demand that.

**Test.** `market` `fences::a_switch_of_just_4500_ms_fires_before_the_inputs_of_its_commit`.
