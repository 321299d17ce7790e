# One member that restarts and dies leaves its group not ready

**Found by** an independent test of disks.

**How it showed.** Beside a gap in history that nobody could fill, no member was ready. Trading went on.

**Cause,** from reading the code. `link_up` clears that member's denials, and it dies before it is asked again.

**Open.** No fix has been tried.

**Test.** None.
