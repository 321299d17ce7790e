# A latecomer that had staged a later time stays behind

**Obsolete.**

**Only from format 5 to 6.** Format 7 is not staged on release 0.5.0, and release 0.6.0 asks whenever it is idle.

**Found by** an independent test of the operator's tools.

**How it shows.** A member on release 0.5.0 stages the new program for a later time, and is down while its mates switch. Restarted, it stays `joining` in format 5 until its own time, so its group has no spare.

**Cause.** That release asks its mates only once its own time has passed. This one also asks whenever it is idle.

**Why it stays.** Only the released program runs on that host, and it links with no upgraded mate. Start the new program there, with `harbourline-format-5` beside it.

**Test.** None. The tests have only `harbourline-format-5`, whose patch mends this, and with that the member followed.
